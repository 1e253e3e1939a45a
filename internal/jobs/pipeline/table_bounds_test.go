package pipeline

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

func TestScanSkipsTheKeysAboveEachShardsEnd(t *testing.T) {
	makeKey := func(suffix string) []byte { return append(keys.AppendPrefix(nil, 7), suffix...) }
	shardEndKeys := [][]byte{makeKey("\x00m"), nil, makeKey("\x02m"), nil}
	for _, test := range []struct{ start, end, expectedStart, expectedEnd string }{
		{"", "\x03z", "", "\x00m"}, {"\x00a", "\x00c", "\x00a", "\x00c"}, {"\x00m", "\x03z", "\x02", "\x02m"},
		{"\x01a", "\x02c", "\x02", "\x02c"}, {"\x00m", "\x02", "", ""}, {"\x02x", "\xff", "", ""}, {"\x09", "\xff", "", ""},
	} {
		var expected *pb.Span
		if test.expectedEnd != "" {
			expected = &pb.Span{StartKey: makeKey(test.expectedStart), EndKey: makeKey(test.expectedEnd)}
		}
		actual := findNextScanSpan(&pb.Span{StartKey: makeKey(test.start), EndKey: makeKey(test.end)}, shardEndKeys)
		require.True(t, expected.EqualVT(actual), "test=%q actual=%v", test, actual)
	}
}
