package runcopies

import (
	"context"
	"maps"
	"slices"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const maxObsoleteRunsPerWrite = 512

// DeleteObsoleteRuns frees the inputs of finished combines until ctx ends, best effort: what remains is
// deleted when its job ends. It is a service of the owner.
func DeleteObsoleteRuns(ctx context.Context, term *owner.Term) {
	for waitForRuns(ctx, term) == nil && concurrency.Sleep(ctx, term.Runtime, owner.SupervisionInterval) == nil {
		runsByJobID := map[uint64][]queue.Run{}
		term.Mirror.ReadState(func(state *queue.State) {
			for _, job := range state.ListJobs() {
				if runs := job.GetObsoleteRuns(); len(runs) > 0 {
					runsByJobID[job.Record.Id] = runs
				}
			}
		})
		for _, jobID := range slices.Sorted(maps.Keys(runsByJobID)) {
			// After a failure, the next round finds the same runs.
			_ = deleteJobRuns(ctx, term, jobID, runsByJobID[jobID])
		}
	}
}

func deleteJobRuns(ctx context.Context, term *owner.Term, jobID uint64, obsoleteRuns []queue.Run) error {
	var storeIDs []uint64
	var operations []metakv.Operation
	fileNames := map[uint64][]string{}
	for _, run := range obsoleteRuns[:min(len(obsoleteRuns), maxObsoleteRunsPerWrite)] {
		operations = append(operations, metakv.Delete(run.Key))
		for _, part := range run.Record.Parts {
			for _, storeID := range part.StoreIds {
				if fileNames[storeID] == nil {
					storeIDs = append(storeIDs, storeID)
				}
				fileNames[storeID] = append(fileNames[storeID], part.FileName)
			}
		}
	}
	deleteContext, cancel := term.Runtime.WithTimeout(ctx, owner.SupervisionInterval)
	defer cancel()
	group, _ := concurrency.NewGroup(ctx, term.Runtime, 0)
	for _, storeID := range storeIDs {
		request := &pb.DeleteRunsRequest{JobId: jobID, OwnerClaim: term.Claim, Names: fileNames[storeID]}
		group.Go(func() error { return term.KV.DeleteRuns(deleteContext, storeID, request) })
	}
	_ = group.Wait()
	_, err := term.Metadata.Commit(ctx, []metakv.Condition{metakv.RequireCreatedAt(term.Claim.Key, term.Claim.FencingToken)}, operations...)
	return err
}
