package keycodec

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"unicode/utf8"

	"rangefill/internal/encoding/keys"
)

// TruncateField applies the prefix length, which counts characters for text and bytes otherwise.
func (part *Part) TruncateField(field []byte) []byte {
	prefixLength := int(part.format.PrefixLength)
	if prefixLength == 0 || len(field) <= prefixLength {
		return field
	}
	if part.format.Collation == 0 {
		return field[:prefixLength]
	}
	end := 0
	for ; prefixLength > 0 && end < len(field); prefixLength-- {
		_, size := utf8.DecodeRune(field[end:])
		end += size
	}
	return field[:end]
}

// truncatesStoredText reports whether the prefix length counts characters, which is MySQL's rule
// for duplicates. Equal values, such as ßa and ssa, can then have different encodings. Otherwise it counts weights.
func (part *Part) truncatesStoredText() bool {
	return part.format.PrefixLength != 0 && part.format.IsUnique && part.weights != nil && part.weights.version1 == nil
}

// getPrefixWeightCount returns how many weights of a longer value an encoding holds at least.
func (part *Part) getPrefixWeightCount() int {
	return cmp.Or(int(part.format.PrefixLength), math.MaxInt)
}

// HasIgnorablePrefix reports whether the unique prefix of field is shorter than that of an equal value without ignorable characters.
func (part *Part) HasIgnorablePrefix(field []byte) bool {
	if !part.truncatesStoredText() {
		return false
	}
	prefix, weightCount := part.TruncateField(field), part.getPrefixWeightCount()
	return len(prefix) < len(field) && part.weights.findFlags(prefix)&flagNotPrintable != 0 &&
		!bytes.Equal(part.weights.appendText(nil, string(prefix), weightCount), part.weights.appendText(nil, string(field), weightCount))
}

// GetBounds returns, in key order, two encodings for a non-NULL field of a part that HasExactOrder. No value at or
// after field in the part's direction has an encoding before first, and none at or before it has one after
// last. They differ only for a prefix of a unique key.
func (part *Part) GetBounds(field []byte) (first, last []byte) {
	if !part.truncatesStoredText() || !part.weights.collation.HasExpansions() {
		encoding := part.Append(nil, field)
		return encoding, encoding
	}
	// An encoding holds an unknown number of weights. Truncation to one length preserves the order,
	// so the bounds are the least and the greatest truncation of field.
	weights, padWeight := part.weights.collation.AppendWeights(nil, string(field)), part.weights.collation.PadWeight
	encodeTruncation := func(direction int) []byte {
		weightCount := part.getPrefixWeightCount()
		for weightCount < len(weights) && cmp.Compare(weights[weightCount], padWeight) != -direction {
			weightCount++
		}
		return part.completeEncoding(part.weights.appendText(nil, string(field), weightCount))
	}
	if part.format.IsDescending {
		return encodeTruncation(1), encodeTruncation(-1)
	}
	return encodeTruncation(-1), encodeTruncation(1)
}

// GetPrefixBounds returns an interval that holds the encoding of every text that starts with field.
// A nil end is unlimited.
func (part *Part) GetPrefixBounds(field []byte) (start, end []byte) {
	if part.weights == nil {
		encoding := part.Append(nil, field)
		return encoding[:len(encoding)-1], keys.MakePrefixEnd(encoding[:len(encoding)-1])
	}
	if stored := part.weights.version1; stored != nil {
		// Such a character matches a trailing space, which an encoding may omit.
		field = bytes.TrimRightFunc(field, func(character rune) bool { return stored.getWeight(character) == stored.getWeight(' ') })
	}
	symbols := part.weights.appendText(nil, string(field), part.getPrefixWeightCount())
	if symbols = slices.Clip(symbols[:len(symbols)-1]); part.uuids == nil {
		return part.completeInterval(symbols, symbols)
	}
	// No symbol or terminator is outside of these two bytes.
	return part.completeInterval(part.uuids.convertWeights(append(symbols, 0), 0), part.uuids.convertWeights(append(symbols, math.MaxUint8), 0))
}

// completeInterval returns the encodings whose ascending form is at least first, and at most one that starts with last.
func (part *Part) completeInterval(first, last []byte) (start, end []byte) {
	if part.format.IsDescending {
		first, last = last, first
	}
	return part.completeEncoding(slices.Clone(first)), keys.MakePrefixEnd(part.completeEncoding(slices.Clone(last)))
}

// completeEncoding adds the marker and the direction to the ascending encoding of a value.
func (part *Part) completeEncoding(encoding []byte) []byte {
	if part.format.IsNullable {
		encoding = slices.Insert(encoding, 0, valueMarker)
	}
	if part.format.IsDescending {
		keys.InvertBytes(encoding)
	}
	return encoding
}
