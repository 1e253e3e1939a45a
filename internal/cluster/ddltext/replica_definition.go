package ddltext

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

const (
	// maxKeyBytes is InnoDB's limit.
	maxKeyBytes = 3072
	// shortenedPrimaryKeyName is that of the index that replaces a primary key which exceeds it.
	shortenedPrimaryKeyName = "rangefill_primary_prefix"
)

// shortKeyBytes has the types that take fewer than 8 bytes in InnoDB's keys.
var shortKeyBytes = map[query.Type]int64{
	sqltypes.Int8: 1, sqltypes.Uint8: 1, sqltypes.Int16: 2, sqltypes.Uint16: 2, sqltypes.Int24: 3, sqltypes.Uint24: 3, sqltypes.Int32: 4, sqltypes.Uint32: 4,
	sqltypes.Float32: 4, sqltypes.Year: 1, sqltypes.Date: 3, sqltypes.Enum: 2,
}

// makeReplicaDefinition replaces what MySQL would reject by the nearest form that admits the same rows.
// The result has no PrimaryKey if a replica has none.
func makeReplicaDefinition(descriptor *pb.Table) (*rowcodec.Table, error) {
	codec, err := rowcodec.NewTable(descriptor.CloneVT())
	if err != nil {
		return nil, err
	}
	table := codec.Descriptor
	// MySQL's partitions would forbid foreign keys, and most unique indexes.
	table.ShardCount = 0
	for _, index := range table.Indexes {
		index.ShardCount, index.IsUnique = 0, !shortenKey(codec, index.Parts) && index.IsUnique
	}
	if hasRowID(table) {
		table.PrimaryKey = nil
	} else if shortenKey(codec, table.PrimaryKey) {
		table.Indexes, table.PrimaryKey = append(table.Indexes, &pb.Index{Name: shortenedPrimaryKeyName, Parts: table.PrimaryKey}), nil
	}
	for columnIndex, column := range table.Columns {
		text, columnType := column.DefaultExpression, codec.Columns[columnIndex].Type
		if (types.IsTextBlob(columnType) || types.IsJSON(columnType)) && text != "" && !strings.EqualFold(text, "NULL") && !strings.HasPrefix(text, "(") {
			column.DefaultExpression = "(" + text + ")"
		}
	}
	return codec, nil
}

// shortenKey gives the string parts prefixes if the key has a whole TEXT or BLOB, or is too long. It reports whether it has done so.
func shortenKey(codec *rowcodec.Table, parts []*pb.KeyPart) bool {
	var stringParts []*pb.KeyPart
	var stringBytes, otherBytes int64
	hasWholeBlob := false
	for _, part := range slices.DeleteFunc(slices.Clone(parts), func(part *pb.KeyPart) bool { return part.Expression != "" }) {
		columnType := codec.Columns[part.ColumnIndex].Type
		if stringType, isString := columnType.(sql.StringType); isString {
			hasWholeBlob = hasWholeBlob || part.PrefixLength == 0 && types.IsTextBlob(columnType)
			stringParts, stringBytes = append(stringParts, part), stringBytes+countKeyCharacters(stringType, part)*stringType.CharacterSet().MaxLength()
		} else if byteCount, isShort := shortKeyBytes[columnType.Type()]; isShort {
			otherBytes += byteCount
		} else {
			otherBytes += int64(codec.Columns[part.ColumnIndex].GetWidth())
		}
	}
	if !hasWholeBlob && stringBytes+otherBytes <= maxKeyBytes {
		return false
	}
	for _, part := range stringParts {
		stringType := codec.Columns[part.ColumnIndex].Type.(sql.StringType)
		characterCount, maxCount := countKeyCharacters(stringType, part), (maxKeyBytes-otherBytes)/int64(len(stringParts))/stringType.CharacterSet().MaxLength()
		if characterCount > maxCount || types.IsTextBlob(stringType) {
			part.PrefixLength = uint32(min(characterCount, maxCount))
		}
	}
	return true
}

func countKeyCharacters(stringType sql.StringType, part *pb.KeyPart) int64 {
	if part.PrefixLength > 0 {
		return int64(part.PrefixLength)
	}
	return stringType.MaxCharacterLength()
}
