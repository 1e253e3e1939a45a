package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyOutageOfWholeZoneDefersRepair(t *testing.T) {
	const lostTimeout = time.Minute
	for name, test := range map[string]struct {
		storeCount      int
		deadIndexes     []int
		expectedTimeout time.Duration
	}{
		"whole zone":          {6, []int{0, 3}, zoneLostTimeoutFactor * lostTimeout},
		"part of a zone":      {9, []int{0, 3}, lostTimeout},
		"zone with one store": {4, []int{1}, lostTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			stores, outages := newModel(test.storeCount, 3).stores, zoneOutages{}
			for _, index := range test.deadIndexes {
				stores[index].IsAlive = false
			}
			first := stores[test.deadIndexes[0]]
			outages.recordOutages(stores, time.Hour)
			require.Equal(t, test.expectedTimeout, outages.getLostTimeout(first.Zone, lostTimeout, time.Hour))
			first.IsAlive = true
			outages.recordOutages(stores, time.Hour+time.Second)
			require.Equal(t, test.expectedTimeout, outages.getLostTimeout(first.Zone, lostTimeout, time.Hour+time.Second))
			require.Equal(t, lostTimeout, outages.getLostTimeout(first.Zone, lostTimeout, time.Hour+lostTimeout))
		})
	}
}
