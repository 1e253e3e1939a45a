package schemachange

import (
	"context"
	"time"

	"rangefill/internal/cluster/gc"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/platform/concurrency"
)

const (
	olderSnapshotTimeout = 5 * time.Second
	snapshotPollInterval = 100 * time.Millisecond
)

// WaitForOlderSnapshots returns a timestamp from which on the complete keyspaces of a replacement may be read. It gives older
// snapshots time to end, because one that first reads the table after the switch could read neither the old nor the new ones.
func WaitForOlderSnapshots(ctx context.Context, driver *owner.Driver) (uint64, error) {
	timestamp, err := driver.KV.GetTimestamp(ctx)
	if err != nil {
		return 0, err
	}
	return timestamp, driver.RunWithWaitReason(ctx, "an open transaction is too old to read the new index", func() error {
		for range olderSnapshotTimeout / snapshotPollInterval {
			if hasOlder, err := gc.HasSnapshotBefore(ctx, driver.Metadata, timestamp); err != nil || !hasOlder {
				return err
			}
			if err := concurrency.Sleep(ctx, driver.Runtime, snapshotPollInterval); err != nil {
				return err
			}
		}
		return nil
	})
}
