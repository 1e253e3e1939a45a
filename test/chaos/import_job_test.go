package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/operator/importer"
	"rangefill/internal/platform/faults"
	"rangefill/internal/platform/objectstore"
	"rangefill/internal/platform/objectstore/s3test"
)

const noteCount = 45_000

// notesImport loads shop.notes, which has generated ids and an indexed current time, from three files.
type notesImport struct {
	*testCluster
	sources, expectedLines []string
}

// startNotesCluster writes a plain file, a compressed one and one to upload. The first two are on S3 if usesS3.
func startNotesCluster(t *testing.T, options clusterOptions, usesS3 bool) *notesImport {
	directory := filepath.Join(t.TempDir(), "exports")
	require.NoError(t, os.Mkdir(directory, 0o700))
	notes := &notesImport{sources: []string{objectstore.MakeFileURL(directory) + "/notes-*", filepath.Join(directory, "uploaded")}}
	for _, name := range []string{"notes-1.csv", "notes-2.csv.zst", "uploaded"} {
		contents := []byte("code,body\n")
		for range noteCount / 3 {
			id := len(notes.expectedLines) + 1
			code, body := id*7919%1_000_003, strings.Repeat(fmt.Sprintf("\n%d,\"%x\"", id, rand.Uint64()), id%7)
			contents = fmt.Appendf(contents, "%d,\"%s\"\n", code, strings.ReplaceAll(body, `"`, `""`))
			notes.expectedLines = append(notes.expectedLines, fmt.Sprintf("%d|%d|%s", id, code, body))
		}
		if filepath.Ext(name) == ".zst" {
			contents = zstd.EncodeTo(nil, contents)
		}
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), contents, 0o600))
	}
	if usesS3 {
		options.environment, notes.sources[0] = s3test.StartServer(t, filepath.Dir(directory)), "s3://exports/notes-*"
	}
	options.rowCount, options.rangeCount = 1000, 1
	options.workerFlags = append(options.workerFlags, "--checkpoint-rows=1000", "--subtask-rows=5000")
	notes.testCluster = startCluster(t, options)
	return notes
}

func (notes *notesImport) createTable() {
	notes.executeIdempotent("DROP TABLE IF EXISTS shop.notes")
	notes.executeIdempotent(`CREATE TABLE IF NOT EXISTS shop.notes (id INT AUTO_INCREMENT PRIMARY KEY, code INT UNIQUE, body TEXT,
		loaded_at DATETIME(6) DEFAULT CURRENT_TIMESTAMP(6), KEY (loaded_at))`)
}

func (notes *notesImport) startImport() *build {
	table, err := catalog.New(notes.client.Meta.Runtime, notes.client.Meta.KV, notes.client.Meta).GetTable(notes.makeStepContext(), "shop", "notes")
	require.NoError(notes.t, err)
	job, progress := &build{cluster: notes.testCluster, answered: make(chan struct{})}, new(importer.Progress)
	go func() {
		defer close(job.answered)
		_, job.statementErr = importer.Import(notes.ctx, notes.client.Meta, table, notes.sources, importer.Options{Progress: progress})
	}()
	notes.waitUntil("the job exists", func(context.Context) error {
		job.jobID = progress.JobID.Load()
		return expectTrue(job.jobID != 0, "no job")
	})
	return job
}

func (notes *notesImport) requireImported(job *build) {
	t := notes.t
	require.NoError(t, job.waitForAnswer())
	status := job.waitForState("succeeded")
	t.Logf("interrupted_claims=%d stale_epoch_rejections=%d rows_rescanned=%d", status.InterruptedClaimCount, status.StaleEpochRejectionCount, status.RowsRescanned)
	require.EqualValues(t, noteCount, status.RowsScanned)
	notes.waitForAllNodes()
	lines, err := notes.openSession(0, false).QueryLines(notes.makeStepContext(), "SELECT id, code, body FROM shop.notes ORDER BY id")
	require.NoError(t, err)
	require.True(t, slices.Equal(notes.expectedLines, lines), "the table's %d rows differ from the input", len(lines))
	require.Equal(t, 2, notes.checkReplicas("shop.notes").IndexCount)
	notes.checkNoResidue()
}

