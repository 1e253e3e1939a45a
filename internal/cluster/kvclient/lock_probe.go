package kvclient

import (
	"context"
	"maps"
	"slices"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	probeTimeout     = 3 * time.Second
	probeParallelism = 16
)

// RemoveLockFreePieces returns the pieces that may have a lock that started at or before
// maxTimestamp. It wakes no range, and sends one request per store.
//
// A piece is removed if all its replicas have applied their whole log, have no such lock, and know each other's processes. The one with the
// longest log then had the result of a linearizable read, and the one that leads has counted it as one. See journal/lock-probes.md.
func (client *Client) RemoveLockFreePieces(ctx context.Context, pieces []*Piece, maxTimestamp uint64) []*Piece {
	pieceIndexes, missingCounts := map[uint64][]int{}, make([]int, len(pieces))
	for index, piece := range pieces {
		missingCounts[index] = len(piece.Range.Replicas)
		if slices.ContainsFunc(piece.Range.Replicas, func(replica *pb.Replica) bool { return client.IsStoreSuspect(replica.StoreId) }) {
			continue
		}
		for _, replica := range piece.Range.Replicas {
			pieceIndexes[replica.StoreId] = append(pieceIndexes[replica.StoreId], index)
		}
	}
	storeIDs := slices.Sorted(maps.Keys(pieceIndexes))
	responses := make([]*pb.ProbeLocksResponse, len(storeIDs))
	group, _ := concurrency.NewGroup(ctx, client.runtime, probeParallelism)
	for position, storeID := range storeIDs {
		request := &pb.ProbeLocksRequest{StoreId: storeID, MaxTimestamp: maxTimestamp}
		for _, index := range pieceIndexes[storeID] {
			request.Ranges = append(request.Ranges, pieces[index].Range.MakeHeader())
		}
		group.Go(func() error {
			attemptContext, cancel := client.runtime.WithTimeout(ctx, probeTimeout)
			defer cancel()
			response, err := client.transport.ProbeLocks(attemptContext, storeID, request)
			if client.recordAttempt(ctx, storeID, err); err == nil && len(response.Probes) == len(request.Ranges) {
				responses[position] = response
			}
			return nil
		})
	}
	_ = group.Wait()
	startSequences := make([][]uint64, len(pieces))
	for position, response := range responses {
		for offset, probe := range response.GetProbes() {
			index := pieceIndexes[storeIDs[position]][offset]
			if startSequences[index] == nil {
				startSequences[index] = probe.StartSequences
			}
			if len(probe.StartSequences) > 0 && slices.Equal(probe.StartSequences, startSequences[index]) {
				missingCounts[index]--
			}
		}
	}
	var remaining []*Piece
	for index, piece := range pieces {
		if missingCounts[index] > 0 {
			remaining = append(remaining, piece)
		}
	}
	return remaining
}
