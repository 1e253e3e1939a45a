package sqlplan

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"rangefill/internal/sqlnumeric"
)

// CheckOverflows applies sqlnumeric.CheckOverflow before the analyzer can evaluate a constant.
func CheckOverflows(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	sourceIdentity := transform.SameTree
	switch node := root.(type) {
	case *plan.DescribeQuery:
		query, identity, err := CheckOverflows(ctx, node.Query())
		return node.WithQuery(query), identity, err
	case *plan.InsertInto:
		source, identity, err := CheckOverflows(ctx, node.Source)
		if err != nil {
			return nil, identity, err
		}
		root, sourceIdentity = node.WithSource(source), identity
	}
	root, identity, err := transform.NodeExprsWithOpaque(ctx, root, func(ctx *sql.Context, current sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if subquery, isSubquery := current.(*plan.Subquery); isSubquery {
			query, identity, err := CheckOverflows(ctx, subquery.Query)
			return subquery.WithQuery(query), identity, err
		}
		return sqlnumeric.CheckOverflow(ctx, current)
	})
	return root, identity && sourceIdentity, err
}
