// Package keycodec converts between fields and the keys in the stores: row keys and index entries.
//
// A row key is the table's keyspace id and the encoded primary key. An index entry has no value; its key is the
// index's keyspace id, the encoded key parts, the encoded primary key, and a tuple with the original of every part
// whose encoding is a collation weight string. An original is NULL if the weights give it, as they do for lowercase
// ASCII, and empty for uppercase ASCII. In a sharded keyspace, a shard index follows the keyspace id (shards.go).
//
// Invariants:
//   - A key part's encoding is prefix-free and ordered as MySQL orders the values, with NULL
//     first. Equal values have equal encodings. version1.go describes the exceptions.
//   - No byte depends on the SQL engine, which the package does not import.
//   - Part and Keyspace are immutable and safe for concurrent use.
package keycodec

import (
	"bytes"
	"slices"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
)

// KeyFormat holds all that decides the keys of a table or an index.
type KeyFormat struct {
	KeyspaceID uint32
	// ShardCount is 0 unless the keyspace is sharded.
	ShardCount uint32
	IsUnique   bool
	// PacksCase is set from KEY_ENCODING_V3 on.
	PacksCase bool
	// Parts are the declared ones.
	Parts []*Part
	// Table is nil unless the keys are index entries.
	Table *Keyspace
}

// Keyspace builds and parses the keys of one table or index.
type Keyspace struct {
	KeyFormat
	// prefixLength is the offset of the first part in a key.
	prefixLength int
	// storedParts are Parts and then those of Table.
	storedParts []*Part
	// minValueEnd is a lower bound for the length of a unique prefix without a NULL.
	minValueEnd int
}

// NewKeyspace returns the codec of a table's row keys or of an index.
func NewKeyspace(format KeyFormat) *Keyspace {
	keyspace := &Keyspace{KeyFormat: format, storedParts: format.Parts}
	if keyspace.prefixLength = len(keyspace.AppendPrefix(nil)); format.Table != nil {
		keyspace.storedParts = slices.Concat(format.Parts, format.Table.Parts)
	}
	keyspace.minValueEnd = keyspace.prefixLength
	for _, part := range format.Parts {
		if keyspace.minValueEnd += part.format.Width; part.uuids != nil {
			keyspace.minValueEnd += uuidEncodingBytes
		}
		if part.format.IsNullable {
			keyspace.minValueEnd++
		}
	}
	return keyspace
}

// AppendPrefix appends the bytes that precede the first part in the first shard.
func (keyspace *Keyspace) AppendPrefix(destination []byte) []byte {
	if destination = keys.AppendPrefix(destination, keyspace.KeyspaceID); keyspace.ShardCount > 0 {
		return append(destination, 0)
	}
	return destination
}

// AppendKey appends a row key, or the entry of the row with rowKey. partFields has a valid field for each declared
// part. For an entry, those of the primary key follow, of which the parts that are ordered by bytes are not read.
func (keyspace *Keyspace) AppendKey(destination []byte, partFields [][]byte, rowKey []byte) []byte {
	start := len(destination)
	destination = keyspace.AppendPrefix(destination)
	// Bit i is set if the weights of part i are known to decode to its field.
	var decodableParts uint64
	for partIndex, part := range keyspace.Parts {
		var isDecodable bool
		if destination, isDecodable = part.appendField(destination, partFields[partIndex]); isDecodable {
			decodableParts |= 1 << partIndex
		}
	}
	if keyspace.Table != nil {
		destination = append(destination, rowKey[keyspace.Table.prefixLength:]...)
		for partIndex, part := range keyspace.storedParts {
			if decodableParts>>partIndex&1 != 0 {
				destination = keys.AppendField(destination, nil)
			} else if part.weights != nil {
				destination = keyspace.appendOriginal(destination, part, partFields[partIndex])
			}
		}
	}
	keyspace.assignShard(destination[start:])
	return destination
}

// DecodeRowKey returns the field of each part of a row key. For a part that is not ordered by bytes, whose
// original the key lacks, it returns the encoding.
func (keyspace *Keyspace) DecodeRowKey(rowKey []byte) (partFields [][]byte, err error) {
	remainder := rowKey[min(len(rowKey), keyspace.prefixLength):]
	for _, part := range keyspace.Parts {
		length, _, err := part.measureEncoding(remainder)
		if err != nil {
			return nil, err
		}
		field := remainder[:length]
		if part.weights == nil {
			field = part.decodeEncoding(field)
		}
		partFields, remainder = append(partFields, field), remainder[length:]
	}
	return partFields, nil
}

