package owner

import (
	"context"
	"slices"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// HasRangeWithoutQuorum reports whether a range of the keyspace has too few replicas on live stores.
func (driver *Driver) HasRangeWithoutQuorum(ctx context.Context, keyspaceID uint32) (bool, error) {
	stores, err := driver.Cluster.ListStores(ctx)
	if err != nil {
		return false, err
	}
	isAliveByStoreID := map[uint64]bool{}
	for _, status := range stores {
		isAliveByStoreID[status.Store.StoreId] = status.Store.IsAlive
	}
	pieces, err := driver.KV.CutSpan(ctx, keys.MakeKeyspaceSpan(keyspaceID))
	return err == nil && slices.ContainsFunc(pieces, func(piece *kvclient.Piece) bool {
		return !piece.Range.HasQuorum(func(member *pb.Replica) bool { return isAliveByStoreID[member.StoreId] })
	}), err
}
