package owner

import (
	"context"
	"errors"
	"math"

	"rangefill/internal/block"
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
	for _, status := range stores {
		if !status.Store.IsLost && !status.Store.IsDraining {
			storeCount++
			estimate.AvailableBytes += status.Statistics.GetAvailableBytes()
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
