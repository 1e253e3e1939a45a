package query

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// commonTable is a common table expression. Each reference binds its query again.
type commonTable struct {
	syntax *ast.CommonTableExpr
	// previous and parent are the names that the definition sees.
	previous       *commonTable
	parent         *scope
	mayBeRecursive bool
	referenceCount int
	result         sharedRows
	// recursion is not nil for the definition that a recursive operand sees.
	recursion *recursion
}

func defineCommonTables(parent *scope, visible *commonTable, with *ast.With) *commonTable {
	if with == nil {
		return visible
	}
	for index, syntax := range with.Ctes {
		if slices.ContainsFunc(with.Ctes[:index], func(other *ast.CommonTableExpr) bool { return strings.EqualFold(other.As.String(), syntax.As.String()) }) {
			checkError(sqlerror.DuplicateAlias.New("Not unique table/alias: '%s'", syntax.As))
		}
		visible = &commonTable{syntax: syntax, previous: visible, parent: parent, mayBeRecursive: with.Recursive}
	}
	return visible
}

func (definition *commonTable) hasName(name ast.TableName) bool {
	return name.DbQualifier.IsEmpty() && strings.EqualFold(definition.syntax.As.String(), name.Name.String())
}

// findDefinition searches definition, which may be nil, and those before it.
func (definition *commonTable) findDefinition(name ast.TableName) *commonTable {
	for definition != nil && !definition.hasName(name) {
		definition = definition.previous
	}
	return definition
}

func (definition *commonTable) isNamedIn(query ast.SelectStatement) bool {
	return sqlparse.ContainsNode(query, func(node ast.SQLNode) bool {
		table, isTable := node.(*ast.AliasedTableExpr)
		if !isTable {
			return false
		}
		name, _ := table.Expr.(ast.TableName)
		return definition.hasName(name)
	})
}

func (binder *binder) bindCommonTable(definition *commonTable, name string) *source {
	if definition.referenceCount++; definition.recursion != nil {
		return binder.bindWorkingTable(definition.recursion, name)
	}
	var bound *boundQuery
	query := definition.syntax.Expr.(*ast.Subquery).Select
	if definition.mayBeRecursive && definition.isNamedIn(query) {
		bound = binder.trackReferences(func() *boundQuery { return binder.bindRecursion(definition, query) })
	} else {
		bound = binder.bindDerivedQuery(definition.parent, definition.previous, query)
	}
	if bound.isVolatile && definition.referenceCount > 1 {
		checkError(sqlerror.NewNotSupported("several references to the common table %s, which calls a function such as RAND", definition.syntax.As))
	}
	if definition.referenceCount > 1 && bound.findMatching() != nil {
		// In MySQL, every reference but the first sees the rows that the operator has removed.
		checkError(sqlerror.NewNotSupported("several references to the common table %s, which is an EXCEPT or an INTERSECT; SELECT from that as a derived table", definition.syntax.As))
	}
	created := binder.addUnroundedColumns(makeDerivedTable(bound, name, definition.syntax.Columns))
	created.commonTable = definition
	return created
}

// recursion is a recursive common table expression, and its operator.
type recursion struct {
	anchor     setOperand
	steps      []setOperand
	isDistinct bool
	// columns are those of the result, under the table's column names.
	columns []*column
	keys    []sortKey
	// workingRows is the slot that holds the rows of the last iteration, as []sql.Row.
	workingRows slot
	// inputs are the operators of the anchor and of the steps.
	inputs concatenation
}

