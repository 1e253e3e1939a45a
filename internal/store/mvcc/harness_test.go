package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/packedrow"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/files"
)

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// testStore is an engine with the part of replication that commits batches.
type testStore struct {
	t          require.TestingT
	database   *pebble.DB
	engine     *Engine
	isDiskFull bool
}

func openTestStore(t require.TestingT, fileSystem vfs.FS, directory string) *testStore {
	options := &pebble.Options{FS: fileSystem, FormatMajorVersion: pebble.FormatNewest, Logger: quietLogger{pebble.DefaultLogger}}
	if _, isInMemory := fileSystem.(*vfs.MemFS); isInMemory {
		// Tiny blocks exercise the comparer's separators.
		options.Levels[0].BlockSize = 64
	} else {
		options.CacheSize, options.MemTableSize = 256<<20, 64<<20
	}
	ConfigurePebble(options)
	database, err := pebble.Open(fileSystem.PathJoin(directory, "pebble"), options)
	require.NoError(t, err)
	fileStore, err := files.Open(concurrency.System, database, fileSystem, fileSystem.PathJoin(directory, "files"))
	require.NoError(t, err)
	return &testStore{t: t, database: database, engine: NewEngine(fileStore)}
}

func (store *testStore) close() {
	require.NoError(store.t, store.engine.files.Close())
	require.NoError(store.t, store.database.Close())
}

func (store *testStore) makeView(state *pb.RangeState) View {
	return View{State: state, Reader: store.database}
}

// apply replaces *state with the result of command.
func (store *testStore) apply(state **pb.RangeState, command *pb.DataCommand) *pb.KVResponse {
	batch := store.database.NewIndexedBatch()
	defer batch.Close()
	next, response, err := store.engine.Apply(batch, *state, command)
	require.NoError(store.t, err)
	require.NoError(store.t, batch.Commit(pebble.NoSync))
	*state = next
	return response
}

// collectGarbage calls beforeRewrite, whose error stops the collection, before each batch.
func (store *testStore) collectGarbage(state **pb.RangeState, beforeRewrite func() error) error {
	snapshot := store.database.NewSnapshot()
	defer snapshot.Close()
	_, err := store.engine.Collect(View{State: *state, Reader: snapshot}, store.makeCollectionOptions(state, beforeRewrite))
	return err
}

func (store *testStore) makeCollectionOptions(state **pb.RangeState, beforeRewrite func() error) CollectionOptions {
	rewriteRange := func(rewrite func(*pebble.Batch, *pb.RangeState) (*pb.RangeState, error)) error {
		if err := beforeRewrite(); err != nil {
			return err
		}
		batch := store.database.NewIndexedBatch()
		defer batch.Close()
		next, err := rewrite(batch, *state)
		if err != nil {
			return err
		}
		*state = next
		return batch.Commit(pebble.NoSync)
	}
	return CollectionOptions{Rewrite: rewriteRange, RunUnit: runUnitAtOnce, Random: concurrency.System, IsCompactionAllowed: !store.isDiskFull, UseReserve: runUnitAtOnce}
}

func runUnitAtOnce(unit func() error) error { return unit() }

// writeSegment stores sorted pairs in blocks of blockRowCount rows.
func (store *testStore) writeSegment(pairs []*pb.KeyValue, blockRowCount int) *pb.FileReference {
	var writer segment.Writer
	for blockPairs := range slices.Chunk(pairs, blockRowCount) {
		for _, pair := range blockPairs {
			fields, err := keys.SplitTuple(nil, pair.Value)
			require.NoError(store.t, errors.Join(err, writer.Add(pair.Key, fields)))
		}
		writer.EndBlock()
	}
	file, err := store.engine.ImportSegment(writer.Finish())
	require.NoError(store.t, err)
	return file
}

// commit writes mutations in one transaction that starts at commitTimestamp-1.
func (store *testStore) commit(state **pb.RangeState, commitTimestamp uint64, mutations ...*pb.Mutation) {
	resolve := &pb.ResolveRequest{StartTimestamp: commitTimestamp - 1, CommitTimestamp: commitTimestamp, PrimaryKey: mutations[0].Key}
	for _, mutation := range mutations {
		resolve.Keys = append(resolve.Keys, mutation.Key)
	}
	store.apply(state, makePrewrite(&pb.PrewriteRequest{StartTimestamp: resolve.StartTimestamp, PrimaryKey: resolve.PrimaryKey, Mutations: mutations}))
	require.Equal(store.t, commitTimestamp, store.apply(state, makeResolve(resolve)).TransactionStatus.GetCommitTimestamp())
}

func makePrewrite(request *pb.PrewriteRequest) *pb.DataCommand {
	return &pb.DataCommand{Command: &pb.DataCommand_Prewrite{Prewrite: request}}
}

func makeResolve(request *pb.ResolveRequest) *pb.DataCommand {
	return &pb.DataCommand{Command: &pb.DataCommand_Resolve{Resolve: request}}
}

func makeIngest(part *pb.Segment) *pb.DataCommand {
	return &pb.DataCommand{Command: &pb.DataCommand_Ingest{Ingest: part}}
}

func makeSafePointAdvance(safePoint uint64) *pb.DataCommand {
	return &pb.DataCommand{Command: &pb.DataCommand_AdvanceSafePoint{AdvanceSafePoint: safePoint}}
}

func makeState() *pb.RangeState {
	return &pb.RangeState{Range: &pb.RangeDescriptor{RangeId: 1, Epoch: 1, Span: keys.MakeKeyspaceSpan(1)}}
}

func makeRowKey(id int) []byte {
	return binary.BigEndian.AppendUint64(keys.AppendPrefix(nil, 1), uint64(id))
}

// makeTuple returns a tuple of 8-byte integers.
func makeTuple(values ...uint64) (tuple []byte) {
	for _, value := range values {
		tuple = keys.AppendField(tuple, binary.BigEndian.AppendUint64(nil, value))
	}
	return tuple
}

// makePatch returns a mutation that sets the given fields to those of tuple.
func makePatch(key, tuple []byte, fieldIndexes ...uint32) *pb.Mutation {
	fields, _ := keys.SplitTuple(nil, tuple)
	var packer packedrow.Packer
	packer.PackRow(packedrow.Patch, fields, func(index int) packedrow.Location {
		if slices.Contains(fieldIndexes, uint32(index)) {
			return packedrow.InHead
		}
		return packedrow.Omitted
	})
	return &pb.Mutation{Operation: pb.Operation_OPERATION_PATCH, Key: key, Value: packer.Head}
}

func projectTuple(tuple []byte, fieldIndexes []uint32) (projected []byte) {
	fields, _ := keys.SplitTuple(nil, tuple)
	for _, index := range fieldIndexes {
		projected = keys.AppendField(projected, fields[index])
	}
	return projected
}

// decodeChunk returns the rows of chunk in key order.
func decodeChunk(t require.TestingT, chunk *pb.ScanChunk) (pairs []*pb.KeyValue) {
	for _, rowBlock := range chunk.Blocks {
		var rows block.Rows
		require.NoError(t, block.Decode(&rows, rowBlock.Data))
		rows.RemoveRows(rowBlock.ExcludedRows)
		for row := range rows.Len() {
			pairs = append(pairs, &pb.KeyValue{Key: rows.Keys.At(row), Value: rows.AppendTuple(nil, row)})
		}
	}
	require.Len(t, pairs, int(chunk.RowCount))
	slices.SortFunc(pairs, func(left, right *pb.KeyValue) int { return bytes.Compare(left.Key, right.Key) })
	return pairs
}
