package query

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// target is a table that a statement changes.
type target struct {
	*source
	assignments []assignment
	assigned    sqltable.AssignedColumns
	checks      []constraint
	// isSingleRowInsert is set for an INSERT or a REPLACE with one row of VALUES.
	isSingleRowInsert bool
	// watcher is nil unless this is the only target, and a cascade may change what the statement reads.
	watcher *cascadeWatcher
	// limit is nil except for some DELETE statements.
	limit *deletionLimit
}

// assignment stores a value in a column's slot.
type assignment struct {
	slot  slot
	value sql.Expression
	// notNullColumn is nil if the column accepts NULL. isStrict rejects NULL under any sql_mode.
	notNullColumn *column
	isStrict      bool
	// cascadedSubqueries, the result of listCascadedSubqueries, and isVolatile are set only in an UPDATE.
	cascadedSubqueries []sql.Expression
	isVolatile         bool
}

type constraint struct {
	name      string
	condition sql.Expression
}

func newTarget(table *source, privileges ...sql.PrivilegeType) *target {
	if table.table == nil && strings.EqualFold(table.database, "mysql") {
		checkError(sqlerror.NewNotSupported("changing the tables of the mysql database; use CREATE USER and GRANT"))
	} else if table.derived != nil && table.tableName != "" {
		checkError(sqlerror.NewNotSupported("a write through the view %s; write to its table", table.tableName))
	} else if table.table == nil {
		checkError(sqlerror.NotUpdatable.New("The target table %s is not updatable", table.name))
	}
	table.privileges = append(privileges, table.privileges...)
	return &target{source: table}
}

// omitReadPrivilege requires SELECT only if the statement has named a column of the target in an expression.
func (binder *binder) omitReadPrivilege(changed *target) {
	if !binder.references.Intersects(changed.slots) {
		changed.privileges = slices.DeleteFunc(changed.privileges, func(privilege sql.PrivilegeType) bool { return privilege == sql.PrivilegeType_Select })
	}
}

func (changed *target) getValues(row sql.Row) sql.Row {
	return row[changed.columns[0].slot:][:len(changed.columns)]
}

// bindDefinition binds the text of a default or a CHECK constraint under the fixed settings of ctx.
func (binder *binder) bindDefinition(ctx *sql.Context, changed *target, text string) (sql.Expression, error) {
	tree := requireValue(sqlparse.ParseStoredExpression(text))
	return scalar.Bind(ctx, tree, func(node ast.Expr) (field sql.Expression, err error) {
		binder.chargeNodes(1)
		if name, isName := node.(*ast.ColName); isName {
			if index := changed.table.GetSchema().Columns.IndexOfColName(name.Name.String()); index >= 0 {
				return scalar.NewLocalTime(ctx, changed.columns[index].makeField()), nil
			}
			// An earlier version accepted a variable in a CHECK constraint.
			field = binder.resolveNode(&scope{block: &block{}, clause: whereClause}, name)
		}
		return field, nil
	})
}

func (binder *binder) bindChecks(changed *target) {
	for _, check := range changed.table.GetSchema().Descriptor.Checks {
		if check.IsEnforced {
			condition := requireValue(scalar.NewCondition(binder.ctx, requireValue(binder.bindDefinition(scalar.WithDefaultSettings(binder.ctx), changed, check.Expression))))
			changed.checks = append(changed.checks, constraint{check.Name, condition})
		}
	}
}

func (changed *target) makeRowCheck(row sql.Row) sqltable.RowCheck {
	return func(ctx *sql.Context) error {
		for _, check := range changed.checks {
			if outcome, err := sql.EvaluateCondition(ctx, check.condition, row); err != nil {
				return err
			} else if outcome == false {
				return sql.ErrCheckConstraintViolated.New(check.name)
			}
		}
		return nil
	}
}

// bindAssignment binds a value, or DEFAULT, for the column at index.
func (binder *binder) bindAssignment(names *scope, changed *target, index int, syntax ast.Expr) assignment {
	return changed.makeAssignment(index, binder.bindAssignedValue(names, changed, index, syntax))
}

