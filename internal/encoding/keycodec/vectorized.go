package keycodec

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/simd"
)

// wordBytes is the width of most fixed-width fields.
const wordBytes = 8

// columnEncoder computes the entries of a block of rows one key part at a time.
type columnEncoder struct {
	joined block.Concatenation
	// The first usedCount of vectors hold encoded columns.
	vectors   []*block.Vector
	usedCount int
	encoding  []byte
}

var columnEncoders = sync.Pool{New: func() any { return new(columnEncoder) }}

// AppendKeys is AppendKey for a block of rows, with one vector in partFields for each of AppendKey's fields.
// It appends nothing and reports false if a field is not valid for its part, or a key exceeds keys.MaxKeyBytes.
func (keyspace *Keyspace) AppendKeys(destination *block.Vector, partFields []*block.Vector, rowKeys *block.Vector) bool {
	columns := columnEncoders.Get().(*columnEncoder)
	defer columnEncoders.Put(columns)
	joined := &columns.joined
	defer joined.Reset()
	columns.usedCount, columns.encoding = 0, keyspace.AppendPrefix(columns.encoding[:0])
	joined.AddConstant(columns.encoding...)
	for partIndex, part := range keyspace.Parts {
		if !columns.addPart(part, partFields[partIndex]) {
			return false
		}
	}
	if keyspace.Table != nil {
		joined.AddVector(rowKeys, keyspace.Table.prefixLength)
		for partIndex, part := range keyspace.storedParts {
			if part.weights != nil {
				columns.addOriginals(keyspace, part, partFields[partIndex])
			}
		}
	}
	firstIndex := destination.Len()
	isAppended := joined.AppendValues(destination, partFields[0].Len(), keys.MaxKeyBytes)
	for index := firstIndex; keyspace.ShardCount > 0 && index < destination.Len(); index++ {
		keyspace.assignShard(destination.At(index))
	}
	return isAppended
}

func (columns *columnEncoder) takeVector() *block.Vector {
	if columns.usedCount++; columns.usedCount > len(columns.vectors) {
		columns.vectors = append(columns.vectors, new(block.Vector))
	}
	columns.vectors[columns.usedCount-1].Reset()
	return columns.vectors[columns.usedCount-1]
}

func (columns *columnEncoder) addPart(part *Part, fields *block.Vector) (isValid bool) {
	joined := &columns.joined
	if values := columns.convertColumn(part, fields); values != nil {
		if part.format.IsNullable {
			joined.AddConstant(valueMarker ^ part.getMask())
		}
		if joined.AddVector(values, 0); part.format.Width == 0 && part.uuids == nil {
			joined.AddConstant(part.getTerminator() ^ part.getMask())
		}
		return true
	}
	encodings := columns.takeVector()
	if part.format.Width == wordBytes && part.format.IsNullable {
		isValid = encodeNullableWords(encodings.ExtendUniform(fields.Len(), 1+wordBytes), fields, part.getMask())
		joined.AddVector(encodings, 0)
		return isValid
	}
	for row := range fields.Len() {
		field := fields.At(row)
		if !part.IsValidField(field) {
			return false
		}
		if columns.encoding = part.Append(columns.encoding[:0], field); len(columns.encoding) > keys.MaxKeyBytes {
			return false
		}
		encodings.Append(columns.encoding)
	}
	joined.AddVector(encodings, 0)
	return true
}

// convertColumn returns the encodings without their markers and terminators, or nil unless one loop over all bytes gives them.
func (columns *columnEncoder) convertColumn(part *Part, fields *block.Vector) *block.Vector {
	data, width, isUniform := fields.GetUniform()
	converted, isConverted := fields, false
	switch {
	case part.format.Width != 0:
		isConverted = isUniform && width == part.format.Width
	case part.format.PrefixLength != 0 || fields.HasNull():
	case part.weights == nil:
		isConverted = bytes.IndexByte(data, terminator) < 0 && bytes.IndexByte(data, escapeByte) < 0
	case part.uuids != nil:
		converted = columns.takeVector()
		isConverted = isUniform && width == uuidLength && part.uuids.parseUUIDs(converted.ExtendUniform(fields.Len(), uuidEncodingBytes), data)
	case !hasAnyTrailingSpace(fields):
		converted = columns.takeVector()
		symbols := converted.CopyLengths(fields)
		isConverted = simd.TryTranslateASCII(symbols, data, &part.weights.symbols) || translateBytes(symbols, data, &part.weights.characters)&flagNotPrintable == 0
	}
	if !isConverted {
		return nil
	}
	if part.format.IsDescending {
		ascending, _, _ := converted.GetUniform()
		inverted := columns.takeVector()
		data = inverted.CopyLengths(converted)
		keys.InvertBytes(data[:copy(data, ascending)])
		return inverted
	}
	return converted
}

