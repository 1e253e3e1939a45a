package blockscan

import (
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/encoding/block"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlmemory"
)

// worker is the state with which one goroutine at a time evaluates chunks.
type worker struct {
	evaluator
	index    int
	warnings *scalar.WarningList
	// stateMemory is that of the worker's groups or first rows.
	stateMemory sqlmemory.Reservation
	// slotWeight is that of the worker in threadSlots.
	slotWeight int64
	sliceEnd   time.Time

	// decoder and filter are nil until the first chunk.
	decoder *decoder
	filter  conjunction
	// position is that of the first row of batch.
	batch    *block.Rows
	position uint64
	// cachedResultCount is the sum over the selectors of filter.
	cachedResultCount int
	// allRows[i] is i.
	allRows []int32
}

func newWorker(scan *Scan, index int) *worker {
	ctx, warnings := scalar.WithWarningList(scan.ctx.WithContext(scan.taskContext))
	// The spare capacity keeps the rows of two workers out of one cache line.
	const paddingSlotCount = 8
	row := append(make(sql.Row, 0, len(scan.Row)+paddingSlotCount), scan.Row...)
	return &worker{
		evaluator: evaluator{scan, ctx, row, sqlmemory.NewDetachedReservation(ctx)},
		index:     index, warnings: warnings, stateMemory: sqlmemory.NewDetachedReservation(ctx),
	}
}

func (worker *worker) releaseMemory() {
	worker.stateMemory.ReleaseAll(worker.ctx)
	worker.documentMemory.ReleaseAll(worker.ctx)
}

func (worker *worker) isStateFull() bool {
	scan := worker.scan
	return worker.stateMemory.GetBytes() >= min(scan.scaleLimit(maxStateBytes), scan.spareBytes/int64(len(scan.workers.all)))
}

// filterChunk calls consume for each batch of chunk in which the scan's conjuncts select a row.
func (worker *worker) filterChunk(chunk *pb.ScanChunk, consume func(selection []int32) error) (selectedCount int, err error) {
	scan := worker.scan
	if worker.decoder == nil {
		worker.decoder = newDecoder(&scan.Source)
		for _, conjunct := range scan.Conjuncts {
			worker.filter = append(worker.filter, worker.newSelector(scalar.CopyExpression(conjunct)))
		}
	}
	err = worker.decoder.visitBatches(chunk, func(batch *block.Rows) error {
		for worker.batch = batch; len(worker.allRows) < batch.Len(); {
			worker.allRows = append(worker.allRows, int32(len(worker.allRows)))
		}
		selection, err := worker.filter.selectRows(worker, worker.allRows[:batch.Len()])
		if err == nil && len(selection) > 0 {
			err = consume(selection)
		}
		if worker.position, selectedCount = worker.position+uint64(batch.Len()), selectedCount+len(selection); err != nil {
			return err
		}
		return worker.yieldThread()
	})
	return selectedCount, err
}

// Item is a value that a statement computes for each selected row. It may read the slots of earlier items.
type Item struct {
	Slot  int
	Value sql.Expression
}

// Key is a value by which rows are grouped or sorted.
type Key struct {
	Value        sql.Expression
	IsDescending bool
	// AppendValue appends bytes that compare as the values do in that direction. It is safe for concurrent use.
	AppendValue func(ctx *sql.Context, encoded []byte, value any) ([]byte, error)
}

// keyEncoder is a worker's copy of some keys.
type keyEncoder struct {
	keys   []Key
	inputs inputs
}

func (scan *Scan) newKeyEncoder(keys []Key, items []Item) keyEncoder {
	var values []sql.Expression
	keys = slices.Clone(keys)
	for index, key := range keys {
		values, keys[index].Value = append(values, key.Value), scalar.CopyExpression(key.Value)
	}
	return keyEncoder{keys, scan.findInputs(items, values...)}
}

func (encoder *keyEncoder) appendKeys(current *worker, encoded []byte, row int32) ([]byte, error) {
	err := current.loadRow(&encoder.inputs, current.batch, int(row))
	for index := 0; index < len(encoder.keys) && err == nil; index++ {
		var value any
		if value, err = encoder.keys[index].Value.Eval(current.ctx, current.row); err == nil {
			encoded, err = encoder.keys[index].AppendValue(current.ctx, encoded, value)
		}
	}
	return encoded, err
}
