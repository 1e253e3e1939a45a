package ddltext

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlparse"
)

// formatLiteral returns a default that has the value of field.
func formatLiteral(column *rowcodec.Column, field []byte) string {
	value, _ := column.DecodeField(field) // The statement has encoded the field.
	if value == nil {
		return "NULL"
	}
	switch column.Descriptor.Kind {
	case pb.ColumnKind_COLUMN_KIND_BINARY:
		return fmt.Sprintf("(x'%x')", field)
	case pb.ColumnKind_COLUMN_KIND_TEXT:
		return "(" + sqlparse.QuoteString(string(field)) + ")"
	case pb.ColumnKind_COLUMN_KIND_JSON:
		return "(JSON_EXTRACT(JSON_ARRAY(" + formatJSONElement(value.(types.JSONDocument).Val) + "), '$[0]'))"
	case pb.ColumnKind_COLUMN_KIND_UNSIGNED, pb.ColumnKind_COLUMN_KIND_ENUM, pb.ColumnKind_COLUMN_KIND_FLOAT:
		return fmt.Sprintf("(%v)", value)
	}
	return sqlparse.QuoteString(column.FormatField(field))
}

// formatJSONElement returns an argument of JSON_ARRAY. A JSON text would lose the types of decimals, dates and times.
func formatJSONElement(element any) string {
	var arguments []string
	switch element := element.(type) {
	case nil:
		return "NULL"
	case bool, int64:
		return fmt.Sprint(element)
	case uint64:
		return fmt.Sprintf("CAST(%d AS UNSIGNED)", element)
	case float64:
		return strconv.FormatFloat(element, 'e', -1, 64)
	case *apd.Decimal:
		return fmt.Sprintf("CAST(%s AS DECIMAL(65, %d))", element.Text('f'), max(-element.Exponent, 0))
	case string:
		return sqlparse.QuoteString(element)
	case []any:
		for _, child := range element {
			arguments = append(arguments, formatJSONElement(child))
		}
		return "JSON_ARRAY(" + strings.Join(arguments, ", ") + ")"
	case map[string]any:
		for _, key := range scalar.ListJSONKeys(element) {
			arguments = append(arguments, sqlparse.QuoteString(key), formatJSONElement(element[key]))
		}
		return "JSON_OBJECT(" + strings.Join(arguments, ", ") + ")"
	}
	// No literal has the type TIMESTAMP, which prints and compares as a DATETIME does.
	valueType, _, _ := scalar.ReadJSONTemporal(element)
	return fmt.Sprintf("CAST('%s' AS %s)", element, selectValue(valueType == sqltypes.Date, "DATE", selectValue(valueType == sqltypes.Time, "TIME(6)", "DATETIME(6)")))
}
