package query

// A tableAccess passes a large scan to package blockscan, with as many of the operators above it as that can run.

import (
	"cmp"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/gateway/blockscan"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/scalar"
)

// maxRankedRowCount is the greatest LIMIT for which each thread of a block scan keeps its own first rows.
const maxRankedRowCount = 10_000

// A reverse or merged scan gives way to such a ranking once it has cost this share of one.
const rankingDelayShare = 0.1

// reducer runs an operator inside a block scan, after the projection items. It returns false if it cannot.
// emit passes a row through the operators as usual.
type reducer func(scan *blockscan.Scan, items []blockscan.Item, emit func() error) (isReduced bool, err error)

// scanPipeline is the input of an operator, if that is only a table, its filter and projections.
type scanPipeline struct {
	access *tableAccess
	items  []*item
	// measurements count the rows after the filter.
	measurements []*measured
	reduce       reducer
	// isSorted is set if the consumer is a sort, whose reducer restores the order of any path.
	isSorted bool
}

// findScanPipeline returns nil if input has other operators.
func findScanPipeline(input operator) *scanPipeline {
	for pipeline := new(scanPipeline); ; {
		switch current := input.(type) {
		case *tableAccess:
			pipeline.access = current
			return pipeline
		case *measured:
			if _, isTable := current.operator.(*tableAccess); !isTable {
				pipeline.measurements = append(pipeline.measurements, current)
			}
			input = current.operator
		case *projection:
			input, pipeline.items = current.input, slices.Concat(current.items, pipeline.items)
		case *filter:
			if input = current.input; current.access == nil {
				return nil
			}
		default:
			return nil
		}
	}
}

// setReducer applies to the runs of the pipeline, which may be nil, until clearReducer.
func (pipeline *scanPipeline) setReducer(reduce reducer) {
	if pipeline != nil {
		pipeline.reduce, pipeline.access.pipeline = reduce, pipeline
	}
}

func (pipeline *scanPipeline) clearReducer() {
	if pipeline != nil {
		pipeline.reduce, pipeline.access.pipeline = nil, nil
	}
}

func isSerial(value sql.Expression) bool { return scalar.CopyExpression(value) == nil }

func (pipeline *scanPipeline) reduceScan(scan *blockscan.Scan, emit func() error) (isReduced bool, err error) {
	var items []blockscan.Item
	for _, selected := range pipeline.items {
		if items = append(items, blockscan.Item{Slot: int(selected.output.slot), Value: selected.value}); isSerial(selected.value) {
			return false, nil
		}
	}
	var emittedCount int64
	isReduced, err = pipeline.reduce(scan, items, func() error {
		emittedCount++
		return emit()
	})
	reducedCount := scan.SelectedRowCount.Load() - emittedCount
	pipeline.access.unemittedRowCount += reducedCount
	pipeline.access.usage.matchCount += reducedCount
	for _, measurement := range pipeline.measurements {
		measurement.rowCount += reducedCount
	}
	return isReduced, err
}

// blockScanAttempt tries to produce the remaining rows of reader from blocks.
type blockScanAttempt struct {
	access       *tableAccess
	reader       *sqltable.Reader
	path         *accesspath.Path
	readRowCount int64

	// Unless isComplete is set, reader continues, and the next attempt follows nextStart rows.
	isComplete bool
	nextStart  int64
	// rowCount is the number of rows in the blocks, before any filter.
	rowCount int64
}

