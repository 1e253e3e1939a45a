package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
)

const (
	// maxWaitInterval bounds one wait for an expiry, in case the oracle runs faster than the local clock.
	maxWaitInterval      = time.Second
	maxNamedGatewayCount = 8
	// defaultLockTimeout is the default and the maximum of lock_wait_timeout.
	defaultLockTimeout = 365 * 24 * time.Hour
)

func makeTableLeasePrefix(tableID uint64) string { return makeIDKey(leasePrefix, tableID) + "/" }

// makeGrantPrefix returns the prefix of one grant's keys. Each renewal writes a new key, named by
// its expiry, so that no delayed write can shorten a lease or delete a later grant.
func makeGrantPrefix(tableID, version, grantTimestamp uint64) string {
	return fmt.Sprintf("%s%d/%d/", makeTableLeasePrefix(tableID), version, grantTimestamp)
}

// leaseRecord is one key under leasePrefix.
type leaseRecord struct {
	key                                      string
	version, grantTimestamp, expiryTimestamp uint64
	// holders names the connections for which the lease is retained, or is empty.
	holders string
}

// listOlderLeases returns the records below version, and the revision of the list.
func (catalog *Catalog) listOlderLeases(ctx context.Context, tableID, version uint64) (records []leaseRecord, revision int64, err error) {
	prefix := makeTableLeasePrefix(tableID)
	entries, revision, err := catalog.store.List(ctx, prefix)
	for _, entry := range entries {
		record := leaseRecord{key: entry.Key, holders: string(entry.Value)}
		if _, err := fmt.Sscanf(entry.Key[len(prefix):], "%d/%d/%d", &record.version, &record.grantTimestamp, &record.expiryTimestamp); err != nil {
			return nil, 0, fmt.Errorf("parse schema lease key %q: %w", entry.Key, err)
		}
		if record.version < version {
			records = append(records, record)
		}
	}
	return records, revision, err
}

// DescribeOlderLeases tells an operator what WaitForOlderLeases is waiting for.
func (catalog *Catalog) DescribeOlderLeases(ctx context.Context, tableID, version uint64) string {
	// After an error the description is only less specific.
	records, _, _ := catalog.listOlderLeases(ctx, tableID, version)
	var holders []string
	for _, record := range records {
		if record.holders != "" && len(holders) < maxNamedGatewayCount && !slices.Contains(holders, record.holders) {
			holders = append(holders, record.holders)
		}
	}
	if len(holders) == 0 {
		return fmt.Sprintf("an old transaction or an unreachable gateway holds a schema lease below version %d", version)
	}
	return "an old transaction holds a schema lease: " + strings.Join(holders, "; ")
}

// WaitForOlderLeases returns once no transaction that uses a version below version can get a valid commit timestamp.
// After an index change, that takes until the older writers have ended. version must already be published.
func (catalog *Catalog) WaitForOlderLeases(ctx context.Context, tableID, version uint64) error {
	return catalog.waitForLeases(ctx, tableID, version, func(records []leaseRecord) []leaseRecord { return records })
}

func includesRetainedLease(records []leaseRecord) bool {
	return slices.ContainsFunc(records, func(record leaseRecord) bool { return record.holders != "" })
}

// HasOlderWriters reports whether a transaction retains a lease below the version. It returns false after an error.
func (catalog *Catalog) HasOlderWriters(ctx context.Context, table Table) bool {
	records, _, _ := catalog.listOlderLeases(ctx, table.TableId, table.Version)
	return includesRetainedLease(records)
}

// waitForWriters is WaitForOlderLeases for each of tables, within the timeout of the LockClient. It reports whether a lease was retained.
// The timeout restarts if only unretained leases remain: those of unresponsive gateways, which expire within one TTL.
func (catalog *Catalog) waitForWriters(ctx context.Context, tables []Table) (hadWriters bool, _ error) {
	isRetained := make([]bool, len(tables))
	for {
		lastRecords := make([][]leaseRecord, len(tables))
		err := catalog.WaitWithLockTimeout(ctx, func(ctx context.Context) error {
			return catalog.runInParallel(ctx, len(tables), func(ctx context.Context, index int) error {
				return catalog.waitForLeases(ctx, tables[index].TableId, tables[index].Version, func(records []leaseRecord) []leaseRecord {
					isRetained[index] = isRetained[index] || includesRetainedLease(records)
					if ctx.Err() == nil {
						lastRecords[index] = records
					}
					return records
				})
			})
		})
		if remaining := slices.Concat(lastRecords...); !errors.Is(err, txn.ErrLockTimeout) || len(remaining) == 0 || includesRetainedLease(remaining) {
			return slices.Contains(isRetained, true), err
		}
	}
}

// WaitForOpenWriters applies a LockClient's own timeout before a change that would abort the writers of tables, or that cannot be
// undone once it waits for them. It fails as WaitWithLockTimeout does.
func (catalog *Catalog) WaitForOpenWriters(ctx context.Context, tableIDs ...uint64) error {
	if timeout := getLockClient(ctx).Timeout; timeout == 0 || timeout >= defaultLockTimeout {
		return nil
	}
	// The timeout applies to each table, since many take longer without any writer.
	client := getLockClient(ctx)
	return catalog.WaitWithLockTimeout(withoutLockTimeout(ctx), func(ctx context.Context) error {
		return catalog.runInParallel(WithLockClient(ctx, client), len(tableIDs), func(ctx context.Context, index int) error {
			for {
				table, err := catalog.GetTableByID(ctx, tableIDs[index])
				// The change waits for a lock or a replacement itself, which excludes other writers.
				if err == nil && !table.IsOffline && len(table.Locks) == 0 {
					_, err = catalog.PrepareSwitches(ctx, []Table{table})
				}
				if errors.Is(err, ErrTableNotFound) {
					return nil
				} else if !errors.Is(err, ErrConflict) {
					return err
				}
			}
		})
	})
}

