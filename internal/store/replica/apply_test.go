package replica

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/multiraft"
	"rangefill/internal/store/rangestate"
)

// amplifyingMachine adds half of maxApplyBatchBytes to the batch for each command.
type amplifyingMachine struct {
	StateMachine
	isLimitExceeded *atomic.Bool
}

func (machine amplifyingMachine) Apply(batch *pebble.Batch, state *pb.RangeState, command *pb.DataCommand) (*pb.RangeState, *pb.KVResponse, error) {
	if batch.Len() > maxApplyBatchBytes {
		machine.isLimitExceeded.Store(true)
	}
	if err := batch.LogData(make([]byte, maxApplyBatchBytes/2), nil); err != nil {
		return nil, nil, err
	}
	return machine.StateMachine.Apply(batch, state, command)
}

func TestApplyBatchIsLimitedByBytes(t *testing.T) {
	var isLimitExceeded atomic.Bool
	cluster, key := startCluster(t, 1, func(config *Config) {
		config.StateMachine, config.TickInterval = amplifyingMachine{config.StateMachine, &isLimitExceeded}, testTimeout/multiraft.RequestTimeoutTicks
	}), makeKey(1)
	manager := cluster.getProcess(1).manager
	descriptor := &pb.RangeDescriptor{
		RangeId: 1, Span: &pb.Span{StartKey: key, EndKey: makeKey(2)}, Epoch: 1, NextReplicaId: 2, Replicas: []*pb.Replica{{StoreId: 1, ReplicaId: 1}},
	}
	require.Nil(t, AdminServer{Manager: manager}.createRanges(t.Context(), &pb.CreateRangesRequest{StoreId: 1, Routes: []*pb.RangeRoute{{Range: descriptor}}}))
	initialCount, results := cluster.incrementCounter(key), make(chan error, 7)
	cluster.inspectStore(1, func(*Manager) {
		for range cap(results) {
			manager.StartProposal(descriptor.MakeHeader(), makeIncrement(key), func(_ *pb.KVResponse, err error) { results <- err })
		}
	})
	for range cap(results) {
		require.NoError(t, <-results)
	}
	cluster.requireCounter(key, initialCount+uint64(cap(results)))
	require.False(t, isLimitExceeded.Load())
}

// A garbage collection continues while the epoch and the RewriteId are those of its view.
func TestSnapshotChangesRewriteID(t *testing.T) {
	const sharedRewriteID = 42
	cluster, key := startCluster(t, 3, func(config *Config) { config.MaxLogBytes = 1 }), makeKey(1)
	cluster.createRanges(nil, 1, 2, 3)
	cluster.changeRange(key, cluster.makeTransfer(1))
	for _, storeID := range cluster.listStoreIDs() {
		require.NoError(t, cluster.getProcess(storeID).manager.RewriteLocally(t.Context(), 1, func(_ *pebble.Batch, state *pb.RangeState) (*pb.RangeState, error) {
			state = rangestate.Copy(state)
			state.DeltaStatistics = &pb.DeltaStatistics{RewriteId: sharedRewriteID}
			return state, nil
		}))
	}
	cluster.isolateStore(3)
	cluster.waitUntil("store 3 needs a snapshot", func() error {
		cluster.incrementCounter(key)
		if min(cluster.getStatus(1, key).Log.TruncatedIndex, cluster.getStatus(2, key).Log.TruncatedIndex) <= cluster.getStatus(3, key).Log.LastIndex {
			return errors.New("a log has its next entry")
		}
		return nil
	})
	cluster.network.blockedLinks.Clear()
	cluster.requireConsistency()
	require.NotEqualValues(t, sharedRewriteID, cluster.getStatus(3, key).Applied.State.DeltaStatistics.GetRewriteId())
}
