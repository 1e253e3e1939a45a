package dataservice

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/rpc/rpctest"
	"rangefill/internal/store/mvcc"
	"rangefill/internal/store/rangestate"
	"rangefill/internal/store/replica"
	"rangefill/internal/store/timestampcache"
)

const testJobID = 3

var (
	testHeader = &pb.RangeHeader{RangeId: 1, Epoch: 1}
	testSpan   = keys.MakeKeyspaceSpan(1)
)

// singleRange implements replica.Ranges for one unreplicated range.
type singleRange struct {
	database *pebble.DB
	machine  replica.StateMachine
	mutex    sync.Mutex
	state    *pb.RangeState
	// isRebuilt is set by ReportRebuild.
	isRebuilt atomic.Bool
	// isDamaged is set by ReportDamage.
	isDamaged atomic.Bool
	isDeposed atomic.Bool
}

func (ranges *singleRange) IsLeader(uint64) bool { return !ranges.isDeposed.Load() }

func (ranges *singleRange) ReportDamage(uint64, *pb.FileReference) { ranges.isDamaged.Store(true) }

func (ranges *singleRange) ReportRebuild(uint64) { ranges.isRebuilt.Store(true) }

func (ranges *singleRange) Propose(ctx context.Context, header *pb.RangeHeader, command *pb.DataCommand) (response *pb.KVResponse, err error) {
	err = ranges.RewriteLocally(ctx, header.RangeId, func(batch *pebble.Batch, state *pb.RangeState) (_ *pb.RangeState, err error) {
		if err = rangestate.CheckEpoch(state, header.Epoch).AsError(); err == nil {
			state, response, err = ranges.machine.Apply(batch, state, command)
		}
		return state, err
	})
	return response, err
}

func (ranges *singleRange) RewriteLocally(_ context.Context, _ uint64, rewrite func(*pebble.Batch, *pb.RangeState) (*pb.RangeState, error)) error {
	ranges.mutex.Lock()
	defer ranges.mutex.Unlock()
	batch := ranges.database.NewIndexedBatch()
	defer batch.Close()
	next, err := rewrite(batch, ranges.state)
	if err != nil {
		return err
	}
	ranges.state = next
	return batch.Commit(pebble.NoSync)
}

func (ranges *singleRange) OpenView(_ context.Context, header *pb.RangeHeader, _ replica.ReadMode, _ timestampcache.Scope) (*replica.View, error) {
	ranges.mutex.Lock()
	defer ranges.mutex.Unlock()
	if rejection := rangestate.CheckEpoch(ranges.state, header.Epoch); rejection != nil {
		return nil, rejection
	}
	return &replica.View{State: ranges.state, Reader: ranges.database.NewSnapshot()}, nil
}

func (ranges *singleRange) OpenViewByKey(context.Context, []byte) (*replica.View, error) {
	ranges.mutex.Lock()
	defer ranges.mutex.Unlock()
	return &replica.View{State: ranges.state, Reader: ranges.database.NewSnapshot()}, nil
}

func (ranges *singleRange) StartProposal(header *pb.RangeHeader, command *pb.DataCommand, finish func(*pb.KVResponse, error)) {
	finish(ranges.Propose(context.Background(), header, command))
}

func (ranges *singleRange) StartRead(header *pb.RangeHeader, mode replica.ReadMode, scope timestampcache.Scope, finish func(*replica.View, error)) {
	finish(ranges.OpenView(context.Background(), header, mode, scope))
}

func (*singleRange) ProcessEvents() {}

func (*singleRange) RunOnWorker(task func()) { task() }

func (*singleRange) DescribeLeadership(_ *pb.RangeHeader, finish func(*pb.Leadership)) { finish(nil) }

func (*singleRange) DescribeLeaderships(_ context.Context, headers []*pb.RangeHeader) ([]*pb.Leadership, error) {
	return make([]*pb.Leadership, len(headers)), nil
}

func (*singleRange) AdmitConfirmedReads(_ context.Context, spans []*pb.RangeSpan, _ timestampcache.Scope) ([]replica.ViewOpener, error) {
	return make([]replica.ViewOpener, len(spans)), nil
}

func (*singleRange) ProbeFullyApplied(_ context.Context, headers []*pb.RangeHeader, _ timestampcache.Scope) ([][]uint64, error) {
	return make([][]uint64, len(headers)), nil
}

func (*singleRange) PollLeaderships(context.Context, []uint32, timestampcache.Scope) (*replica.LeadershipPoll, error) {
	return &replica.LeadershipPoll{}, nil
}

