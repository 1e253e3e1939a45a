package ddl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
)

const (
	cancelJobTimeout = time.Minute
	// rollbackTimeout limits how long a killed statement waits for a rollback or a drop, which an older writer can delay without limit.
	rollbackTimeout = 10 * time.Second
)

// addIndexes waits for a job, which continues if the client or this gateway goes away. A statement
// that repeats an active job returns that job's outcome. The job also drops replaced.
func (change *Change) addIndexes(ctx *sql.Context, table catalog.Table, clauses []*ast.DDL, replaced []*pb.Index) error {
	waitForGateways := change.Leases.WaitForResponsiveGateways
	if len(replaced) > 0 || slices.ContainsFunc(clauses, isUniqueClause) {
		waitForGateways = change.Catalog.WaitForGateways
	}
	for {
		// The jobs are read first, so that none can finish unseen between the two reads.
		jobs, err := change.Jobs.ListActiveJobs(ctx, table.TableId)
		if err != nil {
			return err
		}
		for _, job := range jobs {
			remaining, err := change.joinJob(ctx, table, job, clauses)
			if err != nil {
				return err
			}
			if len(remaining) < len(clauses) {
				clauses = remaining
				replaced = slices.DeleteFunc(replaced, func(index *pb.Index) bool { return slices.ContainsFunc(job.ReplacedIndexes, index.HasSameKeyspace) })
			}
		}
		if table, err = change.Catalog.GetTableByID(ctx, table.TableId); err != nil {
			return err
		}
		err = change.buildIndexes(ctx, table, clauses, appendSupersededIndexes(ctx, replaced, table.Table, clauses))
		if err == nil {
			return change.waitForGateways(ctx.WithContext(change.ConnectionContext), table.TableId, waitForGateways)
		}
		// A job that started after the first read has taken a name or changed the columns.
		if !isFailure(err, pb.FailureKind_FAILURE_KIND_INDEX_EXISTS, pb.FailureKind_FAILURE_KIND_OUTDATED_DEFINITION) || ctx.Err() != nil {
			return err
		}
	}
}

func isUniqueClause(clause *ast.DDL) bool {
	return strings.EqualFold(clause.IndexSpec.Type, ast.UniqueStr)
}

func isFailure(err error, kinds ...pb.FailureKind) bool {
	failure, isJobFailure := errors.AsType[*pb.JobFailure](err)
	return isJobFailure && slices.Contains(kinds, failure.Kind)
}

// joinJob waits for an active job if it changes the table, or if a clause names one of its indexes. It returns the clauses that
// the job has not carried out.
func (change *Change) joinJob(ctx *sql.Context, table catalog.Table, job *pb.Job, clauses []*ast.DDL) ([]*ast.DDL, error) {
	if job.Kind == pb.JobKind_JOB_KIND_TABLE_CHANGE {
		return clauses, change.waitForEarlierJob(ctx, job)
	}
	isDrop := job.Kind == pb.JobKind_JOB_KIND_INDEX_DROP
	if !isDrop && job.Kind != pb.JobKind_JOB_KIND_INDEX_BUILD {
		return clauses, nil
	}
	isRemoving, mustWait := isDrop || job.State == pb.JobState_JOB_STATE_ROLLING_BACK, false
	var remaining []*ast.DDL
	for _, clause := range clauses {
		name, requested := clause.IndexSpec.ToName.String(), &pb.Index{IsUnique: isUniqueClause(clause)}
		position := slices.IndexFunc(job.Indexes, func(index *pb.Index) bool { return strings.EqualFold(index.Name, name) })
		if mustWait = mustWait || position >= 0; position < 0 || isRemoving {
			remaining = append(remaining, clause)
			continue
		}
		if err := defineIndex(ctx, requested, table.Table, clause.IndexSpec); err != nil {
			return nil, err
		}
		if running := job.Indexes[position]; !clause.IfNotExists && (!requested.HasSameKey(running) || requested.IsInvisible != running.IsInvisible || requested.Comment != running.Comment) {
			return nil, sqlerror.DuplicateKeyName.New("Duplicate key name '%s': job %d is building it with another definition", name, job.Id)
		}
	}
	if !mustWait {
		return remaining, nil
	}
	err := change.Catalog.WaitWithLockTimeout(ctx, func(ctx context.Context) error { return change.Jobs.Wait(ctx, job.Id) })
	if _, isFinished := errors.AsType[*pb.JobFailure](err); isFinished && isRemoving {
		return remaining, nil
	}
	if err != nil && ctx.Err() != nil {
		return nil, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_CANCELLED, "Query execution was interrupted; job %d of an earlier statement continues", job.Id)
	}
	return remaining, err
}

