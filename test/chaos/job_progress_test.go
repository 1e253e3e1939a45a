package chaos

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/platform/faults"
	"rangefill/internal/platform/objectstore"
	"rangefill/internal/rpc/pb"
)

const (
	progressRowCount        = 10_000
	progressCheckpointLimit = 250
	progressSlotCount       = 2
	ownerWritePoint         = "owner.before_write"
)

// jobScenario is a command whose jobs are of kinds. It has the table shop.NAME, with the index by_value.
type jobScenario struct {
	name  string
	kinds []pb.JobKind
	// In command, TABLE_NAME, FILE_URL and BACKUP_URL stand for its table, a compressed file of that table's rows, and a backup of it.
	command []string
	// writtenKeyspaceCount is the number of keyspaces that one job fills.
	writtenKeyspaceCount int
}

func makeStatementScenario(name string, kind pb.JobKind, writtenKeyspaceCount int, statement string) jobScenario {
	return jobScenario{name, []pb.JobKind{kind}, []string{"sql", "-e", statement}, writtenKeyspaceCount}
}

// The default seed runs the second and the third in the short form. Keep an import and a foreign key there.
var jobScenarios = []jobScenario{
	makeStatementScenario("unique_build", pb.JobKind_JOB_KIND_INDEX_BUILD, 1, "CREATE UNIQUE INDEX by_parent ON TABLE_NAME (parent_id)"),
	{"child_import", []pb.JobKind{pb.JobKind_JOB_KIND_IMPORT}, []string{"import", "--table", "TABLE_NAME", "FILE_URL"}, 3},
	makeStatementScenario("foreign_key", pb.JobKind_JOB_KIND_TABLE_CHANGE, 1, "ALTER TABLE TABLE_NAME ADD FOREIGN KEY (parent_id) REFERENCES shop.parents (id)"),
	makeStatementScenario("row_check", pb.JobKind_JOB_KIND_TABLE_CHANGE, 0, "ALTER TABLE TABLE_NAME ADD CHECK (parent_id > 0)"),
	makeStatementScenario("rewrite", pb.JobKind_JOB_KIND_TABLE_CHANGE, 2, "ALTER TABLE TABLE_NAME MODIFY value BIGINT UNSIGNED"),
	makeStatementScenario("new_primary_key", pb.JobKind_JOB_KIND_TABLE_CHANGE, 2, "ALTER TABLE TABLE_NAME DROP PRIMARY KEY, ADD PRIMARY KEY (parent_id)"),
	makeStatementScenario("index_drop", pb.JobKind_JOB_KIND_INDEX_DROP, 0, "DROP INDEX by_value ON TABLE_NAME"),
	{"verification", []pb.JobKind{pb.JobKind_JOB_KIND_INDEX_VERIFY}, []string{"index", "verify", "TABLE_NAME", "by_value"}, 0},
	{"backup", []pb.JobKind{pb.JobKind_JOB_KIND_BACKUP}, []string{"backup", "create", "--to", "BACKUP_URL"}, 0},
	{"binlog", []pb.JobKind{pb.JobKind_JOB_KIND_BINLOG}, []string{"binlog", "enable"}, 0},
	{
		"restore", []pb.JobKind{pb.JobKind_JOB_KIND_RESTORE, pb.JobKind_JOB_KIND_RESTORE_INDEXES},
		[]string{"backup", "restore", "--from", "BACKUP_URL", "--table", "TABLE_NAME"}, 1,
	},
}

func TestJobScenariosCoverEveryKind(t *testing.T) {
	for kind := range jobs.MakeKinds(sizing.Options{}) {
		assert.True(t, slices.ContainsFunc(jobScenarios, func(scenario jobScenario) bool { return slices.Contains(scenario.kinds, kind) }), kind)
	}
}

// Two jobs run beside updates, a retention of 1 s and a slow disk. A worker crashes before a write of the owner in each
// step, and before a checkpoint of each kind of subtask. With an even seed, a store or a meta node does so too in half of those phases.
// The short form runs one pair, and the full form all jobs in random pairs.
func TestEveryJobEndsWithinRedoBound(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) {
		order := rand.New(rand.NewPCG(seed, 0)).Perm(len(jobScenarios))
		for position := 0; position < len(order) && (*isFullRun || position == 0); position += 2 {
			pair := []jobScenario{jobScenarios[order[position]], jobScenarios[order[(position+1)%len(order)]]}
			t.Run(pair[0].name+"+"+pair[1].name, func(t *testing.T) { runJobsThroughCrashes(t, seed, pair) })
		}
	})
}

