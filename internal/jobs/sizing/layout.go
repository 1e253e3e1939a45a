// Package sizing samples the source of a pipeline, divides the work into subtasks and partitions, and predicts
// its memory, disk space and duration. It changes nothing in the cluster.
//
// Invariant: a wrong sample affects only speed and the space check.
package sizing

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/rpc/pb"
)

// DefaultCheckpointRowLimit is the default of Options.CheckpointRowLimit.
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
	// A segment compresses text. A guess that is too high pauses a job at a full disk, but never refuses one that fits.
	payloadCompressionRatio = 4
	// Slices are as dense as their runs, not as the index.
	typicalRunRowCount = 1 << 18

	// 64 sampled rows per partition give its size a standard deviation of at most an eighth.
	sampleRowsPerPartition = 64
	// Each range contributes its exact share of the sample, so scans need fewer rows.
	sampleRowsPerScan   = 32
	firstSampleRowCount = 1024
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
	// Larger partitions take fewer file syncs and commits, each of which flushes a disk.
	preferredMergeSlotBytes = 64 << 20
	minMergeWidth           = 8
	maxMergeWidth           = 16 << 10
)

// Options overrides how a job is divided. The zero value derives everything from the table and the
// workers.
type Options struct {
	// CheckpointRowLimit bounds the uncommitted rows of a subtask.
	CheckpointRowLimit uint64
	// SubtaskRowCount is the approximate number of rows per subtask.
	SubtaskRowCount uint64
	// MaxMergeWidth is the number of runs above which runs are combined. It is at least 2.
	MaxMergeWidth int
	// RunCopyCount is 1 for one unsynced copy of each run. Otherwise there are two.
	RunCopyCount int
	// StripeCount is the number of stripes per run.
	StripeCount int
	// AvoidsScanGroups is as in pb.JobPlan.
	AvoidsScanGroups bool
}

