package query

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/sqlmemory"
)

// Costs in the unit of package accesspath.
const (
	// hashedRowCost is that of adding a row to a hash table, and memoryRowCost that of reading it there.
	hashedRowCost = 1.0
	memoryRowCost = 0.1
	roundTripCost = 300
	// minEstimatedCost is what lookups may cost before the hash table is considered.
	minEstimatedCost = 2000
	// maxOptionalHashRowCount is the most rows that are hashed although a key could find them.
	maxOptionalHashRowCount = 2_000_000
)

// matchCheckRowCount is the number of rows between two calls of exceedsUnmatchedBudget.
const matchCheckRowCount = 1024

// A filter that accepts at most 1/rareMatchDivisor of the rows adds little to the cost of a block scan.
const rareMatchDivisor = 64

// errBudgetExceeded means that a tableAccess has given up an ordered path. Its next run reads the fallback.
var errBudgetExceeded = errors.New("the path has exceeded its budget of rows")

// tableAccess reads a stored table. It chooses its path whenever it runs, when parameters and outer
// columns have values, so neither a cached plan nor a join is bound to the key that suited other values.
type tableAccess struct {
	planner   *planner
	table     *sqltable.Table
	member    *source
	query     accesspath.Query
	conjuncts []*predicate
	// isRepeated is set if the consumer may stop after a few rows without a limit.
	isRepeated bool
	// isOnlyRead is as in sqltable.ReadOptions.
	isOnlyRead bool
	// hashedBy is set if the access is the input of that hash table.
	hashedBy *hashLookup

	// nextChoice, if not nil, is for the next run. lastChoice is that of the last run under EXPLAIN ANALYZE.
	nextChoice, lastChoice *sqltable.Choice
	isMeasured             bool

	// hashed is nil unless the access runs many times. It holds the rows of uncorrelated, which ignores
	// outer slots, and replaces the lookups once they have cost half as much as it does.
	hashed       *hashLookup
	uncorrelated *tableAccess
	fullChoice   *sqltable.Choice
	// spentCost is that of all runs so far, and lastCost that of the last.
	spentCost, lastCost  float64
	isHashing, isBatched bool

	// filterConjuncts are conjuncts in the order of the filter. untestedConjuncts are those that it must evaluate
	// for the current row, and unhashedConjuncts those for a row of hashed.
	filterConjuncts, untestedConjuncts, unhashedConjuncts []*predicate
	// pipeline is set while the consumer can run inside a block scan.
	pipeline *scanPipeline
	// These describe the block scans for EXPLAIN ANALYZE.
	hasReadBlocks     bool
	unemittedRowCount int64

	usage accessUsage
	// previous continues the list of planner.lastAccess.
	previous *tableAccess
}

func (planner *planner) newTableAccess(member *source, consumer request) *tableAccess {
	planner.lastAccess = &tableAccess{
		planner: planner, table: member.table, member: member, query: makePathQuery(member, consumer), conjuncts: consumer.conjuncts,
		isRepeated: consumer.isRepeated, isMeasured: planner.isMeasured, isOnlyRead: planner.readsOneTable() && !consumer.isRepeated,
		previous: planner.lastAccess,
	}
	return planner.lastAccess
}

func estimateChoice(ctx *sql.Context, table *sqltable.Table, query accesspath.Query) *sqltable.Choice {
	choice := table.GuessChoice(ctx, &query)
	table.EstimateChoice(ctx, choice)
	return choice
}

func (access *tableAccess) guessPath(ctx *sql.Context, row sql.Row) *sqltable.Choice {
	if access.query.Row = row; access.isOnlyRead {
		access.table.ReuseEarlierRead(access)
	}
	return access.table.GuessChoice(ctx, &access.query)
}

// choosePath returns the final choice for the outer slots of row, or nil if the hash table is used.
func (access *tableAccess) choosePath(ctx *sql.Context, row sql.Row) (*sqltable.Choice, error) {
	choice := access.nextChoice
	if access.nextChoice = nil; access.isHashing {
		return nil, nil //nolint:nilnil // See the function's comment.
	}
	if choice == nil {
		choice = access.guessPath(ctx, row)
	} else if choice.IsFinal && choice.IsOrdered {
		// The consumer relies on the order.
		return choice, nil
	}
	err := access.table.ConfirmChoice(ctx, choice)
	if access.isHashing = err == nil && access.hashed != nil && access.spentCost > 0 && access.prefersHashing(ctx, row, choice); access.isHashing {
		choice = nil
	}
	return choice, err
}

