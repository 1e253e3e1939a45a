package kvclient

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// probedStores has one letter per store: f is lock-free, l has a lock and u is unreachable.
// r is lock-free after a restart of store 1, and p is lock-free under the previous release.
type probedStores struct {
	Transport
	states string
}

func (stores probedStores) ProbeLocks(_ context.Context, storeID uint64, _ *pb.ProbeLocksRequest) (*pb.ProbeLocksResponse, error) {
	switch state := stores.states[storeID-1]; state {
	case 'u':
		return nil, errors.New("unreachable")
	case 'p':
		return &pb.ProbeLocksResponse{AreLockFree: []bool{true}}, nil
	default:
		startSequences := map[byte][]uint64{'f': {1, 1, 1}, 'r': {2, 1, 1}}[state]
		return &pb.ProbeLocksResponse{Probes: []*pb.LockProbe{{StartSequences: startSequences}}}, nil
	}
}

func TestPieceIsLockFreeOnlyOnAllReplicas(t *testing.T) {
	pieces := []*Piece{{Range: &pb.RangeDescriptor{Replicas: []*pb.Replica{{StoreId: 1}, {StoreId: 2}, {StoreId: 3}}}}}
	for states, expectedCount := range map[string]int{
		"fff": 0, "uff": 1, "ffl": 1, "fll": 1, "ufl": 1, "uuf": 1, "fuu": 1, "lff": 1, "lll": 1, "rrr": 0, "rff": 1, "rrf": 1, "ffp": 1,
	} {
		client := New(concurrency.System, probedStores{states: states})
		// The first call finds the unreachable stores.
		client.RemoveLockFreePieces(t.Context(), pieces, 1)
		require.Len(t, client.RemoveLockFreePieces(t.Context(), pieces, 1), expectedCount, states)
	}
}