// With one copy of each run, the death of a store repeats a part of the scan after some of its rows are ingested.
func TestImportSurvivesKills(t *testing.T) {
	t.Parallel()
	for name, usesS3 := range map[string]bool{"file": false, "s3": true} {
		t.Run(name, func(t *testing.T) {
			if usesS3 {
				requireFullRun(t)
			}
			t.Parallel()
			notes := startNotesCluster(t, clusterOptions{storeCount: 4, workerCount: 3, workerFlags: []string{"--run-copies=1"}}, usesS3)
			notes.createTable()
			notes.setRowLimit(noteCount / 4)
			stopChurn := notes.startChurn(20)
			job := notes.startImport()
			for _, phase := range []string{"scan", "ingest"} {
				notes.armTrigger(faults.Trigger{Point: "worker." + phase + ".before_checkpoint", Action: faults.ActionCrash, SkipCount: 2, MaxCount: 1},
					notes.getOtherWorkers(notes.waitForOwner())...)()
				notes.waitForOwner().kill(false)()
			}
			restart := notes.getControllers(node.RoleStore)[0].kill(true)
			job.waitUntil("lost runs are recomputed", func(status *queue.JobStatus) bool { return status.RowsRescanned > 0 })
			restart()
			notes.setTriggers(node.RoleWorker)
			notes.setRowLimit(0)
			require.NotZero(t, job.waitForState("succeeded").InterruptedClaimCount)
			stopChurn()
			notes.requireImported(job)
		})
	}
}

// A store keeps an upload as a run, but unlike a sorted run it cannot be recomputed.
func TestUploadedInputSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	notes := startNotesCluster(t, clusterOptions{}, false)
	notes.createTable()
	waitForPause := notes.armTrigger(faults.Trigger{Point: "worker.before_claim", Action: faults.ActionPause}, notes.getControllers(node.RoleWorker)...)
	job := notes.startImport()
	waitForPause()
	cutPower(notes.getControllers(node.RoleStore))()
	notes.setTriggers(node.RoleWorker)
	notes.requireImported(job)
}

func TestImportUnderRandomFaults(t *testing.T) {
	requireFullRun(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		mergeWidthFlag := fmt.Sprintf("--merge-width=%d", []int{8, 1024}[random.IntN(2)])
		notes := startNotesCluster(t, clusterOptions{storeCount: 5, workerCount: 3, seed: seed, workerFlags: []string{mergeWidthFlag}}, false)
		notes.createTable()
		notes.setRowLimit(noteCount / 12)
		stopChurn := notes.startChurn(20)
		job := notes.startImport()
		job.waitForRows("scan", 1)
		require.GreaterOrEqual(t, notes.runSchedule(job, drawSchedule(random, faultCount)), minMidBuildFaultCount)
		job.waitForState("succeeded")
		stopChurn()
		notes.requireImported(job)
	})
}

func TestImportSurvivesOwnerCrashAtEveryWrite(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	notes := startNotesCluster(t, clusterOptions{}, false)
	runRound := func(point string, skipCount int) (isTriggered bool) {
		notes.createTable()
		find := notes.watchTrigger(faults.Trigger{Point: point, Action: faults.ActionCrash, SkipCount: skipCount, MaxCount: 1}, notes.waitForOwner())
		job := notes.startImport()
		isTriggered = job.waitForTriggerOrEnd(find)
		notes.setTriggers(node.RoleWorker)
		notes.requireImported(job)
		return isTriggered
	}
	require.True(t, runRound("catalog.while_offline", 0))
	skipCount := 0
	for runRound(ownerPointPrefix, skipCount) {
		skipCount++
	}
	require.Greater(t, skipCount, 6)
}

// The owner stops with the table offline, and continues only after the job is cancelled and rolled back.
func TestCancelledImportNeverPublishes(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	notes := startNotesCluster(t, clusterOptions{}, false)
	notes.createTable()
	keyspaces, _, err := notes.client.Meta.KV.List(notes.makeStepContext(), metakv.KeyspacePrefix)
	require.NoError(t, err)
	wait := notes.armTrigger(faults.Trigger{Point: "catalog.while_offline", Action: faults.ActionPause}, notes.waitForOwner())
	job := notes.startImport()
	resume := wait().pause()
	job.controlJob("cancel")
	require.ErrorContains(t, job.waitForAnswer(), "was cancelled")
	resume()
	notes.setTriggers(node.RoleWorker)
	lines, err := notes.openSession(0, false).QueryLines(notes.makeStepContext(), "SELECT COUNT(*) FROM shop.notes")
	require.NoError(t, err)
	require.Equal(t, []string{"0"}, lines)
	remaining, _, err := notes.client.Meta.KV.List(notes.makeStepContext(), metakv.KeyspacePrefix)
	require.NoError(t, err)
	require.Len(t, remaining, len(keyspaces))
	notes.requireImported(notes.startImport())
}