func (access *tableAccess) prefersHashing(ctx *sql.Context, row sql.Row, choice *sqltable.Choice) bool {
	if access.fullChoice == nil {
		access.fullChoice = access.uncorrelated.guessPath(ctx, row)
	}
	full := access.fullChoice
	if full.HasPath(choice.Path) && !choice.IsOrdered && (!choice.IsRestricted() || !hasPropagatedConstant(access.conjuncts)) {
		// The outer values restrict no key. A propagated constant counts as one of them.
		return true
	}
	if access.spentCost+choice.Cost < minEstimatedCost || access.table.IsLocking() {
		return false
	}
	if !full.IsEstimated {
		access.table.EstimateChoice(ctx, full)
	}
	return justifiesHashing(access.spentCost+choice.Cost, full) &&
		(len(access.hashed.probeKeys) > 0 || max(choice.Cost, access.lastCost) > full.MatchCount*memoryRowCost)
}

// justifiesHashing reports whether lookups of lookupCost give way to a hash table of the rows of full.
func justifiesHashing(lookupCost float64, full *sqltable.Choice) bool {
	return lookupCost > full.Cost/2 && full.MatchCount <= maxOptionalHashRowCount
}

func (access *tableAccess) prefetchPaths(ctx *sql.Context, choices []*sqltable.Choice) error {
	if access.isHashing || len(choices) < 2 {
		return nil
	}
	// The access is known to run again, so even its first run may build the hash table.
	access.spentCost, access.isBatched = access.spentCost+1, true
	return access.table.PrefetchPaths(ctx, choices, access.query.ColumnIndexes)
}

func (access *tableAccess) produceRows(ctx *sql.Context, row sql.Row, emit func() error) error {
	choice, err := access.choosePath(ctx, row)
	if err != nil {
		return err
	}
	access.usage.runCount++
	if access.untestedConjuncts = access.filterConjuncts; choice == nil {
		access.untestedConjuncts = access.unhashedConjuncts
		return access.hashed.produceRows(ctx, row, emit)
	}
	if access.isMeasured {
		access.lastChoice = choice
	}
	path, rowCount, blockRowCount := choice.Path, int64(0), int64(0)
	defer func() {
		if access.lastCost = path.EstimateCost(&access.query, float64(rowCount+blockRowCount)); !access.isBatched {
			access.lastCost += roundTripCost
		}
		// A path without a span reads nothing, but deriving it takes longer than hashing a row.
		access.spentCost += max(access.lastCost, hashedRowCost)
		access.usage.path, access.usage.examinedCount = path, access.usage.examinedCount+rowCount+blockRowCount
	}()
	var memory sqlmemory.Reservation
	defer memory.ReleaseAll(ctx)
	reader, err := access.table.NewReader(ctx, choice, sqltable.ReadOptions{
		ColumnIndexes: access.query.ColumnIndexes, MayStopEarly: access.isRepeated, IsWriteTarget: access.member.storedRow != 0,
		Condition: access, IgnoresGaps: access.member.ignoresGaps, IsOnlyRead: access.isOnlyRead,
		ChargeMemory: func(byteCount int64) error { return memory.SetBytes(ctx, byteCount) },
	})
	if err != nil {
		return err
	}
	initialMatchCount := access.usage.matchCount
	for blockScanStart := reader.GetBlockScanStart(); err == nil; {
		if rowCount >= max(blockScanStart, choice.RowBudget) {
			attempt := blockScanAttempt{access: access, reader: reader, path: path, readRowCount: rowCount}
			err := attempt.scanBlocks(ctx, row, emit)
			if blockScanStart, blockRowCount = attempt.nextStart, attempt.rowCount; attempt.isComplete || err != nil {
				return err
			}
		}
		stored, readError := reader.ReadRow(ctx, row[access.member.columns[0].slot:])
		if errors.Is(readError, io.EOF) {
			return nil
		} else if readError != nil {
			return readError
		}
		if rowCount++; access.member.storedRow != 0 {
			row[access.member.storedRow] = new(stored)
		}
		if err = emit(); err == nil && rowCount == choice.RowBudget {
			err = access.reviseBudget(ctx, choice)
		} else if err == nil && rowCount%matchCheckRowCount == 0 && choice.Path == path &&
			access.exceedsUnmatchedBudget(ctx, choice, rowCount, access.usage.matchCount-initialMatchCount) {
			access.nextChoice, err = choice.Fallback, errBudgetExceeded
		}
	}
	return err
}

