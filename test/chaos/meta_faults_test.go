package chaos

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/faults"
)

const databaseLockedPoint = "meta.database_locked"

var metaRole = []node.Role{node.RoleMeta}

// partialFaultKinds leave their target alive for its peers, so no election removes it.
var partialFaultKinds = []faultKind{
	{name: "cut_from_gateways", roles: []node.Role{node.RoleMeta, node.RoleStore}, inject: func(cluster *testCluster, target *nodeController, _ *rand.Rand) func() {
		return partitionNetwork([]*nodeController{target}, cluster.getControllers(node.RoleGateway))
	}},
	{name: "cut_from_workers", roles: []node.Role{node.RoleMeta, node.RoleStore}, inject: func(cluster *testCluster, target *nodeController, _ *rand.Rand) func() {
		return partitionNetwork([]*nodeController{target}, cluster.getControllers(node.RoleWorker))
	}},
	// etcd's files bypass the injected file system, so the kernel fails the writes.
	{name: "full_meta_disk", roles: metaRole, inject: func(_ *testCluster, target *nodeController, _ *rand.Rand) func() {
		target.limitFileSize(0)
		return func() { target.limitFileSize(unix.RLIM_INFINITY) }
	}},
	{name: "hung_meta_database", roles: metaRole, inject: func(_ *testCluster, target *nodeController, _ *rand.Rand) func() {
		_ = target.sendTriggers([]faults.Trigger{{Point: databaseLockedPoint, Action: faults.ActionPause}})
		return target.clearTriggers
	}},
	{name: "slow_meta_database", roles: metaRole, inject: func(_ *testCluster, target *nodeController, _ *rand.Rand) func() {
		_ = target.sendTriggers([]faults.Trigger{makeSleepTrigger(databaseLockedPoint, 400*time.Millisecond)})
		return target.clearTriggers
	}},
}

// limitFileSize applies to the current process, if there is one.
func (controller *nodeController) limitFileSize(maxBytes uint64) {
	if pid := controller.cluster.GetPID(controller.Name); pid != 0 {
		if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: maxBytes, Max: unix.RLIM_INFINITY}, nil); err != nil && !errors.Is(err, unix.ESRCH) {
			controller.cluster.t.Errorf("limit the file size of %s: %v", controller.Name, err)
		}
	}
}

// clearTriggers waits for a node that another fault keeps down.
func (controller *nodeController) clearTriggers() {
	for isRunning := true; isRunning && controller.sendTriggers(nil) != nil; {
		isRunning = controller.cluster.sleep(pollInterval)
	}
}

// The fault hits the meta leader or a store, and lasts until the build and the writes have finished.
func TestClusterWorksDuringPartialFault(t *testing.T) {
	t.Parallel()
	for _, kind := range partialFaultKinds {
		for _, role := range kind.roles {
			t.Run(fmt.Sprint(kind.name, "/", role), func(t *testing.T) {
				if kind.name != "full_meta_disk" && (kind.name != "cut_from_gateways" || role != node.RoleStore) {
					requireFullRun(t)
				}
				t.Parallel()
				runPartialFault(t, kind, role)
			})
		}
	}
}

func runPartialFault(t *testing.T, kind faultKind, role node.Role) {
	cluster := startCluster(t, clusterOptions{leaseTTL: node.DefaultLeaseTTL, workerFlags: []string{"--checkpoint-rows=2000"}})
	cluster.startLoad()
	cluster.setRowLimit(20_000)
	build := cluster.startBuild(customerIndex)
	build.waitForRows("scan", 10_000)
	target := cluster.drawTarget(scheduledFault{role: role, isLeaderPreferred: true, random: rand.New(rand.NewPCG(1, 1))})
	pid, startTime := cluster.GetPID(target.Name), time.Now()
	heal := kind.inject(cluster, target, nil)
	var slowestRound time.Duration
	for time.Since(startTime) < 6*time.Second {
		roundStartTime := time.Now()
		// One statement per range. They lock rows and change none, so the recorded history stays complete.
		for rowID := 2500; rowID < cluster.options.rowCount; rowID += cluster.options.rowCount / cluster.options.rangeCount {
			cluster.executeIdempotent(fmt.Sprintf("SELECT id FROM shop.orders WHERE id = %d FOR UPDATE", rowID))
		}
		cluster.setRowLimit(20_000)
		slowestRound = max(slowestRound, time.Since(roundStartTime))
	}
	t.Logf("slowest_round_seconds=%.2f", slowestRound.Seconds())
	cluster.setRowLimit(0)
	build.waitForPublic()
	heal()
	cluster.waitForAllNodes()
	require.Equal(t, pid, cluster.GetPID(target.Name), "the node needed a restart")
	cluster.checkCluster(1)
}
