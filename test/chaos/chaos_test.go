package chaos

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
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

var (
	firstSeed = flag.Uint64("seed", 1, "first seed of TestChaos and TestContinuousFaults; 0 = random")
	seedCount = flag.Uint64("seed-count", 1, "number of consecutive seeds")
)

const (
	chaosRowCount   = 1_000_000
	chaosRangeCount = 200
	// chaosRowLimit stretches each phase to 5 s, so that the faults land within the build.
	chaosRowLimit         = 200_000
	faultCount            = 7
	minMidBuildFaultCount = 5
)

// collatedExpression yields text in which different statuses are equal under the collation.
const collatedExpression = "(CONCAT(SUBSTRING('aAéEZ', status % 5 + 1, 1), customer_id) COLLATE utf8mb4_0900_ai_ci)"

var indexChoices = []indexDefinition{
	customerIndex,
	{IndexProbe: history.IndexProbe{Name: "idx_descending", Expression: "customer_id", Columns: "id, customer_id, status"}, keyParts: "customer_id DESC, status DESC"},
	uniqueIndex,
	{IndexProbe: history.IndexProbe{Name: "idx_expression", Expression: "(customer_id + status)", Columns: "id"}, keyParts: "(customer_id + status)"},
	{IndexProbe: history.IndexProbe{Name: "idx_prefix", Expression: "customer_id", Columns: "id, customer_id"}, keyParts: "customer_id, padding_1(4)"},
	{IndexProbe: history.IndexProbe{Name: "idx_collated", Expression: collatedExpression, Columns: "id, " + collatedExpression}, keyParts: collatedExpression},
	{
		IndexProbe: history.IndexProbe{Name: "idx_unique_collated", Expression: collatedExpression, Columns: "id, created_at, amount_cents"},
		keyParts:   collatedExpression + ", created_at, amount_cents", isUnique: true,
	},
	{IndexProbe: history.IndexProbe{Name: "idx_invisible", Expression: "customer_id", Columns: "id, customer_id"}, keyParts: "customer_id, status", isInvisible: true},
}

// scheduledFault is one entry of a seed's schedule.
type scheduledFault struct {
	kind faultKind
	// progress is the share of the build after which the fault starts.
	progress float64
	duration time.Duration
	role     node.Role
	// isLeaderPreferred selects the owner or the meta leader instead of a random node of the role.
	isLeaderPreferred bool
	random            *rand.Rand
}

// faultKind starts a fault on target and returns the function that ends it.
type faultKind struct {
	name  string
	roles []node.Role
	// isDiskLoss faults are drawn once per role: two of them can destroy a quorum's data.
	isDiskLoss bool
	inject     func(cluster *testCluster, target *nodeController, random *rand.Rand) (heal func())
}

var (
	allRoles  = []node.Role{node.RoleMeta, node.RoleStore, node.RoleStore, node.RoleWorker, node.RoleWorker, node.RoleGateway}
	storeRole = []node.Role{node.RoleStore}
)

