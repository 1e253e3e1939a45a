package indexdrop

import (
	"context"
	"errors"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/txn"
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
func resolveStagedRows(ctx context.Context, driver *owner.Driver, table *pb.Table, indexKeyspaceID uint32) error {
	resolveErr := driver.RunWithWaitReason(ctx, "a range of the table is unavailable or locked by a transaction", func() error {
		resolveContext, cancel := context.WithCancel(ctx)
		group, _ := concurrency.NewGroup(ctx, driver.Runtime, 0)
		group.Go(func() error {
			for concurrency.Sleep(resolveContext, driver.Runtime, quorumCheckInterval) == nil {
				if hasLostQuorum, _ := driver.HasRangeWithoutQuorum(resolveContext, indexKeyspaceID); hasLostQuorum {
					cancel()
				}
			}
			return nil
		})
		err := txn.ResolveKeyspaceLocks(resolveContext, driver.KV, table.KeyspaceId)
		cancel()
		return errors.Join(err, group.Wait())
	})
	if resolveErr == nil {
		return nil
	}
	if hasLostQuorum, err := driver.HasRangeWithoutQuorum(ctx, indexKeyspaceID); !hasLostQuorum {
		return errors.Join(resolveErr, err)
	}
	holds, _, err := driver.Metadata.List(ctx, metakv.ReaderHoldPrefix)
	for _, hold := range holds {
		if timestamp, err := metakv.DecodeNumber(hold); err != nil || timestamp < table.ActivationTimestamp {
			return errors.Join(resolveErr, err)
		}
	}
	return err
}
