package rowcodec

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/collation"
	"rangefill/internal/sqlengine/sqlparse"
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

// DefaultCollation is that of a database that names none, as in MySQL 8.
const DefaultCollation = sql.Collation_utf8mb4_0900_ai_ci

var errTruncatedKey = errors.New("corrupt key: a key part is truncated")

// KeyPart encodes one column or expression of a primary key or an index.
type KeyPart struct {
	Descriptor *pb.KeyPart
	// Column gives the type of the part's values. For an expression it is not a column of the table.
	Column *Column
	// weights is nil if the part is ordered by its bytes.
	weights *weightEncoder
	// uuids is set if the weights are converted to the UUID encoding.
	uuids      *uuidEncoder
	expression *compiledExpression
	// key is the index or the primary key that declares the part.
	key *pb.Index
}

func newKeyPart(table *Table, key *pb.Index, descriptor *pb.KeyPart) (*KeyPart, error) {
	part := &KeyPart{Descriptor: descriptor, key: key}
	switch {
	case descriptor.Expression != "":
		// A stored qualifier is wrong once the table is renamed or copied.
		part.Descriptor = descriptor.CloneVT()
		part.Descriptor.Expression = removeQualifiers(descriptor.Expression)
		var err error
		if part.expression, part.Column, err = compileExpression(table, part.Descriptor.Expression, key.Encoding); err != nil {
			return nil, err
		}
	case int(descriptor.ColumnIndex) < len(table.Columns):
		part.Column = table.Columns[descriptor.ColumnIndex]
	default:
		return nil, fmt.Errorf("key part has column_index=%d, expected < %d", descriptor.ColumnIndex, len(table.Columns))
	}
	switch part.Column.Descriptor.Kind {
	case pb.ColumnKind_COLUMN_KIND_JSON:
		return nil, fmt.Errorf("JSON column %s cannot be used in a key", part.Column.Descriptor.Name)
	case pb.ColumnKind_COLUMN_KIND_TEXT:
		return part, part.loadWeights()
	case pb.ColumnKind_COLUMN_KIND_BINARY:
	default:
		if descriptor.PrefixLength != 0 {
			return nil, fmt.Errorf("column %s has a prefix length, but is not a string", part.Column.Descriptor.Name)
		}
	}
	return part, nil
}

// removeQualifiers returns an expression without the table and database names of its columns.
func removeQualifiers(text string) string {
	tree, err := sqlparse.ParseStoredExpression(text)
	if err != nil || !slices.ContainsFunc(sqlparse.ListColumnNames(tree), func(column *ast.ColName) bool { return !column.Qualifier.IsEmpty() }) {
		return text
	}
	return sqlparse.Printer{KeepsSpelling: true}.FormatExpression(tree)
}

func (part *KeyPart) loadWeights() error {
	id := collation.ID(part.Column.Type.(sql.StringType).Collation())
	if id == collation.UTF8MB4CodePoints {
		// UTF-8 bytes are ordered by code point, as this collation is.
		return nil
	}
	if !collation.IsDefined(id) {
		return fmt.Errorf("column %s: collation %s is not supported", part.Column.Descriptor.Name, part.Column.Descriptor.Collation)
	}
	part.weights = getWeightEncoder(id, part.key.Encoding)
	if part.key.Encoding >= pb.KeyEncoding_KEY_ENCODING_V2 && part.IsWholeColumn() && part.Column.Type.(sql.StringType).MaxCharacterLength() == uuidLength {
		part.uuids = newUUIDEncoder(part.weights)
	}
	return nil
}

// IsExpression reports whether the part indexes an expression instead of a column.
func (part *KeyPart) IsExpression() bool { return part.expression != nil }

// IsOrderedByBytes reports whether the part's encoding is ordered like its fields' bytes.
func (part *KeyPart) IsOrderedByBytes() bool { return part.weights == nil }

// IsWholeColumn reports whether the part holds the complete value of a column.
func (part *KeyPart) IsWholeColumn() bool {
	return part.expression == nil && part.Descriptor.PrefixLength == 0
}

