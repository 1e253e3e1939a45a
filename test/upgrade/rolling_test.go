package upgrade

import (
	"bufio"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/test/history"
)

const (
	maxStallDuration    = time.Second
	shutdownErrorNumber = 1053
)

var isFull = flag.Bool("full", false, "use a larger table, repeat the downgrade and limit the stalls, which needs an idle machine")

// recordedUpgrade replaces the binaries of a cluster during a recording.
type recordedUpgrade struct {
	current      versionedCluster
	client       *history.Cluster
	monitor      *history.AvailabilityMonitor
	restartTimes map[string]time.Time
	recorder     *history.Recorder
	// gatewayRestarts has an interval around each restart of a gateway.
	gatewayRestarts []history.Interval
}

// replaceBinary runs `cluster upgrade` for zone, or for all nodes if that is empty.
func (upgrade *recordedUpgrade) replaceBinary(t *testing.T, target versionedCluster, zone string, expectedNewNodeCount int) {
	command := upgrade.current.makeCommand(t, "cluster upgrade --zone="+zone)
	command.Args, command.Stderr = append(command.Args, "--binary", target.binaryPath), os.Stderr
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	startTime := upgrade.recorder.GetElapsedTime()
	require.NoError(t, command.Start())
	// A line may be read after the next restart has begun, so an interval begins two lines earlier.
	lineTimes := []time.Duration{startTime, startTime}
	for lines := bufio.NewScanner(output); lines.Scan(); {
		name, _, _ := strings.Cut(lines.Text(), " ")
		if lineTimes = append(lineTimes, upgrade.recorder.GetElapsedTime()); strings.HasPrefix(name, "gateway-") {
			upgrade.gatewayRestarts = append(upgrade.gatewayRestarts, history.Interval{Call: lineTimes[len(lineTimes)-3], Return: lineTimes[len(lineTimes)-1]})
		}
		upgrade.checkStalls(t, fmt.Sprintf("restart of %s, is_upgrade=%t", name, target == upgrade.current), name)
	}
	require.NoError(t, command.Wait())
	records, err := node.ListRecords(t.Context(), upgrade.client.Meta.KV)
	require.NoError(t, err)
	newNodeCount := 0
	for _, record := range records {
		if record.MaxClusterVersion == clusterversion.Current {
			newNodeCount++
		}
	}
	require.Equal(t, expectedNewNodeCount, newNodeCount)
}

// checkStalls reports the longest gap between two writes of a probe. A probe cannot change its gateway, so a gap
// that began before the end of that gateway's restart is only logged.
func (upgrade *recordedUpgrade) checkStalls(t *testing.T, step, restartedName string) {
	stallDuration := time.Duration(0)
	gateways := upgrade.current.GetNodes(node.RoleGateway)
	upgrade.restartTimes[restartedName] = time.Now()
	sample := upgrade.monitor.TakeSample()
	for index, outage := range sample.LongestOutages {
		if outage.EndTime.Add(-outage.Duration).After(upgrade.restartTimes[gateways[index].Name]) {
			stallDuration = max(stallDuration, outage.Duration)
		}
	}
	t.Logf("%s: stall_seconds=%.2f (%s)", step, stallDuration.Seconds(), sample)
	if *isFull {
		assert.LessOrEqual(t, stallDuration, maxStallDuration, step)
	}
}

func (upgrade *recordedUpgrade) waitForBuild(t *testing.T, index string, isSatisfied func(*queue.JobStatus) bool) (job *queue.JobStatus) {
	require.Eventually(t, func() bool {
		job, _ = upgrade.client.FindJob(t.Context(), index)
		return job != nil && isSatisfied(job)
	}, progressTimeout, pollInterval)
	return job
}

