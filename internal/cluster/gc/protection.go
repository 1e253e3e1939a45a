package gc

// A protection lowers the safe point of some keyspaces, and delays their deletion. See journal/protected-timestamps.md.

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// ListProtections returns the protections of jobs, and their etcd entries.
func ListProtections(ctx context.Context, metadata metakv.Store) (protections []*pb.Protection, entries []metakv.Entry, err error) {
	entries, _, err = metadata.List(ctx, metakv.ProtectionPrefix)
	for _, entry := range entries {
		protection := new(pb.Protection)
		if err := protection.UnmarshalVT(entry.Value); err != nil {
			return nil, nil, fmt.Errorf("decode key=%q: %w", entry.Key, err)
		}
		protections = append(protections, protection)
	}
	return protections, entries, err
}

// ReadSafePoints also returns the revision at which they were written.
func ReadSafePoints(ctx context.Context, metadata metakv.Store) (points *pb.SafePoints, revision int64, err error) {
	points = new(pb.SafePoints)
	entries, _, err := metadata.List(ctx, metakv.SafePointKey)
	if err != nil || len(entries) == 0 {
		return points, 0, err
	}
	if entries[0].Key == metakv.SafePointKey {
		revision = entries[0].ModRevision
	}
	points, err = DecodeSafePoints(entries)
	return points, revision, err
}

// DecodeSafePoints is given all keys with the prefix metakv.SafePointKey, at one revision.
func DecodeSafePoints(entries []metakv.Entry) (points *pb.SafePoints, err error) {
	points = new(pb.SafePoints)
	for _, entry := range entries {
		if entry.Key == metakv.SafePointKey {
			points.ClusterSafePoint, err = metakv.DecodeNumber(entry)
		} else {
			err = points.UnmarshalVT(entry.Value)
		}
		if err != nil {
			return nil, fmt.Errorf("decode key=%q: %w", entry.Key, err)
		}
	}
	return points, nil
}

// protectedTimestamps holds the oldest protected timestamp of all keyspaces, and of single ones.
type protectedTimestamps struct {
	ofAllKeyspaces uint64
	byKeyspace     map[uint32]uint64
	// jobKeyspaceIDs are the keyspaces that the protections of jobs name.
	jobKeyspaceIDs map[uint32]bool
	// hasSnapshotOfAllKeyspaces is set by a protection of all keyspaces that is not advancing.
	hasSnapshotOfAllKeyspaces bool
}

func (protected *protectedTimestamps) addProtection(protection *pb.Protection) {
	if protection.CoversAllKeyspaces {
		protected.ofAllKeyspaces = min(protected.ofAllKeyspaces, protection.Timestamp)
		protected.hasSnapshotOfAllKeyspaces = protected.hasSnapshotOfAllKeyspaces || !protection.IsAdvancing
	}
	for _, keyspaceID := range protection.KeyspaceIds {
		protected.byKeyspace[keyspaceID] = min(protected.getOldest(keyspaceID), protection.Timestamp)
		if protection.JobId != 0 {
			protected.jobKeyspaceIDs[keyspaceID] = true
		}
	}
}

// isRetiredKeyspaceNeeded ignores retirementTimestamp for a job. That timestamp precedes the commit of the retirement, so a job
// with a later snapshot may still have listed the keyspace.
func (protected *protectedTimestamps) isRetiredKeyspaceNeeded(keyspaceID uint32, retirementTimestamp uint64) bool {
	isCoveredByJob := protected.hasSnapshotOfAllKeyspaces || protected.jobKeyspaceIDs[keyspaceID]
	return isCoveredByJob && !faults.IsDisabled(faults.LateRetirement) || protected.getOldest(keyspaceID) < retirementTimestamp
}

// getOldest returns math.MaxUint64 for a keyspace without a protection.
func (protected *protectedTimestamps) getOldest(keyspaceID uint32) uint64 {
	if timestamp, isProtected := protected.byKeyspace[keyspaceID]; isProtected {
		return min(timestamp, protected.ofAllKeyspaces)
	}
	return protected.ofAllKeyspaces
}

