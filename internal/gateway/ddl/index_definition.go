package ddl

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// MySQL's limits.
const (
	maxColumnCount  = 4096
	maxKeyPartCount = 16
	maxPrefixBytes  = 3072
)

const redundantIndexCode = 1831

var errUnsupportedIndexType = sqlerror.NewNotSupported("FULLTEXT, SPATIAL, VECTOR, HASH and partial indexes")

func checkIndexName(table *pb.Table, name string) error {
	if strings.EqualFold(name, accesspath.PrimaryKeyName) {
		return sqlerror.WrongIndexName.New("Incorrect index name '%s'", name)
	}
	if (catalog.Table{Table: table}).FindIndex(name) != nil {
		return sqlerror.DuplicateKeyName.New("Duplicate key name '%s'", name)
	}
	return sqlparse.CheckIdentifier(name)
}

// makeIndex returns the descriptor of a new index. An unnamed one is named after its first column.
func makeIndex(ctx *sql.Context, table *pb.Table, spec *ast.IndexSpec) (*pb.Index, error) {
	index := &pb.Index{Name: spec.ToName.String(), IsUnique: strings.EqualFold(spec.Type, ast.UniqueStr), Encoding: pb.CurrentKeyEncoding}
	if spec.Type != "" && !index.IsUnique {
		return nil, errUnsupportedIndexType
	} else if len(table.Indexes) > 2*pb.MaxIndexCount {
		// The search for a name takes quadratic time. checkDefinition has the exact limit.
		return nil, sqlerror.TooManyKeys.New("Too many keys specified; max %d keys allowed", pb.MaxIndexCount)
	}
	if err := defineIndex(ctx, index, table, spec); err != nil {
		return nil, err
	}
	if index.Name == "" {
		base := "functional_index"
		if first := index.Parts[0]; first.Expression == "" {
			base = fmt.Sprintf("%.60s", table.Columns[first.ColumnIndex].Name)
		}
		index.Name = base
		for suffix := 2; checkIndexName(table, index.Name) != nil; suffix++ {
			index.Name = fmt.Sprintf("%s_%d", base, suffix)
		}
	}
	return index, checkIndexName(table, index.Name)
}

// warnAboutRedundantIndexes examines the indexes of table after the first existingCount.
func warnAboutRedundantIndexes(ctx *sql.Context, table *pb.Table, existingCount int) {
	for offset, index := range table.Indexes[existingCount:] {
		if slices.ContainsFunc(table.Indexes[:existingCount+offset], index.HasSameKey) {
			ctx.Warn(redundantIndexCode, "Duplicate index '%s' defined on the table '%s.%s'", index.Name, table.Database, table.Name)
		}
	}
}

// defineIndex sets the parts and options of an index or a primary key.
func defineIndex(ctx *sql.Context, index *pb.Index, table *pb.Table, spec *ast.IndexSpec) error {
	isOrderedType := func(name string) bool { return name == "" || strings.EqualFold(name, "btree") }
	if spec.Predicate != nil || !isOrderedType(spec.Using.String()) {
		return errUnsupportedIndexType
	}
	for _, option := range spec.Options {
		switch name := strings.ToLower(option.Name); {
		case name == "comment":
			index.Comment = string(option.Value.Val)
		case name == "secondary_engine_attribute":
			var err error
			if index.ShardCount, err = parseShardAttribute(option.Value.Val); err != nil {
				return err
			}
		case name == "visible" || name == "invisible":
			index.IsInvisible = name == "invisible"
		case name != "using" || !isOrderedType(option.Using):
			return sqlerror.NewNotSupported("the index option %s %s", option.Name, option.Using)
		}
	}
	if len(spec.Fields) > maxKeyPartCount {
		return sqlerror.TooManyKeyParts.New("Too many key parts specified; max %d parts allowed", maxKeyPartCount)
	}
	for _, field := range spec.Fields {
		part, err := makeKeyPart(ctx, table, field)
		if err != nil {
			return err
		}
		if part.Expression == "" && slices.ContainsFunc(index.Parts, func(other *pb.KeyPart) bool {
			return other.Expression == "" && other.ColumnIndex == part.ColumnIndex
		}) {
			return sqlerror.DuplicateColumn.New("Duplicate column name '%s'", field.Column)
		}
		index.Parts = append(index.Parts, part)
	}
	return nil
}

