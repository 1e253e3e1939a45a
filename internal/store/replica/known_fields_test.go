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
)

var unknownField = protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), nil)

func encodeWithoutCheck(t *testing.T, class commandClass, command *pb.DataCommand) []byte {
	data, err := (&pb.RaftCommand{Epoch: 1, Command: &pb.RaftCommand_Data{Data: command}}).MarshalVT()
	require.NoError(t, err)
	return slices.Concat(makeCommandHeader(class), data)
}

func makeCommandHeader(class commandClass) []byte {
	return append([]byte{byte(class)}, make([]byte, commandHeaderLength-1)...)
}

func TestEntryOfNewerBinaryStopsStoreBeforeItIsApplied(t *testing.T) {
	key := makeKey(0)
	withField, withEnum, withCommand := makeIncrement(key), makeIncrement(key), &pb.DataCommand{}
	require.NoError(t, withField.GetPrewrite().UnmarshalVT(unknownField))
	require.NoError(t, withCommand.UnmarshalVT(unknownField))
	withEnum.GetPrewrite().Mutations = []*pb.Mutation{{Key: key, Operation: 99}}
	for name, entry := range map[string]*raftpb.Entry{
		"data command":  {Data: encodeWithoutCheck(t, classMaintenance, withCommand)},
		"admin command": {Data: slices.Concat(makeCommandHeader(classAdmin), unknownField)},
		"nested field":  {Data: encodeWithoutCheck(t, classTransactional, withField)},
		"enum value":    {Data: encodeWithoutCheck(t, classTransactional, withEnum)},
		"command class": {Data: encodeWithoutCheck(t, 99, makeIncrement(key))},
		"short entry":   {Data: []byte{byte(classTransactional)}},
		"entry type":    {Type: raftpb.EntryType(99).Enum()},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startWithRanges(t, 3)
			cluster.changeRange(key, cluster.makeMove(1))
			cluster.incrementCounter(key)
			process := cluster.getProcess(1)
			process.isFailureExpected.Store(true)
			var lastIndex uint64
			cluster.inspectStore(1, func(manager *Manager) {
				leader := manager.findReplicaByKey(key)
				lastIndex = leader.log.Record.LastIndex
				leader.stepMessage(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &leader.replicaID, Entries: []*raftpb.Entry{entry}})
			})
			cluster.waitUntil("the store stops", func() error {
				if process.manager.lifetime.Err() == nil {
					return errors.New("the store is running")
				}
				return nil
			})
			require.ErrorIs(t, context.Cause(process.manager.lifetime), ErrUnknownFormat)
			require.Equal(t, lastIndex, process.manager.findReplicaByKey(key).getPublishedState().index)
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
