package dataservice

import (
	"context"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/mvcc"
)

const (
	// Pebble is compacted once the tables of delta exceed maxSpaceAmplification times its live bytes, plus
	// toleratedDeadBytes. Such a compaction writes less than it frees.
	maxSpaceAmplification = 2
	toleratedDeadBytes    = 2 << 20
	maxReclaimDelayRounds = 64
)

// spaceReclaimer removes dead delta from the disk. Pebble compacts only in response to writes, so the
// last deletions of a collection or of a dropped table would otherwise stay in its memtable.
type spaceReclaimer struct {
	*Service
	// Locks and open views keep bytes that no statistic counts. After a compaction that freed too little,
	// delayRoundCount doubles.
	delayRoundCount, waitedRoundCount int
	previousLiveBytes                 uint64
}

func (reclaimer *spaceReclaimer) reclaimSpace(ctx context.Context) error {
	// The compaction that would remove a dropped table or a moved replica also rewrites its live neighbours, which may not fit.
	if reclaimer.checkDiskSpace(0) != nil {
		if err := reclaimer.ranges.ExciseDroppedKeyspaces(ctx); err != nil {
			return err
		}
	}
	var liveBytes uint64
	reclaimer.ranges.VisitStates(func(state *pb.RangeState, _ bool) { liveBytes += state.DeltaStatistics.GetSizeBytes() })
	isShrinking := liveBytes < reclaimer.previousLiveBytes
	reclaimer.previousLiveBytes = liveBytes
	span := mvcc.GetDeltaSpan()
	usedBytes, err := reclaimer.config.DB.EstimateDiskUsage(span.Start, span.End)
	if err != nil || usedBytes <= maxSpaceAmplification*liveBytes+toleratedDeadBytes {
		reclaimer.delayRoundCount, reclaimer.waitedRoundCount = 0, 0
		return err
	}
	// While delta shrinks, a compaction would rewrite bytes that are about to be deleted.
	if reclaimer.waitedRoundCount++; reclaimer.waitedRoundCount <= reclaimer.delayRoundCount || isShrinking && reclaimer.waitedRoundCount <= maxReclaimDelayRounds {
		return nil
	}
	reclaimer.delayRoundCount, reclaimer.waitedRoundCount = min(2*reclaimer.delayRoundCount+1, maxReclaimDelayRounds), 0
	// The keys before delta are those of the Raft logs, whose truncated entries held the same rows.
	return reclaimer.useReserve(func() error { return reclaimer.config.DB.Compact(ctx, []byte{0}, span.End, false) })
}

// useReserve runs a compaction that frees more space than it takes.
func (service *Service) useReserve(compact func() error) error {
	service.reclamationCount.Add(1)
	defer service.reclamationCount.Add(-1)
	return compact()
}

// IsReclaimingSpace reports whether a compaction is running that may use the disk's reserve.
func (service *Service) IsReclaimingSpace() bool {
	return service.reclamationCount.Load() > 0
}
