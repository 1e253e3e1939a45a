package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/faults"
	"rangefill/test/history"
)

func TestPublicIndexSurvivesPowerLossAndDestroyedStore(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, clusterOptions{rowCount: 300_000, storeCount: 4})
	cluster.startLoad()
	build := cluster.startBuild(customerIndex)
	select {
	case <-build.answered:
	case <-cluster.makeStepContext().Done():
		t.Fatal("no progress: CREATE INDEX did not return")
	}
	restart := cutPower(cluster.getControllers())
	require.NoError(t, build.statementErr)
	cluster.controllers["store-1"].replaceDisk("")
	restart()
	defer cluster.checkNoSegmentWasDamaged()
	cluster.checkCluster(1)
}

const damagedSegmentMessage = "a store lost segment data"

// checkNoSegmentWasDamaged reads the store logs, because a repair from a peer hides a lost file from
// clients, and a read of a file that no replica has ends in a timeout that does not name it.
func (cluster *testCluster) checkNoSegmentWasDamaged() {
	for _, store := range cluster.getControllers(node.RoleStore) {
		contents, err := os.ReadFile(store.LogPath)
		require.NoError(cluster.t, err)
		if line := regexp.MustCompile(`.*a damaged (replica|segment).*`).Find(contents); line != nil {
			cluster.t.Errorf("%s: %s", damagedSegmentMessage, line)
		}
	}
}

func TestBuildSurvivesPowerLossInEachPhase(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{rowCount: 600_000, workerFlags: []string{"--checkpoint-rows=30000"}})
	cluster.startLoad()
	cluster.setRowLimit(150_000)
	build := cluster.startBuild(customerIndex)
	for _, phase := range []string{"scan", "ingest"} {
		before := build.waitForRows(phase, 200_000)
		cutPower(cluster.getControllers())()
		requireCheckpointsKept(t, before, build.getStatus())
	}
	build.waitForPublic()
	cluster.checkCluster(1)
}

func requireCheckpointsKept(t *testing.T, before, after *queue.JobStatus) {
	t.Helper()
	require.GreaterOrEqual(t, after.RowsScanned, before.RowsScanned)
	require.GreaterOrEqual(t, after.RowsIngested, before.RowsIngested)
}

// In each role, a write is acknowledged by nodes 1 and 2 only. Then node 1 loses it with its disk
// and meets node 3, which never had it. The two must not answer without node 2.
func TestOldOrEmptyDiskDoesNotFormQuorum(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	for _, role := range []node.Role{node.RoleStore, node.RoleMeta} {
		for _, disk := range []string{"old", "empty"} {
			t.Run(string(role)+"/"+disk, func(t *testing.T) {
				t.Parallel()
				runDiskLoss(t, role, disk == "old")
			})
		}
	}
}

func runDiskLoss(t *testing.T, role node.Role, isOldDisk bool) {
	cluster := startCluster(t, clusterOptions{})
	members := cluster.getControllers(role)
	var copyPath string
	if isOldDisk {
		copyPath = members[0].copyDisk()
	}
	restartThird := members[2].kill(false)
	cluster.executeIdempotent("UPDATE shop.orders SET amount_cents = -5 WHERE id = 1")
	cluster.setRowLimit(12345)
	restartFirstTwo := []func(){members[0].kill(false), members[1].kill(false)}
	members[0].replaceDisk(copyPath)
	restartFirstTwo[0]()
	restartThird()

	readValues := func(ctx context.Context) (values string, err error) {
		err = cluster.gateways.RunUntilSuccess(ctx, func(session *history.Session) error {
			lines, err := session.QueryLines(ctx, "SELECT amount_cents FROM shop.orders WHERE id = 1")
			if err != nil {
				return err
			}
			rowLimit, err := cluster.client.Jobs.GetRowLimit(ctx)
			values = fmt.Sprint(lines, rowLimit)
			return err
		})
		return values, err
	}
	const expectedValues = "[-5] 12345"
	ctx, cancel := context.WithTimeout(cluster.ctx, 15*time.Second)
	defer cancel()
	if values, err := readValues(ctx); err == nil {
		require.Equal(t, expectedValues, values, "an acknowledged write is lost")
	}
	restartFirstTwo[1]()
	values, err := readValues(cluster.makeStepContext())
	require.NoError(t, err)
	require.Equal(t, expectedValues, values, "an acknowledged write is lost")
	cluster.setRowLimit(0)
	cluster.startBuild(customerIndex).waitForPublic()
	cluster.checkCluster(1)
}

func TestLostRunsAreRecomputed(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{workerFlags: []string{"--checkpoint-rows=2000"}})
	cluster.startLoad()
	cluster.setRowLimit(30_000)
	build := cluster.startBuild(customerIndex)
	build.waitForRows("ingest", 20_000)
	build.controlJob("pause")
	// Ranges are repaired between the two losses. Runs are not, since there is no owner.
	restartWorkers := cutPower(cluster.getControllers(node.RoleWorker))
	for _, store := range cluster.getControllers(node.RoleStore)[:2] {
		restart := store.kill(false)
		store.replaceDisk("")
		restart()
		cluster.waitUntil(store.Name+" is ready", func(ctx context.Context) error {
			return expectTrue(cluster.GetHealth(ctx, store.Node).IsReady, "log: %s", store.ReadLogTail(5))
		})
		cluster.waitForFullReplication()
	}
	restartWorkers()
	build.controlJob("resume")
	require.Positive(t, build.waitForPublic().RowsRescanned)
	cluster.checkCluster(1)
}

