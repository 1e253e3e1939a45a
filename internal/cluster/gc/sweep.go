package gc

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	minDividedRangeCount = 1024
	regionLookupTimeout  = time.Second
)

// ResolveKeyspaceLocks returns once every lock of the keyspace that started before the call is resolved.
// A lock that arrives later cannot be staged at a timestamp from before the call.
func ResolveKeyspaceLocks(ctx context.Context, kv *kvclient.Client, keyspaceID uint32) error {
	timestamp, err := kv.GetTimestamp(ctx)
	if err == nil {
		_, err = ResolveLocksUpTo(ctx, kv, keyspaceID, timestamp, timestamp)
	}
	return err
}

// ResolveLocksUpTo is ResolveKeyspaceLocks for the locks up to the returned timestamp, which is from minTimestamp to maxTimestamp. The oracle has passed both.
func ResolveLocksUpTo(ctx context.Context, kv *kvclient.Client, keyspaceID uint32, minTimestamp, maxTimestamp uint64) (_ uint64, err error) {
	for backoff := (concurrency.Backoff{Limit: minCollectionInterval}); err == nil; err = backoff.Wait(ctx, kv.GetRuntime()) {
		sweep := &lockSweep{kv: kv, maxTimestamp: maxTimestamp, timeout: lockScanTimeout, safePoint: maxTimestamp, pendingKeyspaces: map[uint32]bool{}}
		if err := sweep.resolveKeyspace(ctx, keyspaceID); err != nil || sweep.safePoint >= minTimestamp {
			return sweep.safePoint, err
		}
	}
	return 0, err
}

// resolveKeyspace sweeps the regions of a large keyspace concurrently, because a statement waits for it.
func (sweep *lockSweep) resolveKeyspace(ctx context.Context, keyspaceID uint32) error {
	const regionCount, scanParallelism = 16, 128
	runtime, regions := sweep.kv.GetRuntime(), []*pb.Span{keys.MakeKeyspaceSpan(keyspaceID)}
	// The sweep of the whole keyspace reports an error.
	lookupContext, cancel := runtime.WithTimeout(ctx, regionLookupTimeout)
	if page, _ := sweep.kv.CutSpanPrefix(lookupContext, regions[0], minDividedRangeCount); len(page) == minDividedRangeCount {
		regions = sweep.kv.DivideSpan(lookupContext, regions[0], regionCount)
	}
	cancel()
	scans, ctx := concurrency.NewGroup(ctx, runtime, scanParallelism)
	probes, _ := concurrency.NewGroup(ctx, runtime, 0)
	for _, region := range regions {
		probes.Go(func() error { return sweep.startSpan(ctx, scans, region, false) })
	}
	return errors.Join(probes.Wait(), scans.Wait())
}

// lockSweep resolves the locks up to maxTimestamp and records what running transactions still need.
type lockSweep struct {
	kv           *kvclient.Client
	maxTimestamp uint64
	// timeout applies to each lookup and to each range.
	timeout time.Duration
	// retiredIDs are the retired keyspaces without a protection, ascending.
	retiredIDs []uint32
	isKeyLost  func(key []byte) bool

	mutex      sync.Mutex
	rangeCount int
	safePoint  uint64
	// pendingKeyspaces holds the keyspaces of the running transactions' primary keys.
	pendingKeyspaces map[uint32]bool
	// lostKeys are the primary keys of the locks that the sweep has skipped.
	lostKeys [][]byte
	// failures holds an error of each keyspace that may keep locks and is not retired. If it is nil, an error ends the sweep.
	failures map[uint32]error
}

// recordResult returns the error that ends the sweep, if any.
func (sweep *lockSweep) recordResult(keyspaceID uint32, err error) error {
	if err == nil || pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED {
		return nil
	}
	if sweep.failures == nil || sweep.isRetired(keyspaceID) {
		return err
	}
	sweep.mutex.Lock()
	defer sweep.mutex.Unlock()
	sweep.failures[keyspaceID] = err
	return nil
}

func (sweep *lockSweep) hasFailed(keyspaceID uint32) bool {
	sweep.mutex.Lock()
	defer sweep.mutex.Unlock()
	return sweep.failures[keyspaceID] != nil
}

// startKeyspace has group resolve the locks of one keyspace.
func (sweep *lockSweep) startKeyspace(ctx context.Context, group *concurrency.Group, keyspaceID uint32, isPaced bool) error {
	return sweep.startSpan(ctx, group, keys.MakeKeyspaceSpan(keyspaceID), isPaced)
}

// startSpan is startKeyspace for a part of a keyspace. It is safe for concurrent use.
func (sweep *lockSweep) startSpan(ctx context.Context, group *concurrency.Group, span *pb.Span, isPaced bool) error {
	for keyspaceID := keys.GetKeyspaceID(span.StartKey); !span.IsEmpty() && !sweep.hasFailed(keyspaceID); {
		// The directory may never list a lost range again. The next sweep skips it if its table has been dropped.
		lookupContext, cancel := sweep.kv.GetRuntime().WithTimeout(ctx, sweep.timeout)
		page, err := sweep.kv.CutSpanPrefix(lookupContext, span, probedRangeCount)
		cancel()
		if err != nil {
			return sweep.recordResult(keyspaceID, err)
		}
		span = &pb.Span{StartKey: page[len(page)-1].Span.EndKey, EndKey: span.EndKey}
		sweep.mutex.Lock()
		sweep.rangeCount += len(page)
		sweep.mutex.Unlock()
		if isPaced && len(page) == probedRangeCount {
			// If ctx has ended, resolveSpan reports it.
			_ = concurrency.Sleep(ctx, sweep.kv.GetRuntime(), computeSweepPause(page))
		}
		for _, piece := range sweep.kv.RemoveLockFreePieces(ctx, page, sweep.maxTimestamp) {
			if !sweep.hasFailed(keyspaceID) {
				group.Go(func() error { return sweep.recordResult(keyspaceID, sweep.resolveSpan(ctx, piece.Span)) })
			}
		}
	}
	return nil
}

// computeSweepPause lets each of many stores probe 100 replicas per second. The minimum bounds the collector's own CPU.
func computeSweepPause(page []*kvclient.Piece) time.Duration {
	const intervalPerReplica, minIntervalPerRange = 10 * time.Millisecond, 100 * time.Microsecond
	replicaCounts, maxReplicaCount := map[uint64]int{}, 0
	for _, piece := range page {
		for _, replica := range piece.Range.Replicas {
			replicaCounts[replica.StoreId]++
			maxReplicaCount = max(maxReplicaCount, replicaCounts[replica.StoreId])
		}
	}
	pause := max(time.Duration(maxReplicaCount)*intervalPerReplica, time.Duration(len(page))*minIntervalPerRange)
	return min(pause, time.Duration(len(page))*intervalPerRange)
}

func (sweep *lockSweep) resolveSpan(ctx context.Context, span *pb.Span) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	ctx, cancel := sweep.kv.GetRuntime().WithTimeout(ctx, sweep.timeout)
	defer cancel()
	return sweep.kv.ScanLocks(ctx, span, sweep.maxTimestamp, func(locks []*pb.Lock) error {
		pendingLocks, err := sweep.kv.ResolveLocks(ctx, slices.DeleteFunc(locks, sweep.skipLostLock))
		sweep.mutex.Lock()
		defer sweep.mutex.Unlock()
		for _, lock := range pendingLocks {
			sweep.safePoint = min(sweep.safePoint, lock.StartTimestamp-1)
			sweep.pendingKeyspaces[keys.GetKeyspaceID(lock.PrimaryKey)] = true
		}
		return err
	})
}
