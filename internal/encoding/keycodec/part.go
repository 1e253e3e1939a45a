package keycodec

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/collation"
)

// A nullable part starts with one of these markers. A fixed-width NULL is padded with zeros, so
// that all entries of an index on fixed-width columns have one length.
const (
	nullMarker  = 0
	valueMarker = 1
)

// A string ends with terminator. The bytes 0 and 1 are written as escapeByte and the byte plus 1.
const (
	terminator = 0
	escapeByte = 1
)

var errTruncatedKey = errors.New("corrupt key: a key part is truncated")

// PartFormat holds all that decides the bytes of a key part.
type PartFormat struct {
	// Encoding and IsUnique are those of the key that declares the part.
	Encoding                 pb.KeyEncoding
	IsUnique                 bool
	IsNullable, IsDescending bool
	// Width is the length of every field, or 0 for a string.
	Width int
	// PrefixLength is 0 for the whole value.
	PrefixLength uint32
	// Collation is 0 unless the values are text, of at most MaxCharacterCount characters.
	Collation         collation.ID
	MaxCharacterCount int64
}

// Part encodes one column or expression of a primary key or an index.
type Part struct {
	format PartFormat
	// weights is nil if the part is ordered by its bytes.
	weights *weightEncoder
	// uuids is set if the weights are converted to the UUID encoding.
	uuids *uuidEncoder
}

// NewPart returns the codec of a key part.
func NewPart(format PartFormat) (*Part, error) {
	part := &Part{format: format}
	// UTF-8 bytes are ordered by code point.
	if format.Collation == 0 || format.Collation == collation.UTF8MB4CodePoints {
		return part, nil
	}
	if !collation.IsDefined(format.Collation) {
		return nil, fmt.Errorf("collation_id=%d has no weights", format.Collation)
	}
	part.weights = getWeightEncoder(format.Collation, format.Encoding)
	if format.Encoding >= pb.KeyEncoding_KEY_ENCODING_V2 && format.PrefixLength == 0 && format.MaxCharacterCount == uuidLength {
		part.uuids = newUUIDEncoder(part.weights)
	}
	return part, nil
}

// IsOrderedByBytes reports whether the part's encoding is ordered like its fields' bytes.
func (part *Part) IsOrderedByBytes() bool { return part.weights == nil }

// Append appends the part's encoding of field. field may be nil only if the column is nullable.
func (part *Part) Append(destination, field []byte) []byte {
	destination, _ = part.appendField(destination, field)
	return destination
}

// appendField is Append, and reports whether it found that its weights decode to field.
func (part *Part) appendField(destination, field []byte) (_ []byte, isDecodable bool) {
	start := len(destination)
	if field == nil {
		destination = append(destination, make([]byte, 1+part.format.Width)...)
	} else {
		if part.format.IsNullable {
			destination = append(destination, valueMarker)
		}
		switch {
		case part.format.Width != 0:
			destination = append(destination, field...)
		case part.uuids != nil:
			var isUUID bool
			if destination, isUUID = part.uuids.appendUUID(destination, field); !isUUID {
				withWeights, _ := part.appendWeights(destination, field)
				destination = part.uuids.convertWeights(withWeights, len(destination))
			}
		case part.weights != nil:
			destination, isDecodable = part.appendWeights(destination, field)
		default:
			destination = appendEscaped(destination, part.TruncateField(field))
		}
	}
	if part.format.IsDescending {
		keys.InvertBytes(destination[start:])
	}
	return destination, isDecodable
}

func (part *Part) appendWeights(destination, field []byte) (_ []byte, isDecodable bool) {
	maxWeightCount := part.getPrefixWeightCount()
	if part.truncatesStoredText() {
		field, maxWeightCount = part.TruncateField(field), math.MaxInt
	}
	if len(field) <= maxWeightCount {
		if appended, flags := part.weights.appendPrintableText(destination, field); flags&flagNotPrintable == 0 {
			return appended, flags&flagNotCanonical == 0
		}
	}
	if part.weights.version1 == nil {
		if appended, isKnown := part.weights.appendKnownText(destination, field, maxWeightCount); isKnown {
			return appended, false
		}
	}
	return part.weights.appendText(destination, string(field), maxWeightCount), false
}