func hasAnyTrailingSpace(fields *block.Vector) bool {
	data, _, _ := fields.GetUniform()
	if bytes.IndexByte(data, ' ') < 0 {
		return false
	}
	for row := range fields.Len() {
		if hasTrailingSpace(fields.At(row)) {
			return true
		}
	}
	return false
}

// encodeNullableWords reports false if a field is neither NULL nor wordBytes long.
func encodeNullableWords(output []byte, fields *block.Vector, mask byte) bool {
	wordMask := uint64(mask) * 0x0101010101010101
	for row := range fields.Len() {
		marker, word := byte(nullMarker), uint64(0)
		if field := fields.At(row); len(field) == wordBytes {
			marker, word = valueMarker, binary.LittleEndian.Uint64(field)
		} else if field != nil {
			return false
		}
		encoding := output[row*(1+wordBytes):][:1+wordBytes]
		encoding[0] = marker ^ mask
		binary.LittleEndian.PutUint64(encoding[1:], word^wordMask)
	}
	return true
}

// DecodeWords replaces values with one of the fields of DecodeParts, for a block of entries. It reports false, and
// leaves values undefined, unless every part has wordBytes.
func (keyspace *Keyspace) DecodeWords(values, entries *block.Vector, partIndex int) bool {
	entryBytes, wordOffset := keyspace.prefixLength, 0
	for index, part := range keyspace.storedParts {
		if part.format.Width != wordBytes {
			return false
		} else if part.format.IsNullable {
			entryBytes++
		}
		if index == partIndex {
			wordOffset = entryBytes
		}
		entryBytes += wordBytes
	}
	data, width, isUniform := entries.GetUniform()
	if !isUniform || width != entryBytes {
		return false
	}
	part := keyspace.storedParts[partIndex]
	values.Reset()
	for remainingCount := entries.Len(); remainingCount > 0; {
		count := remainingCount
		for row := 0; part.format.IsNullable && row < count; row++ {
			if data[row*width+wordOffset-1]^part.getMask() == nullMarker {
				count = row
			}
		}
		if count == 0 {
			values.Append(nil)
			count = 1
		} else {
			gatherWords(values.ExtendUniform(count, wordBytes), data[wordOffset:], width, part.getMask())
		}
		data, remainingCount = data[count*width:], remainingCount-count
	}
	return true
}

func gatherWords(output, data []byte, stride int, mask byte) {
	wordMask := uint64(mask) * 0x0101010101010101
	for row := range len(output) / wordBytes {
		binary.LittleEndian.PutUint64(output[row*wordBytes:], binary.LittleEndian.Uint64(data[row*stride:])^wordMask)
	}
}

func (columns *columnEncoder) addOriginals(keyspace *Keyspace, part *Part, fields *block.Vector) {
	data, _, _ := fields.GetUniform()
	columns.encoding = slices.Grow(columns.encoding[:0], len(data))
	if part.format.PrefixLength == 0 && !hasAnyTrailingSpace(fields) &&
		(simd.TryTranslateASCII(columns.encoding, data, &part.weights.canonicalSymbols) || part.weights.findFlags(data)&flagNotCanonical == 0) {
		columns.encoding = keys.AppendField(columns.encoding[:0], nil)
		columns.joined.AddConstant(columns.encoding...)
		return
	}
	originals := columns.takeVector()
	for row := range fields.Len() {
		columns.encoding = keyspace.appendOriginal(columns.encoding[:0], part, fields.At(row))
		originals.Append(columns.encoding)
	}
	columns.joined.AddVector(originals, 0)
}
