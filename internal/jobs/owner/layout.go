package owner

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/rpc/pb"
)

// DefaultCheckpointRowLimit is the default of Sizing.CheckpointRowLimit.
const DefaultCheckpointRowLimit = 4_000_000

const (
	// A phase has several subtasks per slot, so that the slots finish at about the same time.
	minSubtasksPerSlot = 2
	maxSubtasksPerSlot = 8
	// Up to this many rows per slot, the round trips of a second subtask cost more than an uneven finish.
	maxUndividedSlotRowCount = 400_000
	// A small cluster may have more per slot, up to this many in all.
	smallClusterSubtaskCount = 2048
	// Below minSubtaskRowCount, a subtask's round trips would cost more than its rows.
	minSubtaskRowCount = 50_000
	maxSubtaskCount    = 8192
	maxPartitionCount  = 32 << 10
	// Planned sizes leave room for the error of the sample.
	fillFactor = 0.8
	// A run of one checkpoint has at least this many rows per partition, which bounds the overhead of its slices.
	minSliceRowCount = 2
	// Sorting and merging a key takes about as long as keyCostBytes more bytes of it.
	keyCostBytes = 32
	// Slices are as dense as their runs, not as the index.
	typicalRunRowCount = 1 << 18

	// 64 sampled rows per partition give its size a standard deviation of at most an eighth.
	sampleRowsPerPartition = 64
	firstSampleRowCount    = 1024
	// The rows of a range may be adjacent in the index too, so a partition is sampled from several.
	sampleRangesPerPartition = 8
	firstSampleRangeCount    = 256
	maxSampleRangeCount      = 8192
	maxSampleRowCount        = 1 << 20
	// The sample gets 1/sampleMemoryDivisor of the memory of a worker's slots, within these bounds.
	sampleMemoryDivisor = 8
	minSampleBytes      = 4 << 20
	maxSampleBytes      = 64 << 20

	// A merge holds at most one decoded block of about 32 KiB per run.
	slotBytesPerMergedRun = 32 << 10
	minMergeSlotBytes     = 32 << 20
	minMergeWidth         = 8
	maxMergeWidth         = 16 << 10
)

// Sizing overrides how a build is divided. The zero value derives everything from the table and the
// workers.
type Sizing struct {
	// CheckpointRowLimit bounds the uncommitted rows of a subtask.
	CheckpointRowLimit uint64
	// SubtaskRowCount is the approximate number of rows per subtask.
	SubtaskRowCount uint64
	// MaxMergeWidth is the number of runs above which runs are combined. It is at least 2.
	MaxMergeWidth int
	// RunCopyCount is 1 for one unsynced copy of each run. Otherwise there are two synced ones.
	RunCopyCount int
}

// layout is the division of a build, before its indexes have keyspaces.
type layout struct {
	plan      *pb.JobPlan
	slotCount uint64
	// storeCount is set only when a job is planned.
	storeCount int
	// tableBytes is the stored size of one replica of the table.
	tableBytes uint64
	// projectedBytesPerRow is as in tableSample.
	projectedBytesPerRow uint64
	// indexBytes and runBytes estimate one copy of all indexes and of all runs.
	indexBytes, runBytes uint64
	// needsCombine predicts more runs than the merge width.
	needsCombine bool
	// pendingSpace is that of the other builds.
	pendingSpace queue.PendingSpace
	// partitionSuffixes holds, per index, the first key of every partition but the first, without
	// the keyspace prefix.
	partitionSuffixes [][][]byte
	scanKeys          [][]byte
	sample            *tableSample
}

// chooseCutKeys returns the shortest keys that divide the sorted sample into at most partCount parts
// of equal cost. A key costs its bytes and keyCostBytes.
func chooseCutKeys(sorted *block.Vector, partCount uint64) [][]byte {
	return chooseWeightedCutKeys(sorted, slices.Repeat([]uint64{1}, int(min(partCount, uint64(sorted.Len())))))
}

// chooseWeightedCutKeys is chooseCutKeys for parts whose sizes are proportional to the positive weights.
func chooseWeightedCutKeys(sorted *block.Vector, weights []uint64) (cutKeys [][]byte) {
	var totalWeight, precedingWeight uint64
	for _, weight := range weights {
		totalWeight += weight
	}
	totalCost := uint64(sorted.GetSizeBytes() + keyCostBytes*sorted.Len())
	position, next, precedingCost := 0, 0, uint64(0)
	for _, weight := range weights {
		precedingWeight += weight
		for ; precedingCost < precedingWeight*totalCost/totalWeight; next++ {
			precedingCost += uint64(len(sorted.At(next)) + keyCostBytes)
		}
		if next == position || next == sorted.Len() {
			continue
		}
		position = next
		previous, key := sorted.At(position-1), sorted.At(position)
		length := 0
		for length < len(previous) && previous[length] == key[length] {
			length++
		}
		cutKeys = append(cutKeys, bytes.Clone(key[:length+1]))
	}
	return cutKeys
}

