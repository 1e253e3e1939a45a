package isolation

// A serializable transaction repeats its reads at its commit timestamp, while it holds all its locks. If
// none has changed, it is equivalent to one that ran entirely at that timestamp, whatever other writers do.

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"
	"sync"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// ReadSet has the digest of the pairs of each page or key that a transaction has read from the stores. It is safe for concurrent
// use until its validation. A nil one records nothing.
type ReadSet struct {
	// IsAlwaysValidated means that the transaction validates its reads even if it writes nothing.
	IsAlwaysValidated bool

	mutex sync.Mutex
	// digests is nil once sizeBytes exceeds maxReadSetBytes.
	digests   map[readSpan][sha256.Size]byte
	sizeBytes int
}

type readSpan struct {
	startKey, endKey      string
	isReverse, isKeysOnly bool
}

// NewReadSet returns an empty set.
func NewReadSet() *ReadSet { return &ReadSet{digests: map[readSpan][sha256.Size]byte{}} }

// GetSizeBytes returns the memory of the digests.
func (reads *ReadSet) GetSizeBytes() int {
	if reads == nil {
		return 0
	}
	reads.mutex.Lock()
	defer reads.mutex.Unlock()
	if reads.digests == nil {
		return 0
	}
	return reads.sizeBytes
}

func hashPairs(hasher hash.Hash, pairs []*pb.KeyValue) {
	for _, pair := range pairs {
		value := keys.TrimTuple(pair.Value)
		hasher.Write(binary.AppendUvarint(binary.AppendUvarint(nil, uint64(len(pair.Key))), uint64(len(value))))
		hasher.Write(pair.Key)
		hasher.Write(value)
	}
}

func (reads *ReadSet) recordSpanRead(span readSpan, pairs []*pb.KeyValue) {
	hasher := sha256.New()
	hashPairs(hasher, pairs)
	reads.mutex.Lock()
	defer reads.mutex.Unlock()
	if _, isRecorded := reads.digests[span]; isRecorded {
		return
	}
	if reads.sizeBytes += len(span.startKey) + len(span.endKey) + ReadOverheadBytes; reads.sizeBytes > maxReadSetBytes {
		reads.digests = nil
		return
	}
	reads.digests[span] = [sha256.Size]byte(hasher.Sum(nil))
}

// RecordKeys takes the pairs of those sortedKeys that exist.
func (reads *ReadSet) RecordKeys(sortedKeys [][]byte, pairs []*pb.KeyValue) {
	if reads == nil {
		return
	}
	for _, key := range sortedKeys {
		var found []*pb.KeyValue
		if len(pairs) > 0 && slices.Equal(pairs[0].Key, key) {
			found, pairs = pairs[:1], pairs[1:]
		}
		reads.recordSpanRead(readSpan{startKey: string(key), endKey: string(keys.MakeSuccessor(key))}, found)
	}
}

// RecordPage records the part of request.Span that is not in unreadSpan.
func (reads *ReadSet) RecordPage(request *pb.ScanRequest, unreadSpan *pb.Span, page []*pb.KeyValue) {
	if reads == nil {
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
	reads.recordSpanRead(span, page)
}

// Validate returns a conflict unless every read has the same result at timestamp.
func (reads *ReadSet) Validate(ctx context.Context, reader Reader, timestamp uint64, handleLocks kvclient.LockHandler) error {
	if reads.digests == nil {
		return fmt.Errorf("%w: the read set of the SERIALIZABLE transaction exceeds %d bytes; split it, or use REPEATABLE READ", operation.ErrTooLarge, maxReadSetBytes)
	}
	group, ctx := concurrency.NewGroup(reader.WatchOutages(ctx), reader.Runtime, validationParallelism)
	for span, digest := range reads.digests {
		group.Go(func() error { return reader.validateSpan(ctx, timestamp, span, digest, handleLocks) })
	}
	return operation.ConvertError(group.Wait())
}

func (reader Reader) validateSpan(ctx context.Context, timestamp uint64, span readSpan, expectedDigest [sha256.Size]byte, handleLocks kvclient.LockHandler) error {
	request := &pb.ScanRequest{
		Timestamp: timestamp, Span: &pb.Span{StartKey: []byte(span.startKey), EndKey: []byte(span.endKey)}, RowLimit: MaxPageRowCount,
		IsReverse: span.isReverse, IsKeysOnly: span.isKeysOnly, LaterTransactions: []uint64{reader.Timestamp},
	}
	hasher := sha256.New()
	for !request.Span.IsEmpty() {
		page, unreadSpan, err := reader.KV.ScanPageWithLockHandler(ctx, request, handleLocks)
		if err != nil {
			return err
		}
		hashPairs(hasher, page)
		request.Span = unreadSpan
	}
	if [sha256.Size]byte(hasher.Sum(nil)) != expectedDigest {
		return &operation.ConflictError{Key: []byte(span.startKey), Reason: "another transaction has changed what this SERIALIZABLE transaction has read"}
	}
	return nil
}
