package query

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// insertion is an INSERT or a REPLACE. Its query writes each new row to the slots of the target. The
// target's assignments are those of ON DUPLICATE KEY UPDATE.
type insertion struct {
	*target
	// isBuffered is set if query reads the target, so that MySQL stores its rows first.
	isBuffered bool
	options    sqltable.InsertOptions
	// query is nil for VALUES. rows has the assignments for each row of VALUES, or those for any row of query.
	query *boundQuery
	rows  [][]assignment
	// inserted holds the new row while the slots of the target hold its duplicate. It is nil without ON DUPLICATE KEY UPDATE.
	inserted []*column
	// live are the slots that a row needs when it is inserted.
	live sql.ColSet
	// sharesInsertID is set if LAST_INSERT_ID makes it matter that a row is evaluated after the update of an earlier duplicate.
	sharesInsertID bool
}

func (binder *binder) bindInsert(syntax *ast.Insert) (*boundQuery, *insertion) {
	table := binder.bindNamedTable(&ast.AliasedTableExpr{Expr: syntax.Table}, syntax.Table.Name.String())
	names := &scope{commonTable: defineCommonTables(nil, nil, syntax.With), block: &block{}, clause: setClause}
	names.tableNames = names.block.from.addTable(table)
	bound := &insertion{target: newTarget(table, sql.PrivilegeType_Insert), live: table.slots}
	if bound.options.IsReplace = syntax.Action == ast.ReplaceStr; bound.options.IsReplace {
		table.privileges = append(table.privileges, sql.PrivilegeType_Delete)
	}
	var indexes []int
	for _, name := range syntax.Columns {
		_, index := names.findAssignedColumn(sqlparse.NewColumnName(name))
		if slices.Contains(indexes, index) {
			checkError(sqlerror.RepeatedColumn.New("Column '%s' specified twice", name))
		}
		indexes = append(indexes, index)
	}
	for index := 0; len(syntax.Columns) == 0 && index < len(names.columns); index++ {
		indexes = append(indexes, index)
	}
	values := &ast.AliasedValues{}
	switch rows := syntax.Rows.(type) {
	case *ast.AliasedValues:
		values = rows
	case ast.Values:
		values.Values = rows
	case ast.SelectStatement:
		bound.query = binder.bindQuery(nil, names.commonTable, rows)
		if body, isBlock := bound.query.body.(*block); isBlock {
			body.ignoreGaps()
		}
		if bound.isBuffered = containsTable(binder.tables[1:], table); bound.isBuffered {
			// MySQL buffers the rows of a query that reads the target, which rounds their quotients.
			binder.quotients = binder.quotients.Difference(getSlots(bound.query.outputs))
		}
		if body, isBlock := bound.query.body.(*block); isBlock && len(indexes) == len(bound.query.outputs) {
			for position, index := range indexes {
				if types.IsText(names.columns[index].Type) {
					binder.keepValueScale(body, body.items[position], bound.isBuffered)
				}
			}
		}
		values.Values = ast.Values{make(ast.ValTuple, len(bound.query.outputs))}
	default:
		checkError(sqlerror.NewNotSupported("inserting %.80s", ast.String(rows)))
	}
	bound.isSingleRowInsert = bound.query == nil && len(values.Values) == 1
	if binder.bindInsertedRows(names, bound, indexes, values.Values, len(syntax.Columns) == 0); len(syntax.OnDup) > 0 {
		table.privileges = append(table.privileges, sql.PrivilegeType_Update)
		valueCallCount := binder.insertIDWriteCount + binder.insertIDReadCount
		binder.bindDuplicateUpdate(*names, bound, syntax.OnDup, values, indexes)
		bound.sharesInsertID = binder.insertIDWriteCount > 0 && 0 < valueCallCount && valueCallCount < binder.insertIDWriteCount+binder.insertIDReadCount
	}
	binder.omitReadPrivilege(bound.target)
	binder.bindChecks(bound.target)
	binder.bindZoneChecks(bound.target, func(int) bool { return true })
	binder.watchInsertion(bound)
	return &boundQuery{body: bound}, bound
}

// bindInsertedRows is given the indexes of the columns that each row has. allowsEmptyRows permits VALUES ().
func (binder *binder) bindInsertedRows(names *scope, bound *insertion, indexes []int, rows ast.Values, allowsEmptyRows bool) {
	if allowsEmptyRows && len(rows[0]) == 0 {
		indexes = nil
	}
	row := rowBinder{binder: binder, names: names, bound: bound, defaults: make([]sql.Expression, len(bound.columns)), states: make([]columnState, len(bound.columns))}
	for rowIndex, values := range rows {
		if len(values) != len(indexes) {
			checkError(sqlerror.WrongValueCount.New("Column count doesn't match value count at row %d", rowIndex+1))
		}
		tableCount := len(binder.tables)
		bound.rows = append(bound.rows, row.bindRow(indexes, values))
		// In MySQL, such a subquery reads the earlier rows of this statement.
		if rowIndex > 0 && containsTable(binder.tables[tableCount:], bound.source) {
			checkError(sqlerror.NewNotSupported("a subquery on the target table in row %d of VALUES; insert that row with its own statement", rowIndex+1))
		}
	}
}

