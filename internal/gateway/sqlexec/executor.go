// Package sqlexec executes statements for sessions: package query runs those that read or write rows,
// package ddl schema changes, package accounts its statements, package introspection SHOW, the SQL engine SET,
// and this package transaction control and settings.
//
// The engine sees no transactions. Its own handling commits after some errors and drops the errors
// of some commits.
//
// Invariants:
//   - A statement that returns an error other than txn.ErrOutcomeUnknown has changed no rows.
//   - A statement that ends a transaction in MySQL ends it here too, even if it fails.
//   - A result is complete only after its statement has committed.
//   - An autocommit statement is retried only while the client has received none of its rows.
//   - Every plan is authorized when it is bound, and a change to any account invalidates cached plans.
//   - A plan serves one session at a time, and only sessions with the same cacheKey.
//   - A statement is executed only if its kind is listed in Session.dispatchStatement or Session.executeCommand.
package sqlexec

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	sqle "github.com/dolthub/go-mysql-server"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/gateway/accounts"
	"rangefill/internal/gateway/introspection"
	"rangefill/internal/gateway/namedlock"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/gateway/statementstats"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlmemory"
)

// Executor holds what the sessions of one gateway share. It is safe for concurrent use.
type Executor struct {
	// Memory is the budget of all statements and connections.
	Memory sqlmemory.Budget
	// CacheMemory is the budget of the syntax trees and plans that sessions keep for reuse.
	CacheMemory sqlmemory.Budget
	Accounts    *accounts.Registry
	Statistics  *statementstats.Recorder
	// StatisticsCollector must be set before the first session. If it is nil, rangefill.statements has only Statistics.
	StatisticsCollector *statementstats.Collector

	cluster     *sqltable.Cluster
	jobs        *queue.Client
	engine      *sqle.Engine
	showPlanner introspection.Planner
	processList processList
	// processID numbers statements.
	processID atomic.Uint64
	// router is nil until EnableForwarding.
	router        Router
	proxySessions proxySessionPool
	templates     templatePool
	// getSessionDefaults is first called after the gateway has assigned the global variables.
	getSessionDefaults func() *sessionDefaults

	lockQueueReads namedlock.ReadLimiter
}

// NewExecutor returns an executor whose only account is root. The caller runs Run.
func NewExecutor(cluster *sqltable.Cluster, rootPassword string) (*Executor, error) {
	executor := &Executor{getSessionDefaults: sync.OnceValue(newSessionDefaults), Statistics: statementstats.NewRecorder(), cluster: cluster, jobs: queue.NewClient(concurrency.System, cluster.Metadata)}
	executor.processList.budget, executor.processList.startTime = &executor.Memory, time.Now()
	databases := newProvider(executor)
	engineAnalyzer := analyzer.NewBuilder(databases).
		AddOverrides(sql.EngineOverrides{Builder: sql.BuilderOverrides{Parser: scalar.DefinitionParser{Parser: sql.DefaultMySQLParser}}}).Build()
	databases.accounts = engineAnalyzer.Catalog.MySQLDb
	engineAnalyzer.Catalog.InfoSchema = introspection.InformationSchema{Database: sqltable.InformationSchema{Database: engineAnalyzer.Catalog.InfoSchema}, Databases: cluster}
	executor.engine = sqle.New(engineAnalyzer, &sqle.Config{VersionPostfix: "rangefill"})
	engineAnalyzer.Catalog.AuthHandler = accounts.Authorizer{}
	executor.Accounts = accounts.NewRegistry(engineAnalyzer.Catalog.MySQLDb, cluster.Metadata, cluster.Gate, rootPassword)
	databases.waitForAccounts = executor.Accounts.WaitForLease
	executor.showPlanner = introspection.Planner{
		Analyzer: engineAnalyzer, Accounts: executor.Accounts, ComputedVariables: slices.Collect(maps.Keys(computedVariables)), ReadSettings: executor.readSettings,
		ReadStatus: executor.readStatus, CorrectVariables: correctBinlogVariables,
	}
	if err := executor.defineVariables(); err != nil {
		return nil, fmt.Errorf("define system variables: %w", err)
	}
	return executor, nil
}

