package pipeline

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// A run is recomputed once all its copies have been on failed stores for lossTimeoutPerCopy each.
	lossTimeoutPerCopy = 2500 * time.Millisecond
	// maxRejectionCount is the number of other errors in a row after which a store counts as failed.
	maxRejectionCount   = 8
	maxFetchBackoff     = 100 * time.Millisecond
	maxParallelFetches  = 128
	maxLostRunsPerWrite = 512
)

// runCopy is one store's copy of a run file.
type runCopy struct {
	fileName string
	storeID  uint64
}

// runFile is one part of an input run.
type runFile struct {
	*pb.RunPart
	runKey string
}

func (file runFile) getPartitionsPerSlice() int { return max(int(file.PartitionsPerSlice), 1) }

// findSlices returns the file's slices [from, to) that overlap the partitions [first, end).
func (file runFile) findSlices(first, end int) (from, to int) {
	clip := func(partition int) int {
		return min(max(partition, int(file.FirstPartition)), int(file.EndPartition)) - int(file.FirstPartition)
	}
	stride := file.getPartitionsPerSlice()
	return clip(first) / stride, (clip(end) + stride - 1) / stride
}

// extent is a read of a run file. fetchExtents sets storeID and fills data, which it allocates if it is nil.
type extent struct {
	file           runFile
	offset, length uint64
	data           []byte
	storeID        uint64
	// An extent of a manifest may bring its first slice along, if that fits in its request's share of prefetch.
	prefetch *prefetchMemory
	followed []byte
}

// prefetchMemory hands out the buffers of concurrent requests whose sizes are not known in advance.
type prefetchMemory struct {
	bytesPerExtent uint64
	buffer         []byte
	usedBytes      atomic.Uint64
}

func (memory *prefetchMemory) allocateBytes(length uint64) []byte {
	end := memory.usedBytes.Add(length)
	if end > uint64(len(memory.buffer)) {
		return make([]byte, length)
	}
	return memory.buffer[end-length : end : end]
}

// markCopyBad keeps the execution from reading a missing or corrupt copy again.
func (task *execution) markCopyBad(fileName string, storeID uint64, cause error) {
	task.Logger.Warn("a copy of a run is unreadable", "run", fileName, "store_id", storeID, "error", cause)
	if task.badCopies == nil {
		task.badCopies = map[runCopy]bool{}
	}
	task.badCopies[runCopy{fileName, storeID}] = true
}

// fetchExtents reads the extents with one request per store. If a run has no readable copy,
// it removes the run from the queue, which ends the claim.
func (task *execution) fetchExtents(ctx context.Context, extents []*extent) error {
	runtime := task.Runtime
	failureCounts, rejectionCounts := map[uint64]int{}, map[uint64]int{}
	runLossTimeout := time.Duration(task.Job.Plan.GetRunCopyCount()) * lossTimeoutPerCopy
	lossDeadline := runtime.Now().Add(runLossTimeout)
	backoff := concurrency.Backoff{Limit: maxFetchBackoff}
	// All losses are collected first, so that one rescan replaces them.
	var lost []string
	for len(extents) > 0 && len(lost) < maxLostRunsPerWrite {
		stores, err := task.Stores.ListStores(ctx)
		if err != nil {
			return err
		}
		failedStoreIDs, areMostStoresHealthy := findFailedStores(stores)
		batches, failing, unreadable := task.routeExtents(extents, failureCounts, failedStoreIDs)
		lost = append(lost, unreadable...)
		// An outage of most stores loses no run, and a new scan could not proceed either.
		if !areMostStoresHealthy {
			lossDeadline = runtime.Now().Add(runLossTimeout)
		}
		for _, file := range failing {
			// If a store works for meta but not for this worker, the worker may be the one that is cut off.
			mayBeReadable := slices.ContainsFunc(task.listCopies(file), func(storeID uint64) bool {
				return !failedStoreIDs[storeID] && rejectionCounts[storeID] < maxRejectionCount
			})
			if !mayBeReadable && runtime.Now().After(lossDeadline) {
				lost = append(lost, file.runKey)
			}
		}
		if len(failing) > 0 && len(lost) > 0 {
			break
		}
		if len(failing) > 0 {
			if err := backoff.Wait(ctx, runtime); err != nil {
				return err
			}
		}
		storeIDs := slices.Sorted(maps.Keys(batches))
		errs := make([]error, len(storeIDs))
		group, _ := concurrency.NewGroup(ctx, runtime, maxParallelFetches)
		var monitor *transferMonitor
		// After a failure, the other copy may be the unreadable one.
		if len(failureCounts) == 0 && !task.Job.Plan.HasVolatileRuns {
			monitor = newTransferMonitor(runtime, len(storeIDs))
		}
		for index, storeID := range storeIDs {
			group.Go(func() error {
				monitor.runTransfer(ctx, uint64(len(batches[storeID])), func(ctx context.Context) bool {
					errs[index] = task.fetchBatch(ctx, storeID, batches[storeID])
					return errs[index] == nil
				})
				return nil
			})
		}
		_ = group.Wait()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		extents = nil
		for index, storeID := range storeIDs {
			if errs[index] == nil {
				continue
			}
			extents = append(extents, batches[storeID]...)
			code := pb.GetErrorCode(errs[index])
			rejection, isRejection := errors.AsType[*kvclient.ExtentError](errs[index])
			if isRejection && rejection.ExtentIndex < len(batches[storeID]) &&
				(code == pb.ErrorCode_ERROR_CODE_FILE_NOT_FOUND || code == pb.ErrorCode_ERROR_CODE_FILE_CORRUPT) {
				task.markCopyBad(batches[storeID][rejection.ExtentIndex].file.FileName, storeID, rejection)
				continue
			}
			if failureCounts[storeID]++; isRejection {
				rejectionCounts[storeID]++
			}
		}
	}
	if len(lost) > 0 {
		return task.removeLostRuns(ctx, lost)
	}
	return nil
}

