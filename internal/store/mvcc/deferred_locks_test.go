package mvcc

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

func TestRunDefersLimitedLockBytes(t *testing.T) {
	options := &pebble.Options{FS: vfs.NewMem()}
	ConfigurePebble(options)
	database, err := pebble.Open("", options)
	require.NoError(t, err)
	defer database.Close()
	engine, batch := NewEngine(nil), database.NewIndexedBatch()
	endRun := engine.BeginRun(batch)
	prewrite := &pb.PrewriteRequest{StartTimestamp: 1, PrimaryKey: append(keys.AppendPrefix(nil, 2), make([]byte, 32000)...)}
	resolve := &pb.ResolveRequest{StartTimestamp: 1, CommitTimestamp: 2}
	for index := range uint16(3 * maxDeferredLockBytes / len(prewrite.PrimaryKey)) {
		key := binary.BigEndian.AppendUint16(keys.AppendPrefix(nil, 1), index)
		prewrite.Mutations, resolve.Keys = append(prewrite.Mutations, &pb.Mutation{Key: key}), append(resolve.Keys, key)
	}
	state := &pb.RangeState{Range: &pb.RangeDescriptor{Span: keys.MakeKeyspaceSpan(1)}}
	state, _, err = engine.Apply(batch, state, &pb.DataCommand{Command: &pb.DataCommand_Prewrite{Prewrite: prewrite}})
	require.NoError(t, err)
	lockBytes := batch.Len()
	state, _, err = engine.Apply(batch, state, &pb.DataCommand{Command: &pb.DataCommand_Resolve{Resolve: resolve}})
	require.NoError(t, err)
	require.NoError(t, endRun())
	require.Greater(t, lockBytes, maxDeferredLockBytes)
	require.EqualValues(t, len(resolve.Keys), state.DeltaStatistics.VersionCount)
}
