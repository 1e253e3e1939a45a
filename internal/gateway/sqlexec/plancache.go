package sqlexec

import (
	"context"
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
)

// A session caches the plans of statements on one table, within these limits. A plan weighs
// planWeight and the number of its parameters.
const (
	maxCacheWeight          = 2048
	planWeight              = 8
	maxTemplateCount        = 256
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
		Name: "rangefill_gateway_plan_reuses_total", Help: "Executions of statements that needed no planning.",
	})
)

// planCache is the part of a session that saves parsing and planning.
type planCache struct {
	// plans has nil for a statement that cannot be cached.
	plans       map[planKey]*cachedPlan
	cacheWeight int
	// templates holds statements by the result of sqlparse.Parameterize, and nil for those that cannot be cached.
	templates      map[string]*sqlparse.Statement
	templateBuffer []byte
	// lastTemplate is what Parse last returned for lastText.
	lastTemplate *sqlparse.Statement
	lastText     string
}

func (cache *planCache) clearPlans() {
	*cache = planCache{plans: map[planKey]*cachedPlan{}, templates: map[string]*sqlparse.Statement{}}
}

// Parse is sqlparse.Parse, but it may turn the statement's literals into bindings, so that statements
// that differ only in those share their syntax tree and their plan.
func (session *Session) Parse(ctx context.Context, text string) (statement *sqlparse.Statement, bindings Bindings, remainder string, err error) {
	if statement, bindings = session.parseTemplate(ctx, text); statement == nil {
		statement, remainder, err = sqlparse.Parse(ctx, text, session.GetParserOptions())
	}
	return statement, bindings, remainder, err
}

// parseTemplate returns nil if the plan of text cannot be cached.
func (session *Session) parseTemplate(ctx context.Context, text string) (*sqlparse.Statement, Bindings) {
	if len(text) > maxCachedTextBytes {
		return nil, nil
	}
	template, values, ok := sqlparse.Parameterize(session.templateBuffer[:0], text)
	if session.templateBuffer = template; !ok || len(values) > maxCachedParameterCount {
		return nil, nil
	}
	statement, isKnown := session.templates[string(template)]
	if !isKnown {
		if len(session.templates) >= maxTemplateCount {
			session.clearPlans()
		}
		if parsed, _, err := sqlparse.Parse(ctx, string(template), session.GetParserOptions()); err == nil && parsed.IsCacheable {
			statement = parsed
		}
		session.templates[string(template)] = statement
	}
	if statement == nil {
		return nil, nil
	}
	bindings := make(Bindings, len(values))
	for index, value := range values {
		valueType := sql.Type(types.Int64)
		if _, isText := value.(string); isText {
			valueType = types.CreateLongText(session.GetCollation())
		}
		bindings[parameterNames[index]] = expression.NewLiteral(value, valueType)
	}
	session.lastTemplate, session.lastText = statement, text
	return statement, bindings
}

// planKey holds what a plan depends on, apart from its table's version and the session variables.
type planKey struct {
	statement *sqlparse.Statement
	database  string
	// signature encodes the parameters' types, and the values of those in LIMIT.
	signature string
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
	return planKey{statement, session.GetCurrentDatabase(), string(signature)}, true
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
	delete(session.plans, key)
	cached, err := session.buildPlan(ctx, statement, bindings)
	if err != nil {
		return types.OkResult{}, err
	}
	if cached == nil {
		session.storePlan(key, nil, 0)
		return types.OkResult{}, sqltable.ErrPlanUnsuitable
	}
	if session.statement.IsInsert {
		session.storePlan(key, cached, len(bindings))
	}
	result, err := session.runCachedPlan(ctx, cached, writer)
	// Other values might not need the full scan.
	if err == nil && !session.statement.IsInsert && !session.statement.HasScannedTable() {
		session.storePlan(key, cached, len(bindings))
	}
	return result, err
}

func (cache *planCache) storePlan(key planKey, cached *cachedPlan, parameterCount int) {
	if cache.cacheWeight+planWeight+parameterCount > maxCacheWeight {
		clear(cache.plans)
		cache.cacheWeight = 0
	}
	cache.plans[key] = cached
	cache.cacheWeight += planWeight + parameterCount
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
		if table := sqltable.FindTable(current); table != nil {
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
	session.statement.ReadsOneTable = true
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
