package rowcodec

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/encoding/keycodec"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/collation"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlparse"
)

// DefaultCollation is that of a database that names none, as in MySQL 8.
const DefaultCollation = sql.Collation_utf8mb4_0900_ai_ci

// KeyPart computes and encodes one column or expression of a primary key or an index.
type KeyPart struct {
	*keycodec.Part
	Descriptor *pb.KeyPart
	// Column gives the type of the part's values. For an expression it is not a column of the table.
	Column       *Column
	expression   *compiledExpression
	substitution substitution
}

func newKeyPart(table *Table, key *pb.Index, descriptor *pb.KeyPart) (*KeyPart, error) {
	part, encoding := &KeyPart{Descriptor: descriptor}, min(key.Encoding, pb.CurrentKeyEncoding)
	switch {
	case descriptor.Expression != "":
		// A stored qualifier is wrong once the table is renamed or copied.
		part.Descriptor = descriptor.CloneVT()
		part.Descriptor.Expression = removeQualifiers(descriptor.Expression)
		var err error
		if part.expression, part.Column, err = compileExpression(table, part.Descriptor.Expression, encoding); err != nil {
			return nil, err
		}
		if part.expression.isIndexable = true; len(part.expression.columnIndexes) == 0 {
			return nil, fmt.Errorf("index expression %s refers to no column", part.Descriptor.Expression)
		}
	case int(descriptor.ColumnIndex) < len(table.Columns):
		part.Column = table.Columns[descriptor.ColumnIndex]
	default:
		return nil, fmt.Errorf("key part has column_index=%d, expected < %d", descriptor.ColumnIndex, len(table.Columns))
	}
	column := part.Column.Descriptor
	format := keycodec.PartFormat{
		Encoding: encoding, IsUnique: key.IsUnique, IsNullable: column.IsNullable, IsDescending: descriptor.IsDescending,
		Width: part.Column.width, PrefixLength: descriptor.PrefixLength,
	}
	switch {
	case column.Kind == pb.ColumnKind_COLUMN_KIND_JSON:
		return nil, fmt.Errorf("JSON column %s cannot be used in a key", column.Name)
	case column.Kind == pb.ColumnKind_COLUMN_KIND_TEXT:
		textType := part.Column.Type.(sql.StringType)
		format.Collation, format.MaxCharacterCount = collation.ID(textType.Collation()), textType.MaxCharacterLength()
	case format.Width != 0 && format.PrefixLength != 0:
		return nil, fmt.Errorf("column %s has a prefix length, but is not a string", column.Name)
	}
	var err error
	if part.Part, err = keycodec.NewPart(format); err != nil {
		return nil, fmt.Errorf("column %s: collation %s is not supported: %w", column.Name, column.Collation, err)
	}
	part.substitution = part.findSubstitution(table, encoding)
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

// IsExpression reports whether the part indexes an expression instead of a column.
func (part *KeyPart) IsExpression() bool { return part.expression != nil }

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

// checkField explains why a key may not hold field, or returns nil.
func (part *KeyPart) checkField(field []byte) error {
	switch {
	case part.IsValidField(field):
		return nil
	case field == nil:
		return fmt.Errorf("key column %s is NULL, but is declared NOT NULL", part.Column.Descriptor.Name)
	case part.HasIgnorablePrefix(field):
		return ErrIgnorablePrefix
	default:
		return part.Column.checkWidth(field)
	}
}

func listCodecs(parts []*KeyPart) (codecs []*keycodec.Part) {
	for _, part := range parts {
		codecs = append(codecs, part.Part)
	}
	return codecs
}

// ErrIgnorablePrefix rejects a value whose unique prefix is shorter than that of an equal value
// without ignorable characters. A lookup would have to read every shorter prefix to find it.
var ErrIgnorablePrefix = mysql.NewSQLError(mysql.ERNotSupportedYet, mysql.SSClientError,
	"a UNIQUE prefix does not support a longer value that has a combining or control character in the prefix; index the whole column, or store the text in NFC")

// IsOutdated reports whether a rebuild would encode the part differently.
func (part *KeyPart) IsOutdated() bool {
	return !part.HasExactOrder() || part.HasOutdatedCase() || part.DependsOnCurrentDate() ||
		part.expression != nil && (part.expression.reference == nil || part.expression.hasOutdatedSign)
}

// HasOutdatedCase reports whether the part is a LOWER or UPPER of KEY_ENCODING_V1, which serves no range and no order.
func (part *KeyPart) HasOutdatedCase() bool {
	return part.expression != nil && part.expression.hasOutdatedCase
}

// IsSearchable is false for text that an expression may have stored in another case than MySQL gives it.
func (part *KeyPart) IsSearchable(text string) bool {
	return !part.HasOutdatedCase() || scalar.IsPrintableASCII(text)
}

// EncodeExactValue returns a key in the keyspace that is equal for two rows exactly if MySQL considers them
// duplicates in parts. It returns nil if fields, which is indexed by column, is nil or has no value for a part.
func EncodeExactValue(keyspaceID uint32, parts []*KeyPart, fields [][]byte) []byte {
	if fields == nil {
		return nil
	}
	value := keys.AppendPrefix(nil, keyspaceID)
	for _, part := range parts {
		field, err := part.GetField(fields)
		if field == nil || err != nil {
			return nil
		}
		value = part.AppendExactValue(value, field)
	}
	return value
}