func (*singleRange) WaitUntilReplicated(context.Context, *pb.RangeHeader) error { return nil }

func (ranges *singleRange) VisitStates(visit func(*pb.RangeState, bool)) {
	ranges.mutex.Lock()
	defer ranges.mutex.Unlock()
	visit(ranges.state, true)
}

func (*singleRange) ExciseDroppedKeyspaces(context.Context) error { return nil }

func (ranges *singleRange) ListReferencedFiles() (map[string]struct{}, error) {
	names := map[string]struct{}{}
	ranges.VisitStates(func(state *pb.RangeState, _ bool) {
		for _, part := range state.Segments {
			names[part.File.GetName()] = struct{}{}
		}
	})
	return names, nil
}

// limitedFS reports a configurable amount of free space.
type limitedFS struct {
	vfs.FS
	availableBytes atomic.Uint64
	// isUnreadable makes segment files that are opened from now on fail like a bad sector.
	isUnreadable atomic.Bool
}

type unreadableFile struct{ vfs.File }

func (unreadableFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func (fileSystem *limitedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fileSystem.FS.Open(name, options...)
	if err == nil && fileSystem.isUnreadable.Load() && fileSystem.PathDir(name) == "files" {
		file = unreadableFile{file}
	}
	return file, err
}

func (fileSystem *limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 16 << 30, AvailBytes: fileSystem.availableBytes.Load()}, nil
}

type testStore struct {
	*Service
	t          *testing.T
	fileSystem *limitedFS
	bulk       pb.BulkClient
	kv         *rpctest.Server
}

// startStores returns two stores that list each other as replicas of their range but share only meta.
func startStores(t *testing.T) (stores [2]*testStore) {
	metadata := metakvtest.NewMemory(concurrency.System)
	for index := range stores {
		store := &testStore{t: t, fileSystem: &limitedFS{FS: vfs.NewMem()}}
		store.fileSystem.availableBytes.Store(8 << 30)
		options := &pebble.Options{FS: store.fileSystem, FormatMajorVersion: pebble.FormatNewest}
		mvcc.ConfigurePebble(options)
		database, err := pebble.Open("pebble", options)
		require.NoError(t, err)
		store.Service, err = New(Config{
			Runtime: concurrency.System,
			DB:      database, FS: store.fileSystem, Directory: "files", StoreID: uint64(index + 1), Metadata: metadata, Logger: slog.New(slog.DiscardHandler),
			GetBulkClient: func(_ context.Context, storeID uint64) (pb.BulkClient, error) { return stores[storeID-1].bulk, nil },
		})
		require.NoError(t, err)
		store.SetRanges(&singleRange{database: database, machine: store.GetStateMachine(), state: &pb.RangeState{
			Range: &pb.RangeDescriptor{RangeId: 1, Epoch: 1, Span: testSpan, Replicas: []*pb.Replica{{StoreId: 1}, {StoreId: 2}}},
		}})
		t.Cleanup(func() { require.NoError(t, errors.Join(store.Close(), database.Close())) })
		store.serve()
		stores[index] = store
	}
	return stores
}

