package sqlparse

// TableOptions take the place of a reference's AS OF value, so the user's expression moves to AsOf.Start.

import (
	"cmp"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
)

// annotatePastTable is annotateTable for a reference with AS OF.
func annotatePastTable(table *ast.AliasedTableExpr, options TableOptions) error {
	expression := table.AsOf.Time
	if expression == nil {
		return sqlerror.NewNotSupported("a period after FOR SYSTEM_TIME; use AS OF TIMESTAMP")
	} else if options.IsLocking {
		return sqlerror.NewNotSupported("a locking clause on a table with AS OF")
	}
	options.IsPast = true
	err := options.attachTo(table)
	table.AsOf.Start = expression
	return cmp.Or(err, Walk(func(node ast.SQLNode) (bool, error) {
		if _, isSubquery := node.(*ast.Subquery); isSubquery {
			return false, sqlerror.NewNotSupported("a subquery after AS OF")
		}
		return true, nil
	}, expression))
}

// GetAsOfExpression returns nil for a reference without AS OF.
func GetAsOfExpression(table *ast.AliasedTableExpr) ast.Expr {
	if table.AsOf == nil {
		return nil
	}
	return table.AsOf.Start
}

// SetAsOfTime replaces the expression of AS OF with its value, which is nil while a parameter has none.
func SetAsOfTime(table *ast.AliasedTableExpr, instant *time.Time) error {
	options, err := DecodeTableOptions(string(table.AsOf.Time.(*ast.SQLVal).Val))
	if err != nil {
		return err
	}
	options.IsPast, options.PastTime = instant != nil, instant
	return options.attachTo(table)
}