// makeScanWeights returns the relative sizes of scan subtasks that replace scanCount equal ones and are
// no larger. The first ones grow from a quarter, so that the slots start to write at different times.
// The last ones shrink to a quarter, so that the slots finish together: no ingest can start before.
func makeScanWeights(scanCount, slotCount uint64) []uint64 {
	const minWeight, fullWeight = 256, 1024
	growingCount, shrinkingCount := slotCount, slotCount*3/2
	if scanCount < minSubtasksPerSlot*slotCount || scanCount+slotCount > maxSubtaskCount {
		growingCount, shrinkingCount = 0, 0
	}
	makeRamp := func(count uint64) (ramp []uint64) {
		for index := range count {
			ramp = append(ramp, minWeight+(fullWeight-minWeight)*(index+1)/count)
		}
		return ramp
	}
	shrinking := makeRamp(shrinkingCount)
	slices.Reverse(shrinking)
	replacedCount := (growingCount + shrinkingCount) * (minWeight + fullWeight) / 2 / fullWeight
	return slices.Concat(makeRamp(growingCount), slices.Repeat([]uint64{fullWeight}, int(scanCount-replacedCount)), shrinking)
}

func divideRoundingUp(dividend, divisor uint64) uint64 { return (dividend + divisor - 1) / divisor }

// chooseSubtaskCount divides rowCount rows into equally many subtasks per slot, each of at most
// preferredRowCount rows unless that gives too many.
func chooseSubtaskCount(rowCount, slotCount, preferredRowCount uint64, sizing Sizing) uint64 {
	if sizing.SubtaskRowCount > 0 {
		return min(max(divideRoundingUp(rowCount, sizing.SubtaskRowCount), 1), maxSubtaskCount)
	}
	subtasksPerSlot := min(max(divideRoundingUp(rowCount, slotCount*preferredRowCount), minSubtasksPerSlot),
		max(maxSubtasksPerSlot, smallClusterSubtaskCount/slotCount))
	if rowCount <= slotCount*min(maxUndividedSlotRowCount, preferredRowCount) {
		subtasksPerSlot = 1
	}
	return max(min(subtasksPerSlot*slotCount, rowCount/min(minSubtaskRowCount, preferredRowCount), maxSubtaskCount), 1)
}

func getMergeWidth(slotBytes uint64) uint64 {
	return min(max(slotBytes/slotBytesPerMergedRun, minMergeWidth), maxMergeWidth)
}

// chooseSlotBytes returns the least memory per subtask with which the runs are well below the merge
// width, or else the most that all workers allow. Less memory per subtask lets more run at once, and a
// merge needs half as much as the sort of a run.
func chooseSlotBytes(plan *pb.JobPlan, workers []*pb.WorkerRegistration) (scanBytes, mergeBytes uint64) {
	maxSlotBytes := uint64(math.MaxUint64)
	for _, worker := range workers {
		maxSlotBytes = min(maxSlotBytes, entries.GetMaxSlotBytes(worker))
	}
	var runRowCount uint64
	for mergeBytes = minMergeSlotBytes; mergeBytes < maxSlotBytes; mergeBytes += mergeBytes / 8 {
		// More memory would not make a run larger once it has a whole checkpoint.
		if runRowCount < DefaultCheckpointRowLimit {
			scanBytes = min(2*mergeBytes, maxSlotBytes)
			runRowCount, _ = entries.GetRunCapacity(scanBytes, plan)
		}
		if 2*plan.EstimatedRowCount <= runRowCount*getMergeWidth(mergeBytes) {
			return scanBytes, mergeBytes
		}
	}
	return maxSlotBytes, maxSlotBytes
}

