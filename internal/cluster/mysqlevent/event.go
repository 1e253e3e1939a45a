// Package mysqlevent encodes the events of MySQL 8.4's binary log. It performs no I/O and reads no clock.
//
// Invariants:
//   - Events are written unsealed: with room for their position and their checksum, which Seal fills.
//   - A replica that has the rows before a transaction can apply its row events in order, with foreign key checks off.
//   - A transaction depends on every earlier one that has changed one of its rows or unique values, and on every schema change.
//   - Row images are full, and table maps have all metadata, with the bytes that MySQL writes for the same table and rows.
package mysqlevent

import (
	"encoding/binary"
	"hash/crc32"
	"time"
)

// Type is the type code of an event.
type Type byte

// The types that this package writes.
const (
	typeQuery             Type = 2
	typeRotate            Type = 4
	typeFormatDescription Type = 15
	typeXID               Type = 16
	typeTableMap          Type = 19
	typeHeartbeat         Type = 27
	typeIgnorable         Type = 28
	typeWriteRows         Type = 30
	typeUpdateRows        Type = 31
	typeDeleteRows        Type = 32
	typeGTID              Type = 33
	typePreviousGTIDs     Type = 35
)

// The layout of the header that every event has.
const (
	typeOffset, sizeOffset, positionOffset = 4, 9, 13
	headerBytes, checksumBytes             = 19, 4
)

// The flags of that header.
const (
	flagSuppressUse = 0x08
	flagArtificial  = 0x20
	flagIgnorable   = 0x80
)

// UUID identifies the source of a log.
type UUID = [16]byte

// ComputeServerID returns the server_id of a log's events. A replica skips events with its own id, so this one is large.
func ComputeServerID(source UUID) uint32 { return binary.BigEndian.Uint32(source[12:])>>2 | 1<<30 }

// Header identifies a transaction or a statement.
type Header struct {
	// UUID and Number are its GTID. The first Number of a log is 1.
	UUID       UUID
	Number     uint64
	CommitTime time.Time
}

// eventWriter appends events to a buffer.
type eventWriter struct {
	buffer            []byte
	seconds, serverID uint32
	// eventStart is the offset of the open event.
	eventStart int
}

func newEventWriter(destination []byte, header Header) eventWriter {
	return eventWriter{buffer: destination, seconds: uint32(max(header.CommitTime.Unix(), 0)), serverID: ComputeServerID(header.UUID)}
}

func (writer *eventWriter) startEvent(eventType Type, flags uint16) {
	writer.eventStart = len(writer.buffer)
	writer.addInteger(uint64(writer.seconds), 4)
	writer.addBytes(byte(eventType))
	writer.addInteger(uint64(writer.serverID), 4)
	writer.addInteger(0, 8)
	writer.addInteger(uint64(flags), 2)
}

func (writer *eventWriter) finishEvent() {
	writer.addInteger(0, checksumBytes)
	binary.LittleEndian.PutUint32(writer.buffer[writer.eventStart+sizeOffset:], uint32(len(writer.buffer)-writer.eventStart))
}

func (writer *eventWriter) addBytes(data ...byte) { writer.buffer = append(writer.buffer, data...) }

func (writer *eventWriter) addText(text string) { writer.buffer = append(writer.buffer, text...) }

func (writer *eventWriter) addInteger(value uint64, byteCount int) {
	writer.buffer = appendLittleEndian(writer.buffer, value, byteCount)
}

func appendLittleEndian(destination []byte, value uint64, byteCount int) []byte {
	return binary.LittleEndian.AppendUint64(destination, value)[:len(destination)+byteCount]
}

func appendBigEndian(destination []byte, value uint64, byteCount int) []byte {
	return binary.BigEndian.AppendUint64(destination, value<<(64-8*byteCount))[:len(destination)+byteCount]
}

// appendPackedInteger appends a length-encoded integer.
func appendPackedInteger(destination []byte, value int) []byte {
	switch {
	case value < 0xfb:
		return append(destination, byte(value))
	case value < 1<<16:
		return appendLittleEndian(append(destination, 0xfc), uint64(value), 2)
	case value < 1<<24:
		return appendLittleEndian(append(destination, 0xfd), uint64(value), 3)
	}
	return appendLittleEndian(append(destination, 0xfe), uint64(value), 8)
}

func appendPackedText[Text string | []byte](destination []byte, text Text) []byte {
	return append(appendPackedInteger(destination, len(text)), text...)
}

// CutEvent returns the first of whole events, and the others.
func CutEvent(events []byte) (event, rest []byte) {
	size := binary.LittleEndian.Uint32(events[sizeOffset:])
	return events[:size:size], events[size:]
}

// Seal fills the positions and the checksums of whole events, the first of which starts at position in its file.
func Seal(events []byte, position uint32) {
	for len(events) > 0 {
		event, rest := CutEvent(events)
		events, position = rest, position+uint32(len(event))
		sealEvent(event, position)
	}
}

func sealEvent(event []byte, endPosition uint32) {
	binary.LittleEndian.PutUint32(event[positionOffset:], endPosition)
	checksumOffset := len(event) - checksumBytes
	binary.LittleEndian.PutUint32(event[checksumOffset:], crc32.ChecksumIEEE(event[:checksumOffset]))
}
