package query

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/scalar"
)

// typeStoredParameters applies scalar.TypeStoredParameters to each column of queries, whose results are combined.
func typeStoredParameters(ctx *sql.Context, queries ...*boundQuery) (err error) {
	for index := range queries[0].outputs {
		values := make([]sql.Expression, len(queries))
		for position, query := range queries {
			values[position] = query.outputs[index].makeField()
			if body, isBlock := query.body.(*block); isBlock {
				if parameter, isParameter := body.items[index].value.(*scalar.Parameter); isParameter {
					values[position] = parameter
				}
			}
		}
		err = cmp.Or(err, scalar.TypeStoredParameters(ctx, values...))
		for position, query := range queries {
			query.outputs[index].Type = scalar.GetSelectedType(values[position], values[position].Type(ctx))
		}
	}
	return err
}

// checkStoredBytes reports the result of typeStoredParameters only for a query. In a strict write, MySQL keeps the bytes or fails.
func (binder *binder) checkStoredBytes(err error) {
	if _, isQuery := binder.syntax.(ast.SelectStatement); isQuery {
		checkError(err)
	}
}

// bindDerivedQuery is bindNestedQuery for a derived table or a common table.
func (binder *binder) bindDerivedQuery(parent *scope, visible *commonTable, syntax ast.SelectStatement) *boundQuery {
	binder.derivedTableDepth++
	bound := binder.bindNestedQuery(parent, visible, syntax)
	binder.derivedTableDepth--
	if body, isBlock := bound.body.(*block); isBlock && !isMerged(binder.ctx, body) {
		binder.checkStoredBytes(typeStoredParameters(binder.ctx, bound))
		for _, output := range bound.outputs {
			if scalar.GetColumnType(output.Type) == types.Year {
				output.Type = types.Year
			}
		}
	}
	return bound
}

// typeOperandParameters skips the statement's own UNION ALL, for which MySQL needs no temporary table.
func (binder *binder) typeOperandParameters(operation *setOperation, lastOperand ast.SelectStatement) {
	outermost, _ := binder.syntax.(*ast.SetOp)
	if insert, isInsert := binder.syntax.(*ast.Insert); isInsert {
		outermost, _ = insert.Rows.(*ast.SetOp)
	}
	var queries []*boundQuery
	isNested := outermost == nil || outermost.Right != lastOperand
	isStored := isNested || len(outermost.OrderBy) > 0
	for _, operand := range operation.operands {
		queries, isStored = append(queries, operand.boundQuery), isStored || operand.isDistinct || operand.kind != ast.UnionStr
	}
	if isStored {
		// The outermost operation keeps bytes that are not UTF-8.
		if err := typeStoredParameters(binder.ctx, queries...); isNested {
			binder.checkStoredBytes(err)
		}
	}
}
