package catalog

// A gateway that has missed the publication of a non-unique index still maintains it, and gives the same answers without it.
// Only a hint could show the difference, and that reads etcd. So CREATE INDEX need not wait for a failed gateway. See journal/failover.md.

import (
	"context"
	"slices"
	"time"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

const (
	minResponseTimeout = time.Second
	// responseRoundTripCount covers a grant, for which the stores persist a position of meta.
	responseRoundTripCount = 40
)

// getResponseTimeout returns how long a lease stays in use after its version was replaced. A gateway whose renewal or release
// is later than that counts as unresponsive.
func (manager *LeaseManager) getResponseTimeout(roundTrip time.Duration) time.Duration {
	return max(min(responseRoundTripCount*roundTrip, 2*manager.getRenewalInterval()), minResponseTimeout)
}

// WaitForResponsiveGateways lets this gateway, and each other one that responds, plan with the current version of a table.
// Unlike WaitForGateways, it proves nothing about the others.
func (manager *LeaseManager) WaitForResponsiveGateways(ctx context.Context, tableID, version uint64) error {
	catalog := manager.catalog
	// The watch gets the first attempt, because it replaces a lease without stalling transactions.
	defer manager.supersedeOlderLeases(tableID, version)
	startUptime := catalog.runtime.GetUptime()
	timestamp, err := catalog.cluster.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	responseTimeout := manager.getResponseTimeout(catalog.runtime.GetUptime() - startUptime)
	minExpiry := keys.AddDuration(timestamp, manager.ttl-manager.getRenewalInterval()-responseTimeout)
	waitContext, cancel := catalog.runtime.WithTimeout(ctx, responseTimeout)
	defer cancel()
	for waitContext.Err() == nil {
		// An error only ends the wait early.
		records, revision, _ := catalog.listOlderLeases(waitContext, tableID, version)
		if !slices.ContainsFunc(removeRetainedLeases(records), func(record leaseRecord) bool { return record.expiryTimestamp >= minExpiry }) {
			break
		}
		catalog.waitForChange(waitContext, makeTableLeasePrefix(tableID), revision, responseTimeout)
	}
	return ctx.Err()
}

// RefreshIndexes precedes the lease of a statement that names indexes. If one of them has become public
// before the call, the table's next lease has it in that state or a later one. It reads etcd only for an index that is not public.
func (manager *LeaseManager) RefreshIndexes(ctx context.Context, database, table string, indexNames []string) error {
	if len(indexNames) == 0 {
		return nil
	}
	manager.condition.Lock()
	lease := manager.leases[makeTableName(database, table)]
	manager.condition.Unlock()
	if lease == nil || !slices.ContainsFunc(indexNames, func(name string) bool {
		index := lease.Table.FindIndex(name)
		return index != nil && index.State != pb.IndexState_INDEX_STATE_PUBLIC
	}) {
		return nil
	}
	current, err := manager.catalog.GetTable(ctx, database, table)
	if err == nil {
		manager.supersedeOlderLeases(current.TableId, current.Version)
	}
	return err
}

// supersedeOlderLeases does what the watch will do once it shows version.
func (manager *LeaseManager) supersedeOlderLeases(tableID, version uint64) {
	manager.condition.Lock()
	defer manager.condition.Unlock()
	for _, lease := range manager.listLeases() {
		if lease.Table.TableId == tableID && lease.Table.Version < version {
			manager.supersedeLease(lease)
		}
	}
}
