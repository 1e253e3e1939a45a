package accesspath

import "github.com/dolthub/go-mysql-server/sql"

// RangeHint holds a predicate on one column that the query applies later. It filters no row, and restricts
// only a key in which equal values have one encoding, so a path has all rows with a matching value or an equal one.
type RangeHint struct{ sql.Expression }

// Eval implements sql.Expression.
func (RangeHint) Eval(*sql.Context, sql.Row) (any, error) { return true, nil }

func (hint RangeHint) String() string { return "range of " + hint.Expression.String() }
