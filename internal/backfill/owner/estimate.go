package owner

import (
	"context"
	"errors"
	"math"
	"net"

	"rangefill/internal/backfill/entries"
	"rangefill/internal/backfill/sortrun"
	"rangefill/internal/block"
	"rangefill/internal/keys"
	"rangefill/internal/kvclient"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/segment"
)

const (
	replicaCount = 3
	runCopyCount = 2
	// The duration model: a fixed cost, plus the slower of the workers and the stores' disks.
	fixedSeconds            = 0.2
	entriesPerSecondPerSlot = 700_000
	diskBytesPerSecond      = 150 << 20

	// estimateSampleRowCount is the sample for a size that a user sees. Planning needs far fewer rows.
	estimateSampleRowCount = 256 << 10
	thinningFactor         = 4
	minExtrapolationFactor = 0.4
	// The size of the runs is measured on trialRunCount real ones, each from at most maxTrialRunBytes of the table.
	trialRunCount    = 3
	maxTrialRunBytes = 128 << 20
)

// Estimate predicts the cost of a build from a sample of the table.
type Estimate struct {
	RowCount uint64 `json:"row_count"`
	// DurationSeconds assumes an idle cluster and the current row limit.
	DurationSeconds float64 `json:"duration_seconds"`
	// IndexBytes is the size of one replica of all indexes.
	IndexBytes uint64 `json:"index_bytes"`
	// TemporaryBytes is the size of all copies of the runs.
	TemporaryBytes uint64 `json:"temporary_bytes"`
	// RequiredBytes covers all replicas and the runs.
	RequiredBytes  uint64 `json:"required_bytes"`
	AvailableBytes uint64 `json:"available_bytes"`
	HasEnoughSpace bool   `json:"has_enough_space"`
}

// Resources describes the cluster for an estimate.
type Resources struct {
	Workers  []*pb.WorkerRegistration
	Stores   []*pb.StoreStatus
	RowLimit uint64
}

// EstimateBuild predicts the cost of building the indexes on table. It changes nothing.
func EstimateBuild(ctx context.Context, client *kvclient.Client, table *pb.Table, indexes []*pb.Index, resources Resources) (*Estimate, error) {
	if len(resources.Workers) == 0 {
		return nil, errors.New("no worker is running; start one to estimate or build an index")
	}
	layout, err := computeLayout(ctx, client, table, indexes, resources.Workers, Sizing{}, estimateSampleRowCount)
	if err != nil {
		return nil, err
	}
	return layout.makeEstimate(resources.Stores, resources.RowLimit), nil
}

func (layout *layout) makeEstimate(stores []*pb.StoreStatus, rowLimit uint64) *Estimate {
	estimate := &Estimate{RowCount: layout.plan.EstimatedRowCount, IndexBytes: layout.indexBytes}
	storeCount, isSpaceKnown := uint64(0), true
	countedFileSystems := map[[2]string]bool{}
	for _, status := range stores {
		if !status.Store.IsLost && !status.Store.IsDraining {
			storeCount++
			host, _, _ := net.SplitHostPort(status.Store.Address)
			if fileSystem := [2]string{host, status.Statistics.GetDeviceId()}; !countedFileSystems[fileSystem] {
				countedFileSystems[fileSystem] = true
				estimate.AvailableBytes += status.Statistics.GetAvailableBytes()
			}
			isSpaceKnown = isSpaceKnown && status.Statistics.GetCapacityBytes() > 0
		}
	}
	estimate.TemporaryBytes = min(runCopyCount, storeCount) * layout.runBytes
	estimate.RequiredBytes = min(replicaCount, storeCount)*layout.indexBytes + estimate.TemporaryBytes
	// A store that has not reported yet never refuses a build; a full disk would pause it later.
	estimate.HasEnoughSpace = estimate.RequiredBytes <= estimate.AvailableBytes || !isSpaceKnown

	rowCount := float64(estimate.RowCount)
	seconds := max(
		rowCount*float64(len(layout.partitionSuffixes))/float64(layout.slotCount*entriesPerSecondPerSlot),
		float64(layout.tableBytes+estimate.RequiredBytes)/float64(max(storeCount, 1)*diskBytesPerSecond))
	if rowLimit > 0 {
		seconds = max(seconds, 2*rowCount/float64(rowLimit))
	}
	estimate.DurationSeconds = fixedSeconds + seconds
	return estimate
}