func TestBuildOutlastsStoreOutage(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{workerFlags: []string{"--checkpoint-rows=2000"}})
	cluster.setRowLimit(30_000)
	build := cluster.startBuild(customerIndex)
	for _, phase := range []string{"scan", "ingest"} {
		build.waitForRows(phase, 20_000)
		restart := cutPower(cluster.getControllers(node.RoleStore))
		cluster.sleep(15 * defaultLeaseTTL)
		require.False(t, isFinished(build.getStatus()))
		restart()
	}
	build.waitForPublic()
	cluster.checkCluster(1)
}

func TestFullDiskPausesBuild(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{workerFlags: []string{"--checkpoint-rows=2000"}})
	cluster.setRowLimit(30_000)
	fillDisks := func() (heal func()) {
		return addFaultToAll(cluster.getControllers(node.RoleStore), func(state *faults.State) {
			state.Disk.IsSpaceLimited, state.Disk.AvailableBytes = true, 32<<20
		})
	}
	build := cluster.startBuild(customerIndex)
	for _, phase := range []string{"scan", "ingest"} {
		build.waitForRows(phase, 10_000)
		heal := fillDisks()
		build.waitForState("paused")
		heal()
	}
	build.waitForPublic()

	cancelled := cluster.startBuild(uniqueIndex)
	cancelled.waitForRows("ingest", 10_000)
	heal := fillDisks()
	cancelled.waitForState("paused")
	cancelled.controlJob("cancel")
	cancelled.waitForRollback(history.InterruptedErrorNumber)
	heal()
	cluster.checkCluster(1)
}

func TestBuildAvoidsHungDisk(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{storeCount: 4, workerFlags: []string{"--checkpoint-rows=2000"}})
	cluster.startLoad()
	cluster.setRowLimit(30_000)
	build := cluster.startBuild(customerIndex)
	build.waitForRows("scan", 20_000)
	heal := cluster.controllers["store-1"].addFault(func(state *faults.State) { state.Disk.IsHung = true })
	build.waitForPublic()
	heal()
	cluster.checkCluster(1)
}

func TestClockJumpsDoNotAffectContents(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{workerFlags: []string{"--checkpoint-rows=2000"}})
	cluster.startLoad()
	cluster.setRowLimit(20_000)
	build := cluster.startBuild(customerIndex)
	random := rand.New(rand.NewPCG(1, 0))
	for range 10 {
		var heals []func()
		for _, controller := range cluster.getControllers() {
			offset := drawDuration(random, -24*time.Hour, 24*time.Hour)
			heals = append(heals, controller.addFault(func(state *faults.State) { state.ClockOffset = offset }))
		}
		cluster.sleep(time.Second)
		combineFunctions(heals)()
	}
	build.waitForPublic()
	cluster.checkCluster(1)
}

// TestWritesResumeAfterNodeDeath measures, with one writer per range, the longest time without an
// acknowledged write. The dead node stays down.
func TestWritesResumeAfterNodeDeath(t *testing.T) {
	requireFullRun(t)
	const rowCount, rangeCount = 100_000, 50
	cluster := startCluster(t, clusterOptions{storeCount: 5, rowCount: rowCount, rangeCount: rangeCount, leaseTTL: node.DefaultLeaseTTL})
	cluster.startBuild(customerIndex).waitForPublic()
	for _, name := range []string{"store killed", "meta leader killed", "store stopped", "meta leader stopped"} {
		target := cluster.controllers["store-1"]
		if name[0] == 'm' {
			target = cluster.waitForNode("meta has a leader", cluster.findMetaLeader)
		}
		ctx, cancel := context.WithTimeout(cluster.ctx, 3*maxOutage)
		outages := make([]time.Duration, rangeCount)
		var writers sync.WaitGroup
		for position := range outages {
			writers.Go(func() {
				outages[position] = cluster.measureLongestOutage(ctx, node.RootUser, 1+position*rowCount/rangeCount)
			})
		}
		cluster.sleep(2 * time.Second)
		var heal func()
		if strings.HasSuffix(name, "killed") {
			heal = target.kill(false)
		} else {
			heal = target.pause()
		}
		writers.Wait()
		cancel()
		heal()
		t.Logf("%s: longest outage %s", name, slices.Max(outages))
		if slices.Max(outages) > maxOutage {
			t.Errorf("%s: writes resumed after %s, expected at most %s", name, slices.Max(outages), maxOutage)
		}
		cluster.checkCluster(1)
	}
}

func (cluster *testCluster) measureLongestOutage(ctx context.Context, user string, rowID int) (longest time.Duration) {
	lastSuccess, gateways := time.Now(), cluster.gateways
	gateways.User = user
	_ = gateways.RunUntilSuccess(ctx, func(session *history.Session) error {
		for {
			if _, err := session.Execute(ctx, "UPDATE shop.orders SET customer_id = customer_id + 1 WHERE id = ?", rowID); err != nil {
				return err
			}
			longest, lastSuccess = max(longest, time.Since(lastSuccess)), time.Now()
			cluster.sleep(100 * time.Millisecond)
		}
	})
	return max(longest, time.Since(lastSuccess))
}
