package mvcc

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/packedrow"
	"rangefill/internal/rpc/pb"
)

// Pebble continues an ascending seek from the previous position, which the batch's later writes may precede.
func TestSharedIteratorSeesEarlierCommandsOfItsRun(t *testing.T) {
	const runCount, commandsPerRun, keyCount = 200, 30, 12
	var patch packedrow.Packer
	patch.PackRow(packedrow.Patch, [][]byte{{1}}, func(int) packedrow.Location { return packedrow.InHead })
	values := map[pb.Operation][]byte{
		pb.Operation_OPERATION_PUT: keys.AppendField(keys.AppendField(nil, nil), make([]byte, 2*maxUngroupedBytes)), pb.Operation_OPERATION_PATCH: patch.Head,
	}
	applyRuns := func(isShared bool) (responses []*pb.KVResponse, writes [][]byte) {
		options := &pebble.Options{FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatDeleteSizedAndObsolete}
		ConfigurePebble(options)
		database, err := pebble.Open("", options)
		require.NoError(t, err)
		defer database.Close()
		engine, random, timestamp := NewEngine(nil), rand.New(rand.NewPCG(1, 1)), uint64(100)
		engine.maxPatchChainLength = 1
		state := &pb.RangeState{Range: &pb.RangeDescriptor{Span: keys.MakeKeyspaceSpan(1)}}
		response := &pb.KVResponse{}
		for run := range runCount {
			batch, endRun := database.NewIndexedBatch(), func() {}
			if isShared {
				endRun = engine.BeginRun(batch)
			}
			for range commandsPerRun {
				timestamp += 10
				key, operation := append(keys.AppendPrefix(nil, 1), byte(random.IntN(keyCount))), pb.Operation(random.IntN(len(pb.Operation_name)))
				command := &pb.DataCommand{Command: &pb.DataCommand_Prewrite{Prewrite: &pb.PrewriteRequest{
					StartTimestamp: timestamp - random.Uint64N(50), CommitTimestamp: timestamp * random.Uint64N(2), PrimaryKey: key,
					Mutations: []*pb.Mutation{{Key: key, Operation: operation, Value: values[operation], IsExpectedAbsent: random.IntN(8) == 0}},
				}}}
				for _, lock := range response.Locks {
					command.Resolutions = append(command.Resolutions,
						&pb.ResolveRequest{StartTimestamp: lock.StartTimestamp, CommitTimestamp: (timestamp - 1) * random.Uint64N(2), Keys: [][]byte{lock.Key}})
				}
				state, response, err = engine.Apply(batch, state, command)
				require.NoError(t, err)
				responses = append(responses, response)
			}
			endRun()
			writes = append(writes, append([]byte{}, batch.Repr()...))
			require.NoError(t, batch.Commit(pebble.NoSync))
			if run%50 == 0 {
				require.NoError(t, database.Flush())
			}
		}
		require.Greater(t, state.DeltaStatistics.GetVersionCount(), uint64(runCount))
		return responses, writes
	}
	expectedResponses, expectedWrites := applyRuns(false)
	responses, writes := applyRuns(true)
	for index, expected := range expectedResponses {
		require.Equal(t, expected, responses[index], "command_index=%d", index)
	}
	for run, expected := range expectedWrites {
		require.Equal(t, expected, writes[run], "run=%d", run)
	}
}
