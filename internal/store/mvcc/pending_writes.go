package mvcc

import (
	"math"
	"slices"

	"rangefill/internal/rpc/pb"
)

// assumeOutcomes returns a view in which no lock blocks a read at timestamp. The read sets *hasPendingWrite if it passes a lock of unknown outcome.
func (view View) assumeOutcomes(mode pb.PendingWrites, timestamp uint64, laterTransactions []uint64, hasPendingWrite *bool) View {
	findKnownCommit := view.FindCommit
	view.FindCommit = func(key []byte, startTimestamp uint64) uint64 {
		if slices.Contains(laterTransactions, startTimestamp) {
			return 0
		}
		if findKnownCommit != nil {
			if commitTimestamp := findKnownCommit(key, startTimestamp); commitTimestamp != 0 {
				return commitTimestamp
			}
		}
		if *hasPendingWrite = true; mode == pb.PendingWrites_PENDING_WRITES_INCLUDE {
			return timestamp
		}
		return math.MaxUint64
	}
	return view
}
