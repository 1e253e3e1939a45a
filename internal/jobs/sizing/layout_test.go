package sizing

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/meta/directory"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	tableKeyspaceID = 1
	storeCount      = 300
)

// syntheticTable answers for a table whose rows are computed on demand. Customer 0 owns 40% of them.
type syntheticTable struct {
	kvclient.Transport
	rangeCount, rowsPerRange uint64
	directory                *directory.Directory
	visitCount               atomic.Int64
}

func (table *syntheticTable) makeRangeKey(rangeIndex uint64) []byte {
	switch rangeIndex {
	case 0:
		return keys.AppendPrefix(nil, tableKeyspaceID)
	case table.rangeCount:
		return keys.AppendPrefix(nil, tableKeyspaceID+1)
	default:
		return makeRowKey(rangeIndex * table.rowsPerRange)
	}
}

func makeRowKey(id uint64) []byte {
	return rowcodec.AppendUnsigned(keys.AppendPrefix(nil, tableKeyspaceID), id)
}

func newSyntheticTable(rangeCount, rowsPerRange uint64) *syntheticTable {
	table := &syntheticTable{rangeCount: rangeCount, rowsPerRange: rowsPerRange, directory: directory.New()}
	for index := range rangeCount {
		storeID := index%storeCount + 1
		table.directory.Update([]*pb.RangeReport{{RowCount: rowsPerRange, Route: &pb.RangeRoute{LeaderStoreId: storeID, Range: &pb.RangeDescriptor{
			RangeId: index + 1, Epoch: 1, Replicas: []*pb.Replica{{StoreId: storeID}},
			Span: &pb.Span{StartKey: table.makeRangeKey(index), EndKey: table.makeRangeKey(index + 1)},
		}}}}, time.Time{})
	}
	return table
}

func (table *syntheticTable) LookupRanges(_ context.Context, request *pb.LookupRangesRequest) (*pb.LookupRangesResponse, error) {
	if request.SampleSeed == 0 {
		return &pb.LookupRangesResponse{Ranges: table.directory.Lookup(request.Span, int(request.Limit), false)}, nil
	}
	reports, scales := table.directory.TakeSnapshot().SampleRanges(request.Span, int(request.Limit), request.SampleSeed)
	return &pb.LookupRangesResponse{Ranges: reports, Scales: scales}, nil
}

func (table *syntheticTable) SampleRows(_ context.Context, _ uint64, request *pb.SampleRowsRequest) (*pb.SampleRowsResponse, error) {
	table.visitCount.Add(int64(len(request.Spans)))
	response := &pb.SampleRowsResponse{}
	for range request.Spans {
		response.Estimates = append(response.Estimates, &pb.SpanEstimate{RowCount: table.rowsPerRange})
	}
	random := rand.New(rand.NewPCG(request.Seed, 0))
	var rows block.Rows
	for range request.SampleRowCount {
		rangeIndex := request.Spans[random.IntN(len(request.Spans))].Header.RangeId - 1
		var customer uint64
		if random.Float64() >= 0.4 {
			customer = random.Uint64N(1 << 24)
		}
		rows.AppendRow(makeRowKey(rangeIndex*table.rowsPerRange+random.Uint64N(table.rowsPerRange)), [][]byte{rowcodec.AppendUnsigned(nil, customer)})
	}
	if rows.Len() > 0 {
		response.Blocks = [][]byte{block.Encode(nil, &rows)}
	}
	return response, nil
}

func computeSyntheticLayout(t *testing.T, synthetic *syntheticTable, workerCount int) *Layout {
	return computeLayoutForWorkers(t, synthetic, slices.Repeat([]*pb.WorkerRegistration{{SlotCount: 12, SlotBytes: 64 << 20}}, workerCount))
}

func computeLayoutForWorkers(t *testing.T, synthetic *syntheticTable, workers []*pb.WorkerRegistration) *Layout {
	table := &pb.Table{KeyspaceId: tableKeyspaceID, PrimaryKey: []*pb.KeyPart{{}}}
	for _, name := range []string{"id", "customer_id"} {
		column, err := rowcodec.MakeColumn(name, "bigint unsigned", false)
		require.NoError(t, err)
		table.Columns = append(table.Columns, column)
	}
	indexes := []*pb.Index{{Parts: []*pb.KeyPart{{ColumnIndex: 1}}}}
	result, err := ComputeLayout(t.Context(), &TableSampler{KV: kvclient.New(concurrency.System, synthetic), Table: table, Indexes: indexes}, workers, Options{}, 0)
	require.NoError(t, err)
	return result
}

func TestLayoutOfTwelveBillionRowsIsBounded(t *testing.T) {
	table := newSyntheticTable(400_000, 30_000)
	start := time.Now()
	result := computeSyntheticLayout(t, table, 60)
	suffixes := result.PartitionSuffixes[0]
	pages := (&queue.Plan{PartitionKeys: suffixes, ScanKeys: result.ScanKeys}).MakePages(1)
	planBytes := 0
	for _, page := range pages {
		planBytes += len(page.Value)
	}
	t.Logf("%s: %d scan subtasks, %d partitions, %d plan bytes", time.Since(start), len(result.ScanKeys)+1, len(suffixes)+1, planBytes)

	require.InEpsilon(t, 12_000_000_000, result.Plan.EstimatedRowCount, 0.001)
	require.Less(t, table.visitCount.Load(), int64(70_000))
	require.Less(t, len(result.ScanKeys), maxSubtaskCount)
	require.Less(t, result.Plan.EstimatedRowCount/uint64(len(suffixes)), uint64(DefaultCheckpointRowLimit))
	require.Less(t, planBytes, 1<<20)
	require.True(t, slices.IsSortedFunc(suffixes, bytes.Compare))
	hotPartitionCount, _ := slices.BinarySearchFunc(suffixes, rowcodec.AppendUnsigned(nil, 1), bytes.Compare)
	require.InDelta(t, 0.4, float64(hotPartitionCount)/float64(len(suffixes)), 0.02)
}