func (binder *binder) bindRecursion(definition *commonTable, query ast.SelectStatement) *boundQuery {
	name := definition.syntax.As.String()
	union, isOperation := query.(*ast.SetOp)
	if !isOperation {
		checkError(sqlerror.WrongRecursion.New("Recursive Common Table Expression '%s' should contain a UNION", name))
	}
	queries, operators := listOperands(union)
	anchorCount := slices.IndexFunc(queries, definition.isNamedIn)
	if anchorCount <= 0 || len(union.OrderBy) > 0 || union.With != nil {
		checkError(sqlerror.NewNotSupported("the recursive table %s, which must start with a non-recursive SELECT and have no ORDER BY or WITH", name))
	}
	names := scope{parent: definition.parent, commonTable: definition.previous, block: &block{}}
	result := binder.trackReferences(func() *boundQuery {
		created := &recursion{anchor: setOperand{boundQuery: binder.bindOperands(names, queries[:anchorCount], operators[:anchorCount])}}
		created.workingRows = binder.addColumn(sql.Column{}).slot
		for _, output := range makeDerivedTable(created.anchor.boundQuery, name, definition.syntax.Columns).columns {
			if types.IsInteger(output.Type) {
				output.Type = output.Type.Promote()
			}
			created.columns = append(created.columns, binder.addColumn(sql.Column{Name: output.Name, Type: output.Type, Nullable: true}))
			created.keys = append(created.keys, makeSortKey(binder.ctx, created.columns[len(created.columns)-1].makeField(), ""))
		}
		binder.bindConversions(&created.anchor, created.columns)
		for position, output := range created.anchor.outputs {
			binder.recordIntegerRange(created.columns[position], output.makeField())
		}
		for index := anchorCount; index < len(queries); index++ {
			stepNames := scope{parent: definition.parent, commonTable: &commonTable{syntax: definition.syntax, previous: definition.previous, recursion: created}}
			step := binder.bindOperand(stepNames, queries[index], operators[index])
			step.checkColumnCount(len(created.columns))
			if stepNames.commonTable.referenceCount != 1 || !created.isLinear(step) {
				checkError(sqlerror.WrongRecursion.New("Each recursive SELECT of '%s' must follow UNION, read that table once, in an inner join, "+
					"and have no aggregate, window, DISTINCT, ORDER BY or LIMIT", name))
			}
			binder.bindConversions(&step, created.columns)
			for position, conversion := range step.conversions {
				declared := created.anchor.outputs[position].makeField()
				if body, isBlock := created.anchor.body.(*setOperation).operands[0].body.(*block); isBlock && anchorCount == 1 {
					declared = cmp.Or(body.items[position].value, body.items[position].output.makeField())
				}
				conversion.value = requireValue(scalar.NewFitCheck(binder.ctx, conversion.value, conversion.output.Name))
				conversion.value = scalar.NewLengthCheck(binder.ctx, conversion.value, declared, conversion.output.Name)
				if bounds := binder.integerRanges[conversion.output.slot]; 0 < bounds.magnitudeBits && bounds.magnitudeBits <= 32 {
					conversion.value = scalar.NewRangeCheck(binder.ctx, conversion.value, bounds.magnitudeBits, conversion.output.Name)
				}
			}
			created.steps, created.isDistinct = append(created.steps, step), created.isDistinct || step.isDistinct
		}
		return &boundQuery{body: created, outputs: created.columns}
	})
	return binder.bindOrderedResult(names, result, nil, union.Limit)
}

func (recursion *recursion) isLinear(step setOperand) bool {
	body, isBlock := step.body.(*block)
	return isBlock && step.kind == ast.UnionStr && body.isSelectProjectJoin() && len(body.order) == 0 && slices.ContainsFunc(body.from.sources, func(member *source) bool {
		table, isWorking := member.rows.(*workingTable)
		return isWorking && table.workingRows == recursion.workingRows
	})
}

func (recursion *recursion) makePlan(planner *planner, consumer request) subplan {
	recursion.inputs = concatenation{recursion.anchor.makePlan(planner, consumer.isRepeated)}
	for _, step := range recursion.steps {
		recursion.inputs = append(recursion.inputs, step.makePlan(planner, true))
	}
	return subplan{operator: recursion}
}

func (recursion *recursion) produceRows(ctx *sql.Context, row sql.Row, emit func() error) error {
	setting, err := ctx.GetSessionVariable(ctx, "cte_max_recursion_depth")
	if err != nil {
		return err
	}
	var seen keySet
	defer seen.memory.ReleaseAll(ctx)
	var added []sql.Row
	live := makeSlotList(getSlots(recursion.columns))
	addRow := func() error {
		saved, err := live.keepRow(ctx, row, &seen.memory, 0)
		if added = append(added, saved); err != nil {
			return err
		}
		return emit()
	}
	if recursion.isDistinct {
		addRow = seen.omitDuplicates(ctx, recursion.keys, row, addRow)
	}
	maxDepth, _ := setting.(int64)
	err = recursion.inputs[0].produceRows(ctx, row, addRow)
	for depth := int64(1); len(added) > 0 && err == nil; depth++ {
		if depth > maxDepth {
			return sqlerror.RecursionTooDeep.New("Recursive query aborted after %d iterations. Try increasing @@cte_max_recursion_depth to a larger value.", depth)
		}
		row[recursion.workingRows], added = added, nil
		err = recursion.inputs[1:].produceRows(ctx, row, addRow)
	}
	return err
}

func (recursion *recursion) describePlan(*sql.Context) (string, []operator) {
	return "Recursion", recursion.inputs
}

// workingTable returns the rows that the last iteration of a recursion has added.
type workingTable struct {
	workingRows slot
	slots       slotList
}

func (binder *binder) bindWorkingTable(recursion *recursion, name string) *source {
	created := &source{name: name, dependencies: sql.NewColSet(recursion.workingRows)}
	for _, result := range recursion.columns {
		created.columns = append(created.columns, binder.addColumn(sql.Column{Name: result.Name, Type: result.Type, Nullable: true, Source: name}))
		binder.recordIntegerRange(created.columns[len(created.columns)-1], result.makeField())
	}
	binder.references.Add(recursion.workingRows)
	created.rows = &workingTable{recursion.workingRows, makeSlotList(getSlots(created.columns))}
	return created
}

func (table *workingTable) produceRows(ctx *sql.Context, row sql.Row, emit func() error) error {
	return table.slots.emitRows(ctx, row, row[table.workingRows].([]sql.Row), emit)
}

func (*workingTable) describePlan(*sql.Context) (string, []operator) { return "WorkingTable", nil }
