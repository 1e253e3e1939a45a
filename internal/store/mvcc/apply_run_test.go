package mvcc

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/packedrow"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

// A run defers its locks, and an append filter skips seeks. Pebble also continues an ascending seek from the previous position, which the batch's later writes may precede.
func TestRunHasTheEffectOfSeparateCommands(t *testing.T) {
	const runCount, commandsPerRun, keyCount = 200, 30, 12
	var patch packedrow.Packer
	patch.PackRow(packedrow.Patch, [][]byte{{1}}, func(int) packedrow.Location { return packedrow.InHead })
	values := map[pb.Operation][]byte{
		pb.Operation_OPERATION_PUT: keys.AppendField(keys.AppendField(nil, nil), make([]byte, 2*maxUngroupedBytes)), pb.Operation_OPERATION_PATCH: patch.Head,
	}
	applyRuns := func(isShared bool) (responses []*pb.KVResponse, digests []uint64, writeCount uint32) {
		options := &pebble.Options{FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatDeleteSizedAndObsolete}
		ConfigurePebble(options)
		database, err := pebble.Open("", options)
		require.NoError(t, err)
		defer database.Close()
		engine, random, timestamp := NewEngine(nil), rand.New(rand.NewPCG(1, 1)), uint64(100)
		if engine.maxPatchChainLength = 1; isShared {
			engine.minFilteredInsertCount = 1
		}
		state := &pb.RangeState{Range: &pb.RangeDescriptor{Span: keys.MakeKeyspaceSpan(1)}}
		response := &pb.KVResponse{}
		var previous *pb.PrewriteRequest
		for run := range runCount {
			batch, endRun := database.NewIndexedBatch(), func() error { return nil }
			if isShared {
				endRun = engine.BeginRun(batch)
			}
			if run%5 == 0 {
				state = rangestate.Copy(state)
				state.Range = state.Range.CloneVT()
			}
			for range commandsPerRun {
				timestamp += 10
				key, operation := binary.BigEndian.AppendUint16(keys.AppendPrefix(nil, 1), uint16(run*keyCount/3+random.IntN(keyCount))), pb.Operation(random.IntN(len(pb.Operation_name)))
				command := &pb.DataCommand{Command: &pb.DataCommand_Prewrite{Prewrite: &pb.PrewriteRequest{
					StartTimestamp: timestamp - random.Uint64N(50), CommitTimestamp: timestamp * random.Uint64N(2), PrimaryKey: key,
					Mutations: []*pb.Mutation{{Key: key, Operation: operation, Value: values[operation], IsExpectedAbsent: random.IntN(8) == 0}},
				}}}
				for _, lock := range response.Locks {
					command.Resolutions = append(command.Resolutions,
						&pb.ResolveRequest{StartTimestamp: lock.StartTimestamp, CommitTimestamp: (timestamp - 1) * random.Uint64N(2), Keys: [][]byte{lock.Key}})
				}
				// No command has read the key of these resolves since its prewrite.
				for resolveCount := random.IntN(3); previous != nil && resolveCount > 0; resolveCount-- {
					command.Resolutions = append(command.Resolutions, &pb.ResolveRequest{
						StartTimestamp: previous.StartTimestamp, CommitTimestamp: timestamp - 1, PrimaryKey: previous.PrimaryKey, Keys: [][]byte{previous.PrimaryKey},
					})
				}
				previous = command.GetPrewrite()
				state, response, err = engine.Apply(batch, state, command)
				require.NoError(t, err)
				responses = append(responses, response)
			}
			require.NoError(t, endRun())
			writeCount += batch.Count()
			require.NoError(t, batch.Commit(pebble.NoSync))
			digests = append(digests, computeDatabaseDigest(t, database))
			if run%50 == 0 {
				require.NoError(t, database.Flush())
			}
		}
		require.Greater(t, state.DeltaStatistics.GetVersionCount(), uint64(runCount))
		return responses, digests, writeCount
	}
	expectedResponses, expectedDigests, separateWriteCount := applyRuns(false)
	responses, digests, writeCount := applyRuns(true)
	for index, expected := range expectedResponses {
		require.Equal(t, expected, responses[index], "command_index=%d", index)
	}
	require.Equal(t, expectedDigests, digests)
	require.Less(t, writeCount, separateWriteCount)
}

func computeDatabaseDigest(t *testing.T, database *pebble.DB) uint64 {
	iterator, err := database.NewIter(nil)
	require.NoError(t, err)
	var pairs []byte
	for iterator.First(); iterator.Valid(); iterator.Next() {
		pairs = keys.AppendField(keys.AppendField(pairs, iterator.Key()), iterator.Value())
	}
	require.NoError(t, iterator.Close())
	return xxh3.Hash(pairs)
}

func TestAppendFilterEndsWithItsDescriptor(t *testing.T) {
	options := &pebble.Options{FS: vfs.NewMem()}
	ConfigurePebble(options)
	database, err := pebble.Open("", options)
	require.NoError(t, err)
	defer database.Close()
	state, timestamp := &pb.RangeState{Range: &pb.RangeDescriptor{Span: keys.MakeKeyspaceSpan(1)}}, uint64(1)
	insertKey := func(engine *Engine, suffix byte) (isInserted bool) {
		timestamp++
		batch, key := database.NewIndexedBatch(), append(keys.AppendPrefix(nil, 1), suffix)
		_, response, err := engine.Apply(batch, state, &pb.DataCommand{Command: &pb.DataCommand_Prewrite{Prewrite: &pb.PrewriteRequest{
			StartTimestamp: timestamp, CommitTimestamp: timestamp, PrimaryKey: key,
			Mutations: []*pb.Mutation{{Key: key, Operation: pb.Operation_OPERATION_PUT, IsExpectedAbsent: true}},
		}}})
		require.NoError(t, errors.Join(err, batch.Commit(pebble.NoSync)))
		return response.ExistingKey == nil
	}
	engine := NewEngine(nil)
	engine.minFilteredInsertCount = 1
	require.True(t, insertKey(engine, 1) && insertKey(engine, 2))
	require.False(t, insertKey(engine, 1) || insertKey(engine, 2))
	// A snapshot adds a row that the filter excludes.
	require.True(t, insertKey(NewEngine(nil), 3))
	filter, _ := engine.appendFilters.Get(state.Range.RangeId)
	require.False(t, filter.(*appendFilter).mayContainKey(append(keys.AppendPrefix(nil, 1), 3)))
	state = state.CloneVT()
	require.False(t, insertKey(engine, 3))
}
