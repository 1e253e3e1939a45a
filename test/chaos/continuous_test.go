package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/test/history"
)

const (
	continuousFaultCount = 30
	// The MySQL errors with which a repeated statement reports that its first attempt took effect.
	indexExistsErrorNumber  = 1061
	indexMissingErrorNumber = 1091
)

// TestContinuousFaults creates, checks and drops indexes in a loop while faults keep arriving. The
// table is small, so that schema transitions, range changes and recoveries take most of the time.
func TestContinuousFaults(t *testing.T) {
	requireFullRun(t)
	runSeeds(t, runContinuousSeed)
}

func runContinuousSeed(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	cluster := startCluster(t, clusterOptions{
		storeCount: 4 + random.IntN(2), rowCount: 50_000, rangeCount: 10, seed: seed,
		metaFlags: []string{"--gc-retention=1s"}, workerFlags: []string{"--checkpoint-rows=5000", "--merge-width=4"},
	})
	cluster.startLoad()
	stopChurn := cluster.startChurn(60)
	var isHealed atomic.Bool
	cluster.background.Go(func() {
		cluster.runOverlappingFaults(random, continuousFaultCount)
		isHealed.Store(true)
	})

	for round := 1; ; round++ {
		index := []indexDefinition{customerIndex, uniqueIndex}[round%2]
		index.Name = fmt.Sprintf("idx_%03d", round)
		stopProbe := cluster.recorder.ProbeIndex(index.IndexProbe)
		cluster.executeSchemaChange(formatCreateStatement([]indexDefinition{index}), indexExistsErrorNumber)
		cluster.waitUntil("the index is public and matches the table", func(context.Context) error { return cluster.checkOnlyIndex(history.Table) })
		if isHealed.Load() {
			t.Logf("build_count=%d", round)
			break
		}
		call := cluster.recorder.GetElapsedTime()
		if cluster.executeSchemaChange("DROP INDEX "+index.Name+" ON "+history.Table, indexMissingErrorNumber) {
			cluster.recorder.RecordIndexEvent(history.IndexDropped, index.Name, call, "")
		}
		stopProbe()
	}
	stopChurn()
	cluster.checkCluster(1)
	cluster.checkNoOrphanReplica()
}

// runOverlappingFaults starts count faults at random intervals, and returns once all have healed.
func (cluster *testCluster) runOverlappingFaults(random *rand.Rand, count int) {
	var running sync.WaitGroup
	for _, fault := range drawSchedule(random, count) {
		if fault.duration = fault.duration * 2 / 3; cluster.sleep(drawDuration(random, 0, 3*time.Second)) {
			running.Go(func() { cluster.runFault(fault) })
		}
	}
	running.Wait()
}

// checkOnlyIndex fails the test at a wrong entry. It returns an error unless it has compared exactly one index.
func (cluster *testCluster) checkOnlyIndex(tableName string) error {
	report, err := cluster.client.CheckReplicas(cluster.makeStepContext(), tableName)
	require.False(cluster.t, errors.Is(err, history.ErrIndexMismatch) || errors.Is(err, history.ErrReplicaMismatch), "%v", err)
	return errors.Join(err, expectTrue(report.IndexCount == 1, "%d indexes are public", report.IndexCount))
}

// executeSchemaChange repeats a statement until it succeeds or fails with repeatErrorNumber, and then
// waits for the jobs of abandoned attempts.
func (cluster *testCluster) executeSchemaChange(statement string, repeatErrorNumber uint16) (isAcknowledged bool) {
	cluster.t.Helper()
	ctx := cluster.makeStepContext()
	require.NoError(cluster.t, cluster.gateways.RunUntilSuccess(ctx, func(session *history.Session) error {
		_, err := session.Execute(ctx, statement)
		cluster.recordEvent("%s: error=%v", statement, err)
		if isAcknowledged = err == nil; history.GetErrorNumber(err) == repeatErrorNumber {
			return nil
		}
		return err
	}), statement)
	cluster.waitUntil("no job is active", cluster.checkJobsFinished)
	return isAcknowledged
}

func (cluster *testCluster) checkJobsFinished(ctx context.Context) error {
	entries, _, err := cluster.client.Meta.KV.List(ctx, "backfill/status/")
	return errors.Join(err, expectTrue(len(entries) == 0, "%d keys of active jobs remain", len(entries)))
}
