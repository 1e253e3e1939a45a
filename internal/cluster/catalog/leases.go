package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// DefaultLeaseTTL is how long a dead gateway delays a schema change, and an open transaction any but an index change.
	DefaultLeaseTTL = 10 * time.Second
	renewalsPerTTL  = 4
	// maxIdleRenewalCount is the number of renewals without a transaction after which a lease is released.
	maxIdleRenewalCount = 120
	renewalParallelism  = 16
	renewalBatchLength  = 128
	// maxRenewedIdleLeaseCount limits the leases that are renewed although no transaction has used them since the last renewal.
	maxRenewedIdleLeaseCount = 512
	// lateRenewalTimeout limits how long a transaction waits for the renewal of its expired lease.
	lateRenewalTimeout = time.Minute
	recoveryInterval   = 5 * time.Second
)

// Lease is a gateway's right to use one version of a table. The transactions that use the version
// share it, so a *Lease can serve as the key of a cache.
type Lease struct {
	Table Table

	manager     *LeaseManager
	name        tableName
	grantPrefix string
	// hasConditionalExtensions lets the lease be retained after its expiry. Every extension then requires a key under grantPrefix.
	hasConditionalExtensions bool
	// expiryTimestamp is 0 until the grant is confirmed.
	expiryTimestamp atomic.Uint64
	// hasOutdatedIndexes means that an index change has superseded the lease, and stops new pins. isRelinquished
	// means that the gateway has then given it up. Both are written under the manager's mutex.
	hasOutdatedIndexes, isRelinquished atomic.Bool

	// The manager's mutex guards the fields below.
	referenceCount   int
	idleRenewalCount int
	// pinCounts holds the number of pinning references by connection id.
	pinCounts map[uint32]int
	// renewalUptime precedes the timestamp from which expiryTimestamp was computed.
	renewalUptime time.Duration
	// isRenewalSkipped makes the next transaction renew the lease first.
	isRenewalSkipped bool
	// isSuperseded stops new references. The last reference then releases the lease.
	isSuperseded bool
	// hasSuccessor means that the grant for the next version is in progress.
	hasSuccessor bool
	// mayBeExtended means that the retention of the superseded lease may still cover a timestamp after its expiry.
	mayBeExtended bool
}

// CheckTimestamp fails with ErrSchemaChanged unless a transaction may commit at timestamp. The
// caller holds a reference.
func (lease *Lease) CheckTimestamp(timestamp uint64) error {
	if expiry := lease.expiryTimestamp.Load(); timestamp >= expiry {
		return fmt.Errorf("%w: the lease on version %d of %s expired (timestamp=%d, expected < %d)",
			ErrSchemaChanged, lease.Table.Version, lease.Table.GetQualifiedName(), timestamp, expiry)
	}
	if lease.isRelinquished.Load() {
		return fmt.Errorf("%w: the indexes of %s have changed since version %d", ErrSchemaChanged, lease.Table.GetQualifiedName(), lease.Table.Version)
	}
	return nil
}

// checkAfterRenewal is CheckTimestamp after the renewal of an expired lease whose version may still be current or retainable.
func (lease *Lease) checkAfterRenewal(ctx context.Context, timestamp uint64) error {
	if timestamp >= lease.expiryTimestamp.Load() {
		renewalContext, cancel := lease.manager.catalog.runtime.WithTimeout(ctx, lateRenewalTimeout)
		defer cancel()
		if err := lease.manager.renewUntil(renewalContext, lease, timestamp); err != nil && ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil && renewalContext.Err() != nil {
			// Meta is unavailable, and the version may still be valid.
			return fmt.Errorf("renew the lease on version %d of %s: %w", lease.Table.Version, lease.Table.GetQualifiedName(), renewalContext.Err())
		} else if err != nil {
			slog.Debug("failed to renew an expired schema lease", "table", lease.Table.GetQualifiedName(), "error", err)
		}
	}
	return lease.CheckTimestamp(timestamp)
}

// renewUntil returns once lease covers timestamp or never will. The transactions of a table share one renewal.
func (manager *LeaseManager) renewUntil(ctx context.Context, lease *Lease, timestamp uint64) (err error) {
	manager.condition.Lock()
	defer manager.condition.Unlock()
	isDone := func() bool { return lease.isSuperseded || timestamp < lease.expiryTimestamp.Load() }
	if err = manager.condition.WaitUntil(ctx, func() bool { return isDone() || !manager.loadingNames[lease.name] }); err == nil && !isDone() {
		manager.loadingNames[lease.name] = true
		manager.condition.Unlock()
		err = manager.extendLease(ctx, lease)
		manager.condition.Lock()
		delete(manager.loadingNames, lease.name)
		manager.condition.Broadcast()
	}
	if err != nil {
		return err
	}
	return manager.condition.WaitUntil(ctx, func() bool { return !lease.mayBeExtended || timestamp < lease.expiryTimestamp.Load() })
}

