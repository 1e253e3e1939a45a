package txn

import (
	"bytes"
	"cmp"
	"context"
	"math"

	"github.com/google/btree"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	defaultFirstPageRowCount = 32
	pageGrowthFactor         = 4
	maxPageRowCount          = 8192
)

// ScanOptions describes a scan within one keyspace.
type ScanOptions struct {
	IsReverse  bool
	IsKeysOnly bool
	// FirstPageRowCount is the size of the first request; later ones grow. 0 = 32.
	FirstPageRowCount int
	// MaxGrownPageBytes, unless 0, ends that growth before a page would exceed it.
	MaxGrownPageBytes int
	// MinTimestamp replaces the timestamp of the view if that is lower. The oracle has issued it.
	MinTimestamp uint64
	// CheckPage, if set, runs after each page has been read. Its error fails the scan.
	CheckPage func(ctx context.Context) error
	// Index is required for an exact scan of a secondary index in an interactive transaction with writes.
	Index *Index
}

// Iterator merges the snapshot with the writes that were buffered when Scan was called. It needs no
// closing and is not safe for concurrent use.
type Iterator struct {
	view    View
	options ScanOptions
	// err is a failure of Scan.
	err           error
	isAheadOfView bool
	// writtenRows is set if writes is the overlay of an index.
	writtenRows *btree.BTreeG[write]

	page         []*pb.KeyValue
	pageRowCount int
	// unreadBytes is the size of the keys and values in page.
	unreadBytes int
	// unreadSpan is the part of the snapshot after page.
	unreadSpan *pb.Span

	writes *btree.BTreeG[write]
	// unmergedSpan is the part of writes after nextWrite.
	unmergedSpan *pb.Span
	nextWrite    write
	hasNextWrite bool
}

// Scan returns an iterator over span. It reads nothing until Next is called.
func (view View) Scan(span *pb.Span, options ScanOptions) *Iterator {
	transaction := view.transaction
	transaction.mutex.Lock()
	transaction.hasOtherReads = true
	transaction.mutex.Unlock()
	iterator := &Iterator{
		view: view, options: options, pageRowCount: min(options.FirstPageRowCount, maxPageRowCount),
		unreadSpan: span, writes: transaction.CreateSavepoint().writes,
	}
	if iterator.pageRowCount <= 0 {
		iterator.pageRowCount = defaultFirstPageRowCount
	}
	if iterator.writes != nil && options.Index != nil && transaction.interactive != nil && !span.IsEmpty() && !faults.IsDisabled(faults.IndexOverlay) {
		iterator.writtenRows = iterator.writes
		iterator.writes, iterator.err = transaction.getWrittenEntries(keys.GetKeyspaceID(span.StartKey), options.Index)
	}
	if iterator.writes != nil && !span.IsEmpty() {
		iterator.unmergedSpan = &pb.Span{StartKey: span.StartKey, EndKey: span.EndKey}
		iterator.advanceWrite()
	}
	return iterator
}

// Next returns the next pair, or a nil key at the end. The slices stay valid.
func (iterator *Iterator) Next(ctx context.Context) (key, value []byte, err error) {
	if iterator.err != nil {
		return nil, nil, iterator.err
	}
	for {
		for len(iterator.page) == 0 && !iterator.unreadSpan.IsEmpty() {
			if err := iterator.readPage(ctx); err != nil {
				return nil, nil, err
			}
		}
		if len(iterator.page) == 0 && !iterator.hasNextWrite {
			return nil, nil, nil
		}
		order := iterator.compareHeads()
		if order <= 0 {
			pair := iterator.page[0]
			iterator.page = iterator.page[1:]
			iterator.unreadBytes -= len(pair.Key) + len(pair.Value)
			if order < 0 {
				return pair.Key, pair.Value, nil
			}
		}
		buffered := iterator.nextWrite
		iterator.advanceWrite()
		if err := iterator.recordPassedWrite(buffered); err != nil {
			return nil, nil, err
		}
		if buffered.operation == pb.Operation_OPERATION_PUT {
			return buffered.key, buffered.value, nil
		}
	}
}

