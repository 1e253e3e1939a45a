package introspection

import (
	"cmp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/information_schema"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"rangefill/internal/gateway/accounts"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlparse"
)

// columnListing corrects the engine's SHOW COLUMNS, which quotes defaults, appends the collation to the
// type, and reports one collation for all columns. ORMs take the defaults of new rows from it.
type columnListing struct {
	sql.Node
	planner *Planner
}

// RowIter implements sql.ExecSourceRel.
func (listing columnListing) RowIter(ctx *sql.Context, outerRow sql.Row) (sql.RowIter, error) {
	iterator, err := listing.planner.Analyzer.ExecBuilder.Build(ctx, listing.Node, outerRow)
	if err != nil {
		return nil, err
	}
	rows, err := sql.RowIterToRows(ctx, iterator)
	columns, fields := listing.Node.(*plan.ShowColumns).TargetSchema(), listing.Schema(ctx)
	for _, row := range rows {
		column := columns[columns.IndexOfColName(row[0].(string))]
		row[fields.IndexOfColName("Default")] = scalar.DescribeDefault(ctx, column)
		if index := fields.IndexOfColName("Privileges"); index >= 0 {
			row[index] = listColumnPrivileges(ctx, column)
		}
		if indexes := listing.Node.(*plan.ShowColumns).Indexes; len(indexes) > 0 {
			row[fields.IndexOfColName("Key")] = describeColumnKey(indexes, column.Name)
		}
		if collated, isCollated := column.Type.(sql.TypeWithCollation); isCollated {
			row[fields.IndexOfColName("Type")] = formatColumnType(collated)
			if index := fields.IndexOfColName("Collation"); index >= 0 && collated.Collation() != sql.Collation_binary {
				row[index] = collated.Collation().Name()
			}
		}
	}
	return sql.RowsToRowIter(rows...), err
}

// formatColumnType omits the collation. The engine escapes only the quotes in the members of an ENUM or a SET.
func formatColumnType(columnType sql.TypeWithCollation) string {
	return sqlparse.EscapeCharacters(columnType.StringWithTableCollation(columnType.Collation()))
}

func listColumnPrivileges(ctx *sql.Context, column *sql.Column) string {
	var names []string
	for _, privilege := range []sql.PrivilegeType{sql.PrivilegeType_Select, sql.PrivilegeType_Insert, sql.PrivilegeType_Update, sql.PrivilegeType_References} {
		if accounts.GetAccount(ctx).RequirePrivileges(sql.PrivilegeCheckSubject{Database: column.DatabaseSource, Table: column.Source}, privilege) == nil {
			names = append(names, strings.ToLower(privilege.String()))
		}
	}
	return strings.Join(names, ",")
}

// information_schema.columns has the same defaults as SHOW COLUMNS.
func init() {
	newTable := information_schema.NewColumnsTable
	information_schema.NewColumnsTable = func() *information_schema.ColumnsTable {
		table := newTable()
		openRows := table.RowIter
		table.RowIter = func(ctx *sql.Context, catalog sql.Catalog, columns sql.Schema) (sql.RowIter, error) {
			iterator, err := openRows(ctx, catalog, columns)
			if err != nil {
				return nil, err
			}
			rows, err := sql.RowIterToRows(ctx, iterator)
			replaceDefaults(ctx, rows, table.TableSchema, columns)
			return sql.RowsToRowIter(rows...), cmp.Or(err, replaceColumnKeys(ctx, catalog, rows, table.TableSchema))
		}
		return table
	}
}

func replaceDefaults(ctx *sql.Context, rows []sql.Row, fields, columns sql.Schema) {
	columnsByName := map[[3]any]*sql.Column{}
	for _, column := range columns {
		columnsByName[[3]any{column.DatabaseSource, column.Source, column.Name}] = column
	}
	findField := fields.IndexOfColName
	for _, row := range rows {
		if column := columnsByName[[3]any{row[findField("table_schema")], row[findField("table_name")], row[findField("column_name")]}]; column != nil {
			row[findField("column_default")] = scalar.DescribeDefault(ctx, column)
			if modifiers := scalar.GetModifiers(column.Type); modifiers.DigitCount > 0 {
				row[findField("numeric_precision")], row[findField("numeric_scale")] = uint64(modifiers.DigitCount), uint64(modifiers.FractionDigitCount)
			}
			if types.IsEnum(column.Type) || types.IsSet(column.Type) {
				row[findField("column_type")] = formatColumnType(column.Type.(sql.TypeWithCollation))
			}
			if column.Generated != nil {
				row[findField("generation_expression")] = column.Generated.Expr.String()
			}
			if temporal, hasPrecision := column.Type.(interface{ Precision() int }); column.Type.Type() == sqltypes.Time {
				row[findField("datetime_precision")] = uint32(types.MaxDatetimePrecision)
				if hasPrecision {
					row[findField("datetime_precision")] = uint32(temporal.Precision())
				}
			} else if column.Type.Type() == sqltypes.Date {
				row[findField("datetime_precision")] = nil
			}
			// The engine divides the limit of a TEXT, which counts bytes, by the length of the widest character.
			if column.Type.Type() == sqltypes.Text {
				byteCount := column.Type.(sql.StringType).MaxByteLength()
				row[findField("character_maximum_length")], row[findField("character_octet_length")] = byteCount, byteCount
			}
		}
	}
}
