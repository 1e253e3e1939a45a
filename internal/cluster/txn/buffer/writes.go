package buffer

import (
	"bytes"
	"slices"

	"github.com/google/btree"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

const (
	// writeOverheadBytes is charged for each key.
	writeOverheadBytes = 128
	treeDegree         = 16
)

// Write is a buffered mutation.
type Write struct {
	Key, Value       []byte
	Operation        pb.Operation
	IsExpectedAbsent bool
	IsRow            bool
	// IsNewRow is as in pb.Mutation.
	IsNewRow bool
	// IsNewEntry marks an index entry that the transaction has added, and that did not exist before it.
	IsNewEntry bool
	// IsRowCopy marks a row in the keyspace that a rewrite fills.
	IsRowCopy bool
	// IsShared marks the lock of a row that other transactions may share.
	IsShared bool
	// IsReplacement marks a row that follows the transaction's deletion of another one with its key. Delete with clusterversion.NoRowOrigins.
	IsReplacement bool
	// changedIndexes, unless nil, lists the only fields in which Value differs from the stored row. They take changedBytes.
	changedIndexes []int
	changedBytes   int
	// ReadTimestamp is that of the oldest read from which the write may derive, or 0 in a speculative transaction.
	ReadTimestamp uint64
	// ExclusiveTimestamp is the transaction's timestamp at the first write or lock of the key that was not shared.
	ExclusiveTimestamp uint64
}

// IsConflictChecked is false for an index entry, which conflicts only if its row does.
func (buffered Write) IsConflictChecked() bool {
	return buffered.IsRow || buffered.Operation == pb.Operation_OPERATION_LOCK
}

func (buffered Write) getSizeBytes() int {
	return len(buffered.Key) + len(buffered.Value) + writeOverheadBytes
}

// IsLock reports whether the write changes no value.
func (buffered Write) IsLock() bool { return buffered.Operation == pb.Operation_OPERATION_LOCK }

// Writes is a set of writes, ordered by key. Copies share their contents. The zero value is empty.
type Writes struct{ tree *btree.BTreeG[Write] }

// freeList is empty and shared, which saves each tree the allocation of its own.
var freeList = btree.NewFreeListG[Write](0)

func (writes *Writes) setWrite(added Write) {
	if writes.tree == nil {
		writes.tree = btree.NewWithFreeListG(treeDegree, isWriteBefore, freeList)
	}
	writes.tree.ReplaceOrInsert(added)
}

func isWriteBefore(left, right Write) bool { return bytes.Compare(left.Key, right.Key) < 0 }

// cloneTree costs O(1).
func (writes Writes) cloneTree() Writes {
	if writes.tree == nil {
		return writes
	}
	return Writes{writes.tree.Clone()}
}

// Len returns the number of keys.
func (writes Writes) Len() int {
	if writes.tree == nil {
		return 0
	}
	return writes.tree.Len()
}

// Get returns the write or the lock of key.
func (writes Writes) Get(key []byte) (_ Write, isPresent bool) {
	if writes.tree == nil {
		return Write{}, false
	}
	return writes.tree.Get(Write{Key: key})
}

// Has reports whether key has a write or a lock.
func (writes Writes) Has(key []byte) bool {
	_, isPresent := writes.Get(key)
	return isPresent
}

// FindChange is Get for a put or a deletion.
func (writes Writes) FindChange(key []byte) (_ Write, isPresent bool) {
	buffered, isPresent := writes.Get(key)
	return buffered, isPresent && !buffered.IsLock()
}

// Ascend visits the writes until visit returns false.
func (writes Writes) Ascend(visit func(Write) bool) {
	if writes.tree != nil {
		writes.tree.Ascend(visit)
	}
}

// AscendSpan is Ascend for the keys in span.
func (writes Writes) AscendSpan(span *pb.Span, visit func(Write) bool) {
	if writes.tree != nil {
		writes.tree.AscendRange(Write{Key: span.StartKey}, Write{Key: span.EndKey}, visit)
	}
}

// TakeNextChange returns the first put or deletion in span, or the last if isReverse. It removes the keys up to that one from span.
func (writes Writes) TakeNextChange(span *pb.Span, isReverse bool) (next Write, isFound bool) {
	visitWrite := func(buffered Write) bool {
		if isReverse && bytes.Equal(buffered.Key, span.EndKey) {
			return true
		}
		if !span.ContainsKey(buffered.Key) {
			return false
		}
		next, isFound = buffered, !buffered.IsLock()
		return !isFound
	}
	switch {
	case writes.tree == nil:
	case isReverse:
		writes.tree.DescendLessOrEqual(Write{Key: span.EndKey}, visitWrite)
		span.EndKey = next.Key
	default:
		writes.tree.AscendGreaterOrEqual(Write{Key: span.StartKey}, visitWrite)
		span.StartKey = keys.MakeSuccessor(next.Key)
	}
	return next, isFound
}

// SetExclusiveTimestamp changes the writes of bufferedKeys. It follows Buffer.TakeWrites.
func (writes Writes) SetExclusiveTimestamp(bufferedKeys [][]byte, timestamp uint64) {
	for _, key := range bufferedKeys {
		buffered, _ := writes.Get(key)
		buffered.ExclusiveTimestamp = timestamp
		writes.setWrite(buffered)
	}
}

// SortDistinctKeys reuses unsortedKeys.
func SortDistinctKeys(unsortedKeys [][]byte) [][]byte {
	slices.SortFunc(unsortedKeys, bytes.Compare)
	return slices.CompactFunc(unsortedKeys, bytes.Equal)
}
