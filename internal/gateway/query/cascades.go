package query

// The input of a DELETE does not see the statement's own cascades, whereas that of MySQL does unless it sorts the rows.

import (
	"bytes"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
)

var errCascadeChangesMatch = sqlerror.NewNotSupported("a DELETE whose ON DELETE SET NULL changes which rows its WHERE matches; select the rows by their primary key")

// cascadeGuard handles the cascades of a DELETE from one table into that table. A nil guard does nothing.
type cascadeGuard struct {
	table   *target
	matches *block
	// conjuncts are those of WHERE, or none if no cascade can change MySQL's match.
	conjuncts []*predicate
	// mayReachDeletedRow is set if a cascade may delete one of the rows within the LIMIT. isSorted is then the result of predictSort.
	mayReachDeletedRow, isSorted bool
	// firstRow and lastRow are the first and the last deleted row of this run, if there are conjuncts.
	firstRow, lastRow *sqltable.StoredRow
}

// bindCascadeGuard follows bindMatches. MySQL reads all rows of a join first.
func (binder *binder) bindCascadeGuard(names scope, table *target, syntax *ast.Delete) *cascadeGuard {
	if len(names.tables) > 1 {
		return nil
	}
	guard := &cascadeGuard{table: table, matches: names.block}
	guard.mayReachDeletedRow = guard.matches.hasLimit && guard.matches.limit > 1 && len(table.table.GetSchema().Descriptor.ForeignKeys) > 0
	guard.isSorted = guard.mayReachDeletedRow && guard.predictSort()
	if syntax.Where != nil && mayUpdateItself(table.table.GetSchema().Descriptor) && !guard.isAlwaysSorted() {
		// Planning turns the subqueries of the first binding into joins. This one is no further reference to a common table.
		names.commonTable = defineCommonTables(nil, nil, syntax.With)
		guard.conjuncts = binder.appendConjuncts(nil, names.enterClause(whereClause), syntax.Where.Expr)
	}
	return guard
}

// mayUpdateItself reports false only if no deletion from table can cascade to an update of it.
func mayUpdateItself(table *pb.Table) bool {
	return slices.ContainsFunc(table.ForeignKeys, func(key *pb.ForeignKey) bool {
		isSelfReference := catalog.IsSameTable(key.Parent, table.GetTableName())
		return key.OnDelete == pb.ReferentialAction_REFERENTIAL_ACTION_SET_NULL && (isSelfReference || len(table.ChildTables) > 0) ||
			key.OnUpdate.ChangesChildren() && len(table.ChildTables) > 0
	})
}

// isAlwaysSorted reports whether ORDER BY begins with a column that no key has, and that WHERE cannot make constant.
func (guard *cascadeGuard) isAlwaysSorted() bool {
	if len(guard.matches.order) == 0 {
		return false
	}
	sortSlot := getFieldSlot(scalar.RemoveLocalTime(guard.matches.order[0].value))
	columnIndex := slices.IndexFunc(guard.table.columns, func(candidate *column) bool { return candidate.slot == sortSlot })
	hasColumn := func(part *pb.KeyPart) bool { return part.Expression == "" && int(part.ColumnIndex) == columnIndex }
	return columnIndex >= 0 && !guard.matches.from.getReferences().Contains(sortSlot) &&
		!slices.ContainsFunc(guard.table.table.GetSchema().GetDeclaredKeys(), func(key *accesspath.Key) bool { return slices.ContainsFunc(key.Descriptor.Parts, hasColumn) })
}

// makeRow returns a copy of row with values in the slots of the table.
func (guard *cascadeGuard) makeRow(row, values sql.Row) sql.Row {
	row = slices.Clone(row)
	copy(guard.table.getValues(row), values)
	return row
}

// mayMatch omits the volatile conjuncts, and those that fail.
func (guard *cascadeGuard) mayMatch(ctx *sql.Context, row, values sql.Row) bool {
	row = guard.makeRow(row, values)
	return !slices.ContainsFunc(guard.conjuncts, func(conjunct *predicate) bool {
		if conjunct.isVolatile {
			return false
		}
		result, err := sql.EvaluateCondition(ctx, conjunct.Expression, row)
		return err == nil && result != true
	})
}

func (guard *cascadeGuard) changesVolatileInput(cascaded sqltable.CascadedRow) bool {
	return slices.ContainsFunc(guard.conjuncts, func(conjunct *predicate) bool {
		return conjunct.isVolatile && slices.ContainsFunc(cascaded.ChangedColumns, func(columnIndex int) bool { return conjunct.slots.Contains(guard.table.columns[columnIndex].slot) })
	})
}

// checkMatchedRow precedes the deletion of stored, and fails if a cascade may have ended its match.
func (guard *cascadeGuard) checkMatchedRow(ctx *sql.Context, row sql.Row, stored *sqltable.StoredRow) error {
	if guard == nil || len(guard.conjuncts) == 0 {
		return nil
	}
	if guard.lastRow = new(*stored); guard.firstRow == nil {
		guard.firstRow = guard.lastRow
	}
	return guard.table.table.VisitCascadedRows(stored, func(cascaded sqltable.CascadedRow) error {
		if guard.changesVolatileInput(cascaded) || !guard.mayMatch(ctx, row, cascaded.After) {
			return errCascadeChangesMatch
		}
		return nil
	})
}

// checkRemainingRows follows the last of deletedCount deletions, and fails if a cascade may have made a row match that MySQL would still read.
func (guard *cascadeGuard) checkRemainingRows(ctx *sql.Context, row sql.Row, deletedCount uint64) error {
	if guard == nil || len(guard.conjuncts) == 0 {
		return nil
	}
	hasReachedLimit := guard.matches.hasLimit && deletedCount >= uint64(guard.matches.limit)
	return guard.table.table.VisitCascadedRows(nil, func(cascaded sqltable.CascadedRow) error {
		if hasReachedLimit && !guard.mayPrecedeLastRow(ctx, row, cascaded.After) || !guard.mayMatch(ctx, row, cascaded.After) {
			return nil
		}
		if guard.changesVolatileInput(cascaded) || !guard.mayMatch(ctx, row, cascaded.Before) {
			return errCascadeChangesMatch
		}
		return nil
	})
}

// mayPrecedeLastRow reports false only if ORDER BY does not put values strictly between the first and the last deleted row.
func (guard *cascadeGuard) mayPrecedeLastRow(ctx *sql.Context, row, values sql.Row) bool {
	if guard.matches.limit <= 1 {
		return false
	}
	first, firstErr := guard.table.table.DecodeStoredRow(guard.firstRow)
	last, lastErr := guard.table.table.DecodeStoredRow(guard.lastRow)
	if firstErr != nil || lastErr != nil || !findKeySlots(guard.matches.order).SubsetOf(guard.table.slots) {
		return true
	}
	var keys [][]byte
	for _, sorted := range []sql.Row{first, values, last} {
		key, _, err := appendKeys(ctx, nil, guard.matches.order, guard.makeRow(row, sorted))
		if err != nil {
			return true
		}
		keys = append(keys, key)
	}
	return bytes.Compare(keys[0], keys[1]) < 0 && bytes.Compare(keys[1], keys[2]) < 0
}

// resetRun prepares the plan's next run.
func (guard *cascadeGuard) resetRun() {
	if guard != nil {
		guard.firstRow, guard.lastRow = nil, nil
	}
}
