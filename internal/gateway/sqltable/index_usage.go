package sqltable

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
)

const (
	usagePollInterval = time.Second
	// A gateway writes the read time of a key at most once per usageWriteInterval.
	usageWriteInterval = 10 * time.Minute
	// The writes of one poll share a timeout.
	maxConcurrentUsageWrites = 32
)

// keyUsage is this gateway's use of one key. Only RecordKeyUsage accesses the times.
type keyUsage struct {
	isRead atomic.Bool
	// unwrittenReadTime is zero if etcd has the last read.
	unwrittenReadTime, writeTime time.Time
}

// usageTracker maps a keyspace id to its *keyUsage.
type usageTracker struct{ sync.Map }

func (tracker *usageTracker) markRead(keyspaceID uint32) {
	value, isFound := tracker.Load(keyspaceID)
	if !isFound {
		value, _ = tracker.LoadOrStore(keyspaceID, new(keyUsage))
	}
	if usage := value.(*keyUsage); !usage.isRead.Load() {
		usage.isRead.Store(true)
	}
}

// RecordKeyUsage writes the times at which statements read keys to etcd, until ctx ends and once more.
func (cluster *Cluster) RecordKeyUsage(ctx context.Context) {
	for isStopping := false; !isStopping; {
		isStopping = concurrency.Sleep(ctx, concurrency.System, usagePollInterval) != nil
		writeContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), usagePollInterval)
		var writes errgroup.Group
		writes.SetLimit(maxConcurrentUsageWrites)
		for keyspaceID, value := range cluster.usage.Range {
			usage, now := value.(*keyUsage), time.Now()
			if usage.isRead.Swap(false) {
				usage.unwrittenReadTime = now
			}
			if usage.unwrittenReadTime.IsZero() || !isStopping && now.Sub(usage.writeTime) < usageWriteInterval {
				continue
			}
			writes.Go(func() error { return cluster.writeReadTime(writeContext, keyspaceID.(uint32), usage) })
		}
		if err := writes.Wait(); err != nil {
			slog.Debug("failed to record the read time of a key", "error", err)
		}
		cancel()
	}
}

// writeReadTime never decreases the stored time.
func (cluster *Cluster) writeReadTime(ctx context.Context, keyspaceID uint32, usage *keyUsage) error {
	record, err := cluster.Metadata.Get(ctx, metakv.MakeKeyspaceKey(keyspaceID))
	if err != nil {
		return err
	} else if !record.Exists() {
		cluster.usage.Delete(keyspaceID)
		return nil
	}
	key := metakv.MakeReadTimeKey(keyspaceID)
	stored, err := cluster.Metadata.Get(ctx, key)
	if err != nil {
		return err
	}
	storedSeconds, _ := metakv.DecodeNumber(stored)
	result, err := cluster.Metadata.Commit(ctx, []metakv.Condition{metakv.RequireModifiedAt(key, stored.ModRevision), metakv.RequireCreatedAt(record.Key, record.CreateRevision)},
		metakv.Put(key, metakv.EncodeNumber(max(storedSeconds, uint64(usage.unwrittenReadTime.Unix())))))
	if err == nil && result.IsApplied {
		usage.unwrittenReadTime, usage.writeTime = time.Time{}, time.Now()
	}
	return err
}
