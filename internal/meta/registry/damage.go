package registry

import (
	"time"

	"rangefill/internal/platform/concurrency"
)

// damageRetirementInterval exceeds the time until CheckRedundancy no longer counts a retired store.
const damageRetirementInterval = time.Minute

// damageRetirement is the latest permission for a damaged disk to retire.
type damageRetirement struct {
	storeID uint64
	time    time.Time
}

// admitDamageRetirement reports whether a store with a damaged database may retire. Two stores
// that ask together are each redundant beside the other, so only the first may.
func (registry *Registry) admitDamageRetirement(storeID uint64) bool {
	if registry.config.CheckRedundancy(storeID) != nil {
		return false
	}
	registry.condition.Lock()
	defer registry.condition.Unlock()
	runtime, last := registry.config.Runtime, registry.damageRetirement
	if last.storeID != 0 && last.storeID != storeID && concurrency.GetElapsedTime(runtime, last.time) < damageRetirementInterval {
		return false
	}
	registry.damageRetirement = damageRetirement{storeID, concurrency.GetMonotonicTime(runtime)}
	return true
}
