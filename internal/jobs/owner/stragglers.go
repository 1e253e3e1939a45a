package owner

import (
	"context"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
)

const (
	// A subtask is split only if its remainder would take longer than minStragglerDuration and more
	// than minStragglerCheckpoints checkpoints, so that the checkpoint in progress ends before the cut.
	minStragglerDuration    = 4 * time.Second
	minStragglerCheckpoints = 3
	maxStragglersPerRound   = 32
	maxTotalSubtaskCount    = 4 * maxSubtaskCount
	stragglerSampleRowCount = 64
)

// splitStragglers gives idle slots the second half of slow subtasks. Their holders keep the claims.
func (driver *driver) splitStragglers(ctx context.Context, current *snapshot) error {
	if current.rowLimit > 0 || len(current.subtasks) >= maxTotalSubtaskCount {
		return nil
	}
	searchContext, cancel := driver.Runtime.WithTimeout(ctx, supervisionInterval)
	defer cancel()
	var conditions []metakv.Condition
	var operations []metakv.Operation
	var tails []*pb.Subtask
	for _, subtask := range current.subtasks {
		if len(tails) >= min(current.idleSlots, maxStragglersPerRound) || searchContext.Err() != nil {
			break
		}
		cutKey := driver.chooseStragglerCut(searchContext, subtask)
		if cutKey == nil {
			continue
		}
		head := subtask.Record.CloneVT()
		tails = append(tails, &pb.Subtask{Kind: head.Kind, IsRescan: head.IsRescan, Span: &pb.Span{StartKey: cutKey, EndKey: head.Span.EndKey}})
		head.Span.EndKey = cutKey
		key := queue.MakeSubtaskKey(driver.jobID, head.Id)
		conditions = append(conditions, metakv.RequireModifiedAt(key, subtask.ModRevision))
		operations = append(operations, metakv.Put(key, queue.Encode(head)))
	}
	if len(tails) == 0 {
		return nil
	}
	next := driver.job.CloneVT()
	next.SubtaskCount += uint64(len(tails))
	queue.AddJobEvent(next, driver.Runtime.Now(), "split", "split the remainder of %d slow subtasks", len(tails))
	if err := driver.writeJob(ctx, next, conditions, append(operations, driver.numberSubtasks(tails)...)...); err != nil {
		return err
	}
	splitSubtasksCounter.Add(float64(len(tails)))
	return nil
}

// chooseStragglerCut returns the middle of the subtask's remainder, or nil if it is no straggler.
func (driver *driver) chooseStragglerCut(ctx context.Context, subtask queue.Subtask) []byte {
	record := subtask.Record
	if subtask.FencingToken == 0 || record.LastCheckpointRowCount == 0 || record.Kind == pb.SubtaskKind_SUBTASK_KIND_COMBINE {
		return nil
	}
	var cutKeys [][]byte
	var remainingRowCount uint64
	if record.Kind == pb.SubtaskKind_SUBTASK_KIND_SCAN {
		size, err := driver.KV.EstimateSize(ctx, record.GetRemainingSpan(), firstSampleRangeCount)
		if err != nil || size.RowCount <= minStragglerCheckpoints*record.LastCheckpointRowCount {
			return nil
		}
		sample, err := sampleTable(ctx, driver.KV, size.Parts, driver.job.Plan.Table, nil, stragglerSampleRowCount, minSampleBytes)
		if err != nil {
			return nil
		}
		cutKeys, remainingRowCount = selectInteriorKeys(chooseCutKeys(sample.rowKeys, 2), record.GetRemainingSpan()), size.RowCount
	} else {
		// A cut between partitions keeps the digest of each partition in one subtask.
		cutKeys = selectInteriorKeys(driver.plan.PartitionKeys, record.GetRemainingSpan())
		remainingRowCount = uint64(len(cutKeys)+1) * driver.job.Plan.EstimatedRowCount / uint64(len(driver.plan.PartitionKeys))
	}
	checkpointCount := float64(remainingRowCount) / float64(record.LastCheckpointRowCount)
	remainingMicroseconds := checkpointCount * float64(record.LastCheckpointMicroseconds)
	if len(cutKeys) == 0 || checkpointCount <= minStragglerCheckpoints || remainingMicroseconds < float64(minStragglerDuration.Microseconds()) {
		return nil
	}
	return cutKeys[len(cutKeys)/2]
}
