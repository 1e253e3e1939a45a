package sqlexec

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/rowexec"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/gateway/sqlparse"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/rpc/pb"
)

// A session caches the plans of prepared statements on one table, within these limits.
const (
	maxCachedPlanCount      = 256
	maxCachedParameterCount = 256
	maxCachedTextBytes      = 8 << 10
)

var (
	parameterNames = func() (names [maxCachedParameterCount]string) {
		for position := range names {
			names[position] = fmt.Sprint("v", position+1)
		}
		return names
	}()
	planReuseCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "rangefill_gateway_plan_reuses_total", Help: "Executions of prepared statements that needed no planning.",
	})
)

// planKey holds what a plan depends on, apart from its table's version and the session variables.
type planKey struct {
	statement *sqlparse.Statement
	database  string
	// signature encodes the parameters' types, and the values of those in LIMIT.
	signature        string
	accountLoadCount uint64
}

type cachedPlan struct {
	node       sql.Node
	schema     *sqltable.Schema
	parameters []*parameter
	// columns is nil until the first execution.
	columns sql.Schema
	// tracker is the model of the iterator that sets ROW_COUNT() and FOUND_ROWS().
	tracker *plan.TrackedRowIter
}

// parameter stands in a cached plan for the literal of the current execution.
type parameter struct {
	*expression.Literal
}

// Children keeps the engine from evaluating the parameter while it plans.
func (*parameter) Children() []sql.Expression {
	return []sql.Expression{expression.NewBindVar("parameter")}
}

func (placeholder *parameter) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return placeholder, nil
}

func (session *Session) makePlanKey(statement *sqlparse.Statement, bindings Bindings) (planKey, bool) {
	if !statement.IsCacheable || bindings == nil || len(bindings) > maxCachedParameterCount || len(statement.Text) > maxCachedTextBytes {
		return planKey{}, false
	}
	signature := make([]byte, 0, 32)
	for _, name := range parameterNames[:len(bindings)] {
		literal, ok := bindings[name].(*expression.Literal)
		if !ok {
			return planKey{}, false
		}
		code := slices.Index(cacheableTypes, literal.Type(nil).Type())
		if code < 0 {
			return planKey{}, false
		}
		if signature = append(signature, byte(code)); slices.Contains(statement.LimitParameters, name) {
			signature = fmt.Appendf(signature, "%#v;", literal.Value())
		}
	}
	return planKey{statement, session.GetCurrentDatabase(), string(signature), session.executor.accounts.loadCount.Load()}, true
}

// cacheableTypes are the parameter types that have no length or scale.
var cacheableTypes = []querypb.Type{sqltypes.Null, sqltypes.Int64, sqltypes.Uint64, sqltypes.Float64, sqltypes.Text}

// runCached runs a statement with a plan that is, or may then be, cached. If it returns
// sqltable.ErrPlanUnsuitable, nothing has happened.
func (session *Session) runCached(ctx *sql.Context, statement *sqlparse.Statement, bindings Bindings, writer ResultWriter) (types.OkResult, error) {
	key, isCacheable := session.makePlanKey(statement, bindings)
	cached, isKnown := session.plans[key]
	if !isCacheable || isKnown && cached == nil {
		return types.OkResult{}, sqltable.ErrPlanUnsuitable
	}
	if isKnown && session.statement.IsCurrent(ctx, cached.schema) {
		return session.reusePlan(ctx, cached, bindings, writer)
	}
	if len(session.plans) >= maxCachedPlanCount {
		clear(session.plans)
	}
	delete(session.plans, key)
	cached, err := session.buildPlan(ctx, statement, bindings)
	if err != nil {
		return types.OkResult{}, err
	}
	if cached == nil {
		session.plans[key] = nil
		return types.OkResult{}, sqltable.ErrPlanUnsuitable
	}
	if session.statement.IsInsert {
		session.plans[key] = cached
	}
	if dependsOnValues(session.statement, cached.schema, bindings) {
		return types.OkResult{}, sqltable.ErrPlanUnsuitable
	}
	result, err := session.runCachedPlan(ctx, cached, writer)
	// Other values might not need the full scan.
	if err == nil && !session.statement.HasScannedTable() {
		session.plans[key] = cached
	}
	return result, err
}

