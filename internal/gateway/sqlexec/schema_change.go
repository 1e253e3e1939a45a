package sqlexec

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/accounts"
	"rangefill/internal/gateway/ddl"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlparse"
)

// killedMajorityTimeout is how long a completed change still waits for a majority of the stores after KILL QUERY.
const killedMajorityTimeout = 10 * time.Second

// executeDDL commits the open transaction first, as MySQL does. That also releases the session's
// schema leases, for which the schema change would wait.
func (session *Session) executeDDL(ctx *sql.Context, statement *sqlparse.Statement) error {
	if accounts.HasPassword(statement.Tree) {
		return session.changeAccounts(ctx, statement)
	}
	if err := session.commitBeforeChange(ctx); err != nil {
		return err
	}
	err := session.runAsLockClient(ctx, func(ctx *sql.Context) error { return session.newSchemaChange().ExecuteStatement(ctx, statement) })
	if err == nil {
		if ctx.Err() != nil {
			// The change has completed despite KILL QUERY.
			return session.waitForStoreMajority(ctx.WithContext(session.process.parent))
		}
		if err = session.waitForStoreMajority(ctx); err == nil || ctx.Err() == nil {
			return err
		}
		retryContext, cancel := context.WithTimeout(session.process.parent, killedMajorityTimeout)
		defer cancel()
		return session.waitForStoreMajority(ctx.WithContext(retryContext))
	}
	if _, isRolledBack := errors.AsType[*pb.JobFailure](err); !isRolledBack && ctx.Err() != nil && !errors.Is(err, ddl.ErrNotStarted) {
		// An interrupted schema change may still complete, which an SQL error would deny.
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return err
}

// waitForStoreMajority precedes the reply to a completed change. A disconnection of the client ends it.
func (session *Session) waitForStoreMajority(ctx *sql.Context) error {
	session.process.isAwaitingBuild.Store(true)
	defer session.process.isAwaitingBuild.Store(false)
	return session.executor.cluster.Catalog.PersistOnMajority(ctx)
}

func (session *Session) newSchemaChange() *ddl.Change {
	return &ddl.Change{
		Resolver: session.newResolver(), Jobs: session.executor.jobs, Leases: session.executor.cluster.Leases, RequireFeature: session.executor.cluster.RequireFeature,
		ConnectionContext: session.process.parent, IsAwaitingJob: &session.process.isAwaitingBuild, BindView: session.bindNewView,
		PlanStatement: func(ctx *sql.Context, statement *sqlparse.Statement) (sql.Node, error) {
			node, _, err := session.planStatement(ctx, statement, nil)
			return node, err
		},
	}
}

// newResolver returns a resolver that is valid until the session's table locks change.
func (session *Session) newResolver() ddl.Resolver {
	return ddl.Resolver{
		Catalog: session.executor.cluster.Catalog, Authorizer: accounts.Authorizer{},
		HeldLocks: session.tableLocks, LockTimeout: session.settings.tableLockTimeout, WaitForUnlock: session.waitForUnlock,
	}
}
