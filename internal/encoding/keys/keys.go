// Package keys defines the logical key space, the tuple format of values, and timestamps.
//
// Invariants:
//   - A key starts with a 4-byte big-endian keyspace id. A keyspace holds one table or one index.
//   - Keys are arbitrary byte strings ordered by bytes.Compare; one key may be a prefix of another.
//   - Every value is a tuple. The empty byte string is the tuple with no fields.
package keys

import (
	"encoding/binary"

	"rangefill/internal/rpc/pb"
)

const (
	// PrefixLength is the length of the keyspace id at the start of every key.
	PrefixLength = 4
	// MaxKeyBytes limits a row key or an index entry.
	MaxKeyBytes = 32 << 10
	// MaxValueBytes limits an encoded row.
	MaxValueBytes = 16 << 20
	// MaxRestoredValueBytes limits a row that a dump has restored or a rewrite has copied. Both store the values of added columns, which took no space before.
	MaxRestoredValueBytes = MaxValueBytes + 1<<20
)

// AppendPrefix appends the first key of a keyspace to destination.
func AppendPrefix(destination []byte, keyspaceID uint32) []byte {
	return binary.BigEndian.AppendUint32(destination, keyspaceID)
}

// GetKeyspaceID returns the keyspace of a key of at least PrefixLength bytes.
func GetKeyspaceID(key []byte) uint32 {
	return binary.BigEndian.Uint32(key)
}

// MakeKeyspaceSpan returns the span of all keys of a keyspace.
func MakeKeyspaceSpan(keyspaceID uint32) *pb.Span {
	return &pb.Span{StartKey: AppendPrefix(nil, keyspaceID), EndKey: AppendPrefix(nil, keyspaceID+1)}
}

// MakeSuccessor returns the smallest key greater than key.
func MakeSuccessor(key []byte) []byte {
	return append(key[:len(key):len(key)], 0)
}

// MakePrefixEnd returns the smallest key greater than every key that starts with prefix, or nil if
// prefix consists of 0xff bytes.
func MakePrefixEnd(prefix []byte) []byte {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			return append(prefix[:index:index], prefix[index]+1)
		}
	}
	return nil
}

// MakeSpanEnd is MakePrefixEnd for a prefix that starts with a keyspace id. The result has a complete
// keyspace id too, also if that of prefix ends with 0xff.
func MakeSpanEnd(prefix []byte) []byte {
	if end := MakePrefixEnd(prefix); len(end) >= PrefixLength {
		return end
	}
	return AppendPrefix(nil, GetKeyspaceID(prefix)+1)
}

// InvertBytes complements every bit, which reverses the order of prefix-free encodings.
func InvertBytes(data []byte) {
	for ; len(data) >= 8; data = data[8:] {
		binary.LittleEndian.PutUint64(data, ^binary.LittleEndian.Uint64(data))
	}
	for index := range data {
		data[index] = ^data[index]
	}
}
