package mvcc

// A prefix marker keeps a backdated write from preceding a read that has missed it. See journal/serial-order.md.

import (
	"encoding/binary"
	"fmt"
	"math"

	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

// prefixMarkerTimestamp completes the Pebble key of a prefix marker. It is no transaction's start timestamp.
const prefixMarkerTimestamp = math.MaxUint64

// prefixMarker describes the transactions on the keys that start with its own.
type prefixMarker struct {
	// readTimestamp is the greatest serial timestamp of a reader, and writeTimestamp the greatest commit timestamp of a backdated writer.
	readTimestamp, writeTimestamp uint64
}

func isPrefixMarker(physicalKey []byte) bool {
	return physicalKey[0] == markerPrefix && getTimestamp(physicalKey) == prefixMarkerTimestamp
}

func decodePrefixMarker(value []byte, readErr error) (prefixMarker, error) {
	if readErr != nil {
		return prefixMarker{}, readErr
	}
	if len(value) != 1+2*timestampLength || value[0] != markerKeyPrefix {
		return prefixMarker{}, fmt.Errorf("corrupt prefix marker: value=%x", value)
	}
	return prefixMarker{binary.BigEndian.Uint64(value[1:]), binary.BigEndian.Uint64(value[1+timestampLength:])}, nil
}

// readPrefixMarker returns the zero value if prefix has none. It invalidates the cursor's position.
func (cursor *keyCursor) readPrefixMarker(prefix []byte) (prefixMarker, error) {
	if cursor.err != nil {
		return prefixMarker{}, cursor.err
	}
	cursor.seekKey = appendPhysicalKey(cursor.seekKey[:0], markerPrefix, prefix, prefixMarkerTimestamp)
	if !cursor.iterator.SeekPrefixGE(cursor.seekKey) {
		return prefixMarker{}, cursor.iterator.Error()
	}
	return decodePrefixMarker(cursor.iterator.ValueAndErr())
}

// conflictsWith is false for the timestamps of marking itself, which a repeated request finds.
func (marker prefixMarker) conflictsWith(mutation *pb.Mutation, marking *pb.PrefixMarking) bool {
	hasLaterRead := marker.readTimestamp > marking.SerialTimestamp && !faults.IsDisabled(faults.ReadMarkerCheck)
	hasLaterWrite := marker.writeTimestamp > marking.SerialTimestamp && marker.writeTimestamp != marking.CommitTimestamp && !faults.IsDisabled(faults.BackdatedMarkerCheck)
	return mutation.IsPrefixWritten && hasLaterRead || mutation.IsPrefixRead && hasLaterWrite
}

// applyPrefixMarking rejects a timestamp below the safe point, so every replica decides alike whichever markers it has collected.
func (writer *commandWriter) applyPrefixMarking(mutations []*pb.Mutation, marking *pb.PrefixMarking) (err error) {
	if writer.response.Error = rangestate.CheckTimestamp(writer.state, marking.SerialTimestamp); writer.response.Error != nil {
		return nil
	}
	markers := make([]prefixMarker, len(mutations))
	for index, mutation := range mutations {
		if !writer.acceptKeys(mutation.Key) {
			return nil
		}
		if markers[index], err = writer.cursor.readPrefixMarker(mutation.Key); err != nil {
			return err
		}
		if markers[index].conflictsWith(mutation, marking) {
			writer.response.ConflictingKey = mutation.Key
			return nil
		}
	}
	for index, mutation := range mutations {
		marker := markers[index]
		if mutation.IsPrefixRead {
			marker.readTimestamp = max(marker.readTimestamp, marking.SerialTimestamp)
		}
		if mutation.IsPrefixWritten {
			marker.writeTimestamp = max(marker.writeTimestamp, marking.CommitTimestamp)
		}
		addUncollected(&writer.added, marking.CommitTimestamp)
		value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{markerKeyPrefix}, marker.readTimestamp), marker.writeTimestamp)
		if err := writer.writeMarker(mutation.Key, prefixMarkerTimestamp, value...); err != nil {
			return err
		}
	}
	return nil
}