func (changed *target) makeAssignment(index int, value sql.Expression) assignment {
	made := assignment{slot: changed.columns[index].slot, value: value, isStrict: changed.isSingleRowInsert}
	if declared := changed.table.GetSchema().Columns.Schema[index]; !declared.Nullable && declared.Generated == nil {
		made.notNullColumn = changed.columns[index]
	}
	return made
}

func (binder *binder) bindAssignedValue(names *scope, changed *target, index int, syntax ast.Expr) sql.Expression {
	var value sql.Expression
	assigned, text := changed.columns[index], changed.table.GetSchema().Descriptor.Columns[index].DefaultExpression
	if declared := changed.table.GetSchema().Columns.Schema[index]; scalar.GetModifiers(declared.Type) != (scalar.NumberModifiers{}) {
		assigned = &column{Column: declared, slot: assigned.slot}
	}
	switch keyword, isDefault := syntax.(*ast.Default); {
	case changed.table.GetSchema().Descriptor.Columns[index].IsGenerated():
		// mariadb-dump writes the values of generated columns.
		if (!isDefault || keyword.ColName != "") && !scalar.IsRestoringDump(binder.ctx) {
			checkError(sqlerror.GeneratedValueAssigned.New("The value specified for generated column '%s' in table '%s' is not allowed.", assigned.Name, changed.table.Name()))
		}
		// Package sqltable computes the value.
		return expression.NewLiteral(nil, types.Null)
	case !isDefault || keyword.ColName != "" && !strings.EqualFold(keyword.ColName, assigned.Name):
		if infinity := scalar.BindRestoredInfinity(binder.ctx, syntax, assigned.Type); infinity != nil {
			return infinity
		}
		if _, isConstant := syntax.(*ast.SQLVal); isConstant && types.IsJSON(assigned.Type) && binder.ctx.GetCollation() == sql.Collation_binary {
			// A dump with --default-character-set=binary holds documents in UTF-8.
			syntax = &ast.UnaryExpr{Operator: ast.Utf8mb4Str, Expr: syntax}
		}
		if value = binder.bindExpression(names, scalar.AdaptLiteral(syntax, assigned.Type)); types.IsText(assigned.Type) {
			checkSubqueryScale(binder.ctx, value)
		}
	case scalar.IsZeroDateDefault(text, assigned.Type):
		// Unlike in MySQL, an existing default applies under any sql_mode, so that its table stays writable.
		return expression.NewLiteral(assigned.Type.Zero(), assigned.Type)
	case text != "":
		ctx := scalar.WithStoredDefaultSettings(binder.ctx, text, assigned.Type)
		bindDefault := func(ctx *sql.Context) (sql.Expression, error) { return binder.bindDefinition(ctx, changed, text) }
		// An earlier version accepted a binary string as the default of a JSON column.
		if value = requireValue(bindDefault(ctx)); types.IsJSON(assigned.Type) && sqltypes.IsBinary(value.Type(binder.ctx).Type()) {
			text = "CONVERT(" + text + " USING utf8mb4)"
			value = requireValue(bindDefault(ctx))
		}
		if scalar.GetTimeZone(ctx) != scalar.GetTimeZone(binder.ctx) {
			return requireValue(scalar.NewAssignment(ctx, value, assigned.Name, assigned.Type))
		}
		return requireValue(scalar.NewDefaultAssignment(binder.ctx, value, assigned.Column, bindDefault))
	case changed.table.GetSchema().Descriptor.Columns[index].LacksDefault && changed.table.GetSchema().Columns.Schema[index].Nullable && !types.IsEnum(assigned.Type):
		return missingDefault{expression.NewLiteral(nil, types.Null), assigned.Name}
	case changed.table.GetSchema().Columns.Schema[index].Nullable || assigned.AutoIncrement:
		return expression.NewLiteral(nil, types.Null)
	case types.IsEnum(assigned.Type):
		value = expression.NewLiteral(int64(1), types.Int64)
	default:
		return missingDefault{expression.NewLiteral(getImplicitDefault(assigned.Type), assigned.Type), assigned.Name}
	}
	if (types.IsSet(assigned.Type) || types.IsTime(assigned.Type)) && getFieldSlot(scalar.RemoveLocalTime(value)) == assigned.slot {
		// A conversion would clear the bit of a leading member '', or reject a stored 0000-00-00.
		return value
	}
	return requireValue(scalar.NewAssignment(binder.ctx, value, assigned.Name, assigned.Type))
}

