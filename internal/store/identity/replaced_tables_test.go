package identity

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
)

func TestOmittedDefinitionsAreKeptOrRequested(t *testing.T) {
	process := startNewStore(t)
	receiveAndRestart := func(timestamp uint64, tables ...*pb.ReplacedTable) []*pb.ReplacedTable {
		process.ApplyHeartbeat(process.MakeHeartbeat(), &pb.HeartbeatResponse{ReplacedTables: &pb.ReplacedTables{Timestamp: timestamp, Tables: tables}})
		process.advanceSequence(t)
		process = process.rebootMachine(t)
		return process.replacedTables.Load().Tables
	}
	first := &pb.ReplacedTable{TableId: 1, DefinitionHash: 11, Definition: &pb.Table{Comment: "first"}}
	second := &pb.ReplacedTable{TableId: 2, DefinitionHash: 22, Definition: &pb.Table{Comment: "second"}}
	receiveAndRestart(5, first)
	stored := receiveAndRestart(6, first.CopyWithDefinition(nil), second)
	require.True(t, first.EqualVT(stored[0]) && second.EqualVT(stored[1]), "stored=%v", stored)
	require.EqualValues(t, 6, process.MakeHeartbeat().ReplacedTablesTimestamp)

	stored = receiveAndRestart(7, &pb.ReplacedTable{TableId: 1, DefinitionHash: 33})
	require.Nil(t, stored[0].Definition)
	require.Zero(t, process.MakeHeartbeat().ReplacedTablesTimestamp)

	require.True(t, second.EqualVT(stored[1]), "an unlisted table stays while its keyspace does")
	require.NoError(t, process.config.WAL.DB.Set(raftlog.MakeDroppedKeyspaceKey(second.KeyspaceId), nil, nil))
	require.Empty(t, receiveAndRestart(8))
}
