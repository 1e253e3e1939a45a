package sqltable

import (
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/gateway/sqlerror"
	"rangefill/internal/rowcodec"
)

// rowUpdater is one execution of an UPDATE.
type rowUpdater struct {
	statement  *Statement
	isIgnoring bool
	// checks are the constraints of a single table. The engine binds those of a join to the wrong columns.
	checks sql.CheckConstraints
	counts plan.UpdateInfo
}

func (write *writeNode) executeUpdate(ctx *sql.Context, builder sql.NodeExecBuilder, node *plan.Update) (result types.OkResult, err error) {
	updater, child := rowUpdater{statement: getStatement(ctx), isIgnoring: node.Ignore, checks: node.Checks()}, node.Child
	// matchedKeys is nil without a join. A row that joins several others is updated once.
	type targetKey struct {
		targetIndex int
		rowKey      string
	}
	var matchedKeys map[targetKey]bool
	if join, isJoin := child.(*plan.UpdateJoin); isJoin {
		child, updater.checks, matchedKeys = join.Child, nil, map[targetKey]bool{}
	}
	source := *child.(*plan.UpdateSource)
	assignments := source.UpdateExprs.ExplicitUpdateExprs()
	if write.targets == nil {
		if write.targets, err = findUpdateTargets(ctx, source.Child, assignments, matchedKeys != nil); err != nil {
			return result, err
		}
	}
	matches := &matchedRows{Node: source.Child, targets: write.targets}
	source.Child, source.UpdateExprs = matches, plan.NewUpdateExprs(assignments, len(assignments))
	err = consumeRows(ctx, builder, &source, func(oldAndNewRow sql.Row) error {
		for index, stored := range matches.current.stored {
			if matchedKeys != nil {
				key := targetKey{index, string(stored.key)}
				if stored.key == nil || matchedKeys[key] {
					continue
				}
				matchedKeys[key] = true
			}
			target := write.targets[index]
			if err := updater.updateRow(ctx, target, stored, target.selectValues(oldAndNewRow[len(oldAndNewRow)/2:])); err != nil {
				return err
			}
		}
		return nil
	})
	updater.counts.Warnings = int(ctx.WarningCount())
	result = types.OkResult{RowsAffected: uint64(selectValue(countsFoundRows(ctx), updater.counts.Matched, updater.counts.Updated)), Info: updater.counts}
	ctx.GetLastQueryInfo().FoundRows.Store(int64(updater.counts.Matched))
	if updater.statement.hasSetInsertID {
		result.InsertID = uint64(ctx.GetLastQueryInfo().LastInsertId.Load())
	}
	return result, err
}

func findUpdateTargets(ctx *sql.Context, source sql.Node, assignments []sql.Expression, isJoin bool) ([]*writeTarget, error) {
	var names []string
	for _, assignment := range assignments {
		names = append(names, getAssignedField(assignment).Table())
	}
	targets, err := findTargets(ctx, source, names)
	if err != nil {
		return nil, err
	}
	for _, target := range targets {
		for _, assignment := range assignments {
			if field := getAssignedField(assignment); strings.EqualFold(field.Table(), target.name) {
				target.assignedColumns = append(target.assignedColumns, target.schema.Columns.IndexOfColName(field.Name()))
			}
		}
		if isJoin {
			if target.checks, err = target.schema.Codec.CompileChecks(); err != nil {
				return nil, sqlerror.NewNotSupported("a multi-table UPDATE of %s (%v); use a single-table UPDATE", target.name, err)
			}
		}
	}
	return targets, nil
}

func getAssignedField(assignment sql.Expression) *expression.GetField {
	return assignment.Children()[0].(*expression.GetField)
}

func (updater *rowUpdater) updateRow(ctx *sql.Context, target *writeTarget, stored storedRow, values sql.Row) error {
	statement, schema := updater.statement, target.schema
	updater.counts.Matched++
	before, err := schema.Codec.SplitTuple(make([][]byte, 0, len(values)), stored.tuple)
	if err != nil {
		return err
	}
	after, isChanged, err := schema.assignFields(ctx, before, values, target.assignedColumns, updater.isIgnoring)
	if err != nil {
		return err
	}
	if !isChanged {
		// The row must still conflict with a concurrent writer.
		statement.lockedRowKeys = append(statement.lockedRowKeys, stored.key)
		return statement.requireLease(ctx, schema, true)
	}
	if err = updater.checkConstraints(ctx, target, values, after); err == nil {
		_, err = statement.getEditor(schema).changeRow(ctx, stored.key, before, after)
	}
	switch {
	case err == nil:
		updater.counts.Updated++
	case updater.isIgnoring && (sql.ErrCheckConstraintViolated.Is(err) || sql.ErrPrimaryKeyViolation.Is(err) || sql.ErrUniqueKeyViolation.Is(err)):
		addWarning(ctx, err)
		return nil
	}
	return err
}

func addWarning(ctx *sql.Context, ignored error) {
	ctx.Warn(sql.CastSQLError(ignored).Num, "%v", ignored)
}

func (updater *rowUpdater) checkConstraints(ctx *sql.Context, target *writeTarget, values sql.Row, fields [][]byte) error {
	for _, check := range updater.checks {
		if !check.Enforced {
			continue
		}
		if outcome, err := sql.EvaluateCondition(ctx, check.Expr, values); err != nil {
			return err
		} else if sql.IsFalse(outcome) {
			return sql.ErrCheckConstraintViolated.New(check.Name)
		}
	}
	for _, check := range target.checks {
		err := check.CheckRow(fields)
		if violation, isViolation := errors.AsType[*rowcodec.CheckViolationError](err); isViolation {
			return sql.ErrCheckConstraintViolated.New(violation.Name)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// assignFields returns a copy of before that has the assigned columns of values. If that changes the
// row, it sets the unassigned ON UPDATE columns in the copy and in values.
func (schema *Schema) assignFields(ctx *sql.Context, before [][]byte, values sql.Row, assignedColumns []int, isIgnoring bool) (after [][]byte, isChanged bool, err error) {
	after = slices.Clone(before)
	for _, index := range assignedColumns {
		column := schema.Codec.Columns[index]
		if values[index] == nil && !column.Descriptor.IsNullable {
			err := sql.ErrInsertIntoNonNullableProvidedNull.New(column.Descriptor.Name)
			if !isIgnoring {
				return nil, false, err
			}
			addWarning(ctx, err)
			values[index] = column.Type.Zero()
		}
		if after[index] = nil; values[index] != nil {
			if after[index], err = column.AppendField(ctx, nil, values[index]); err != nil {
				return nil, false, err
			}
		}
		isChanged = isChanged || !isEqualField(before[index], after[index])
	}
	for index, column := range schema.Codec.Columns {
		if !isChanged || column.Descriptor.OnUpdateExpression == "" || slices.Contains(assignedColumns, index) {
			continue
		}
		if values[index], err = getCurrentTime(ctx, column.Type); err == nil {
			after[index], err = column.AppendField(ctx, nil, values[index])
		}
		if err != nil {
			return nil, false, err
		}
	}
	return after, isChanged, nil
}

// getCurrentTime evaluates ON UPDATE, which is always CURRENT_TIMESTAMP at the precision of its column.
func getCurrentTime(ctx *sql.Context, columnType sql.Type) (any, error) {
	now, err := function.NewNow(ctx, expression.NewLiteral(int64(columnType.(sql.DatetimeType).Precision()), types.Int64))
	if err != nil {
		return nil, err
	}
	return now.Eval(ctx, nil)
}
