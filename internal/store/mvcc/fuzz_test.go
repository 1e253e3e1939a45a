package mvcc

import (
	"bytes"
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeRecord(f *testing.F) {
	f.Add(appendRecord(nil, &record{startTimestamp: 5, isInsert: true, value: []byte("value")}))
	f.Add(appendRecord(nil, &record{isLock: true, startTimestamp: 5, expiryTimestamp: 9, primaryKey: []byte("key"), value: []byte("value")}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded := new(record); decoded.decodeValue(data) {
			var copied record
			require.True(t, copied.decodeValue(appendRecord(nil, decoded)))
			// A uvarint may have had redundant bytes.
			copied.encodedBytes = decoded.encodedBytes
			require.Equal(t, *decoded, copied)
		}
	})
}

// FuzzPhysicalKey checks the round trip, and what pebble.Comparer requires of Split and ImmediateSuccessor.
func FuzzPhysicalKey(f *testing.F) {
	f.Add([]byte("a"), []byte("a\x00\x01"), uint64(0xfffe), uint64(0))
	f.Fuzz(func(t *testing.T, leftKey, rightKey []byte, leftTimestamp, rightTimestamp uint64) {
		left, right := appendPhysicalKey(nil, versionPrefix, leftKey, leftTimestamp), appendPhysicalKey(nil, versionPrefix, rightKey, rightTimestamp)
		require.Equal(t, string(leftKey), string(appendLogicalKey(nil, left)))
		require.Equal(t, leftTimestamp, getTimestamp(left))
		require.Equal(t, cmp.Or(bytes.Compare(leftKey, rightKey), cmp.Compare(rightTimestamp, leftTimestamp)), bytes.Compare(left, right))

		bound := appendBound(nil, versionPrefix, leftKey)
		successor := appendPrefixSuccessor(nil, bound)
		require.Equal(t, bound, left[:splitSuffix(left)])
		require.Len(t, bound, splitSuffix(bound))
		require.Len(t, successor, splitSuffix(successor))
		require.Equal(t, bytes.Compare(leftKey, rightKey) < 0, bytes.Compare(successor, right) < 0)
	})
}
