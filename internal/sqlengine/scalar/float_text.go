package scalar

import (
	"bytes"
	"math"
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// ExactFloat is a FLOAT that FormatResult prints with all its digits, where MySQL prints 6.
type ExactFloat float32

// String returns a literal whose assignment to a FLOAT column stores number.
func (number ExactFloat) String() string {
	// An assignment rounds to a DOUBLE first, and checks the range of that.
	shortest := parseDouble(strconv.FormatFloat(float64(number), 'e', -1, 32))
	return formatDouble(selectValue(math.Abs(shortest) <= math.MaxFloat32 && ExactFloat(shortest) == number, shortest, float64(number)))
}

// AdaptLiteral returns the syntax of a value for a column. For a FLOAT or a DOUBLE column it adds an exponent
// to a literal that may be too long for a DECIMAL, such as a result of formatDouble with 31 fractional digits.
func AdaptLiteral(tree ast.Expr, columnType sql.Type) ast.Expr {
	if !describeType(columnType).kind.isApproximate() {
		return tree
	}
	switch node := tree.(type) {
	case *ast.UnaryExpr:
		if node.Operator == ast.UMinusStr {
			return &ast.UnaryExpr{Operator: node.Operator, Expr: AdaptLiteral(node.Expr, columnType)}
		}
	case *ast.SQLVal:
		if node.Type == ast.FloatVal && len(node.Val) > maxScale && !bytes.ContainsAny(node.Val, "eE") {
			return ast.NewFloatVal(slices.Concat(node.Val, []byte("e0")))
		}
	}
	return tree
}
