package txn

import (
	"context"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// BlockReader reads column blocks at the timestamp of a view. It is safe for concurrent use, also with its transaction.
type BlockReader struct {
	client                         *Client
	timestamp, forcedListTimestamp uint64
}

// CanReadBlocks reports whether the stores alone have the view's contents of a keyspace, and the commit compares no reads.
func (view View) CanReadBlocks(keyspaceID uint32) bool {
	transaction, span := view.transaction, keys.MakeKeyspaceSpan(keyspaceID)
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	isPossible := view.isSnapshot && transaction.readSet == nil
	if isPossible {
		transaction.buffered.AscendSpan(span, func(buffered buffer.Write) bool {
			isPossible = buffered.Operation == pb.Operation_OPERATION_LOCK
			return isPossible
		})
	}
	return isPossible
}

// NewBlockReader continues a scan whose Iterator has returned a stored row. It requires CanReadBlocks.
func (view View) NewBlockReader(ctx context.Context) (BlockReader, error) {
	timestamp, err := view.GetTimestamp(ctx)
	return BlockReader{view.transaction.client, timestamp, view.forcedListTimestamp}, err
}

// CutSpanPrefix is kvclient.Client.CutSpanPrefix with the timeout of a read.
func (reader BlockReader) CutSpanPrefix(ctx context.Context, span *pb.Span, maxPieceCount int) ([]*kvclient.Piece, error) {
	ctx, cancel := reader.client.runtime.WithTimeout(ctx, operation.Timeout)
	defer cancel()
	pieces, err := reader.client.kv.CutSpanPrefix(ctx, span, maxPieceCount)
	return pieces, operation.ConvertError(err)
}

// ReadBlockPage is kvclient.Client.ReadBlockPage at the reader's timestamp, in the stores' admission class for queries.
func (reader BlockReader) ReadBlockPage(ctx context.Context, options kvclient.ScanOptions, limitBytes int) (kvclient.BlockPage, error) {
	ctx, cancel := reader.client.runtime.WithTimeout(ctx, operation.Timeout)
	defer cancel()
	options.Timestamp, options.ForcedListTimestamp, options.IsQuery = reader.timestamp, reader.forcedListTimestamp, true
	page, err := reader.client.kv.ReadBlockPage(ctx, options, limitBytes)
	return page, operation.ConvertError(err)
}
