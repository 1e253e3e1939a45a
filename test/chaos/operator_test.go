package chaos

import (
	"fmt"
	"slices"
	"time"

	"rangefill/internal/rpc/pb"
)

// acceptDiskLoss acts as an operator who knows that a store's previous disk is destroyed. Replicas
// that lost power at the same time wait for that disk until its loss is accepted.
func (controller *nodeController) acceptDiskLoss() {
	const reactionDelay = 3 * time.Second
	for cluster := controller.cluster; cluster.sleep(reactionDelay); {
		response, _ := cluster.client.Meta.ListStores(cluster.ctx)
		for _, status := range response.GetStores() {
			store := status.Store
			isAwaited := slices.ContainsFunc(response.Stores, func(peer *pb.StoreStatus) bool {
				return slices.Contains(peer.Statistics.GetAwaitedStoreIds(), store.StoreId)
			})
			if isAwaited && response.Health.GetUnavailableRangeCount() > 0 && store.Name == controller.Name &&
				!store.IsAlive && !store.IsLossAccepted && (store.IsReplaced || status.Refusal != "") {
				_, err := cluster.client.Meta.RemoveStore(cluster.ctx, &pb.RemoveStoreRequest{Name: fmt.Sprintf("%s@%d", store.Name, store.StoreId)})
				cluster.recordEvent("%s: remove store_id=%d: error=%v", store.Name, store.StoreId, err)
			}
		}
	}
}