// listCopies returns the stores whose copies of file are not known to be missing or corrupt.
func (task *execution) listCopies(file runFile) []uint64 {
	return slices.DeleteFunc(slices.Clone(file.StoreIds), func(storeID uint64) bool { return task.badCopies[runCopy{file.FileName, storeID}] })
}

// routeExtents assigns each extent to its copy with the fewest failures. failing holds the files
// whose copies have all failed at least once, and lost the keys of the runs without a copy.
func (task *execution) routeExtents(extents []*extent, failureCounts map[uint64]int, failedStoreIDs map[uint64]bool,
) (batches map[uint64][]*extent, failing []runFile, lost []string) {
	batches = map[uint64][]*extent{}
	getPenalty := func(storeID uint64) int {
		if failedStoreIDs[storeID] || task.KV.IsStoreSuspectOrSlow(storeID) {
			return 2*failureCounts[storeID] + 1
		}
		return 2 * failureCounts[storeID]
	}
	for _, current := range extents {
		storeIDs := task.listCopies(current.file)
		if len(storeIDs) == 0 {
			lost = append(lost, current.file.runKey)
			continue
		}
		// A tie goes to the first copy, which its store keeps cached.
		storeID := slices.MinFunc(storeIDs, func(left, right uint64) int { return cmp.Compare(getPenalty(left), getPenalty(right)) })
		if failureCounts[storeID] > 0 {
			failing = append(failing, current.file)
		}
		batches[storeID] = append(batches[storeID], current)
	}
	return batches, failing, lost
}

func (task *execution) fetchBatch(ctx context.Context, storeID uint64, batch []*extent) error {
	request := &pb.ReadFilesRequest{Kind: pb.FileKind_FILE_KIND_RUN, JobId: task.Job.Id}
	for _, current := range batch {
		request.Extents = append(request.Extents, &pb.FileExtent{Name: current.file.FileName, Offset: current.offset, Length: current.length})
		if current.storeID, current.followed = storeID, nil; current.data == nil {
			current.data = make([]byte, current.length)
		}
		if current.prefetch != nil {
			request.MaxFollowedBytes += current.prefetch.bytesPerExtent
		}
	}
	followableBytes := request.MaxFollowedBytes
	var filled *extent
	return task.KV.ReadFiles(ctx, storeID, request, func() []byte {
		if filled != nil && filled.followed == nil {
			if _, length := pb.FollowPointer(filled.data, &followableBytes); length > 0 {
				filled.followed = filled.prefetch.allocateBytes(length)
				return filled.followed
			}
		}
		if len(batch) == 0 {
			return nil
		}
		filled, batch = batch[0], batch[1:]
		return filled.data
	})
}

// findFailedStores returns the stores that are dead or have a stalled disk, and whether most of those
// that are not lost are healthy.
func findFailedStores(stores []*pb.StoreStatus) (failedStoreIDs map[uint64]bool, areMostHealthy bool) {
	failedStoreIDs = map[uint64]bool{}
	healthyMargin := 0
	for _, status := range stores {
		if status.Store.IsAlive && !status.Store.IsLost && !status.Statistics.GetIsDiskStalled() {
			healthyMargin++
			continue
		}
		failedStoreIDs[status.Store.StoreId] = true
		if !status.Store.IsLost {
			healthyMargin--
		}
	}
	return failedStoreIDs, healthyMargin > 0
}

// removeLostRuns deletes the runs' records and releases the claim. The owner then finds their spans
// uncovered and has them scanned again.
func (task *execution) removeLostRuns(ctx context.Context, runKeys []string) error {
	slices.Sort(runKeys)
	runKeys = slices.Compact(runKeys)
	var work worker.Checkpoint
	for _, key := range runKeys[:min(len(runKeys), maxLostRunsPerWrite)] {
		// The owner may have added a copy since.
		work.Conditions = append(work.Conditions, metakv.RequireModifiedAt(key, task.runRevisions[key]))
		work.Operations = append(work.Operations, metakv.Delete(key))
	}
	task.Logger.Warn("runs have no readable copy and will be recomputed", "job_id", task.Job.Id, "run_count", len(work.Operations))
	work.Update = func(subtask *pb.Subtask) {
		queue.AddSubtaskEvent(subtask, task.Runtime.Now(), "lost_run", "subtask %d found no readable copy of %d runs", subtask.Id, len(work.Operations))
	}
	return cmp.Or(task.ReleaseClaim(ctx, work), worker.ErrClaimEnded)
}
