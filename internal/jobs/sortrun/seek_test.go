package sortrun

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func getOnlySlice(t testing.TB, run []byte) Slice {
	manifest, err := DecodeManifest(run[:manifestEntryBytes])
	require.NoError(t, err)
	return manifest[0]
}

func openSlice(run []byte, slice Slice) io.Reader {
	return bytes.NewReader(run[slice.Offset:][:slice.Length])
}

func TestClippedSliceHoldsItsSpanAndLittleMore(t *testing.T) {
	for _, shape := range keyShapes {
		run := encodeRun(new(RunBuilder), new(Merger), nil, makeOrders(shape, 0, 50_000))
		slice := getOnlySlice(t, run)
		all, _, err := mergeAll([]io.Reader{openSlice(run, slice)})
		require.NoError(t, err)
		var index SeekIndex
		require.NoError(t, index.Decode(slice, run[slice.IndexOffset:][:slice.IndexLength]))
		for _, span := range [][2]int{{0, 1}, {512, 1024}, {20_000, 30_000}, {49_000, 49_999}} {
			clipped := index.ClipSlice(all[span[0]], all[span[1]])
			actual, digest, err := mergeAll([]io.Reader{openSlice(run, clipped)})
			require.NoError(t, err)
			require.Equal(t, clipped.Digest, digest)
			require.Less(t, len(actual), span[1]-span[0]+3000)
			first, _ := slices.BinarySearchFunc(actual, all[span[0]], bytes.Compare)
			require.Equal(t, all[span[0]:span[1]], actual[first:][:span[1]-span[0]])
		}
	}
}
