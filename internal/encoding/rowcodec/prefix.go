package rowcodec

import (
	"bytes"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/dolthub/vitess/go/mysql"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
)

// ErrIgnorablePrefix rejects a value whose unique prefix is shorter than that of an equal value
// without ignorable characters. A lookup would have to read every shorter prefix to find it.
var ErrIgnorablePrefix = mysql.NewSQLError(mysql.ERNotSupportedYet, mysql.SSClientError,
	"a UNIQUE prefix does not support a longer value that has a combining or control character in the prefix; index the whole column, or store the text in NFC")

// truncateField applies the prefix length, which counts characters for text and bytes otherwise.
func (part *KeyPart) truncateField(field []byte) []byte {
	prefixLength := int(part.Descriptor.PrefixLength)
	if prefixLength == 0 || len(field) <= prefixLength {
		return field
	}
	if part.Column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_BINARY {
		return field[:prefixLength]
	}
	end := 0
	for ; prefixLength > 0 && end < len(field); prefixLength-- {
		_, size := utf8.DecodeRune(field[end:])
		end += size
	}
	return field[:end]
}

func (part *KeyPart) isUniqueTextPrefix() bool {
	return part.Descriptor.PrefixLength != 0 && part.key.IsUnique && part.getWeight != nil
}

// truncatesStoredText reports whether the prefix is taken before normalization, which is MySQL's
// rule for duplicates. Equal values, such as ßa and ssa, can then have different encodings.
func (part *KeyPart) truncatesStoredText() bool {
	return part.isUniqueTextPrefix() && part.key.Encoding >= pb.KeyEncoding_KEY_ENCODING_V2
}

// IsOutdated reports whether a rebuild would encode the part differently.
func (part *KeyPart) IsOutdated() bool {
	return part.isUniqueTextPrefix() && !part.truncatesStoredText() || part.expression != nil && part.expression.canonicalText == ""
}

func (part *KeyPart) checkPrefix(field []byte) error {
	prefix := part.truncateField(field)
	if len(prefix) == len(field) || scalar.IsPrintableASCII(prefix) {
		return nil
	}
	shortest := part.normalizeField(part.truncateField(part.normalizeField(field)))
	if len(part.normalizeField(prefix)) < len(shortest) {
		return ErrIgnorablePrefix
	}
	return nil
}

// GetBounds returns, in key order, two encodings for a non-NULL field. No value at or after field
// in the part's direction has an encoding before first, and none at or before it has one after
// last. They differ only for a prefix of a unique key.
func (part *KeyPart) GetBounds(field []byte) (first, last []byte) {
	if !part.truncatesStoredText() {
		encoding := part.Append(nil, field)
		return encoding, encoding
	}
	highest := part.normalizeField(field)
	if !scalar.HasExpansions(part.collation) {
		highest = part.truncateField(highest)
	}
	first, last = part.encodeNormalizedText(part.getLowestText(field)), part.encodeNormalizedText(highest)
	if part.Descriptor.IsDescending {
		return last, first
	}
	return first, last
}

// GetPrefixBounds returns an interval that holds the encoding of every text that starts with field.
// A nil end is unlimited.
func (part *KeyPart) GetPrefixBounds(field []byte) (start, end []byte) {
	encoding := part.Append(nil, field)
	if part.uuids != nil {
		// No symbol is as high as the byte that replaces the terminator.
		above, _ := part.appendWeights(nil, field)
		above[len(above)-1] = math.MaxUint8
		if above = part.completeEncoding(part.uuids.convertWeights(above, 0)); part.Descriptor.IsDescending {
			return above, keys.MakePrefixEnd(encoding)
		}
		return encoding, above
	}
	if part.truncatesStoredText() {
		encoding = part.encodeNormalizedText(part.getLowestText(field))
	}
	return encoding[:len(encoding)-1], keys.MakePrefixEnd(encoding[:len(encoding)-1])
}

// getLowestText returns a lower bound on the normalized prefixes of the values at or above field.
func (part *KeyPart) getLowestText(field []byte) []byte {
	text := part.truncateField(part.normalizeField(field))
	if !scalar.IsPadded(part.collation) {
		return text
	}
	// Under PAD SPACE, "a b" is above "a\tb", but its prefix of two characters is "a".
	spaceWeight := part.getWeight(' ')
	if end := bytes.IndexFunc(text, func(character rune) bool { return part.getWeight(character) < spaceWeight }); end >= 0 {
		text = text[:end]
	}
	return bytes.TrimRightFunc(text, func(character rune) bool { return part.getWeight(character) == spaceWeight })
}

func (part *KeyPart) encodeNormalizedText(text []byte) []byte {
	return part.completeEncoding(part.weights.appendText(nil, text))
}

// completeEncoding adds the marker and the direction to the ascending encoding of a value.
func (part *KeyPart) completeEncoding(encoding []byte) []byte {
	if part.Column.Descriptor.IsNullable {
		encoding = slices.Insert(encoding, 0, valueMarker)
	}
	if part.Descriptor.IsDescending {
		invertBytes(encoding)
	}
	return encoding
}
