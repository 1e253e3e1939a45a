package catalog

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
)

// maxWaitInterval bounds one wait for an expiry, in case the oracle runs faster than the local clock.
const maxWaitInterval = time.Second

func makeTableLeasePrefix(tableID uint64) string { return makeIDKey(leasePrefix, tableID) + "/" }

// makeGrantPrefix returns the prefix of one grant's keys. Each renewal writes a new key, named by
// its expiry, so that no delayed write can shorten a lease or delete a later grant.
func makeGrantPrefix(tableID, version, grantTimestamp uint64) string {
	return fmt.Sprintf("%s%d/%d/", makeTableLeasePrefix(tableID), version, grantTimestamp)
}

func parseLeaseKey(key string) (version, expiryTimestamp uint64, err error) {
	parts := strings.Split(strings.TrimPrefix(key, leasePrefix), "/")
	if len(parts) != 4 {
		return 0, 0, fmt.Errorf("schema lease key %q has %d parts (expected 4)", key, len(parts))
	}
	if version, err = strconv.ParseUint(parts[1], 10, 64); err == nil {
		expiryTimestamp, err = strconv.ParseUint(parts[3], 10, 64)
	}
	return version, expiryTimestamp, err
}

// WaitForOlderLeases returns once no transaction that uses a version below version can get a valid
// commit timestamp, and no new transaction can use one. version must already be published.
func (catalog *Catalog) WaitForOlderLeases(ctx context.Context, tableID, version uint64) error {
	if faults.IsDisabled(faults.SchemaLeaseWait) {
		return nil
	}
	prefix := makeTableLeasePrefix(tableID)
	for {
		entries, revision, err := catalog.store.List(ctx, prefix)
		if err != nil {
			return err
		}
		var deletions []metakv.Operation
		var lastExpiry uint64
		for _, entry := range entries {
			leaseVersion, expiryTimestamp, err := parseLeaseKey(entry.Key)
			if err != nil {
				return err
			}
			if leaseVersion < version {
				deletions, lastExpiry = append(deletions, metakv.Delete(entry.Key)), max(lastExpiry, expiryTimestamp)
			}
		}
		if len(deletions) == 0 {
			return nil
		}
		currentTimestamp, err := catalog.cluster.GetTimestamp(ctx)
		if err != nil {
			return err
		}
		if currentTimestamp >= lastExpiry {
			_, _, err := catalog.commitOperations(ctx, nil, deletions[:min(len(deletions), metakv.MaxOperationCount)]...)
			return err
		}
		remaining := keys.GetWallTime(lastExpiry).Sub(keys.GetWallTime(currentTimestamp)) + time.Millisecond
		catalog.waitForChange(ctx, prefix, revision, min(remaining, maxWaitInterval))
	}
}

// waitForChange returns after a change under prefix, a failure of the watch, or timeout.
func (catalog *Catalog) waitForChange(ctx context.Context, prefix string, afterRevision int64, timeout time.Duration) {
	ctx, cancel := catalog.runtime.WithTimeout(ctx, timeout)
	defer cancel()
	if catalog.store.Watch(ctx, prefix, afterRevision, func([]metakv.Entry) bool { return false }) != nil {
		_ = concurrency.Sleep(ctx, catalog.runtime, onlinePollLimit)
	}
}
