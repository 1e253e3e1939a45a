package kvclient

// Each store knows the edges of the wait-for graph that end at its own locks, and each waiter names the stores on which
// it holds locks. A waiter's gateway follows those edges backwards. If that leads to the waiter itself, it is in a deadlock.

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// BreakDeadlock searches for a cycle through a waiting owner, and aborts the wait of its victim, which may be that
// owner. It misses a cycle through a store that does not answer, so the caller repeats it while it waits.
func (client *Client) BreakDeadlock(ctx context.Context, owner *RowOwner) (isFound bool) {
	ctx, cancel := client.runtime.WithTimeout(ctx, kvAttemptTimeout)
	defer cancel()
	edgeByOwner, blockerIDs := map[uint64]storeEdge{}, map[uint64][]uint64{}
	for _, storeID := range owner.ListStores() {
		blockerIDs[storeID] = []uint64{owner.ID}
	}
	for len(blockerIDs) > 0 {
		edges := client.listWaitEdges(ctx, blockerIDs)
		blockerIDs = map[uint64][]uint64{}
		for _, edge := range edges {
			if _, isVisited := edgeByOwner[edge.OwnerId]; isVisited {
				continue
			}
			if edgeByOwner[edge.OwnerId] = edge; edge.OwnerId == owner.ID {
				victim := chooseVictim(edgeByOwner, owner.ID)
				_, err := client.transport.SendKV(ctx, victim.storeID, &pb.KVRequest{Request: &pb.KVRequest_AbortWait{AbortWait: victim.OwnerId}})
				return err == nil
			}
			// An owner without locks blocks only the later waits of its queue.
			for _, storeID := range cmp.Or(edge.Waiter, &pb.LockWaiter{StoreIds: []uint64{edge.storeID}}).StoreIds {
				blockerIDs[storeID] = append(blockerIDs[storeID], edge.OwnerId)
			}
		}
	}
	return false
}

// storeEdge is a wait on the store with storeID.
type storeEdge struct {
	*pb.WaitEdge
	storeID uint64
}

// listWaitEdges takes the blockers by store id.
func (client *Client) listWaitEdges(ctx context.Context, blockerIDs map[uint64][]uint64) []storeEdge {
	edges := make([][]storeEdge, len(blockerIDs))
	group, _ := concurrency.NewGroup(ctx, client.runtime, keyRequestParallelism)
	for index, storeID := range slices.Sorted(maps.Keys(blockerIDs)) {
		group.Go(func() error {
			response, _ := client.transport.SendKV(ctx, storeID, &pb.KVRequest{Request: &pb.KVRequest_ListWaiters{ListWaiters: &pb.LockOwnerList{OwnerIds: blockerIDs[storeID]}}})
			for _, edge := range response.GetWaitEdges() {
				edges[index] = append(edges[index], storeEdge{edge, storeID})
			}
			return nil
		})
	}
	_ = group.Wait()
	return slices.Concat(edges...)
}

// chooseVictim returns the same edge for every ownerID of one cycle. It spares the owners without locks, whose abort would release nothing.
func chooseVictim(edgeByOwner map[uint64]storeEdge, ownerID uint64) storeEdge {
	victim := edgeByOwner[ownerID]
	for edge := edgeByOwner[victim.BlockerId]; edge.OwnerId != ownerID; edge = edgeByOwner[edge.BlockerId] {
		if edge.Waiter != nil && cmp.Or(cmp.Compare(edge.Waiter.Weight, victim.Waiter.GetWeight()),
			cmp.Compare(victim.Waiter.GetFirstTimestamp(), edge.Waiter.FirstTimestamp), cmp.Compare(edge.OwnerId, victim.OwnerId)) < 0 {
			victim = edge
		}
	}
	return victim
}
