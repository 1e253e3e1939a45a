package owner

import (
	"cmp"
	"context"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
)

const (
	// holdTTL outlasts a change of owner and the takeover of a stalled claim.
	holdTTL             = 2 * time.Minute
	holdRenewalInterval = 15 * time.Second
)

// snapshotHold describes the last renewal of a job's hold.
type snapshotHold struct {
	timestamp, checkpointCount uint64
	uptime                     time.Duration
}

// HoldSnapshot asks garbage collection to keep timestamp readable. A kind calls it after each WaitForSnapshot. The hold
// ends with the job, and about holdTTL after its last checkpoint, so that a paused or blocked job does not fill the
// disks. Stores then reject the job's reads with ERROR_CODE_BELOW_SAFE_POINT.
func (driver *Driver) HoldSnapshot(ctx context.Context, timestamp uint64, subtasks []queue.Subtask) error {
	previous, next := driver.hold, snapshotHold{timestamp: timestamp, uptime: driver.Runtime.GetUptime()}
	for _, subtask := range subtasks {
		next.checkpointCount += subtask.Record.Counters.CheckpointCount
	}
	if timestamp == previous.timestamp && (next.checkpointCount == previous.checkpointCount || next.uptime-previous.uptime < holdRenewalInterval) {
		return nil
	}
	lease, err := driver.Metadata.GrantLease(ctx, holdTTL)
	if err != nil {
		return err
	}
	result, err := driver.Metadata.Commit(ctx, driver.makeWriteConditions(), metakv.PutWithLease(queue.MakeHoldKey(driver.JobID), metakv.EncodeNumber(timestamp), lease))
	if err != nil || !result.IsApplied {
		return cmp.Or(err, ErrConflict)
	}
	driver.hold = next
	return nil
}