func getImplicitDefault(columnType sql.Type) any {
	if types.IsJSON(columnType) {
		return types.JSONDocument{}
	}
	return columnType.Zero()
}

// missingDefault is an error in strict mode, and otherwise the embedded zero value.
type missingDefault struct {
	sql.Expression
	columnName string
}

func (missing missingDefault) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	const format = "Field '%s' doesn't have a default value"
	if sql.LoadSqlMode(ctx).Strict() && ctx.Session.(scalar.WritingSession).IsWritingWithoutIgnore() {
		return nil, sqlerror.NoDefault.New(format, missing.columnName)
	}
	ctx.Warn(int(sqlerror.NoDefault), format, missing.columnName)
	return missing.Expression.Eval(ctx, row)
}

func applyAssignments(ctx *sql.Context, assignments []assignment, row sql.Row) (err error) {
	for index := 0; index < len(assignments) && err == nil; index++ {
		current := &assignments[index]
		if row[current.slot], err = current.value.Eval(ctx, row); err == nil && row[current.slot] == nil && current.notNullColumn != nil {
			row[current.slot], err = current.replaceNull(ctx)
		}
	}
	return err
}

// replaceNull returns the value that a NOT NULL column stores for NULL, which later assignments also read.
func (current *assignment) replaceNull(ctx *sql.Context) (any, error) {
	err := sql.ErrInsertIntoNonNullableProvidedNull.New(current.notNullColumn.Name)
	if (current.isStrict || sql.LoadSqlMode(ctx).Strict()) && ctx.Session.(scalar.WritingSession).IsWritingWithoutIgnore() {
		return nil, err
	}
	ctx.Warn(sql.CastSQLError(err).Num, "%v", err)
	return getImplicitDefault(current.notNullColumn.Type), nil
}

// findAssignedColumn returns the table of a column that is assigned, and its index there.
func (names tableNames) findAssignedColumn(name *ast.ColName) (*source, int) {
	assigned := selectUnambiguous(names.findCandidates(name), name, selectClause)
	for _, table := range names.tables {
		if index := slices.Index(table.columns, assigned); index >= 0 {
			return table, index
		}
	}
	panic(bindError{sqlerror.UnknownColumn.New("Unknown column '%s' in '%s'", formatName(name), selectClause)})
}

func (changed *target) addAssignment(index int, bound assignment, syntax ast.Expr) {
	changed.assigned.Indexes, changed.assignments = append(changed.assigned.Indexes, index), append(changed.assignments, bound)
	if !isIncrement(bound, syntax) {
		changed.assigned.OverwrittenIndexes = append(changed.assigned.OverwrittenIndexes, index)
	}
}

func (binder *binder) bindWrittenTables(with *ast.With, tables ast.TableExprs) scope {
	names := scope{commonTable: defineCommonTables(nil, nil, with), block: &block{}, clause: fromClause}
	names.tableNames = binder.bindTables(names, &names.block.from, tables)
	return names
}

