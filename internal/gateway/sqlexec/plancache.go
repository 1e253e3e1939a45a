package sqlexec

import (
	"context"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/gateway/accounts"
	"rangefill/internal/gateway/query"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"
	"rangefill/internal/sqlengine/sqlparse"
)

// A cache holds the plans of statements on one table, within these limits. A plan weighs
// planWeight and the number of its parameters.
const (
	maxCacheWeight          = 2048
	planWeight              = 8
	maxTemplateCount        = 256
	maxCachedParameterCount = 256
	maxCachedTextBytes      = 8 << 10
	treeBytesPerTextByte    = 64
	planColumnBytes         = 256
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

// planCache saves parsing and planning, for one session at a time.
type planCache struct {
	// user is the session that the plans see.
	user planUser
	// account has passed the privilege checks of the plans. A change of grants replaces it.
	account     *accounts.Account
	memory      sqlmemory.Account
	plans       map[planKey]*cachedPlan
	cacheWeight int
	// planBytes and templateBytes estimate the memory of plans and templates.
	planBytes, templateBytes int64
	// templates holds statements by the result of sqlparse.Parameterize, and nil for those that cannot be cached.
	templates      map[string]*sqlparse.Statement
	templateBuffer []byte
}

// planUser is an indirection, because a plan keeps the session with which it was bound.
type planUser struct{ *Session }

func (cache *planCache) attachSession(session *Session) {
	if cache.user.Session = session; cache.plans == nil {
		cache.plans, cache.templates, cache.memory.Budget = map[planKey]*cachedPlan{}, map[string]*sqlparse.Statement{}, &session.executor.CacheMemory
	}
}

func (cache *planCache) clearEntries() {
	clear(cache.plans)
	clear(cache.templates)
	cache.cacheWeight, cache.planBytes, cache.templateBytes = 0, 0, 0
	cache.memory.ReleaseAll()
}

// sessionPlans holds the caches of a session.
type sessionPlans struct {
	preparedCache planCache
	// borrowedCache is nil between commands.
	borrowedCache *templateCache
	// lastTemplate is what Parse last returned for lastText.
	lastTemplate *sqlparse.Statement
	lastText     string
	// integerParameters holds the names of the parameters for which the last description has derived an integer type.
	integerParameters map[string]bool
}

// releasePlans precedes a change of variables.
func (session *Session) releasePlans() {
	session.preparedCache.clearEntries()
	session.ReleaseTemplates()
}

// selectCache returns the cache for statement, without the plans of other grants.
func (session *Session) selectCache(statement *sqlparse.Statement) *planCache {
	cache := &session.preparedCache
	if statement == session.lastTemplate {
		cache = &session.borrowedCache.planCache
	}
	if cache.account != session.account {
		clear(cache.plans)
		cache.account = session.account
	}
	return cache
}

// Parse is sqlparse.Parse, but it may turn the statement's literals into bindings, so that statements
// that differ only in those share their syntax tree and their plan. An unsupported statement has its implicit commit.
func (session *Session) Parse(ctx context.Context, text string) (statement *sqlparse.Statement, bindings Bindings, remainder string, err error) {
	if statement, bindings = session.parseTemplate(ctx, text); statement == nil {
		statement, remainder, err = sqlparse.Parse(ctx, text, session.GetParserOptions())
	}
	if hasErrorCode(err, sqlerror.NotSupported, sqlerror.Syntax) {
		return nil, nil, "", session.finishFailedStatement(ctx, &sqlparse.Statement{Text: text, ParserOptions: session.GetParserOptions()}, err)
	}
	return statement, bindings, remainder, err
}

// parseTemplate returns nil if the plan of text cannot be cached.
func (session *Session) parseTemplate(ctx context.Context, text string) (*sqlparse.Statement, Bindings) {
	if len(text) > maxCachedTextBytes || session.GetCollation() == sql.Collation_binary {
		return nil, nil
	}
	cache := session.borrowTemplates()
	template, values, ok := sqlparse.Parameterize(cache.templateBuffer[:0], text)
	if cache.templateBuffer = template; !ok || len(values) > maxCachedParameterCount {
		return nil, nil
	}
	statement, isKnown := cache.templates[string(template)]
	if !isKnown {
		if len(cache.templates) >= maxTemplateCount {
			cache.clearEntries()
		}
		if parsed, _, err := sqlparse.Parse(ctx, string(template), session.GetParserOptions()); err == nil && parsed.IsCacheable {
			statement, parsed.IsTemplate = parsed, true
		}
		cache.templates[string(template)] = statement
		cache.templateBytes += EstimateTreeBytes(len(template))
		cache.chargeMemory()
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
	plan       *query.Plan
	schema     *sqltable.Schema
	parameters []*scalar.Parameter
	// integerParameters is set for a description.
	integerParameters map[string]bool
}

func (session *Session) makePlanKey(statement *sqlparse.Statement, bindings Bindings) (planKey, bool) {
	if !statement.IsCacheable || bindings == nil || len(bindings) > maxCachedParameterCount || len(statement.Text) > maxCachedTextBytes {
		return planKey{}, false
	}
	signature, valueBytes := make([]byte, 0, 32), 0
	for _, name := range parameterNames[:len(bindings)] {
		literal, ok := bindings[name].(*expression.Literal)
		if !ok {
			return planKey{}, false
		}
		code := slices.Index(cacheableTypes, literal.Type(nil).Type())
		text, _ := literal.Value().(string)
		data, _ := literal.Value().([]byte)
		// A plan keeps the values of its last execution.
		if valueBytes += len(text) + len(data); code < 0 || valueBytes > maxCachedTextBytes {
			return planKey{}, false
		}
		if signature = append(signature, byte(code)); slices.Contains(statement.LimitParameters, name) {
			signature = fmt.Appendf(signature, "%#v;", literal.Value())
		}
	}
	return planKey{statement, session.GetCurrentDatabase(), string(signature)}, true
}

// cacheableTypes are the parameter types whose length and scale are fixed.
var cacheableTypes = []querypb.Type{sqltypes.Null, sqltypes.Int64, sqltypes.Uint64, sqltypes.Float64, sqltypes.Text, sqltypes.Blob, sqltypes.Date, sqltypes.Datetime, sqltypes.Time}

// getPlan returns a cached plan with its parameters set to bindings, or binds the statement.
func (session *Session) getPlan(ctx *sql.Context, statement *sqlparse.Statement, bindings Bindings) (*query.Plan, error) {
	key, isCacheable := session.makePlanKey(statement, bindings)
	if !isCacheable {
		return session.bindQuery(ctx, statement.Tree, bindings)
	}
	cache := session.selectCache(statement)
	if cached := cache.plans[key]; cached != nil && session.statement.IsCurrent(ctx, cached.schema) && cached.replaceValues(bindings) {
		planReuseCount.Inc()
		return cached.plan, nil
	}
	delete(cache.plans, key)
	parameters, placeholders := make([]*scalar.Parameter, len(bindings)), make(Bindings, len(bindings))
	for position, name := range parameterNames[:len(bindings)] {
		parameters[position] = &scalar.Parameter{Literal: bindings[name].(*expression.Literal), IsLiteral: statement.IsTemplate}
		placeholders[name] = parameters[position]
	}
	bindContext := *ctx
	bindContext.Session = &cache.user
	bound, err := session.bindQuery(&bindContext, statement.Tree, placeholders)
	if err == nil && bound.GetReusableSchema() != nil {
		cache.storePlan(key, &cachedPlan{plan: bound, schema: bound.GetReusableSchema(), parameters: parameters})
	}
	return bound, err
}

// replaceValues returns false if the plan does not suit bindings.
func (cached *cachedPlan) replaceValues(bindings Bindings) bool {
	for position, placeholder := range cached.parameters {
		if !placeholder.ReplaceValue(bindings[parameterNames[position]].(*expression.Literal)) {
			return false
		}
	}
	return true
}

// getDescribingPlan returns a plan without parameter values. It is cached, because many drivers prepare before every execution.
func (session *Session) getDescribingPlan(ctx *sql.Context, statement *sqlparse.Statement) (*query.Plan, error) {
	key := planKey{statement, session.GetCurrentDatabase(), "description"}
	cache := session.selectCache(statement)
	if cached := cache.plans[key]; cached != nil && session.statement.IsCurrent(ctx, cached.schema) {
		session.integerParameters = cached.integerParameters
		return cached.plan, nil
	}
	session.integerParameters = nil
	bound, err := session.bindQuery(ctx, statement.Tree, nil)
	if err == nil && statement.IsCacheable && len(statement.Text) <= maxCachedTextBytes && bound.GetReusableSchema() != nil {
		cache.storePlan(key, &cachedPlan{plan: bound, schema: bound.GetReusableSchema(), integerParameters: session.integerParameters})
	}
	return bound, err
}

// RecordIntegerParameter implements scalar.DescribingSession.
func (cache *sessionPlans) RecordIntegerParameter(name string) {
	if cache.integerParameters == nil {
		cache.integerParameters = map[string]bool{}
	}
	cache.integerParameters[name] = true
}

// ListIntegerParameters returns, once after DescribeResult, whether each parameter of its statement is an integer.
func (cache *sessionPlans) ListIntegerParameters(statement *sqlparse.Statement, parameterCount int) []bool {
	isInteger := make([]bool, parameterCount)
	for position := range isInteger {
		name := fmt.Sprint("v", position+1)
		isInteger[position] = cache.integerParameters[name] || slices.Contains(statement.LimitParameters, name)
	}
	cache.integerParameters = nil
	return isInteger
}

func (cache *planCache) storePlan(key planKey, cached *cachedPlan) {
	weight := planWeight + len(cached.parameters)
	if cache.cacheWeight+weight > maxCacheWeight {
		clear(cache.plans)
		cache.cacheWeight, cache.planBytes = 0, 0
	}
	cache.plans[key] = cached
	cache.cacheWeight += weight
	cache.planBytes += EstimateTreeBytes(len(key.statement.Text)) + int64(len(cached.schema.Descriptor.Columns))*planColumnBytes
	cache.chargeMemory()
}

// EstimateTreeBytes returns the memory of the syntax tree, or the expressions, of a statement of textBytes.
func EstimateTreeBytes(textBytes int) int64 { return int64(textBytes) * treeBytesPerTextByte }

// chargeMemory evicts the idle caches, and then empties this one, if the gateway's CacheMemory has no room for it.
func (cache *planCache) chargeMemory() {
	addedBytes := cache.planBytes + cache.templateBytes - cache.memory.GetUsedBytes()
	if cache.memory.AddBytes(addedBytes) == nil {
		return
	}
	if cache.user.executor.templates.evictCaches(0); cache.memory.AddBytes(addedBytes) != nil {
		cache.clearEntries()
	}
}
