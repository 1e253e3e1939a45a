package scalar

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// ConnectedSession is a session that may have a client.
type ConnectedSession interface {
	// GetClientHost returns "" if there is no client.
	GetClientHost() string
}

// loginUser is USER(), which unlike CURRENT_USER() has the client's host.
type loginUser struct{ function.User }

func newLoginUser(ctx *sql.Context) sql.Expression {
	return loginUser{function.NewUser(ctx).(function.User)}
}

// Eval implements sql.Expression.
func (user loginUser) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if session, isConnected := ctx.Session.(ConnectedSession); isConnected && session.GetClientHost() != "" {
		return ctx.Client().User + "@" + session.GetClientHost(), nil
	}
	return user.User.Eval(ctx, row)
}

// NewSystemText returns a constant with the type of CURRENT_USER().
func NewSystemText(ctx *sql.Context, text string) sql.Expression {
	return NewConversion(ctx, expression.NewLiteral(text, types.LongText), derivation{sql.Collation_utf8mb3_general_ci, systemCoercibility}.makeType())
}
