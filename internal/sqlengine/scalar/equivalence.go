package scalar

import (
	"reflect"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// IsSameExpression reports whether two expressions over one table have the same value for every row. Sessions
// with different collations may have bound them, so the collation of the result itself may differ. left belongs to a table definition.
func IsSameExpression(ctx *sql.Context, left, right sql.Expression) bool {
	return isSameTree(ctx, left, right) && !transform.InspectExpr(ctx, right, readsRoundingPadding) && !readsLongNumberValidity(right)
}

// readsLongNumberValidity reports whether the value of root may depend on a statement's JSON_VALID of text,
// which is 1 for a number of over 17 digits, and 0 in a table definition.
func readsLongNumberValidity(root sql.Expression) bool {
	if bound, isCall := root.(*call); isCall && bound.name == "json_valid" && !bound.operands[0].isInTable && bound.operands[0].kind != kindJSON {
		return true
	} else if isCall && bound.isGuardedExtraction() {
		return false
	}
	return slices.ContainsFunc(root.Children(), readsLongNumberValidity)
}

// isGuardedExtraction reports whether bound is IF(JSON_VALID(column), an element of column, NULL), or such a CASE. Neither branch returns such a number.
func (bound *call) isGuardedExtraction() bool {
	if bound.name != "if" && bound.name != "case" || len(bound.operands) != 3 {
		return false
	}
	guard, element, fallback := bound.operands[0], bound.operands[1], bound.operands[2]
	if bound.name == "case" {
		fallback, guard, element = guard, element, fallback
	}
	if element.isCallOf("json_unquote") {
		element = element.source.(*call).operands[0]
	}
	if fallback.kind != kindNull || !guard.isCallOf("json_valid") || !element.isCallOf("json_extract") && !element.isCallOf("json_value") {
		return false
	}
	checked, isField := guard.source.Children()[0].(*expression.GetField)
	arguments := element.source.Children()
	return isField && isSameNode(nil, checked, arguments[0]) && !slices.ContainsFunc(arguments, readsLongNumberValidity)
}

func isSameTree(ctx *sql.Context, left, right sql.Expression) bool {
	return isSameNode(ctx, left, right) && slices.EqualFunc(left.Children(), right.Children(), func(leftChild, rightChild sql.Expression) bool {
		if _, isCall := left.(*call); isCall {
			// isSameOperation has compared the collations.
			leftChild, rightChild = removeIntroducer(leftChild), removeIntroducer(rightChild)
		}
		return isSameTree(ctx, leftChild, rightChild)
	})
}

// removeIntroducer returns the literal of _utf8mb4'text', as MySQL's dump writes every string, if that has the same characters.
func removeIntroducer(source sql.Expression) sql.Expression {
	if bound, isCall := source.(*call); isCall && bound.name == "introducer" && bound.operands[0].kind == kindText &&
		bound.result.collation.CharacterSet() == sql.CharacterSet_utf8mb4 && bound.operands[0].collation.CharacterSet() == sql.CharacterSet_utf8mb4 {
		return bound.operands[0].source
	}
	return source
}

// readsRoundingPadding reports whether node is a quotient whose digits may depend on the trailing zeros that ROUND and
// TRUNCATE add only in a table definition.
func readsRoundingPadding(ctx *sql.Context, node sql.Expression) bool {
	bound, isCall := node.(*call)
	return isCall && bound.result.kind == kindDecimal && bound.name == "/" && transform.InspectExpr(ctx, node, func(ctx *sql.Context, descendant sql.Expression) bool {
		rounding, isCall := descendant.(*call)
		return isCall && rounding.roundsBeyondScale(ctx)
	})
}

func isSameNode(ctx *sql.Context, left, right sql.Expression) bool {
	switch node := left.(type) {
	case *call:
		other, isCall := right.(*call)
		return isCall && node.isSameOperation(other) && !other.dropsQuotientDigits(ctx) &&
			(!other.isStatementRegexp() || other.operands[1].isConstant && !other.hasDialectPattern(ctx))
	case *comparison:
		other, isComparison := right.(*comparison)
		return isComparison && node.operator == other.operator && slices.Equal(node.rules, other.rules) &&
			!slices.ContainsFunc(other.operands, func(described operand) bool {
				return described.differsInDefinition() || described.hasUnappliedOffset() || described.dependsOnZone() && hasTemporalOperand(other.operands)
			})
	case *expression.GetField:
		other, isField := right.(*expression.GetField)
		return isField && node.Name() == other.Name()
	case constant:
		if _, isConstant := right.(constant); !isConstant || left.String() != right.String() {
			return false
		}
		first, second := describeOperand(ctx, left), describeOperand(ctx, right)
		return first.kind == second.kind && (first.collation.CharacterSet() == second.collation.CharacterSet() || IsPrintableASCII(left.String()))
	}
	return reflect.TypeOf(left) == reflect.TypeOf(right) && (len(left.Children()) > 0 || left.String() == right.String())
}

// isSameOperation compares everything that an evaluation reads, except the values of the operands.
func (bound *call) isSameOperation(other *call) bool {
	isDate := func(name string) bool { return name == "date" || name == "cast to date" }
	isSameFunction := bound.name == other.name && strings.EqualFold(bound.formatSyntax(), other.formatSyntax()) || isDate(bound.name) && isDate(other.name)
	if !isSameFunction || !slices.Equal(bound.classes, other.classes) || len(bound.operands) != len(other.operands) ||
		bound.result.kind != other.result.kind || bound.result.scale != other.result.scale ||
		bound.result.collation.CharacterSet() != other.result.collation.CharacterSet() {
		return false
	}
	isTemporal := other.result.kind.isTemporal() || hasTemporalOperand(other.operands) || calendarFunctions[other.name] != nil || other.name == "interval" ||
		slices.Contains(other.classes, classDatetime) || slices.Contains(other.classes, classTime)
	if bound.result.zone != other.result.zone || len(other.operands) > 0 && bound.operands[0].zone != other.operands[0].zone &&
		(other.name == "from_unixtime" || isTemporal && slices.ContainsFunc(other.operands, operand.dependsOnZone)) {
		return false
	}
	// These pass a string on without comparing it.
	ignoresCollation := strings.HasPrefix(bound.name, "cast to ") || slices.Contains([]string{"if", "case", "coalesce", "ifnull"}, bound.name)
	// Coercibility matters only where the collations of several operands are merged.
	mergesCollations := numericFunctions[bound.name] == nil && len(bound.listOperands(classAny)) > 1
	for index := range bound.operands {
		switch class := bound.classes[index]; {
		case other.convertsDecimalToJSON(index), other.operands[index].differsInDefinition() && numericFunctions[bound.name] == nil:
			return false
		case class == classText || bound.name == "greatest" || bound.name == "least" || bound.name == "field":
			if bound.shared.collation != other.shared.collation {
				return false
			}
		case class == classAny && !ignoresCollation:
			if first, second := &bound.operands[index], &other.operands[index]; first.collation != second.collation || mergesCollations && first.coercibility != second.coercibility {
				return false
			}
		}
	}
	return true
}

// formatSyntax returns the parts of a call that are no operands, such as the length in a CAST or the unit of an INTERVAL.
func (bound *call) formatSyntax() string {
	if bound.function.format == nil {
		return ""
	}
	return bound.function.format(make([]string, len(bound.operands)))
}

func hasTemporalOperand(operands []operand) bool {
	return slices.ContainsFunc(operands, func(described operand) bool { return described.kind.isTemporal() })
}
