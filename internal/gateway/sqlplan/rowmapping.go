package sqlplan

import (
	"github.com/dolthub/go-mysql-server/sql"
)

// rowMapper returns the replacement of row, or nil to omit it.
type rowMapper func(ctx *sql.Context, row sql.Row) (sql.Row, error)

// mappingNode applies mapRow to the rows of its only child, the embedded node.
type mappingNode struct {
	sql.Node
	columns sql.Schema
	mapRow  rowMapper
}

func (node *mappingNode) Schema(*sql.Context) sql.Schema { return node.columns }

func (node *mappingNode) Children() []sql.Node { return []sql.Node{node.Node} }

func (node *mappingNode) WithChildren(_ *sql.Context, children ...sql.Node) (sql.Node, error) {
	return &mappingNode{children[0], node.columns, node.mapRow}, nil
}

type mappedRows struct {
	sql.RowIter
	mapRow rowMapper
}

func (rows mappedRows) Next(ctx *sql.Context) (row sql.Row, err error) {
	for row == nil && err == nil {
		if row, err = rows.RowIter.Next(ctx); err == nil {
			row, err = rows.mapRow(ctx, row)
		}
	}
	return row, err
}
