package query

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/scalar"
)

// maxAnalyzedBranchCount bounds the branches of an OR that appendImpliedConjuncts binds a second time.
const maxAnalyzedBranchCount = 64

// simpleTest is a comparison of stored columns and constants, which has the same result wherever it is evaluated.
type simpleTest struct {
	syntax ast.Expr
	slots  sql.ColSet
	// isColumnEquality is set for an equality of two columns of one type.
	isColumnEquality bool
}

// appendImpliedConjuncts adds what follows from an OR over several tables: each equality of columns that all
// branches have, and for each table the OR of the branches' tests on it. The OR itself must stay a conjunct.
func (binder *binder) appendImpliedConjuncts(conjuncts []*predicate, names *scope, disjunction *ast.OrExpr) []*predicate {
	branches := appendBranches(nil, disjunction)
	if len(branches) > maxAnalyzedBranchCount || names.clause != whereClause && names.clause != onClause {
		return conjuncts
	}
	testsByBranch := make([][]simpleTest, len(branches))
	for index, branch := range branches {
		testsByBranch[index] = binder.appendSimpleTests(nil, names, branch)
	}
	for _, test := range testsByBranch[0] {
		isSame := func(other simpleTest) bool { return other.isColumnEquality && other.slots.Equals(test.slots) }
		if test.isColumnEquality && combineTests(testsByBranch, isSame) != nil {
			conjuncts = binder.appendConjuncts(conjuncts, names, test.syntax)
		}
	}
	for _, table := range names.tables {
		conjuncts = binder.appendConjuncts(conjuncts, names, combineTests(testsByBranch, func(test simpleTest) bool { return test.slots.SubsetOf(table.slots) }))
	}
	return conjuncts
}

func appendBranches(branches []ast.Expr, condition ast.Expr) []ast.Expr {
	if disjunction, isDisjunction := removeParentheses(condition).(*ast.OrExpr); isDisjunction {
		return appendBranches(appendBranches(branches, disjunction.Left), disjunction.Right)
	}
	return append(branches, condition)
}

// appendSimpleTests appends those conjuncts of condition that are a simpleTest.
func (binder *binder) appendSimpleTests(tests []simpleTest, names *scope, condition ast.Expr) []simpleTest {
	var operands ast.ValTuple
	switch node := removeParentheses(condition).(type) {
	case *ast.AndExpr:
		return binder.appendSimpleTests(binder.appendSimpleTests(tests, names, node.Left), names, node.Right)
	case *ast.ComparisonExpr:
		if node.Escape == nil {
			operands = ast.ValTuple{node.Left, node.Right}
		}
	case *ast.RangeCond:
		operands = ast.ValTuple{node.Left, node.From, node.To}
	}
	test := simpleTest{syntax: condition}
	if !names.addStoredSlots(&test.slots, operands) || test.slots.Empty() {
		return tests
	}
	if test.slots.Len() == 2 {
		left, _ := scalar.SplitColumnEquality(binder.bindExpression(names, condition))
		test.isColumnEquality = left != nil
	}
	return append(tests, test)
}

// addStoredSlots reports whether operand consists of constants and columns of stored tables, and adds the latter to slots.
func (names tableNames) addStoredSlots(slots *sql.ColSet, operand ast.Expr) bool {
	switch node := operand.(type) {
	case *ast.SQLVal:
		return true
	case ast.ValTuple:
		return !slices.ContainsFunc(node, func(element ast.Expr) bool { return !names.addStoredSlots(slots, element) })
	case *ast.ColName:
		if candidates := names.findCandidates(node); len(candidates) == 1 {
			slots.Add(candidates[0].slot)
			return slices.ContainsFunc(names.tables, func(table *source) bool { return table.table != nil && table.slots.Contains(candidates[0].slot) })
		}
	}
	return false
}

// combineTests returns the OR of each branch's selected tests, or nil if a branch has none.
func combineTests(testsByBranch [][]simpleTest, isSelected func(simpleTest) bool) (disjunction ast.Expr) {
	for _, tests := range testsByBranch {
		selected, _ := partitionSlice(tests, isSelected)
		if len(selected) == 0 {
			return nil
		}
		branch := selected[0].syntax
		for _, test := range selected[1:] {
			branch = &ast.AndExpr{Left: branch, Right: test.syntax}
		}
		if disjunction != nil {
			branch = &ast.OrExpr{Left: disjunction, Right: branch}
		}
		disjunction = branch
	}
	return disjunction
}