func TestWorkersBesideStoresDoNotMultiplyTheSlices(t *testing.T) {
	// These have 4 GiB each, and 4 or 8 cores.
	workers := slices.Repeat([]*pb.WorkerRegistration{{SlotCount: 12, SlotBytes: 256 << 20}}, 60)
	table, countSlices := newSyntheticTable(40_000, 300_000), func(layout *Layout) int { return len(layout.ScanKeys) * len(layout.PartitionSuffixes[0]) }
	separate := computeLayoutForWorkers(t, table, workers)
	shared := computeLayoutForWorkers(t, table, append(workers, slices.Repeat([]*pb.WorkerRegistration{{SlotCount: 24, SlotBytes: 134 << 20}}, 150)...))
	require.Zero(t, separate.Plan.MaxWorkerSlotCount)
	require.GreaterOrEqual(t, shared.SlotCount, 2*separate.SlotCount)
	require.Less(t, countSlices(shared), 3*countSlices(separate)/2)
	require.Less(t, len(shared.ScanKeys), 3*int(shared.Plan.MaxMergeWidth)/4, "runs of slow checkpoints would need a second level")
}

func TestRunsAreEnlargedOnlyIfThatSavesALevel(t *testing.T) {
	for name, testCase := range map[string]struct{ rowCount, maxSlotBytes uint64 }{
		"one level anyway": {30e9, 512 << 20}, "too many rows": {200e9, 512 << 20}, "too little memory": {100e9, 128 << 20},
	} {
		plan := &pb.JobPlan{EstimatedRowCount: testCase.rowCount, CheckpointRowLimit: DefaultCheckpointRowLimit, EntryBytesPerRow: 20, RunBytesPerRow: 8}
		enlargeRuns(plan, testCase.maxSlotBytes)
		require.EqualValues(t, DefaultCheckpointRowLimit, plan.CheckpointRowLimit, name)
	}
	layout := computeLayoutForWorkers(t, newSyntheticTable(10_000, 10e6), slices.Repeat([]*pb.WorkerRegistration{{SlotCount: 12, SlotBytes: 256 << 20}}, 200))
	require.False(t, layout.NeedsCombine)
	require.LessOrEqual(t, layout.Plan.CheckpointRowLimit, uint64(maxRunSizeFactor*DefaultCheckpointRowLimit))
}

func TestLayoutOfSmallTableHasOneSubtaskPerPhase(t *testing.T) {
	result := computeSyntheticLayout(t, newSyntheticTable(1, 1000), 4)
	require.Empty(t, result.ScanKeys)
	require.Empty(t, result.PartitionSuffixes[0])
}

func TestEstimateRefusesOnlyWithKnownSpace(t *testing.T) {
	sized := &Layout{Plan: &pb.JobPlan{}, SlotCount: 1, indexBytes: 100, runBytes: 150}
	for name, testCase := range map[string]struct {
		capacityBytes, availableBytes uint64
		hosts, deviceIDs              string
		expected                      bool
	}{
		"enough":             {1000, 200, "abc", "111", true},
		"too little":         {1000, 199, "abc", "111", false},
		"unreported":         {0, 0, "abc", "111", true},
		"separate devices":   {1000, 200, "aaa", "123", true},
		"shared file system": {1000, 299, "aab", "111", false},
	} {
		var stores []*pb.StoreStatus
		for index := range 3 {
			stores = append(stores, &pb.StoreStatus{Store: &pb.StoreAddress{Address: fmt.Sprintf("%c:%d", testCase.hosts[index], index)}, Statistics: &pb.StoreStatistics{
				CapacityBytes: testCase.capacityBytes, AvailableBytes: pb.ComputeReserveBytes(testCase.capacityBytes) + testCase.availableBytes, DeviceId: testCase.deviceIDs[index : index+1],
			}})
		}
		require.Equal(t, testCase.expected, sized.MakeEstimate(stores, 0).HasEnoughSpace, name)
	}
}

func TestScanSubtasksAreTaperedAndNoLargerThanEqualOnes(t *testing.T) {
	const sampleCount = 1 << 19
	var sample block.Vector
	for position := range uint32(sampleCount) {
		sample.Append(binary.BigEndian.AppendUint32(nil, position))
	}
	for _, testCase := range []struct {
		scanCount, slotCount uint64
		isTapered            bool
	}{{1, 48, false}, {40, 48, false}, {12, 4, true}, {144, 48, true}, {2016, 48, true}, {maxSubtaskCount, 1024, false}} {
		var sizes []int
		start := 0
		for _, key := range chooseWeightedCutKeys(&sample, makeScanWeights(testCase.scanCount, testCase.slotCount)) {
			end, _ := sample.Search(key)
			sizes, start = append(sizes, end-start), end
		}
		sizes = append(sizes, sampleCount-start)
		equalSize := sampleCount / int(testCase.scanCount)
		require.LessOrEqual(t, len(sizes), maxSubtaskCount, testCase)
		require.LessOrEqual(t, slices.Max(sizes), equalSize+1, testCase)
		require.Positive(t, slices.Min(sizes), testCase)
		require.Equal(t, testCase.isTapered, max(sizes[0], sizes[len(sizes)-1]) < equalSize/2, testCase)
	}
}
