package pipeline

import (
	"context"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const cleanupTimeout = 2 * time.Second

func (task *execution) addUnrecordedCopy(unrecorded runCopy) {
	task.uploadMutex.Lock()
	defer task.uploadMutex.Unlock()
	task.unrecordedCopies = append(task.unrecordedCopies, unrecorded)
}

// commitCheckpoint keeps the copies that work names from the moment that it may have committed.
func (task *execution) commitCheckpoint(ctx context.Context, work worker.Checkpoint) error {
	work.BeforeCommit = func() { task.unrecordedCopies = nil }
	return task.CommitCheckpoint(ctx, work)
}

// deleteUnrecordedCopies follows each attempt, best effort. Otherwise the retries of a job that a
// full disk has paused would fill the other disks too.
func (task *execution) deleteUnrecordedCopies() {
	if len(task.unrecordedCopies) == 0 {
		return
	}
	ownerClaim := &pb.Claim{Key: metakv.OwnerKey}
	task.Mirror.ReadState(func(state *queue.State) { ownerClaim.FencingToken = state.Owner.CreateRevision })
	ctx, cancel := task.Runtime.WithTimeout(task.SessionContext, cleanupTimeout)
	defer cancel()
	group, _ := concurrency.NewGroup(ctx, task.Runtime, 0)
	for _, unrecorded := range task.unrecordedCopies {
		request := &pb.DeleteRunsRequest{JobId: task.Job.Id, OwnerClaim: ownerClaim, Names: []string{unrecorded.fileName}}
		group.Go(func() error { return task.KV.DeleteRuns(ctx, unrecorded.storeID, request) })
	}
	_ = group.Wait()
	task.unrecordedCopies = nil
}
