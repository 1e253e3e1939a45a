package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rangefill/internal/rpc/pb"
)

// isRecentlyRenewed reports, without a request, that no schema change has found the lease expired.
func (lease *Lease) isRecentlyRenewed() bool {
	manager := lease.manager
	manager.condition.Lock()
	defer manager.condition.Unlock()
	// MarkAllIndexesUnverified outlasts this period, whatever the oracle does.
	return !lease.isSuperseded && manager.catalog.runtime.GetUptime()-lease.renewalUptime < min(manager.ttl, DefaultLeaseTTL)/2
}

// IsSuperseded reports whether a new transaction would get another lease.
func (lease *Lease) IsSuperseded() bool {
	lease.manager.condition.Lock()
	defer lease.manager.condition.Unlock()
	return lease.isSuperseded
}

// CheckIndexRead follows each read through index, which is verified in the lease's version. It fails with
// ErrSchemaChanged if the index has been marked or deleted since, because a loss does not wait for an expired lease.
func (lease *Lease) CheckIndexRead(ctx context.Context, index *pb.Index) error {
	if lease.isRecentlyRenewed() {
		return nil
	}
	current, err := lease.manager.catalog.readTable(ctx, lease.Table.TableId)
	if err != nil && !errors.Is(err, ErrTableNotFound) {
		return err
	}
	var isIntact bool
	if position := slices.IndexFunc(current.GetIndexes(), func(latest *pb.Index) bool { return latest.KeyspaceId == index.KeyspaceId }); position >= 0 {
		isIntact = current.Indexes[position].VerifiedTimestamp == index.VerifiedTimestamp && current.FindUnverifiedIndex(index) == nil
	} else if isIntact, err = lease.manager.catalog.isKeptForReaders(ctx, index); err != nil {
		return err
	}
	if !isIntact {
		return fmt.Errorf("%w: index %s of %s was dropped or marked as unverified after version %d",
			ErrSchemaChanged, index.Name, lease.Table.GetQualifiedName(), lease.Table.Version)
	}
	return nil
}