func runJobsThroughCrashes(t *testing.T, seed uint64, scenarios []jobScenario) {
	random := rand.New(rand.NewPCG(seed, 1))
	cluster := startCluster(t, clusterOptions{
		rowCount: progressRowCount, rangeCount: 4, gatewayCount: 1, seed: seed, metaFlags: []string{"--gc-retention=1s"},
		workerFlags: []string{fmt.Sprint("--slots=", progressSlotCount), fmt.Sprint("--checkpoint-rows=", progressCheckpointLimit), "--subtask-rows=2500", "--merge-width=16"},
	})
	cluster.executeIdempotent("CREATE TABLE IF NOT EXISTS shop.parents (id BIGINT PRIMARY KEY, value BIGINT)")
	cluster.executeIdempotent("INSERT IGNORE INTO shop.parents SELECT id, 0 FROM shop.orders")
	var commands [][]string
	for _, scenario := range scenarios {
		commands = append(commands, cluster.prepareScenario(scenario))
	}
	earlierJobs, err := cluster.client.Jobs.ListAllStatuses(cluster.makeStepContext())
	require.NoError(t, err)

	slowStore, syncDelay := cluster.getControllers(node.RoleStore)[random.IntN(3)], drawDuration(random, 100*time.Millisecond, 400*time.Millisecond)
	healDisk := slowStore.addFault(func(state *faults.State) { state.Disk.SyncDelay = syncDelay })
	stopUpdates := cluster.startUpdates(scenarios)
	crasher := newPhaseCrasher(cluster, random)
	results := make(chan error, len(commands))
	for _, command := range commands {
		wait := cluster.startCommand(command...)
		cluster.background.Go(func() { results <- wait() })
	}
	crasher.crashUntil(func() bool { return len(results) == len(commands) })
	for range commands {
		require.NoError(t, <-results)
	}
	if slices.ContainsFunc(scenarios, func(scenario jobScenario) bool { return scenario.name == "binlog" }) {
		cluster.checkBinlogAcrossCrashes("shop.binlog")
		cluster.runCommand("binlog", "disable")
	}
	stopUpdates()
	healDisk()

	statuses, err := cluster.client.Jobs.ListAllStatuses(cluster.makeStepContext())
	require.NoError(t, err)
	for _, status := range statuses[len(earlierJobs):] {
		writtenKeyspaceCount := 0
		if position := slices.IndexFunc(scenarios, func(scenario jobScenario) bool { return status.Table == "shop."+scenario.name }); position >= 0 {
			writtenKeyspaceCount = scenarios[position].writtenKeyspaceCount
		}
		crasher.checkRedoBound(status, writtenKeyspaceCount)
	}
	for _, scenario := range scenarios {
		lines, err := cluster.openSession(0, false).QueryLines(cluster.makeStepContext(), "SELECT COUNT(*), SUM(id + parent_id) FROM shop."+scenario.name)
		require.NoError(t, err)
		require.Equal(t, []string{fmt.Sprintf("%d|%d", progressRowCount, progressRowCount*(progressRowCount+1))}, lines)
		cluster.checkReplicas("shop." + scenario.name)
	}
	cluster.checkNoResidue()
}

// prepareScenario creates what the scenario needs, and returns its command.
func (cluster *testCluster) prepareScenario(scenario jobScenario) (command []string) {
	directory, table := cluster.t.TempDir(), "shop."+scenario.name
	path, backupURL := filepath.Join(directory, "rows.csv.zst"), objectstore.MakeFileURL(cluster.t.TempDir())
	contents := []byte("id,parent_id,value\n")
	for id := 1; id <= progressRowCount; id++ {
		contents = fmt.Appendf(contents, "%d,%d,%d\n", id, progressRowCount+1-id, id*7919%1009)
	}
	require.NoError(cluster.t, os.WriteFile(path, zstd.EncodeTo(nil, contents), 0o600))
	definition := "CREATE TABLE IF NOT EXISTS " + table + " (id BIGINT PRIMARY KEY, parent_id BIGINT NOT NULL, value BIGINT, KEY by_value (value)"
	if scenario.kinds[0] == pb.JobKind_JOB_KIND_IMPORT {
		cluster.executeIdempotent(definition + ", FOREIGN KEY (parent_id) REFERENCES shop.parents (id))")
	} else {
		cluster.executeIdempotent(definition + ")")
		cluster.runCommand("import", "--table", table, path)
	}
	if scenario.kinds[0] == pb.JobKind_JOB_KIND_RESTORE {
		cluster.runCommand("backup", "create", "--to", backupURL)
		cluster.executeIdempotent("DROP TABLE IF EXISTS " + table)
	}
	for _, argument := range scenario.command {
		command = append(command, strings.NewReplacer("TABLE_NAME", table, "FILE_URL", objectstore.MakeFileURL(path), "BACKUP_URL", backupURL).Replace(argument))
	}
	return command
}

