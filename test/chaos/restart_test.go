package chaos

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/test/history"
)

// failureGap separates two failures by enough for the survivors to record the first.
const failureGap = 5 * time.Second

// stopCleanly is kill with SIGTERM.
func (controller *nodeController) stopCleanly() (restart func()) {
	controller.processMutex.Lock()
	controller.isExitExpected = true
	restart = sync.OnceFunc(controller.processMutex.Unlock)
	context.AfterFunc(controller.cluster.ctx, restart)
	require.NoError(controller.cluster.t, controller.cluster.StopNode(controller.cluster.ctx, controller.Name))
	return restart
}

// clearSharedMemory does to a stopped store what a reboot does.
func (controller *nodeController) clearSharedMemory() {
	paths, _ := filepath.Glob("/dev/shm/rangefill-sync-*")
	for _, path := range paths {
		if contents, _ := os.ReadFile(path); bytes.HasSuffix(contents, []byte(controller.DataDirectory)) {
			require.NoError(controller.cluster.t, os.Remove(path))
		}
	}
}

// markedRows has one row in each of the default 20 ranges.
const markedRows = "id IN (1, 5001, 10001, 15001, 20001, 25001, 30001, 35001, 40001, 45001, 50001, 55001, 60001, 65001, 70001, 75001, 80001, 85001, 90001, 95001)"

func (cluster *testCluster) markRows(amount int) {
	cluster.executeIdempotent(fmt.Sprintf("UPDATE shop.orders SET amount_cents = %d WHERE %s", amount, markedRows))
}

// checkMarkedRows fails the test after a wrong answer, and returns an error if there is none before ctx ends.
func (cluster *testCluster) checkMarkedRows(ctx context.Context, amount int) error {
	return cluster.gateways.RunUntilSuccess(ctx, func(session *history.Session) error {
		amounts, err := session.QueryLines(ctx, "SELECT DISTINCT amount_cents FROM shop.orders WHERE "+markedRows)
		if err == nil {
			require.Equal(cluster.t, []string{fmt.Sprint(amount)}, amounts, "an acknowledged write is lost")
		}
		return err
	})
}

// Store 3 returns only after the build, so only a proof lets store 2 vote again.
func TestStoreServesAfterRestartBesideDeadPeer(t *testing.T) {
	t.Parallel()
	for name, injectFailures := range map[string]func(store *nodeController, killPeer func()) (restart func()){
		"SIGKILL": func(store *nodeController, killPeer func()) func() {
			killPeer()
			return store.kill(false)
		},
		"clean stop and reboot": func(store *nodeController, killPeer func()) func() {
			defer store.clearSharedMemory()
			defer killPeer()
			return store.stopCleanly()
		},
		"power loss after the death": func(store *nodeController, killPeer func()) func() {
			killPeer()
			time.Sleep(failureGap)
			return store.kill(true)
		},
		"power loss before the death": func(store *nodeController, killPeer func()) func() {
			defer killPeer()
			defer time.Sleep(failureGap)
			return store.kill(true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "SIGKILL" {
				requireFullRun(t)
			}
			t.Parallel()
			runRestartBesideDeadNodes(t, clusterOptions{}, []string{"store-3"}, injectFailures)
		})
	}
}

func TestStoreServesAfterRestartBesideDeadZone(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	runRestartBesideDeadNodes(t, clusterOptions{storeCount: 6, zoneCount: 3}, []string{"store-3", "store-6", "meta-3"}, func(store *nodeController, killZone func()) func() {
		killZone()
		time.Sleep(failureGap)
		return store.kill(false)
	})
}

// cutPowerOfSite leaves the machine of store-3 and meta-3 down until checkRows has written without it.
func (cluster *testCluster) cutPowerOfSite() (restartOthers, checkRows func()) {
	cluster.executeIdempotent("UPDATE shop.orders SET amount_cents = -7")
	var restarts []func()
	for _, name := range []string{"store-3", "meta-3", "store-1", "store-2", "meta-1", "meta-2"} {
		restarts = append(restarts, cluster.controllers[name].kill(true))
	}
	return combineFunctions(restarts[2:]), func() {
		cluster.executeIdempotent("UPDATE shop.orders SET amount_cents = -8 WHERE amount_cents = -7")
		combineFunctions(restarts[:2])()
		lines, err := cluster.openSession(0, false).QueryLines(cluster.ctx, "SELECT COUNT(*) FROM shop.orders WHERE amount_cents = -8")
		require.NoError(cluster.t, err)
		require.Equal(cluster.t, []string{"1000"}, lines)
		cluster.waitUntil("all replicas are equal", func(ctx context.Context) error { return cluster.makeCommand(ctx, "range", "check").Run() })
	}
}

func TestSecondDeviceProvesDisksAfterPowerFailureOfSite(t *testing.T) {
	t.Parallel()
	flags := []string{"--sync-record-dir=" + t.TempDir()}
	restartOthers, checkRows := startCluster(t, clusterOptions{rowCount: 1000, rangeCount: 2, metaFlags: flags, storeFlags: flags}).cutPowerOfSite()
	restartOthers()
	checkRows()
}

