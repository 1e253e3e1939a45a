package owner

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/takeover"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	supervisionInterval = time.Second
	// A job that a full disk paused is resumed once no disk is full, and otherwise tried again
	// periodically, because the replicas may have moved.
	minDiskPause       = 2 * time.Second
	maxDiskPause       = 30 * time.Second
	maxNamedStoreCount = 3
)

// supervisionTimers is the only state that a new owner lacks. Losing it delays a decision.
type supervisionTimers struct {
	nextInspection time.Time
	scanEndTime    time.Time
	stalls         takeover.StallMonitor
}

// snapshot is a copy of a job's part of the queue.
type snapshot struct {
	subtasks           []queue.Subtask
	runs, obsoleteRuns []queue.Run
	// needsRunWork is true if no subtask will make the runs ready for ingest.
	needsRunWork bool
	isDone       bool
	rowLimit     uint64
	idleSlots    int
	workers      []*pb.WorkerRegistration
}

// waitForSnapshot returns once the job needs the owner, or at the next inspection.
func (driver *driver) waitForSnapshot(ctx context.Context) (*snapshot, error) {
	timers, current := &driver.supervision, &snapshot{}
	isObsolete := false
	inspect := func(state *queue.State) bool {
		job := state.GetJob(driver.jobID)
		if isObsolete = job == nil || job.ModRevision != driver.modRevision; isObsolete {
			return true
		}
		isWritingRuns := job.HasUnfinished(pb.SubtaskKind_SUBTASK_KIND_SCAN) || job.HasUnfinished(pb.SubtaskKind_SUBTASK_KIND_COMBINE)
		if !isWritingRuns && timers.scanEndTime.IsZero() {
			timers.scanEndTime = driver.Runtime.Now()
		}
		// Once every entry is ingested, a lost run no longer matters.
		current.isDone = !job.HasUnfinished(pb.SubtaskKind_SUBTASK_KIND_INGEST) && !job.HasUnfinished(pb.SubtaskKind_SUBTASK_KIND_VALIDATE)
		current.needsRunWork = driver.job.Step == pb.JobStep_JOB_STEP_BACKFILL && !isWritingRuns && !job.IsReadyToIngest()
		return current.isDone || current.needsRunWork
	}
	now := driver.Runtime.Now()
	if timers.nextInspection.IsZero() || timers.nextInspection.After(now.Add(supervisionInterval)) {
		timers.nextInspection = now.Add(supervisionInterval)
	}
	waitContext, cancel := driver.Runtime.WithTimeout(ctx, timers.nextInspection.Sub(now))
	_ = driver.Mirror.WaitForState(waitContext, inspect)
	cancel()
	driver.Mirror.ReadState(func(state *queue.State) {
		if inspect(state); isObsolete {
			return
		}
		job := state.GetJob(driver.jobID)
		current.subtasks, current.runs, current.obsoleteRuns = slices.Clone(job.GetSubtasks()), job.GetRuns(), job.GetObsoleteRuns()
		current.rowLimit, current.idleSlots, current.workers = state.RowLimit, countIdleSlots(state), state.ListWorkers()
	})
	if isObsolete {
		return nil, errConflict
	}
	return current, ctx.Err()
}

func countIdleSlots(state *queue.State) (count int) {
	var slotBytes uint64
	for _, job := range state.ListJobs() {
		isReadyToIngest := job.Record.SubtaskCount > 0 && job.IsReadyToIngest()
		for _, subtask := range job.GetSubtasks() {
			isClaimable := job.Record.State == pb.JobState_JOB_STATE_RUNNING && subtask.IsPending() &&
				(isReadyToIngest || subtask.Record.Kind != pb.SubtaskKind_SUBTASK_KIND_INGEST)
			if subtask.FencingToken != 0 || isClaimable {
				count--
				slotBytes = max(slotBytes, job.Record.Plan.GetSlotBytes(subtask.Record.Kind))
			}
		}
	}
	for _, worker := range state.ListWorkers() {
		count += int(entries.GetSlotCount(worker, slotBytes))
	}
	return count
}

// superviseSubtasks waits for the workers, and does at most one round of what they cannot do.
func (driver *driver) superviseSubtasks(ctx context.Context) error {
	current, err := driver.waitForSnapshot(ctx)
	if err != nil {
		return err
	}
	if current.isDone {
		return driver.finishSubtasks(ctx, current)
	}
	if driver.job.Step == pb.JobStep_JOB_STEP_BACKFILL {
		if gaps := findRunGaps(driver.job.TableSpan, current); len(gaps) > 0 {
			return driver.createRescanSubtasks(ctx, gaps)
		}
		if current.needsRunWork {
			return driver.createCombineSubtasks(ctx, current.runs)
		}
		if combines := planEarlyCombines(driver.plan, current, uint64(driver.job.Plan.MaxMergeWidth)); len(combines) > 0 {
			return driver.addSubtasks(ctx, combines, func(*pb.Job) {})
		}
	}
	driver.supervision.nextInspection = time.Time{}
	if _, err := driver.catalog.GetTableByID(ctx, driver.job.TableId); err != nil {
		return err
	}
	if err := driver.revokeStalledClaims(ctx, current); err != nil {
		return err
	}
	stores, err := driver.Cluster.ListStores(ctx)
	if err != nil {
		return err
	}
	if err := driver.setWaitReason(ctx, describeSlowStores(stores)); err != nil {
		return err
	}
	if err := driver.deleteObsoleteRuns(ctx, current.obsoleteRuns); err != nil {
		return err
	}
	return driver.splitStragglers(ctx, current)
}

