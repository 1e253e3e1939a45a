package registry

import (
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// damageRetirementInterval exceeds the time until CheckScrubbedRedundancy no longer counts a retired store.
const damageRetirementInterval = time.Minute

const pendingScrubRefusal = "the database is damaged; the store joins as a new one once its peers have verified their files, and serves earlier if a range needs it"

// damageRetirement is the latest permission for a damaged disk to retire.
type damageRetirement struct {
	storeID uint64
	time    time.Time
	// scrubRequestTime is the latest firstDamageReportTime of any store.
	scrubRequestTime time.Time
}

// admitDamageRetirement reports whether a store with a damaged database may retire. Two stores
// that ask together are each redundant beside the other, so only the first may. The store may hold the only
// intact copy of other data, so a peer counts only if it was scrubbed after the store's first request.
func (registry *Registry) admitDamageRetirement(storeID uint64) bool {
	if registry.config.CheckScrubbedRedundancy(storeID, registry.recordDamageReport(storeID)) != nil {
		return false
	}
	registry.condition.Lock()
	defer registry.condition.Unlock()
	runtime, last := registry.config.Runtime, registry.damageRetirement
	if last.storeID != 0 && last.storeID != storeID && concurrency.GetElapsedTime(runtime, last.time) < damageRetirementInterval {
		return false
	}
	registry.damageRetirement = damageRetirement{storeID, concurrency.GetMonotonicTime(runtime), last.scrubRequestTime}
	return true
}

// recordDamageReport returns the time of the first report of the store's current damage to this leader.
func (registry *Registry) recordDamageReport(storeID uint64) time.Time {
	registry.condition.Lock()
	defer registry.condition.Unlock()
	now, state := concurrency.GetMonotonicTime(registry.config.Runtime), registry.stores[storeID]
	if state == nil {
		return now
	}
	if state.firstDamageReportTime.IsZero() {
		state.firstDamageReportTime, registry.damageRetirement.scrubRequestTime = now, now
	}
	return state.firstDamageReportTime
}

// getMaxScrubAgeMilliseconds returns the value of HeartbeatResponse.max_scrub_age_milliseconds. It requires condition.
func (registry *Registry) getMaxScrubAgeMilliseconds(statistics *pb.StoreStatistics) uint64 {
	requestTime := registry.damageRetirement.scrubRequestTime
	if requestTime.IsZero() {
		return 0
	}
	now := concurrency.GetMonotonicTime(registry.config.Runtime)
	if (Store{LastContactTime: now, Statistics: statistics}).IsScrubbedSince(requestTime) {
		return 0
	}
	return uint64(now.Sub(requestTime).Milliseconds())
}

// IsScrubbedSince reports whether the store has read all its files since minScrubTime.
func (store Store) IsScrubbedSince(minScrubTime time.Time) bool {
	age := time.Duration(store.Statistics.GetScrubAgeMilliseconds()) * time.Millisecond
	return age > 0 && store.LastContactTime.Add(-age).After(minScrubTime)
}