// Release returns one reference.
func (lease *Lease) Release() {
	lease.manager.condition.Lock()
	defer lease.manager.condition.Unlock()
	lease.removeReference()
}

// removeReference requires the manager's mutex.
func (lease *Lease) removeReference() {
	if lease.referenceCount--; !lease.isSuperseded {
		return
	}
	if lease.referenceCount == 0 {
		lease.manager.startDeletion(lease)
	}
	lease.manager.condition.Broadcast()
}

// replaceExpiry returns the operations that raise the lease's expiry in etcd. holders is empty unless the lease is retained.
func (lease *Lease) replaceExpiry(expiry uint64, holders []byte) []metakv.Operation {
	previousExpiry := lease.expiryTimestamp.Load()
	if previousExpiry >= expiry {
		return nil
	}
	return []metakv.Operation{
		metakv.Put(lease.grantPrefix+strconv.FormatUint(expiry, 10), holders), metakv.Delete(lease.grantPrefix + strconv.FormatUint(previousExpiry, 10)),
	}
}

type tableName struct{ database, table string }

func makeTableName(database, table string) tableName {
	return tableName{database: strings.ToLower(database), table: strings.ToLower(table)}
}

// LeaseManager caches the catalog for one gateway. It makes no etcd request for a transaction on a
// table in recent use. Its watch only speeds up schema changes; safety rests on the leases.
type LeaseManager struct {
	// GatewayName tells an operator where the connections of a retained lease are. It is set before Run.
	GatewayName string

	catalog *Catalog
	ttl     time.Duration
	mirror  *metakv.Mirror
	// hasWriteDelays is set while writeDelays is not empty.
	hasWriteDelays atomic.Bool
	// markSnapshot is nil before the first readMarks.
	markSnapshot atomic.Pointer[markSnapshot]
	// roundTrip is the time.Duration that the timestamp of the last renewal took.
	roundTrip atomic.Int64

	// condition guards the fields below.
	condition *concurrency.Condition
	// leases holds the leases that are not superseded.
	leases map[tableName]*Lease
	// loadingNames holds the names for which a grant or an urgent renewal is in progress.
	loadingNames map[tableName]bool
	// pausedNames holds those of loadingNames whose version is paused.
	pausedNames map[tableName]bool
	// writeDelays is indexed by etcd key.
	writeDelays   map[string]writeDelay
	deletionCount int
	isStopped     bool
}

// NewLeaseManager returns a manager whose leases last ttl (0 = DefaultLeaseTTL). The caller runs Run.
func NewLeaseManager(catalog *Catalog, ttl time.Duration) *LeaseManager {
	if ttl == 0 {
		ttl = DefaultLeaseTTL
	}
	manager := &LeaseManager{
		catalog: catalog, ttl: ttl, condition: concurrency.NewCondition(catalog.runtime),
		leases: map[tableName]*Lease{}, loadingNames: map[tableName]bool{}, pausedNames: map[tableName]bool{}, writeDelays: map[string]writeDelay{},
	}
	manager.mirror = metakv.NewMirror(catalog.runtime, catalog.store, catalogPrefix, manager.handleChanges)
	return manager
}

// Run renews leases, follows the catalog and recovers from interrupted drops until ctx ends. It then
// releases the leases that no transaction uses.
func (manager *LeaseManager) Run(ctx context.Context) {
	runtime := manager.catalog.runtime
	group, _ := concurrency.NewGroup(ctx, runtime, 0)
	group.Go(func() error {
		manager.mirror.Run(ctx)
		return nil
	})
	group.Go(func() error {
		manager.refreshMarks(ctx)
		return nil
	})
	group.Go(func() error {
		for concurrency.Sleep(ctx, runtime, recoveryInterval) == nil {
			if err := errors.Join(manager.catalog.recoverOfflineTables(ctx), manager.catalog.deleteDroppedIndexes(ctx, false)); err != nil && ctx.Err() == nil {
				slog.Warn("failed to recover offline tables or to delete dropped indexes", "error", err)
			}
		}
		return nil
	})
	for concurrency.Sleep(ctx, runtime, manager.getRenewalInterval()) == nil {
		manager.renewLeases(ctx)
	}
	_ = group.Wait()
	ctx, cancel := runtime.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	manager.condition.Lock()
	defer manager.condition.Unlock()
	manager.isStopped = true
	manager.condition.Broadcast()
	for _, lease := range manager.listLeases() {
		manager.supersedeLease(lease)
	}
	_ = manager.condition.WaitUntil(ctx, func() bool { return manager.deletionCount == 0 })
}

