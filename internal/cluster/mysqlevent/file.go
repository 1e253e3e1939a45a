package mysqlevent

// These events frame the transactions of a file. They are not stored, so each is returned sealed.

import (
	"encoding/binary"
	"time"

	"rangefill/internal/sqlengine/gtid"
)

const (
	// FirstPosition is that of a file's first event, after the magic number.
	FirstPosition = 4

	formatDescriptionBytes = headerBytes + 57 + len(postHeaderLengths) + 1 + checksumBytes
	previousGTIDsBytes     = headerBytes + 48 + checksumBytes
	// PreviousGTIDsPosition is that of a file's second event.
	PreviousGTIDsPosition = FirstPosition + uint32(formatDescriptionBytes)
	// FileHeaderBytes is the position of a file's first transaction.
	FileHeaderBytes = PreviousGTIDsPosition + previousGTIDsBytes
)

// postHeaderLengths has the size of the fixed part of each event type, from type 1 on.
var postHeaderLengths = [...]byte{
	0, 13, 0, 8, 0, 0, 0, 0, 4, 0, 4, 0, 0, 0, 99, 0, 4, 26, 8, 0, 0, 0, 0, 0, 0, 2, 0, 0, 0, 10, 10, 10, 42, 42, 0, 18, 52, 0, 10, 40, 0, 0,
}

// MakeFormatDescription returns the first event of a file. If it isRepeated before a later position, a replica keeps its own position.
func MakeFormatDescription(source UUID, creationTime time.Time, isRepeated bool) []byte {
	const formatVersion, versionBytes, crc32Code = 4, 50, 1
	writer := newEventWriter(nil, Header{UUID: source, CommitTime: creationTime})
	writer.startEvent(typeFormatDescription, 0)
	writer.addInteger(formatVersion, 2)
	writer.addText(serverVersion)
	writer.addBytes(make([]byte, versionBytes-len(serverVersion))...)
	// Any other time would mean that the source has restarted.
	writer.addInteger(0, 4)
	writer.addBytes(headerBytes)
	writer.addBytes(postHeaderLengths[:]...)
	writer.addBytes(crc32Code)
	if isRepeated {
		return writer.sealAt(0)
	}
	return writer.sealAt(PreviousGTIDsPosition)
}

// MakePreviousGTIDs returns the events from PreviousGTIDsPosition to a file's first transaction, which has firstNumber.
func MakePreviousGTIDs(source UUID, creationTime time.Time, firstNumber uint64) []byte {
	writer := newEventWriter(nil, Header{UUID: source, CommitTime: creationTime})
	writer.startEvent(typePreviousGTIDs, flagIgnorable)
	writer.buffer = gtid.MakePrefix(source, firstNumber-1).AppendUntagged(writer.buffer)
	// An empty set is shorter, and admits no padding within its event.
	if writer.finishEvent(); len(writer.buffer) < previousGTIDsBytes {
		writer.startEvent(typeIgnorable, flagIgnorable)
		writer.addBytes(make([]byte, previousGTIDsBytes-checksumBytes-len(writer.buffer))...)
		writer.finishEvent()
	}
	Seal(writer.buffer, PreviousGTIDsPosition)
	return writer.buffer
}

// MakeRotation returns the event that announces the file and the position of the following events. It is not part of a file.
// A client that has declared no checksum algorithm expects the one before its first format description without hasChecksum.
func MakeRotation(source UUID, fileName string, position uint32, hasChecksum bool) []byte {
	writer := newEventWriter(nil, Header{UUID: source})
	writer.startEvent(typeRotate, flagArtificial)
	writer.addInteger(uint64(position), 8)
	writer.addText(fileName)
	if hasChecksum {
		return writer.sealAt(0)
	}
	binary.LittleEndian.PutUint32(writer.buffer[sizeOffset:], uint32(len(writer.buffer)))
	return writer.buffer
}

// MakeHeartbeat returns the event that tells a client that it needs nothing before a position.
func MakeHeartbeat(source UUID, fileName string, position uint32) []byte {
	writer := newEventWriter(nil, Header{UUID: source})
	writer.startEvent(typeHeartbeat, 0)
	writer.addText(fileName)
	return writer.sealAt(position)
}

// sealAt finishes the only event of the writer.
func (writer *eventWriter) sealAt(endPosition uint32) []byte {
	writer.finishEvent()
	sealEvent(writer.buffer, endPosition)
	return writer.buffer
}
