package directory

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	"github.com/google/btree"

	"rangefill/internal/rpc/pb"
)

// maxLeafLength bounds the records that one change copies.
const maxLeafLength = 32

// leaf holds at least one record, in key order. It is immutable.
type leaf struct {
	data []byte
	// Record i is data[offsets[i]:offsets[i+1]].
	offsets [maxLeafLength + 1]uint32
	length  int
}

func (leaf *leaf) getRecord(index int) record {
	return leaf.data[leaf.offsets[index]:leaf.offsets[index+1]]
}

// countRecordsBefore returns the number of records that start before key.
func (leaf *leaf) countRecordsBefore(key []byte) int {
	return sort.Search(leaf.length, func(index int) bool { return bytes.Compare(leaf.getRecord(index).getStartKey(), key) >= 0 })
}

// item orders the leaves by their first keys. Most comparisons need only keyPrefix, which is in the tree's own memory.
type item struct {
	keyPrefix [2]uint64
	startKey  []byte
	leaf      *leaf
}

func makeItem(startKey []byte, leaf *leaf) item {
	var padded [16]byte
	copy(padded[:], startKey)
	return item{[2]uint64{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}, startKey, leaf}
}

func isItemLess(left, right item) bool {
	switch {
	case left.keyPrefix[0] != right.keyPrefix[0]:
		return left.keyPrefix[0] < right.keyPrefix[0]
	case left.keyPrefix[1] != right.keyPrefix[1]:
		return left.keyPrefix[1] < right.keyPrefix[1]
	default:
		return bytes.Compare(left.startKey, right.startKey) < 0
	}
}

// recordTree orders disjoint records by key. It has no pointer per record: tracing millions of
// decoded reports took the garbage collector seconds, during which timestamps waited.
type recordTree struct {
	leaves      *btree.BTreeG[item]
	recordCount int
}

func makeRecordTree() recordTree {
	return recordTree{leaves: btree.NewG(16, isItemLess)}
}

// cloneTree takes constant time.
func (tree recordTree) cloneTree() recordTree {
	return recordTree{tree.leaves.Clone(), tree.recordCount}
}

// findItem returns the leaf in which a record with startKey belongs. The zero value means that the tree is empty.
func (tree recordTree) findItem(startKey []byte) (found item) {
	tree.leaves.DescendLessOrEqual(makeItem(startKey, nil), func(candidate item) bool {
		found = candidate
		return false
	})
	if found.leaf == nil {
		found, _ = tree.leaves.Min()
	}
	return found
}

// getRecord requires that a record starts at startKey.
func (tree recordTree) getRecord(startKey []byte) record {
	found := tree.findItem(startKey).leaf
	return found.getRecord(found.countRecordsBefore(startKey))
}

// replaceRecord deletes any record that starts at startKey, and inserts replacement there unless it is nil.
func (tree *recordTree) replaceRecord(startKey []byte, replacement record) {
	records, position, previous := make([]record, 0, maxLeafLength+1), 0, tree.findItem(startKey)
	if previous.leaf != nil {
		for index := range previous.leaf.length {
			records = append(records, previous.leaf.getRecord(index))
		}
		position = previous.leaf.countRecordsBefore(startKey)
	}
	tree.recordCount -= len(records)
	if position < len(records) && bytes.Equal(records[position].getStartKey(), startKey) {
		records = slices.Delete(records, position, position+1)
	}
	if replacement != nil {
		records = slices.Insert(records, position, replacement)
	}
	if tree.recordCount += len(records); position == 0 {
		tree.leaves.Delete(previous)
	}
	if len(records) > maxLeafLength {
		tree.putLeaf(records[:maxLeafLength/2])
		records = records[maxLeafLength/2:]
	}
	if len(records) > 0 {
		tree.putLeaf(records)
	}
}

func (tree *recordTree) putLeaf(records []record) {
	created := &leaf{data: slices.Concat(records...), length: len(records)}
	for index, encoded := range records {
		created.offsets[index+1] = created.offsets[index] + uint32(len(encoded))
	}
	tree.leaves.ReplaceOrInsert(makeItem(created.getRecord(0).getStartKey(), created))
}

// iterateForward yields the records that overlap [startKey, endKey). A nil endKey is unbounded.
func (tree recordTree) iterateForward(startKey, endKey []byte) iter.Seq[record] {
	return func(yield func(record) bool) {
		first := tree.findItem(startKey)
		tree.leaves.AscendGreaterOrEqual(first, func(next item) bool {
			for index := range next.leaf.length {
				encoded := next.leaf.getRecord(index)
				if next.leaf == first.leaf && bytes.Compare(encoded.getEndKey(), startKey) <= 0 {
					continue
				}
				if endKey != nil && bytes.Compare(encoded.getStartKey(), endKey) >= 0 || !yield(encoded) {
					return false
				}
			}
			return true
		})
	}
}

// iterateBackward yields the records that overlap span, the last one first.
func (tree recordTree) iterateBackward(span *pb.Span) iter.Seq[record] {
	return func(yield func(record) bool) {
		tree.leaves.DescendLessOrEqual(makeItem(span.EndKey, nil), func(next item) bool {
			for index := next.leaf.countRecordsBefore(span.EndKey) - 1; index >= 0; index-- {
				if encoded := next.leaf.getRecord(index); bytes.Compare(encoded.getEndKey(), span.StartKey) <= 0 || !yield(encoded) {
					return false
				}
			}
			return true
		})
	}
}
