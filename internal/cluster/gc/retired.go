package gc

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// keptRetirementPrefix holds the retirement timestamps whose keyspaces stay until neither the retention nor a reader hold needs an older snapshot.
const keptRetirementPrefix = "gc/kept-retirements/"

// KeepRetiredForReaders returns the operation that delays the deletion of the keyspaces retired at timestamp until the older snapshots have ended and expired.
// No answer depends on it: a read of a deleted keyspace fails.
func KeepRetiredForReaders(timestamp uint64) metakv.Operation {
	return metakv.Put(fmt.Sprintf("%s%020d", keptRetirementPrefix, timestamp), metakv.EncodeNumber(timestamp))
}

// updateKeptTimestamps sets keptTimestamps to those above safePoint, and deletes the records of the others.
func (collector *garbageCollector) updateKeptTimestamps(ctx context.Context, safePoint uint64) error {
	entries, timestamps, err := listNumbers(ctx, collector.metadata, keptRetirementPrefix)
	collector.keptTimestamps = nil
	for index, timestamp := range timestamps {
		if safePoint < timestamp {
			collector.keptTimestamps = append(collector.keptTimestamps, timestamp)
		} else if _, err := collector.metadata.Commit(ctx, nil, metakv.Delete(entries[index].Key)); err != nil {
			return err
		}
	}
	return err
}

// haveReadersEnded reports whether the oldest of keptTimestamps is no longer needed.
func (collector *garbageCollector) haveReadersEnded(ctx context.Context) bool {
	if len(collector.keptTimestamps) == 0 {
		return false
	}
	currentTimestamp, err := collector.kv.GetTimestamp(ctx)
	if err != nil || keys.AddDuration(currentTimestamp, -collector.retention) < collector.keptTimestamps[0] {
		return false
	}
	isRead, err := HasSnapshotBefore(ctx, collector.metadata, collector.keptTimestamps[0])
	return err == nil && !isRead
}

func (sweep *lockSweep) isRetired(keyspaceID uint32) bool {
	_, isFound := slices.BinarySearch(sweep.retiredIDs, keyspaceID)
	return isFound
}

// resolveRetiredKeyspaces serves the old snapshots that read a dropped table until its deletion. It ignores failures:
// no other table needs these locks resolved, and an operator drops a table to be rid of its unavailable ranges.
func (sweep *lockSweep) resolveRetiredKeyspaces(ctx context.Context) {
	if len(sweep.retiredIDs) == 0 {
		return
	}
	ctx, cancel := sweep.kv.GetRuntime().WithTimeout(ctx, retiredSweepTimeout)
	defer cancel()
	group, _ := concurrency.NewGroup(ctx, sweep.kv.GetRuntime(), lockScanParallelism)
	for _, keyspaceID := range sweep.retiredIDs {
		_ = sweep.startKeyspace(ctx, group, keyspaceID, false)
	}
	_ = group.Wait()
}

// skipLostLock reports whether the outcome of lock was lost with a dropped table. Once that table's
// keyspace is deleted, the lock counts as rolled back.
func (sweep *lockSweep) skipLostLock(lock *pb.Lock) bool {
	if sweep.isKeyLost == nil || !sweep.isRetired(keys.GetKeyspaceID(lock.PrimaryKey)) || !sweep.isKeyLost(lock.PrimaryKey) {
		return false
	}
	sweep.mutex.Lock()
	defer sweep.mutex.Unlock()
	if index, isListed := slices.BinarySearchFunc(sweep.lostKeys, lock.PrimaryKey, bytes.Compare); !isListed {
		sweep.lostKeys = slices.Insert(sweep.lostKeys, index, bytes.Clone(lock.PrimaryKey))
	}
	return true
}

// confirmLostKeys excludes that a range was missing from the directory only for a moment, as after a split.
func (sweep *lockSweep) confirmLostKeys(ctx context.Context, delay time.Duration) error {
	if len(sweep.lostKeys) == 0 {
		return nil
	}
	if err := concurrency.Sleep(ctx, sweep.kv.GetRuntime(), delay); err != nil {
		return err
	}
	for _, key := range sweep.lostKeys {
		if !sweep.isKeyLost(key) {
			return fmt.Errorf("primary_key=%x no longer counts as lost", key)
		}
	}
	return nil
}
