package replica

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftcommand"
)

var unknownField = protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), nil)

func encodeWithoutCheck(t *testing.T, class raftcommand.Class, command *pb.DataCommand) []byte {
	data, err := (&pb.RaftCommand{Epoch: 1, Command: &pb.RaftCommand_Data{Data: command}}).MarshalVT()
	require.NoError(t, err)
	return slices.Concat(makeCommandHeader(class), data)
}

func makeCommandHeader(class raftcommand.Class) []byte {
	return append([]byte{byte(class)}, make([]byte, raftcommand.HeaderLength-1)...)
}

func TestEntryOfNewerBinaryStopsStoreBeforeItIsApplied(t *testing.T) {
	key := makeKey(0)
	withField, withEnum, withCommand := makeIncrement(key), makeIncrement(key), &pb.DataCommand{}
	require.NoError(t, withField.GetPrewrite().UnmarshalVT(unknownField))
	require.NoError(t, withCommand.UnmarshalVT(unknownField))
	withEnum.GetPrewrite().Mutations = []*pb.Mutation{{Key: key, Operation: 99}}
	for name, entry := range map[string]*pb.RaftEntry{
		"data command":  {Data: encodeWithoutCheck(t, raftcommand.ClassMaintenance, withCommand)},
		"admin command": {Data: slices.Concat(makeCommandHeader(raftcommand.ClassAdmin), unknownField)},
		"nested field":  {Data: encodeWithoutCheck(t, raftcommand.ClassTransactional, withField)},
		"enum value":    {Data: encodeWithoutCheck(t, raftcommand.ClassTransactional, withEnum)},
		"command class": {Data: encodeWithoutCheck(t, 99, makeIncrement(key))},
		"short entry":   {Data: []byte{byte(raftcommand.ClassTransactional)}},
		"entry type":    {Type: 99},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startWithRanges(t, 3)
			cluster.crashStore(2)
			cluster.crashStore(3)
			process, record := cluster.getProcess(1), cluster.getStatus(1, key).Log
			process.isFailureExpected.Store(true)
			entry.Term, entry.Index = record.Term+1, record.LastIndex+1
			process.manager.QueueBatch(&pb.RaftBatch{FromStoreId: 2, ToStoreId: 1, SessionId: 1, Messages: []*pb.RaftMessage{{
				RangeId: 1, FromReplicaId: 2, ToReplicaId: 1, RaftType: int32(raftpb.MsgApp), Term: entry.Term,
				LogTerm: record.LastTerm, Index: record.LastIndex, CommitIndex: entry.Index, Entries: []*pb.RaftEntry{entry},
			}}})
			cluster.waitUntil("the store stops", func() error {
				if process.manager.lifetime.Err() == nil {
					return errors.New("the store is running")
				}
				return nil
			})
			require.ErrorIs(t, context.Cause(process.manager.lifetime), raftcommand.ErrUnknownFormat)
			require.Equal(t, record.LastIndex, process.manager.registry.FindReplicaByKey(key).GetPublishedState().Index)
		})
	}
}

func TestProposalWithUnknownFieldIsRefused(t *testing.T) {
	cluster, key := startWithRanges(t, 3), makeKey(0)
	cluster.changeRange(key, cluster.makeTransfer(1))
	command := makeIncrement(key)
	require.NoError(t, command.GetPrewrite().UnmarshalVT(unknownField))
	_, err := cluster.getProcess(1).manager.Propose(t.Context(), cluster.findRange(key).MakeHeader(), command)
	require.ErrorContains(t, err, "field_number=99 of message=PrewriteRequest")
	cluster.requireCounter(key, 0)
}
