package pb

import "slices"

// IsPacing reports whether the store limits builds for the sake of foreground latency.
func (statistics *StoreStatistics) IsPacing() bool {
	return statistics.GetBuildShare() > 0 && statistics.GetBuildShare() < 1
}

// GetMedianBuildShare returns the median share of the live stores that are pacing, or 0, and their number.
func GetMedianBuildShare(stores []*StoreStatus) (share float64, pacingStoreCount int) {
	var shares []float64
	for _, status := range stores {
		if status.Store.IsAlive && status.Statistics.IsPacing() {
			shares = append(shares, status.Statistics.BuildShare)
		}
	}
	if len(shares) == 0 {
		return 0, 0
	}
	slices.Sort(shares)
	return shares[(len(shares)-1)/2], len(shares)
}
