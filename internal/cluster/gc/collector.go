// Package gc advances the safe points, below which stores delete hidden versions, and deletes the keyspaces of dropped tables.
//
// Invariants:
//   - A safe point never decreases, and passes no reader hold and no protection that was written before the collection began.
//   - The safe point of a keyspace passes a transaction only after its locks are resolved in every linked keyspace (links.go).
//   - A retired keyspace is deleted only after the locks whose outcome it decides are resolved.
package gc

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// DefaultRetention is how long old versions are kept when no reader needs them.
	DefaultRetention = time.Minute
	// RetiredKeyspacePrefix holds, by keyspace id, the timestamp after which no transaction writes a
	// dropped table. Its rows may be the primary keys of locks elsewhere, so the garbage collector
	// drops the keyspace only after it has resolved those. Its indexes decide the outcome of its staged rows.
	RetiredKeyspacePrefix = "gc/retired-keyspaces/"

	minCollectionInterval = 500 * time.Millisecond
	// A sweep pauses once per probedRangeCount, for at most intervalPerRange each.
	intervalPerRange    = 500 * time.Microsecond
	probedRangeCount    = 8192
	lockScanParallelism = 16
	// A sweep that may skip a keyspace starts with minLockScanTimeout, and doubles it after each failure.
	minLockScanTimeout  = 10 * time.Second
	lockScanTimeout     = time.Minute
	retiredSweepTimeout = 5 * time.Second
)

// RetireKeyspace returns the operation that has the garbage collector drop a keyspace of a table. No
// transaction that writes the table may have a commit timestamp above timestamp.
func RetireKeyspace(keyspaceID uint32, timestamp uint64) metakv.Operation {
	return metakv.Put(makeRetirementKey(keyspaceID), metakv.EncodeNumber(timestamp))
}

func makeRetirementKey(keyspaceID uint32) string {
	return fmt.Sprintf("%s%010d", RetiredKeyspacePrefix, keyspaceID)
}

// HasSnapshotBefore reports whether the reader hold of a client is below timestamp. Holds lag by about maintenanceInterval.
func HasSnapshotBefore(ctx context.Context, metadata metakv.Store, timestamp uint64) (bool, error) {
	oldestHold, err := ReadOldestHold(ctx, metadata)
	return oldestHold < timestamp, err
}

// ReadOldestHold returns the lowest reader hold, or math.MaxUint64.
func ReadOldestHold(ctx context.Context, metadata metakv.Store) (uint64, error) {
	_, holds, err := listNumbers(ctx, metadata, metakv.ReaderHoldPrefix)
	return slices.Min(append(holds, math.MaxUint64)), err
}

// History is the part of the catalog that the garbage collector needs.
type History interface {
	// ListRetentions returns the protections that the retention of each table amounts to at currentTimestamp.
	ListRetentions(ctx context.Context, currentTimestamp uint64) ([]*pb.Protection, error)
	// PruneHistory deletes the definitions that only snapshots below the published safe points need.
	PruneHistory(ctx context.Context, published *pb.SafePoints) error
}

// Options configures RunCollector.
type Options struct {
	// Retention is how long old versions are kept when no reader needs them. 0 = DefaultRetention.
	Retention time.Duration
	// History may be nil.
	History History
	// IsKeyLost, if set, reports whether an operator has given up every store that may hold key. Its answer
	// counts if it is still true after LossConfirmationDelay.
	IsKeyLost             func(key []byte) bool
	LossConfirmationDelay time.Duration
}

// RunCollector resolves old locks, advances metakv.SafePointKey and drops retired keyspaces
// until ctx ends. Several instances may run at once.
func RunCollector(ctx context.Context, kv *kvclient.Client, metadata metakv.Store, options Options) {
	collector := &garbageCollector{
		kv: kv, metadata: metadata, retention: options.Retention, history: options.History,
		isKeyLost: options.IsKeyLost, lossConfirmationDelay: options.LossConfirmationDelay, scanTimeout: minLockScanTimeout,
	}
	if collector.retention == 0 {
		collector.retention = DefaultRetention
	}
	baseInterval := max(collector.retention/2, minCollectionInterval)
	for interval := baseInterval; collector.waitForWork(ctx, interval) == nil; {
		rangeCount, err := collector.collectOnce(ctx)
		if err != nil && ctx.Err() == nil {
			slog.Warn("garbage collection failed and will be repeated", "error", err)
		}
		interval = max(baseInterval-time.Duration(rangeCount)*intervalPerRange, minCollectionInterval)
	}
}

