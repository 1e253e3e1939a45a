package sqltable

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/accesspath"
)

// index describes a key to information_schema and SHOW.
type index struct {
	table *Table
	key   *accesspath.Key
}

var _ sql.Index = (*index)(nil)

func (index *index) ID() string                                 { return index.key.Descriptor.Name }
func (index *index) Database() string                           { return index.table.Database() }
func (index *index) Table() string                              { return index.table.Name() }
func (index *index) IsUnique() bool                             { return index.key.Descriptor.IsUnique }
func (index *index) IsSpatial() bool                            { return false }
func (index *index) IsFullText() bool                           { return false }
func (index *index) IsVector() bool                             { return false }
func (index *index) IsGenerated() bool                          { return false }
func (index *index) Comment() string                            { return index.key.Descriptor.Comment }
func (index *index) IndexType() string                          { return "BTREE" }
func (index *index) CanSupport(*sql.Context, ...sql.Range) bool { return true }
func (index *index) CanSupportOrderBy(sql.Expression) bool      { return false }

func (index *index) CoversColumns(names []string) bool {
	columnIndexes := make([]int, len(names))
	for position, name := range names {
		columnIndexes[position] = index.table.schema.Columns.IndexOfColName(name)
	}
	return index.key.IsCovering(columnIndexes)
}

func (index *index) PrefixLengths() []uint16 {
	var lengths []uint16
	for _, part := range index.key.Descriptor.Parts {
		lengths = append(lengths, uint16(part.PrefixLength))
	}
	if slices.Max(lengths) == 0 {
		return nil
	}
	return lengths
}

func (index *index) Expressions() []string {
	var expressions []string
	for _, part := range index.key.GetDeclaredParts() {
		expressions = append(expressions, index.Table()+"."+part.Column.Descriptor.Name)
	}
	return expressions
}

func (index *index) ColumnExpressionTypes(*sql.Context) []sql.ColumnExpressionType {
	var columns []sql.ColumnExpressionType
	for _, part := range index.key.GetDeclaredParts() {
		columns = append(columns, sql.ColumnExpressionType{Type: part.Column.Type, Expression: index.Table() + "." + part.Column.Descriptor.Name})
	}
	return columns
}
