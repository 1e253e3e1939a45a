package multiraft

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/rpc/pb"
)

// The entry may be a split that meta's directory already shows, in which case no request reaches the range.
func TestIdleRangeAppliesItsWholeLogAfterRestart(t *testing.T) {
	cluster := newCluster(t, 3)
	for _, store := range cluster.stores {
		store.writeReplica(makeDescriptor(3), []*raftpb.Entry{{}}, 0)
		store.startStore(RestartProof{})
	}
	cluster.runTicks(50)
	for _, store := range cluster.stores {
		require.Greater(t, store.getReplica().applied.Index, uint64(initialIndex))
	}
}

// reportRecorder is a Driver that records the reported ranges.
type reportRecorder struct {
	Driver
	rangeIDs []uint64
}

func (recorder *reportRecorder) ReportReplica(replica *Replica, _ bool) {
	recorder.rangeIDs = append(recorder.rangeIDs, replica.RangeID)
}

func (*reportRecorder) ReachFaultPoint(string) {}

// A child's report removes its parent from the directory.
func TestFollowerReportsAllPartsOfSplit(t *testing.T) {
	cluster, descriptor, request := newCluster(t, 3), makeDescriptor(3), &Request{}
	split := &pb.SplitRequest{SplitKeys: [][]byte{slices.Concat(descriptor.Span.StartKey, []byte{1})}, NewRangeIds: []uint64{2}}
	require.Nil(t, request.SetCommand(&pb.RaftCommand{Epoch: descriptor.Epoch, Command: &pb.RaftCommand_Split{Split: split}}))
	store := cluster.getStore(1)
	store.writeReplica(descriptor, []*raftpb.Entry{{Data: request.data}}, 0)
	store.record.CommitIndex++
	store.startStore(RestartProof{IsStateComplete: true})
	recorder := &reportRecorder{Driver: store}
	store.core.driver = recorder
	cluster.runTicks(1)
	require.ElementsMatch(t, []uint64{1, 2}, recorder.rangeIDs)
}
