package query

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
)

// setOperation is a chain of UNION, INTERSECT and EXCEPT, which is evaluated from left to right.
type setOperation struct {
	operands []setOperand
	// keys are the columns of the result.
	keys []sortKey
}

type setOperand struct {
	*boundQuery
	// kind is how the operand is combined with the result of the preceding ones.
	kind       string
	isDistinct bool
	// conversions write the result's columns.
	conversions []*item
}

// listOperands returns the operands of a left-deep tree, and the operator before each.
func listOperands(syntax *ast.SetOp) (queries []ast.SelectStatement, operators []string) {
	for {
		queries, operators = append(queries, syntax.Right), append(operators, syntax.Type)
		left, isOperation := syntax.Left.(*ast.SetOp)
		if !isOperation || left.With != nil || left.Limit != nil || len(left.OrderBy) > 0 {
			break
		}
		syntax = left
	}
	queries, operators = append(queries, syntax.Left), append(operators, ast.UnionAllStr)
	slices.Reverse(queries)
	slices.Reverse(operators)
	return queries, operators
}

func (binder *binder) bindSetOperation(names scope, syntax *ast.SetOp) *boundQuery {
	queries, operators := listOperands(syntax)
	return binder.bindOperands(names, queries, operators)
}

// bindValues binds VALUES ROW(...), ... as a UNION ALL.
func (binder *binder) bindValues(names scope, syntax *ast.ValuesStatement) *boundQuery {
	var queries []ast.SelectStatement
	for _, values := range syntax.Rows {
		query := &ast.Select{}
		for index, value := range values {
			query.SelectExprs = append(query.SelectExprs, &ast.AliasedExpr{Expr: value, As: ast.NewColIdent(fmt.Sprint("column_", index))})
		}
		queries = append(queries, query)
	}
	return binder.bindOperands(names, queries, slices.Repeat([]string{ast.UnionAllStr}, len(queries)))
}

func (binder *binder) bindOperand(names scope, query ast.SelectStatement, operator string) setOperand {
	kind, modifier, _ := strings.Cut(operator, " ")
	return setOperand{boundQuery: binder.bindNestedQuery(names.parent, names.commonTable, query), kind: kind, isDistinct: modifier != "all"}
}

func (binder *binder) bindOperands(names scope, queries []ast.SelectStatement, operators []string) *boundQuery {
	return binder.trackReferences(func() *boundQuery {
		operation := &setOperation{}
		for index, query := range queries {
			operation.operands = append(operation.operands, binder.bindOperand(names, query, operators[index]))
			operation.operands[index].checkColumnCount(len(operation.operands[0].outputs))
		}
		binder.typeOperandParameters(operation, queries[len(queries)-1])
		bound := &boundQuery{body: operation}
		for index, first := range operation.operands[0].outputs {
			description := sql.Column{Name: first.Name}
			var fields []sql.Expression
			for _, operand := range operation.operands {
				fields, description.Nullable = append(fields, operand.outputs[index].makeField()), description.Nullable || operand.outputs[index].Nullable
			}
			description.Type = requireValue(scalar.FindCommonType(binder.ctx, fields...))
			operation.checkYearWidth(index)
			bound.outputs = append(bound.outputs, binder.addColumn(description))
			binder.recordIntegerRange(bound.outputs[index], fields...)
			if types.IsDecimal(description.Type) && slices.ContainsFunc(fields, binder.isQuotient) {
				binder.quotients.Add(bound.outputs[index].slot)
			}
			if typed, _ := partitionSlice(fields, func(field sql.Expression) bool { return field.Type(binder.ctx) != types.Null }); len(typed) == 1 && isEnumerated(typed[0].Type(binder.ctx)) {
				binder.unorderedSlots.Add(bound.outputs[index].slot)
			}
			if !binder.isResultNullable(operation.operands, index) {
				binder.notNullSlots.Add(bound.outputs[index].slot)
			}
			operation.keys = append(operation.keys, makeSortKey(binder.ctx, bound.outputs[index].makeField(), ""))
		}
		for index := range operation.operands {
			binder.bindConversions(&operation.operands[index], bound.outputs)
		}
		return bound
	})
}

func (operand *setOperand) checkColumnCount(expectedCount int) {
	if len(operand.outputs) != expectedCount || expectedCount == 0 {
		checkError(sqlerror.WrongColumnCount.New("The used SELECT statements have a different number of columns"))
	}
}

