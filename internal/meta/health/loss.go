package health

import (
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// IsKeyLost reports whether every store is either serving or given up, and none of the former has a replica with key.
func (view View) IsKeyLost(key []byte) bool {
	for _, store := range view.stores[1:] {
		if !store.IsLossAccepted && (!store.isServing || store.Statistics == nil) {
			return false
		}
	}
	for entry := range view.snapshot.IterateKeyspace(keys.GetKeyspaceID(key)) {
		if descriptor := entry.GetRange(); descriptor.Span.ContainsKey(key) {
			return !slices.ContainsFunc(descriptor.Replicas, func(member *pb.Replica) bool { return !view.getStore(member.StoreId).IsLossAccepted })
		}
	}
	return true
}