// containsTable reports whether one of sources reads the stored table of target.
func containsTable(sources []*source, target *source) bool {
	return slices.ContainsFunc(sources, func(read *source) bool {
		return read.table != nil && read.table.GetSchema() == target.table.GetSchema()
	})
}

type columnState int

const (
	columnOmitted columnState = iota
	columnListed
	columnAssigned
)

// rowBinder orders the assignments of an inserted row, so that none reads a slot before it is assigned.
type rowBinder struct {
	binder *binder
	names  *scope
	bound  *insertion
	// defaults and states are indexed by column. defaults is shared by all rows.
	defaults    []sql.Expression
	states      []columnState
	assignments []assignment
}

func (row *rowBinder) bindRow(indexes []int, values ast.ValTuple) []assignment {
	binder, bound := row.binder, row.bound
	binder.chargeNodes(len(bound.columns) - len(indexes))
	row.assignments = make([]assignment, 0, len(bound.columns))
	clear(row.states)
	for _, index := range indexes {
		row.states[index] = columnListed
	}
	for position, index := range indexes {
		switch keyword, isDefault := values[position].(*ast.Default); {
		case isDefault && keyword.ColName == "":
			row.addDefault(index)
		case bound.query == nil:
			row.addValue(index, binder.bindAssignedValue(row.names, bound.target, index, values[position]), binder.references.Intersects(bound.slots))
		case findTemporalParameter(binder.ctx, bound.query, position) != nil:
			row.addValue(index, binder.bindAssignedValue(row.names, bound.target, index, InjectExpression(findTemporalParameter(binder.ctx, bound.query, position))), false)
		default:
			var returned sql.Expression
			if !bound.isBuffered && !types.IsText(bound.columns[index].Type) {
				returned = binder.findReturnedValue(bound.query, position)
			}
			row.addValue(index, binder.convertOutput(bound.query, position, returned, func(source sql.Expression) sql.Expression {
				return binder.bindAssignedValue(row.names, bound.target, index, InjectExpression(source))
			}), false)
		}
	}
	for index := range row.states {
		if row.states[index] == columnOmitted {
			row.addDefault(index)
		}
	}
	return row.assignments
}

// findTemporalParameter returns the select item at position if that is a date or time parameter, whose text depends on the target column.
func findTemporalParameter(ctx *sql.Context, query *boundQuery, position int) *scalar.Parameter {
	if body, isBlock := query.body.(*block); isBlock {
		if parameter, isParameter := body.items[position].value.(*scalar.Parameter); isParameter && (types.IsTime(parameter.Type(ctx)) || types.IsTimespan(parameter.Type(ctx))) {
			return parameter
		}
	}
	return nil
}

// addDefault first adds the defaults of the omitted columns that the default reads.
func (row *rowBinder) addDefault(index int) {
	if row.states[index] = columnListed; row.defaults[index] == nil {
		row.defaults[index] = row.binder.bindAssignedValue(row.names, row.bound.target, index, &ast.Default{})
	}
	row.visitReadColumns(row.defaults[index], func(readIndex int) {
		if row.states[readIndex] == columnOmitted {
			row.addDefault(readIndex)
		}
	})
	row.addValue(index, row.defaults[index], true)
}

func (row *rowBinder) addValue(index int, value sql.Expression, mayReadColumns bool) {
	columns := row.bound.columns
	if mayReadColumns {
		row.visitReadColumns(value, func(readIndex int) {
			if row.states[readIndex] != columnAssigned || columns[readIndex].AutoIncrement {
				checkError(sqlerror.NewNotSupported("reading the column %s in VALUES before it has a value", columns[readIndex].Name))
			}
		})
	}
	added := row.bound.makeAssignment(index, value)
	if columns[index].AutoIncrement {
		added.notNullColumn = nil
	}
	row.assignments, row.states[index] = append(row.assignments, added), columnAssigned
}

func (row *rowBinder) visitReadColumns(value sql.Expression, visit func(index int)) {
	findSlots(value).Intersection(row.bound.slots).ForEach(func(read slot) { visit(int(read - row.bound.columns[0].slot)) })
}

