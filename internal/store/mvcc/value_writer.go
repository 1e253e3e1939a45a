package mvcc

import (
	"errors"
	"math"
	"sync"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/packedrow"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

const (
	// A value of at most maxUngroupedBytes stays in its record.
	maxUngroupedBytes = 256
	// Numbers and dates are in numericGroup. Other fields of at most maxShortFieldBytes are divided among
	// the groups from firstShortGroup up to longGroup, which takes the rest.
	maxShortFieldBytes = 64
	numericGroup       = 0
	firstShortGroup    = 1
	longGroup          = packedrow.GroupCount - 1
	// One command replaces patches with about maxMaterializedBytes of whole rows. A later one does the rest.
	maxMaterializedBytes = 4 << 20
)

// valueBuffers are the pooled buffers of a command or a Get.
type valueBuffers struct {
	packer packedrow.Packer
	row    packedrow.Row
	fields [][]byte
}

var valueBufferPool = sync.Pool{New: func() any { return new(valueBuffers) }}

// limitPatchChain returns a put with the same effect if mutation would make a chain of patches too long.
// The key has no lock. Replicas that have collected at different times may decide differently.
func (writer *commandWriter) limitPatchChain(mutation *pb.Mutation) (*pb.Mutation, error) {
	if mutation.Operation != pb.Operation_OPERATION_PATCH || writer.materializedBytes >= maxMaterializedBytes {
		return mutation, nil
	}
	cursor, chainLength := writer.cursor, 0
	for isValid := cursor.seek(mutation.Key, math.MaxUint64); isValid && chainLength < writer.engine.maxPatchChainLength; isValid = cursor.next() {
		if operation := cursor.record.operation; operation == pb.Operation_OPERATION_PUT || operation == pb.Operation_OPERATION_DELETE {
			break
		}
		chainLength++
	}
	if chainLength < writer.engine.maxPatchChainLength {
		return mutation, cursor.err
	}
	row := &writer.buffers.row
	row.Reset()
	if err := row.MergePacked(mutation.Value, nil); err != nil {
		return nil, err
	}
	cursor.seek(mutation.Key, math.MaxUint64)
	err := writer.base.resolveKey(row, cursor, rangestate.FindSegment(writer.state, mutation.Key), mutation.Key)
	if _, isDamage := errors.AsType[*DamagedFileError](err); isDamage {
		// A blocked replica would fall behind the peers that may need its other rows.
		return mutation, nil
	}
	if err != nil || row.Kind != packedrow.Whole {
		return mutation, err
	}
	writer.materializedBytes += row.GetSizeBytes()
	return &pb.Mutation{Key: mutation.Key, Value: row.AppendTuple(nil), Origin: mutation.Origin}, nil
}

// isProbablyNumeric excludes ASCII text of 8 bytes, so that a scan of a text column needs only one group.
func isProbablyNumeric(field []byte) bool {
	return len(field) == 8 && (field[0] < ' ' || field[0] > '~')
}

// writeGroups moves the fields of a large value from entry to their own Pebble keys, so that
// conflict checks, collections and scans of other fields do not read them.
func (writer *commandWriter) writeGroups(key []byte, entry *record) (err error) {
	entry.isPacked = entry.operation == pb.Operation_OPERATION_PATCH
	if len(entry.value) <= maxUngroupedBytes {
		return nil
	}
	buffers, kind := writer.buffers, packedrow.Whole
	var fields [][]byte
	if entry.isPacked {
		buffers.row.Reset()
		err = buffers.row.MergePacked(entry.value, nil)
		kind, fields = packedrow.Patch, buffers.row.Fields
	} else {
		fields, err = keys.SplitTuple(buffers.fields[:0], entry.value)
		buffers.fields = fields
	}
	if err != nil {
		return err
	}
	buffers.packer.PackRow(kind, fields, func(index int) packedrow.Location {
		switch {
		case kind == packedrow.Patch && !buffers.row.IsSet(index):
			return packedrow.Omitted
		case len(fields[index]) == 0:
			return packedrow.InHead
		case isProbablyNumeric(fields[index]):
			return numericGroup
		case len(fields[index]) <= maxShortFieldBytes:
			return packedrow.Location(firstShortGroup + index%(longGroup-firstShortGroup))
		default:
			return longGroup
		}
	})
	entry.isPacked, entry.value = true, buffers.packer.Head
	for group, data := range buffers.packer.Groups {
		if entry.groupSizes[group] = uint32(len(data)); len(data) > 0 && err == nil {
			writer.keyBuffer = appendGroupKey(writer.keyBuffer[:0], group, key, entry.startTimestamp)
			err = writer.batch.Set(writer.keyBuffer, data, nil)
		}
	}
	return err
}

func (writer *commandWriter) deleteGroups(key []byte, entry *record) (err error) {
	for group, sizeBytes := range entry.groupSizes {
		if sizeBytes > 0 && err == nil {
			writer.keyBuffer = appendGroupKey(writer.keyBuffer[:0], group, key, entry.startTimestamp)
			err = writer.batch.DeleteSized(writer.keyBuffer, sizeBytes, nil)
		}
	}
	return err
}
