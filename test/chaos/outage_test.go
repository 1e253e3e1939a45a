package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"rangefill/internal/cluster/node"
)

// maxOutage bounds the interval without a write to a range after the fault of one node.
const maxOutage = 5 * time.Second

// listSingleNodeFaults replaces the partitions of faultKinds, whose random sides may leave no quorum, by
// those of one node. It omits the faults of a whole role, and the crash points, which need a build or churn.
func listSingleNodeFaults() []faultKind {
	kinds := slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool {
		return slices.Contains([]string{"partition", "one_way_partition", "role_power_loss", "crash_at_point"}, kind.name)
	})
	for peersName, peerRoles := range map[string][]node.Role{"all": nil, "meta": metaRole, "stores": storeRole} {
		for direction, blockLinks := range map[string]func(targets, peers []*nodeController) func(){
			"symmetric": partitionNetwork,
			"outbound":  blockTraffic,
			"inbound":   func(targets, peers []*nodeController) func() { return blockTraffic(peers, targets) },
		} {
			kinds = append(kinds, faultKind{name: direction + "_partition_from_" + peersName, roles: allRoles, inject: func(cluster *testCluster, target *nodeController, _ *rand.Rand) func() {
				peers := slices.DeleteFunc(cluster.getControllers(peerRoles...), func(peer *nodeController) bool { return peer == target })
				return blockLinks([]*nodeController{target}, peers)
			}})
		}
	}
	return kinds
}

// TestWritesResumeDuringEachFault injects one fault into a store or the meta leader, and heals it only once
// every range has accepted a write. No range may be without a write for longer than maxOutage.
func TestWritesResumeDuringEachFault(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	const minFaultDuration = 12 * time.Second
	for _, kind := range listSingleNodeFaults() {
		for _, role := range []node.Role{node.RoleStore, node.RoleMeta} {
			if !slices.Contains(kind.roles, role) {
				continue
			}
			t.Run(kind.name+"/"+string(role), func(t *testing.T) {
				t.Parallel()
				cluster := startCluster(t, clusterOptions{storeCount: 4, leaseTTL: node.DefaultLeaseTTL})
				cluster.startBuild(customerIndex).waitForPublic()
				ctx, cancel := context.WithCancel(cluster.ctx)
				defer cancel()
				outages := make([]time.Duration, cluster.options.rangeCount)
				var writers sync.WaitGroup
				for index := range outages {
					writers.Go(func() {
						outages[index] = cluster.measureLongestOutage(ctx, node.RootUser, 2+index*cluster.options.rowCount/len(outages))
					})
				}
				var nonRootOutage time.Duration
				cluster.createApplicationUser()
				writers.Go(func() { nonRootOutage = cluster.measureLongestOutage(ctx, applicationUser, 3) })
				cluster.sleep(2 * time.Second)
				random := rand.New(rand.NewPCG(*firstSeed, 0))
				heal := kind.inject(cluster, cluster.drawTarget(scheduledFault{role: role, isLeaderPreferred: true, random: random}), random)
				cluster.sleep(minFaultDuration)
				cluster.markRows(-1)
				heal()
				cluster.waitForAllNodes()
				cluster.sleep(3 * time.Second)
				cancel()
				writers.Wait()
				t.Logf("fault=%s role=%s longest_outage_seconds=%.1f non_root_outage_seconds=%.1f", kind.name, role, slices.Max(outages).Seconds(), nonRootOutage.Seconds())
				assert.LessOrEqual(t, slices.Max(outages), maxOutage, "outage of user=%s", node.RootUser)
				assert.LessOrEqual(t, nonRootOutage, maxOutage, "outage of user=%s", applicationUser)
				cluster.checkCluster(1)
			})
		}
	}
}