// bindDuplicateUpdate lets the assignments see the target, the alias of VALUES, and the tables of a query without groups.
func (binder *binder) bindDuplicateUpdate(names scope, bound *insertion, syntax ast.OnDup, values *ast.AliasedValues, indexes []int) {
	targetNames := names.tableNames
	for _, original := range bound.columns {
		bound.inserted = append(bound.inserted, binder.addColumn(*original.Column))
	}
	if !values.As.IsEmpty() {
		alias := &boundQuery{}
		for _, index := range indexes {
			alias.outputs = append(alias.outputs, bound.inserted[index])
		}
		table := makeDerivedTable(alias, values.As.String(), values.Columns)
		// A bare name is that of the target's column if both have it.
		names.parent = &scope{block: names.block, clause: setClause, tableNames: tableNames{table.columns, []*source{table}}}
	} else if bound.query != nil {
		if body, isBlock := bound.query.body.(*block); isBlock && !body.isGrouped() {
			names.tableNames = tableNames{slices.Concat(names.columns, body.names.columns), slices.Concat(names.tables, body.names.tables)}
		}
	}
	binder.insertion = bound
	tableCount := len(binder.tables)
	for _, current := range syntax {
		_, index := targetNames.findAssignedColumn(current.Name)
		bound.addAssignment(index, binder.bindAssignment(&names, bound.target, index, current.Expr), current.Expr)
		bound.live = bound.live.Union(findSlots(bound.assignments[len(bound.assignments)-1].value))
	}
	// In MySQL, such a subquery reads the earlier rows of this statement.
	if !bound.isSingleRowInsert && containsTable(binder.tables[tableCount:], bound.source) {
		checkError(sqlerror.NewNotSupported("a subquery on the target table %s in ON DUPLICATE KEY UPDATE with a SELECT or several rows; upsert one row of VALUES per statement", bound.name))
	}
}

// bindInsertedValue binds VALUES(name).
func (binder *binder) bindInsertedValue(name *ast.ColName) sql.Expression {
	bound := binder.insertion
	if bound == nil {
		checkError(sqlerror.NewNotSupported("VALUES(%s) outside ON DUPLICATE KEY UPDATE", formatName(name)))
	}
	_, index := tableNames{bound.getVisibleColumns(), []*source{bound.source}}.findAssignedColumn(name)
	binder.references.Add(bound.inserted[index].slot)
	return bound.inserted[index].makeField()
}

func (insertion *insertion) makePlan(planner *planner, _ request) subplan {
	var input operator = singleRow{}
	if insertion.query != nil {
		input = insertion.query.body.makePlan(planner, request{needed: insertion.live.Union(getSlots(insertion.query.outputs))}).operator
	}
	return subplan{operator: &newRows{input, insertion}}
}

// newRows computes the rows of an insertion.
type newRows struct {
	input     operator
	insertion *insertion
}

func (rows *newRows) produceRows(ctx *sql.Context, row sql.Row, emit func() error) error {
	return rows.input.produceRows(ctx, row, func() (err error) {
		for index := 0; index < len(rows.insertion.rows) && err == nil; index++ {
			if err = applyAssignments(ctx, rows.insertion.rows[index], row); err == nil {
				err = cmp.Or(emit(), ctx.Err())
			}
		}
		return err
	})
}

func (rows *newRows) describePlan(*sql.Context) (string, []operator) {
	return "Insert into " + rows.insertion.name, []operator{rows.input}
}

func (insertion *insertion) getFirstTarget() *target { return insertion.target }

func (insertion *insertion) changeRows(ctx *sql.Context, input operator, row sql.Row) (types.OkResult, error) {
	rowCount := 0
	if insertion.query == nil {
		rowCount = len(insertion.rows)
	}
	inserter, options, values := insertion.table.StartInsert(rowCount), insertion.options, insertion.getValues(row)
	if options.Check, options.AssignedColumns = insertion.makeRowCheck(row), insertion.assigned; insertion.inserted != nil {
		options.UpdateDuplicate = func(ctx *sql.Context, existing sql.Row) (sql.Row, error) {
			if err := insertion.computeVirtualColumns(ctx, row); err != nil {
				return nil, err
			}
			copy(row[insertion.inserted[0].slot:], values)
			copy(values, existing)
			if err := insertion.computeVirtualColumns(ctx, row); err != nil {
				return nil, err
			}
			return values, applyAssignments(ctx, insertion.assignments, row)
		}
	}
	// A query may produce mostly duplicates, which must use up no values.
	if !insertion.isSingleRowInsert && (insertion.query == nil || !inserter.SearchesDuplicates() || options.IsReplace) {
		input = countedRows{input, insertion, inserter}
	}
	var err error
	if insertRow := func() error { return inserter.InsertRow(ctx, values, &options) }; insertion.isSingleRowInsert || insertion.sharesInsertID || !inserter.SearchesDuplicates() {
		err = input.produceRows(ctx, row, insertRow)
	} else {
		err = produceBatches(ctx, input, row, batchConsumer{
			live: makeSlotList(insertion.live), firstSize: maxBatchSize, consumeRow: func(int) error { return insertRow() },
			prepareBatch: func(batch []sql.Row) error {
				// The target has the first slots of the statement.
				rows := make([]sql.Row, len(batch))
				for index, saved := range batch {
					rows[index] = saved[:len(values)]
				}
				return inserter.PrefetchDuplicates(ctx, rows)
			},
		})
	}
	if err != nil {
		return types.OkResult{}, err
	}
	return inserter.GetResult(ctx, insertion.query != nil && insertion.inserted != nil), nil
}
