package txn

import (
	"bytes"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/packedrow"
	"rangefill/internal/rpc/pb"
)

// minPatchedRowBytes is the size from which an update sends only its changed fields. A smaller row is
// sent whole, which saves its readers the lookup of the previous version.
const minPatchedRowBytes = 256

// Update is Put for a row that the transaction has read as readFields. value is the tuple of fields.
func (transaction *Transaction) Update(key, value []byte, readFields, fields [][]byte) error {
	var changedIndexes []int
	for index := 0; len(value) >= minPatchedRowBytes && index < len(fields); index++ {
		if !isEqualField(readFields[index], fields[index]) {
			changedIndexes = append(changedIndexes, index)
			transaction.changedFieldBytes.Add(int64(len(fields[index])))
		}
	}
	return transaction.addWrite(write{key: key, value: value, operation: pb.Operation_OPERATION_PUT, isRow: true, changedIndexes: changedIndexes})
}

func isEqualField(left, right []byte) bool {
	return bytes.Equal(left, right) && (left == nil) == (right == nil)
}

// uniteChangedIndexes returns the changedIndexes of two consecutive writes of one row.
func uniteChangedIndexes(previous, added []int) []int {
	if previous == nil || added == nil {
		return nil
	}
	united := slices.Concat(previous, added)
	slices.Sort(united)
	return slices.Compact(united)
}

// makeMutation returns a patch if that is at most half of the row. The commit fails if the row has
// changed since it was read, so the store applies the patch to the version that the transaction saw.
func (buffered write) makeMutation() *pb.Mutation {
	mutation := &pb.Mutation{Operation: buffered.operation, Key: buffered.key, Value: buffered.value, IsExpectedAbsent: buffered.isExpectedAbsent, IsNewRow: buffered.isNewRow}
	if buffered.changedIndexes == nil {
		return mutation
	}
	fields, err := keys.SplitTuple(make([][]byte, 0, 64), buffered.value)
	var packer packedrow.Packer
	packer.PackRow(packedrow.Patch, fields, func(index int) packedrow.Location {
		if _, isChanged := slices.BinarySearch(buffered.changedIndexes, index); isChanged {
			return packedrow.InHead
		}
		return packedrow.Omitted
	})
	if err == nil && len(packer.Head) <= len(buffered.value)/2 {
		mutation.Operation, mutation.Value = pb.Operation_OPERATION_PATCH, packer.Head
	}
	return mutation
}
