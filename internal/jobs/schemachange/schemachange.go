// Package schemachange has the steps that the jobs on live tables share: schema states, the barrier and the validation of uniqueness.
//
// Invariant: a table version is published only once no gateway uses a version before the current one, so each
// state overlaps only with its neighbors.
package schemachange

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/pipeline"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// WaitForSingleVersion returns the current version of the table once no gateway uses an older one.
func WaitForSingleVersion(ctx context.Context, driver *owner.Driver) (catalog.Table, error) {
	table, err := driver.Catalog.GetTableByID(ctx, driver.Job.TableId)
	if err != nil {
		return table, err
	}
	getReason := func(ctx context.Context) string {
		return driver.Catalog.DescribeOlderLeases(ctx, table.TableId, table.Version)
	}
	return table, driver.RunWithChangingWaitReason(ctx, getReason, func() error {
		return driver.Catalog.WaitForOlderLeases(ctx, table.TableId, table.Version)
	})
}

// StartBackfill takes the barrier timestamp, after which every transaction maintains the
// job's keyspaces, and writes the scan and ingest subtasks.
func StartBackfill(ctx context.Context, driver *owner.Driver) error {
	table, err := WaitForSingleVersion(ctx, driver)
	if err = cmp.Or(err, faults.Reach(ctx, "owner.before_backfill")); err != nil {
		return err
	}
	barrierTimestamp, err := driver.KV.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	return pipeline.StartTableSubtasks(ctx, driver, table.Table, barrierTimestamp)
}

// MakeOutdatedFailure ends a job whose statement was resolved against another definition of its table.
func MakeOutdatedFailure(job *pb.Job) *pb.JobFailure {
	return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_OUTDATED_DEFINITION, "a concurrent statement changed table %s", job.TableName)
}

// PublishJob stores next in one transaction with the next version of the table, in which the job's
// indexes have the states that they have in next.
func PublishJob(ctx context.Context, driver *owner.Driver, current catalog.Table, next *pb.Job, operations ...metakv.Operation) error {
	return driver.PublishTable(ctx, current, ApplyIndexStates(current, next.Indexes).Table, next, nil, operations...)
}

// ApplyIndexStates returns a copy of current in which indexes have their states.
func ApplyIndexStates(current catalog.Table, indexes []*pb.Index) catalog.Table {
	table := current.CloneVT()
	for _, index := range indexes {
		position := slices.IndexFunc(table.Indexes, func(other *pb.Index) bool { return other.KeyspaceId == index.KeyspaceId })
		if position < 0 {
			table.Indexes = append(table.Indexes, index)
		} else {
			table.Indexes[position].State, table.Indexes[position].IsAbandoned = index.State, index.IsAbandoned
		}
	}
	table.Indexes = slices.DeleteFunc(table.Indexes, func(index *pb.Index) bool { return index.State == pb.IndexState_INDEX_STATE_ABSENT })
	return catalog.Table{Table: table}
}

// SetIndexStates changes the states that PublishJob publishes.
func SetIndexStates(job *pb.Job, state pb.IndexState) {
	for _, index := range job.Indexes {
		index.State = state
	}
}

// Removal takes the indexes of a job back through their schema states.
type Removal struct {
	// FinalState ends the job with the last version, which drops the keyspaces.
	FinalState pb.JobState
	// BeforeVersion precedes each version, with the state that the indexes leave.
	BeforeVersion func(ctx context.Context, driver *owner.Driver, table *pb.Table, indexes []*pb.Index, state pb.IndexState) error
}

// AdvanceRemoval takes the job's indexes one state back.
func (removal Removal) AdvanceRemoval(ctx context.Context, driver *owner.Driver) error {
	table, err := WaitForSingleVersion(ctx, driver)
	if errors.Is(err, catalog.ErrTableNotFound) {
		return driver.FinishJob(ctx, removal.FinalState)
	} else if err != nil {
		return err
	}
	return removal.PublishPreviousState(ctx, driver, table, driver.Job.CloneVT())
}

// PublishPreviousState is AdvanceRemoval for a result of WaitForSingleVersion, and for the job's next record.
func (removal Removal) PublishPreviousState(ctx context.Context, driver *owner.Driver, table catalog.Table, next *pb.Job) (err error) {
	highestState, isAbandoned := pb.IndexState_INDEX_STATE_ABSENT, true
	for _, index := range table.Indexes {
		if slices.ContainsFunc(next.Indexes, func(other *pb.Index) bool { return other.KeyspaceId == index.KeyspaceId }) {
			highestState, isAbandoned = max(highestState, index.State), isAbandoned && index.IsAbandoned
		}
	}
	if highestState == pb.IndexState_INDEX_STATE_ABSENT {
		return driver.FinishJob(ctx, removal.FinalState)
	}
	if err := removal.BeforeVersion(ctx, driver, table.Table, next.Indexes, highestState); err != nil {
		return err
	}
	switch mustAbandon := !faults.IsDisabled(faults.AbandonedIndex); {
	case highestState == pb.IndexState_INDEX_STATE_DELETE_ONLY && (isAbandoned || !mustAbandon):
		if next, err = driver.MakeFinalRecord(ctx, removal.FinalState); err != nil {
			return err
		}
		SetIndexStates(next, pb.IndexState_INDEX_STATE_ABSENT)
	case highestState <= pb.IndexState_INDEX_STATE_WRITE_ONLY:
		for _, index := range next.Indexes {
			index.State, index.IsAbandoned = pb.IndexState_INDEX_STATE_DELETE_ONLY, mustAbandon
		}
	default:
		SetIndexStates(next, pb.IndexState_INDEX_STATE_WRITE_ONLY)
	}
	next.WaitReason = ""
	// Another job may have removed some of the indexes.
	remaining := slices.DeleteFunc(slices.Clone(next.Indexes), func(index *pb.Index) bool { return !slices.ContainsFunc(table.Indexes, index.HasSameKeyspace) })
	return driver.PublishTable(ctx, table, ApplyIndexStates(table, remaining).Table, next, nil)
}