// readProtections must follow the issue of currentTimestamp and the list of the retired keyspaces. A protection that it misses
// then serves only snapshots that are later than both. An expired protection counts until it is deleted, which its job notices.
func (collector *garbageCollector) readProtections(ctx context.Context, currentTimestamp uint64) (*protectedTimestamps, error) {
	protected := &protectedTimestamps{ofAllKeyspaces: math.MaxUint64, byKeyspace: map[uint32]uint64{}, jobKeyspaceIDs: map[uint32]bool{}}
	protections, entries, err := ListProtections(ctx, collector.metadata)
	for index, protection := range protections {
		var deletion metakv.CommitResult
		if entry := entries[index]; protection.ExpiryTimestamp < currentTimestamp {
			// After an error, the next collection tries again.
			deletion, _ = collector.metadata.Commit(ctx, []metakv.Condition{metakv.RequireModifiedAt(entry.Key, entry.ModRevision)}, metakv.Delete(entry.Key))
		}
		if !deletion.IsApplied {
			protected.addProtection(protection)
		}
	}
	if err != nil || collector.history == nil {
		return protected, err
	}
	retentions, err := collector.history.ListRetentions(ctx, currentTimestamp)
	for _, retention := range retentions {
		protected.addProtection(retention)
	}
	return protected, err
}

// advanceSafePoints raises each of previous towards safePoint, as far as the protections allow.
func advanceSafePoints(previous *pb.SafePoints, safePoint uint64, protected *protectedTimestamps) *pb.SafePoints {
	if faults.IsDisabled(faults.ProtectedSafePoint) {
		protected = &protectedTimestamps{ofAllKeyspaces: math.MaxUint64}
	}
	next := &pb.SafePoints{ClusterSafePoint: max(previous.ClusterSafePoint, min(safePoint, protected.ofAllKeyspaces))}
	keyspaceIDs := slices.Collect(maps.Keys(protected.byKeyspace))
	for _, point := range previous.Keyspaces {
		keyspaceIDs = append(keyspaceIDs, point.KeyspaceId)
	}
	slices.Sort(keyspaceIDs)
	for _, keyspaceID := range slices.Compact(keyspaceIDs) {
		if own := max(previous.FindSafePoint(keyspaceID), min(safePoint, protected.getOldest(keyspaceID))); own < next.ClusterSafePoint {
			next.Keyspaces = append(next.Keyspaces, &pb.KeyspaceSafePoint{KeyspaceId: keyspaceID, SafePoint: own})
		}
	}
	return next
}

func (collector *garbageCollector) publishSafePoints(ctx context.Context, safePoint uint64, protected *protectedTimestamps) error {
	previous, revision, err := ReadSafePoints(ctx, collector.metadata)
	if err != nil {
		return err
	}
	next := advanceSafePoints(previous, safePoint, protected)
	if next.EqualVT(previous) {
		return nil
	}
	operations := []metakv.Operation{metakv.Put(metakv.SafePointKey, metakv.EncodeNumber(next.ClusterSafePoint))}
	if len(next.Keyspaces) > 0 {
		value, err := (&pb.SafePoints{Keyspaces: next.Keyspaces}).MarshalVT()
		if err != nil {
			return err
		}
		operations = append(operations, metakv.Put(metakv.KeyspaceSafePointsKey, value))
	} else if len(previous.Keyspaces) > 0 {
		operations = append(operations, metakv.Delete(metakv.KeyspaceSafePointsKey))
	}
	result, err := collector.metadata.Commit(ctx, []metakv.Condition{metakv.RequireModifiedAt(metakv.SafePointKey, revision)}, operations...)
	if err != nil || !result.IsApplied || collector.history == nil {
		return err
	}
	return collector.history.PruneHistory(ctx, next)
}
