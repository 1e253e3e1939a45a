package pipeline

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rangefill/internal/encoding/segment"
	"rangefill/internal/jobs/runcopies"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// makeRunName returns a name that no other claim or attempt uses.
func (task *execution) makeRunName() string {
	task.runCount++
	return fmt.Sprintf("run-%d-%d-%d-%d", task.Job.Id, task.Subtask.Id, task.Claim.FencingToken, task.runCount)
}

// partUpload describes the write of one part of a run.
type partUpload struct {
	part            *pb.RunPart
	data            []byte
	entryCount      uint64
	skipsClaimCheck bool
	// writePart completes placement.
	placement runcopies.Placement
	// monitor may be nil.
	monitor *transferMonitor
}

// writePart stores the copies of a part and records their stores in it. It gives up only when the
// claim has ended or too few stores have space. It is safe for concurrent use.
func (task *execution) writePart(ctx context.Context, upload partUpload) error {
	part, placement, failureCounts := upload.part, upload.placement, map[uint64]int{}
	file := &pb.FileReference{Name: part.FileName, SizeBytes: uint64(len(upload.data)), Checksum: segment.Checksum(upload.data)}
	part.SizeBytes, part.Checksum = file.SizeBytes, file.Checksum
	placement.FailureCounts, placement.IsSuspect, placement.LocalHost = failureCounts, task.KV.IsStoreSuspectOrSlow, task.SharedHost
	var backoff concurrency.Backoff
	for {
		stores, err := task.Stores.ListStores(ctx)
		if err != nil {
			return err
		}
		stores = slices.DeleteFunc(slices.Clone(stores), func(store *pb.StoreStatus) bool { return store.Store.IsLost })
		missingCount := min(task.Job.Plan.GetRunCopyCount(), max(len(stores), 1)) - len(part.StoreIds)
		if missingCount <= 0 {
			return nil
		}
		targets := placement.ChooseStores(stores, part.StoreIds, missingCount)
		// A store is tried a second time only when all others have failed too.
		isRepeated := len(targets) == 0 || slices.ContainsFunc(targets, func(storeID uint64) bool { return failureCounts[storeID] > 0 })
		if isRepeated {
			if err := backoff.Wait(ctx, task.Runtime); err != nil {
				return err
			}
		}
		for _, storeID := range targets {
			if failureCounts[storeID] == 0 {
				task.addUnrecordedCopy(runCopy{part.FileName, storeID})
			}
		}
		makeRequest := func(index int) *pb.PutFileRequest {
			// A merge reads the first copy while that works.
			return &pb.PutFileRequest{
				File: file, Kind: pb.FileKind_FILE_KIND_RUN, JobId: task.Job.Id, Claim: task.Claim, RowCount: upload.entryCount, Data: upload.data,
				IsReadSoon: len(part.StoreIds)+index == 0, IsVolatile: task.Job.Plan.HasVolatileRuns, SkipsClaimCheck: upload.skipsClaimCheck,
			}
		}
		var errs []error
		upload.monitor.runTransfer(ctx, file.SizeBytes, func(ctx context.Context) bool {
			errs = task.uploadCopies(ctx, targets, makeRequest)
			return errors.Join(errs...) == nil
		})
		// Only the first attempt is cancelled for its duration, so every upload can finish.
		upload.monitor = nil
		for index, err := range errs {
			code := pb.GetErrorCode(err)
			switch {
			case err == nil:
				part.StoreIds = append(part.StoreIds, targets[index])
			case ctx.Err() != nil, code == pb.ErrorCode_ERROR_CODE_STALE_TOKEN, code == pb.ErrorCode_ERROR_CODE_INVALID_REQUEST,
				code == pb.ErrorCode_ERROR_CODE_DISK_FULL && isRepeated:
				return err
			default:
				failureCounts[targets[index]]++
				task.KV.MarkStoreSlow(targets[index])
			}
		}
	}
}

// uploadCopies returns one result per store.
func (task *execution) uploadCopies(ctx context.Context, storeIDs []uint64, makeRequest func(index int) *pb.PutFileRequest) []error {
	errs := make([]error, len(storeIDs))
	var finishedIDs []uint64
	if len(storeIDs) > 1 && task.ShouldForwardUploads(ctx) {
		finishedIDs, errs[0] = task.KV.PutForwardedFile(ctx, storeIDs[0], storeIDs[1:], makeRequest(0))
		finishedIDs = append(finishedIDs, storeIDs[0])
	}
	group, _ := concurrency.NewGroup(ctx, task.Runtime, 0)
	for index, storeID := range storeIDs {
		if !slices.Contains(finishedIDs, storeID) {
			group.Go(func() error { errs[index] = task.KV.PutFile(ctx, storeID, makeRequest(index)); return nil })
		}
	}
	_ = group.Wait()
	return errs
}