func (manager *LeaseManager) getRenewalInterval() time.Duration {
	return min(manager.ttl, DefaultLeaseTTL) / renewalsPerTTL
}

// GetDatabase is Catalog.GetDatabase without an etcd request for a database that exists. It may
// return a database that another gateway dropped a moment ago.
func (manager *LeaseManager) GetDatabase(ctx context.Context, name string) (*pb.Database, error) {
	if entry := manager.mirror.Get(makeDatabaseKey(name)); entry.Exists() {
		return decodeDatabase(entry)
	}
	return manager.catalog.GetDatabase(ctx, name)
}

// GetTable is Catalog.GetTable without an etcd request for a table in recent use. The result may
// be outdated and is protected by no lease, so it serves only to describe the table.
func (manager *LeaseManager) GetTable(ctx context.Context, database, table string) (Table, error) {
	manager.condition.Lock()
	lease := manager.leases[makeTableName(database, table)]
	manager.condition.Unlock()
	if lease != nil {
		return lease.Table, nil
	}
	return manager.catalog.GetTable(ctx, database, table)
}

// acquireLease adds a reference to a lease that covers access.ReadTimestamp. It waits while a bulk load has the table
// offline, unless that admits plain reads and access is one, and fails with ErrTableNotFound.
func (manager *LeaseManager) acquireLease(ctx context.Context, access Access) (*Lease, error) {
	name := makeTableName(access.Database, access.Table)
	manager.condition.Lock()
	defer manager.condition.Unlock()
	for {
		lease := manager.leases[name]
		if lease != nil && !lease.isRenewalSkipped && access.ReadTimestamp < lease.expiryTimestamp.Load() {
			if lease.Table.IsOffline && access.IsPinning {
				if err := manager.condition.WaitUntil(ctx, func() bool { return lease.isSuperseded }); err != nil {
					return nil, fmt.Errorf("%s is offline: %w", lease.Table.GetQualifiedName(), err)
				}
				continue
			}
			lease.referenceCount++
			lease.idleRenewalCount = 0
			return lease, nil
		}
		var err error
		isRejected := func() bool { return access.MayHoldRowLocks && manager.pausedNames[name] }
		switch {
		case isRejected():
			err = &pausedError{name}
		case manager.loadingNames[name]:
			err = manager.condition.WaitUntil(ctx, func() bool { return !manager.loadingNames[name] || isRejected() })
		default:
			manager.loadingNames[name] = true
			manager.condition.Unlock()
			err = manager.loadLease(ctx, name, lease, access.MayHoldRowLocks)
			manager.condition.Lock()
			delete(manager.loadingNames, name)
			delete(manager.pausedNames, name)
			manager.condition.Broadcast()
		}
		if err != nil {
			return nil, err
		}
	}
}

// loadLease renews expired, or if it is nil requests a lease on the table's current version. It may
// return nil without a lease, and is then called again.
func (manager *LeaseManager) loadLease(ctx context.Context, name tableName, expired *Lease, mayHoldRowLocks bool) error {
	if expired != nil {
		return manager.extendLease(ctx, expired)
	}
	table, err := manager.catalog.GetTable(ctx, name.database, name.table)
	if err != nil {
		return err
	}
	if table.IsOffline {
		isReadable, err := manager.catalog.isReadableOffline(ctx, table)
		if err == nil && !isReadable {
			_, err = manager.catalog.WaitUntilOnline(ctx, table.TableId)
		}
		if !isReadable {
			return err
		}
	}
	if table.IsPaused && mayHoldRowLocks {
		return &pausedError{name}
	}
	if isReplaced, err := manager.waitForSwitch(ctx, name, table); isReplaced || err != nil {
		return err
	}
	lease, err := manager.newLease(ctx, table)
	if err != nil {
		return err
	}
	// The lease is registered before its grant, so that the watch cannot miss the next version.
	manager.condition.Lock()
	manager.registerLease(lease)
	manager.condition.Unlock()
	return manager.extendLease(ctx, lease)
}