// Run renews leases and follows the catalog and the accounts until ctx ends.
func (executor *Executor) Run(ctx context.Context) {
	var group errgroup.Group
	for _, run := range []func(context.Context){executor.cluster.Leases.Run, executor.cluster.Transactions.Run, executor.cluster.RecordKeyUsage, executor.Accounts.Run} {
		group.Go(func() error {
			run(ctx)
			return nil
		})
	}
	_ = group.Wait()
}

// WaitUntilReady returns once the cluster's accounts are loaded.
func (executor *Executor) WaitUntilReady(ctx context.Context) error {
	return executor.Accounts.ReloadAccounts(ctx)
}

// provider adds the system database and its procedures to the cluster's databases, and hides what the
// session's account may not see. The engine's own filter stays disabled.
type provider struct {
	*sqltable.Cluster
	sql.ExternalStoredProcedureRegistry
	system   sql.Database
	accounts *mysql_db.MySQLDb
	// waitForAccounts returns once accounts has every acknowledged revocation.
	waitForAccounts func(context.Context) error
}

func newProvider(executor *Executor) *provider {
	created := &provider{
		Cluster: executor.cluster, ExternalStoredProcedureRegistry: sql.NewExternalStoredProcedureRegistry(),
	}
	created.system = introspection.NewSystemDatabase(executor.jobs, created.AllDatabases, executor.collectStatistics)
	for _, procedure := range introspection.MakeJobProcedures(executor.jobs) {
		created.Register(procedure)
	}
	return created
}

func (provider *provider) Database(ctx *sql.Context, name string) (database sql.Database, err error) {
	if strings.EqualFold(name, accounts.DatabaseName) {
		// Every account statement resolves this database. accounts.Binder protects its tables.
		return provider.accounts, provider.waitForAccounts(ctx)
	}
	if err = (accounts.Authorizer{}).CheckDatabase(ctx, nil, name); err != nil {
		return nil, err
	}
	if strings.EqualFold(name, sqltable.SystemDatabaseName) {
		database = provider.system
	} else if database, err = provider.Cluster.Database(ctx, name); err != nil {
		return nil, err
	}
	return mysql_db.NewPrivilegedDatabase(provider.accounts, database, accounts.Authorizer{}), nil
}

func (provider *provider) HasDatabase(ctx *sql.Context, name string) bool {
	_, err := provider.Database(ctx, name)
	return err == nil
}

func (provider *provider) AllDatabases(ctx *sql.Context) (visible []sql.Database) {
	account := accounts.GetAccount(ctx)
	for _, database := range append(provider.Cluster.AllDatabases(ctx), provider.system) {
		if account.GetPrivileges().Has(sql.PrivilegeType_ShowDB) || account.CanSee(sql.PrivilegeCheckSubject{Database: database.Name()}) {
			visible = append(visible, mysql_db.NewPrivilegedDatabase(provider.accounts, database, accounts.Authorizer{}))
		}
	}
	return visible
}

func (provider *provider) ExternalStoredProcedure(_ *sql.Context, name string, parameterCount int) (*sql.ExternalStoredProcedureDetails, error) {
	return provider.LookupByNameAndParamCount(name, parameterCount)
}

func (provider *provider) ExternalStoredProcedures(_ *sql.Context, name string) ([]sql.ExternalStoredProcedureDetails, error) {
	return provider.LookupByName(name)
}

// Function implements sql.FunctionProvider, which takes precedence over the engine's functions.
func (*provider) Function(_ *sql.Context, _, name string) (sql.Function, bool) {
	return scalar.FindFunction(name)
}
