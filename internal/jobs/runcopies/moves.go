package runcopies

import (
	"slices"
	"time"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
)

const (
	// runMoveInterval lets the stores delete the moved copies and report their free space.
	runMoveInterval = 5 * time.Second
	// Copies leave a store whose usable space is below 1/lowSpaceDivisor of its reserve, as replicas do.
	lowSpaceDivisor = 4
)

// runMove replaces one copy of a run file.
type runMove struct{ sourceID, targetID uint64 }

func (repair *runRepair) isAnyJobPausedByFullDisk() (isPaused bool) {
	repair.Mirror.ReadState(func(state *queue.State) {
		isPaused = slices.ContainsFunc(state.ListJobs(), func(job *queue.Job) bool { return job.Record.IsPausedByFullDisk })
	})
	return isPaused
}

// planRunMoves returns by file name the moves that relieve nearly full stores. The space check assumes
// an even placement, but runs are placed at random. No move leaves its target with less space than its
// source had, so the moves end, and none gives up a zone.
func planRunMoves(records []runRecord, stores []*pb.StoreStatus, isHealthy map[uint64]bool) map[string]runMove {
	stores = slices.DeleteFunc(slices.Clone(stores), func(status *pb.StoreStatus) bool {
		return !isHealthy[status.Store.StoreId] || status.Statistics.GetCapacityBytes() == 0
	})
	usableBytes, moves := map[*pb.StoreStatus]uint64{}, map[string]runMove{}
	for _, status := range stores {
		usableBytes[status] = status.Statistics.GetUsableBytes()
	}
	for _, record := range records {
		for _, part := range record.parts {
			holders := slices.DeleteFunc(slices.Clone(stores), func(status *pb.StoreStatus) bool { return !slices.Contains(part.StoreIds, status.Store.StoreId) })
			if len(holders) != record.plan.GetRunCopyCount() {
				continue
			}
			if source, target := chooseRunMove(holders, stores, usableBytes, part.SizeBytes); target != nil {
				moves[part.FileName] = runMove{source.Store.StoreId, target.Store.StoreId}
				usableBytes[source] += part.SizeBytes
				usableBytes[target] -= part.SizeBytes
			}
		}
	}
	return moves
}

// chooseRunMove returns the pair with the greatest difference of usableBytes, or nil if none exceeds sizeBytes.
func chooseRunMove(holders, stores []*pb.StoreStatus, usableBytes map[*pb.StoreStatus]uint64, sizeBytes uint64) (source, target *pb.StoreStatus) {
	differenceBytes := sizeBytes
	for _, holder := range holders {
		if usableBytes[holder] >= pb.ComputeReserveBytes(holder.Statistics.CapacityBytes)/lowSpaceDivisor {
			continue
		}
		for _, candidate := range stores {
			isExcluded := slices.ContainsFunc(holders, func(other *pb.StoreStatus) bool {
				return other == candidate || other.Store.Zone == candidate.Store.Zone && other.Store.Zone != holder.Store.Zone
			})
			if !isExcluded && usableBytes[candidate] > usableBytes[holder]+differenceBytes {
				source, target, differenceBytes = holder, candidate, usableBytes[candidate]-usableBytes[holder]
			}
		}
	}
	return source, target
}
