package jobs

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	tableKeyspaceID = 1
	fakeStoreCount  = 5
	messageBytes    = 16 << 10
	// buildTimeout is in virtual time.
	buildTimeout = time.Hour
)

var errStoreDead = errors.New("connection refused")

// fakeCluster implements kvclient.Transport and Cluster in memory. It has one table, whose rows are computed
// on demand. Each keyspace is one range on store 1. The embedded mutex guards all fields while a worker runs.
type fakeCluster struct {
	kvclient.Transport
	sync.Mutex
	t                       *testing.T
	metadata                metakv.Store
	jobs                    *queue.Client
	table                   *pb.Table
	rowCount, chunkRowCount int
	// getValue returns the column `value` of a row.
	getValue func(id int) []byte
	stores   []*pb.StoreStatus
	// runFiles maps a store id and a file name to the contents.
	runFiles       map[uint64]map[string][]byte
	merger         sortrun.Merger
	lastKeyspaceID uint32
	lastTimestamp  uint64
	// readDelay is the duration of one message of ReadFiles, and writeDelay that of a whole PutFile.
	readDelay, writeDelay time.Duration
	// readCounts holds the rows and entries that were served, by a key of their subtask. writeCounts holds
	// the entries that were received, by claim key. Both include repeated work.
	readCounts, writeCounts      map[string]float64
	maxSampleBytes, segmentBytes int
	// extraKinds are added to those of each worker.
	extraKinds map[pb.JobKind]Kind
	// gate, if set, is that of each new worker.
	gate *clusterversion.Gate
}

// runWithCluster calls test in virtual time.
func runWithCluster(t *testing.T, rowCount int, test func(t *testing.T, cluster *fakeCluster)) {
	synctest.Test(t, func(t *testing.T) {
		metadata := metakvtest.NewMemory(concurrency.System)
		// The leases must expire before the test ends.
		t.Cleanup(func() { time.Sleep(time.Hour) })
		cluster := &fakeCluster{
			t: t, metadata: metadata, jobs: queue.NewClient(concurrency.System, metadata), rowCount: rowCount, chunkRowCount: 1000, runFiles: map[uint64]map[string][]byte{},
			readCounts: map[string]float64{}, writeCounts: map[string]float64{},
			getValue: func(id int) []byte { return binary.BigEndian.AppendUint64(nil, rand.NewPCG(uint64(id), 0).Uint64()) },
		}
		for storeID := uint64(1); storeID <= fakeStoreCount; storeID++ {
			cluster.runFiles[storeID] = map[string][]byte{}
			cluster.stores = append(cluster.stores, &pb.StoreStatus{Store: &pb.StoreAddress{StoreId: storeID, IsAlive: true, Address: fmt.Sprintf("store-%d:1", storeID)}})
		}
		definition := &pb.Table{Database: "shop", Name: "items", PrimaryKey: []*pb.KeyPart{{}}}
		for _, nameAndType := range [][2]string{{"id", "bigint unsigned"}, {"value", "longblob"}} {
			column, err := rowcodec.MakeColumn(nameAndType[0], nameAndType[1], false)
			require.NoError(t, err)
			definition.Columns = append(definition.Columns, column)
		}
		tables := catalog.New(concurrency.System, metadata, cluster)
		require.NoError(t, tables.CreateDatabase(t.Context(), &pb.Database{Name: "shop"}))
		table, err := tables.CreateTable(t.Context(), definition)
		require.NoError(t, err)
		cluster.table = table.Table
		test(t, cluster)
	})
}

// startWorker returns a function that stops the worker without a further checkpoint.
func (cluster *fakeCluster) startWorker(slotCount uint32, options sizing.Options) (stopWorker func()) {
	return cluster.startNamedWorker("worker", cluster, slotCount, options)
}

func (cluster *fakeCluster) startNamedWorker(name string, transport kvclient.Transport, slotCount uint32, options sizing.Options) (stopWorker func()) {
	ctx, cancel := context.WithCancel(cluster.t.Context())
	kinds := MakeKinds(options)
	maps.Copy(kinds, cluster.extraKinds)
	client := kvclient.New(concurrency.System, transport)
	if cluster.gate != nil {
		client.Gate = cluster.gate
	}
	var group sync.WaitGroup
	group.Go(func() {
		RunNode(ctx, NodeConfig{
			Runtime: concurrency.System, Metadata: cluster.metadata, KV: client, Cluster: cluster, Stores: cluster,
			Logger: slog.New(slog.NewTextHandler(cluster.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})), Kinds: kinds, LeaseTTL: 30 * time.Second,
			Registration: &pb.WorkerRegistration{Name: name, SlotCount: slotCount, SlotBytes: 32 << 20, IsSlotCountFixed: true},
		})
	})
	stopWorker = func() {
		cancel()
		group.Wait()
	}
	cluster.t.Cleanup(stopWorker)
	return stopWorker
}