var faultKinds = append([]faultKind{
	{name: "kill", roles: allRoles, inject: func(_ *testCluster, target *nodeController, _ *rand.Rand) func() { return target.kill(false) }},
	{name: "pause", roles: allRoles, inject: func(_ *testCluster, target *nodeController, _ *rand.Rand) func() { return target.pause() }},
	{name: "power_loss", roles: storeRole, inject: func(_ *testCluster, target *nodeController, _ *rand.Rand) func() { return target.kill(true) }},
	{name: "role_power_loss", roles: allRoles, inject: func(cluster *testCluster, target *nodeController, _ *rand.Rand) func() {
		return cutPower(cluster.getControllers(target.Role))
	}},
	{name: "crash_at_point", roles: []node.Role{node.RoleStore, node.RoleStore, node.RoleStore, node.RoleWorker, node.RoleGateway}, inject: injectCrashAtPoint},
	{name: "partition", roles: allRoles, inject: func(cluster *testCluster, target *nodeController, random *rand.Rand) func() {
		return partitionNetwork(cluster.drawSides(target, random))
	}},
	{name: "one_way_partition", roles: allRoles, inject: func(cluster *testCluster, target *nodeController, random *rand.Rand) func() {
		senders, receivers := cluster.drawSides(target, random)
		if random.IntN(2) == 0 {
			senders, receivers = receivers, senders
		}
		return blockTraffic(senders, receivers)
	}},
	{name: "slow_network", roles: allRoles, inject: func(cluster *testCluster, target *nodeController, random *rand.Rand) func() {
		delay := drawDuration(random, 10*time.Millisecond, 200*time.Millisecond)
		return target.addFault(func(state *faults.State) {
			for _, member := range cluster.GetNodes() {
				link := state.Links[member.Address]
				link.SendDelay = delay
				state.Links[member.Address] = link
			}
		})
	}},
	{name: "delayed_and_duplicated_requests", roles: allRoles, inject: func(cluster *testCluster, target *nodeController, random *rand.Rand) func() {
		fault := faults.RequestFault{DelayProbability: 0.1, DuplicateProbability: 0.3, MaxDelay: drawDuration(random, 50*time.Millisecond, 5*time.Second)}
		return addFaultToAll(cluster.getControllers(target.Role), func(state *faults.State) { state.Requests = fault })
	}},
	{name: "clock_jump", roles: allRoles, inject: func(_ *testCluster, target *nodeController, random *rand.Rand) func() {
		offset := []time.Duration{-time.Hour, -10 * time.Second, 10 * time.Second, time.Hour}[random.IntN(4)]
		return target.addFault(func(state *faults.State) { state.ClockOffset = offset })
	}},
	{name: "full_disk", roles: storeRole, inject: func(_ *testCluster, target *nodeController, random *rand.Rand) func() {
		availableBytes := []int64{0, 1 << 20, 32 << 20}[random.IntN(3)]
		return target.addFault(func(state *faults.State) { state.Disk.IsSpaceLimited, state.Disk.AvailableBytes = true, availableBytes })
	}},
	{name: "slow_disk", roles: storeRole, inject: func(_ *testCluster, target *nodeController, random *rand.Rand) func() {
		delay := drawDuration(random, 20*time.Millisecond, 500*time.Millisecond)
		return target.addFault(func(state *faults.State) { state.Disk.SyncDelay = delay })
	}},
	{name: "hung_disk", roles: storeRole, inject: func(_ *testCluster, target *nodeController, _ *rand.Rand) func() {
		return target.addFault(func(state *faults.State) { state.Disk.IsHung = true })
	}},
	{name: "empty_disk", roles: allRoles, isDiskLoss: true, inject: func(_ *testCluster, target *nodeController, _ *rand.Rand) func() {
		restart := target.kill(false)
		target.replaceDisk("")
		return restart
	}},
	{name: "old_disk", roles: allRoles, isDiskLoss: true, inject: func(cluster *testCluster, target *nodeController, random *rand.Rand) func() {
		copyPath := target.copyDisk()
		cluster.sleep(drawDuration(random, 100*time.Millisecond, 3*time.Second))
		restart := target.kill(false)
		target.replaceDisk(copyPath)
		return restart
	}},
}, partialFaultKinds...)

// crashPoints holds the prefixes of the points that lie between two steps of a protocol.
var crashPoints = map[node.Role][]string{
	node.RoleStore: {
		"replica.split.", "replica.merge.", "replica.move.", "replica.snapshot.before_install", "replica.snapshot.after_install",
		"dataservice.put_file_synced", "dataservice.ingest_proposed", "mvcc.collect",
	},
	node.RoleWorker:  {"worker.scan.before_checkpoint", "worker.ingest.before_checkpoint", "kvclient.ingest_staged", "owner."},
	node.RoleGateway: {"txn.after_prewrite", "txn.before_commit_primary", "txn.before_resolve_secondaries"},
}

// injectCrashAtPoint cuts the power of target when it next reaches one of two points.
func injectCrashAtPoint(_ *testCluster, target *nodeController, random *rand.Rand) (heal func()) {
	var triggers []faults.Trigger
	for range 2 {
		points := crashPoints[target.Role]
		triggers = append(triggers, faults.Trigger{Point: points[random.IntN(len(points))], Action: faults.ActionCrash, SkipCount: random.IntN(2)})
	}
	// A node that another fault keeps down misses the change.
	_ = target.sendTriggers(triggers)
	return func() { _ = target.sendTriggers(nil) }
}

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)))
}