// measureRunBytes returns the size of one copy of all runs. It encodes a few as a scan would, because
// a run holds adjacent rows, which compress better than a sample of the whole table.
func (layout *layout) measureRunBytes(ctx context.Context, client *kvclient.Client, table *pb.Table, indexes []*pb.Index, runRowCount uint64) (uint64, error) {
	encoder, err := entries.NewEncoder(table, indexes)
	if err != nil {
		return 0, err
	}
	tableRowCount, tableSpan := layout.plan.EstimatedRowCount, keys.MakeKeyspaceSpan(table.KeyspaceId)
	options := kvclient.ScanOptions{
		FieldIndexes: encoder.GetFieldIndexes(),
		RowLimit:     max(min(runRowCount, maxTrialRunBytes/(layout.tableBytes/max(tableRowCount, 1)+1)), 1),
	}
	startKeys := append([][]byte{tableSpan.StartKey}, layout.scanKeys...)
	builders := make([]sortrun.RunBuilder, len(indexes))
	var merger sortrun.Merger
	var rows block.Rows
	var rowCount, sizeBytes uint64
	getKeys := func(position int) *block.Vector { return builders[position].GetKeys() }
	addChunk := func(chunk *pb.ScanChunk) error {
		rowCount += chunk.RowCount
		for _, rowBlock := range chunk.Blocks {
			if err := appendEntriesByIndex(encoder, getKeys, &rows, rowBlock); err != nil {
				return err
			}
		}
		return nil
	}
	for trial, trialCount := 0, min(trialRunCount, len(startKeys)); trial < trialCount; trial++ {
		options.Span = &pb.Span{StartKey: startKeys[(2*trial+1)*len(startKeys)/(2*trialCount)], EndKey: tableSpan.EndKey}
		if options.Timestamp, err = client.GetTimestamp(ctx); err != nil {
			return 0, err
		}
		if _, err := client.ScanBlocks(ctx, options, addChunk); err != nil {
			return 0, err
		}
		for position, suffixes := range layout.partitionSuffixes {
			var boundaries [][]byte
			for _, suffix := range suffixes {
				boundaries = append(boundaries, append(keys.AppendPrefix(nil, indexes[position].KeyspaceId), suffix...))
			}
			run, _ := builders[position].EncodeRun(nil, boundaries, &merger)
			sizeBytes += uint64(len(run))
			builders[position].Reset()
		}
	}
	return uint64(float64(sizeBytes) / float64(max(rowCount, 1)) * float64(tableRowCount)), nil
}

// appendEntriesByIndex decodes a block into rows, and adds each index's entries to its vector.
func appendEntriesByIndex(encoder *entries.Encoder, getKeys func(position int) *block.Vector, rows *block.Rows, rowBlock *pb.RowBlock) error {
	if err := entries.DecodeRowBlock(rows, rowBlock); err != nil {
		return err
	}
	for position := range encoder.GetIndexCount() {
		// A sampled row may be an old version, so only the scan decides that an entry is invalid.
		_ = encoder.AppendIndexEntries(position, getKeys(position), rows)
	}
	return nil
}

// compressionModel predicts the encoded bytes per entry of a sorted file from a sample of its entries.
//
// Neighbors in a sample share shorter prefixes than in the file, and so compress less. The model
// measures how much a denser sample saves, and extrapolates geometrically.
type compressionModel struct {
	sampleCount int
	sampleBytes float64
	// densityFactor multiplies the bytes per entry each time the density grows by thinningFactor.
	densityFactor float64
}

func newCompressionModel(sorted *block.Vector) compressionModel {
	model := compressionModel{sampleCount: sorted.Len(), sampleBytes: measureEncodedBytes(sorted), densityFactor: 1}
	if sorted.Len() >= firstSampleRowCount/2 {
		var thinned block.Vector
		for index := 0; index < sorted.Len(); index += thinningFactor {
			thinned.Append(sorted.At(index))
		}
		model.densityFactor = min(model.sampleBytes/measureEncodedBytes(&thinned), 1)
	}
	return model
}

func measureEncodedBytes(sorted *block.Vector) float64 {
	var writer segment.Writer
	if sorted.Len() == 0 || writer.AddKeys(sorted) != nil {
		return 0
	}
	return float64(len(writer.Finish())) / float64(sorted.Len())
}

func (model compressionModel) predictBytesPerEntry(entryCount uint64) float64 {
	densityRatio := max(float64(entryCount)/float64(max(model.sampleCount, 1)), 1)
	return model.sampleBytes * max(math.Pow(model.densityFactor, math.Log(densityRatio)/math.Log(thinningFactor)), minExtrapolationFactor)
}