// startUpdates creates garbage in each table. It ignores errors, because a table may be absent or offline.
func (cluster *testCluster) startUpdates(scenarios []jobScenario) (stop func()) {
	ctx, cancel := context.WithCancel(cluster.ctx)
	tables := []string{"parents"}
	for _, scenario := range scenarios {
		tables = append(tables, scenario.name)
	}
	for _, table := range tables {
		session := cluster.openSession(0, false)
		cluster.background.Go(func() {
			for index := 0; ctx.Err() == nil && cluster.sleep(2*pollInterval); index++ {
				_, _ = session.Execute(cluster.ctx, fmt.Sprintf("UPDATE shop.%s SET value = value + 1 WHERE id = %d", table, index*7919%progressRowCount+1))
			}
		})
	}
	return cancel
}

// jobPhase is a step of a job, or a kind of its subtasks.
type jobPhase struct {
	jobID uint64
	name  string
}

// phaseCrasher pauses the workers before each write, and kills one instead of resuming it once in each phase.
type phaseCrasher struct {
	*testCluster
	random   *rand.Rand
	triggers []faults.Trigger
	// resumedCounts holds, per worker, the statistics of its process before it was last resumed.
	resumedCounts map[*nodeController]map[string]faults.PointStatistics
	// remainingPauses counts down to the crash of a phase, and is negative afterwards.
	remainingPauses map[jobPhase]int
	// serverCrashCount counts the stores and the meta nodes that were killed together with a worker.
	serverCrashCount int
	// nextKeys holds the committed position of each subtask.
	nextKeys map[[2]uint64]string
}

func newPhaseCrasher(cluster *testCluster, random *rand.Rand) *phaseCrasher {
	crasher := &phaseCrasher{
		testCluster: cluster, random: random, triggers: []faults.Trigger{{Point: ownerWritePoint, Action: faults.ActionPause}},
		resumedCounts: map[*nodeController]map[string]faults.PointStatistics{}, remainingPauses: map[jobPhase]int{},
		nextKeys: map[[2]uint64]string{},
	}
	for kind := range pb.SubtaskKind_name {
		crasher.triggers = append(crasher.triggers, faults.Trigger{Point: makeCheckpointPoint(queue.FormatKind(pb.SubtaskKind(kind))), Action: faults.ActionPause})
	}
	for _, worker := range cluster.getControllers(node.RoleWorker) {
		worker.setLaunchTriggers(crasher.triggers...)
		worker.setTriggers(crasher.triggers...)
	}
	return crasher
}

func makeCheckpointPoint(phase string) string { return "worker." + phase + ".before_checkpoint" }

// crashUntil fails the test if no job has a new phase or checkpoint for progressTimeout.
func (crasher *phaseCrasher) crashUntil(isDone func() bool) {
	var lastProgress string
	for progressTime := time.Now(); !isDone(); crasher.sleep(pollInterval) {
		for _, worker := range crasher.getControllers(node.RoleWorker) {
			crasher.crashOrResume(worker)
		}
		statuses := crasher.listActiveStatuses()
		progress := fmt.Sprint(len(crasher.remainingPauses), crasher.nextKeys)
		if progress != lastProgress {
			lastProgress, progressTime = progress, time.Now()
		}
		if time.Since(progressTime) > progressTimeout {
			for _, status := range statuses {
				crasher.t.Errorf("job %d: kind=%s state=%s phase=%s wait_reason=%q", status.ID, status.Kind, status.State, status.Phase, status.WaitReason)
			}
			crasher.t.Fatalf("no progress for %s", progressTimeout)
		}
	}
	crasher.waitForAllNodes()
	crasher.setTriggers(node.RoleWorker)
	for _, worker := range crasher.getControllers(node.RoleWorker) {
		worker.setLaunchTriggers()
	}
	crashed := slices.DeleteFunc(slices.Collect(maps.Keys(crasher.remainingPauses)), func(phase jobPhase) bool { return crasher.remainingPauses[phase] >= 0 })
	crasher.t.Logf("crashed_phases=%v", crashed)
	require.NotEmpty(crasher.t, crashed)
}