func (iterator *Iterator) recordPassedWrite(buffered write) (err error) {
	rowKey := buffered.key
	if iterator.writtenRows != nil {
		rowKey, err = iterator.options.Index.AppendRowKey(nil, buffered.key)
	}
	iterator.view.recordPassedRow(rowKey)
	return err
}

// IsAheadOfView reports whether the last page was read at ScanOptions.MinTimestamp, and may hold commits that the view lacks.
func (iterator *Iterator) IsAheadOfView() bool { return iterator.isAheadOfView }

// GetUnreadBytes returns the size of the pairs that have been fetched and not yet returned.
func (iterator *Iterator) GetUnreadBytes() int { return iterator.unreadBytes }

// compareHeads is negative if the page's first pair precedes the next write in scan order.
func (iterator *Iterator) compareHeads() int {
	switch {
	case !iterator.hasNextWrite:
		return -1
	case len(iterator.page) == 0:
		return 1
	case iterator.options.IsReverse:
		return bytes.Compare(iterator.nextWrite.key, iterator.page[0].Key)
	default:
		return bytes.Compare(iterator.page[0].Key, iterator.nextWrite.key)
	}
}

func (iterator *Iterator) readPage(ctx context.Context) error {
	transaction := iterator.view.transaction
	if err := transaction.confirmSnapshot(ctx); err != nil {
		return err
	}
	timestamp, err := iterator.view.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := transaction.makeOperationContext(ctx)
	defer cancel()
	iterator.isAheadOfView = timestamp < iterator.options.MinTimestamp
	request := &pb.ScanRequest{
		Timestamp: max(timestamp, iterator.options.MinTimestamp), Span: iterator.unreadSpan, RowLimit: uint32(iterator.pageRowCount),
		IsReverse: iterator.options.IsReverse, IsKeysOnly: iterator.options.IsKeysOnly, ForcedListTimestamp: iterator.view.forcedListTimestamp,
	}
	page, unreadSpan, err := transaction.client.kv.ScanPage(ctx, request)
	if err != nil {
		return convertError(err)
	}
	if checkPage := iterator.options.CheckPage; checkPage != nil {
		if err := checkPage(ctx); err != nil {
			return err
		}
	}
	transaction.recordStoredRead()
	transaction.recordPageRead(request, unreadSpan, page)
	isFull := len(page) >= iterator.pageRowCount
	if iterator.writtenRows != nil {
		if page, err = iterator.options.Index.removeWrittenRows(page, iterator.writtenRows, iterator.view); err != nil {
			return err
		}
	}
	iterator.page, iterator.unreadSpan = page, unreadSpan
	for _, pair := range page {
		iterator.unreadBytes += len(pair.Key) + len(pair.Value)
	}
	if isFull && iterator.unreadBytes*pageGrowthFactor <= cmp.Or(iterator.options.MaxGrownPageBytes, math.MaxInt) {
		iterator.pageRowCount = min(iterator.pageRowCount*pageGrowthFactor, maxPageRowCount)
	}
	return nil
}

// advanceWrite moves nextWrite to the next buffered put or delete.
func (iterator *Iterator) advanceWrite() {
	span := iterator.unmergedSpan
	iterator.hasNextWrite = false
	visitWrite := func(buffered write) bool {
		if iterator.options.IsReverse && bytes.Equal(buffered.key, span.EndKey) {
			return true
		}
		if !span.ContainsKey(buffered.key) {
			return false
		}
		iterator.nextWrite, iterator.hasNextWrite = buffered, buffered.operation != pb.Operation_OPERATION_LOCK
		return !iterator.hasNextWrite
	}
	if iterator.options.IsReverse {
		iterator.writes.DescendLessOrEqual(write{key: span.EndKey}, visitWrite)
		span.EndKey = iterator.nextWrite.key
	} else {
		iterator.writes.AscendGreaterOrEqual(write{key: span.StartKey}, visitWrite)
		span.StartKey = keys.MakeSuccessor(iterator.nextWrite.key)
	}
}