// exceedsUnmatchedBudget reports whether to abandon the path of choice, of whose first rowCount rows the filter has accepted
// matchCount: none or, where the fallback converts only the few columns of a covering key, hardly any.
func (access *tableAccess) exceedsUnmatchedBudget(ctx *sql.Context, choice *sqltable.Choice, rowCount, matchCount int64) bool {
	if matchCount > 0 && (!choice.IsCovering || matchCount > rowCount/rareMatchDivisor) {
		return false
	}
	if choice.Fallback == nil || !access.isOnlyRead || len(access.filterConjuncts) == 0 || slices.ContainsFunc(access.query.Conjuncts, isSerial) {
		return false
	}
	filterQuery := makePathQuery(access.member, request{needed: findSlots(access.query.Conjuncts...)})
	return rowCount >= access.table.EstimateUnmatchedRowBudget(ctx, choice, filterQuery.ColumnIndexes)
}

// reviseBudget raises the exhausted budget of choice, or returns errBudgetExceeded.
func (access *tableAccess) reviseBudget(ctx *sql.Context, choice *sqltable.Choice) error {
	path, rowCount := choice.Path, choice.RowBudget
	if !choice.IsEstimated {
		access.table.EstimateChoice(ctx, choice)
	}
	if access.nextChoice = cmp.Or(choice.Fallback, choice); access.nextChoice.Path == path || choice.Path == path && choice.RowBudget > rowCount {
		access.nextChoice = nil
		return nil
	}
	return errBudgetExceeded
}

// describeChoice returns the choice of the last run, or the one that constants imply.
func (access *tableAccess) describeChoice(ctx *sql.Context) *sqltable.Choice {
	if access.lastChoice == nil {
		access.lastChoice = access.guessPath(ctx, nil)
		// The statement reports a failure of the stores.
		_ = access.table.ConfirmChoice(ctx, access.lastChoice)
	}
	return access.lastChoice
}

// listEqualOperands returns the table's expressions that equal constants, and those that equal outer columns or subqueries.
func (access *tableAccess) listEqualOperands() (constants, variables []sql.Expression) {
	for _, conjunct := range access.conjuncts {
		own, _ := conjunct.splitEquality(access.member.slots)
		switch test, isList := conjunct.Expression.(*membership); {
		case isList && !test.outerSlots.Intersects(access.member.slots):
			variables = append(variables, test.left...)
		case own != nil && (conjunct.hasSubquery || !conjunct.slots.SubsetOf(access.member.slots)):
			variables = append(variables, own)
		case own != nil:
			constants = append(constants, own)
		}
	}
	return constants, variables
}

func (access *tableAccess) findLookupKey(ctx *sql.Context) *accesspath.Key {
	constants, variables := access.listEqualOperands()
	return access.table.FindKeyOn(ctx, constants, variables)
}

func (access *tableAccess) describePlan(ctx *sql.Context) (string, []operator) {
	choice, lookupKey := access.describeChoice(ctx), access.findLookupKey(ctx)
	if access.isHashing || lookupKey == nil && access.hashed != nil && len(access.hashed.probeKeys) > 0 && !access.isMeasured {
		return "", []operator{access.hashed}
	}
	key, spans := choice.Key, "full scan"
	if _, variables := access.listEqualOperands(); lookupKey != nil && !choice.IsUniqueLookup && !access.isMeasured {
		key, spans = lookupKey, "lookup of "+formatList(variables, ", ")
	} else if choice.IsRestricted() {
		spans = fmt.Sprintf("%d key spans", len(choice.Spans))
	}
	if choice.IsEstimated {
		spans += fmt.Sprintf(", estimated matches: %.0f", choice.MatchCount)
	}
	if access.hasReadBlocks {
		spans += ", column blocks"
	}
	if choice.IsReverse {
		spans += ", reverse"
	}
	return fmt.Sprintf("Table %s, index: %s, %s", access.member.name, key.Descriptor.Name, spans), nil
}
