package raftlog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/store/files"
)

// FuzzParseFile overwrites part of a recycled file. The result must hold neither a changed frame nor
// one from the file's earlier use, and a gap in it must be reported.
func FuzzParseFile(f *testing.F) {
	const staleFrameCount, frameCount, sequence = 5, 3, 2
	frameBytes := files.AlignUp(1)
	intact := make([]byte, staleFrameCount*frameBytes)
	var expected [][]byte
	for index := range staleFrameCount {
		frame := appendToFrame(nil, testRangeID, 2, makeEntries(uint64(index+1), 1, 1))
		writeFrameHeader(frame, sequence-1)
		if index < frameCount {
			writeFrameHeader(frame, sequence)
			expected = append(expected, frame[frameHeaderLength:])
		}
		copy(intact[index*frameBytes:], frame)
	}
	f.Add(uint32(0), []byte{})
	f.Add(uint32(frameBytes+8), []byte{0xff})
	f.Add(uint32(frameBytes+frameHeaderLength+5), []byte{0xff})
	// A torn write has replaced only the sequence number of a stale frame.
	f.Add(uint32(frameCount*frameBytes), intact[:8])
	f.Fuzz(func(t *testing.T, offset uint32, replacement []byte) {
		damaged := slices.Clone(intact)
		offset %= uint32(len(intact))
		copy(damaged[offset:], replacement)
		bodies, damage := parseFile(damaged, sequence)
		require.GreaterOrEqual(t, len(bodies), min(int(offset)/frameBytes, frameCount))
		require.Subset(t, expected, bodies)
		isPrefix := slices.EqualFunc(expected[:len(bodies)], bodies, slices.Equal)
		require.Equal(t, isPrefix, damage == nil, "damage=%v", damage)
	})
}

// FuzzDecodeEntries bypasses the checksum.
func FuzzDecodeEntries(f *testing.F) {
	f.Add(appendToFrame(nil, testRangeID, 2, makeEntries(126, 3, 7))[frameHeaderLength:])
	f.Fuzz(func(t *testing.T, body []byte) {
		dataBytes := 0
		_ = decodeEntries(body, func(entry WALEntry) { dataBytes += len(entry.Entry.Data) })
		require.LessOrEqual(t, dataBytes, len(body))
	})
}