func (binder *binder) bindConversions(operand *setOperand, results []*column) {
	for index, result := range results {
		// How many digits MySQL prints depends on the expression.
		_, isString := result.Type.(sql.StringType)
		if output := operand.outputs[index]; isString && (types.IsDecimal(output.Type) || output.Type.Type() == sqltypes.Float32) {
			checkError(sqlerror.NewNotSupported("a set operation that turns the %s value %s into a string; CAST it to CHAR", output.Type, output.Name))
		}
		if output := operand.outputs[index]; output.Type.Type() == sqltypes.Time && types.IsTime(result.Type) {
			checkError(sqlerror.NewNotSupported("a set operation that turns the TIME value %s into a date; CAST it to DATETIME", output.Name))
		}
		if output := operand.outputs[index]; operand.findSetOperation() != nil && !scalar.HaveSameEquality(output.Type, result.Type) {
			// MySQL runs the nested operation in the types of the enclosing one.
			checkError(sqlerror.NewNotSupported("a set operation that turns the %s column %s of a nested one into %s; CAST the operands to one type", output.Type, output.Name, result.Type))
		}
		if body, isBlock := operand.body.(*block); isBlock && body.items[index].value == nil && operand.outputs[index].Type == types.Null && (types.IsTime(result.Type) || result.Type.Type() == sqltypes.Time) {
			// MySQL stores that column as a string.
			checkError(sqlerror.NewNotSupported("a set operation that turns the derived table's column of NULLs %s into %s; CAST the NULL", operand.outputs[index].Name, result.Type))
		}
		value := binder.convertOutput(operand.boundQuery, index, binder.findReturnedValue(operand.boundQuery, index), func(source sql.Expression) sql.Expression {
			if !types.IsTimestampType(result.Type) {
				source = scalar.NewLocalTime(binder.ctx, source)
			} else if sourceType := source.Type(binder.ctx); scalar.GetTimeZone(binder.ctx) != nil && !types.IsTimestampType(sourceType) && sourceType != types.Null {
				checkError(sqlerror.NewNotSupported("a recursion that computes the TIMESTAMP %s outside UTC; CAST its first value to DATETIME", result.Name))
			}
			return scalar.NewConversion(binder.ctx, source, result.Type)
		})
		operand.conversions = append(operand.conversions, &item{value: value, output: result})
	}
}

func (operand *setOperand) makePlan(planner *planner, isRepeated bool) operator {
	input := operand.body.makePlan(planner, request{needed: getSlots(operand.outputs), isRepeated: isRepeated})
	return &projection{input.operator, operand.conversions}
}

func (operation *setOperation) makePlan(planner *planner, consumer request) subplan {
	var inputs concatenation
	for index, operand := range operation.operands {
		next := operand.makePlan(planner, consumer.isRepeated)
		if operand.kind == ast.UnionStr {
			inputs = append(inputs, next)
		}
		// One of several consecutive operators removes the duplicates for all.
		following := operation.operands[min(index+1, len(operation.operands)-1)]
		if operand.isDistinct && (operand.kind != ast.UnionStr || following.boundQuery == operand.boundQuery || !following.isDistinct) {
			inputs = concatenation{planner.measureOperator(&distinct{input: inputs, keys: operation.keys})}
		}
		if operand.kind != ast.UnionStr {
			inputs = concatenation{planner.measureOperator(&matching{inputs, next, operation.keys, operand.kind == ast.IntersectStr,
				planner.makeNullCheck(operation.operands[:index+1], operation.keys)})}
		}
	}
	return subplan{operator: inputs}
}

// concatenation is UNION ALL.
type concatenation []operator

func (inputs concatenation) produceRows(ctx *sql.Context, row sql.Row, emit func() error) (err error) {
	for index := 0; index < len(inputs) && err == nil; index++ {
		err = inputs[index].produceRows(ctx, row, emit)
	}
	return err
}

func (inputs concatenation) describePlan(*sql.Context) (string, []operator) {
	if len(inputs) == 1 {
		return "", inputs
	}
	return "UnionAll", inputs
}

// matching is INTERSECT ALL if keepsMatches is set, and otherwise EXCEPT ALL.
type matching struct {
	left, right  operator
	keys         []sortKey
	keepsMatches bool
	nullCheck    nullCheck
}

func (matching *matching) produceRows(ctx *sql.Context, row sql.Row, emit func() error) error {
	var unmatched keySet
	defer unmatched.memory.ReleaseAll(ctx)
	check := matching.nullCheck
	defer check.rightRows.memory.ReleaseAll(ctx)
	defer check.rightRowsWithNull.memory.ReleaseAll(ctx)
	err := matching.right.produceRows(ctx, row, func() error {
		_, err := unmatched.addCount(ctx, matching.keys, row, 1)
		return cmp.Or(err, check.addRightRow(ctx, row), matching.checkZeroSigns(row))
	})
	if err != nil {
		return err
	}
	return matching.left.produceRows(ctx, row, func() error {
		if err := cmp.Or(check.checkLeftRow(ctx, row), matching.checkZeroSigns(row)); err != nil {
			return err
		}
		if count, err := unmatched.addCount(ctx, matching.keys, row, -1); count > 0 != matching.keepsMatches || err != nil {
			return err
		}
		return emit()
	})
}

// checkZeroSigns rejects -0, which MySQL hashes in another way than the equal 0.
func (matching *matching) checkZeroSigns(row sql.Row) error {
	for _, key := range matching.keys {
		if number, isDouble := row[getFieldSlot(key.value)].(float64); isDouble && number == 0 && math.Signbit(number) {
			return sqlerror.NewNotSupported("the DOUBLE -0 in the column %s of EXCEPT or INTERSECT; add 0 to it", key.value)
		}
	}
	return nil
}

func (matching *matching) describePlan(*sql.Context) (string, []operator) {
	if matching.keepsMatches {
		return "IntersectAll", []operator{matching.left, matching.right}
	}
	return "ExceptAll", []operator{matching.left, matching.right}
}