// bindMatches returns the query for the rows that an UPDATE or a DELETE matches.
func (binder *binder) bindMatches(names scope, targets []*target, clauses *ast.Select) *boundQuery {
	if len(names.tables) > 1 && (len(clauses.OrderBy) > 0 || clauses.Limit != nil) || clauses.Limit != nil && clauses.Limit.Offset != nil {
		checkError(sqlerror.WrongUsage.New("A write can have no OFFSET, and one with several tables no ORDER BY or LIMIT"))
	}
	matches := binder.bindBlock(names, clauses)
	if names.block.isGrouped() || len(names.block.windows) > 0 {
		checkError(sqlerror.AggregateMisused.New("Invalid use of group function"))
	}
	var needed sql.ColSet
	for _, changed := range targets {
		if changed.table.IsPast() {
			checkError(sqlerror.NotUpdatable.New("The table '%s' with AS OF is not updatable", changed.name))
		}
		if len(names.tables) == 1 {
			binder.omitReadPrivilege(changed)
		}
		changed.storedRow = binder.addColumn(sql.Column{}).slot
		names.block.from.addStoredRow(changed.source)
		needed.UnionWith(sql.NewColSet(changed.storedRow, changed.columns[0].slot))
		for _, current := range changed.assignments {
			needed.UnionWith(findSlots(current.value))
		}
		for _, check := range changed.checks {
			needed.UnionWith(findSlots(check.condition))
		}
	}
	if binder.replay != nil {
		binder.completeReplay(names.block)
		needed.UnionWith(binder.replay.targetSlots)
	} else if len(targets) == 1 {
		if targets[0].watcher = binder.watchMatches(names, targets[0]); targets[0].watcher != nil {
			needed.UnionWith(targets[0].watcher.keys.getSlots())
		}
	}
	needed.ForEach(func(current slot) { matches.outputs = append(matches.outputs, &column{slot: current}) })
	return matches
}

func (group *joinGroup) addStoredRow(table *source) {
	for _, member := range group.sources {
		if member.slots.Contains(table.columns[0].slot) {
			if member.slots = member.slots.Union(sql.NewColSet(table.storedRow)); member.group != nil {
				member.group.addStoredRow(table)
			}
		}
	}
}

// update is an UPDATE.
type update struct {
	targets []*target
	isJoin  bool
}

func (binder *binder) bindUpdate(syntax *ast.Update) (*boundQuery, *update) {
	names := binder.bindWrittenTables(syntax.With, syntax.TableExprs)
	bound := &update{isJoin: len(names.tables) > 1}
	// rereadSlots are the columns that an assignment reads after an earlier one has set them.
	var assignedSlots, rereadSlots sql.ColSet
	for _, current := range syntax.Exprs {
		table, columnIndex := names.findAssignedColumn(current.Name)
		index := slices.IndexFunc(bound.targets, func(changed *target) bool { return changed.source == table })
		if index < 0 {
			index, bound.targets = len(bound.targets), append(bound.targets, newTarget(table, sql.PrivilegeType_Update))
			binder.bindChecks(bound.targets[index])
		}
		binder.replay.setTarget(table)
		volatileCount := binder.volatileCount + binder.clockCount
		added := binder.bindAssignment(names.enterClause(setClause), bound.targets[index], columnIndex, current.Expr)
		added.cascadedSubqueries, added.isVolatile = listCascadedSubqueries(added.value), binder.volatileCount+binder.clockCount > volatileCount
		if rereadSlots.UnionWith(findSlots(added.value).Intersection(assignedSlots)); bound.isJoin && !rereadSlots.Empty() {
			// MySQL's join order decides whether it reads the old or the new value.
			checkError(sqlerror.NewNotSupported("the assignment to %s in an UPDATE of a join, which reads a column that an earlier one sets; move it before that one, and repeat that expression if it needs the new value", formatName(current.Name)))
		}
		bound.targets[index].addAssignment(columnIndex, added, current.Expr)
		assignedSlots.Add(added.slot)
	}
	for _, changed := range bound.targets {
		binder.bindZoneChecks(changed, func(index int) bool { return slices.Contains(changed.assigned.Indexes, index) })
	}
	binder.replay.finishAssignments()
	matches := binder.bindMatches(names, bound.targets, &ast.Select{Where: syntax.Where, OrderBy: syntax.OrderBy, Limit: syntax.Limit})
	if !rereadSlots.Empty() && binder.hasJoinableSubquery && binder.replay == nil && len(syntax.OrderBy) == 0 && syntax.Limit == nil && !matchesOneRow(names.block, bound.targets[0].source) {
		// MySQL runs this as an UPDATE of a join, whose plan decides whether it reads the old or the new value.
		checkError(sqlerror.NewNotSupported("an UPDATE with IN or EXISTS whose assignment reads a column that an earlier one sets; add ORDER BY to read the new value, or move it before that one to read the old"))
	}
	return matches, bound
}

