package txn

// A serializable transaction repeats its reads at its commit timestamp, while it holds all its locks. If
// none has changed, it is equivalent to one that ran entirely at that timestamp, whatever other writers do.

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// maxReadSetBytes limits the recorded reads: their keys, and readOverheadBytes for each.
	maxReadSetBytes       = 16 << 20
	readOverheadBytes     = 128
	validationParallelism = 32
)

// readSet has the digest of the pairs of each page or key that a transaction has read from the stores.
type readSet struct {
	// digests is nil once sizeBytes exceeds maxReadSetBytes.
	digests   map[readSpan][sha256.Size]byte
	sizeBytes int
	// isAlwaysValidated is set by RequireLatestReads.
	isAlwaysValidated bool
}

type readSpan struct {
	startKey, endKey      string
	isReverse, isKeysOnly bool
}

// BeginSerializable starts a transaction whose Commit, if it has writes, returns a *ConflictError unless all
// its reads have the same result at the commit timestamp. retry is nil in the first attempt.
func (client *Client) BeginSerializable(ctx context.Context, retry *RetryPlan) (transaction *Transaction, err error) {
	if retry == nil {
		transaction, err = client.Begin(ctx)
	} else {
		// Speculative reads and those of a commit group are not recorded.
		transaction, err = client.BeginRetry(ctx, retry.makeUngrouped(), nil)
	}
	if err == nil {
		transaction.reads = &readSet{digests: map[readSpan][sha256.Size]byte{}}
	}
	return transaction, err
}

// RequireLatestReads makes a serializable transaction validate its reads even if it writes nothing: a write
// or a locking read of it may have missed a row that was committed after the snapshot.
func (transaction *Transaction) RequireLatestReads() { transaction.reads.isAlwaysValidated = true }

// GetReadSetBytes returns the memory that the recorded reads and the index overlays occupy.
func (transaction *Transaction) GetReadSetBytes() int {
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	if transaction.reads == nil || transaction.reads.digests == nil {
		sizeBytes := transaction.latestReads.sizeBytes + transaction.overlays.sizeBytes
		if transaction.interactive != nil {
			sizeBytes += transaction.interactive.snapshotRows.sizeBytes
		}
		if transaction.locks != nil {
			sizeBytes += len(transaction.locks.rows) * readOverheadBytes
		}
		return sizeBytes
	}
	return transaction.reads.sizeBytes
}

func hashPairs(hasher hash.Hash, pairs []*pb.KeyValue) {
	for _, pair := range pairs {
		value := keys.TrimTuple(pair.Value)
		hasher.Write(binary.AppendUvarint(binary.AppendUvarint(nil, uint64(len(pair.Key))), uint64(len(value))))
		hasher.Write(pair.Key)
		hasher.Write(value)
	}
}

func (transaction *Transaction) recordSpanRead(span readSpan, pairs []*pb.KeyValue) {
	hasher := sha256.New()
	hashPairs(hasher, pairs)
	transaction.mutex.Lock()
	defer transaction.mutex.Unlock()
	reads := transaction.reads
	if _, isRecorded := reads.digests[span]; isRecorded {
		return
	}
	if reads.sizeBytes += len(span.startKey) + len(span.endKey) + readOverheadBytes; reads.sizeBytes > maxReadSetBytes {
		reads.digests = nil
		return
	}
	reads.digests[span] = [sha256.Size]byte(hasher.Sum(nil))
}

// recordKeyReads takes the pairs of those sortedKeys that exist.
func (transaction *Transaction) recordKeyReads(sortedKeys [][]byte, pairs []*pb.KeyValue) {
	if transaction.reads == nil {
		return
	}
	for _, key := range sortedKeys {
		var found []*pb.KeyValue
		if len(pairs) > 0 && slices.Equal(pairs[0].Key, key) {
			found, pairs = pairs[:1], pairs[1:]
		}
		transaction.recordSpanRead(readSpan{startKey: string(key), endKey: string(keys.MakeSuccessor(key))}, found)
	}
}