// computeLayout samples at least minSampleRowCount rows and divides the build among the workers' slots.
func computeLayout(ctx context.Context, client *kvclient.Client, table *pb.Table, indexes []*pb.Index,
	workers []*pb.WorkerRegistration, sizing Sizing, minSampleRowCount uint64,
) (*layout, error) {
	tableSpan := keys.MakeKeyspaceSpan(table.KeyspaceId)
	size, err := client.EstimateSize(ctx, tableSpan, firstSampleRangeCount)
	if err != nil {
		return nil, err
	}
	sampleBytes := uint64(maxSampleBytes)
	for _, worker := range workers {
		sampleBytes = min(sampleBytes, max(uint64(worker.SlotCount)*worker.SlotBytes/sampleMemoryDivisor, minSampleBytes))
	}
	// The first sample only measures the entries.
	sample, err := sampleTable(ctx, client, size.Parts, table, indexes, firstSampleRowCount, sampleBytes)
	if err != nil {
		return nil, err
	}
	result := &layout{tableBytes: size.SizeBytes, plan: &pb.JobPlan{
		EstimatedRowCount: size.RowCount, CheckpointRowLimit: cmp.Or(sizing.CheckpointRowLimit, DefaultCheckpointRowLimit),
		HasVolatileRuns: sizing.RunCopyCount == 1,
	}}
	plan, rowCount, indexCount := result.plan, size.RowCount, uint64(len(indexes))
	maxEncodedBytes := 1.0
	for _, sorted := range sample.entries {
		plan.EntryBytesPerRow += divideRoundingUp(uint64(sorted.GetSizeBytes()), uint64(max(sorted.Len(), 1)))
		model := newCompressionModel(sorted)
		plan.RunBytesPerRow += uint64(math.Ceil(model.sampleBytes))
		maxEncodedBytes = max(maxEncodedBytes, model.predictBytesPerEntry(min(rowCount, typicalRunRowCount)))
	}

	plan.ScanSlotBytes, plan.MergeSlotBytes = chooseSlotBytes(plan, workers)
	var mergeSlotCount uint64
	for _, worker := range workers {
		result.slotCount += entries.GetSlotCount(worker, plan.ScanSlotBytes)
		mergeSlotCount += entries.GetSlotCount(worker, plan.MergeSlotBytes)
	}
	plan.MaxMergeWidth = uint32(getMergeWidth(plan.MergeSlotBytes))
	if sizing.MaxMergeWidth > 0 {
		plan.MaxMergeWidth = uint32(max(sizing.MaxMergeWidth, 2))
	}

	// A scan subtask preferably yields one run, and a partition's slices preferably fit in memory.
	runRowCount, _ := entries.GetRunCapacity(plan.ScanSlotBytes, plan)
	runRowCount = max(uint64(fillFactor*float64(runRowCount)), 1)
	scanCount := chooseSubtaskCount(rowCount, result.slotCount, runRowCount, sizing)
	mergeBytes, decodedBytes := float64(entries.GetMergeBytes(plan.MergeSlotBytes)), float64(plan.EntryBytesPerRow/indexCount+1)
	// A successor fetches its partition again, so a partition also fits in one checkpoint.
	checkpointRowCount := float64(min(plan.CheckpointRowLimit, DefaultCheckpointRowLimit))
	partitionRowLimit := max(fillFactor*checkpointRowCount, minSliceRowCount*float64(rowCount)/checkpointRowCount)
	partitionRowCount := max(uint64(min(fillFactor*mergeBytes/maxEncodedBytes, 2*mergeBytes/decodedBytes, partitionRowLimit)), 1)
	ingestCount := divideRoundingUp(chooseSubtaskCount(rowCount*indexCount, mergeSlotCount, partitionRowCount, sizing), indexCount)
	partitionsPerSubtask := max(min(divideRoundingUp(rowCount, ingestCount*partitionRowCount), maxPartitionCount/indexCount/ingestCount), 1)
	plan.PartitionsPerSubtask = uint32(partitionsPerSubtask)
	partitionCount := ingestCount * partitionsPerSubtask

	sampleRowCount := min(max(sampleRowsPerPartition*max(partitionCount, scanCount), minSampleRowCount),
		rowCount, maxSampleRowCount, sampleBytes/max(plan.EntryBytesPerRow, 1))
	if size.IsSampled {
		rangeCount := min(max(int(sampleRowCount/sampleRowsPerPartition*sampleRangesPerPartition), firstSampleRangeCount), maxSampleRangeCount)
		if size, err = client.EstimateSize(ctx, tableSpan, rangeCount); err != nil {
			return nil, err
		}
		rowCount, plan.EstimatedRowCount, result.tableBytes = size.RowCount, size.RowCount, size.SizeBytes
	}
	// A response that a store truncates is not uniform.
	sampleRowCount = min(sampleRowCount, kvclient.GetSampleCapacity(size.Parts, sampleBytes)/sample.projectedBytesPerRow)
	if sampleRowCount > 2*firstSampleRowCount {
		if sample, err = sampleTable(ctx, client, size.Parts, table, indexes, int(sampleRowCount), sampleBytes); err != nil {
			return nil, err
		}
	}
	runRowCount = max(min(rowCount/scanCount, runRowCount, plan.CheckpointRowLimit), 1)
	result.needsCombine = rowCount/runRowCount > uint64(plan.MaxMergeWidth)
	result.sample, result.projectedBytesPerRow = sample, sample.projectedBytesPerRow
	result.scanKeys = chooseWeightedCutKeys(sample.rowKeys, makeScanWeights(scanCount, result.slotCount))
	for _, sorted := range sample.entries {
		suffixes := chooseCutKeys(sorted, partitionCount)
		for position, key := range suffixes {
			suffixes[position] = key[keys.PrefixLength:]
		}
		result.partitionSuffixes = append(result.partitionSuffixes, suffixes)
		model := newCompressionModel(sorted)
		result.indexBytes += uint64(float64(rowCount) * model.predictBytesPerEntry(rowCount))
		result.runBytes += uint64(float64(rowCount) * model.predictBytesPerEntry(runRowCount))
	}
	result.runBytes += rowCount / runRowCount * indexCount * partitionCount * sortrun.SliceOverheadBytes
	plan.EstimatedIndexBytes, plan.EstimatedRunBytes = result.indexBytes, result.runBytes
	plan.IndexSizeRatio = min(float32(result.indexBytes)/float32(max(result.runBytes, 1)), 1)
	if minSampleRowCount >= estimateSampleRowCount {
		err = result.measureTrialRuns(ctx, client, table, indexes, runRowCount)
	}
	return result, err
}
