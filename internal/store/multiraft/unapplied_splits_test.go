package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

func (*testStore) ReachFaultPoint(string) {}
func (*testStore) LookupRanges(*pb.Span)  {}

func TestBlockedReplicaAcknowledgesNoSplit(t *testing.T) {
	cluster := startNewRange(t)
	require.True(t, cluster.tryWrite())
	cluster.runTicks(2 * applyDeferralTicks)
	leader, client := cluster.getStore(1), &testClient{}
	require.True(t, leader.getReplica().IsLeader())
	cluster.getStore(3).core = nil
	cluster.getStore(2).getReplica().applier.blockApply(nil, nil, ErrDamaged)
	request := &Request{Client: client}
	require.Nil(t, request.SetCommand(&pb.RaftCommand{Epoch: 1, Command: &pb.RaftCommand_Split{Split: &pb.SplitRequest{
		SplitKeys: [][]byte{append(keys.AppendPrefix(nil, testKeyspaceID), 1)}, NewRangeIds: []uint64{2},
	}}}))
	leader.addEvent(func() { leader.getReplica().SubmitRequest(request) })
	cluster.runTicks(RequestTimeoutTicks + 2)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, client.result.Rejection.GetCode())
}

func TestBlockedReplicaKeepsAcknowledgedSplitUntilChildIsIndependent(t *testing.T) {
	for name, release := range map[string]func(core *Core, child *pb.SnapshotHeader){
		"the child commits an entry": func(core *Core, child *pb.SnapshotHeader) { child.Index++; core.PlanInstall(child) },
		"the third store dies":       func(core *Core, child *pb.SnapshotHeader) { core.HandleDisconnection(3, true); core.PlanInstall(child) },
		"the child moves": func(core *Core, child *pb.SnapshotHeader) {
			moved := child.Record.State.Range.CloneVT()
			moved.Epoch++
			core.ReleaseRetainedSpans([]*pb.RangeDescriptor{moved})
		},
	} {
		t.Run(name, func(t *testing.T) {
			store, request, splitKey := newCluster(t, 3).getStore(2), &Request{}, append(keys.AppendPrefix(nil, testKeyspaceID), 1)
			require.Nil(t, request.SetCommand(&pb.RaftCommand{Epoch: 1, Command: &pb.RaftCommand_Split{Split: &pb.SplitRequest{SplitKeys: [][]byte{splitKey}, NewRangeIds: []uint64{2}}}}))
			store.writeReplica(makeDescriptor(3), []*raftpb.Entry{{}, {Data: request.data}}, 0)
			store.startStore(RestartProof{IsHistoryComplete: true})
			store.getReplica().applier.blockApply(nil, nil, ErrDamaged)
			parent, child := makeDescriptor(3), makeDescriptor(3)
			parent.Epoch, parent.Span.EndKey, child.RangeId, child.Epoch, child.Span.StartKey = 2, splitKey, 2, 2, splitKey
			makeHeader := func(descriptor *pb.RangeDescriptor, index uint64, splits ...*pb.EntryPosition) *pb.SnapshotHeader {
				return &pb.SnapshotHeader{ToStoreId: 2, ToReplicaId: 2, Index: index, Term: initialTerm, Record: &pb.ReplicaRecord{State: &pb.RangeState{Range: descriptor}, RecentSplits: splits}}
			}
			isParentAccepted := func() bool {
				store.core.tick += childLookupIntervalTicks
				return store.core.PlanInstall(makeHeader(parent, initialIndex+2, &pb.EntryPosition{Index: initialIndex + 2, Term: initialTerm})).Response == nil
			}
			require.False(t, isParentAccepted())
			store.core.PlanInstall(makeHeader(child, initialIndex))
			store.core.ReleaseRetainedSpans([]*pb.RangeDescriptor{parent, child})
			require.False(t, isParentAccepted())
			release(store.core, makeHeader(child, initialIndex))
			require.True(t, isParentAccepted())
		})
	}
}