// skipParts returns the offset in entry that follows parts, the first of which starts at offset.
func skipParts(entry []byte, offset int, parts []*Part) (end int, hasNull bool, err error) {
	if offset > len(entry) {
		return 0, false, errTruncatedKey
	}
	for _, part := range parts {
		length, isNull, err := part.measureEncoding(entry[offset:])
		if err != nil {
			return 0, false, err
		}
		offset, hasNull = offset+length, hasNull || isNull
	}
	return offset, hasNull, nil
}

// GetUniquePrefix returns the keyspace id and the declared parts of entry. Two entries violate
// UNIQUE if their prefixes are equal and have no NULL. A malformed entry is its own prefix.
func (keyspace *Keyspace) GetUniquePrefix(entry []byte) (prefix []byte, hasNull bool) {
	end, hasNull, err := skipParts(entry, keyspace.prefixLength, keyspace.Parts)
	if err != nil {
		return entry, false
	}
	return entry[:end:end], hasNull
}

// AreDuplicates reports whether two entries have the same unique prefix, without a NULL.
func (keyspace *Keyspace) AreDuplicates(left, right []byte) bool {
	sharedLength := block.GetSharedPrefixLength(left, right)
	if sharedLength < keyspace.minValueEnd {
		return false
	}
	_, hasNull, err := skipParts(left[:sharedLength], keyspace.prefixLength, keyspace.Parts)
	if err != nil || hasNull {
		return false
	}
	leftPrefix, _ := keyspace.GetUniquePrefix(left)
	rightPrefix, _ := keyspace.GetUniquePrefix(right)
	return bytes.Equal(leftPrefix, rightPrefix)
}

// FindDuplicate returns the first index in [from, to) whose entry is a duplicate of its predecessor, or to. from is positive.
func (keyspace *Keyspace) FindDuplicate(entries *block.Vector, from, to int) int {
	data, width, isUniform := entries.GetUniform()
	hasValueWord := isUniform && wordBytes <= keyspace.minValueEnd && keyspace.minValueEnd <= width
	for index := from; index < to; index++ {
		// Most neighbors differ in the last word that both values must have.
		if offset := index*width + keyspace.minValueEnd - wordBytes; hasValueWord && [wordBytes]byte(data[offset:]) != [wordBytes]byte(data[offset-width:]) {
			continue
		}
		if keyspace.AreDuplicates(entries.At(index-1), entries.At(index)) {
			return index
		}
	}
	return to
}

// AppendRowKey appends the key of the row that entry refers to.
func (keyspace *Keyspace) AppendRowKey(destination, entry []byte) ([]byte, error) {
	start, _, err := skipParts(entry, keyspace.prefixLength, keyspace.Parts)
	if err != nil {
		return nil, err
	}
	end, _, err := skipParts(entry, start, keyspace.Table.Parts)
	if err != nil {
		return nil, err
	}
	extended := append(keyspace.Table.AppendPrefix(destination), entry[start:end]...)
	keyspace.Table.assignShard(extended[len(destination):])
	return extended, nil
}

// DecodeParts appends the field of each of an entry's declared parts, and then those of the primary key.
func (keyspace *Keyspace) DecodeParts(partFields [][]byte, entry []byte) ([][]byte, error) {
	if len(entry) < keyspace.prefixLength {
		return nil, errTruncatedKey
	}
	remainder := entry[keyspace.prefixLength:]
	for _, part := range keyspace.storedParts {
		length, isNull, err := part.measureEncoding(remainder)
		if err != nil {
			return nil, err
		}
		var field []byte
		if !isNull {
			field = part.decodeEncoding(remainder[:length])
		}
		partFields, remainder = append(partFields, field), remainder[length:]
	}
	originals, err := keys.SplitTuple(nil, remainder)
	if err != nil {
		return nil, err
	}
	for partIndex, part := range keyspace.storedParts {
		if part.weights != nil {
			if len(originals) == 0 {
				return nil, errTruncatedKey
			}
			if partFields[partIndex], err = keyspace.restoreOriginal(partFields[partIndex], originals[0]); err != nil {
				return nil, err
			}
			originals = originals[1:]
		}
	}
	return partFields, nil
}
