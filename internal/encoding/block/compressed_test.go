package block

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCompressedTextIsSmallerAndDecodes(t *testing.T) {
	var rows, decoded Rows
	random := rand.New(rand.NewPCG(1, 2))
	for id := range 512 {
		address := fmt.Appendf(nil, "%x@mail.example.com", random.Uint64()>>random.IntN(40))
		rows.AppendRow(fmt.Appendf(nil, "%08d", id), [][]byte{append(address, ".de"[:id%2*3]...), [][]byte{nil, fmt.Appendf(address, ", %d", id*id)}[min(id%5, 1)]})
	}
	encoded := EncodeCompressed(nil, &rows)
	require.Less(t, len(encoded), len(Encode(nil, &rows))/2)
	require.NoError(t, Decode(&decoded, encoded))
	require.Equal(t, getColumns(&rows), getColumns(&decoded))

	var layout Layout
	require.NoError(t, layout.Parse(encoded))
	decodePayload := func(payload []byte) error {
		damaged := Layout{rows.Len(), []Column{{computeChecksum(rows.Len(), payload), payload}}}
		return damaged.DecodeColumn(&decoded.Keys, 0)
	}
	for offset := range layout.Columns[1].Payload {
		payload := bytes.Clone(layout.Columns[1].Payload)
		require.ErrorIs(t, decodePayload(payload[:offset]), ErrCorrupt)
		if payload[offset] ^= 1 << (offset % 8); decodePayload(payload) == nil {
			require.Equal(t, rows.Len(), decoded.Keys.Len())
		}
	}
}

func TestUUIDOfKeyIsStoredOnce(t *testing.T) {
	var rows, decoded Rows
	random := rand.NewChaCha8([32]byte{})
	for row := range 100 {
		key := make([]byte, 3+uuidBytes)
		_, _ = random.Read(key)
		text := fmt.Appendf(nil, "%x-%x-%x-%x-%x", key[3:7], key[7:9], key[9:11], key[11:13], key[13:])
		rows.AppendRow(key, [][]byte{text, [][]byte{text, bytes.ToUpper(text)}[row/99]})
	}
	var layout Layout
	require.NoError(t, layout.Parse(EncodeCompressed(nil, &rows)))
	require.Equal(t, []byte{encodingKeyUUID, 3}, layout.Columns[1].Payload)
	require.NoError(t, Decode(&decoded, layout.Append(nil)))
	require.Equal(t, getColumns(&rows), getColumns(&decoded))
	for _, index := range []int{1, 0} {
		payload := []byte{encodingKeyUUID, byte(3 + index)}
		layout.Columns[index] = Column{computeChecksum(rows.Len(), payload), payload}
		require.ErrorIs(t, layout.DecodeColumn(&decoded.Keys, index), ErrCorrupt)
	}
}