type garbageCollector struct {
	kv        *kvclient.Client
	metadata  metakv.Store
	retention time.Duration
	history   History
	// scanTimeout applies to each range of the next sweep that may skip a keyspace.
	scanTimeout time.Duration
	// protectedRetirements holds the retired keyspaces that the last collection has kept for a protection or for readers, by their etcd keys.
	protectedRetirements map[string]uint32
	// keptTimestamps are the retirement timestamps that it has kept for readers, ascending.
	keptTimestamps []uint64
	// isKeyLost and lossConfirmationDelay are as in Options.
	isKeyLost             func(key []byte) bool
	lossConfirmationDelay time.Duration
}

// waitForWork returns after interval, or sooner if a keyspace is retired.
func (collector *garbageCollector) waitForWork(ctx context.Context, interval time.Duration) error {
	runtime := collector.kv.GetRuntime()
	waitContext, cancel := runtime.WithTimeout(ctx, interval)
	defer cancel()
	for concurrency.Sleep(waitContext, runtime, minCollectionInterval) == nil {
		if retired, _, err := collector.metadata.List(waitContext, RetiredKeyspacePrefix); err == nil && slices.ContainsFunc(retired, collector.isDeletable) || collector.haveReadersEnded(waitContext) {
			break
		}
	}
	return ctx.Err()
}

func (collector *garbageCollector) isDeletable(retirement metakv.Entry) bool {
	_, isProtected := collector.protectedRetirements[retirement.Key]
	return !isProtected
}

// listNumbers returns the decimal values of the keys with the prefix, in key order.
func listNumbers(ctx context.Context, metadata metakv.Store, prefix string) ([]metakv.Entry, []uint64, error) {
	entries, _, err := metadata.List(ctx, prefix)
	if err != nil {
		return nil, nil, err
	}
	values := make([]uint64, len(entries))
	for index, entry := range entries {
		if values[index], err = metakv.DecodeNumber(entry); err != nil {
			return nil, nil, err
		}
	}
	return entries, values, nil
}

func parseKeyspaceID(key, prefix string) (uint32, error) {
	keyspaceID, err := strconv.ParseUint(strings.TrimPrefix(key, prefix), 10, 32)
	return uint32(keyspaceID), err
}

func (collector *garbageCollector) collectOnce(ctx context.Context) (rangeCount int, err error) {
	currentTimestamp, err := collector.kv.GetTimestamp(ctx)
	if err != nil {
		return 0, err
	}
	oldestHold, err := ReadOldestHold(ctx, collector.metadata)
	if err != nil {
		return 0, err
	}
	safePoint := min(keys.AddDuration(currentTimestamp, -collector.retention), oldestHold)
	retired, retirementTimestamps, err := listNumbers(ctx, collector.metadata, RetiredKeyspacePrefix)
	if err != nil {
		return 0, err
	}
	if err := collector.updateKeptTimestamps(ctx, safePoint); err != nil {
		return 0, err
	}
	protected, err := collector.readProtections(ctx, currentTimestamp)
	if err != nil {
		return 0, err
	}
	coverage, err := collector.readLinkCoverage(ctx)
	if err != nil {
		return 0, err
	}
	sweep := &lockSweep{kv: collector.kv, maxTimestamp: max(safePoint, coverage.timestamp), timeout: lockScanTimeout, safePoint: safePoint, pendingKeyspaces: map[uint32]bool{}}
	if coverage.isComplete || faults.IsDisabled(faults.LinkCoverage) {
		sweep.timeout, sweep.failures = collector.scanTimeout, map[uint32]error{}
	}
	sweep.isKeyLost, collector.protectedRetirements = collector.isKeyLost, map[string]uint32{}
	for index, entry := range retired {
		keyspaceID, err := parseKeyspaceID(entry.Key, RetiredKeyspacePrefix)
		if err != nil {
			return 0, err
		}
		sweep.maxTimestamp = max(sweep.maxTimestamp, retirementTimestamps[index])
		if protected.isRetiredKeyspaceNeeded(keyspaceID, retirementTimestamps[index]) && !faults.IsDisabled(faults.DelayedDeletion) || slices.Contains(collector.keptTimestamps, retirementTimestamps[index]) {
			collector.protectedRetirements[entry.Key] = keyspaceID
		} else {
			sweep.retiredIDs = append(sweep.retiredIDs, keyspaceID)
		}
	}
	if rangeCount, err = collector.sweepKeyspaces(ctx, sweep, len(sweep.retiredIDs) == 0); err != nil {
		return rangeCount, err
	}
	collector.recordSweepFailures(sweep.failures)
	sweep.resolveRetiredKeyspaces(ctx)
	isHeld, err := collector.findHeldKeyspaces(ctx, sweep)
	if err != nil {
		return rangeCount, err
	}
	redoContext, cancel := collector.kv.GetRuntime().WithTimeout(ctx, lockScanTimeout)
	defer cancel()
	forcedIDs, err := collector.kv.FinishForcedCommits(redoContext, func(keyspaceID uint32) bool { return sweep.isRetired(keyspaceID) || isHeld[keyspaceID] })
	if err != nil {
		return rangeCount, err
	}
	// A timestamp of 0 keeps the published safe point.
	protected.addProtection(&pb.Protection{KeyspaceIds: slices.AppendSeq(forcedIDs, maps.Keys(isHeld))})
	if err := sweep.confirmLostKeys(ctx, collector.lossConfirmationDelay); err != nil {
		return rangeCount, err
	}
	if err := faults.Reach(ctx, "gc.before_safe_point"); err != nil {
		return rangeCount, err
	}
	// The outcome of a pending primary key in one retired keyspace may depend on the others. The safe point waits
	// for their deletion, since the sweep may have left locks in them.
	isPending := func(keyspaceID uint32) bool { return sweep.pendingKeyspaces[keyspaceID] }
	if len(sweep.retiredIDs) > 0 && slices.ContainsFunc(slices.AppendSeq(slices.Clone(sweep.retiredIDs), maps.Values(collector.protectedRetirements)), isPending) {
		return rangeCount, nil
	}
	if err := collector.dropKeyspaces(ctx, slices.DeleteFunc(sweep.retiredIDs, func(keyspaceID uint32) bool { return isHeld[keyspaceID] })); err != nil {
		return rangeCount, err
	}
	if coverage.timestamp != 0 && len(sweep.failures) == 0 && len(sweep.pendingKeyspaces) == 0 {
		if err := collector.completeLinkCoverage(ctx, coverage); err != nil {
			return rangeCount, err
		}
	}
	return rangeCount, collector.publishSafePoints(ctx, sweep.safePoint, protected)
}

