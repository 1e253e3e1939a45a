// Package accesspath chooses the key that a query reads and turns its predicates into key spans.
//
// Invariant: the spans of a path contain every row that satisfies the predicates, and may contain
// more. Package query applies the predicates to the rows again, so an index changes only how
// many rows a query reads, never its result.
package accesspath

import (
	"bytes"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/encoding/keycodec"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

// PrimaryKeyName is MySQL's name for the primary key.
const PrimaryKeyName = "PRIMARY"

// maxSpanProduct limits the spans that result from combining value lists of several key parts.
const maxSpanProduct = 10_000

// Key is the primary key or an index.
type Key struct {
	Descriptor *pb.Index
	Keyspace   *keycodec.Keyspace
	// Encoder is nil for the primary key.
	Encoder *rowcodec.IndexEncoder
	// Parts are the declared parts and, for an index, then those of the primary key.
	Parts []*rowcodec.KeyPart
}

// NewPrimaryKey returns the key of a table's rows.
func NewPrimaryKey(table *rowcodec.Table) *Key {
	descriptor := &pb.Index{
		Name: PrimaryKeyName, KeyspaceId: table.Descriptor.KeyspaceId, Parts: table.Descriptor.PrimaryKey,
		IsUnique: true, State: pb.IndexState_INDEX_STATE_PUBLIC,
	}
	return &Key{Descriptor: descriptor, Keyspace: table.Keyspace, Parts: table.PrimaryKey}
}

// NewIndexKey returns the key of an index.
func NewIndexKey(table *rowcodec.Table, index *pb.Index) (*Key, error) {
	encoder, err := table.NewIndexEncoder(index)
	if err != nil {
		return nil, err
	}
	return &Key{Descriptor: index, Keyspace: encoder.Keyspace, Encoder: encoder, Parts: slices.Concat(encoder.Parts, table.PrimaryKey)}, nil
}

// GetDeclaredParts returns the parts that the key's definition names.
func (key *Key) GetDeclaredParts() []*rowcodec.KeyPart { return key.Parts[:len(key.Descriptor.Parts)] }

// IsCovering reports whether the key holds all the columns, so that no other key must be read.
func (key *Key) IsCovering(columnIndexes []int) bool {
	return key.Encoder == nil || !slices.ContainsFunc(columnIndexes, func(index int) bool { return !key.Encoder.IsCovered(index) })
}

// Query is what a statement requires of one table.
type Query struct {
	// Conjuncts are the predicates that every row must satisfy. None may call a function such as RAND.
	Conjuncts []sql.Expression
	// ColumnIDs identifies the table's columns in expressions.
	ColumnIDs sql.ColSet
	// Row has the values of all other columns. If it is nil, neither those nor subqueries restrict a key.
	Row sql.Row
	// ColumnIndexes are the columns that the statement reads.
	ColumnIndexes []int
	// NeedsTuple is set if the statement changes the rows, so that no index covers it.
	NeedsTuple bool
	Order      sql.SortConditions
	// RowLimit is the number of matching rows in that order after which the statement stops, or 0.
	RowLimit int64
	// AcceptsInexactOrder lets a key part without an exact order count as ordered.
	AcceptsInexactOrder bool
	// LastValues, if not nil, are the values of Order in a row after which the statement needs none.
	LastValues []any
}

// Path is a way to read a table.
type Path struct {
	Key *Key
	// Spans are disjoint, and ascend by their values. In a sharded key, consecutive ones may have the same values.
	Spans []*pb.Span
	// IsRowKeyList is set if the start of each span is a complete row key, and IsUniqueLookup if each span is expected to have at most one row.
	IsRowKeyList, IsUniqueLookup bool
	// IsOrdered is set if reading in the direction of IsReverse yields Query.Order.
	IsOrdered, IsReverse bool
	// IsOrderInexact is set if a few rows may be out of that order, which requires Query.AcceptsInexactOrder.
	IsOrderInexact bool
	IsCovering     bool
	// RowLimit is Query.RowLimit, or 0 if the rows must be sorted.
	RowLimit int64

	// equalPartCount counts the leading parts that are restricted to lists of values, and hasRange
	// is set if the next part is restricted to intervals.
	equalPartCount int
	hasRange       bool
}

// IsRestricted reports whether the path reads less than the whole key.
func (path *Path) IsRestricted() bool { return path.equalPartCount > 0 || path.hasRange }

// ListPaths returns the paths over the candidates that may be the cheapest, of which there is at least
// one. They are ordered by a guess that uses no statistics.
func ListPaths(ctx *sql.Context, query *Query, candidates []*Key) (paths []*Path) {
	for _, key := range candidates {
		path := planPath(ctx, query, key)
		if len(path.Spans) == 0 || path.IsUniqueLookup && len(path.Spans) == 1 {
			return append(paths[:0], path)
		}
		paths = append(paths, path)
	}
	slices.SortStableFunc(paths, func(left, right *Path) int { return slices.Compare(right.getRank(), left.getRank()) })
	hasScan := false
	return slices.DeleteFunc(paths, func(path *Path) bool {
		isFullScan := !path.IsRestricted() && !path.isOrderUseful()
		isNeedless := isFullScan && hasScan
		hasScan = hasScan || isFullScan || path.precludesFullScan()
		return isNeedless
	})
}

// precludesFullScan reports whether the path is cheap enough without an estimate. A large part of an index may not be, because
// its entries cost more on blocks than a table's columns, and much more in reverse or merged from shards.
func (path *Path) precludesFullScan() bool {
	return path.IsCovering && len(path.Spans) <= maxCheapSpanCount && (path.Key.Encoder == nil || path.equalPartCount > 0 && path.FollowsSpanOrder())
}

// isOrderUseful is false where a row lookup for every entry would cost more than sorting.
func (path *Path) isOrderUseful() bool {
	return path.IsOrdered && (path.RowLimit > 0 || path.IsCovering || path.IsRestricted())
}

func (path *Path) getRank() []int {
	return []int{
		toInteger(path.IsUniqueLookup), path.equalPartCount, toInteger(path.hasRange),
		toInteger(path.isOrderUseful()), toInteger(path.IsCovering), toInteger(path.Key.Encoder == nil),
	}
}

func toInteger(value bool) int {
	if value {
		return 1
	}
	return 0
}

// NewFullScan returns the path that reads all of a key.
func NewFullScan(key *Key) *Path {
	return makePath(key, nil).distributeSpans()
}

func planPath(ctx *sql.Context, query *Query, key *Key) *Path {
	restrictions := make([]restriction, len(key.Parts))
	for partIndex, part := range key.Parts {
		restrictions[partIndex] = partAnalysis{ctx, part, query}.restrictAll(query.Conjuncts...)
		if !restrictions[partIndex].isRestricted && len(query.Order) == 0 {
			break
		}
	}
	restrictToLastValues(ctx, query, key, restrictions)
	path := makePath(key, restrictions)
	if len(query.Order) > 0 {
		path.IsOrdered, path.IsReverse, path.IsOrderInexact = matchOrder(ctx, query, key, restrictions)
	}
	if path.IsCovering = key.Encoder == nil || !query.NeedsTuple && key.IsCovering(query.ColumnIndexes); path.IsOrdered || len(query.Order) == 0 {
		path.RowLimit = query.RowLimit
	}
	return path.distributeSpans()
}

// makePath combines the restrictions of the leading parts into spans, which the caller must distribute.
func makePath(key *Key, restrictions []restriction) *Path {
	path := &Path{Key: key}
	prefixes := [][]byte{key.Keyspace.AppendPrefix(nil)}
	last, hasNull := []interval{{}}, false
	for _, current := range restrictions {
		if !current.isRestricted || len(prefixes) > 1 && len(prefixes)*len(current.intervals) > maxSpanProduct {
			break
		}
		if slices.ContainsFunc(current.intervals, func(value interval) bool { return !value.isPoint && !value.isRare }) {
			last, path.hasRange = current.intervals, true
			break
		}
		extended := make([][]byte, 0, len(prefixes)*len(current.intervals))
		for _, prefix := range prefixes {
			for _, value := range current.intervals {
				if value.isPoint {
					extended, hasNull = append(extended, slices.Concat(prefix, value.start)), hasNull || value.isNull
				} else {
					path.addSpan(prefix, value)
				}
			}
		}
		prefixes = extended
		path.equalPartCount++
	}
	hasRareSpans := len(path.Spans) > 0
	path.IsRowKeyList = key.Encoder == nil && path.equalPartCount == len(key.Parts) && !hasRareSpans
	path.IsUniqueLookup = key.Descriptor.IsUnique && path.equalPartCount >= len(key.Descriptor.Parts) && !hasNull
	for _, prefix := range prefixes {
		for _, current := range last {
			path.addSpan(prefix, current)
		}
	}
	if hasRareSpans {
		slices.SortFunc(path.Spans, func(left, right *pb.Span) int { return bytes.Compare(left.StartKey, right.StartKey) })
	}
	return path
}

// addSpan adds the keys that start with prefix and continue with an encoding in values.
func (path *Path) addSpan(prefix []byte, values interval) {
	span := &pb.Span{StartKey: prefix}
	if values.start != nil {
		span.StartKey = slices.Concat(prefix, values.start)
	}
	if values.end != nil {
		span.EndKey = slices.Concat(prefix, values.end)
	} else {
		span.EndKey = keys.MakeSpanEnd(prefix)
	}
	if string(span.StartKey) < string(span.EndKey) {
		path.Spans = append(path.Spans, span)
	}
}