func (store *testStore) serve() {
	listener, server := bufconn.Listen(1<<20), grpc.NewServer(grpc.WaitForHandlers(true), rpc.MakeCodecOption())
	store.Register(server)
	go func() { _ = server.Serve(listener) }()
	connection, err := grpc.NewClient("passthrough:store", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	require.NoError(store.t, err)
	store.bulk, store.kv = pb.NewBulkClient(connection), rpctest.StartServer(store.t, rpc.KVProtocol, func(ctx context.Context, connection *rpc.FrameConn) { store.ServeKV(ctx, connection) })
	store.t.Cleanup(func() {
		_ = connection.Close()
		server.Stop()
	})
}

func (store *testStore) runBackgroundWork() {
	var group sync.WaitGroup
	group.Go(func() { _ = store.Run(store.t.Context()) })
	store.t.Cleanup(group.Wait)
}

func waitUntil(t *testing.T, isSatisfied func() bool) {
	require.Eventually(t, isSatisfied, 50*time.Second, 10*time.Millisecond)
}

func (store *testStore) commitMetadata(operation metakv.Operation) int64 {
	result, err := store.config.Metadata.Commit(store.t.Context(), nil, operation)
	require.NoError(store.t, err)
	return result.Revision
}

func (store *testStore) createClaim() *pb.Claim {
	store.commitMetadata(metakv.Delete("claim"))
	return &pb.Claim{Key: "claim", FencingToken: store.commitMetadata(metakv.Put("claim", nil))}
}

func makeRowKey(id int) []byte {
	return binary.BigEndian.AppendUint64(keys.AppendPrefix(nil, 1), uint64(id))
}

// makeSegmentFile returns a file of rowCount rows with one incompressible field.
func makeSegmentFile(t *testing.T, rowCount int) (*pb.FileReference, []byte) {
	var writer segment.Writer
	for id := range rowCount {
		require.NoError(t, writer.Add(makeRowKey(id), [][]byte{binary.BigEndian.AppendUint64(nil, uint64(id*id)*0x9e3779b97f4a7c15)}))
	}
	data := writer.Finish()
	return &pb.FileReference{Name: "file", SizeBytes: uint64(len(data)), Checksum: segment.Checksum(data)}, data
}

func (store *testStore) putFile(request *pb.PutFileRequest, data []byte) pb.ErrorCode {
	stream, err := store.bulk.PutFile(store.t.Context())
	require.NoError(store.t, err)
	for part := range slices.Chunk(data, 100_000) {
		request.Data = part
		// A send fails if the store has already rejected the file.
		_ = stream.Send(request)
		request = &pb.PutFileRequest{}
	}
	response, err := stream.CloseAndRecv()
	require.NoError(store.t, err)
	return response.Error.GetCode()
}

func (store *testStore) ingestFile(claim *pb.Claim, header *pb.RangeHeader, file *pb.FileReference) pb.ErrorCode {
	response, err := store.bulk.Ingest(store.t.Context(), &pb.IngestRequest{Claim: claim, Ingests: []*pb.RangeIngest{{
		Header: header, Segment: &pb.Segment{Span: testSpan, File: file, Timestamp: 1, FencingToken: claim.FencingToken},
	}}})
	require.NoError(store.t, err)
	if response.Error != nil {
		return response.Error.Code
	}
	return response.Results[0].Error.GetCode()
}

func (store *testStore) loadTable(rowCount int) *pb.FileReference {
	file, data := makeSegmentFile(store.t, rowCount)
	require.Zero(store.t, store.putFile(&pb.PutFileRequest{File: file}, data))
	require.Zero(store.t, store.ingestFile(store.createClaim(), testHeader, file))
	return file
}

func receiveAll[Message any](t *testing.T, stream grpc.ServerStreamingClient[Message]) (messages []*Message) {
	for {
		message, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return messages
		}
		require.NoError(t, err)
		messages = append(messages, message)
	}
}

func (store *testStore) scanBlocks(request *pb.ScanBlocksRequest) (chunks []*pb.ScanChunk, rowCount int) {
	stream, err := store.bulk.ScanBlocks(store.t.Context(), request)
	require.NoError(store.t, err)
	for _, response := range receiveAll(store.t, stream) {
		for _, chunk := range response.Chunks {
			chunks, rowCount = append(chunks, chunk), rowCount+int(chunk.RowCount)
		}
	}
	return chunks, rowCount
}

// sendBatch returns the responses in request order.
func (store *testStore) sendBatch(requests ...*pb.KVRequest) []*pb.KVResponse {
	client := store.kv.Connect(store.t)
	for index, request := range requests {
		request.RequestId = uint64(index)
		require.NoError(store.t, client.Queue(request))
	}
	client.Flush()
	responses := make([]*pb.KVResponse, len(requests))
	for range requests {
		response := new(pb.KVResponse)
		require.NoError(store.t, client.Receive(response))
		responses[response.RequestId] = response
	}
	return responses
}

func makeGet(timestamp uint64, key []byte) *pb.KVRequest {
	return &pb.KVRequest{Header: testHeader, Request: &pb.KVRequest_Get{Get: &pb.GetRequest{Timestamp: timestamp, Keys: [][]byte{key}}}}
}

func makePrewrite(startTimestamp uint64, mutation *pb.Mutation) *pb.KVRequest {
	return &pb.KVRequest{Header: testHeader, Request: &pb.KVRequest_Prewrite{Prewrite: &pb.PrewriteRequest{
		StartTimestamp: startTimestamp, PrimaryKey: mutation.Key, ExpiryTimestamp: startTimestamp + 10, Mutations: []*pb.Mutation{mutation},
	}}}
}

func makeCommit(startTimestamp, commitTimestamp uint64, key []byte) *pb.KVRequest {
	return &pb.KVRequest{Header: testHeader, Request: &pb.KVRequest_Resolve{Resolve: &pb.ResolveRequest{
		StartTimestamp: startTimestamp, CommitTimestamp: commitTimestamp, PrimaryKey: key, Keys: [][]byte{key},
	}}}
}
