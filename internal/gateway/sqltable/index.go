package sqltable

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rowcodec"
)

// index describes a key to the engine. It does not implement sql.OrderedIndex: the engine knows
// nothing of descending parts, so applyIndexOrder decides when a sort is unnecessary.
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

// Expressions is all that the engine prints of an index, so for EXPLAIN it includes the name.
func (index *index) Expressions() []string {
	var expressions []string
	for _, part := range index.key.GetDeclaredParts() {
		expressions = append(expressions, index.Table()+"."+part.Column.Descriptor.Name)
	}
	if statement := index.table.session.GetStatement(); statement.isExecuting && statement.IsExplain {
		return []string{fmt.Sprintf("%s (%s)", index.ID(), strings.Join(expressions, ","))}
	}
	return expressions
}

func (index *index) ColumnExpressionTypes(*sql.Context) []sql.ColumnExpressionType {
	var columns []sql.ColumnExpressionType
	for _, part := range index.key.GetDeclaredParts() {
		columns = append(columns, sql.ColumnExpressionType{Type: lookupType{part.Column.Type}, Expression: index.Table() + "." + part.Column.Descriptor.Name})
	}
	return columns
}

// lookupType passes join keys through unchanged. The engine would round them to the column's type,
// so that 1.5 would match 2.
type lookupType struct {
	engineType
}

// engineType renames the embedded field, which would hide the method Type.
type engineType = sql.Type

func (lookupType) Convert(_ context.Context, value any) (any, sql.ConvertInRange, error) {
	return value, sql.InRange, nil
}

func isJoinable(key *accesspath.Key) bool {
	return !slices.ContainsFunc(key.GetDeclaredParts(), func(part *rowcodec.KeyPart) bool { return !part.IsWholeColumn() })
}

// planJoinLookup returns the path for a lookup join's range, in which each leading column equals a
// value or is NULL.
func planJoinLookup(ctx *sql.Context, key *accesspath.Key, columns sql.MySQLRange) *accesspath.Path {
	var values []any
	for _, column := range columns {
		if lower, hasValue := column.LowerBound.(sql.Below); hasValue {
			if lower.Key == nil {
				return &accesspath.Path{Key: key}
			}
			values = append(values, lower.Key)
		} else if _, isNull := column.UpperBound.(sql.AboveNull); isNull {
			values = append(values, nil)
		} else {
			break
		}
	}
	return accesspath.NewLookup(ctx, key, values)
}

// pathRanges carries an access path through the engine's plan.
type pathRanges struct {
	query accesspath.Query
	path  *accesspath.Path
}

func (ranges *pathRanges) Len() int                        { return 1 }
func (ranges *pathRanges) ToRanges() []sql.Range           { return nil }
func (ranges *pathRanges) DebugString(*sql.Context) string { return ranges.String() }

func (ranges *pathRanges) Equals(_ context.Context, other sql.RangeCollection) (bool, error) {
	return other == ranges, nil
}

func (ranges *pathRanges) String() string {
	if !ranges.path.IsRestricted() {
		return "none (full scan)"
	}
	return fmt.Sprintf("%d key spans", len(ranges.path.Spans))
}
