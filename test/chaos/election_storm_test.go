package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/faults"
)

// A busy test machine can cause a few real failovers. A storm replaces every leader again and again.
func TestSlowLinksAndHostPausesCauseNoElectionStorm(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	for _, roundTrip := range []time.Duration{50 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, clusterOptions{storeCount: 4, leaseTTL: node.DefaultLeaseTTL})
			cluster.startBuild(customerIndex).waitForPublic()
			cluster.startLoad()
			countElections := func() (rangeCount, metaCount int) {
				return cluster.sumMetric(node.RoleStore, "rangefill_raft_elections_won_total", ""),
					cluster.sumMetric(node.RoleMeta, "etcd_server_leader_changes_seen_total", "") / len(cluster.GetNodes(node.RoleMeta))
			}
			cluster.sleep(3 * time.Second)
			initialRangeCount, initialMetaCount := countElections()
			heal := addFaultToAll(cluster.getControllers(), func(state *faults.State) {
				for _, member := range cluster.GetNodes() {
					state.Links[member.Address] = faults.Link{SendDelay: roundTrip}
				}
			})
			for range 10 {
				cluster.sleep(2 * time.Second)
				var resumes []func()
				for _, controller := range cluster.getControllers() {
					resumes = append(resumes, controller.pause())
				}
				cluster.sleep(700 * time.Millisecond)
				for _, resume := range resumes {
					resume()
				}
			}
			heal()
			rangeCount, metaCount := countElections()
			t.Logf("round_trip=%s range_elections=%d meta_elections=%d", roundTrip, rangeCount-initialRangeCount, metaCount-initialMetaCount)
			assert.LessOrEqual(t, rangeCount-initialRangeCount, cluster.options.rangeCount)
			assert.LessOrEqual(t, metaCount-initialMetaCount, 3)
			cluster.checkCluster(1)
		})
	}
}