// GetField returns the part's field for a row, before truncation. fields is indexed by column.
func (part *KeyPart) GetField(fields [][]byte) ([]byte, error) {
	return part.computeField(evaluationLimits{}, fields)
}

func (part *KeyPart) computeField(limits evaluationLimits, fields [][]byte) ([]byte, error) {
	if part.expression != nil {
		return part.expression.evaluateRow(limits, fields, part.Column)
	}
	return fields[part.Descriptor.ColumnIndex], nil
}

// getOriginal returns what an entry stores besides the weights of field: nil if they decode to it,
// and an empty field if it is their decoding in uppercase.
func (part *KeyPart) getOriginal(field []byte) []byte {
	field = part.truncateField(field)
	switch flags := part.weights.findFlags(field); {
	case flags&flagNotCanonical == 0:
		return nil
	case flags&flagNotUppercase == 0 && part.weights.version1 == nil:
		return field[:0]
	}
	return field
}

// Append appends the part's encoding of field. field may be nil only if the column is nullable.
func (part *KeyPart) Append(destination, field []byte) []byte {
	destination, _ = part.appendField(destination, field)
	return destination
}

// appendField is Append, and reports whether it found that getOriginal would return nil.
func (part *KeyPart) appendField(destination, field []byte) (_ []byte, isDecodable bool) {
	start := len(destination)
	if field == nil {
		destination = append(destination, make([]byte, 1+part.Column.width)...)
	} else {
		if part.Column.Descriptor.IsNullable {
			destination = append(destination, valueMarker)
		}
		switch {
		case part.Column.width != 0:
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
			destination = appendEscaped(destination, part.truncateField(field))
		}
	}
	if part.Descriptor.IsDescending {
		invertBytes(destination[start:])
	}
	return destination, isDecodable
}

func (part *KeyPart) appendWeights(destination, field []byte) (_ []byte, isDecodable bool) {
	maxWeightCount := part.getPrefixWeightCount()
	if part.truncatesStoredText() {
		field, maxWeightCount = part.truncateField(field), math.MaxInt
	}
	if len(field) <= maxWeightCount {
		if appended, flags := part.weights.appendPrintableText(destination, field); flags&flagNotPrintable == 0 {
			return appended, flags&flagNotCanonical == 0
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

func (part *KeyPart) getMask() byte {
	if part.Descriptor.IsDescending {
		return 0xff
	}
	return 0
}

func (part *KeyPart) getTerminator() byte {
	if part.weights != nil {
		return part.weights.terminator
	}
	return terminator
}

// measureEncoding returns the length of the part's encoding at the start of data.
func (part *KeyPart) measureEncoding(data []byte) (length int, isNull bool, err error) {
	mask := part.getMask()
	if part.Column.Descriptor.IsNullable {
		length, isNull = 1, len(data) > 0 && data[0]^mask == nullMarker
	}
	if part.uuids != nil && !isNull {
		length += uuidEncodingBytes
	}
	if part.Column.width != 0 || isNull {
		length += part.Column.width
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

// decodeEncoding returns the field of a non-NULL encoding for which getOriginal, if it
// applies, returned nil. It may alias encoding.
func (part *KeyPart) decodeEncoding(encoding []byte) []byte {
	if part.Column.Descriptor.IsNullable {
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
	if part.Column.width != 0 && mask == 0 {
		return encoding
	}
	field := make([]byte, 0, len(encoding))
	if part.Column.width != 0 {
		field = append(field, encoding...)
		invertBytes(field)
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

// checkField rejects a field that Append cannot encode unambiguously.
func (part *KeyPart) checkField(field []byte) error {
	if field != nil && part.truncatesStoredText() {
		return part.checkPrefix(field)
	}
	if field != nil {
		return part.Column.checkWidth(field)
	}
	if !part.Column.Descriptor.IsNullable {
		return fmt.Errorf("key column %s is NULL, but is declared NOT NULL", part.Column.Descriptor.Name)
	}
	return nil
}