// Layout is the division of a job, before its targets have keyspaces.
type Layout struct {
	Plan      *pb.JobPlan
	SlotCount uint64
	// PendingSpace is that of the other jobs. The caller sets it before MakeEstimate.
	PendingSpace queue.PendingSpace
	// PartitionSuffixes holds, per target, the first key of every partition but the first, without
	// the keyspace prefix.
	PartitionSuffixes [][][]byte
	// ScanKeys holds the positions at which scan subtasks are cut.
	ScanKeys [][]byte
	Sample   *Sample
	// NeedsCombine predicts more runs than the merge width.
	NeedsCombine bool

	// sourceBytes and projectedBytesPerRow are the SourceBytes and ReadBytesPerRow of Sample.
	sourceBytes, projectedBytesPerRow uint64
	// indexBytes and runBytes estimate one copy of all targets and of all runs.
	indexBytes, runBytes uint64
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
func chooseSubtaskCount(rowCount, slotCount, preferredRowCount uint64, options Options) uint64 {
	if options.SubtaskRowCount > 0 {
		return min(max(divideRoundingUp(rowCount, options.SubtaskRowCount), 1), maxSubtaskCount)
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
// width, or else the most that all workers allow. Less memory per subtask lets more run at once.
func chooseSlotBytes(plan *pb.JobPlan, maxSlotBytes, maxRunRowCount uint64) (scanBytes, mergeBytes uint64) {
	var runRowCount uint64
	for mergeBytes = minMergeSlotBytes; mergeBytes < maxSlotBytes; mergeBytes += mergeBytes / 8 {
		// More memory would not make a run larger once it has a whole checkpoint.
		if runRowCount < maxRunRowCount {
			scanBytes = min(2*mergeBytes, maxSlotBytes)
			runRowCount, _ = GetRunCapacity(scanBytes, plan)
		}
		if 2*plan.EstimatedRowCount <= runRowCount*getMergeWidth(mergeBytes) {
			return scanBytes, max(mergeBytes, min(scanBytes, preferredMergeSlotBytes))
		}
	}
	return maxSlotBytes, maxSlotBytes
}

// ComputeLayout samples at least minSampleRowCount rows and divides the job among the workers' slots.
func ComputeLayout(ctx context.Context, sampler Sampler, workers []*pb.WorkerRegistration, options Options, minSampleRowCount uint64) (*Layout, error) {
	sampleBytes := uint64(maxSampleBytes)
	for _, worker := range workers {
		sampleBytes = min(sampleBytes, max(uint64(worker.SlotCount)*worker.SlotBytes/sampleMemoryDivisor, minSampleBytes))
	}
	// The first sample only measures the entries.
	sample, err := sampler.SampleRows(ctx, firstSampleRowCount, sampleBytes)
	if err != nil {
		return nil, err
	}
	result := &Layout{Plan: &pb.JobPlan{
		EstimatedRowCount: sample.SourceRowCount, CheckpointRowLimit: cmp.Or(options.CheckpointRowLimit, DefaultCheckpointRowLimit),
		HasVolatileRuns: options.RunCopyCount == 1, AvoidsScanGroups: options.AvoidsScanGroups,
	}}
	plan, rowCount, indexCount := result.Plan, sample.SourceRowCount, uint64(len(sample.Records))
	maxEncodedBytes := 1.0
	for _, sorted := range sample.Records {
		plan.EntryBytesPerRow += divideRoundingUp(uint64(sorted.GetSizeBytes()), uint64(max(sorted.Len(), 1)))
		model := sample.newCompressionModel(sorted)
		plan.RunBytesPerRow += uint64(math.Ceil(model.sampleBytes))
		maxEncodedBytes = max(maxEncodedBytes, model.predictBytesPerEntry(min(rowCount, typicalRunRowCount)))
	}
	plan.EntryBytesPerRow += sample.OmittedBytesPerRow
	plan.RunBytesPerRow += sample.OmittedBytesPerRow
	maxEncodedBytes += float64(sample.OmittedBytesPerRow)

	maxSlotBytes, maxRunRowCount := getMaxSlotBytes(workers), uint64(DefaultCheckpointRowLimit)
	if options.CheckpointRowLimit == 0 && options.SubtaskRowCount == 0 && options.MaxMergeWidth == 0 {
		enlargeRuns(plan, maxSlotBytes)
		maxRunRowCount = plan.CheckpointRowLimit
	}
	plan.ScanSlotBytes, plan.MergeSlotBytes = chooseSlotBytes(plan, maxSlotBytes, maxRunRowCount)
	plan.MaxWorkerSlotCount = chooseMaxWorkerSlotCount(plan, workers)
	result.SlotCount = countSlots(plan, workers, plan.ScanSlotBytes)
	mergeSlotCount := countSlots(plan, workers, plan.MergeSlotBytes)

	// A scan subtask preferably yields one run, and a partition's slices preferably fit in memory.
	runRowCount, _ := GetRunCapacity(plan.ScanSlotBytes, plan)
	runRowCount = max(uint64(fillFactor*float64(runRowCount)), 1)
	scanCount := chooseSubtaskCount(rowCount, result.SlotCount, runRowCount, options)
	mergeBytes, decodedBytes := float64(GetMergeBytes(plan.MergeSlotBytes)), float64(plan.EntryBytesPerRow/indexCount+1)
	// A successor fetches its partition again, so a partition also fits in one checkpoint.
	checkpointRowCount := float64(min(plan.CheckpointRowLimit, DefaultCheckpointRowLimit))
	partitionRowLimit := max(fillFactor*checkpointRowCount, minSliceRowCount*float64(rowCount)/checkpointRowCount)
	partitionRowCount := max(uint64(min(fillFactor*mergeBytes/maxEncodedBytes, 2*mergeBytes/decodedBytes, partitionRowLimit)), 1)
	ingestCount := divideRoundingUp(chooseSubtaskCount(rowCount*indexCount, mergeSlotCount, partitionRowCount, options), indexCount)
	partitionsPerSubtask := max(min(divideRoundingUp(rowCount, ingestCount*partitionRowCount), maxPartitionCount/indexCount/ingestCount), 1)
	plan.PartitionsPerSubtask = uint32(partitionsPerSubtask)
	partitionCount := ingestCount * partitionsPerSubtask

	sampleRowCount := min(max(sampleRowsPerPartition*partitionCount, sampleRowsPerScan*scanCount, minSampleRowCount),
		rowCount, maxSampleRowCount, sampleBytes/max(plan.EntryBytesPerRow-sample.OmittedBytesPerRow, 1))
	if sample, err = sampler.SampleRows(ctx, sampleRowCount, sampleBytes); err != nil {
		return nil, err
	}
	rowCount, plan.EstimatedRowCount, result.sourceBytes = sample.SourceRowCount, sample.SourceRowCount, sample.SourceBytes
	runRowCount = max(min(rowCount/scanCount, runRowCount, plan.CheckpointRowLimit), 1)
	scanWeights := makeScanWeights(scanCount, result.SlotCount)
	// Spare memory gives the merge width a margin, since a slow scan writes several runs per subtask.
	plan.MergeSlotBytes = max(plan.MergeSlotBytes, min(2*uint64(len(scanWeights))*slotBytesPerMergedRun, getSpareSlotBytes(plan, workers)))
	plan.MaxMergeWidth = uint32(getMergeWidth(plan.MergeSlotBytes))
	if options.MaxMergeWidth > 0 {
		plan.MaxMergeWidth = uint32(max(options.MaxMergeWidth, 2))
	}
	result.NeedsCombine = rowCount/runRowCount > uint64(plan.MaxMergeWidth)
	result.Sample, result.projectedBytesPerRow = sample, sample.ReadBytesPerRow
	result.ScanKeys = chooseWeightedCutKeys(sample.Positions, scanWeights)
	for _, sorted := range sample.Records {
		suffixes := chooseCutKeys(sorted, partitionCount)
		for position, key := range suffixes {
			if sample.GetKey != nil {
				// A cut between two records with one key reaches into the payload.
				index, _ := sorted.Search(key)
				key = key[:min(len(key), len(sample.GetKey(sorted.At(index))))]
			}
			suffixes[position] = key[keys.PrefixLength:]
		}
		result.PartitionSuffixes = append(result.PartitionSuffixes, slices.CompactFunc(suffixes, bytes.Equal))
		model := sample.newCompressionModel(sorted)
		result.indexBytes += uint64(float64(rowCount) * model.predictBytesPerEntry(rowCount))
		result.runBytes += uint64(float64(rowCount) * model.predictBytesPerEntry(runRowCount))
	}
	result.indexBytes += rowCount * sample.OmittedBytesPerRow / payloadCompressionRatio
	result.runBytes += rowCount * sample.OmittedBytesPerRow
	result.runBytes += rowCount / runRowCount * indexCount * partitionCount * sortrun.SliceOverheadBytes
	plan.EstimatedIndexBytes, plan.EstimatedRunBytes = result.indexBytes, result.runBytes
	plan.IndexSizeRatio = min(float32(result.indexBytes)/float32(max(result.runBytes, 1)), 1)
	if table, isTable := sampler.(*TableSampler); isTable && minSampleRowCount >= EstimateSampleRowCount {
		err = result.measureTrialRuns(ctx, table.KV, table.Table, table.Indexes, runRowCount)
	}
	return result, err
}

// GetRunCapacity returns how many rows, at least 1, a slot can sort and encode as one run, and the
// memory for them. A quarter of the slot is left for scanned blocks and for the batch being sorted.
func GetRunCapacity(slotBytes uint64, plan *pb.JobPlan) (rowCount, sortBytes uint64) {
	if CanKeepRawBatches(slotBytes, plan) {
		return computeRunCapacity(slotBytes, plan, sortrun.EstimateRawMemoryBytes)
	}
	return computeRunCapacity(slotBytes, plan, sortrun.EstimateMemoryBytes)
}

func computeRunCapacity(slotBytes uint64, plan *pb.JobPlan, estimateBytes func(keyBytes, encodedBytes int) int) (rowCount, sortBytes uint64) {
	sortBytes = slotBytes / 4 * 3
	return max(sortBytes/uint64(max(estimateBytes(int(plan.EntryBytesPerRow), int(plan.RunBytesPerRow)), 1)), 1), sortBytes
}

// CanKeepRawBatches reports whether the smaller runs of sortrun.RunBuilder.KeepsRawBatches stay well below the merge width.
func CanKeepRawBatches(slotBytes uint64, plan *pb.JobPlan) bool {
	runRowCount, _ := computeRunCapacity(slotBytes, plan, sortrun.EstimateRawMemoryBytes)
	return plan.EstimatedRowCount <= runRowCount*getMergeWidth(min(slotBytes/2, minMergeSlotBytes))/2
}

// GetMergeBytes returns the part of a slot's memory that holds the input of a merge. The output may
// take as much again, and the merger's decoded blocks take the other half.
func GetMergeBytes(slotBytes uint64) uint64 { return slotBytes / 4 }
