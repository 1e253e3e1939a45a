package scheduler

import (
	"time"

	"rangefill/internal/meta/registry"
)

// zoneLostTimeoutFactor defers the repair after a zone's outage. Its disks usually return, and repairing a third
// of all replicas would fill the other zones' disks by half again while they carry all traffic.
const zoneLostTimeoutFactor = 12

// zoneOutages maps a zone to the last uptime at which all its stores were dead.
type zoneOutages map[string]time.Duration

// recordOutages ignores a zone with one store, whose failure is no different from a machine's.
func (outages zoneOutages) recordOutages(stores []registry.Store, uptime time.Duration) {
	deadCounts, liveZones := map[string]int{}, map[string]bool{}
	for _, store := range stores {
		if store.IsAlive {
			liveZones[store.Zone] = true
		} else if !store.IsLost {
			deadCounts[store.Zone]++
		}
	}
	for zone, deadCount := range deadCounts {
		if deadCount > 1 && !liveZones[zone] && len(liveZones) > 1 {
			outages[zone] = uptime
		}
	}
}

// getLostTimeout leaves the stores of a returning zone storeLostTimeout to follow the first one.
func (outages zoneOutages) getLostTimeout(zone string, storeLostTimeout, uptime time.Duration) time.Duration {
	if outageUptime, hasHadOutage := outages[zone]; hasHadOutage && uptime-outageUptime < storeLostTimeout {
		return max(storeLostTimeout, zoneLostTimeoutFactor*storeLostTimeout) // The product may overflow.
	}
	return storeLostTimeout
}