func (change *Change) buildIndexes(ctx *sql.Context, current catalog.Table, clauses []*ast.DDL, replaced []*pb.Index) error {
	table := current.CopyWithoutIndexes(replaced)
	definition := table.CloneVT()
	for _, clause := range clauses {
		if existing := table.FindIndex(clause.IndexSpec.ToName.String()); existing != nil && clause.IfNotExists {
			if existing.State != pb.IndexState_INDEX_STATE_PUBLIC {
				return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INDEX_EXISTS, "Duplicate key name '%s'", existing.Name)
			}
			_ = sqlerror.DowngradeError(ctx, true, sqlerror.DuplicateKeyName, fmt.Errorf("index %s exists", existing.Name))
			continue
		}
		index, err := makeIndex(ctx, definition, clause.IndexSpec)
		if err == nil {
			err = checkIndexRoundTrip(ctx, definition, index)
		}
		if err != nil {
			return err
		}
		// The state is for checkDefinition only; the job sets it.
		index.State = pb.IndexState_INDEX_STATE_PUBLIC
		definition.Indexes = append(definition.Indexes, index)
	}
	added := definition.Indexes[len(table.Indexes):]
	if err := cmp.Or(checkDefinition(definition), scalar.CheckZonedAdditions(ctx, current.Table, definition, nil)); err != nil {
		return err
	}
	if err := change.Catalog.PrepareForeignKeys(ctx, current.Table, definition); err != nil {
		return err
	}
	if len(added) == 0 {
		return change.dropPublicIndexes(ctx, table, replaced)
	}
	if err := cmp.Or(change.checkShardsEnabled(ctx, definition), change.checkExpressionsEnabled(ctx, &pb.Table{Columns: definition.Columns, Indexes: added})); err != nil {
		return err
	}
	warnAboutRedundantIndexes(ctx, definition, len(table.Indexes))
	change.mayHaveJob = true
	// KILL QUERY ends ctx but not the connection's context, so the job's id and outcome stay known.
	if err := change.Catalog.UpgradeIndexEncodings(change.ConnectionContext, added...); err != nil {
		return err
	}
	jobID, err := change.Jobs.Submit(change.ConnectionContext, table.Table, added, replaced...)
	if err != nil {
		return err
	}
	err = change.awaitOwnJob(ctx, table.TableId, jobID)
	if err != nil || ctx.Err() == nil || !slices.ContainsFunc(replaced, func(index *pb.Index) bool { return mayIndexRejectRows(current.Table, index) }) {
		return err
	}
	// The kill came too late for the build, and the statement succeeds only once the replaced indexes reject no row.
	waitContext, cancel := change.delayInterruption(ctx)
	defer cancel(nil)
	return change.awaitJob(func() error { return change.Jobs.Wait(waitContext, jobID) })
}

// awaitOwnJob returns the outcome of the statement's job, which KILL cancels.
func (change *Change) awaitOwnJob(ctx *sql.Context, tableID, jobID uint64) error {
	return change.awaitJob(func() error {
		if err := change.waitForUnblockedJob(ctx, tableID, jobID); err == nil || !errors.Is(context.Cause(ctx), sqlerror.ErrKilled) {
			return err
		}
		return change.cancelBuild(ctx, jobID)
	})
}

// awaitJob lets a disconnection of the client end wait.
func (change *Change) awaitJob(wait func() error) error {
	change.IsAwaitingJob.Store(true)
	defer change.IsAwaitingJob.Store(false)
	return wait()
}

// cancelBuild returns the outcome of the job of a killed statement.
func (change *Change) cancelBuild(ctx context.Context, jobID uint64) error {
	// KILL CONNECTION also ends the connection's context.
	cancelContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancelJobTimeout)
	defer cancel()
	if err := change.Jobs.Cancel(cancelContext, jobID); errors.Is(err, queue.ErrInvalidState) {
		// Only a build that has succeeded refuses a cancel.
		return nil
	} else if err != nil {
		return err
	}
	waitContext, cancelWait := context.WithTimeout(change.ConnectionContext, rollbackTimeout)
	defer cancelWait()
	if failure, isFinished := errors.AsType[*pb.JobFailure](change.Jobs.Wait(waitContext, jobID)); isFinished {
		return failure
	}
	return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_CANCELLED, "job %d was cancelled, and its rollback continues", jobID)
}

// redactFailure removes the values and the row keys that MySQL would not show from the error of a job, unless the account may read the table.
func (change *Change) redactFailure(ctx *sql.Context, table *pb.Table, err error) error {
	failure, isFailure := errors.AsType[*pb.JobFailure](err)
	if !isFailure || change.checkPrivilege(ctx, makeTableRequirement(table.Database, table.Name, ast.AuthType_SELECT)) == nil {
		return err
	}
	redacted := failure.CloneVT()
	if redacted.Message, _, _ = strings.Cut(failure.Message, "; also duplicated: "); failure.Kind == pb.FailureKind_FAILURE_KIND_INVALID_ROW {
		redacted.Message, _, _ = strings.Cut(failure.Message, "; ")
	}
	return redacted
}
