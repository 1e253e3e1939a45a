// Package blockscan runs the large scans of queries. It reads column blocks from many ranges at once, and filters, groups or
// ranks their rows on several threads. See journal/block-scans.md.
//
// Invariants:
//   - Only package scalar decides the value of an expression. This package reuses such a value for rows that must have the same one.
//   - Rows, groups and ties have the order of a scan on one thread.
//   - A scan holds a bounded number of pages, and no goroutine outlasts the call that started it.
package blockscan

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlmemory"
)

const (
	// A stream reads one piece, which is the part of a span in one range, page by page.
	maxStreamCount = 24
	cutPieceCount  = 256
	// Pages grow from firstPageRowCount rows to about half of maxPageBytes.
	firstPageRowCount, maxPageRowCount = 16 << 10, 1 << 20
	pageGrowthFactor                   = 8
	maxPageBytes                       = 4 << 20
	// streamBytes is the memory of a stream's current page and undelivered rows.
	streamBytes = 2 * maxPageBytes
	// The streams of a scan, and again its workers' states, take at most the gateway's free memory divided by memoryDivisor.
	memoryDivisor = 8
	// maxStateBytes is the size at which a worker passes on its groups or first rows.
	maxStateBytes = 64 << 20
	// A position orders the rows of a scan. It is the number of the piece, from 1, followed by pieceRowBits bits for the row.
	pieceRowBits = 40
)

// PageReader reads one snapshot. It is safe for concurrent use.
type PageReader interface {
	CutSpanPrefix(ctx context.Context, span *pb.Span, maxPieceCount int) ([]*kvclient.Piece, error)
	ReadBlockPage(ctx context.Context, options kvclient.ScanOptions, limitBytes int) (kvclient.BlockPage, error)
}

// Source is the rows that a scan reads.
type Source struct {
	Reader PageReader
	Spans  []*pb.Span
	Table  *rowcodec.Table
	// Index is nil if Spans hold rows. Otherwise they hold its entries, which cover ColumnIndexes.
	Index         *rowcodec.IndexEncoder
	ColumnIndexes []int
	// UsesSmallLimits makes a small table take several pages and several flushes of groups.
	UsesSmallLimits bool
	// RecordError receives a failure of Reader that has ended the scan, on the statement's goroutine, and returns it.
	RecordError func(error) error
}

// Scan serves one call of ProduceRows, AggregateRows or ProduceFirstRows.
type Scan struct {
	Source
	// Row is the statement's row. Column i of the table has the slot FirstSlot+i, and the other slots are constant.
	Row       sql.Row
	FirstSlot int
	// Conjuncts select the rows. scalar.CopyExpression must accept them, like every expression given to this package.
	Conjuncts []sql.Expression
	// SelectedRowCount and RejectedRowCount count the rows to which Conjuncts have been applied.
	SelectedRowCount, RejectedRowCount atomic.Int64

	// ctx is the statement's context. taskContext ends with the first error, which is its cause.
	ctx         *sql.Context
	taskContext context.Context
	cancel      context.CancelCauseFunc
	streams     sync.WaitGroup
	memory      sqlmemory.Reservation
	// spareBytes is the scan's share of the memory that was free at its start.
	spareBytes int64

	// pieces have been cut from Spans and not started.
	pieces            []*kvclient.Piece
	startedPieceCount uint64
	workers           workerPool
}

// HasMemory reports whether the gateway has the memory for a scan.
func HasMemory(ctx *sql.Context) bool {
	return sqlmemory.GetFreeBytes(ctx)/memoryDivisor >= streamBytes
}

// startScan must be followed by finishScan.
func (scan *Scan) startScan(ctx *sql.Context) {
	// Workers copy the conjuncts while the statement may evaluate the originals.
	for index, conjunct := range scan.Conjuncts {
		scan.Conjuncts[index] = scalar.CopyExpression(conjunct)
	}
	scan.ctx, scan.memory, scan.spareBytes = ctx, sqlmemory.NewDetachedReservation(ctx), sqlmemory.GetFreeBytes(ctx)/memoryDivisor
	scan.taskContext, scan.cancel = context.WithCancelCause(ctx.Context)
	scan.workers.createWorkers(scan)
}

func (scan *Scan) finishScan() {
	scan.cancel(nil)
	scan.streams.Wait()
	scan.memory.ReleaseAll(scan.ctx)
	for _, current := range scan.workers.all {
		current.releaseMemory()
		current.warnings.AddToSession(scan.ctx.Session)
	}
}

func (scan *Scan) getStreamLimit() int {
	return int(min(max(scan.spareBytes/streamBytes, 1), maxStreamCount))
}

// readError is a failure of Source.Reader.
type readError struct{ error }

// getError returns the failure that has ended the scan, or nil. Only the statement's goroutine may call it.
func (scan *Scan) getError() error {
	err := context.Cause(scan.taskContext)
	if failure, isRead := errors.AsType[readError](err); isRead {
		return scan.RecordError(failure.error)
	}
	return err
}

// runTask ends the scan if task fails or panics.
func (scan *Scan) runTask(task func() error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a block scan panicked", "cause", cause, "stack", string(debug.Stack()))
			scan.cancel(fmt.Errorf("internal error in a block scan: %v", cause))
		}
	}()
	if err := task(); err != nil {
		scan.cancel(err)
	}
}

// stream is the unread part of a piece.
type stream struct {
	scan         *Scan
	span         *pb.Span
	position     uint64
	pageRowCount int
}

