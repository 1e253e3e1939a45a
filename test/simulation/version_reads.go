package simulation

// The versions of consecutive intervals must lead from each snapshot of the table to the next. See journal/version-reads.md.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"rangefill/internal/cluster/binlog/binlogtest"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// comparisonDelay separates an interval from the read of its snapshot, which would itself keep late commits out of it.
const comparisonDelay = time.Second

// tableContents maps keys to their trimmed tuples.
type tableContents map[string]string

// versionInterval is what a read of the versions up to a timestamp has returned, and the table that results.
type versionInterval struct {
	toTimestamp uint64
	readTime    time.Duration
	versions    []*pb.RowVersion
	contents    tableContents
}

func readContents(ctx context.Context, kv *kvclient.Client, keyspaceID uint32, timestamp uint64) (tableContents, error) {
	pairs, err := binlogtest.ReadPairs(ctx, kv, keyspaceID, timestamp)
	contents := tableContents{}
	for _, pair := range pairs {
		contents[string(pair.Key)] = string(keys.TrimTuple(pair.Value))
	}
	return contents, err
}

// readInterval applies the versions after previous to its contents.
func (gateway *gateway) readInterval(ctx context.Context, reader *kvclient.VersionReader, previous *versionInterval, toTimestamp uint64) (*versionInterval, error) {
	world := gateway.world
	stores, err := gateway.meta.ListStoresBriefly(ctx)
	if err != nil {
		return nil, err
	}
	var storeIDs []uint64
	for _, status := range stores {
		if !status.Store.IsReplaced && !world.drawFault(world.config.MissedPollProbability) {
			storeIDs = append(storeIDs, status.Store.StoreId)
		}
	}
	next := &versionInterval{toTimestamp: toTimestamp, contents: maps.Clone(previous.contents)}
	if err := reader.ReadVersions(ctx, storeIDs, []uint32{world.table.KeyspaceId}, previous.toTimestamp, toTimestamp, func(versions []*pb.RowVersion) error {
		next.versions = append(next.versions, versions...)
		return nil
	}); err != nil {
		return nil, err
	}
	slices.SortStableFunc(next.versions, func(left, right *pb.RowVersion) int { return cmp.Compare(left.CommitTimestamp, right.CommitTimestamp) })
	for _, version := range next.versions {
		before, exists := next.contents[string(version.Key)]
		if exists != (version.Before != nil) || before != string(keys.TrimTuple(version.Before)) || version.CommitTimestamp <= previous.toTimestamp || version.CommitTimestamp > toTimestamp {
			return nil, fmt.Errorf("the version of row %d at commit_timestamp=%d, in (%d, %d], does not follow the row's previous one",
				getRowID(version.Key), version.CommitTimestamp, previous.toTimestamp, toTimestamp)
		}
		if delete(next.contents, string(version.Key)); version.After != nil {
			next.contents[string(version.Key)] = string(keys.TrimTuple(version.After))
		}
	}
	next.readTime = world.now
	world.statistics.ReadVersionCount += len(next.versions)
	return next, nil
}

// checkInterval compares the result of an interval with its snapshot, and sometimes with a second read by a new reader.
func (gateway *gateway) checkInterval(ctx context.Context, previous, checked *versionInterval) error {
	world := gateway.world
	expected, err := readContents(ctx, gateway.kv, world.table.KeyspaceId, checked.toTimestamp)
	if err == nil && !maps.Equal(expected, checked.contents) {
		err = fmt.Errorf("the versions up to timestamp=%d do not give its snapshot", checked.toTimestamp)
	}
	if err != nil || !world.drawChance(0.2) {
		return err
	}
	repeated, err := gateway.readInterval(ctx, gateway.kv.NewVersionReader(), previous, checked.toTimestamp)
	if err == nil && (len(repeated.versions) != len(checked.versions) || !maps.Equal(repeated.contents, expected)) {
		err = fmt.Errorf("a second read up to timestamp=%d has %d versions (expected %d)", checked.toTimestamp, len(repeated.versions), len(checked.versions))
	}
	return err
}

func isStorePaused(store *storeMachine) bool {
	return store.current != nil && store.current.pauseCount > 0
}

// runVersionReads follows the table until the faults end.
func (gateway *gateway) runVersionReads(ctx context.Context) {
	const protectionKey = metakv.ProtectionPrefix + "version-reads"
	world := gateway.world
	protect := func(timestamp uint64) {
		protection := &pb.Protection{Timestamp: timestamp, ExpiryTimestamp: math.MaxUint64, CoversAllKeyspaces: true, IsAdvancing: true}
		mustSucceed(world.metadata.Commit(context.Background(), nil, metakv.Put(protectionKey, encodeMessage(protection))))
	}
	protect(0)
	defer func() { mustSucceed(world.metadata.Commit(context.Background(), nil, metakv.Delete(protectionKey))) }()
	first, reader := &versionInterval{}, gateway.kv.NewVersionReader()
	var err error
	if first.toTimestamp, err = gateway.kv.GetTimestamp(ctx); err == nil {
		first.contents, err = readContents(ctx, gateway.kv, world.table.KeyspaceId, first.toTimestamp)
	}
	// The first of intervals has been checked.
	for intervals := []*versionInterval{first}; err == nil && (world.areFaultsActive || len(intervals) > 1); {
		if len(intervals) > 1 && world.now >= intervals[1].readTime+comparisonDelay {
			err, intervals = gateway.checkInterval(ctx, intervals[0], intervals[1]), intervals[1:]
			protect(intervals[0].toTimestamp)
			continue
		}
		var timestamp uint64
		err = gateway.sleep(ctx, world.drawScaledDuration(400*time.Millisecond))
		// A request to a paused store would make the reader avoid it for longer than a deposed leader lasts.
		for err == nil && world.config.DeposedLeaderWeight > 0 && slices.ContainsFunc(world.stores, isStorePaused) {
			err = gateway.sleep(ctx, 10*time.Millisecond)
		}
		if err == nil {
			timestamp, err = gateway.kv.GetTimestamp(ctx)
		}
		if err == nil && world.areFaultsActive {
			var next *versionInterval
			next, err = gateway.readInterval(ctx, reader, intervals[len(intervals)-1], timestamp)
			intervals = append(intervals, next)
		}
	}
	if err != nil && ctx.Err() == nil {
		world.reportViolation("version reads: %v", err)
	}
}
