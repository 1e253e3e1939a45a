// Package schemachange moves the indexes of a job through their schema states.
//
// Invariant: a table version is published only once no gateway uses a version before the current one, so each
// state overlaps only with its neighbors.
package schemachange

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/rpc/pb"
)

// WaitForSingleVersion returns the current version of the table once no gateway uses an older one.
func WaitForSingleVersion(ctx context.Context, driver *owner.Driver) (catalog.Table, error) {
	table, err := driver.Catalog.GetTableByID(ctx, driver.Job.TableId)
	if err != nil {
		return table, err
	}
	reason := fmt.Sprintf("an old transaction or an unreachable gateway holds a schema lease below version %d", table.Version)
	return table, driver.RunWithWaitReason(ctx, reason, func() error {
		return driver.Catalog.WaitForOlderLeases(ctx, table.TableId, table.Version)
	})
}

// PublishJob stores next in one transaction with the next version of the table, in which the job's
// indexes have the states that they have in next.
func PublishJob(ctx context.Context, driver *owner.Driver, current catalog.Table, next *pb.Job, operations ...metakv.Operation) error {
	table := current.CloneVT()
	for _, index := range next.Indexes {
		position := slices.IndexFunc(table.Indexes, func(other *pb.Index) bool { return other.KeyspaceId == index.KeyspaceId })
		if position < 0 {
			table.Indexes = append(table.Indexes, index)
		} else {
			table.Indexes[position].State = index.State
		}
	}
	table.Indexes = slices.DeleteFunc(table.Indexes, func(index *pb.Index) bool { return index.State == pb.IndexState_INDEX_STATE_ABSENT })
	return driver.PublishTable(ctx, current, table, next, operations...)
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
	highestState := pb.IndexState_INDEX_STATE_ABSENT
	for _, index := range table.Indexes {
		if slices.ContainsFunc(next.Indexes, func(other *pb.Index) bool { return other.KeyspaceId == index.KeyspaceId }) {
			highestState = max(highestState, index.State)
		}
	}
	if highestState == pb.IndexState_INDEX_STATE_ABSENT {
		return driver.FinishJob(ctx, removal.FinalState)
	}
	if err := removal.BeforeVersion(ctx, driver, table.Table, next.Indexes, highestState); err != nil {
		return err
	}
	switch highestState {
	case pb.IndexState_INDEX_STATE_DELETE_ONLY:
		if next, err = driver.MakeFinalRecord(ctx, removal.FinalState); err != nil {
			return err
		}
		SetIndexStates(next, pb.IndexState_INDEX_STATE_ABSENT)
	case pb.IndexState_INDEX_STATE_WRITE_ONLY:
		SetIndexStates(next, pb.IndexState_INDEX_STATE_DELETE_ONLY)
	default:
		SetIndexStates(next, pb.IndexState_INDEX_STATE_WRITE_ONLY)
	}
	next.WaitReason = ""
	return PublishJob(ctx, driver, table, next)
}
