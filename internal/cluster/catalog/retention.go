package catalog

// A change of a table's indexes fails no transaction: a gateway retains its lease on the previous version for as
// long as a transaction pins it. journal/index-changes-and-transactions.md has the safety argument.

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// retainablePrefix maps a table id to the version whose leases gateways may retain. It affects only how
	// long a change waits, so its deletion is always safe.
	retainablePrefix = "retainable-versions/"
	// retentionDelay lets short transactions end without a further etcd request.
	retentionDelay        = 20 * time.Millisecond
	retentionRetryDelay   = 100 * time.Millisecond
	maxNamedConnectionIDs = 8
)

// isIndexChange reports whether next adds, removes or alters an index, a pending change or a child table, and keeps the rest of current.
func isIndexChange(current, next *pb.Table) bool {
	expected := current.CloneVT()
	expected.Indexes, expected.Change, expected.ChildTables = next.Indexes, next.Change, next.ChildTables
	return next.EqualVT(expected) && !next.EqualVT(current)
}

// prepareRetention precedes the wait for the leases below current. An index change allows the retention of current.
// Any other change ends that of the previous version, so that open transactions delay it by at most one TTL.
func (catalog *Catalog) prepareRetention(ctx context.Context, pending *change, current Table, next *pb.Table) error {
	if (pending.precedesSwitch || isIndexChange(current.Table, next)) && !faults.IsDisabled(faults.LeaseRetention) {
		// Delete with clusterversion.Oldest.
		if isEnabled, err := catalog.IsFeatureEnabled(ctx, clusterversion.LeaseRetention); !isEnabled {
			return err
		}
		pending.operations = append(pending.operations, metakv.Put(makeIDKey(retainablePrefix, current.TableId), metakv.EncodeNumber(current.Version)))
		return nil
	}
	return catalog.EndRetention(ctx, current.TableId)
}

// EndRetention lets the leases below the table's current version expire, which fails their transactions.
func (catalog *Catalog) EndRetention(ctx context.Context, tableID uint64) error {
	key := makeIDKey(retainablePrefix, tableID)
	retainable, err := catalog.store.Get(ctx, key)
	if retainable.Exists() {
		_, _, err = catalog.commitOperations(ctx, []metakv.Condition{metakv.RequireModifiedAt(key, retainable.ModRevision)}, metakv.Delete(key))
	}
	return err
}

// startRetention serves the transactions of a superseded lease until they have ended. The caller holds the mutex.
func (manager *LeaseManager) startRetention(lease *Lease) {
	// This reference orders the deletion of the lease after the last renewal.
	lease.referenceCount++
	lease.mayBeExtended = lease.hasConditionalExtensions
	manager.catalog.runtime.Go(func() {
		defer lease.Release()
		defer lease.endExtensions()
		timeout := manager.ttl / 2
		for delay, isPinned := retentionDelay, false; manager.waitForRetentionStep(lease, delay, isPinned); {
			ctx, cancel := manager.catalog.runtime.WithTimeout(context.Background(), timeout)
			var err error
			isPinned, err = manager.retainLease(ctx, lease)
			cancel()
			switch {
			case err != nil:
				slog.Debug("failed to retain a schema lease", "table", lease.Table.GetQualifiedName(), "version", lease.Table.Version, "error", err)
				delay, timeout = retentionRetryDelay, max(timeout, min(2*timeout, lateRenewalTimeout/2))
			case !lease.hasOutdatedIndexes.Load():
				return
			default:
				delay, timeout = manager.getRenewalInterval(), manager.ttl/2
			}
		}
	})
}

// waitForRetentionStep waits for delay, or for the last pin's end if isPinned. It reports whether the lease is still in use.
func (manager *LeaseManager) waitForRetentionStep(lease *Lease, delay time.Duration, isPinned bool) bool {
	ctx, cancel := manager.catalog.runtime.WithTimeout(context.Background(), delay)
	defer cancel()
	manager.condition.Lock()
	defer manager.condition.Unlock()
	isInUse := func() bool { return lease.referenceCount > 1 && !manager.isStopped }
	_ = manager.condition.WaitUntil(ctx, func() bool { return !isInUse() || isPinned && len(lease.pinCounts) == 0 })
	return isInUse()
}

