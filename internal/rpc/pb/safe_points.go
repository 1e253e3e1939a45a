package pb

import (
	"cmp"
	"slices"
)

// FindSafePoint returns the safe point of a keyspace. points may be nil.
func (points *SafePoints) FindSafePoint(keyspaceID uint32) uint64 {
	index, isFound := slices.BinarySearchFunc(points.GetKeyspaces(), keyspaceID, func(point *KeyspaceSafePoint, keyspaceID uint32) int {
		return cmp.Compare(point.KeyspaceId, keyspaceID)
	})
	if isFound {
		return points.Keyspaces[index].SafePoint
	}
	return points.GetClusterSafePoint()
}
