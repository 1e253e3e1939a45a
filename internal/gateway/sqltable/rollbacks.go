package sqltable

// An old writer can keep a job's rollback from publishing the version without its constraints. A rollback is final, so a
// write that such a constraint is about to reject ignores it. See journal/bugs/lock-wait-timeout-is-ignored.md.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
)

// guardRefreshBackoff keeps a slow meta from delaying every write beside a job.
const guardRefreshBackoff = 10 * time.Second

// rollbackCache lists the jobs that are rolling back. A nil one lists none.
type rollbackCache struct {
	meta *metaclient.Client

	mutex sync.Mutex
	jobs  []*pb.Job
	// expiryUptime is queue.RollbackNoticeDelay after the start of the request for jobs.
	expiryUptime time.Duration
	// refreshed is closed at the end of the running request, or is nil.
	refreshed chan struct{}
	// backoffUptime is the time until which refreshForGuards does nothing.
	backoffUptime atomic.Int64
}

// refreshJobs returns once the cache has every rollback that started queue.RollbackNoticeDelay before the call.
func (cache *rollbackCache) refreshJobs(ctx context.Context) error {
	for callUptime := cache.meta.Runtime.GetUptime(); ctx.Err() == nil; {
		cache.mutex.Lock()
		isCurrent, refreshed := callUptime < cache.expiryUptime, cache.refreshed
		if !isCurrent && refreshed == nil {
			cache.refreshed = make(chan struct{})
		}
		cache.mutex.Unlock()
		if isCurrent {
			return nil
		} else if refreshed == nil {
			return cache.readJobs(ctx)
		}
		select {
		case <-refreshed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// refreshForGuards precedes a write that would lock the guard of a key that a job is adding. After a failure, the write locks it.
func (cache *rollbackCache) refreshForGuards(ctx context.Context, schema *Schema) {
	if cache == nil || !schema.hasJobGuards() || cache.meta.Runtime.GetUptime() < time.Duration(cache.backoffUptime.Load()) {
		return
	}
	refreshContext, cancel := cache.meta.Runtime.WithTimeout(ctx, queue.RollbackNoticeDelay)
	defer cancel()
	if cache.refreshJobs(refreshContext) != nil && ctx.Err() == nil {
		cache.backoffUptime.Store(int64(cache.meta.Runtime.GetUptime() + guardRefreshBackoff))
	}
}

// hasJobGuards reports whether writes of equal values conflict because of an unfinished job.
func (schema *Schema) hasJobGuards() bool {
	if pending := schema.pending; pending != nil && (pending.mayMergeRows || pending.target.hasJobGuards()) {
		return true
	}
	return slices.ContainsFunc(schema.maintainedIndexes, func(key *accesspath.Key) bool { return key.Descriptor.IsUnique && !isEnforced(key) })
}

func (cache *rollbackCache) readJobs(ctx context.Context) error {
	expiryUptime := cache.meta.Runtime.GetUptime() + queue.RollbackNoticeDelay
	jobs, revision, err := queue.NewClient(cache.meta.Runtime, cache.meta.KV).ListRollbacks(ctx)
	if err == nil && len(jobs) > 0 {
		// A recovered meta that lacks a rollback would publish the constraint.
		err = cache.meta.PersistPosition(ctx, &pb.PersistPositionRequest{Revision: revision})
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if err == nil {
		cache.jobs, cache.expiryUptime = jobs, expiryUptime
	}
	close(cache.refreshed)
	cache.refreshed = nil
	return err
}

func (cache *rollbackCache) containsJob(isSelected func(*pb.Job) bool) bool {
	if cache == nil {
		return false
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return slices.ContainsFunc(cache.jobs, isSelected)
}

// filterRejection returns cause, which is an error of a constraint that the selected job is adding, unless that job is rolling back.
func (cache *rollbackCache) filterRejection(ctx context.Context, cause error, isSelected func(*pb.Job) bool) error {
	// After a conflict or a wait that has timed out, the transaction may be unable to continue.
	if cache == nil || cause == nil || ctx.Err() != nil || txn.IsRetryable(cause) || errors.Is(cause, txn.ErrLockTimeout) {
		return cause
	}
	if err := cache.refreshJobs(ctx); err != nil || cache.containsJob(isSelected) {
		return err
	}
	return cause
}

// filterIndexRejection is filterRejection for an error of an index in any state.
func (cache *rollbackCache) filterIndexRejection(ctx context.Context, cause error, key *accesspath.Key) error {
	if cause == nil || isEnforced(key) {
		return cause
	}
	return cache.filterRejection(ctx, cause, func(job *pb.Job) bool { return isBuiltBy(key, job) })
}

// isIndexAbandoned reports whether the build of an index in any state is known to be rolling back.
func (cache *rollbackCache) isIndexAbandoned(key *accesspath.Key) bool {
	return !isEnforced(key) && cache.containsJob(func(job *pb.Job) bool { return isBuiltBy(key, job) })
}

func isBuiltBy(key *accesspath.Key, job *pb.Job) bool {
	return job.Kind == pb.JobKind_JOB_KIND_INDEX_BUILD && slices.ContainsFunc(job.Indexes, key.Descriptor.HasSameKeyspace)
}

// isChangedBy reports whether job owns the pending change of the table.
func (schema *Schema) isChangedBy(job *pb.Job) bool {
	return job.TableId == schema.Descriptor.TableId && job.Id == schema.Descriptor.Change.GetJobId()
}

func (statement *Statement) getRollbacks() *rollbackCache {
	return statement.transaction.cluster.rollbacks
}