// WaitWithLockTimeout runs a wait for other sessions that precedes any effect of a change. It fails with txn.ErrLockTimeout
// after the timeout of the LockClient, and with ErrNotStarted if ctx ends.
func (catalog *Catalog) WaitWithLockTimeout(ctx context.Context, wait func(context.Context) error) error {
	err := catalog.waitWithTimeout(ctx, getLockClient(ctx).Timeout, wait)
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: %w", ErrNotStarted, ctx.Err())
	}
	return err
}

// waitWithTimeout fails with txn.ErrLockTimeout after timeout. 0 = no limit.
func (catalog *Catalog) waitWithTimeout(ctx context.Context, timeout time.Duration, wait func(context.Context) error) error {
	if timeout == 0 {
		return wait(ctx)
	}
	waitContext, cancel := catalog.runtime.WithTimeout(ctx, timeout)
	defer cancel()
	err := wait(waitContext)
	if err != nil && waitContext.Err() != nil && ctx.Err() == nil {
		return fmt.Errorf("%w: lock_wait_timeout=%s", txn.ErrLockTimeout, timeout)
	}
	return err
}

// WaitForGateways returns once no new transaction can use a version below version, which must already be published.
// Unless version is an index change, it equals WaitForOlderLeases. It takes at most one lease TTL.
func (catalog *Catalog) WaitForGateways(ctx context.Context, tableID, version uint64) error {
	return catalog.waitForLeases(ctx, tableID, version, removeRetainedLeases)
}

// removeRetainedLeases also removes the earlier keys of their grants.
func removeRetainedLeases(records []leaseRecord) []leaseRecord {
	isRetained := map[uint64]bool{}
	for _, record := range records {
		isRetained[record.grantTimestamp] = isRetained[record.grantTimestamp] || record.holders != ""
	}
	return slices.DeleteFunc(records, func(record leaseRecord) bool { return isRetained[record.grantTimestamp] })
}

// waitForLeases waits for the older leases that selectRecords returns.
func (catalog *Catalog) waitForLeases(ctx context.Context, tableID, version uint64, selectRecords func([]leaseRecord) []leaseRecord) error {
	if faults.IsDisabled(faults.SchemaLeaseWait) {
		return nil
	}
	grace := expiryGrace{runtime: catalog.runtime, endUptime: catalog.runtime.GetUptime()}
	// Only a list without a record proves that no lease remains, because an expired one may be extended until its deletion.
	for dueUptime := catalog.runtime.GetUptime(); ; {
		records, revision, err := catalog.listOlderLeases(ctx, tableID, version)
		if records = selectRecords(records); err != nil || len(records) == 0 {
			return err
		}
		lastExpiry := slices.MaxFunc(records, func(left, right leaseRecord) int { return cmp.Compare(left.expiryTimestamp, right.expiryTimestamp) }).expiryTimestamp
		timestamp, err := catalog.cluster.GetTimestamp(ctx)
		if err != nil {
			return err
		}
		grace.recordDelay(dueUptime, timestamp >= lastExpiry)
		timeout := min(keys.GetWallTime(lastExpiry).Sub(keys.GetWallTime(timestamp))+time.Millisecond, maxWaitInterval)
		if timestamp >= lastExpiry {
			if timeout = min(grace.getRemaining(), maxWaitInterval); timeout <= 0 || !catalog.mayRetainLeases(ctx, tableID) {
				if err := catalog.deleteLeases(ctx, records); err != nil || faults.IsDisabled(faults.LeaseRelisting) {
					return err
				}
				dueUptime = catalog.runtime.GetUptime()
				continue
			}
		}
		dueUptime = catalog.runtime.GetUptime() + timeout
		catalog.waitForChange(ctx, makeTableLeasePrefix(tableID), revision, timeout)
		dueUptime = min(dueUptime, catalog.runtime.GetUptime())
	}
}

// mayRetainLeases is false after an error.
func (catalog *Catalog) mayRetainLeases(ctx context.Context, tableID uint64) bool {
	retainable, _ := catalog.store.Get(ctx, makeIDKey(retainablePrefix, tableID))
	return retainable.Exists()
}

// deleteLeases leaves the records that exceed one transaction to the next call.
func (catalog *Catalog) deleteLeases(ctx context.Context, expired []leaseRecord) error {
	var deletions []metakv.Operation
	for _, record := range expired[:min(len(expired), metakv.MaxOperationCount)] {
		deletions = append(deletions, metakv.Delete(record.key))
	}
	_, _, err := catalog.commitOperations(ctx, nil, deletions...)
	return err
}

// waitForChange returns after a change under prefix, a failure of the watch, or timeout.
func (catalog *Catalog) waitForChange(ctx context.Context, prefix string, afterRevision int64, timeout time.Duration) {
	ctx, cancel := catalog.runtime.WithTimeout(ctx, timeout)
	defer cancel()
	if catalog.store.Watch(ctx, prefix, afterRevision, func([]metakv.Entry) bool { return false }) != nil {
		_ = concurrency.Sleep(ctx, catalog.runtime, onlinePollLimit)
	}
}