// openStream returns the stream of the next piece, or nil after the last one or a failure of the scan.
func (scan *Scan) openStream() *stream {
	var err error
	for len(scan.pieces) == 0 && len(scan.Spans) > 0 && err == nil {
		if span := scan.Spans[0]; span.IsEmpty() {
			scan.Spans = scan.Spans[1:]
		} else if scan.pieces, err = scan.Reader.CutSpanPrefix(scan.taskContext, span, cutPieceCount); err == nil {
			scan.Spans[0] = &pb.Span{StartKey: scan.pieces[len(scan.pieces)-1].Span.EndKey, EndKey: span.EndKey}
		} else {
			err = readError{err}
		}
	}
	if err == nil && len(scan.pieces) > 0 && scan.startedPieceCount < uint64(scan.getStreamLimit()) {
		err = scan.memory.AddBytes(scan.ctx, streamBytes)
	}
	if err != nil {
		scan.cancel(err)
	}
	if len(scan.pieces) == 0 || scan.taskContext.Err() != nil {
		return nil
	}
	span := scan.pieces[0].Span
	scan.pieces, scan.startedPieceCount = scan.pieces[1:], scan.startedPieceCount+1
	return &stream{scan: scan, span: span, position: scan.startedPieceCount << pieceRowBits, pageRowCount: int(scan.scaleLimit(firstPageRowCount))}
}

func (source *Source) scaleLimit(limit int64) int64 {
	const smallLimitDivisor = 8 << 10
	if source.UsesSmallLimits {
		return limit / smallLimitDivisor
	}
	return limit
}

func (stream *stream) readPage() ([]*pb.ScanChunk, error) {
	scan := stream.scan
	options := kvclient.ScanOptions{Span: stream.span, RowLimit: uint64(stream.pageRowCount)}
	if scan.Index == nil {
		options.FieldIndexes = rowcodec.ListFieldIndexes(scan.Table, scan.listColumns())
	}
	weight := readSlots.acquireSlot(scan.taskContext)
	releaseSlot := sync.OnceFunc(func() { readSlots.releaseSlot(weight) })
	defer releaseSlot()
	defer time.AfterFunc(maxReadSlotDuration, releaseSlot).Stop()
	page, err := scan.Reader.ReadBlockPage(scan.taskContext, options, maxPageBytes)
	if err != nil {
		return nil, readError{err}
	}
	if page.RowCount > 0 {
		stream.pageRowCount = min(stream.pageRowCount*pageGrowthFactor, maxPageRowCount, page.RowCount*(maxPageBytes/2)/page.SizeBytes+1)
	}
	stream.span = &pb.Span{StartKey: page.EndKey, EndKey: stream.span.EndKey}
	return page.Chunks, nil
}

// runOnWorkers calls run for the indexes below taskCount, on as many threads as it is given.
func (scan *Scan) runOnWorkers(taskCount int, run func(current *worker, index int) error) error {
	var tasks sync.WaitGroup
	for index := range taskCount {
		current := scan.workers.acquireWorker(scan.taskContext)
		if current == nil {
			break
		}
		tasks.Go(func() {
			defer scan.workers.releaseWorker(current)
			scan.runTask(func() error { return run(current, index) })
		})
	}
	tasks.Wait()
	return context.Cause(scan.taskContext)
}

// evaluateChunks calls evaluate for all chunks of the stream's last page at once, each with a worker at the chunk's position.
func (stream *stream) evaluateChunks(chunks []*pb.ScanChunk, evaluate func(current *worker, chunkIndex int) error) error {
	positions := make([]uint64, len(chunks))
	for index, chunk := range chunks {
		positions[index], stream.position = stream.position, stream.position+chunk.RowCount
	}
	return stream.scan.runOnWorkers(len(chunks), func(current *worker, index int) error {
		current.position = positions[index]
		return evaluate(current, index)
	})
}

func (scan *Scan) countRows(chunk *pb.ScanChunk, selectedCount int) {
	scan.SelectedRowCount.Add(int64(selectedCount))
	scan.RejectedRowCount.Add(int64(chunk.RowCount) - int64(selectedCount))
}

// reduceBatches calls reduce concurrently, and in any order, with the selected rows of each batch.
func (scan *Scan) reduceBatches(reduce func(current *worker, selection []int32) error) error {
	slots := make(chan struct{}, scan.getStreamLimit())
	for opened := scan.openStream(); opened != nil; opened = scan.openStream() {
		slots <- struct{}{}
		scan.streams.Go(func() {
			scan.runTask(func() error { return opened.reducePages(reduce) })
			<-slots
		})
	}
	scan.streams.Wait()
	return scan.getError()
}

func (stream *stream) reducePages(reduce func(current *worker, selection []int32) error) error {
	for !stream.span.IsEmpty() {
		chunks, err := stream.readPage()
		if err == nil {
			err = stream.evaluateChunks(chunks, func(current *worker, chunkIndex int) error {
				defer kvclient.ReleaseChunk(chunks[chunkIndex])
				selectedCount, err := current.filterChunk(chunks[chunkIndex], func(selection []int32) error { return reduce(current, selection) })
				stream.scan.countRows(chunks[chunkIndex], selectedCount)
				return err
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (source *Source) listColumns() (columnIndexes []uint32) {
	for _, index := range source.ColumnIndexes {
		columnIndexes = append(columnIndexes, uint32(index))
	}
	return columnIndexes
}
