package sortrun

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
)

func TestVerifyPrefixAcceptsOnlyTheReturnedKeys(t *testing.T) {
	for _, shape := range keyShapes {
		var sources []io.Reader
		for index := range uint64(5) {
			run := encodeRun(new(RunBuilder), new(Merger), nil, makeOrders(shape, index*5000, 5000))
			sources = append(sources, openSlice(run, getOnlySlice(t, run)))
		}
		var merger Merger
		merger.Reset(sources)
		var batch block.Vector
		var returned Digest
		for merger.Next(&batch, 777) == nil {
			previous := returned
			returned.AddKeys(&batch)
			endKey := keys.MakeSuccessor(batch.At(batch.Len() - 1))
			require.NoError(t, merger.VerifyPrefix(returned, endKey))
			require.ErrorContains(t, merger.VerifyPrefix(previous, endKey), "digest")
			if returned.RowCount < 25_000 {
				require.ErrorContains(t, merger.VerifyPrefix(returned, []byte{0xff}), "omitted")
			}
		}
		require.EqualValues(t, 25_000, returned.RowCount)
	}
}
