package chaos

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"rangefill/internal/cluster/node"
	"rangefill/test/history"
)

const staleReadMessage = "a read missed an acknowledged write"

// packetFilterDelay is well below the timeout after which a leader without a quorum steps down.
const packetFilterDelay = 40 * time.Millisecond

// The deposed leader still grants timestamps, under a high-water mark that it can no longer extend.
func TestDeposedMetaLeaderCausesNoStaleRead(t *testing.T) {
	runDeposedLeaderCases(t, node.RoleMeta)
}

func TestDeposedRangeLeaderCausesNoStaleRead(t *testing.T) {
	runDeposedLeaderCases(t, node.RoleStore)
}

func runDeposedLeaderCases(t *testing.T, role node.Role) {
	requireFullRun(t)
	t.Parallel()
	for name, areFollowersReachable := range map[string]bool{"reachable_followers": true, "unreachable_followers": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// No lease expires, so only the confirmation of the leader prevents a stale read.
			cluster := startCluster(t, clusterOptions{rowCount: 12_000, rangeCount: 12, leaseTTL: time.Minute})
			for round := range 3 {
				leader := cluster.getControllers(role)[round]
				if role == node.RoleMeta {
					leader = cluster.waitForNode("a meta leader is elected", cluster.findMetaLeader)
				}
				cluster.readFromDeposedLeader(leader, areFollowersReachable, -1-round)
			}
			cluster.checkCluster(0)
		})
	}
}

// readFromDeposedLeader pauses leader and gateway-1 while gateway-2 writes value. Both then continue,
// unaware of the election, with queries that were sent after the write's acknowledgement.
func (cluster *testCluster) readFromDeposedLeader(leader *nodeController, areFollowersReachable bool, value int) {
	gateway := cluster.controllers["gateway-1"]
	queries := map[*history.Session]string{}
	var updates []string
	for rowID := 500; rowID < cluster.options.rowCount; rowID += cluster.options.rowCount / cluster.options.rangeCount {
		updates = append(updates, fmt.Sprintf("UPDATE shop.orders SET customer_id = %d WHERE id = %d", value, rowID))
		// The first query needs no timestamp, and the second scans at one.
		for _, condition := range []string{fmt.Sprint("= ", rowID), fmt.Sprintf("BETWEEN %d AND %d ORDER BY id LIMIT 1", rowID, rowID+5)} {
			queries[cluster.openSession(0, false)] = "SELECT customer_id FROM shop.orders WHERE id " + condition
		}
	}
	// A gateway asks no follower for 1 s after a failed confirmation.
	for startTime := time.Now(); time.Since(startTime) < 3*time.Second; cluster.sleep(pollInterval) {
		for session, query := range queries {
			cluster.executeAll(session, query)
		}
	}
	listOthers := func(roles ...node.Role) []*nodeController {
		return slices.DeleteFunc(cluster.getControllers(roles...), func(other *nodeController) bool { return other == leader || other == gateway })
	}
	heals := []func(){partitionNetwork([]*nodeController{leader}, listOthers())}
	if !areFollowersReachable {
		heals = append(heals, partitionNetwork([]*nodeController{gateway}, listOthers(leader.Role)))
	}
	// A node filters its etcd sockets in the background. Paused before that, it would find the new term in them when it continues.
	cluster.sleep(packetFilterDelay)
	resumeLeader, resumeGateway := leader.pause(), gateway.pause()
	cluster.executeAll(cluster.openSession(1, false), updates...)

	var readers sync.WaitGroup
	ctx := cluster.makeStepContext()
	for session, query := range queries {
		readers.Go(func() {
			lines, err := session.QueryLines(ctx, query)
			if assert.NoError(cluster.t, err, query) {
				assert.Equal(cluster.t, []string{fmt.Sprint(value)}, lines, "%s: %s", staleReadMessage, query)
			}
		})
	}
	cluster.sleep(4 * pollInterval)
	resumeLeader()
	resumeGateway()
	cluster.sleep(2 * time.Second)
	combineFunctions(heals)()
	readers.Wait()
	cluster.waitForAllNodes()
}
