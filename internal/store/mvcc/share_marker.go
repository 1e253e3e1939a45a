package mvcc

// A share marker holds the greatest commit timestamp of the transactions that have relied on a shared lock of its key.
// It fails a writer that began to rely on its exclusive lock at or before that timestamp. See journal/shared-locks.md.

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/rpc/pb"
)

// shareMarkerTimestamp completes the Pebble key of a share marker. It is no transaction's start timestamp.
const shareMarkerTimestamp = 0

func isShareMarker(physicalKey []byte) bool {
	return physicalKey[0] == markerPrefix && getTimestamp(physicalKey) == shareMarkerTimestamp
}

func decodeShareMarker(value []byte, readErr error) (shareTimestamp uint64, _ error) {
	if readErr != nil {
		return 0, readErr
	}
	if len(value) != 1+timestampLength || value[0] != markerShared {
		return 0, fmt.Errorf("corrupt share marker: value=%x", value)
	}
	return binary.BigEndian.Uint64(value[1:]), nil
}

// readShareTimestamp may return 0 for a marker below minTimestamp. It invalidates the cursor's position.
func (cursor *keyCursor) readShareTimestamp(state *pb.RangeState, key []byte, minTimestamp uint64) (uint64, error) {
	if cursor.err != nil || state.DeltaStatistics.GetNewestShareTimestamp() < max(minTimestamp, 1) {
		return 0, cursor.err
	}
	cursor.seekKey = appendPhysicalKey(cursor.seekKey[:0], markerPrefix, key, shareMarkerTimestamp)
	if !cursor.iterator.SeekPrefixGE(cursor.seekKey) {
		return 0, cursor.iterator.Error()
	}
	return decodeShareMarker(cursor.iterator.ValueAndErr())
}

// advanceShareMarkers follows the check of mutations for conflicts.
func (writer *commandWriter) advanceShareMarkers(mutations []*pb.Mutation, shareTimestamp uint64) error {
	marker := binary.BigEndian.AppendUint64([]byte{markerShared}, shareTimestamp)
	addUncollected(&writer.added, shareTimestamp)
	writer.added.NewestShareTimestamp = shareTimestamp
	for _, mutation := range mutations {
		storedTimestamp, err := writer.cursor.readShareTimestamp(writer.state, mutation.Key, shareTimestamp)
		if err == nil && storedTimestamp < shareTimestamp {
			err = writer.writeMarker(mutation.Key, shareMarkerTimestamp, marker...)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isAdvancingMarker reports whether a marker has its timestamps in its value.
func isAdvancingMarker(physicalKey []byte) bool {
	return isShareMarker(physicalKey) || isPrefixMarker(physicalKey)
}

// decodeNewestTimestamp requires isAdvancingMarker.
func decodeNewestTimestamp(physicalKey, value []byte, readErr error) (uint64, error) {
	if isShareMarker(physicalKey) {
		return decodeShareMarker(value, readErr)
	}
	marker, err := decodePrefixMarker(value, readErr)
	return max(marker.readTimestamp, marker.writeTimestamp), err
}

// isAdvancingMarkerNeeded reads the marker from the indexed batch, because a command may have advanced it since a collection opened its view.
func isAdvancingMarkerNeeded(batch *pebble.Batch, physicalKey []byte, safePoint uint64) (bool, error) {
	value, closer, err := batch.Get(physicalKey)
	if err != nil {
		return false, err
	}
	timestamp, err := decodeNewestTimestamp(physicalKey, value, nil)
	return timestamp >= safePoint, errors.Join(err, closer.Close())
}