func (cluster *fakeCluster) submitBuild(indexName string) (jobID uint64) {
	return cluster.submitIndex(&pb.Index{Name: indexName, Parts: []*pb.KeyPart{{ColumnIndex: 1}}})
}

func (cluster *fakeCluster) submitIndex(index *pb.Index) (jobID uint64) {
	jobID, err := cluster.jobs.Submit(cluster.t.Context(), cluster.table, []*pb.Index{index})
	require.NoError(cluster.t, err)
	return jobID
}

func (cluster *fakeCluster) getStatus(jobID uint64) *queue.JobStatus {
	status, err := cluster.jobs.GetStatus(cluster.t.Context(), jobID)
	require.NoError(cluster.t, err)
	return status
}

func (cluster *fakeCluster) waitForStatus(jobID uint64, isSatisfied func(*queue.JobStatus) bool) *queue.JobStatus {
	cluster.t.Helper()
	for startTime := time.Now(); ; time.Sleep(10*time.Millisecond + time.Since(startTime)/100) {
		status := cluster.getStatus(jobID)
		if isSatisfied(status) {
			return status
		}
		require.False(cluster.t, status.IsFinished() || time.Since(startTime) > buildTimeout,
			"state=%s error=%q rows_scanned=%d rows_ingested=%d", status.State, status.Error, status.RowsScanned, status.RowsIngested)
	}
}

func (cluster *fakeCluster) waitForPublic(jobID uint64) *queue.JobStatus {
	cluster.t.Helper()
	status := cluster.waitForStatus(jobID, func(status *queue.JobStatus) bool { return status.State == "public" })
	require.EqualValues(cluster.t, cluster.rowCount, status.RowsIngested)
	return status
}

func (cluster *fakeCluster) updateStore(storeID uint64, update func(*pb.StoreStatus)) {
	cluster.Lock()
	defer cluster.Unlock()
	cluster.stores[storeID-1] = cluster.stores[storeID-1].CloneVT()
	update(cluster.stores[storeID-1])
}

func (cluster *fakeCluster) runLocked(run func()) {
	cluster.Lock()
	defer cluster.Unlock()
	run()
}

func (cluster *fakeCluster) GetTimestamp(context.Context) (uint64, error) {
	cluster.Lock()
	defer cluster.Unlock()
	cluster.lastTimestamp++
	return cluster.lastTimestamp, nil
}

func (cluster *fakeCluster) CreateKeyspace(ctx context.Context, lease metakv.LeaseID, _ [][]byte, _ bool) (keyspaceID uint32, err error) {
	cluster.runLocked(func() {
		cluster.lastKeyspaceID++
		keyspaceID = cluster.lastKeyspaceID
	})
	_, err = cluster.metadata.Commit(ctx, nil, metakv.PutWithLease(metakv.MakeKeyspaceKey(keyspaceID), nil, lease))
	return keyspaceID, err
}

func (cluster *fakeCluster) ListStores(context.Context) ([]*pb.StoreStatus, error) {
	cluster.Lock()
	defer cluster.Unlock()
	return slices.Clone(cluster.stores), nil
}

func (*fakeCluster) LookupRanges(_ context.Context, request *pb.LookupRangesRequest) (*pb.LookupRangesResponse, error) {
	keyspaceID := keys.GetKeyspaceID(request.Span.StartKey)
	descriptor := &pb.RangeDescriptor{RangeId: uint64(keyspaceID), Epoch: 1, Span: keys.MakeKeyspaceSpan(keyspaceID), Replicas: []*pb.Replica{{StoreId: 1}}}
	return &pb.LookupRangesResponse{Ranges: []*pb.RangeReport{{Route: &pb.RangeRoute{Range: descriptor, LeaderStoreId: 1}}}}, nil
}

func makeRowKey(id int) []byte {
	return rowcodec.AppendUnsigned(keys.AppendPrefix(nil, tableKeyspaceID), uint64(id))
}

