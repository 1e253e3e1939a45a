package blockscan

import (
	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/rpc/pb"
)

// filteredChunk is the selected rows of a chunk, in the smaller of two forms.
type filteredChunk struct {
	// rows has them if chunk is nil.
	rows  block.Rows
	chunk *pb.ScanChunk
	// isSelected has a bit for each row of chunk. It is nil if the conjuncts have not been applied.
	isSelected []uint64
	sizeBytes  int
}

// ProduceRows writes each selected row to Row, in the order of Spans, and calls emit. Near a row for which a conjunct fails
// or warns, it emits all rows with isFiltered=false, so that the caller reports only what precedes its LIMIT.
func (scan *Scan) ProduceRows(ctx *sql.Context, emit func(isFiltered bool) error) error {
	scan.startScan(ctx)
	defer scan.finishScan()
	output := rowOutput{evaluator{scan: scan, ctx: ctx, row: scan.Row}, inputs{fields: scan.listAllFields()}, newDecoder(&scan.Source), emit}
	defer output.documentMemory.ReleaseAll(ctx)
	var queues []chan []filteredChunk
	// The number of streams doubles with each delivery, so that a LIMIT wastes few reads.
	for streamCount := 1; ; streamCount = min(2*streamCount, scan.getStreamLimit()) {
		for len(queues) < streamCount {
			opened, queue := scan.openStream(), make(chan []filteredChunk, 1)
			if opened == nil {
				break
			}
			queues = append(queues, queue)
			scan.streams.Go(func() {
				defer close(queue)
				scan.runTask(func() error { return opened.filterPages(queue) })
			})
		}
		if err := scan.getError(); err != nil || len(queues) == 0 {
			return err
		}
		delivered, isOpen := <-queues[0]
		if !isOpen {
			queues = queues[1:]
		}
		for index := range delivered {
			if err := output.emitChunk(&delivered[index]); err != nil {
				return err
			}
		}
	}
}

// filterPages reads ahead of the consumer of queue until the selected rows fill half a page.
func (stream *stream) filterPages(queue chan<- []filteredChunk) error {
	var pending []filteredChunk
	for pendingBytes := 0; !stream.span.IsEmpty(); {
		chunks, err := stream.readPage()
		if err != nil {
			return err
		}
		results := make([]filteredChunk, len(chunks))
		err = stream.evaluateChunks(chunks, func(current *worker, chunkIndex int) error {
			results[chunkIndex] = current.makeFilteredChunk(chunks[chunkIndex])
			return nil
		})
		if err != nil {
			return err
		}
		for _, result := range results {
			pending, pendingBytes = append(pending, result), pendingBytes+result.sizeBytes
		}
		if len(queue) == cap(queue) && pendingBytes < maxPageBytes/2 && !stream.span.IsEmpty() {
			continue
		}
		select {
		case queue <- pending:
			pending, pendingBytes = nil, 0
		case <-stream.scan.taskContext.Done():
			return nil
		}
	}
	return nil
}

func (worker *worker) makeFilteredChunk(chunk *pb.ScanChunk) filteredChunk {
	result, firstPosition := filteredChunk{chunk: chunk, sizeBytes: chunk.SizeVT()}, worker.position
	if len(worker.scan.Conjuncts) == 0 {
		return result
	}
	var rows block.Rows
	isSelected := make([]uint64, chunk.RowCount/64+1)
	selectedCount, err := worker.filterChunk(chunk, func(selection []int32) error {
		isCopying := rows.GetSizeBytes() < result.sizeBytes
		for _, row := range selection {
			offset := worker.position - firstPosition + uint64(row)
			if isSelected[offset/64] |= 1 << (offset % 64); isCopying {
				appendRow(&rows, worker.batch, int(row))
			}
		}
		return nil
	})
	if err != nil || len(worker.warnings.Warnings) > 0 {
		// A comparison warns only once of a constant, so the copies of the conjuncts are replaced.
		worker.warnings.Warnings, worker.decoder, worker.filter, worker.cachedResultCount = nil, nil, nil, 0
		return result
	}
	if worker.scan.countRows(chunk, selectedCount); rows.GetSizeBytes() < result.sizeBytes {
		kvclient.ReleaseChunk(chunk)
		return filteredChunk{rows: rows, sizeBytes: rows.GetSizeBytes()}
	}
	result.isSelected = isSelected
	return result
}

// rowOutput writes rows to the statement's row.
type rowOutput struct {
	evaluator
	columns inputs
	decoder *decoder
	emit    func(isFiltered bool) error
}

func (output *rowOutput) emitChunk(filtered *filteredChunk) error {
	offset, isSelected := 0, filtered.isSelected
	emitBatch := func(batch *block.Rows) error {
		for row := 0; row < batch.Len(); row, offset = row+1, offset+1 {
			if isSelected != nil && isSelected[offset/64]>>(offset%64)&1 == 0 {
				continue
			}
			if err := output.loadRow(&output.columns, batch, row); err != nil {
				return err
			}
			if err := output.emit(filtered.chunk == nil || isSelected != nil); err != nil {
				return err
			}
		}
		return output.ctx.Err()
	}
	if filtered.chunk == nil {
		return emitBatch(&filtered.rows)
	}
	defer kvclient.ReleaseChunk(filtered.chunk)
	return output.decoder.visitBatches(filtered.chunk, emitBatch)
}
