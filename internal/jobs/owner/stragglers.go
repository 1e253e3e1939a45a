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
	maxTotalSubtaskCount    = 32 << 10
)

// A Bisector returns a key near the middle of a subtask's remainder, and the rows in that remainder. It returns
// nil if it finds no such key, and may do so if there are at most minRowCount rows.
type Bisector func(ctx context.Context, subtask *pb.Subtask, minRowCount uint64) (cutKey []byte, rowCount uint64)

// SplitStragglers gives idle slots the second half of slow subtasks. Their holders keep the claims.
func (driver *Driver) SplitStragglers(ctx context.Context, current *Snapshot, bisect Bisector) error {
	if current.rowLimit > 0 || len(current.Subtasks) >= maxTotalSubtaskCount {
		return nil
	}
	searchContext, cancel := driver.Runtime.WithTimeout(ctx, SupervisionInterval)
	defer cancel()
	var conditions []metakv.Condition
	var operations []metakv.Operation
	var tails []*pb.Subtask
	for _, subtask := range current.Subtasks {
		if len(tails) >= min(current.idleSlots, maxStragglersPerRound) || searchContext.Err() != nil {
			break
		}
		cutKey := chooseStragglerCut(searchContext, subtask, bisect)
		if cutKey == nil {
			continue
		}
		head := subtask.Record.CloneVT()
		tails = append(tails, &pb.Subtask{Kind: head.Kind, IsRescan: head.IsRescan, Span: &pb.Span{StartKey: cutKey, EndKey: head.Span.EndKey}})
		head.Span.EndKey = cutKey
		key := queue.MakeSubtaskKey(driver.JobID, head.Id)
		conditions = append(conditions, metakv.RequireModifiedAt(key, subtask.ModRevision))
		operations = append(operations, metakv.Put(key, queue.Encode(head)))
	}
	if len(tails) == 0 {
		return nil
	}
	next := driver.Job.CloneVT()
	next.SubtaskCount += uint64(len(tails))
	queue.AddJobEvent(next, driver.Runtime.Now(), "split", "split the remainder of %d slow subtasks", len(tails))
	if err := driver.WriteJob(ctx, next, conditions, append(operations, driver.numberSubtasks(tails)...)...); err != nil {
		return err
	}
	splitSubtasksCounter.Add(float64(len(tails)))
	return nil
}

// chooseStragglerCut returns the middle of the subtask's remainder, or nil if it is no straggler.
func chooseStragglerCut(ctx context.Context, subtask queue.Subtask, bisect Bisector) []byte {
	record := subtask.Record
	if subtask.FencingToken == 0 || record.LastCheckpointRowCount == 0 {
		return nil
	}
	cutKey, remainingRowCount := bisect(ctx, record, minStragglerCheckpoints*record.LastCheckpointRowCount)
	isInterior := len(SelectInteriorKeys([][]byte{cutKey}, record.GetRemainingSpan())) > 0
	checkpointCount := float64(remainingRowCount) / float64(record.LastCheckpointRowCount)
	remainingMicroseconds := checkpointCount * float64(record.LastCheckpointMicroseconds)
	if !isInterior || checkpointCount <= minStragglerCheckpoints || remainingMicroseconds < float64(minStragglerDuration.Microseconds()) {
		return nil
	}
	return cutKey
}