// newLease returns a lease that is not granted yet.
func (manager *LeaseManager) newLease(ctx context.Context, table Table) (*Lease, error) {
	if err := manager.catalog.cluster.PersistPosition(ctx, table.makePersistRequest()); err != nil {
		return nil, err
	}
	grantTimestamp, err := manager.catalog.cluster.GetTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	// The grant follows this check, so no node of an earlier release ever waits for the lease.
	hasConditionalExtensions, err := manager.catalog.IsFeatureEnabled(ctx, clusterversion.ConditionalRetention)
	if err != nil {
		return nil, err
	}
	return &Lease{
		Table: table, manager: manager, name: makeTableName(table.Database, table.Name), hasConditionalExtensions: hasConditionalExtensions,
		grantPrefix: makeGrantPrefix(table.TableId, table.Version, grantTimestamp), pinCounts: map[uint32]int{},
	}, nil
}

// registerLease makes new transactions use lease. The caller holds the mutex.
func (manager *LeaseManager) registerLease(lease *Lease) {
	if previous := manager.leases[lease.name]; previous != nil {
		manager.supersedeLease(previous)
	}
	manager.leases[lease.name] = lease
}

// extendLease moves the expiry of each lease to one TTL from now, or supersedes it if its version is no
// longer current. Extending an expired lease is safe, because nobody waits for a current version.
func (manager *LeaseManager) extendLease(ctx context.Context, leases ...*Lease) error {
	// The references order the deletion of the leases after this write.
	manager.condition.Lock()
	for _, lease := range leases {
		lease.referenceCount++
	}
	manager.condition.Unlock()
	defer func() {
		for _, lease := range leases {
			lease.Release()
		}
	}()
	renewalUptime := manager.catalog.runtime.GetUptime()
	currentTimestamp, err := manager.catalog.cluster.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	manager.roundTrip.Store(int64(manager.catalog.runtime.GetUptime() - renewalUptime))
	return manager.writeExpiry(ctx, leases, keys.AddDuration(currentTimestamp, manager.ttl), renewalUptime)
}

// writeExpiry uses one transaction, and finds outdated versions by bisection.
func (manager *LeaseManager) writeExpiry(ctx context.Context, leases []*Lease, expiry uint64, renewalUptime time.Duration) error {
	var pending change
	for _, lease := range leases {
		if operations := lease.replaceExpiry(expiry, nil); len(operations) > 0 {
			pending.conditions, pending.operations = append(pending.conditions, lease.Table.RequireCurrent()), append(pending.operations, operations...)
			if lease.Table.IsPaused {
				pending.operations = append(pending.operations, metakv.Delete(makeIDKey(pausePrefix, lease.Table.TableId)))
			}
		}
	}
	result, _, err := manager.catalog.commitOperations(ctx, pending.conditions, pending.operations...)
	if err != nil {
		return err
	}
	if middle := len(leases) / 2; !result.IsApplied && middle > 0 {
		return errors.Join(manager.writeExpiry(ctx, leases[:middle], expiry, renewalUptime), manager.writeExpiry(ctx, leases[middle:], expiry, renewalUptime))
	}
	manager.condition.Lock()
	defer manager.condition.Unlock()
	for _, lease := range leases {
		if lease.isRenewalSkipped = false; result.IsApplied {
			lease.expiryTimestamp.Store(max(expiry, lease.expiryTimestamp.Load()))
			lease.renewalUptime = renewalUptime
		} else {
			manager.supersedeLease(lease)
		}
	}
	return nil
}

// selectRenewedLeases returns the leases with transactions first, and then the others by their last use.
func (manager *LeaseManager) selectRenewedLeases() []*Lease {
	manager.condition.Lock()
	defer manager.condition.Unlock()
	var referenced, recent, idle []*Lease
	for _, lease := range manager.listLeases() {
		switch lease.idleRenewalCount++; {
		case manager.loadingNames[lease.name], lease.hasSuccessor:
		case lease.referenceCount > 0:
			referenced = append(referenced, lease)
		case lease.idleRenewalCount == 1:
			recent = append(recent, lease)
		case lease.idleRenewalCount <= maxIdleRenewalCount:
			idle = append(idle, lease)
		default:
			manager.supersedeLease(lease)
		}
	}
	slices.SortStableFunc(idle, func(left, right *Lease) int { return left.idleRenewalCount - right.idleRenewalCount })
	renewedIdleCount := min(len(idle), maxRenewedIdleLeaseCount)
	for _, lease := range idle[renewedIdleCount:] {
		lease.isRenewalSkipped = true
	}
	return slices.Concat(referenced, recent, idle[:renewedIdleCount])
}