func TestConfirmedDisksServeAfterPowerFailureOfSite(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, clusterOptions{rowCount: 1000, rangeCount: 2})
	restartOthers, checkRows := cluster.cutPowerOfSite()
	confirmDisk := func(name string) string {
		output, _ := exec.Command(getBinaryPath(t), "cluster", "confirm-disk", "--data-dir", cluster.controllers[name].DataDirectory).CombinedOutput()
		return string(output)
	}
	for _, name := range []string{"meta-1", "meta-2", "store-1"} {
		require.Contains(t, confirmDisk(name), "is confirmed")
	}
	restartOthers()
	cluster.waitUntil("the status names the command", func(ctx context.Context) error {
		output, _ := cluster.makeCommand(ctx, "cluster", "status").CombinedOutput()
		return expectTrue(bytes.Contains(output, []byte("store-2 has restarted")) && bytes.Contains(output, []byte("confirm-disk")), "%s", output)
	})
	require.Contains(t, confirmDisk("store-2"), "stop its node first")
	restart := cluster.controllers["store-2"].stopCleanly()
	require.Contains(t, confirmDisk("store-2"), "is confirmed")
	restart()
	checkRows()
}

func runRestartBesideDeadNodes(t *testing.T, options clusterOptions, deadNames []string, injectFailures func(store *nodeController, killNodes func()) (restart func())) {
	options.workerFlags = []string{"--checkpoint-rows=2000"}
	cluster := startCluster(t, options)
	cluster.startLoad()
	cluster.setRowLimit(20_000)
	build := cluster.startBuild(customerIndex)
	build.waitForRows("scan", 10_000)
	var restarts []func()
	injectFailures(cluster.controllers["store-2"], func() {
		for _, name := range deadNames {
			restarts = append(restarts, cluster.controllers[name].kill(false))
		}
	})()
	restartTime := time.Now()
	cluster.executeIdempotent("SELECT COUNT(*) FROM shop.orders WHERE " + markedRows + " FOR UPDATE")
	t.Logf("all ranges served %s after the restart", time.Since(restartTime).Round(10*time.Millisecond))
	build.waitForPublic()
	combineFunctions(restarts)()
	cluster.checkCluster(1)
}

func copyDirectory(t *testing.T, source, destination string) {
	require.NoError(t, os.RemoveAll(destination))
	output, err := exec.Command("cp", "-a", source, destination).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// Stores 1 and 2 acknowledge a write. Store 2 then loses it and meets store 3, which never had it.
func TestRestartWithoutProofWaitsForPeer(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	const metaRestoreName = "meta restored with the store"
	// restoreFiles replaces part of the data directory by a copy from just before the write.
	restoreFiles := func(path string, isCleanStop, isRebooted bool) func(*nodeController, func()) func() {
		return func(store *nodeController, writeRows func()) (restart func()) {
			copyPath := store.copyDisk()
			if writeRows(); isCleanStop {
				restart = store.stopCleanly()
			} else {
				restart = store.kill(false)
			}
			if isRebooted {
				store.clearSharedMemory()
			}
			copyDirectory(store.cluster.t, filepath.Join(copyPath, path), filepath.Join(store.DataDirectory, path))
			return restart
		}
	}
	for name, forgetWrite := range map[string]func(store *nodeController, writeRows func()) (restart func()){
		"recent copy":                restoreFiles("", false, false),
		"recent copy and reboot":     restoreFiles("", false, true),
		"old log after SIGKILL":      restoreFiles("store/journal", false, false),
		"old log after a clean stop": restoreFiles("store/journal", true, true),
		metaRestoreName:              restoreWithMeta,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, clusterOptions{})
			stores := cluster.getControllers(node.RoleStore)
			restartThird := stores[2].kill(false)
			cluster.markRows(-1)
			var restartFirst func()
			restartSecond := forgetWrite(stores[1], func() {
				cluster.markRows(-2)
				restartFirst = stores[0].kill(false)
			})
			restartSecond()
			restartThird()
			ctx, cancel := context.WithTimeout(cluster.ctx, 15*time.Second)
			defer cancel()
			t.Logf("without store-1: error=%v", cluster.checkMarkedRows(ctx, -2))
			if restartFirst(); name == metaRestoreName {
				cluster.waitUntil("the operator has accepted the old meta", func(ctx context.Context) error {
					return cluster.makeCommand(ctx, "cluster", "accept-old-meta").Run()
				})
			}
			require.NoError(t, cluster.checkMarkedRows(cluster.makeStepContext(), -2))
		})
	}
}

// restoreWithMeta restores the store and all meta nodes from a backup that follows a clean stop.
func restoreWithMeta(store *nodeController, writeRows func()) (restart func()) {
	cluster := store.cluster
	stopAndCopy := func(sourceSuffix, destinationSuffix string) (restart func()) {
		var restarts []func()
		for _, member := range append([]*nodeController{store}, cluster.getControllers(node.RoleMeta)...) {
			restarts = append(restarts, member.stopCleanly())
			copyDirectory(cluster.t, member.DataDirectory+sourceSuffix, member.DataDirectory+destinationSuffix)
		}
		return combineFunctions(restarts)
	}
	stopAndCopy("", ".backup")()
	writeRows()
	defer store.clearSharedMemory()
	return stopAndCopy(".backup", "")
}