// recordSweepFailures sets the timeout of the next sweep.
func (collector *garbageCollector) recordSweepFailures(failures map[uint32]error) {
	if len(failures) == 0 {
		collector.scanTimeout = minLockScanTimeout
		return
	}
	collector.scanTimeout = min(2*collector.scanTimeout, lockScanTimeout)
	firstID := slices.Min(slices.Collect(maps.Keys(failures)))
	slog.Warn("garbage collection skips keyspaces with unresolved locks, and those linked to them", "keyspace_count", len(failures), "first_keyspace_id", firstID, "error", failures[firstID])
}

func (collector *garbageCollector) dropKeyspaces(ctx context.Context, retiredIDs []uint32) error {
	for _, keyspaceID := range retiredIDs {
		_, err := collector.metadata.Commit(ctx, nil, metakv.Delete(metakv.MakeKeyspaceKey(keyspaceID)), metakv.Delete(metakv.MakeReadTimeKey(keyspaceID)), metakv.Delete(makeRetirementKey(keyspaceID)))
		if err != nil {
			return err
		}
	}
	return nil
}

// sweepKeyspaces resolves the locks of every table and index, public or not, except those in sweep.retiredIDs. It is not paced
// if a dropped table waits for it.
func (collector *garbageCollector) sweepKeyspaces(ctx context.Context, sweep *lockSweep, isPaced bool) (rangeCount int, err error) {
	links, err := listLinks(ctx, collector.metadata)
	if err != nil {
		return 0, err
	}
	records, _, err := collector.metadata.List(ctx, metakv.KeyspacePrefix)
	if err != nil {
		return 0, err
	}
	if err := collector.deleteDroppedLinks(ctx, links, records); err != nil {
		return 0, err
	}
	group, ctx := concurrency.NewGroup(ctx, collector.kv.GetRuntime(), lockScanParallelism)
	for _, record := range records {
		if record.Lease != 0 {
			// No table refers to the keyspace yet, so it has no locks.
			continue
		}
		keyspaceID, err := parseKeyspaceID(record.Key, metakv.KeyspacePrefix)
		if _, isProtected := collector.protectedRetirements[makeRetirementKey(keyspaceID)]; isProtected && faults.IsDisabled(faults.ProtectedLockSweep) {
			continue
		}
		if err == nil && !sweep.isRetired(keyspaceID) {
			err = sweep.startKeyspace(ctx, group, keyspaceID, isPaced)
		}
		if err != nil {
			group.Go(func() error { return err })
			break
		}
	}
	return sweep.rangeCount, group.Wait()
}
