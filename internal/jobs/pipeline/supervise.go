package pipeline

import (
	"bytes"
	"context"
	"slices"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// StartSubtasks writes the first subtasks, and moves the job to JOB_STEP_BACKFILL, or to JOB_STEP_SEAL
// if sourceSpan is empty. Every ingested record gets barrierTimestamp.
func StartSubtasks(ctx context.Context, driver *owner.Driver, sourceSpan *pb.Span, barrierTimestamp uint64) error {
	return divideScan(driver, sourceSpan).startSubtasks(ctx, driver, barrierTimestamp)
}

// scanDivision holds the scan subtasks of a job, their inputs, and the fields of its record that describe them.
type scanDivision struct {
	sourceSpan   *pb.Span
	shardEndKeys [][]byte
	groupCount   uint32
	subtasks     []*pb.Subtask
	inputs       []metakv.Operation
}

func divideScan(driver *owner.Driver, sourceSpan *pb.Span) *scanDivision {
	return &scanDivision{sourceSpan: sourceSpan, subtasks: owner.MakeSubtasks(pb.SubtaskKind_SUBTASK_KIND_SCAN, sourceSpan, driver.Plan.ScanKeys, 1)}
}

func (scan *scanDivision) startSubtasks(ctx context.Context, driver *owner.Driver, barrierTimestamp uint64) error {
	if scan.sourceSpan.IsEmpty() {
		// No ingest subtask has ever existed, so the base of the targets is empty already.
		next := driver.Job.CloneVT()
		next.Step, next.BarrierTimestamp, next.SourceSpan = pb.JobStep_JOB_STEP_SEAL, barrierTimestamp, scan.sourceSpan
		queue.AddJobEvent(next, driver.Runtime.Now(), "phase", "there are no rows to scan")
		return driver.WriteJob(ctx, next, nil)
	}
	subtasks, ingestCount := scan.subtasks, len(MakeTargetSubtasks(driver, pb.SubtaskKind_SUBTASK_KIND_INGEST, driver.Plan.ListKeyspaceIDs()))
	// Ingest subtasks that need transactions of their own are written while the scan runs.
	if len(subtasks)+ingestCount <= owner.MaxPageOperationCount || !driver.KV.Gate.IsEnabled(clusterversion.DeferredIngestSubtasks) {
		ingests, err := makeIngestSubtasks(ctx, driver)
		if err != nil {
			return err
		}
		subtasks = slices.Concat(subtasks, ingests)
	}
	return driver.AddSubtasks(ctx, subtasks, func(next *pb.Job) {
		next.Step, next.BarrierTimestamp = pb.JobStep_JOB_STEP_BACKFILL, barrierTimestamp
		next.SourceSpan, next.ShardEndKeys, next.ScanGroupCount = scan.sourceSpan, scan.shardEndKeys, scan.groupCount
		queue.AddJobEvent(next, driver.Runtime.Now(), "phase", "scan started with %d scan and %d ingest subtasks", len(scan.subtasks), ingestCount)
		if scan.groupCount > 0 {
			queue.AddJobEvent(next, driver.Runtime.Now(), "phase", "the scan subtasks are grouped by the hosts of their replicas")
		}
	}, scan.inputs...)
}

// MakeTargetSubtasks cuts target keyspaces into subtasks of whole partitions.
func MakeTargetSubtasks(driver *owner.Driver, kind pb.SubtaskKind, keyspaceIDs []uint32) (subtasks []*pb.Subtask) {
	for _, keyspaceID := range keyspaceIDs {
		ordered := owner.MakeSubtasks(kind, keys.MakeKeyspaceSpan(keyspaceID), driver.Plan.PartitionKeys, int(driver.Job.Plan.PartitionsPerSubtask))
		subtasks = append(subtasks, interleaveSubtasks(ordered, int(driver.Job.Plan.StripeCount))...)
	}
	return subtasks
}

// interleaveSubtasks orders subtasks so that workers advance through several regions of the index at
// once. The cost per entry differs between regions, so in key order the rate so far would not predict
// the remaining time. Each stripe has equally many regions, so that all groups of stores serve merges.
func interleaveSubtasks(subtasks []*pb.Subtask, stripeCount int) (interleaved []*pb.Subtask) {
	const regionsPerStripe = 7
	regionCount := regionsPerStripe * max(stripeCount, 1)
	regionLength := (len(subtasks) + regionCount - 1) / regionCount
	for offset := range regionLength {
		for position := offset; position < len(subtasks); position += regionLength {
			interleaved = append(interleaved, subtasks[position])
		}
	}
	return interleaved
}

// SuperviseSubtasks is JOB_STEP_BACKFILL. It waits for the workers, does at most one round of what they cannot do,
// and finally moves the job to JOB_STEP_SEAL. bisectScan splits slow scan subtasks.
func SuperviseSubtasks(ctx context.Context, driver *owner.Driver, bisectScan owner.Bisector) error {
	// needsRunWork is true if no subtask will make the runs ready for ingest.
	var lacksIngests, isDone, needsRunWork bool
	current, err := driver.WaitForSnapshot(ctx, func(job *queue.Job) bool {
		// The write of the ingest subtasks fails the claim requests in flight, so it waits for the first inspection.
		lacksIngests = !slices.ContainsFunc(job.GetSubtasks(), func(subtask queue.Subtask) bool { return subtask.Kind == pb.SubtaskKind_SUBTASK_KIND_INGEST })
		if lacksIngests {
			return !job.HasUnfinished(pb.SubtaskKind_SUBTASK_KIND_SCAN)
		}
		// Once every record is ingested, a lost run no longer matters.
		isDone = !job.HasUnfinished(pb.SubtaskKind_SUBTASK_KIND_INGEST)
		needsRunWork = !job.HasUnfinished(pb.SubtaskKind_SUBTASK_KIND_SCAN) && !job.HasUnfinished(pb.SubtaskKind_SUBTASK_KIND_COMBINE) && !job.IsReadyToIngest()
		return isDone || needsRunWork
	})
	if err != nil {
		return err
	}
	if lacksIngests {
		ingests, err := makeIngestSubtasks(ctx, driver)
		if err != nil {
			return err
		}
		return driver.AddSubtasks(ctx, ingests, func(*pb.Job) {})
	}
	if isDone {
		return finishIngest(ctx, driver, current)
	}
	if gaps := findRunGaps(driver.Job.SourceSpan, current); len(gaps) > 0 {
		return createRescanSubtasks(ctx, driver, gaps)
	}
	if needsRunWork && !queue.AreRunsTiling(current.Runs, driver.Job.SourceSpan) {
		return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INTERNAL, "the %d runs of job %d overlap", len(current.Runs), driver.JobID)
	}
	plan := driver.Job.Plan
	forecast := makeScanForecast(plan, current.Subtasks)
	if combines := planCombines(driver.Plan, driver.Job.SourceSpan, current, forecast.chooseCombineWidth(plan)); len(combines) > 0 {
		return driver.AddSubtasks(ctx, combines, func(*pb.Job) {})
	}
	if needsRunWork {
		return createCombineSubtasks(ctx, driver, current.Runs)
	}
	if plan.PartitionsPerSlice == 0 && forecast.needsCombine(plan) {
		return startCoarseRuns(ctx, driver, forecast)
	}
	if err := driver.SuperviseClaims(ctx, current); err != nil {
		return err
	}
	return driver.SplitStragglers(ctx, current, func(ctx context.Context, subtask *pb.Subtask, minRowCount uint64) ([]byte, uint64) {
		switch subtask.Kind {
		case pb.SubtaskKind_SUBTASK_KIND_SCAN:
			return bisectScan(ctx, subtask, minRowCount)
		case pb.SubtaskKind_SUBTASK_KIND_INGEST:
			return BisectPartitions(driver, subtask)
		default:
			return nil, 0
		}
	})
}