func (driver *driver) finishSubtasks(ctx context.Context, current *snapshot) error {
	if driver.job.Step == pb.JobStep_JOB_STEP_VALIDATE {
		if err := checkTiling(current.subtasks, pb.SubtaskKind_SUBTASK_KIND_VALIDATE, selectUniqueIndexes(driver.job)); err != nil {
			return err
		}
		return driver.publishPublic(ctx)
	}
	if err := checkTiling(current.subtasks, pb.SubtaskKind_SUBTASK_KIND_INGEST, driver.job.Indexes); err != nil {
		return err
	}
	next, now := driver.job.CloneVT(), driver.Runtime.Now()
	next.Step = pb.JobStep_JOB_STEP_SEAL
	queue.AddJobEvent(next, now, "phase", "ingest finished from %d runs", len(current.runs))
	if scanEndTime := driver.supervision.scanEndTime; !scanEndTime.IsZero() {
		driver.logger.Info("ingest finished", "ingest_duration", now.Sub(scanEndTime), "run_count", len(current.runs), "partition_count", len(driver.plan.PartitionKeys))
	}
	// Rescans that are no longer needed end with their claims.
	var operations []metakv.Operation
	for _, subtask := range current.subtasks {
		if record := subtask.Record; !record.IsDone() {
			record = record.CloneVT()
			record.NextKey = record.Span.EndKey
			operations = append(operations,
				metakv.Put(queue.MakeSubtaskKey(driver.jobID, record.Id), queue.Encode(record)), metakv.Delete(queue.MakeClaimKey(driver.jobID, record.Id)))
		}
	}
	lastPage, err := driver.writePages(ctx, operations)
	if err != nil {
		return err
	}
	return driver.writeJob(ctx, next, nil, lastPage...)
}

// findRunGaps returns the parts of the table that neither a run nor an unfinished scan covers.
func findRunGaps(tableSpan *pb.Span, current *snapshot) (gaps []*pb.Span) {
	spans := []*pb.Span{{StartKey: tableSpan.EndKey, EndKey: tableSpan.EndKey}}
	for _, run := range current.runs {
		spans = append(spans, run.Record.Span)
	}
	for _, subtask := range current.subtasks {
		if subtask.Record.Kind == pb.SubtaskKind_SUBTASK_KIND_SCAN && !subtask.Record.IsDone() {
			spans = append(spans, subtask.Record.GetRemainingSpan())
		}
	}
	slices.SortFunc(spans, func(left, right *pb.Span) int { return bytes.Compare(left.StartKey, right.StartKey) })
	nextKey := tableSpan.StartKey
	for _, span := range spans {
		if gap := (&pb.Span{StartKey: nextKey, EndKey: span.StartKey}); !gap.IsEmpty() {
			gaps = append(gaps, gap)
		}
		if bytes.Compare(span.EndKey, nextKey) > 0 {
			nextKey = span.EndKey
		}
	}
	return gaps
}

func (driver *driver) createRescanSubtasks(ctx context.Context, gaps []*pb.Span) error {
	var subtasks []*pb.Subtask
	for _, gap := range gaps {
		subtasks = append(subtasks, makeSubtasks(pb.SubtaskKind_SUBTASK_KIND_SCAN, gap, driver.plan.ScanKeys, 1)...)
	}
	for _, subtask := range subtasks {
		subtask.IsRescan = true
	}
	return driver.addSubtasks(ctx, subtasks, func(next *pb.Job) {
		queue.AddJobEvent(next, driver.Runtime.Now(), "lost_run", "%d new scan subtasks recompute lost runs", len(subtasks))
	})
}

