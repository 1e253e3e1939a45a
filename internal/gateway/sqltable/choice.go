package sqltable

import (
	"bytes"
	"context"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
)

// A path is taken without an estimate if a probe finds at most maxProbedPairCount pairs in it.
const (
	maxProbedPairCount = 256
	maxProbedSpanCount = 32
)

// Choice is the path that one read of a table takes, among alternatives. It starts as a guess, which
// costs nothing, and becomes the cheapest by the stores' estimates if it turns out to have many rows.
type Choice struct {
	*accesspath.Path
	query *accesspath.Query
	paths []*accesspath.Path
	// probed has all pairs of Path, or is nil.
	probed *prefetchedReads
	// IsFinal is set once ConfirmChoice or EstimateChoice has run, and IsEstimated if the fields below are valid.
	IsFinal, IsEstimated bool

	// Cost is that of Path. MatchCount is the fewest rows that any of the paths has.
	Cost, MatchCount float64
	// Fallback is nil unless Path is the cheapest only if its limit stops it early. The statement should
	// change to Fallback once it has read RowBudget rows of Path.
	Fallback  *Choice
	RowBudget int64
}

// MayBeOrdered reports whether any of the paths has the order of the query.
func (choice *Choice) MayBeOrdered() bool {
	return slices.ContainsFunc(choice.paths, func(path *accesspath.Path) bool { return path.IsOrdered })
}

// HasPath reports whether one of the alternatives reads the same spans as other.
func (choice *Choice) HasPath(other *accesspath.Path) bool {
	return !other.IsRestricted() || slices.ContainsFunc(choice.paths, func(path *accesspath.Path) bool {
		return slices.EqualFunc(path.Spans, other.Spans, func(left, right *pb.Span) bool {
			return bytes.Equal(left.StartKey, right.StartKey) && bytes.Equal(left.EndKey, right.EndKey)
		})
	})
}

// GuessChoice reads nothing.
func (table *Table) GuessChoice(ctx *sql.Context, query *accesspath.Query) *Choice {
	choice := &Choice{query: query, paths: accesspath.ListPaths(ctx, query, table.candidates)}
	choice.Path, choice.IsFinal = choice.paths[0], len(choice.paths) == 1
	if !choice.IsFinal && choice.paths[1].IsRestricted() {
		if index := slices.IndexFunc(choice.paths, func(path *accesspath.Path) bool { return path.IsRestricted() && !table.isKnownLarge(path) }); index > 0 {
			choice.Path = choice.paths[index]
		}
	}
	return choice
}

func (table *Table) getEstimator() *estimator {
	return &table.session.GetStatement().transaction.cluster.estimator
}

func (table *Table) isKnownLarge(path *accesspath.Path) bool {
	rowCount, _ := table.getEstimator().findRowCount(path.Spans[0])
	return rowCount > maxProbedPairCount
}

// ConfirmChoice keeps a guess that has few rows, and otherwise estimates all paths. It finds out by
// reading the first page of the guess, which the reader then reuses.
func (table *Table) ConfirmChoice(ctx context.Context, choice *Choice) error {
	if choice.IsFinal {
		return nil
	}
	choice.IsFinal = true
	isProbed := choice.IsRestricted() && len(choice.Spans) <= maxProbedSpanCount
	switch {
	case isProbed && choice.IsUniqueLookup:
		return nil
	case choice.IsOrdered && 0 < choice.RowLimit && choice.RowLimit <= maxProbedPairCount && !choice.paths[1].IsRestricted():
		choice.RowBudget = choice.RowLimit + maxProbedPairCount
		return nil
	case isProbed && !table.isKnownLarge(choice.Path):
		if isSmall, err := table.probePath(ctx, choice); isSmall || err != nil {
			return err
		}
	}
	table.EstimateChoice(ctx, choice)
	return nil
}