// recordPageRead records the part of request.Span that is not in unreadSpan.
func (transaction *Transaction) recordPageRead(request *pb.ScanRequest, unreadSpan *pb.Span, page []*pb.KeyValue) {
	if transaction.reads == nil {
		return
	}
	span := readSpan{string(request.Span.StartKey), string(request.Span.EndKey), request.IsReverse, request.IsKeysOnly}
	switch {
	case unreadSpan.IsEmpty():
	case request.IsReverse:
		span.startKey = string(unreadSpan.EndKey)
	default:
		span.endKey = string(unreadSpan.StartKey)
	}
	transaction.recordSpanRead(span, page)
}

// AdvanceSnapshot moves a serializable transaction to a new snapshot, subject to checkSnapshot. It returns a *ConflictError
// unless its reads have the same results there.
func (transaction *Transaction) AdvanceSnapshot(ctx context.Context, checkSnapshot func(timestamp uint64) error) error {
	ctx, cancel := transaction.makeOperationContext(ctx)
	defer cancel()
	issued, err := transaction.client.issueIdentity(ctx)
	if err == nil {
		err = checkSnapshot(issued.timestamp)
	}
	if err == nil {
		err = transaction.validateReads(ctx, issued.timestamp, transaction.client.kv.PrepareLockedRetry)
	}
	if err == nil {
		transaction.advanceIdentity(issued)
	}
	return err
}

// validateWithoutWrites is the commit of a transaction that has buffered nothing.
func (transaction *Transaction) validateWithoutWrites(ctx context.Context) error {
	if transaction.interactive != nil && transaction.HasReadRecords() {
		// Like a plain read, a transaction without an effect needs only to have seen one snapshot.
		writes := newWriteBuffer()
		transaction.latestReads.finishStatement(transaction.identity.timestamp, writes)
		_, err := transaction.findCommonTimestamp(ctx, writes)
		return err
	}
	if transaction.reads == nil || !transaction.reads.isAlwaysValidated {
		return transaction.confirmReads(ctx)
	}
	return transaction.AdvanceSnapshot(ctx, func(uint64) error { return nil })
}

func (commit *committer) validateReads(ctx context.Context, commitTimestamp uint64) error {
	if commit.transaction.reads == nil {
		return commit.validateGaps(ctx, commitTimestamp)
	}
	ctx, cancel := commit.transaction.makeOperationContext(ctx)
	defer cancel()
	// The transaction holds locks, so it waits by the rule of a prewrite, which excludes deadlocks.
	return commit.transaction.validateReads(ctx, commitTimestamp, func(ctx context.Context, locks []*pb.Lock) ([]uint64, error) {
		return nil, commit.handleLocks(ctx, locks)
	})
}

func (transaction *Transaction) validateReads(ctx context.Context, timestamp uint64, handleLocks kvclient.LockHandler) error {
	reads := transaction.reads
	if reads.digests == nil {
		return fmt.Errorf("%w: the read set of the SERIALIZABLE transaction exceeds %d bytes; split it, or use REPEATABLE READ", ErrTooLarge, maxReadSetBytes)
	}
	ctx = kvclient.WithOutageHandler(ctx, transaction.handleOutage)
	group, ctx := concurrency.NewGroup(ctx, transaction.client.runtime, validationParallelism)
	for span, digest := range reads.digests {
		group.Go(func() error { return transaction.validateSpan(ctx, timestamp, span, digest, handleLocks) })
	}
	return convertError(group.Wait())
}

func (transaction *Transaction) validateSpan(ctx context.Context, timestamp uint64, span readSpan, expectedDigest [sha256.Size]byte, handleLocks kvclient.LockHandler) error {
	request := &pb.ScanRequest{
		Timestamp: timestamp, Span: &pb.Span{StartKey: []byte(span.startKey), EndKey: []byte(span.endKey)}, RowLimit: maxPageRowCount,
		IsReverse: span.isReverse, IsKeysOnly: span.isKeysOnly, LaterTransactions: []uint64{transaction.identity.timestamp},
	}
	hasher := sha256.New()
	for !request.Span.IsEmpty() {
		page, unreadSpan, err := transaction.client.kv.ScanPageWithLockHandler(ctx, request, handleLocks)
		if err != nil {
			return err
		}
		hashPairs(hasher, page)
		request.Span = unreadSpan
	}
	if [sha256.Size]byte(hasher.Sum(nil)) != expectedDigest {
		return &ConflictError{Key: []byte(span.startKey), Reason: "another transaction has changed what this SERIALIZABLE transaction has read"}
	}
	return nil
}
