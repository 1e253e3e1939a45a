package sizing

import (
	"context"
	"errors"
	"slices"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
)

const (
	replicaCount = 3
	// The duration model: a fixed cost, plus the slower of the workers and the stores' disks.
	fixedSeconds            = 0.2
	entriesPerSecondPerSlot = 900_000
	diskBytesPerSecond      = 150 << 20

	// EstimateSampleRowCount is the sample for a size that a user sees. Planning needs far fewer rows.
	EstimateSampleRowCount = 256 << 10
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
	// RequiredBytes covers all replicas and the runs, or two sets of runs during a combine if that is more.
	RequiredBytes uint64 `json:"required_bytes"`
	// AvailableBytes excludes the reserves for transactions.
	AvailableBytes uint64 `json:"available_bytes"`
	// OtherBuildBytes is what the builds in progress have yet to write.
	OtherBuildBytes uint64 `json:"other_build_bytes"`
	HasEnoughSpace  bool   `json:"has_enough_space"`
	// assignedBytes is the part of RequiredBytes that fits.
	assignedBytes uint64
}

// CheckSpace returns a *pb.JobFailure unless HasEnoughSpace.
func (estimate *Estimate) CheckSpace() error {
	if estimate.HasEnoughSpace {
		return nil
	}
	return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INSUFFICIENT_SPACE,
		"the build needs about %d bytes (%d per index replica and %d of temporary runs), but the stores have room for %d, outside their reserves and "+
			"the %d bytes that other builds have yet to write, with the replicas spread over stores and zones; free space or add stores",
		estimate.RequiredBytes, estimate.IndexBytes, estimate.TemporaryBytes, estimate.assignedBytes, estimate.OtherBuildBytes)
}

// Resources describes the cluster for an estimate.
type Resources struct {
	Workers      []*pb.WorkerRegistration
	Stores       []*pb.StoreStatus
	RowLimit     uint64
	PendingSpace queue.PendingSpace
}

// EstimateBuild predicts the cost of building the indexes on table. It changes nothing.
func EstimateBuild(ctx context.Context, client *kvclient.Client, table *pb.Table, indexes []*pb.Index, resources Resources) (*Estimate, error) {
	if len(resources.Workers) == 0 {
		return nil, errors.New("no worker is running; start one to estimate or build an index")
	}
	// Any worker can become the owner, so the estimate assumes one with the most copies.
	planner := resources.Workers[max(slices.IndexFunc(resources.Workers, func(worker *pb.WorkerRegistration) bool { return worker.RunCopyCount != 1 }), 0)]
	options := Options{
		CheckpointRowLimit: planner.CheckpointRowLimit, SubtaskRowCount: planner.SubtaskRowCount,
		RunCopyCount: int(planner.RunCopyCount), MaxMergeWidth: int(planner.MaxMergeWidth),
	}
	layout, err := ComputeLayout(ctx, &TableSampler{KV: client, Table: table, Indexes: indexes}, resources.Workers, options, EstimateSampleRowCount)
	if err != nil {
		return nil, err
	}
	layout.PendingSpace = resources.PendingSpace
	return layout.MakeEstimate(resources.Stores, resources.RowLimit), nil
}

func (layout *Layout) predictWorkerSeconds(rowLimit uint64) float64 {
	rowCount := float64(layout.Plan.EstimatedRowCount)
	seconds := rowCount * float64(len(layout.PartitionSuffixes)) / float64(layout.SlotCount*entriesPerSecondPerSlot)
	if rowLimit > 0 {
		return max(seconds, 2*rowCount/float64(rowLimit))
	}
	return seconds
}