// listActiveStatuses also checks that no subtask has lost a checkpoint.
func (crasher *phaseCrasher) listActiveStatuses() (statuses []*queue.JobStatus) {
	crasher.waitUntil("the jobs are listed", func(ctx context.Context) (err error) {
		statuses, err = crasher.client.Jobs.ListAllStatuses(ctx)
		return err
	})
	statuses = slices.DeleteFunc(statuses, isFinished)
	for _, status := range statuses {
		for _, subtask := range status.Subtasks {
			id := [2]uint64{status.ID, subtask.ID}
			require.GreaterOrEqual(crasher.t, subtask.NextKey, crasher.nextKeys[id], "next_key of subtask %d of job %d", subtask.ID, status.ID)
			crasher.nextKeys[id] = subtask.NextKey
		}
	}
	return statuses
}

func (crasher *phaseCrasher) crashOrResume(worker *nodeController) {
	if !crasher.GetHealth(crasher.ctx, worker.Node).IsReady {
		return
	}
	counts := worker.getPointStatistics()
	isPausedAt := func(point string) bool {
		return counts[point].ActionCount > crasher.resumedCounts[worker][point].ActionCount
	}
	var crashed []jobPhase
	countPause := func(phase jobPhase, maxPauseCount int) {
		if _, isKnown := crasher.remainingPauses[phase]; !isKnown {
			crasher.remainingPauses[phase] = crasher.random.IntN(maxPauseCount)
		}
		if crasher.remainingPauses[phase]--; crasher.remainingPauses[phase] == -1 {
			crashed = append(crashed, phase)
		}
	}
	for _, status := range crasher.listActiveStatuses() {
		if isPausedAt(ownerWritePoint) {
			countPause(jobPhase{status.ID, crasher.getStep(status.ID).String()}, 1)
		}
		for _, subtask := range listSubtasksOf(status, worker) {
			if isPausedAt(makeCheckpointPoint(subtask.Phase)) {
				countPause(jobPhase{status.ID, subtask.Phase}, 6)
			}
		}
	}
	if len(crashed) == 0 {
		crasher.resumedCounts[worker] = counts
		worker.setTriggers(crasher.triggers...)
		return
	}
	crasher.recordEvent("crashing in phases=%v", crashed)
	worker.kill(false)()
	delete(crasher.resumedCounts, worker)
	if servers := crasher.getControllers(node.RoleStore, node.RoleMeta); crasher.options.seed%2 == 0 && crasher.random.IntN(2) == 0 {
		server := servers[crasher.random.IntN(len(servers))]
		server.kill(server.Role == node.RoleStore)()
		crasher.serverCrashCount++
		crasher.waitForAllNodes()
	}
}

func (crasher *phaseCrasher) getStep(jobID uint64) (step pb.JobStep) {
	require.NoError(crasher.t, crasher.client.Jobs.UpdateJob(crasher.makeStepContext(), jobID, func(job *pb.Job) error {
		step = job.Step
		return nil
	}))
	return step
}

// checkRedoBound compares the rows that the stores have counted for a job with those of its checkpoints.
func (crasher *phaseCrasher) checkRedoBound(status *queue.JobStatus, writtenKeyspaceCount int) {
	const replicaCount = 3
	t, label := crasher.t, fmt.Sprintf(`job_id="%d"`, status.ID)
	servedCount := crasher.sumMetric(node.RoleStore, "rangefill_store_build_rows_served_total", label)
	segmentCount := crasher.sumMetric(node.RoleStore, "rangefill_store_build_rows_received_total", label+`,kind="segment"`)
	// A claim also ends if a busy host lets its lease expire.
	maxRedoneCount := (int(status.InterruptedClaimCount) + crasher.serverCrashCount*progressSlotCount*len(crasher.getControllers(node.RoleWorker))) * progressCheckpointLimit
	t.Logf("job %d: kind=%s seconds=%.0f interrupted_claims=%d checkpoints=%d rows_scanned=%d rows_served=%d rows_in_segments=%d",
		status.ID, status.Kind, status.ElapsedSeconds, status.InterruptedClaimCount, status.CheckpointCount, status.RowsScanned, servedCount, segmentCount)
	assert.Contains(t, []string{"public", "succeeded"}, status.State, status.Error)
	assert.Zero(t, status.RowsRescanned)
	assert.LessOrEqual(t, servedCount, int(status.RowsScanned)+maxRedoneCount, "rows served")
	assert.LessOrEqual(t, segmentCount, replicaCount*(max(writtenKeyspaceCount, 1)*progressRowCount+maxRedoneCount), "rows received in segments")
	assert.GreaterOrEqual(t, status.CheckpointCount*progressCheckpointLimit, max(status.RowsScanned, status.RowsIngested, status.RowsValidated), "rows in checkpoints")
}