// deleteObsoleteRuns frees the inputs of finished combines, best effort: what remains is deleted
// when the job ends.
func (driver *driver) deleteObsoleteRuns(ctx context.Context, obsoleteRuns []queue.Run) error {
	if len(obsoleteRuns) == 0 {
		return nil
	}
	var storeIDs []uint64
	var operations []metakv.Operation
	fileNames := map[uint64][]string{}
	for _, run := range obsoleteRuns[:min(len(obsoleteRuns), maxPageOperationCount)] {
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
	deleteContext, cancel := driver.Runtime.WithTimeout(ctx, supervisionInterval)
	defer cancel()
	group, _ := concurrency.NewGroup(ctx, driver.Runtime, 0)
	for _, storeID := range storeIDs {
		request := &pb.DeleteRunsRequest{JobId: driver.jobID, OwnerClaim: driver.claim, Names: fileNames[storeID]}
		group.Go(func() error { return driver.KV.DeleteRuns(deleteContext, storeID, request) })
	}
	_ = group.Wait()
	return driver.writeJob(ctx, driver.job.CloneVT(), nil, operations...)
}

func (driver *driver) revokeStalledClaims(ctx context.Context, current *snapshot) error {
	now := driver.Runtime.Now()
	var conditions []metakv.Condition
	var operations []metakv.Operation
	var example queue.Subtask
	var revokedCount, recordBytes int
	for _, subtask := range driver.supervision.stalls.FindStalledClaims(current.subtasks, current.workers, now) {
		if len(operations) >= maxPageOperationCount || recordBytes >= maxPageBytes {
			break
		}
		record := subtask.Record.CloneVT()
		takeover.RecordRevocation(record, subtask.Holder)
		subtaskKey, claimKey := queue.MakeSubtaskKey(driver.jobID, record.Id), queue.MakeClaimKey(driver.jobID, record.Id)
		conditions = append(conditions, metakv.RequireModifiedAt(subtaskKey, subtask.ModRevision), metakv.RequireCreatedAt(claimKey, subtask.FencingToken))
		operations = append(operations, metakv.Delete(claimKey), metakv.Put(subtaskKey, queue.Encode(record)))
		example, revokedCount, recordBytes = subtask, revokedCount+1, recordBytes+record.SizeVT()
	}
	if len(operations) == 0 {
		return nil
	}
	next := driver.job.CloneVT()
	queue.AddJobEvent(next, now, "revocation", "revoked %d claims without progress for %s, such as that of %s on subtask %d",
		revokedCount, takeover.GetStallTimeout(example.Record), example.Holder, example.Record.Id)
	if err := driver.writeJob(ctx, next, conditions, operations...); err != nil {
		return err
	}
	revokedClaimsCounter.Add(float64(revokedCount))
	return nil
}

// describeSlowStores names the stores that most likely slow a build, or returns "".
func describeSlowStores(stores []*pb.StoreStatus) string {
	for _, cause := range []struct {
		description string
		isAffected  func(status *pb.StoreStatus) bool
	}{
		{"stalled disk", func(status *pb.StoreStatus) bool { return status.Statistics.GetIsDiskStalled() }},
		{"full disk", func(status *pb.StoreStatus) bool { return status.Statistics.GetIsDiskFull() }},
		{"unreachable store", func(status *pb.StoreStatus) bool { return !status.Store.IsAlive }},
		{"pacing for foreground latency", func(status *pb.StoreStatus) bool { return status.Statistics != nil && status.Statistics.BuildShare < 1 }},
	} {
		var names []string
		for _, status := range stores {
			if !status.Store.IsLost && cause.isAffected(status) {
				names = append(names, status.Store.Name)
			}
		}
		if len(names) > maxNamedStoreCount {
			// The exact set changes too often to be worth a write each time.
			return cause.description + ": many stores"
		}
		if len(names) > 0 {
			return fmt.Sprintf("%s: %s", cause.description, strings.Join(names, ", "))
		}
	}
	return ""
}

// supervisePause notices a dropped table, deletes obsolete runs, and resumes a job that a full disk paused.
func (driver *driver) supervisePause(ctx context.Context) error {
	for pauseDuration := time.Duration(0); ; pauseDuration += supervisionInterval {
		var obsoleteRuns []queue.Run
		waitContext, cancel := driver.Runtime.WithTimeout(ctx, supervisionInterval)
		err := driver.Mirror.WaitForState(waitContext, func(state *queue.State) bool {
			job := state.GetJob(driver.jobID)
			if job == nil {
				return true
			}
			obsoleteRuns = job.GetObsoleteRuns()
			return job.ModRevision != driver.modRevision
		})
		cancel()
		if err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		if _, err := driver.catalog.GetTableByID(ctx, driver.job.TableId); err != nil {
			return err
		}
		if len(obsoleteRuns) > 0 {
			return driver.deleteObsoleteRuns(ctx, obsoleteRuns)
		}
		if !driver.job.IsPausedByFullDisk || pauseDuration < minDiskPause {
			continue
		}
		stores, err := driver.Cluster.ListStores(ctx)
		if err != nil {
			return err
		}
		isFull := func(status *pb.StoreStatus) bool { return status.Store.IsAlive && status.Statistics.GetIsDiskFull() }
		if pauseDuration >= maxDiskPause || !slices.ContainsFunc(stores, isFull) {
			next := driver.job.CloneVT()
			queue.ResumeJob(next, driver.Runtime.Now(), "trying again after a full disk")
			return driver.writeJob(ctx, next, nil)
		}
	}
}
