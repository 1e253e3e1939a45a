package scalar

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/platform/concurrency"
)

// minAnnouncedSleepSeconds is the latency from which admission control takes a statement for a sign of overload.
const minAnnouncedSleepSeconds = 0.25

// announcedSleep is the engine's SLEEP, and calls concurrency.BeginWait for a long duration.
type announcedSleep struct{ *function.Sleep }

func newAnnouncedSleep(ctx *sql.Context, seconds sql.Expression) sql.Expression {
	return announcedSleep{function.NewSleep(ctx, seconds).(*function.Sleep)}
}

// Eval implements sql.Expression.
func (sleep announcedSleep) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	seconds, err := sleep.Child.Eval(ctx, row)
	if err == nil {
		seconds, _, err = types.Float64.Convert(ctx, seconds)
	}
	if err != nil || seconds == nil {
		return nil, err
	}
	if seconds.(float64) >= minAnnouncedSleepSeconds {
		defer concurrency.BeginWait(ctx)()
	}
	return function.NewSleep(ctx, expression.NewLiteral(seconds, types.Float64)).Eval(ctx, row)
}
