//go:build faultinject

package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/faults"
)

// TestSimulationFailsWithoutSafeguard shows that each safeguard is needed: a scenario that passes in
// TestSimulationScenarios violates a guarantee without it.
func TestSimulationFailsWithoutSafeguard(t *testing.T) {
	for safeguard, adjust := range map[faults.Safeguard]func(config *Config){
		faults.EpochCheck:            addChurn,
		faults.Fence:                 addZombies,
		faults.ConditionalCheckpoint: addWorkerFaults,
		faults.SpanReplacement:       addZombies,
		faults.Seal:                  addGarbageCollection,
		faults.GarbageCollectionHold: addGarbageCollection,
		faults.SchemaLeaseWait:       addStalledTransactions,
		faults.ReadTracking:          addLateOnePhaseCommits,
		faults.ActivationTimestamp:   addStalledTransactions,
	} {
		t.Run(string(safeguard), func(t *testing.T) {
			defer faults.DisableSafeguard(safeguard)()
			_, failedSeed, violation := runSeeds(1, 500, adjust)
			require.Error(t, violation)
			require.Regexp(t, `G[1-5]: `, violation.Error())
			t.Logf("seed=%d: %v", failedSeed, violation)
		})
	}
}
