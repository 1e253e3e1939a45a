package catalog

import (
	"cmp"
	"slices"

	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// setReadTimestamps records from which snapshot on the rows and the indexes of next may be read.
func setReadTimestamps(current, next *pb.Table) {
	// A switch may name a later timestamp than current, from which on the rows satisfy next.
	minTimestamp := next.ReadableTimestamp
	next.ReadableTimestamp = next.ActivationTimestamp
	currentIDs := listKeyspaceIDs(current)
	if slices.Contains(currentIDs, next.KeyspaceId) && current.GetDatabase() == next.Database && current.GetName() == next.Name {
		next.ReadableTimestamp = max(cmp.Or(current.GetReadableTimestamp(), current.GetActivationTimestamp()), minTimestamp)
	}
	for _, index := range next.Indexes {
		if index.State == pb.IndexState_INDEX_STATE_PUBLIC && !hasPublicIndex(current, index.KeyspaceId) {
			// A build may name an earlier timestamp at which its index was complete.
			if index.PublicTimestamp == 0 || !slices.Contains(currentIDs, index.KeyspaceId) {
				index.PublicTimestamp = next.ActivationTimestamp
			}
		} else if index.State != pb.IndexState_INDEX_STATE_PUBLIC && hasPublicIndex(current, index.KeyspaceId) {
			// The timestamp tells a drop from a build, and an index of an earlier format has none.
			index.PublicTimestamp = max(index.PublicTimestamp, 1)
		}
	}
	for _, index := range current.GetIndexes() {
		if isBeingDropped(index, next) {
			next.IndexDropTimestamp = next.ActivationTimestamp
		}
	}
}

// isBeingDropped reports whether next ends the reads of an index of the previous version, or the additions to one that was read.
func isBeingDropped(index *pb.Index, next *pb.Table) bool {
	wasPublic := index.State == pb.IndexState_INDEX_STATE_WRITE_ONLY && index.PublicTimestamp != 0
	return index.State == pb.IndexState_INDEX_STATE_PUBLIC && !hasPublicIndex(next, index.KeyspaceId) || wasPublic && !hasWritableIndex(next, index.KeyspaceId)
}

func hasWritableIndex(table *pb.Table, keyspaceID uint32) bool {
	return slices.ContainsFunc(table.GetIndexes(), func(index *pb.Index) bool {
		return index.KeyspaceId == keyspaceID && index.State > pb.IndexState_INDEX_STATE_DELETE_ONLY
	})
}

func hasPublicIndex(table *pb.Table, keyspaceID uint32) bool {
	return slices.ContainsFunc(table.GetIndexes(), func(index *pb.Index) bool {
		return index.KeyspaceId == keyspaceID && index.State == pb.IndexState_INDEX_STATE_PUBLIC
	})
}

// IsIndexReadable reports whether a public index matches its table at readTimestamp.
func IsIndexReadable(index *pb.Index, readTimestamp uint64) bool {
	return readTimestamp >= max(index.PublicTimestamp, index.VerifiedTimestamp) || faults.IsDisabled(faults.ActivationTimestamp)
}

// GetMinSearchTimestamp returns the oldest snapshot in which a writer may search a unique index for a duplicate.
// It is 0 before the validation of a build, which finds the duplicates that a search has missed.
func GetMinSearchTimestamp(table *pb.Table, index *pb.Index) uint64 {
	switch {
	case faults.IsDisabled(faults.DuplicateSearchTimestamp):
		return 0
	case index.State == pb.IndexState_INDEX_STATE_VALIDATING:
		return table.ActivationTimestamp
	default:
		return max(index.PublicTimestamp, index.VerifiedTimestamp)
	}
}