// retainLease extends a pinned lease and gives up any other, provided that an index change has superseded it.
func (manager *LeaseManager) retainLease(ctx context.Context, lease *Lease) (isPinned bool, err error) {
	catalog := manager.catalog
	retainableVersion, err := metakv.GetNumber(ctx, catalog.store, makeIDKey(retainablePrefix, lease.Table.TableId))
	isRetainable := retainableVersion == lease.Table.Version
	if err != nil || !isRetainable && !lease.hasOutdatedIndexes.Load() {
		return false, err
	}
	currentTimestamp, err := catalog.cluster.GetTimestamp(ctx)
	if err != nil {
		return false, err
	}
	expiry, connectionIDs := keys.AddDuration(currentTimestamp, manager.ttl), manager.freezePins(lease)
	operations := lease.recordIndexReaders(expiry)
	if lease.hasConditionalExtensions && isRetainable && len(connectionIDs) > 0 {
		return true, lease.extendIfListed(ctx, expiry, manager.formatHolders(connectionIDs), operations)
	}
	lease.endExtensions()
	// Delete the unconditional extension with clusterversion.Oldest.
	isExtended := isRetainable && lease.CheckTimestamp(currentTimestamp) == nil
	if isExtended {
		operations = append(operations, lease.replaceExpiry(expiry, manager.formatHolders(connectionIDs))...)
	} else if len(connectionIDs) == 0 {
		operations = append(operations, metakv.DeletePrefix(lease.grantPrefix))
	}
	if _, _, err = catalog.commitOperations(ctx, nil, operations...); err == nil && isExtended {
		err = lease.confirmExpiry(ctx, expiry)
	}
	return len(connectionIDs) > 0, err
}

// extendIfListed commits operations, and extends the lease unless a waiter has deleted its last key. It may have expired.
func (lease *Lease) extendIfListed(ctx context.Context, expiry uint64, holders []byte, operations []metakv.Operation) error {
	manager, key := lease.manager, lease.grantPrefix+strconv.FormatUint(expiry, 10)
	// An unanswered extension may have replaced the key of the known expiry.
	entries, _, err := manager.catalog.store.List(ctx, lease.grantPrefix)
	if err != nil {
		return err
	}
	if len(entries) == 0 {
		lease.endExtensions()
		_, _, err := manager.catalog.commitOperations(ctx, nil, operations...)
		return err
	}
	var conditions []metakv.Condition
	for _, entry := range entries {
		if !faults.IsDisabled(faults.RetentionCondition) {
			conditions = append(conditions, metakv.RequireCreatedAt(entry.Key, entry.CreateRevision))
		}
		operations = append(operations, metakv.Delete(entry.Key))
	}
	result, _, err := manager.catalog.commitOperations(ctx, conditions, append(operations, metakv.Put(key, holders))...)
	if err != nil || !result.IsApplied {
		return cmp.Or(err, ErrConflict)
	}
	manager.condition.Lock()
	defer manager.condition.Unlock()
	lease.expiryTimestamp.Store(max(expiry, lease.expiryTimestamp.Load()))
	manager.condition.Broadcast()
	return nil
}

// endExtensions fails the transactions that wait for an extension.
func (lease *Lease) endExtensions() {
	lease.manager.condition.Lock()
	defer lease.manager.condition.Unlock()
	lease.mayBeExtended = false
	lease.manager.condition.Broadcast()
}

// freezePins refuses further pins, and returns the connections that hold one. If there are none, the lease is invalid from now on.
func (manager *LeaseManager) freezePins(lease *Lease) (connectionIDs []uint32) {
	manager.condition.Lock()
	defer manager.condition.Unlock()
	lease.hasOutdatedIndexes.Store(true)
	lease.isRelinquished.Store(len(lease.pinCounts) == 0)
	return slices.Sorted(maps.Keys(lease.pinCounts))
}

// confirmExpiry adopts an expiry that etcd has stored, unless the previous one has passed: a schema change may then have stopped waiting.
func (lease *Lease) confirmExpiry(ctx context.Context, expiry uint64) error {
	manager := lease.manager
	timestamp, err := manager.catalog.cluster.GetTimestamp(ctx)
	if err == nil && (lease.CheckTimestamp(timestamp) == nil || faults.IsDisabled(faults.RetentionConfirmation)) {
		manager.condition.Lock()
		defer manager.condition.Unlock()
		lease.expiryTimestamp.Store(max(expiry, lease.expiryTimestamp.Load()))
	}
	return err
}

func (manager *LeaseManager) formatHolders(connectionIDs []uint32) []byte {
	var names []string
	for _, connectionID := range connectionIDs[:min(len(connectionIDs), maxNamedConnectionIDs)] {
		names = append(names, fmt.Sprint("connection ", connectionID))
	}
	if omittedCount := len(connectionIDs) - len(names); omittedCount > 0 {
		names = append(names, fmt.Sprint("and ", omittedCount, " more"))
	}
	return fmt.Appendf(nil, "%s on %s", strings.Join(names, ", "), manager.GatewayName)
}
