package buffer

import (
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/packedrow"
	"rangefill/internal/rpc/pb"
)

// minPatchedRowBytes is the size from which an update sends only its changed fields. A smaller row is
// sent whole, which saves its readers the lookup of the previous version.
const minPatchedRowBytes = 256

// MakeUpdate returns the write of a row that the transaction has read as readFields. value is the tuple of fields.
func MakeUpdate(key, value []byte, readFields, fields [][]byte) Write {
	update := Write{Key: key, Value: value, Operation: pb.Operation_OPERATION_PUT, IsRow: true}
	for index := 0; len(value) >= minPatchedRowBytes && index < len(fields); index++ {
		if !keys.IsEqualField(readFields[index], fields[index]) {
			update.changedIndexes, update.changedBytes = append(update.changedIndexes, index), update.changedBytes+len(fields[index])
		}
	}
	return update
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

// MakeMutation returns a patch if that is at most half of the row. The commit fails if the row has
// changed since it was read, so the store applies the patch to the version that the transaction saw.
func (buffered Write) MakeMutation() *pb.Mutation {
	mutation := &pb.Mutation{Operation: buffered.Operation, Key: buffered.Key, Value: buffered.Value, IsExpectedAbsent: buffered.IsExpectedAbsent, IsNewRow: buffered.IsNewRow}
	if buffered.changedIndexes == nil {
		return mutation
	}
	fields, err := keys.SplitTuple(make([][]byte, 0, 64), buffered.Value)
	var packer packedrow.Packer
	packer.PackRow(packedrow.Patch, fields, func(index int) packedrow.Location {
		if _, isChanged := slices.BinarySearch(buffered.changedIndexes, index); isChanged {
			return packedrow.InHead
		}
		return packedrow.Omitted
	})
	if err == nil && len(packer.Head) <= len(buffered.Value)/2 {
		mutation.Operation, mutation.Value = pb.Operation_OPERATION_PATCH, packer.Head
	}
	return mutation
}
