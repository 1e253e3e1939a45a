package indexdrop

import (
	"context"
	"errors"
	"time"

	"rangefill/internal/cluster/gc"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// quorumCheckInterval is the period in which resolveStagedRows checks whether the index has lost a quorum.
const quorumCheckInterval = 5 * time.Second

// resolveStagedRows precedes the deletion of an index that queries have read. Recovery counts the key of a deleted
// index as staged, and could thus commit a row below a snapshot that has missed its entry.
//
// If the index has lost a quorum, some rows cannot be resolved. It is then deleted once no such snapshot is in use.
func resolveStagedRows(ctx context.Context, driver *owner.Driver, table *pb.Table, indexes []*pb.Index) error {
	resolveErr := driver.RunWithWaitReason(ctx, "a range of the table is unavailable or locked by a transaction", func() error {
		resolveContext, cancel := context.WithCancel(ctx)
		group, _ := concurrency.NewGroup(ctx, driver.Runtime, 0)
		group.Go(func() error {
			for concurrency.Sleep(resolveContext, driver.Runtime, quorumCheckInterval) == nil {
				if hasLostQuorum, _ := hasIndexWithoutQuorum(resolveContext, driver, indexes); hasLostQuorum {
					cancel()
				}
			}
			return nil
		})
		err := gc.ResolveKeyspaceLocks(resolveContext, driver.KV, table.KeyspaceId)
		cancel()
		return errors.Join(err, group.Wait())
	})
	if resolveErr == nil {
		return nil
	}
	if hasLostQuorum, err := hasIndexWithoutQuorum(ctx, driver, indexes); !hasLostQuorum {
		return errors.Join(resolveErr, err)
	}
	if hasOlder, err := gc.HasSnapshotBefore(ctx, driver.Metadata, table.ActivationTimestamp); hasOlder || err != nil {
		return errors.Join(resolveErr, err)
	}
	return nil
}

func hasIndexWithoutQuorum(ctx context.Context, driver *owner.Driver, indexes []*pb.Index) (bool, error) {
	for _, index := range indexes {
		if hasLostQuorum, err := driver.HasRangeWithoutQuorum(ctx, index.KeyspaceId); hasLostQuorum || err != nil {
			return hasLostQuorum, err
		}
	}
	return false, nil
}
