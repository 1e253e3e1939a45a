package backup

import (
	"context"
	"slices"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/backupformat"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// A protection expires protectionTTL after the last checkpoint, so that a forgotten job does not fill the disks.
	protectionTTL               = 24 * time.Hour
	protectionExtensionInterval = 10 * time.Minute
)

func putProtection(protection *pb.Protection) metakv.Operation {
	return metakv.Put(metakv.MakeProtectionKey(protection.JobId), queue.Encode(protection))
}

func releaseProtection(jobID uint64) metakv.Operation {
	return metakv.Delete(metakv.MakeProtectionKey(jobID))
}

// protectAllKeyspaces is JOB_STEP_PLAN. The keyspaces of the snapshot are known only after its timestamp.
func protectAllKeyspaces(ctx context.Context, driver *owner.Driver) error {
	timestamp, err := driver.KV.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	next := driver.Job.CloneVT()
	next.Step, next.GetBackup().Name = pb.JobStep_JOB_STEP_CREATE_SUBTASKS, backupformat.MakeName(timestamp, uint32(next.RequestId))
	return driver.WriteJob(ctx, next, nil, putProtection(&pb.Protection{
		JobId: driver.JobID, Timestamp: timestamp, ExpiryTimestamp: keys.AddDuration(timestamp, protectionTTL), CoversAllKeyspaces: !faults.IsDisabled(faults.InitialProtection),
	}))
}

// updateProtection fails the job if its protection has expired. It never recreates one, so an existing one has had no gap.
func updateProtection(ctx context.Context, driver *owner.Driver, update func(*pb.Protection)) error {
	entry, err := driver.Metadata.Get(ctx, metakv.MakeProtectionKey(driver.JobID))
	if err != nil {
		return err
	}
	previous := new(pb.Protection)
	if !entry.Exists() || previous.UnmarshalVT(entry.Value) != nil {
		return backupformat.NewFailure("the snapshot has expired after %s without progress; start the backup again", protectionTTL)
	}
	next := previous.CloneVT()
	if update(next); next.EqualVT(previous) {
		return nil
	}
	return driver.WriteJob(ctx, driver.Job.CloneVT(), []metakv.Condition{metakv.RequireModifiedAt(entry.Key, entry.ModRevision)}, putProtection(next))
}

// extendProtection also limits it to the keyspaces that are being scanned, now that the snapshot is final.
func extendProtection(ctx context.Context, driver *owner.Driver, subtasks []*pb.Subtask) error {
	return updateProtection(ctx, driver, func(protection *pb.Protection) {
		protection.Timestamp, protection.CoversAllKeyspaces, protection.KeyspaceIds = driver.Job.GetBackup().Timestamp, false, nil
		for _, subtask := range subtasks {
			if subtask.Kind == pb.SubtaskKind_SUBTASK_KIND_SCAN && !subtask.IsDone() {
				protection.KeyspaceIds = append(protection.KeyspaceIds, keys.GetKeyspaceID(subtask.Span.StartKey))
			}
			expiry := keys.MakeTimestamp(time.UnixMicro(subtask.LastCheckpointUnixMicroseconds).Add(protectionTTL))
			if expiry > keys.AddDuration(protection.ExpiryTimestamp, protectionExtensionInterval) {
				protection.ExpiryTimestamp = expiry
			}
		}
		slices.Sort(protection.KeyspaceIds)
		protection.KeyspaceIds = slices.Compact(protection.KeyspaceIds)
	})
}