func makeKeyPart(ctx *sql.Context, table *pb.Table, field *ast.IndexField) (*pb.KeyPart, error) {
	part := &pb.KeyPart{IsDescending: strings.EqualFold(field.Order, ast.DescScr)}
	if field.Expression != nil {
		var err error
		part.Expression, err = formatKeyExpression(ctx, table, field.Expression)
		return part, err
	}
	columnIndex := table.FindColumn(field.Column.String())
	if columnIndex < 0 {
		return nil, sqlerror.UnknownKeyColumn.New("Key column '%s' doesn't exist in table", field.Column)
	}
	part.ColumnIndex = uint32(columnIndex)
	if field.Length == nil {
		return part, nil
	}
	column, err := rowcodec.NewColumn(table.Columns[columnIndex])
	if err != nil {
		return nil, err
	}
	length, err := strconv.ParseInt(string(field.Length.Val), 10, 32)
	switch stringType, isString := column.Type.(sql.StringType); {
	case err == nil && length == 0:
		return nil, sqlerror.EmptyKeyPart.New("Key part '%s' length cannot be 0", field.Column)
	case err != nil || !isString || length > stringType.MaxCharacterLength():
		return nil, sqlerror.WrongPrefix.New("Incorrect prefix key: column '%s' is not a string, or is shorter than %s", field.Column, field.Length.Val)
	case length*stringType.CharacterSet().MaxLength() > maxPrefixBytes:
		return nil, sqlerror.KeyTooLong.New("Specified key was too long; max prefix length is %d bytes", maxPrefixBytes)
	}
	part.PrefixLength = normalizePrefixLength(column.Type, uint32(length))
	return part, nil
}

// normalizePrefixLength returns 0 for a prefix that covers every value of columnType, so that the key also covers a wider type.
func normalizePrefixLength(columnType sql.Type, prefixLength uint32) uint32 {
	if stringType, isString := columnType.(sql.StringType); isString && !types.IsTextBlob(columnType) && int64(prefixLength) >= stringType.MaxCharacterLength() {
		return 0
	}
	return prefixLength
}

// normalizeKeyParts applies normalizePrefixLength to the keys of a stored definition.
func normalizeKeyParts(table *pb.Table) error {
	parts := slices.Clone(table.PrimaryKey)
	for _, index := range table.Indexes {
		parts = append(parts, index.Parts...)
	}
	for _, part := range parts {
		column, err := rowcodec.NewColumn(table.Columns[part.ColumnIndex])
		if err != nil {
			return err
		}
		part.PrefixLength = normalizePrefixLength(column.Type, part.PrefixLength)
	}
	return nil
}

// ParseIndex returns the index that CREATE INDEX would build for a list of key parts, such as
// "a DESC, b(10), (LOWER(c))".
func ParseIndex(ctx context.Context, table *pb.Table, keyParts string) (*pb.Index, error) {
	statement, remainder, err := sqlparse.Parse(ctx, "ALTER TABLE t ADD INDEX ("+keyParts+")", ast.ParserOptions{})
	if err != nil {
		return nil, fmt.Errorf("key parts %q: %w", keyParts, err)
	}
	alter, ok := statement.Tree.(*ast.AlterTable)
	if !ok || len(alter.Statements) != 1 || remainder != "" {
		return nil, fmt.Errorf("%q is not a list of key parts", keyParts)
	}
	index, err := makeIndex(sql.NewContext(ctx), table, alter.Statements[0].IndexSpec)
	if err != nil {
		return nil, err
	}
	definition := table.CloneVT()
	index.State, definition.Indexes = pb.IndexState_INDEX_STATE_WRITE_ONLY, append(definition.Indexes, index)
	return index, checkDefinition(definition)
}