// BisectPartitions implements owner.Bisector for a subtask of MakeTargetSubtasks. A cut between partitions keeps
// the digest of each partition in one subtask.
func BisectPartitions(driver *owner.Driver, subtask *pb.Subtask) (cutKey []byte, rowCount uint64) {
	cutKeys := owner.SelectInteriorKeys(driver.Plan.PartitionKeys, subtask.GetRemainingSpan())
	if len(cutKeys) == 0 {
		return nil, 0
	}
	return cutKeys[len(cutKeys)/2], uint64(len(cutKeys)+1) * driver.Job.Plan.EstimatedRowCount / uint64(len(driver.Plan.PartitionKeys))
}

func finishIngest(ctx context.Context, driver *owner.Driver, current *owner.Snapshot) error {
	if err := owner.CheckTiling(current.Subtasks, pb.SubtaskKind_SUBTASK_KIND_INGEST, driver.Plan.ListKeyspaceIDs()); err != nil {
		return err
	}
	next := driver.Job.CloneVT()
	next.Step = pb.JobStep_JOB_STEP_SEAL
	queue.AddJobEvent(next, driver.Runtime.Now(), "phase", "ingest finished from %d runs", len(current.Runs))
	// Rescans that are no longer needed end with their claims.
	var operations []metakv.Operation
	for _, subtask := range current.Subtasks {
		if record := subtask.Record; !record.IsDone() {
			record = record.CloneVT()
			record.NextKey = record.Span.EndKey
			operations = append(operations,
				metakv.Put(queue.MakeSubtaskKey(driver.JobID, record.Id), queue.Encode(record)), metakv.Delete(queue.MakeClaimKey(driver.JobID, record.Id)))
		}
	}
	lastPage, err := driver.WritePages(ctx, operations)
	if err != nil {
		return err
	}
	return driver.WriteJob(ctx, next, nil, lastPage...)
}

