package txn

import (
	"bytes"
	"cmp"
	"context"
	"math"

	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/cluster/txn/isolation"
	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	defaultFirstPageRowCount = 32
	pageGrowthFactor         = 4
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
	Index *buffer.Index
}

// Iterator merges the snapshot with the writes that were buffered when Scan was called. It needs no
// closing and is not safe for concurrent use.
type Iterator struct {
	view    View
	options ScanOptions
	// err is a failure of Scan.
	err           error
	isAheadOfView bool
	// writtenRows is empty unless writes is the overlay of an index.
	writtenRows buffer.Writes

	page         []*pb.KeyValue
	pageRowCount int
	// unreadBytes is the size of the keys and values in page.
	unreadBytes int
	// unreadSpan is the part of the snapshot after page.
	unreadSpan *pb.Span

	writes buffer.Writes
	// unmergedSpan is the part of writes after nextWrite.
	unmergedSpan *pb.Span
	nextWrite    buffer.Write
	hasNextWrite bool
}

// Scan returns an iterator over span. It reads nothing until Next is called.
func (view View) Scan(span *pb.Span, options ScanOptions) *Iterator {
	transaction := view.transaction
	transaction.mutex.Lock()
	transaction.hasOtherReads = true
	transaction.mutex.Unlock()
	iterator := &Iterator{
		view: view, options: options, pageRowCount: min(options.FirstPageRowCount, isolation.MaxPageRowCount),
		unreadSpan: span, writes: transaction.CreateSavepoint().Writes,
	}
	if iterator.pageRowCount <= 0 {
		iterator.pageRowCount = defaultFirstPageRowCount
	}
	if iterator.writes.Len() > 0 && options.Index != nil && transaction.interactive != nil && !span.IsEmpty() && !faults.IsDisabled(faults.IndexOverlay) {
		iterator.writtenRows = iterator.writes
		transaction.mutex.Lock()
		iterator.writes, iterator.err = transaction.buffered.GetWrittenEntries(keys.GetKeyspaceID(span.StartKey), options.Index)
		transaction.mutex.Unlock()
	}
	if iterator.writes.Len() > 0 && !span.IsEmpty() {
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
		if buffered.Operation == pb.Operation_OPERATION_PUT {
			return buffered.Key, buffered.Value, nil
		}
	}
}

func (iterator *Iterator) recordPassedWrite(buffered buffer.Write) (err error) {
	rowKey := buffered.Key
	if iterator.writtenRows.Len() > 0 {
		rowKey, err = iterator.options.Index.AppendRowKey(nil, buffered.Key)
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
		return bytes.Compare(iterator.nextWrite.Key, iterator.page[0].Key)
	default:
		return bytes.Compare(iterator.page[0].Key, iterator.nextWrite.Key)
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
	ctx, cancel := transaction.scope.MakeContext(ctx)
	defer cancel()
	iterator.isAheadOfView = timestamp < iterator.options.MinTimestamp
	request := &pb.ScanRequest{
		Timestamp: max(timestamp, iterator.options.MinTimestamp), Span: iterator.unreadSpan, RowLimit: uint32(iterator.pageRowCount),
		IsReverse: iterator.options.IsReverse, IsKeysOnly: iterator.options.IsKeysOnly, ForcedListTimestamp: iterator.view.forcedListTimestamp,
	}
	page, unreadSpan, err := transaction.client.kv.ScanPage(ctx, request)
	if err != nil {
		return operation.ConvertError(err)
	}
	if checkPage := iterator.options.CheckPage; checkPage != nil {
		if err := checkPage(ctx); err != nil {
			return err
		}
	}
	transaction.recordStoredRead()
	transaction.readSet.RecordPage(request, unreadSpan, page)
	isFull := len(page) >= iterator.pageRowCount
	if iterator.writtenRows.Len() > 0 {
		if page, err = iterator.removeWrittenRows(page); err != nil {
			return err
		}
	}
	iterator.page, iterator.unreadSpan = page, unreadSpan
	for _, pair := range page {
		iterator.unreadBytes += len(pair.Key) + len(pair.Value)
	}
	if isFull && iterator.unreadBytes*pageGrowthFactor <= cmp.Or(iterator.options.MaxGrownPageBytes, math.MaxInt) {
		iterator.pageRowCount = min(iterator.pageRowCount*pageGrowthFactor, isolation.MaxPageRowCount)
	}
	return nil
}

func (iterator *Iterator) advanceWrite() {
	iterator.nextWrite, iterator.hasNextWrite = iterator.writes.TakeNextChange(iterator.unmergedSpan, iterator.options.IsReverse)
}

// removeWrittenRows removes from page the entries of the rows that the transaction changes.
func (iterator *Iterator) removeWrittenRows(page []*pb.KeyValue) (_ []*pb.KeyValue, err error) {
	var rowKey []byte
	kept := page[:0]
	for _, pair := range page {
		if rowKey, err = iterator.options.Index.AppendRowKey(rowKey[:0], pair.Key); err != nil {
			return nil, err
		}
		if _, isChanged := iterator.writtenRows.FindChange(rowKey); !isChanged {
			kept = append(kept, pair)
		} else {
			iterator.view.recordPassedRow(rowKey)
		}
	}
	return kept, nil
}