func (attempt *blockScanAttempt) scanBlocks(ctx *sql.Context, row sql.Row, emit func() error) error {
	access := attempt.access
	if attempt.nextStart = math.MaxInt64; !attempt.path.FollowsSpanOrder() {
		if access.pipeline == nil || !access.pipeline.isSorted {
			return nil
		}
		// A ranking reads all remaining rows, although the next few may reach the limit.
		if start := int64(access.table.EstimateBlockScanCost(ctx, attempt.path, access.query.ColumnIndexes) * rankingDelayShare); attempt.readRowCount < start {
			attempt.nextStart = start
			return nil
		}
	}
	source, isPossible, err := attempt.reader.ContinueOnBlocks(ctx)
	if !isPossible {
		return err
	}
	scan := &blockscan.Scan{Source: source, Row: row, FirstSlot: int(access.member.columns[0].slot)}
	serial, parallel := partitionSlice(access.filterConjuncts, func(conjunct *predicate) bool { return isSerial(conjunct.Expression) })
	for _, conjunct := range parallel {
		scan.Conjuncts = append(scan.Conjuncts, conjunct.Expression)
	}
	if access.pipeline != nil && len(serial) == 0 {
		access.untestedConjuncts = nil
		attempt.isComplete, err = access.pipeline.reduceScan(scan, emit)
		attempt.rowCount, access.untestedConjuncts = scan.SelectedRowCount.Load(), access.filterConjuncts
	}
	if !attempt.isComplete && attempt.path.FollowsSpanOrder() {
		attempt.isComplete = true
		err = scan.ProduceRows(ctx, func(isFiltered bool) error {
			if attempt.rowCount, access.untestedConjuncts = attempt.rowCount+1, access.filterConjuncts; isFiltered {
				access.untestedConjuncts = serial
			}
			return emit()
		})
	}
	access.hasReadBlocks = access.hasReadBlocks || attempt.isComplete && access.isMeasured
	access.unemittedRowCount += scan.RejectedRowCount.Load()
	attempt.rowCount += scan.RejectedRowCount.Load()
	return err
}

// convertKeys returns false if a key cannot be computed in a block scan.
func convertKeys(keys []sortKey) (converted []blockscan.Key, isPossible bool) {
	for _, key := range keys {
		if converted = append(converted, blockscan.Key{Value: key.value, IsDescending: key.isDescending, AppendValue: key.appendValue}); isSerial(key.value) {
			return nil, false
		}
	}
	return converted, true
}

func (sort *sort) makeReducer(ctx *sql.Context) reducer {
	return func(scan *blockscan.Scan, items []blockscan.Item, emit func() error) (bool, error) {
		keys, isPossible := convertKeys(sort.keys)
		if !isPossible || sort.rowLimit == 0 || sort.rowLimit > maxRankedRowCount {
			return false, nil
		}
		return true, scan.ProduceFirstRows(ctx, &blockscan.Ranking{Items: items, Keys: keys, RowLimit: int(sort.rowLimit)}, emit)
	}
}

func (table *groupTable) makeReducer(ctx *sql.Context) reducer {
	return func(scan *blockscan.Scan, items []blockscan.Item, _ func() error) (isPossible bool, err error) {
		request, keys := &blockscan.Grouping{Items: items}, table.keys
		for _, call := range table.aggregates {
			if !call.isMergeable() {
				return false, nil
			}
			request.Aggregates = append(request.Aggregates, blockscan.Aggregate{Arguments: call.arguments, Function: call.function, IsDistinct: call.isDistinct})
			keys = slices.Concat(keys, call.distinctKeys)
		}
		if request.Keys, isPossible = convertKeys(keys); !isPossible {
			return false, nil
		}
		request.FindGroup = func(ctx *sql.Context, position uint64) ([]accumulator, error) {
			return table.findGroup(ctx, scan.Row, position)
		}
		err = scan.AggregateRows(ctx, request)
		// The groups from before the block scan have the position 0.
		if first := slices.IndexFunc(table.groups, func(current group) bool { return current.position > 0 }); first >= 0 && err == nil {
			slices.SortFunc(table.groups[first:], func(left, right group) int { return cmp.Compare(left.position, right.position) })
		}
		return true, err
	}
}

func (call *aggregate) isMergeable() bool {
	if call.function == nil {
		return call.name == "count" && !slices.ContainsFunc(call.arguments, isSerial)
	}
	return call.function.IsMergeable(call.hasQuotient) && call.function.CopyAggregate() != nil
}