// findRow returns the first id whose key is at least key.
func (cluster *fakeCluster) findRow(key []byte) int {
	return sort.Search(cluster.rowCount, func(id int) bool { return string(makeRowKey(id)) >= string(key) })
}

func (cluster *fakeCluster) appendRow(rows *block.Rows, id int, fieldIndexes []uint32) {
	row := [][]byte{rowcodec.AppendUnsigned(nil, uint64(id)), cluster.getValue(id)}
	var fields [][]byte
	for _, fieldIndex := range fieldIndexes {
		fields = append(fields, row[fieldIndex])
	}
	rows.AppendRow(makeRowKey(id), fields)
}

// SendKV answers the read of the table's last key.
func (cluster *fakeCluster) SendKV(context.Context, uint64, *pb.KVRequest) (*pb.KVResponse, error) {
	return &pb.KVResponse{Pairs: []*pb.KeyValue{{Key: makeRowKey(cluster.rowCount - 1)}}}, nil
}

func (cluster *fakeCluster) SampleRows(_ context.Context, _ uint64, request *pb.SampleRowsRequest) (*pb.SampleRowsResponse, error) {
	first, end := cluster.findRow(request.Spans[0].Span.StartKey), cluster.findRow(request.Spans[0].Span.EndKey)
	response := &pb.SampleRowsResponse{Estimates: []*pb.SpanEstimate{{RowCount: uint64(end - first)}}}
	var rows block.Rows
	for index, count := 0, min(int(request.SampleRowCount), end-first); index < count; index++ {
		if request.MaxBytes == 0 || uint64(rows.GetSizeBytes()) < request.MaxBytes {
			cluster.appendRow(&rows, first+index*(end-first)/count, request.FieldIndexes)
		}
	}
	cluster.runLocked(func() { cluster.maxSampleBytes = max(cluster.maxSampleBytes, rows.GetSizeBytes()) })
	if rows.Len() > 0 {
		response.Blocks = [][]byte{block.Encode(nil, &rows)}
	}
	return response, nil
}

func (cluster *fakeCluster) ScanBlocks(_ context.Context, _ uint64, request *pb.ScanBlocksRequest, _ time.Duration, onResponse func(*pb.ScanBlocksResponse) error) error {
	span := request.Spans[0].Span
	id, end, endKey := cluster.findRow(span.StartKey), cluster.findRow(span.EndKey), span.EndKey
	if limit := id + int(request.RowLimit); limit < end {
		end, endKey = limit, makeRowKey(limit)
	}
	for {
		var rows block.Rows
		for ; id < end && rows.Len() < cluster.chunkRowCount; id++ {
			cluster.appendRow(&rows, id, request.FieldIndexes)
		}
		chunk := &pb.ScanChunk{EndKey: makeRowKey(id), RowCount: uint64(rows.Len())}
		if id == end {
			chunk.EndKey = endKey
		}
		if rows.Len() > 0 {
			chunk.Blocks = []*pb.RowBlock{{Data: block.Encode(nil, &rows)}}
		}
		cluster.runLocked(func() { cluster.readCounts[string(span.StartKey)] += float64(rows.Len()) })
		if err := onResponse(&pb.ScanBlocksResponse{Chunks: []*pb.ScanChunk{chunk}}); err != nil || id == end {
			return err
		}
	}
}

// waitForMessage takes *delay, and fails like a stream whose idle timeout is shorter.
func (cluster *fakeCluster) waitForMessage(ctx context.Context, storeID uint64, delay *time.Duration, idleTimeout time.Duration) error {
	cluster.Lock()
	isAlive, duration := cluster.stores[storeID-1].Store.IsAlive, *delay
	cluster.Unlock()
	if !isAlive {
		return errStoreDead
	}
	ctx, cancel := context.WithTimeout(ctx, idleTimeout)
	defer cancel()
	return concurrency.Sleep(ctx, concurrency.System, duration)
}

func (cluster *fakeCluster) PutFile(ctx context.Context, storeID uint64, request *pb.PutFileRequest, idleTimeout time.Duration) (*pb.BulkResponse, error) {
	cluster.runLocked(func() { cluster.writeCounts[request.Claim.Key] += float64(request.RowCount) })
	err := cluster.waitForMessage(ctx, storeID, &cluster.writeDelay, idleTimeout)
	if err == nil && request.Kind == pb.FileKind_FILE_KIND_RUN {
		cluster.runLocked(func() {
			cluster.runFiles[storeID][request.File.Name] = slices.Concat(request.Data, cluster.runFiles[request.SourceStoreId][request.File.Name])
		})
	} else if err == nil {
		cluster.runLocked(func() { cluster.segmentBytes += len(request.Data) })
	}
	return &pb.BulkResponse{}, err
}