// buildPlan returns nil if the statement's table is not a stored one.
func (session *Session) buildPlan(ctx *sql.Context, statement *sqlparse.Statement, bindings Bindings) (*cachedPlan, error) {
	cached := &cachedPlan{parameters: make([]*parameter, len(bindings))}
	placeholders := make(Bindings, len(bindings))
	for position, name := range parameterNames[:len(bindings)] {
		cached.parameters[position] = &parameter{bindings[name].(*expression.Literal)}
		if placeholders[name] = cached.parameters[position]; slices.Contains(statement.LimitParameters, name) {
			placeholders[name] = bindings[name]
		}
	}
	node, flags, err := session.bindStatement(ctx, statement, placeholders)
	if err != nil {
		return nil, err
	}
	transform.InspectWithOpaque(ctx, node, func(_ *sql.Context, current sql.Node) bool {
		if destination, ok := current.(*plan.InsertDestination); ok {
			current = destination.Child
		}
		if table := findTable(current); table != nil {
			cached.schema = table.GetSchema()
		}
		return true
	})
	if cached.schema == nil {
		return nil, nil //nolint:nilnil // See the function's comment.
	}
	cached.node, _, err = session.analyzeStatement(ctx, statement, node, flags)
	return cached, err
}

func (session *Session) reusePlan(ctx *sql.Context, cached *cachedPlan, bindings Bindings, writer ResultWriter) (types.OkResult, error) {
	if dependsOnValues(session.statement, cached.schema, bindings) {
		return types.OkResult{}, sqltable.ErrPlanUnsuitable
	}
	for position, placeholder := range cached.parameters {
		placeholder.Literal = bindings[parameterNames[position]].(*expression.Literal)
	}
	session.statement.IsReusingPlan = true
	result, err := session.runCachedPlan(ctx, cached, writer)
	if errors.Is(err, sqltable.ErrPlanUnsuitable) {
		writer.Reset()
		session.statement.RestartPlanning()
	} else {
		planReuseCount.Inc()
	}
	return result, err
}

// runCachedPlan is runPlan without the six traversals of the plan that rowexec.FinalizeIters makes.
func (session *Session) runCachedPlan(ctx *sql.Context, cached *cachedPlan, writer ResultWriter) (types.OkResult, error) {
	session.statement.MarkExecuting()
	rows, err := session.executor.engine.Analyzer.ExecBuilder.Build(ctx, cached.node, nil)
	if err != nil {
		return types.OkResult{}, err
	}
	rows, columns := rowexec.AddAccumulatorIter(ctx, rows)
	if cached.tracker == nil {
		if cached.columns = columns; columns == nil {
			cached.columns = cached.node.Schema(ctx)
		}
		cached.tracker = plan.AddTrackedRowIter(ctx, cached.node, nil).(*plan.TrackedRowIter)
	}
	tracked := plan.NewTrackedRowIter(nil, rows, nil, nil)
	tracked.QueryType, tracked.ShouldSetFoundRows = cached.tracker.QueryType, cached.tracker.ShouldSetFoundRows
	return session.writeResult(ctx, tracked, cached.columns, writer)
}

// dependsOnValues reports whether planning must see the parameters as literals. An INSERT finds the
// row of its first generated AUTO_INCREMENT value by a literal NULL or 0.
func dependsOnValues(statement *sqltable.Statement, schema *sqltable.Schema, bindings Bindings) bool {
	if !statement.IsInsert || !slices.ContainsFunc(schema.Descriptor.Columns, (*pb.Column).GetIsAutoIncrement) {
		return false
	}
	for _, binding := range bindings {
		if value := binding.(*expression.Literal).Value(); value == nil || value == int64(0) || value == float64(0) || value == "0" {
			return true
		}
	}
	return false
}
