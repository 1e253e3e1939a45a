package sqltable

// A hypothetical key has no entries. The planner may estimate it, and no Reader receives it.

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
)

// MakeHypotheticalKey returns nil if no index can have parts, or if a hint would keep the statement from reading it.
func (table *Table) MakeHypotheticalKey(parts ...*pb.KeyPart) *accesspath.Key {
	key, err := accesspath.NewIndexKey(table.schema.Codec, &pb.Index{KeyspaceId: math.MaxInt32, Parts: parts, Encoding: pb.KeyEncoding_KEY_ENCODING_V2})
	if err != nil || table.hasExclusiveHint {
		return nil
	}
	return key
}

// AssumeLookupKey makes FindKeyOn also consider key, until it is called with nil.
func (table *Table) AssumeLookupKey(key *accesspath.Key) { table.assumedLookupKey = key }

func (table *Table) listLookupKeys() []*accesspath.Key {
	if table.assumedLookupKey == nil {
		return table.candidates
	}
	return append(slices.Clip(table.candidates), table.assumedLookupKey)
}

// EstimatePathRowCount returns the approximate number of rows in a path of an existing key.
func (table *Table) EstimatePathRowCount(ctx *sql.Context, path *accesspath.Path) float64 {
	return table.getEstimator().estimatePaths(ctx, []*accesspath.Path{path})[0]
}

// WouldChoosePath reports whether EstimateChoice would prefer a path of a hypothetical key that has rowCount rows.
func (table *Table) WouldChoosePath(ctx *sql.Context, query *accesspath.Query, path *accesspath.Path, rowCount float64) bool {
	choice := table.GuessChoice(ctx, query)
	rowCounts := append(table.getEstimator().estimatePaths(ctx, choice.paths), rowCount)
	choice.paths = append(choice.paths, path)
	table.chooseCheapestPath(choice, rowCounts)
	return choice.Path == path
}