func appendEscaped(destination, field []byte) []byte {
	if bytes.IndexByte(field, terminator) < 0 && bytes.IndexByte(field, escapeByte) < 0 {
		return append(append(destination, field...), terminator)
	}
	start := 0
	for index, value := range field {
		if value <= escapeByte {
			destination = append(append(destination, field[start:index]...), escapeByte, value+1)
			start = index + 1
		}
	}
	return append(append(destination, field[start:]...), terminator)
}

func (part *Part) getMask() byte {
	if part.format.IsDescending {
		return 0xff
	}
	return 0
}

func (part *Part) getTerminator() byte {
	if part.weights != nil {
		return part.weights.terminator
	}
	return terminator
}

// measureEncoding returns the length of the part's encoding at the start of data.
func (part *Part) measureEncoding(data []byte) (length int, isNull bool, err error) {
	mask := part.getMask()
	if part.format.IsNullable {
		length, isNull = 1, len(data) > 0 && data[0]^mask == nullMarker
	}
	if part.uuids != nil && !isNull {
		length += uuidEncodingBytes
	}
	if part.format.Width != 0 || isNull {
		length += part.format.Width
	} else if part.uuids == nil || length <= len(data) && data[length-1]^mask != markerUUID {
		for end := part.getTerminator() ^ mask; length < len(data) && data[length] != end; {
			if part.weights == nil {
				length++
			} else {
				length += measureSymbol(data[length:], mask)
			}
		}
		length++
	}
	if length > len(data) {
		return 0, false, errTruncatedKey
	}
	return length, isNull, nil
}

// decodeEncoding returns the field of a non-NULL encoding, before restoreOriginal. It may alias encoding, unless it is text.
func (part *Part) decodeEncoding(encoding []byte) []byte {
	if part.format.IsNullable {
		encoding = encoding[1:]
	}
	mask := part.getMask()
	if part.uuids != nil && len(encoding) == uuidEncodingBytes {
		return formatUUID(encoding, mask)
	} else if part.uuids != nil {
		encoding = encoding[uuidEncodingBytes:]
	}
	if part.weights != nil {
		return part.weights.decodeText(encoding[:len(encoding)-1], mask)
	}
	if part.format.Width != 0 && mask == 0 {
		return encoding
	}
	field := make([]byte, 0, len(encoding))
	if part.format.Width != 0 {
		field = append(field, encoding...)
		keys.InvertBytes(field)
		return field
	}
	for index := 0; index < len(encoding)-1; index++ {
		value := encoding[index] ^ mask
		if value == escapeByte {
			index++
			value = (encoding[index] ^ mask) - 1
		}
		field = append(field, value)
	}
	return field
}

// IsValidField reports whether a key may hold field.
func (part *Part) IsValidField(field []byte) bool {
	if field == nil {
		return part.format.IsNullable
	}
	return len(field) == part.format.Width || part.format.Width == 0 && !part.HasIgnorablePrefix(field)
}

// HasSameBytes reports whether two parts encode every field alike.
func (part *Part) HasSameBytes(other *Part) bool {
	format := other.format
	format.MaxCharacterCount = part.format.MaxCharacterCount
	return format == part.format && (part.uuids == nil) == (other.uuids == nil)
}

// IsAsDistinctiveAs reports true only if two fields that differ under other also differ under part.
func (part *Part) IsAsDistinctiveAs(other *Part) bool {
	format, otherFormat := part.format, other.format
	return format.Collation == otherFormat.Collation && (format.Collation == 0 || format.Encoding == otherFormat.Encoding) && format.PrefixLength == otherFormat.PrefixLength
}
