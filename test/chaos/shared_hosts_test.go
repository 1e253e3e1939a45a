package chaos

import (
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/faults"
)

// listNodesOnHost returns the stores and workers that share the host of member.
func (cluster *testCluster) listNodesOnHost(member *nodeController) []*nodeController {
	getHost := func(controller *nodeController) string {
		host, _, _ := net.SplitHostPort(controller.Address)
		return host
	}
	return slices.DeleteFunc(cluster.getControllers(node.RoleStore, node.RoleWorker), func(other *nodeController) bool { return getHost(other) != getHost(member) })
}

// TestBuildSurvivesLossOfMachineWithStoreAndWorker cuts the power of a machine whose worker has committed runs,
// and whose store holds one copy of each. The machine stays down until the index is public.
func TestBuildSurvivesLossOfMachineWithStoreAndWorker(t *testing.T) {
	t.Parallel()
	for _, phase := range []string{"scan", "ingest"} {
		t.Run(phase, func(t *testing.T) {
			if phase != "scan" {
				requireFullRun(t)
			}
			t.Parallel()
			cluster := startCluster(t, clusterOptions{
				storeCount: 4, workerCount: 4, hostCount: 4, rangeCount: 100, workerFlags: []string{"--run-stripes=2", "--subtask-rows=4000", "--checkpoint-rows=2500", "--slots=1"},
			})
			cluster.startLoad()
			stopChurn := cluster.startChurn(5)
			waitForStop := cluster.armTrigger(faults.Trigger{Point: "worker." + phase + ".before_checkpoint", Action: faults.ActionPause, SkipCount: 2}, cluster.getControllers(node.RoleWorker)...)
			build := cluster.startBuild(customerIndex)
			machine := cluster.listNodesOnHost(waitForStop())
			require.Len(t, machine, 2)
			restart := cutPower(machine)
			for _, survivor := range cluster.getControllers(node.RoleWorker) {
				if !slices.Contains(machine, survivor) {
					survivor.setTriggers()
				}
			}
			status := build.waitForPublic()
			require.True(t, slices.ContainsFunc(status.Events, func(event queue.EventStatus) bool { return strings.Contains(event.Message, "grouped by the hosts") }))
			require.Positive(t, status.InterruptedClaimCount)
			require.Zero(t, status.RowsRescanned, "both copies of a run were on one machine")
			restart()
			stopChurn()
			cluster.checkCluster(1)
		})
	}
}