// drawSides isolates target from all nodes, from one role, or together with a random third of the nodes.
func (cluster *testCluster) drawSides(target *nodeController, random *rand.Rand) (inside, outside []*nodeController) {
	shape, role := random.IntN(3), []node.Role{node.RoleMeta, node.RoleStore}[random.IntN(2)]
	for _, controller := range cluster.getControllers() {
		switch {
		case controller == target || shape == 0 && random.IntN(3) == 0:
			inside = append(inside, controller)
		case shape != 1 || controller.Role == role:
			outside = append(outside, controller)
		}
	}
	return inside, outside
}

func drawSchedule(random *rand.Rand, count int) []scheduledFault {
	var schedule []scheduledFault
	hasLostDisk := map[node.Role]bool{}
	for len(schedule) < count {
		kind := faultKinds[random.IntN(len(faultKinds))]
		role := kind.roles[random.IntN(len(kind.roles))]
		if kind.isDiskLoss && hasLostDisk[role] {
			continue
		}
		hasLostDisk[role] = hasLostDisk[role] || kind.isDiskLoss
		schedule = append(schedule, scheduledFault{
			kind: kind, role: role, isLeaderPreferred: random.IntN(2) == 0, random: rand.New(rand.NewPCG(random.Uint64(), 0)),
			// One fault in each equal share of the build. The first may land while the job is planned.
			progress: max((float64(len(schedule))+random.Float64())/float64(count)-0.07, 0),
			duration: drawDuration(random, 500*time.Millisecond, 2*defaultLeaseTTL),
		})
	}
	return schedule
}

func (cluster *testCluster) drawTarget(fault scheduledFault) *nodeController {
	candidates := cluster.getControllers(fault.role)
	target := candidates[fault.random.IntN(len(candidates))]
	findLeader := map[node.Role]func(context.Context) *nodeController{node.RoleMeta: cluster.findMetaLeader, node.RoleWorker: cluster.findOwner}[fault.role]
	if fault.isLeaderPreferred && findLeader != nil {
		ctx, cancel := context.WithTimeout(cluster.ctx, controlTimeout)
		defer cancel()
		if leader := findLeader(ctx); leader != nil {
			return leader
		}
	}
	return target
}

// runSchedule returns, once all faults have healed, the number that landed before the job ended.
func (cluster *testCluster) runSchedule(build *build, schedule []scheduledFault) (midBuildCount int) {
	var running sync.WaitGroup
	defer running.Wait()
	for _, fault := range schedule {
		status := build.waitUntil(fmt.Sprintf("the progress is %.2f", fault.progress), func(status *queue.JobStatus) bool {
			return status.Progress >= fault.progress || status.State == "public" || status.State == "succeeded"
		})
		if isFinished(status) {
			break
		}
		midBuildCount++
		cluster.recordEvent("job is in phase %s at progress %.2f", status.Phase, status.Progress)
		running.Go(func() { cluster.runFault(fault) })
	}
	return midBuildCount
}

// runFault returns once the fault has healed.
func (cluster *testCluster) runFault(fault scheduledFault) {
	target := cluster.drawTarget(fault)
	cluster.recordEvent("%s: %s starts for %s", target.Name, fault.kind.name, fault.duration)
	heal := fault.kind.inject(cluster, target, fault.random)
	cluster.sleep(fault.duration)
	heal()
	cluster.recordEvent("%s: %s ends", target.Name, fault.kind.name)
}

// TestChaos builds indexes under skewed load, churn and overlapping faults drawn from the seed.
func TestChaos(t *testing.T) {
	runSeeds(t, runChaosSeed)
}

func runSeeds(t *testing.T, runSeed func(t *testing.T, seed uint64)) {
	first := *firstSeed
	if first == 0 {
		first = uint64(rand.Uint32()) + 1
	}
	for seed := first; seed < first+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed-%d", seed), func(t *testing.T) {
			t.Parallel()
			runSeed(t, seed)
			t.Logf("seed %d finished: is_failed=%t", seed, t.Failed())
		})
	}
}