func (layout *Layout) MakeEstimate(stores []*pb.StoreStatus, rowLimit uint64) *Estimate {
	estimate := &Estimate{RowCount: layout.Plan.EstimatedRowCount, IndexBytes: layout.indexBytes}
	stores = slices.DeleteFunc(slices.Clone(stores), func(status *pb.StoreStatus) bool { return status.Store.IsLost || status.Store.IsDraining })
	// A dead store gets replicas only if too few others exist.
	if live := slices.DeleteFunc(slices.Clone(stores), func(status *pb.StoreStatus) bool { return !status.Store.IsAlive }); len(live) >= replicaCount {
		stores = live
	}
	storeCount := uint64(len(stores))
	estimate.TemporaryBytes = min(uint64(layout.Plan.GetRunCopyCount()), storeCount) * layout.runBytes
	estimate.RequiredBytes = min(replicaCount, storeCount)*layout.indexBytes + estimate.TemporaryBytes
	if layout.NeedsCombine {
		// The inputs and outputs of the combines coexist, but only before the index is written.
		estimate.RequiredBytes = max(estimate.RequiredBytes, 2*estimate.TemporaryBytes)
	}
	estimate.OtherBuildBytes = min(replicaCount, storeCount)*layout.PendingSpace.IndexBytes + layout.PendingSpace.TemporaryBytes

	// A store holds at most one replica of the index, so its space beyond that share is of no use.
	maxBytesPerStore, isSpaceKnown := divideRoundingUp(estimate.RequiredBytes+estimate.OtherBuildBytes, max(min(replicaCount, storeCount), 1)), true
	unassignedBytes, bytesByZone := map[[2]string]uint64{}, map[string]uint64{}
	for _, status := range stores {
		bytesByZone[status.Store.Zone] = 0
	}
	// The scheduler spreads a range over the zones, so a zone holds only the replicas that the others leave, or one.
	maxBytesPerZone := uint64(max(replicaCount-len(bytesByZone)+1, 1)) * maxBytesPerStore
	for _, status := range stores {
		fileSystem := identifyFileSystem(status)
		if _, isCounted := unassignedBytes[fileSystem]; !isCounted {
			unassignedBytes[fileSystem] = status.Statistics.GetUsableBytes()
			estimate.AvailableBytes += unassignedBytes[fileSystem]
		}
		assignedBytes := min(unassignedBytes[fileSystem], maxBytesPerStore, maxBytesPerZone-bytesByZone[status.Store.Zone])
		unassignedBytes[fileSystem] -= assignedBytes
		bytesByZone[status.Store.Zone] += assignedBytes
		estimate.assignedBytes += assignedBytes
		isSpaceKnown = isSpaceKnown && status.Statistics.GetCapacityBytes() > 0
	}
	estimate.assignedBytes -= min(estimate.OtherBuildBytes, estimate.assignedBytes)
	// A store that has not reported yet never refuses a build; a full disk would pause it later.
	estimate.HasEnoughSpace = estimate.RequiredBytes <= estimate.assignedBytes || !isSpaceKnown

	// A scan reads only the indexed columns.
	scannedBytes := min(layout.sourceBytes, estimate.RowCount*layout.projectedBytesPerRow)
	diskSeconds := float64(scannedBytes+estimate.RequiredBytes) / float64(max(storeCount, 1)*diskBytesPerSecond)
	estimate.DurationSeconds = fixedSeconds + max(layout.predictWorkerSeconds(rowLimit), diskSeconds)
	return estimate
}

func identifyFileSystem(status *pb.StoreStatus) [2]string {
	return [2]string{status.Store.GetHost(), status.Statistics.GetDeviceId()}
}

// An ingest reaches these shares of a disk's peak write rate, without and under traffic (journal/build-forecast.md).
const idleWriteShare, pacedWriteShare = 0.65, 0.3

// EstimateWriteSeconds returns pb.JobPlan.EstimatedWriteSeconds. A disk without a known rate counts with the mean of the others.
func (layout *Layout) EstimateWriteSeconds(stores []*pb.StoreStatus) float32 {
	stores = slices.DeleteFunc(slices.Clone(stores), func(status *pb.StoreStatus) bool { return !status.Store.IsAlive || status.Store.IsDraining })
	peakRates, busyCount := map[[2]string]uint64{}, 0
	for _, status := range stores {
		fileSystem := identifyFileSystem(status)
		if peakRates[fileSystem] = max(peakRates[fileSystem], status.Statistics.GetPeakWriteBytesPerSecond()); status.Statistics.GetForegroundP99Microseconds() > 0 {
			busyCount++
		}
	}
	var totalRate, knownCount uint64
	for _, rate := range peakRates {
		totalRate, knownCount = totalRate+rate, knownCount+min(rate, 1)
	}
	if knownCount == 0 {
		return 0
	}
	share := float32(idleWriteShare)
	if 2*busyCount > len(stores) {
		share = pacedWriteShare
	}
	return float32(replicaCount*layout.indexBytes) / (share * float32(totalRate/knownCount) * float32(len(peakRates)))
}
