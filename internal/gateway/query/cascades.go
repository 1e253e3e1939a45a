package query

// The input of a DELETE does not see the statement's own cascades, whereas that of MySQL does unless it sorts the rows.

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/sqlerror"
)

var errCascadeChangesMatch = sqlerror.NewNotSupported("a DELETE whose ON DELETE SET NULL changes which rows its WHERE matches; select the rows by their primary key")

// cascadeGuard handles the cascades of a DELETE from one table into that table. A nil guard does nothing.
type cascadeGuard struct {
	table     *target
	matches   *block
	conjuncts []*predicate
}

// newCascadeGuard is given the bound WHERE, before planning moves its conjuncts. MySQL reads all rows of a join first.
func newCascadeGuard(names scope, targets deletion) *cascadeGuard {
	if len(names.tables) > 1 {
		return nil
	}
	return &cascadeGuard{table: targets[0], matches: names.block, conjuncts: slices.Clone(names.block.from.conjuncts)}
}

func (guard *cascadeGuard) isEvaluable(conjunct *predicate) bool {
	return !conjunct.hasSubquery && !conjunct.isVolatile && conjunct.slots.SubsetOf(guard.table.slots)
}

// mayMatch evaluates the conjuncts for which isEvaluable holds.
func (guard *cascadeGuard) mayMatch(ctx *sql.Context, row, values sql.Row) bool {
	row = slices.Clone(row)
	copy(guard.table.getValues(row), values)
	return !slices.ContainsFunc(guard.conjuncts, func(conjunct *predicate) bool {
		if !guard.isEvaluable(conjunct) {
			return false
		}
		result, err := sql.EvaluateCondition(ctx, conjunct.Expression, row)
		return err == nil && result != true
	})
}

// checkMatchedRow precedes the deletion of stored, and fails if a cascade may have ended its match.
func (guard *cascadeGuard) checkMatchedRow(ctx *sql.Context, row sql.Row, stored *sqltable.StoredRow) error {
	if guard == nil || len(guard.conjuncts) == 0 {
		return nil
	}
	return guard.table.table.VisitCascadedRows(stored, func(cascaded sqltable.CascadedRow) error {
		if !guard.mayMatch(ctx, row, cascaded.After) || slices.ContainsFunc(guard.conjuncts, func(conjunct *predicate) bool {
			isRead := func(columnIndex int) bool { return conjunct.slots.Contains(guard.table.columns[columnIndex].slot) }
			return !guard.isEvaluable(conjunct) && slices.ContainsFunc(cascaded.ChangedColumns, isRead)
		}) {
			return errCascadeChangesMatch
		}
		return nil
	})
}

// checkRemainingRows follows the last deletion, and fails if a cascade may have made a row match.
func (guard *cascadeGuard) checkRemainingRows(ctx *sql.Context, row sql.Row) error {
	if guard == nil || len(guard.conjuncts) == 0 {
		return nil
	}
	return guard.table.table.VisitCascadedRows(nil, func(cascaded sqltable.CascadedRow) error {
		if guard.mayMatch(ctx, row, cascaded.After) && !guard.mayMatch(ctx, row, cascaded.Before) {
			return errCascadeChangesMatch
		}
		return nil
	})
}

// extendLimit keeps rowCount rows that cascades have deleted from counting towards the LIMIT. A sort has already chosen its rows, as in MySQL.
func (guard *cascadeGuard) extendLimit(rowCount int64) {
	if guard != nil && guard.matches.limiter != nil {
		guard.matches.limiter.count = guard.matches.limit + min(rowCount, math.MaxInt64-guard.matches.limit)
	}
}