func (manager *LeaseManager) renewLeases(ctx context.Context) {
	ctx, cancel := manager.catalog.runtime.WithTimeout(ctx, manager.ttl/2)
	defer cancel()
	group, _ := concurrency.NewGroup(ctx, manager.catalog.runtime, renewalParallelism)
	for leases := range slices.Chunk(manager.selectRenewedLeases(), renewalBatchLength) {
		group.Go(func() error { return manager.extendLease(ctx, leases...) })
	}
	if err := group.Wait(); err != nil && !errors.Is(err, context.Canceled) {
		slog.Warn("failed to renew schema leases", "error", err)
	}
}

// listLeases returns the leases in a deterministic order. The caller holds the mutex.
func (manager *LeaseManager) listLeases() []*Lease {
	return slices.SortedFunc(maps.Values(manager.leases), func(left, right *Lease) int { return strings.Compare(left.grantPrefix, right.grantPrefix) })
}

// handleChanges replaces or supersedes the leases on tables that have a newer version or are gone.
func (manager *LeaseManager) handleChanges(changes []metakv.Entry) {
	changesByKey := make(map[string]metakv.Entry, len(changes))
	manager.condition.Lock()
	defer manager.condition.Unlock()
	for _, entry := range changes {
		if changesByKey[entry.Key] = entry; strings.HasPrefix(entry.Key, writeDelayPrefix) {
			manager.updateWriteDelay(entry)
		}
	}
	for _, lease := range manager.listLeases() {
		entry, isChanged := changesByKey[makeIDKey(tablePrefix, lease.Table.TableId)]
		if !isChanged || (entry.Exists() && entry.ModRevision <= lease.Table.Revision) {
			continue
		}
		next, err := decodeTable(entry)
		isBusy := lease.idleRenewalCount <= 1
		if isBusy && !lease.hasSuccessor && entry.Exists() && err == nil && !next.IsOffline && !next.IsPaused && makeTableName(next.Database, next.Name) == lease.name {
			lease.hasSuccessor = true
			manager.catalog.runtime.Go(func() { manager.replaceLease(lease, next) })
		} else {
			manager.supersedeLease(lease)
		}
	}
}

// replaceLease obtains the lease on the next version while transactions still use the previous one,
// so that a schema change stalls none of them. The previous lease is not renewed meanwhile.
func (manager *LeaseManager) replaceLease(previous *Lease, next Table) {
	ctx, cancel := manager.catalog.runtime.WithTimeout(context.Background(), manager.getResponseTimeout(time.Duration(manager.roundTrip.Load())))
	defer cancel()
	successor, err := manager.newLease(ctx, next)
	if err == nil {
		err = manager.extendLease(ctx, successor)
	}
	manager.condition.Lock()
	defer manager.condition.Unlock()
	// If the watch has seen yet another version, it has superseded previous.
	if err == nil && !successor.isSuperseded && !previous.isSuperseded {
		manager.registerLease(successor)
		return
	}
	manager.supersedeLease(previous)
	if successor != nil {
		manager.supersedeLease(successor)
	}
}

// supersedeLease keeps new transactions from using the lease. The caller holds the mutex.
func (manager *LeaseManager) supersedeLease(lease *Lease) {
	if lease.isSuperseded {
		return
	}
	lease.isSuperseded = true
	if manager.leases[lease.name] == lease {
		delete(manager.leases, lease.name)
	}
	if lease.referenceCount == 0 {
		manager.startDeletion(lease)
	} else {
		manager.startRetention(lease)
	}
	if lease.Table.IsOffline {
		manager.condition.Broadcast() // Writers wait for the next version.
	}
}

// startDeletion removes an unused, superseded lease from etcd. The caller holds the mutex.
func (manager *LeaseManager) startDeletion(lease *Lease) {
	manager.deletionCount++
	manager.catalog.runtime.Go(func() {
		// After one TTL the lease has expired, and the next schema change deletes it.
		ctx, cancel := manager.catalog.runtime.WithTimeout(context.Background(), manager.ttl)
		defer cancel()
		_, _, _ = manager.catalog.commitOperations(ctx, nil, metakv.DeletePrefix(lease.grantPrefix), metakv.Delete(lease.makeIndexReaderKey()))
		manager.condition.Lock()
		defer manager.condition.Unlock()
		manager.deletionCount--
		manager.condition.Broadcast()
	})
}
