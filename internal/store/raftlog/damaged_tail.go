package raftlog

// A torn write leaves each sector old or new. It therefore explains neither an invalid frame within one sector, nor,
// except by chance, one that differs from a valid frame in a single bit.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"

	"rangefill/internal/platform/faults"
	"rangefill/internal/store/files"
)

// sectorBytes is the least amount that a disk writes atomically.
const sectorBytes = 512

// isTruncatedInSector reports a length that no write leaves, since every write is padded to whole sectors.
func isTruncatedInSector(data []byte) bool {
	return len(data)%sectorBytes != 0 && !faults.IsDisabled(faults.TruncatedLog)
}

// findTailOffset returns the offset after all copies of the last valid frame.
func findTailOffset(data []byte, sequence uint64) (tailOffset int) {
	var previous []byte
	for offset := 0; offset < len(data); offset = files.AlignUp(offset + 1) {
		body := parseFrame(data[offset:], sequence)
		if body == nil {
			continue
		}
		paddedLength := files.AlignUp(frameHeaderLength + len(body))
		if _, copyCount := readLink(body); offset == tailOffset && !bytes.Equal(body, previous) {
			tailOffset += int(min(copyCount, frameCopyCount)) * paddedLength
		}
		previous, tailOffset = body, max(tailOffset, offset+paddedLength)
		offset += paddedLength - 1
	}
	return tailOffset
}

// findDamagedTail reports an end of the file, or a frame after the last valid one, that a torn write does not explain.
func findDamagedTail(data []byte, sequence uint64) error {
	if isTruncatedInSector(data) {
		return fmt.Errorf("the file is truncated at length=%d (expected a multiple of %d)", len(data), sectorBytes)
	}
	for offset := findTailOffset(data, sequence); offset+sectorBytes <= len(data) && !faults.IsDisabled(faults.DamagedTail); offset = files.AlignUp(offset + 1) {
		if isDamagedFrame(data[offset:], sequence) {
			return fmt.Errorf("the last frame has no valid copy, and is damaged at offset=%d", offset)
		}
	}
	return nil
}

// isDamagedFrame takes at least one sector that starts with no valid frame.
func isDamagedFrame(data []byte, sequence uint64) bool {
	storedSequence, length, checksum := binary.BigEndian.Uint64(data), binary.BigEndian.Uint64(data[8:]), binary.BigEndian.Uint32(data[16:])
	body := data[frameHeaderLength:]
	hasChecksum := func(length uint64) bool {
		return length > 0 && length <= uint64(len(body)) && computeChecksum(sequence, body[:length]) == checksum
	}
	switch {
	case storedSequence != sequence:
		// The frames of the file's earlier uses are far from sequence, so they cost no checksum.
		return bits.OnesCount64(storedSequence^sequence) == 1 && hasChecksum(length)
	case length <= sectorBytes-frameHeaderLength:
		return true
	}
	for bitIndex := range 64 {
		if hasChecksum(length ^ 1<<bitIndex) {
			return true
		}
	}
	return length <= uint64(len(body)) && isSingleBitSyndrome(computeChecksum(sequence, body[:length])^checksum, 8*length)
}

// isSingleBitSyndrome reports whether one flipped bit, in a message of bitCount bits or in its CRC-32C, makes the computed
// checksum differ from the stored one by syndrome.
func isSingleBitSyndrome(syndrome uint32, bitCount uint64) bool {
	candidate := uint32(1)
	for range bitCount {
		if candidate = candidate>>1 ^ crc32.Castagnoli*(candidate&1); candidate == syndrome {
			return true
		}
	}
	return bits.OnesCount32(syndrome) == 1
}
