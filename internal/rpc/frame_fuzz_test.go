package rpc

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

// The decoded frames, encoded again, must be the input up to a truncated or oversized frame.
func FuzzDecodeFrames(f *testing.F) {
	const maxBodyBytes, bufferBytes = 64, 16
	f.Add([]byte("\x00\x00\x00\x01a\xff\xff\xff\xff\x00\x00\x00\x00\xff\xff\xff\xfe\x00\x00"), false)
	f.Add([]byte("\x00\x00\x00\x110123456789abcdefg\x00\x00\x00\x100123456789abcdef"), true)
	f.Add([]byte("\xff\xff\xff\xfd"), false)
	f.Fuzz(func(t *testing.T, input []byte, isFragmented bool) {
		var source io.Reader = bytes.NewReader(input)
		if isFragmented {
			source = iotest.OneByteReader(source)
		}
		var encoded []byte
		require.Error(t, decodeFrames(bufio.NewReaderSize(source, bufferBytes), maxBodyBytes, func(header uint32, body []byte) error {
			require.LessOrEqual(t, len(body), maxBodyBytes)
			encoded = append(binary.BigEndian.AppendUint32(encoded, header), body...)
			return nil
		}))
		remainder, isPrefix := bytes.CutPrefix(input, encoded)
		require.True(t, isPrefix)
		if len(remainder) >= frameHeaderBytes {
			header := binary.BigEndian.Uint32(remainder)
			require.Less(t, header, uint32(pongHeader))
			require.True(t, header > maxBodyBytes || int(header) > len(remainder)-frameHeaderBytes, "header=%d", header)
		}
	})
}