func (binder *binder) recordJoinableSubquery(isJoinable bool) {
	if isJoinable && binder.subqueryDepth == 0 && binder.derivedTableDepth == 0 {
		binder.hasJoinableSubquery = true
	}
}

func (update *update) getFirstTarget() *target { return update.targets[0] }

// changeRows lets an assignment see the earlier ones to its own table. A row that joins several others is updated once.
func (update *update) changeRows(ctx *sql.Context, input operator, row sql.Row) (types.OkResult, error) {
	type targetRow struct {
		changed *target
		key     string
	}
	var counts plan.UpdateInfo
	assigned, matchedRows := make(sql.Row, len(row)), map[targetRow]bool{}
	err := input.produceRows(ctx, row, func() error {
		for _, changed := range update.targets {
			stored, exists := row[changed.storedRow].(*sqltable.StoredRow)
			if !exists || update.isJoin && matchedRows[targetRow{changed, stored.GetKey()}] {
				continue
			}
			if copy(assigned, row); update.isJoin {
				matchedRows[targetRow{changed, stored.GetKey()}] = true
			}
			values, err := changed.assignColumns(ctx, assigned, changed.watcher != nil)
			if err != nil {
				return err
			}
			if err := changed.watcher.recordRow(ctx, row, values); err != nil {
				return err
			}
			isChanged, err := changed.table.UpdateRow(ctx, stored, changed.getValues(assigned), changed.assigned, changed.makeRowCheck(assigned))
			if counts.Matched++; err != nil {
				return err
			} else if isChanged {
				counts.Updated++
			} else {
				changed.watcher.skipLastRow()
			}
		}
		return ctx.Err()
	})
	return update.targets[0].table.MakeUpdateResult(ctx, counts), err
}

// deletion is the targets of a DELETE.
type deletion []*target

func (binder *binder) bindDelete(syntax *ast.Delete) (*boundQuery, deletion) {
	var targets deletion
	names := binder.bindWrittenTables(syntax.With, syntax.TableExprs)
	for _, name := range syntax.Targets {
		named, _ := partitionSlice(names.tables, func(table *source) bool { return table.hasName(name) })
		if len(named) != 1 {
			checkError(sqlerror.UnknownTable.New("Unknown or ambiguous table '%s' in MULTI DELETE", name.Name))
		}
		targets = append(targets, newTarget(named[0], sql.PrivilegeType_Delete))
	}
	if len(targets) == 0 {
		targets = deletion{newTarget(names.tables[0], sql.PrivilegeType_Delete)}
	}
	binder.replay.setTarget(targets[0].source)
	matches := binder.bindMatches(names, targets, &ast.Select{Where: syntax.Where, OrderBy: syntax.OrderBy, Limit: syntax.Limit})
	targets[0].limit = newDeletionLimit(names.block, targets[0].source)
	return matches, targets
}

func (targets deletion) getFirstTarget() *target { return targets[0] }

func (targets deletion) changeRows(ctx *sql.Context, input operator, row sql.Row) (result types.OkResult, err error) {
	err = targets[0].limit.produceRows(ctx, input, row, &result.RowsAffected, func() error {
		for _, changed := range targets {
			if stored, exists := row[changed.storedRow].(*sqltable.StoredRow); exists {
				isDeleted, err := changed.table.DeleteRow(ctx, stored)
				if isDeleted {
					result.RowsAffected++
					err = changed.watcher.recordRow(ctx, row, nil)
				}
				if err != nil {
					return err
				}
			}
		}
		return ctx.Err()
	})
	return result, err
}
