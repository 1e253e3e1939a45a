package ddltext

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
)

func formatStorage(generated *pb.Column) string {
	return selectValue(generated.IsVirtual, "VIRTUAL", "STORED")
}

// ParseCollation returns the default collation for an empty name.
func ParseCollation(name string) sql.CollationID {
	if collation, err := sql.ParseCollation("", name, false); err == nil && collation != sql.Collation_Unspecified {
		return collation
	}
	return sql.Collation_Default
}

func hasRowID(table *pb.Table) bool {
	return slices.ContainsFunc(table.Columns, (*pb.Column).GetIsHidden)
}

// DescribeColumns returns the engine's description of the columns of a table.
func DescribeColumns(codec *rowcodec.Table) sql.PrimaryKeySchema {
	table := codec.Descriptor
	columns := make(sql.Schema, len(table.Columns))
	for index, descriptor := range table.Columns {
		column := &sql.Column{
			Name: descriptor.Name, Type: codec.Columns[index].Type, Source: table.Name, DatabaseSource: table.Database,
			Nullable: descriptor.IsNullable, AutoIncrement: descriptor.IsAutoIncrement, Comment: descriptor.Comment,
		}
		if descriptor.DefaultExpression != "" {
			column.Default = scalar.NewStoredDefault(descriptor.DefaultExpression, column.Type)
		}
		if descriptor.OnUpdateExpression != "" {
			column.OnUpdate = scalar.NewStoredDefault(descriptor.OnUpdateExpression, column.Type)
			column.Extra = selectValue(column.Default != nil && !column.Default.IsLiteral(), "DEFAULT_GENERATED ", "") + "on update " + descriptor.OnUpdateExpression
		}
		if descriptor.IsAutoIncrement {
			column.Extra = "auto_increment"
		}
		if descriptor.IsGenerated() {
			column.Generated = scalar.NewStoredDefault("("+descriptor.GenerationExpression+")", column.Type)
			column.Extra = formatStorage(descriptor) + " GENERATED"
		}
		if descriptor.IsHidden {
			// The table id keeps a NATURAL JOIN from matching the row ids of two tables.
			column.Name = fmt.Sprintf("%srow_id!%d", sql.HiddenSystemColumnPrefix, table.TableId)
			column.HiddenSystem, column.Nullable = true, true
		}
		columns[index] = column
	}
	var ordinals []int
	for _, part := range table.PrimaryKey {
		if !hasRowID(table) {
			columns[part.ColumnIndex].PrimaryKey = true
			ordinals = append(ordinals, int(part.ColumnIndex))
		}
	}
	return sql.NewPrimaryKeySchema(columns, ordinals...)
}