func (cluster *fakeCluster) readExtents(storeID uint64, request *pb.ReadFilesRequest) *pb.ReadFilesResponse {
	cluster.Lock()
	defer cluster.Unlock()
	response, followableBytes := &pb.ReadFilesResponse{}, request.MaxFollowedBytes
	for index, extent := range request.Extents {
		file := cluster.runFiles[storeID][extent.Name]
		if extent.Offset+extent.Length > uint64(len(file)) {
			response.Error, response.FailedExtentIndex = &pb.Error{Code: pb.ErrorCode_ERROR_CODE_FILE_NOT_FOUND}, uint32(index)
			if file != nil {
				response.Error.Code = pb.ErrorCode_ERROR_CODE_INVALID_REQUEST
			}
			break
		}
		data := file[extent.Offset:][:extent.Length]
		offset, length := pb.FollowPointer(data, &followableBytes)
		response.Data = append(append(response.Data, data...), file[offset:][:length]...)
		cluster.countServedEntries(file, extent.Offset, extent.Length)
		cluster.countServedEntries(file, offset, length)
	}
	return response
}

// countServedEntries counts the entries of each slice in proportion to its bytes within the extent.
func (cluster *fakeCluster) countServedEntries(file []byte, offset, length uint64) {
	// The first slice follows the manifest.
	manifest, _ := sortrun.DecodeManifest(file[:binary.LittleEndian.Uint32(file)])
	for _, slice := range manifest {
		start, end := max(offset, slice.Offset), min(offset+length, slice.Offset+slice.Length)
		if start >= end {
			continue
		}
		var first block.Vector
		cluster.merger.Reset([]io.Reader{bytes.NewReader(file[slice.Offset:][:slice.Length])})
		assert.NoError(cluster.t, cluster.merger.Next(&first, 1))
		cluster.readCounts[string(first.At(0))] += float64(slice.RowCount*(end-start)) / float64(slice.Length)
	}
}

func (cluster *fakeCluster) ReadFiles(ctx context.Context, storeID uint64, request *pb.ReadFilesRequest, idleTimeout time.Duration, onResponse func(*pb.ReadFilesResponse) error) error {
	for remainder := cluster.readExtents(storeID, request); ; {
		if err := cluster.waitForMessage(ctx, storeID, &cluster.readDelay, idleTimeout); err != nil {
			return err
		}
		response := remainder
		if len(remainder.Data) > messageBytes {
			response, remainder.Data = &pb.ReadFilesResponse{Data: remainder.Data[:messageBytes]}, remainder.Data[messageBytes:]
		}
		if err := onResponse(response); err != nil || response == remainder {
			return err
		}
	}
}

func (cluster *fakeCluster) DeleteRuns(_ context.Context, storeID uint64, request *pb.DeleteRunsRequest) (*pb.BulkResponse, error) {
	cluster.Lock()
	defer cluster.Unlock()
	for _, name := range request.Names {
		delete(cluster.runFiles[storeID], name)
	}
	return &pb.BulkResponse{}, nil
}

func (*fakeCluster) Ingest(context.Context, uint64, *pb.IngestRequest) (*pb.BulkResponse, error) {
	return &pb.BulkResponse{Results: []*pb.RangeResult{{}}}, nil
}

func (cluster *fakeCluster) Seal(ctx context.Context, storeID uint64, _ *pb.SealRequest) (*pb.BulkResponse, error) {
	return &pb.BulkResponse{Results: []*pb.RangeResult{{}}}, cluster.waitForMessage(ctx, storeID, &cluster.writeDelay, buildTimeout)
}

func (*fakeCluster) DescribeLeaderships(context.Context, uint64, *pb.DescribeLeadershipsRequest) (*pb.DescribeLeadershipsResponse, error) {
	return &pb.DescribeLeadershipsResponse{}, nil
}

func (*fakeCluster) ProbeLocks(context.Context, uint64, *pb.ProbeLocksRequest) (*pb.ProbeLocksResponse, error) {
	return &pb.ProbeLocksResponse{Probes: []*pb.LockProbe{{StartSequences: []uint64{1}}}}, nil
}
