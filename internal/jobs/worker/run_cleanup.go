package worker

import (
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// deleteUnrecordedCopies follows each attempt, best effort. Otherwise the retries of a job that a
// full disk has paused would fill the other disks too.
func (task *execution) deleteUnrecordedCopies() {
	if len(task.unrecordedCopies) == 0 {
		return
	}
	worker, ownerClaim := task.worker, &pb.Claim{Key: metakv.OwnerKey}
	worker.Mirror.ReadState(func(state *queue.State) { ownerClaim.FencingToken = state.Owner.CreateRevision })
	ctx, cancel := worker.Runtime.WithTimeout(task.sessionContext, reportTimeout)
	defer cancel()
	group, _ := concurrency.NewGroup(ctx, worker.Runtime, 0)
	for _, unrecorded := range task.unrecordedCopies {
		request := &pb.DeleteRunsRequest{JobId: task.id.jobID, OwnerClaim: ownerClaim, Names: []string{unrecorded.fileName}}
		group.Go(func() error { return worker.KV.DeleteRuns(ctx, unrecorded.storeID, request) })
	}
	_ = group.Wait()
	task.unrecordedCopies = nil
}
