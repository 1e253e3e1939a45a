package scheduler

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/meta/health"
	"rangefill/internal/rpc/pb"
)

// checkRetirementOfDamagedPair damages stores 1 and 2, and returns the reason for which store 1 cannot retire after all moves.
func checkRetirementOfDamagedPair(t *testing.T, storeCount int) error {
	model := newModel(storeCount, 1)
	for range 100 {
		model.addRange(1, 1, 2, 3)
	}
	model.applyUntilConverged(t)
	model.stores[0].Statistics.IsDatabaseDamaged, model.stores[1].Statistics.IsDatabaseDamaged = true, true
	model.applyUntilConverged(t)
	return health.NewView(model.directory.TakeSnapshot(), model.stores).CheckServingQuorums(1)
}

func TestKnownBugDamagedStoresThatShareRangesCannotRetire(t *testing.T) {
	var err error
	for _, storeCount := range []int{3, 4, 5, 9} {
		err = checkRetirementOfDamagedPair(t, storeCount)
		require.Error(t, err, "store_count=%d", storeCount)
	}
	t.Skipf("expected failure: %v", err)
}

// fakeMover records the store that leads during each move.
type fakeMover struct {
	leaderStoreID  uint64
	transferError  error
	senderStoreIDs []uint64
}

func (mover *fakeMover) TransferLeader(_ context.Context, _ *pb.RangeRoute, targetStoreID uint64) error {
	if mover.transferError == nil {
		mover.leaderStoreID = targetStoreID
	}
	return mover.transferError
}

func (mover *fakeMover) ChangeReplicas(_ context.Context, route *pb.RangeRoute, _ []uint64) (*pb.RangeRoute, error) {
	mover.senderStoreIDs = append(mover.senderStoreIDs, mover.leaderStoreID)
	return route, nil
}

func TestIntactVoterSendsSnapshotOfMove(t *testing.T) {
	transferError := errors.New("the target lags")
	for name, testCase := range map[string]struct {
		damagedCount      int
		isThirdStoreLost  bool
		transferError     error
		expectedSenderIDs []uint64
	}{
		"two_damaged":               {damagedCount: 2},
		"all_damaged":               {damagedCount: 3},
		"lost_store":                {damagedCount: 1, isThirdStoreLost: true, expectedSenderIDs: []uint64{2}},
		"lost_store_transfer_fails": {damagedCount: 1, isThirdStoreLost: true, transferError: transferError, expectedSenderIDs: []uint64{1}},
	} {
		t.Run(name, func(t *testing.T) {
			model := newModel(5, 1)
			model.addRange(1, 1, 2, 3)
			for _, store := range model.stores[:testCase.damagedCount] {
				store.Statistics.IsDatabaseDamaged = true
			}
			model.stores[2].IsAlive, model.stores[2].IsLost = !testCase.isThirdStoreLost, testCase.isThirdStoreLost
			mover := &fakeMover{leaderStoreID: 1, transferError: testCase.transferError}
			for _, operation := range model.planOperations() {
				_ = operation.executeMove(t.Context(), mover, operation.route)
			}
			require.Equal(t, testCase.expectedSenderIDs, mover.senderStoreIDs)
		})
	}
}
