package registry

import (
	"time"
)

const (
	// LivenessTimeout is the time without a heartbeat after which a store counts as dead.
	LivenessTimeout  = 3 * time.Second
	livenessInterval = 200 * time.Millisecond
	// While most stores have been silent for LivenessTimeout/2, the likely cause is meta's process or link, and no store dies.
	// That lasts at most overloadDurationPerStore for each store, which is 30 s for 1,000 and nothing for up to 50.
	overloadDurationPerStore = 30 * time.Millisecond
)

func (registry *Registry) detectDeadStores(now time.Time) {
	registry.condition.Lock()
	defer registry.condition.Unlock()
	// The silence during a pause or an overload of this process says nothing about the stores.
	if now.Sub(registry.lastCheckTime) > LivenessTimeout/3 || registry.isOverloaded(now) {
		registry.observationStartTime = now
	}
	if registry.lastCheckTime = now; now.Sub(registry.observationStartTime) < LivenessTimeout {
		return
	}
	hasChanged := false
	for _, state := range registry.stores {
		if state.isAlive && now.Sub(state.lastContactTime) > LivenessTimeout {
			state.isAlive, hasChanged = false, true
			registry.logger.Warn("store is dead", "store", state.record.Name, "store_id", state.record.ID)
		}
	}
	if hasChanged {
		registry.publishAddresses()
	}
}

// isOverloaded requires condition.
func (registry *Registry) isOverloaded(now time.Time) bool {
	liveCount, lateCount := 0, 0
	maxSilence := time.Duration(len(registry.stores)) * overloadDurationPerStore
	for _, state := range registry.stores {
		if !state.isAlive {
			continue
		}
		liveCount++
		if silence := now.Sub(state.lastContactTime); silence > LivenessTimeout/2 && silence <= maxSilence {
			lateCount++
		}
	}
	return 2*lateCount > liveCount
}