func TestRollingUpgradeKeepsTheGuaranteesDuringABuild(t *testing.T) {
	rowCount, rangeCount, downgradeCount := 50_000, 8, 1
	if *isFull {
		rowCount, rangeCount, downgradeCount = 1_000_000, 64, 2
	} else {
		t.Parallel()
	}
	ctx, previousPath := t.Context(), clustertest.BuildPreviousRelease(t)
	previous := versionedCluster{clustertest.Start(t, localcluster.Config{BinaryPath: previousPath, GatewayCount: 2, ZoneCount: 3}), previousPath}
	current := startVersion(t, previous.Directory, clustertest.BuildBinary(t))
	current.requireFailure(t, "cluster upgrade", "--binary is required")
	current.requireFailure(t, "cluster upgrade --binary missing", "no node was restarted")
	current.requireFailure(t, "cluster upgrade --binary /usr/bin/true", "not a rangefill binary")
	current.requireFailure(t, "cluster upgrade --binary missing --zone zone-4", "no node is in")
	previous.requireSuccess(t, fmt.Sprintf("workload init --rows %d --ranges %d", rowCount, rangeCount))

	client, seed := history.NewCluster(clustertest.ConnectMeta(t, current.Cluster)), rand.Uint64()
	t.Logf("seed=%d", seed)
	recorder, err := history.Start(ctx, history.Config{
		Gateways: history.Gateways{Addresses: current.GetAddresses(node.RoleGateway), Password: readFile(t, current.CertsDirectory, "root.password")},
		Seed:     seed, ClientCount: 12, RequestInterval: 30 * time.Millisecond, IsIndexPublic: client.IsIndexPublic,
	})
	require.NoError(t, err)
	defer recorder.Stop()
	upgrade := recordedUpgrade{current: current, client: client, recorder: recorder, monitor: recorder.ProbeAvailability(8), restartTimes: map[string]time.Time{}}
	const index = "idx_customer"
	recorder.ProbeIndex(history.IndexProbe{Name: index, Expression: "customer_id", Columns: "id, customer_id, created_at"})
	require.NoError(t, client.Jobs.SetRowLimit(ctx, uint64(rowCount/250)))
	database := clustertest.OpenDatabase(t, current.Cluster)
	// The statement ends with its gateway, and the job continues.
	go func() {
		_, _ = database.ExecContext(ctx, "CREATE INDEX "+index+" ON shop.orders (customer_id, created_at)")
	}()
	build := &queue.JobStatus{}
	requireProgress := func() {
		committedRowCount := build.RowsScanned + build.RowsIngested
		build = upgrade.waitForBuild(t, index, func(job *queue.JobStatus) bool { return job.RowsScanned+job.RowsIngested > committedRowCount })
		require.Equal(t, "running", build.State)
	}
	requireProgress()

	nodeCount := len(current.GetNodes())
	for range downgradeCount {
		upgrade.replaceBinary(t, current, "", nodeCount)
		requireProgress()
		upgrade.replaceBinary(t, previous, "", 0)
		requireProgress()
	}
	upgrade.replaceBinary(t, current, "zone-1", 4)
	upgrade.replaceBinary(t, current, "zone-2", 8)
	current.requireFailure(t, "cluster finalize-upgrade", "without cluster_version=8: meta-3, store-3;")
	upgrade.replaceBinary(t, current, "zone-3", nodeCount)
	current.requireSuccess(t, "cluster finalize-upgrade")
	requireProgress()
	require.NoError(t, client.Jobs.SetRowLimit(ctx, 0))
	require.Equal(t, "public", upgrade.waitForBuild(t, index, (*queue.JobStatus).IsFinished).State)
	current.requireSuccess(t, "index verify shop.orders "+index)
	current.requireFailure(t, "cluster upgrade --binary "+previousPath, "incompatible rangefill versions")
	upgrade.checkStalls(t, "finalization and the end of the build", "")

	recorded, err := recorder.Finish(ctx)
	require.NoError(t, err)
	t.Log(recorded.Summarize())
	// Check expects crashes, whereas a gateway that stops gracefully interrupts statements with this error.
	recorded.ProbeErrors = slices.DeleteFunc(recorded.ProbeErrors, func(failure history.ProbeError) bool {
		return failure.Number == shutdownErrorNumber && slices.ContainsFunc(upgrade.gatewayRestarts, func(restart history.Interval) bool {
			return failure.Call <= restart.Return && restart.Call <= failure.Return
		})
	})
	require.NoError(t, history.Check(recorded))
	require.NotEmpty(t, recorded.Comparisons)
	_, err = client.CheckReplicas(ctx, history.Table)
	require.NoError(t, err)
}
