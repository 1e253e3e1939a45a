package sqlexec

import (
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
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

const cancelJobTimeout = time.Minute

// addIndexes waits for a job, which continues if the client or this gateway goes away. A statement
// that repeats an active job returns that job's outcome.
func (session *Session) addIndexes(ctx *sql.Context, table catalog.Table, clauses []*ast.DDL) error {
	for {
		// The jobs are read first, so that none can finish unseen between the two reads.
		jobs, err := session.executor.jobs.ListActiveJobs(ctx, table.TableId)
		if err != nil {
			return err
		}
		for _, job := range jobs {
			if clauses, err = session.joinJob(ctx, table, job, clauses); err != nil {
				return err
			}
		}
		if table, err = session.executor.cluster.Catalog.GetTableByID(ctx, table.TableId); err != nil {
			return err
		}
		err = session.buildIndexes(ctx, table, clauses)
		if err == nil {
			return session.waitForGateways(ctx.WithContext(session.process.parent), table.TableId)
		}
		// A job that started after the first read has taken a name.
		if failure, ok := errors.AsType[*pb.JobFailure](err); !ok || failure.Kind != pb.FailureKind_FAILURE_KIND_INDEX_EXISTS || ctx.Err() != nil {
			return err
		}
	}
}

// joinJob waits for an active job if a clause names one of its indexes. It returns the clauses that
// the job has not carried out.
func (session *Session) joinJob(ctx *sql.Context, table catalog.Table, job *pb.Job, clauses []*ast.DDL) ([]*ast.DDL, error) {
	isRemoving, mustWait := job.State == pb.JobState_JOB_STATE_ROLLING_BACK, false
	var remaining []*ast.DDL
	for _, clause := range clauses {
		name, requested := clause.IndexSpec.ToName.String(), &pb.Index{IsUnique: strings.EqualFold(clause.IndexSpec.Type, ast.UniqueStr)}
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
	err := session.executor.jobs.Wait(ctx, job.Id)
	if _, isFinished := errors.AsType[*pb.JobFailure](err); isFinished && isRemoving {
		return remaining, nil
	}
	if err != nil && ctx.Err() != nil {
		return nil, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_CANCELLED, "Query execution was interrupted; job %d of an earlier statement continues", job.Id)
	}
	return remaining, err
}

func (session *Session) buildIndexes(ctx *sql.Context, table catalog.Table, clauses []*ast.DDL) error {
	definition := table.CloneVT()
	for _, clause := range clauses {
		if existing := table.FindIndex(clause.IndexSpec.ToName.String()); existing != nil && clause.IfNotExists {
			if existing.State != pb.IndexState_INDEX_STATE_PUBLIC {
				return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INDEX_EXISTS, "Duplicate key name '%s'", existing.Name)
			}
			_ = downgradeError(ctx, true, sqlerror.DuplicateKeyName, fmt.Errorf("index %s exists", existing.Name))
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
		index.State = pb.IndexState_INDEX_STATE_WRITE_ONLY
		definition.Indexes = append(definition.Indexes, index)
	}
	added := definition.Indexes[len(table.Indexes):]
	if err := checkDefinition(definition); err != nil || len(added) == 0 {
		return err
	}
	warnAboutRedundantIndexes(ctx, definition, len(table.Indexes))
	jobs := session.executor.jobs
	// KILL QUERY ends ctx but not the connection's context, so the job's id and outcome stay known.
	connectionContext := session.process.parent
	jobID, err := jobs.Submit(connectionContext, table.Table, added)
	if err != nil {
		return err
	}
	session.process.isAwaitingBuild.Store(true)
	defer session.process.isAwaitingBuild.Store(false)
	if err = jobs.Wait(ctx, jobID); err == nil || !errors.Is(context.Cause(ctx), ErrKilled) {
		return err
	}
	// KILL CONNECTION also ends the connection's context.
	cancelContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancelJobTimeout)
	defer cancel()
	if err := jobs.Cancel(cancelContext, jobID); err != nil && !errors.Is(err, queue.ErrInvalidState) {
		return err
	}
	return jobs.Wait(connectionContext, jobID)
}

// ParseIndex returns the index that CREATE INDEX would build for a list of key parts, such as
// "a DESC, b(10), (LOWER(c))".
func ParseIndex(ctx context.Context, table *pb.Table, keyParts string) (*pb.Index, error) {
	statement, remainder, err := sqlparse.Parse(ctx, "ALTER TABLE t ADD INDEX ("+keyParts+")", ast.ParserOptions{})
	if err != nil {
		return nil, fmt.Errorf("key parts %q: %w", keyParts, err)
	}
	alter, ok := statement.Tree.(*ast.AlterTable)
	if !ok || len(alter.Statements) != 1 || remainder != "" {
		return nil, fmt.Errorf("%q is not a list of key parts", keyParts)
	}
	index, err := makeIndex(sql.NewContext(ctx), table, alter.Statements[0].IndexSpec)
	if err != nil {
		return nil, err
	}
	definition := table.CloneVT()
	index.State, definition.Indexes = pb.IndexState_INDEX_STATE_WRITE_ONLY, append(definition.Indexes, index)
	return index, checkDefinition(definition)
}
