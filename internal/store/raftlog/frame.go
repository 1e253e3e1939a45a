package raftlog

// A file of the write-ahead log is a series of frames. Each sync writes one frame twice. Integers are big-endian.
//
//	 0          8        16         20                 20+length    a multiple of 4096
//	+----------+--------+----------+------------------+------------+
//	| sequence | length | checksum | entry, entry ... | zeros      |
//	+----------+--------+----------+------------------+------------+
//
// sequence is the name of the file. checksum is the CRC-32C of the entries, starting from the low 32
// bits of sequence. An entry is five unsigned varints and its data:
//
//	+----------+------------+------+-------+-------------+------+
//	| range id | replica id | term | index | data length | data |
//	+----------+------------+------+-------+-------------+------+
//
// A frame ends with a link: an entry of range 0 whose index is the number of frames that the store has
// synced before, and whose replica id is the number of copies. Every count of frames includes the copies, as releases up to format
// version 6 compute it. Those wrote each frame once, and a link without a replica id at most in the first frame of a file.
//
// A file is overwritten in place under a new name, so its last frame is followed by at most one torn
// frame, and then by the frames of its earlier uses, which have other sequence numbers. Damage to a last
// frame cannot always be distinguished from a torn write, which is the reason for the second copy.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/platform/faults"
	"rangefill/internal/store/files"
)

const (
	frameHeaderLength = 8 + 8 + 4
	linkRangeID       = 0
	frameCopyCount    = 2
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// WALEntry is an entry of the log of one replica.
type WALEntry struct {
	RangeID, ReplicaID uint64
	Entry              *raftpb.Entry
}

func computeChecksum(sequence uint64, body []byte) uint32 {
	return crc32.Update(uint32(sequence), checksumTable, body)
}

// appendToFrame reserves the header if frame is empty.
func appendToFrame(frame []byte, rangeID, replicaID uint64, entries []*raftpb.Entry) []byte {
	if len(frame) == 0 {
		frame = append(frame, make([]byte, frameHeaderLength)...)
	}
	for _, entry := range entries {
		for _, field := range [...]uint64{rangeID, replicaID, entry.GetTerm(), entry.GetIndex(), uint64(len(entry.Data))} {
			frame = binary.AppendUvarint(frame, field)
		}
		frame = append(frame, entry.Data...)
	}
	return frame
}

func writeFrameHeader(frame []byte, sequence uint64) {
	body := frame[frameHeaderLength:]
	binary.BigEndian.PutUint64(frame, sequence)
	binary.BigEndian.PutUint64(frame[8:], uint64(len(body)))
	binary.BigEndian.PutUint32(frame[16:], computeChecksum(sequence, body))
}

// reserveFrameCopy extends frame by its padding and its copy, whose bytes are undefined until writeFrameCopies.
func reserveFrameCopy(frame []byte) []byte {
	paddedLength := files.AlignUp(len(frame))
	return slices.Grow(frame, paddedLength)[:paddedLength+len(frame)]
}

// writeFrameCopies completes a result of reserveFrameCopy.
func writeFrameCopies(copies []byte, sequence uint64) {
	paddedLength := files.AlignUp(len(copies)) / 2
	frame := copies[:len(copies)-paddedLength]
	writeFrameHeader(frame, sequence)
	clear(copies[len(frame):paddedLength])
	copy(copies[paddedLength:], frame)
}

// parseFrame returns the entries of the frame at the start of data, or nil if it is invalid.
func parseFrame(data []byte, sequence uint64) (body []byte) {
	if len(data) < frameHeaderLength || binary.BigEndian.Uint64(data) != sequence {
		return nil
	}
	length, body := binary.BigEndian.Uint64(data[8:]), data[frameHeaderLength:]
	if length == 0 || length > uint64(len(body)) || computeChecksum(sequence, body[:length]) != binary.BigEndian.Uint32(data[16:]) {
		return nil
	}
	return body[:length]
}

// parseFile returns the bodies of all frames that have a valid copy. A frame is written only after its predecessor is
// synced, so invalid bytes before a valid frame are damage, unless they may be a copy. Its link then shows a lost frame.
func parseFile(data []byte, sequence uint64) (bodies [][]byte, damage error) {
	for offset, expectedOffset := 0, 0; offset < len(data); {
		body := parseFrame(data[offset:], sequence)
		if body == nil {
			offset = files.AlignUp(offset + 1)
			continue
		}
		if _, copyCount := readLink(body); offset != expectedOffset && copyCount == 1 && damage == nil {
			damage = fmt.Errorf("invalid frame at offset=%d before a valid frame at offset=%d", expectedOffset, offset)
		}
		isCopy := len(bodies) > 0 && bytes.Equal(bodies[len(bodies)-1], body)
		if !isCopy && (offset == expectedOffset || !faults.IsDisabled(faults.FrameCopy)) {
			bodies = append(bodies, body)
		}
		offset += files.AlignUp(frameHeaderLength + len(body))
		expectedOffset = offset
	}
	return bodies, damage
}

// readLink returns 0 and 1 for a frame without a link.
func readLink(body []byte) (precedingFrameCount, copyCount uint64) {
	// Replay reports a frame that cannot be decoded.
	_ = decodeEntries(body, func(entry WALEntry) {
		if entry.RangeID == linkRangeID {
			precedingFrameCount, copyCount = entry.Entry.GetIndex(), entry.ReplicaID
		}
	})
	return precedingFrameCount, max(copyCount, 1)
}

func decodeEntries(body []byte, visit func(WALEntry)) error {
	for len(body) > 0 {
		var fields [5]uint64
		for position := range fields {
			var length int
			if fields[position], length = binary.Uvarint(body); length <= 0 {
				return errors.New("truncated entry header")
			}
			body = body[length:]
		}
		rangeID, replicaID, term, index, dataLength := fields[0], fields[1], fields[2], fields[3], fields[4]
		if dataLength > uint64(len(body)) {
			return fmt.Errorf("entry length=%d (expected at most %d)", dataLength, len(body))
		}
		visit(WALEntry{rangeID, replicaID, &raftpb.Entry{Term: &term, Index: &index, Data: slices.Clone(body[:dataLength])}})
		body = body[dataLength:]
	}
	return nil
}
