package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

func (fixture *fixture) readOrders() Table {
	table, err := fixture.GetTableByID(fixture.ctx, fixture.orders.TableId)
	require.NoError(fixture.t, err)
	return table
}

func (fixture *fixture) recordResult(checked Table, failure *pb.UnverifiedIndex) {
	require.NoError(fixture.t, fixture.RecordVerification(fixture.ctx, checked, checked.Indexes[0].KeyspaceId, fixture.getTimestamp(), failure))
}

func (fixture *fixture) storeOrdersInEarlierFormat() {
	earlier := fixture.orders.CloneVT()
	earlier.IsVerificationTracked = false
	value, err := earlier.MarshalVT()
	require.NoError(fixture.t, err)
	_, err = fixture.store.Commit(fixture.ctx, nil, metakv.Put(makeIDKey(tablePrefix, earlier.TableId), value))
	require.NoError(fixture.t, err)
}

func TestReplacementToleratesOnlyVerificationAfterUpgrade(t *testing.T) {
	for name, testCase := range map[string]struct {
		isMarkedBefore, isMarkedAfter, isIndexRenamed bool
		expectedError                                 error
	}{
		"verified":         {},
		"loss_before_load": {isMarkedBefore: true, expectedError: ErrConflict},
		"loss_during_load": {isMarkedAfter: true, expectedError: ErrConflict},
		"index_renamed":    {isIndexRenamed: true, expectedError: ErrConflict},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, fixture *fixture) {
				fixture.storeOrdersInEarlierFormat()
				if testCase.isMarkedBefore {
					require.NoError(t, fixture.MarkAllIndexesUnverified(fixture.ctx))
				}
				original := fixture.readOrders()
				fixture.recordResult(original, nil)
				if testCase.isMarkedAfter {
					require.NoError(t, fixture.MarkAllIndexesUnverified(fixture.ctx))
				}
				if testCase.isIndexRenamed {
					renamed := fixture.readOrders()
					renamed.Indexes[0].Name = "renamed"
					fixture.publishNext(renamed)
				}
				_, err := fixture.withEmptyKeyspaces(fixture.ctx, original.Table, func(next *pb.Table, lease metakv.LeaseID) (Table, error) {
					return fixture.ReplaceKeyspaces(fixture.ctx, original, Replacement{Next: next, Lease: lease})
				})
				require.ErrorIs(t, err, testCase.expectedError)
				latest := fixture.readOrders()
				require.Equal(t, err == nil, latest.KeyspaceId != original.KeyspaceId)
				require.Equal(t, testCase.isMarkedAfter, len(latest.UnverifiedIndexes) > 0)
			})
		})
	}
}

func TestIndexOfEarlierFormatIsUnverifiedUntilItsKeyspaceIsReplaced(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		require.Empty(t, fixture.readOrders().UnverifiedIndexes)
		fixture.storeOrdersInEarlierFormat()
		fixture.publishNext(fixture.readOrders())
		require.Len(t, fixture.readOrders().ListPendingIndexes(), 1)
		_, err := fixture.TruncateTable(fixture.ctx, fixture.readOrders())
		require.NoError(t, err)
		require.Empty(t, fixture.readOrders().UnverifiedIndexes)
	})
}

func TestVerificationFromBeforeALossHasNoEffect(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		require.NoError(t, fixture.MarkAllIndexesUnverified(fixture.ctx))
		checked := fixture.readOrders()
		require.NoError(t, fixture.MarkAllIndexesUnverified(fixture.ctx))
		fixture.recordResult(checked, nil)
		require.Len(t, fixture.readOrders().ListPendingIndexes(), 1)

		checked = fixture.readOrders()
		fixture.recordResult(checked, &pb.UnverifiedIndex{IsMismatched: true})
		fixture.recordResult(checked, nil)
		require.Empty(t, fixture.readOrders().ListPendingIndexes())
		require.True(t, fixture.readOrders().UnverifiedIndexes[0].IsMismatched)
	})
}

func TestSnapshotFromBeforeVerificationDoesNotReadIndex(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		require.NoError(t, fixture.MarkAllIndexesUnverified(fixture.ctx))
		earlierTimestamp := fixture.getTimestamp()
		fixture.recordResult(fixture.readOrders(), nil)
		manager, _ := fixture.startGateway(false)
		var reference Reference
		require.NoError(t, manager.UpdateReference(fixture.ctx, &reference, Access{Database: "shop", Table: "orders", ReadTimestamp: earlierTimestamp}))
		defer reference.Release()
		require.Empty(t, reference.Lease.Table.UnverifiedIndexes)
		require.False(t, IsIndexReadable(reference.Lease.Table.Indexes[0], earlierTimestamp))
	})
}