func (table *Table) probePath(ctx context.Context, choice *Choice) (isSmall bool, err error) {
	statement := table.session.GetStatement()
	if !slices.ContainsFunc(choice.Spans, func(span *pb.Span) bool {
		_, isPrefetched := table.getPrefetched(statement).findPairs(span)
		return !isPrefetched
	}) {
		return true, nil
	}
	if err := statement.requireLease(ctx, table.schema, table.isLocking); err != nil {
		return false, err
	}
	view, err := statement.getKeyView(ctx, table, choice.Key)
	if err != nil {
		return false, err
	}
	options := statement.makeScanOptions(ctx, table.schema, choice.Key, choice.query.ColumnIndexes)
	pages, _, err := readFirstPages(ctx, view, choice.Spans, options, maxProbedPairCount)
	if err == nil {
		err = statement.checkIndexRead(ctx, table.schema, choice.Key)
	}
	if err != nil || slices.ContainsFunc(pages, func(pairs []keyValue) bool { return pairs == nil }) {
		return false, statement.recordError(err)
	}
	choice.probed = &prefetchedReads{pairs: make(map[[2]string][]keyValue, len(pages))}
	for index, pairs := range pages {
		choice.probed.pairs[makeSpanKey(choice.Spans[index])] = pairs
	}
	return true, nil
}

// EstimateChoice makes choice the path with the least estimated cost.
func (table *Table) EstimateChoice(ctx context.Context, choice *Choice) {
	table.chooseCheapestPath(choice, table.getEstimator().estimatePaths(ctx, choice.paths))
}

func (table *Table) chooseCheapestPath(choice *Choice, rowCounts []float64) {
	complete := Choice{query: choice.query, paths: choice.paths, IsFinal: true, IsEstimated: true, Cost: math.Inf(1), MatchCount: slices.Min(rowCounts)}
	limited := complete
	for index, path := range choice.paths {
		if cost := table.estimateCompleteCost(choice.query, path, rowCounts[index], complete.MatchCount); cost < complete.Cost {
			complete.Path, complete.Cost = path, cost
		}
		// This assumes that the matching rows are spread evenly over the path.
		share := min(float64(path.RowLimit)/max(complete.MatchCount, 1), 1)
		if cost := path.EstimateCost(choice.query, share*rowCounts[index]); path.IsOrdered && path.RowLimit > 0 && cost < limited.Cost {
			limited.Path, limited.Cost = path, cost
		}
	}
	if *choice = complete; limited.Cost < complete.Cost*maxWastedShare {
		*choice = limited
		if limited.Path != complete.Path {
			choice.Fallback, choice.RowBudget = &complete, int64(complete.Cost*maxWastedShare/limited.GetRowCost())+1
		}
	}
}

// maxWastedShare is the share of the fallback's cost that an ordered path may spend before it is given up.
const maxWastedShare = 0.3

// EstimateUnmatchedRowBudget is choice.RowBudget for a filter on filterColumnIndexes that accepts no row. The
// fallback, which must not be nil, then sorts nothing and converts no other column.
func (table *Table) EstimateUnmatchedRowBudget(ctx context.Context, choice *Choice, filterColumnIndexes []int) int64 {
	rowCount := table.getEstimator().estimatePaths(ctx, []*accesspath.Path{choice.Fallback.Path})[0]
	cost := table.estimateCompleteCost(&accesspath.Query{ColumnIndexes: filterColumnIndexes}, choice.Fallback.Path, rowCount, 0)
	return int64(cost*maxWastedShare/choice.GetRowCost()) + 1
}

// EstimateRowCount returns the approximate number of rows of the table.
func (table *Table) EstimateRowCount(ctx context.Context) float64 {
	return table.getEstimator().estimatePaths(ctx, []*accesspath.Path{accesspath.NewFullScan(table.schema.primaryKey)})[0]
}

// FindKeyOn returns the key with the most leading parts that are among constants and variables, if one
// of those parts is among variables, or else nil.
func (table *Table) FindKeyOn(ctx *sql.Context, constants, variables []sql.Expression) (best *accesspath.Key) {
	bestPartCount := 0
	for _, key := range table.listLookupKeys() {
		hasVariable := false
		for index, part := range key.GetDeclaredParts() {
			computesPart := func(operand sql.Expression) bool { return part.IsComputedBy(ctx, operand) }
			isVariable := slices.ContainsFunc(variables, computesPart)
			if !isVariable && !slices.ContainsFunc(constants, computesPart) {
				break
			}
			if hasVariable = hasVariable || isVariable; hasVariable && index >= bestPartCount {
				best, bestPartCount = key, index+1
			}
		}
	}
	return best
}