func runChaosSeed(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	options := clusterOptions{
		storeCount: 5, workerCount: 3, rowCount: chaosRowCount, rangeCount: chaosRangeCount, seed: seed,
		metaFlags:   []string{"--gc-retention=" + []string{"1s", "1m"}[random.IntN(2)]},
		workerFlags: []string{"--checkpoint-rows=20000", "--subtask-rows=100000", fmt.Sprintf("--merge-width=%d", []int{8, 1024}[random.IntN(2)])},
	}
	if seed%2 == 1 {
		options.workerFlags = append(options.workerFlags, "--forward-uploads=always")
	}
	var indexes []indexDefinition
	for _, position := range random.Perm(len(indexChoices))[:1+random.IntN(4)/3] {
		indexes = append(indexes, indexChoices[position])
	}
	if slices.ContainsFunc(indexes, func(index indexDefinition) bool { return strings.Contains(index.keyParts, "padding") }) {
		options.rowBytes = 56
	}
	schedule := drawSchedule(random, faultCount)
	var faultNames []string
	for _, fault := range schedule {
		faultNames = append(faultNames, fmt.Sprintf("%s(%s)", fault.kind.name, fault.role))
	}
	t.Logf("%s under %s", formatCreateStatement(indexes), strings.Join(faultNames, " "))

	cluster := startCluster(t, options)
	cluster.setRowLimit(chaosRowLimit * len(indexes))
	cluster.startLoad()
	stopChurn := cluster.startChurn(10 + random.IntN(30))
	build := cluster.startBuild(indexes...)
	midBuildCount := cluster.runSchedule(build, schedule)
	status := build.waitForPublic()
	t.Logf("mid_build_faults=%d build_seconds=%.1f interrupted_claims=%d stale_epoch_rejections=%d rows_rescanned=%d",
		midBuildCount, status.ElapsedSeconds, status.InterruptedClaimCount, status.StaleEpochRejectionCount, status.RowsRescanned)
	require.GreaterOrEqual(t, midBuildCount, minMidBuildFaultCount)
	// The load continues through the public index.
	cluster.sleep(2 * time.Second)
	stopChurn()
	cluster.checkCluster(len(indexes))

	// Progress: every range accepts writes, and the product's own checks agree.
	var rowIDs []string
	for rowID := 1; rowID <= chaosRowCount; rowID += chaosRowCount / chaosRangeCount / 2 {
		rowIDs = append(rowIDs, fmt.Sprint(rowID))
	}
	cluster.executeIdempotent("UPDATE " + history.Table + " SET customer_id = customer_id + 1 WHERE id IN (" + strings.Join(rowIDs, ",") + ")")
	for _, index := range indexes {
		cluster.runCommand("index", "verify", history.Table, index.Name)
		cluster.checkIndexAnswersProbe(index)
	}
	cluster.runCommand("range", "check")
}

// checkIndexAnswersProbe runs the probe's query once without faults. The recorded probes allow
// transient errors, so they would accept an index through which every query times out.
func (cluster *testCluster) checkIndexAnswersProbe(index indexDefinition) {
	t, ctx, session := cluster.t, cluster.makeStepContext(), cluster.openSession(0, false)
	queryLines := func(query string, arguments ...any) []string {
		lines, err := session.QueryLines(ctx, query, arguments...)
		require.NoError(t, err, query)
		require.NotEmpty(t, lines, query)
		return lines
	}
	value := queryLines("SELECT " + index.Expression + " FROM " + history.Table + " WHERE id = 1000")[0]
	formatQuery := func(indexName string) string {
		return "SELECT " + index.Columns + " FROM " + history.Table + " FORCE INDEX (`" + indexName + "`) WHERE " + index.Expression + " = ? AND id <= 50000"
	}
	if index.isInvisible {
		_, err := session.Query(ctx, formatQuery(index.Name), value)
		require.EqualValues(t, history.UnknownIndexErrorNumber, history.GetErrorNumber(err), "error=%v", err)
		cluster.executeAll(session, "ALTER TABLE "+history.Table+" ALTER INDEX "+index.Name+" VISIBLE")
	}
	require.ElementsMatch(t, queryLines(formatQuery("PRIMARY"), value), queryLines(formatQuery(index.Name), value))
}