// findRunGaps returns the parts of the source that neither a run nor an unfinished scan covers.
func findRunGaps(sourceSpan *pb.Span, current *owner.Snapshot) (gaps []*pb.Span) {
	spans := []*pb.Span{{StartKey: sourceSpan.EndKey, EndKey: sourceSpan.EndKey}}
	for _, run := range current.Runs {
		spans = append(spans, run.Record.Span)
	}
	for _, subtask := range current.Subtasks {
		if subtask.Record.Kind == pb.SubtaskKind_SUBTASK_KIND_SCAN && !subtask.Record.IsDone() {
			spans = append(spans, subtask.Record.GetRemainingSpan())
		}
	}
	slices.SortFunc(spans, func(left, right *pb.Span) int { return bytes.Compare(left.StartKey, right.StartKey) })
	nextKey := sourceSpan.StartKey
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

func createRescanSubtasks(ctx context.Context, driver *owner.Driver, gaps []*pb.Span) error {
	var subtasks []*pb.Subtask
	cutKeys := listScanCutKeys(driver)
	for _, gap := range gaps {
		subtasks = append(subtasks, owner.MakeSubtasks(pb.SubtaskKind_SUBTASK_KIND_SCAN, gap, cutKeys, 1)...)
	}
	for _, subtask := range subtasks {
		subtask.IsRescan = true
	}
	return driver.AddSubtasks(ctx, subtasks, func(next *pb.Job) {
		queue.AddJobEvent(next, driver.Runtime.Now(), "lost_run", "%d new scan subtasks recompute lost runs", len(subtasks))
	})
}

// SealTargets ends all ingest durably. It does not use driver.Job.
func SealTargets(ctx context.Context, driver *owner.Driver) error {
	group, ctx := concurrency.NewGroup(ctx, driver.Runtime, 0)
	for _, keyspaceID := range driver.Plan.ListKeyspaceIDs() {
		group.Go(func() error { return driver.KV.SealKeyspace(ctx, driver.Claim, keyspaceID) })
	}
	return group.Wait()
}
