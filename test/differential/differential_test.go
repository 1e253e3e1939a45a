package differential

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/localcluster/mysqltest"
	"rangefill/internal/operator/sqlclient"
	"rangefill/internal/sqlengine/scalar"
)

var (
	firstSeed       = flag.Uint64("seed", 1, "first seed; each seed has tables of its own")
	seedCount       = flag.Uint64("seed-count", 9, "number of seeds")
	duration        = flag.Duration("duration", 0, "time after which no further seed starts; 0 = no limit")
	statementCount  = flag.Int("statements", 1000, "executions for each seed")
	workerCount     = flag.Int("workers", 4, "seeds that run at once")
	shardedSeedStep = flag.Uint64("sharded-seed-step", 3, "the multiples of this seed have sharded tables and indexes in the cluster")
	outputDirectory = flag.String("output-directory", "", "if set, receives SEED.sql, which recreates the tables and lists each statement that was not answered as by MySQL")
)

const (
	// maxRejectedShare bounds the statements with matching types that only MySQL answers, and maxMixedRejectedShare the others.
	maxRejectedShare      = 0.02
	maxMixedRejectedShare = 0.22
	// minSeedsPerCrash bounds the crashes of MySQL, each of which ends all running seeds.
	minSeedsPerCrash = 100
)

// errReferenceFailed marks an error of MySQL outside of a compared answer.
var errReferenceFailed = errors.New("MySQL has failed")

func markReferenceError(sessionIndex int, err error) error {
	if sessionIndex == 0 {
		return errors.Join(errReferenceFailed, err)
	}
	return err
}

// outcomeCounts counts executions by whether their types are mixed, and by outcome.
type outcomeCounts struct {
	sync.Mutex
	counts           map[bool]map[outcome]int
	abortedSeedCount atomic.Uint64
}

func newOutcomeCounts() *outcomeCounts {
	return &outcomeCounts{counts: map[bool]map[outcome]int{false: {}, true: {}}}
}

func TestDifferential(t *testing.T) {
	reference, err := sql.Open("mysql", mysqltest.StartServer(t).FormatDSN())
	require.NoError(t, err)
	defer reference.Close()
	cluster := clustertest.Start(t, localcluster.Config{StoreCount: 3, WorkerCount: 1, GatewayCount: 1})
	gateway, err := sqlclient.Open(cluster.GetAddresses(node.RoleGateway), cluster.CertsDirectory)
	require.NoError(t, err)
	defer gateway.Close()

	checkQuotients(t, reference, gateway)
	checkParameterTypes(t, reference, gateway)
	checkRegressions(t, reference, gateway)
	checkConversions(t, reference, gateway)
	checkJoinCancellation(t, gateway)
	checkInterleavedTransactions(t, reference, gateway)
	totals := newOutcomeCounts()
	var group errgroup.Group
	group.SetLimit(*workerCount)
	seed := *firstSeed
	for start := time.Now(); seed < *firstSeed+*seedCount && (*duration == 0 || time.Since(start) < *duration); seed++ {
		current := &trial{T: t, schema: newSchema(seed), seed: seed, totals: totals}
		group.Go(func() error { return current.runSeed(t.Context(), reference, gateway) })
	}
	require.NoError(t, group.Wait())
	for _, isMixed := range []bool{false, true} {
		counts, executionCount := totals.counts[isMixed], 0
		for _, count := range counts {
			executionCount += count
		}
		for _, kind := range slices.Sorted(maps.Keys(counts)) {
			t.Logf("mixed_types=%-5t %8d %6.2f%% %s", isMixed, counts[kind], 100*float64(counts[kind])/float64(executionCount), kind)
		}
		assert.Greater(t, counts[equalAnswers], executionCount/2, "too few statements are valid")
		rejectedCount := float64(counts[rejected] + counts[addedError])
		assert.True(t, isMixed || rejectedCount < maxRejectedShare*float64(executionCount), "too many statements are rejected")
		assert.Less(t, rejectedCount, maxMixedRejectedShare*float64(executionCount), "too many statements are rejected")
	}
	assert.LessOrEqual(t, totals.abortedSeedCount.Load(), uint64(*workerCount)*(1+(seed-*firstSeed)/minSeedsPerCrash), "too many seeds ended early")
}

// trial is the run of one seed.
type trial struct {
	*testing.T
	*schema
	seed   uint64
	totals *outcomeCounts
	// sessions are MySQL, the cluster without secondary indexes, and the cluster with them.
	sessions [3]*sql.Conn
	script   strings.Builder
}

func (trial *trial) getDatabase(sessionIndex int) string {
	return fmt.Sprintf("seed%d_%d", trial.seed, sessionIndex)
}

func (trial *trial) closeSessions(ctx context.Context) {
	for index, session := range trial.sessions {
		if session != nil {
			_, _ = session.ExecContext(ctx, "DROP DATABASE "+trial.getDatabase(index))
			_ = session.Close()
		}
	}
}

func (trial *trial) openSessions(ctx context.Context, reference, gateway *sql.DB, setup []string) (err error) {
	trial.script.WriteString(strings.Join(setup, ";\n") + ";\n")
	for index, pool := range []*sql.DB{reference, gateway, gateway} {
		if trial.sessions[index], err = pool.Conn(ctx); err != nil {
			return markReferenceError(index, err)
		}
		// One session of the cluster scans rows and the other blocks.
		if index > 0 {
			if _, err := trial.sessions[index].ExecContext(ctx, "SET block_scan_mode = "+[]string{"'OFF'", "'EAGER'"}[(trial.seed+uint64(index))%2]); err != nil {
				return err
			}
		}
		database := trial.getDatabase(index)
		for _, text := range append([]string{"SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci", "SET autocommit = 1, sql_mode = '" + scalar.DefaultMode + "'", "CREATE DATABASE " + database, "USE " + database}, setup...) {
			if index < 2 && strings.HasPrefix(text, "ALTER") {
				continue
			}
			if index > 0 && trial.isSharded() {
				text = trial.addShards(text, index)
				fmt.Fprintf(&trial.script, "-- session=%d\t%.2000s\n", index, text)
			}
			if _, err := trial.sessions[index].ExecContext(ctx, text); err != nil {
				return fmt.Errorf("seed=%d session=%d: %.300s: %w", trial.seed, index, text, markReferenceError(index, err))
			}
		}
	}
	return nil
}

func (trial *trial) isSharded() bool { return trial.idStep > 1 }

// addShards shards the table that a statement creates, or three of the indexes that it adds.
func (trial *trial) addShards(text string, sessionIndex int) string {
	shardCount := []int{2, 3, 7, 40}[(len(text)+sessionIndex)%4]
	if strings.HasPrefix(text, "CREATE TABLE") {
		return fmt.Sprint(text, " PARTITION BY KEY () PARTITIONS ", shardCount)
	}
	return strings.ReplaceAll(text, ", ADD INDEX", fmt.Sprintf(` SECONDARY_ENGINE_ATTRIBUTE '{"shards": %d}', ADD INDEX`, shardCount))
}

func (trial *trial) runSeed(ctx context.Context, reference, gateway *sql.DB) error {
	defer trial.closeSessions(ctx)
	// Consecutive ids would share a shard.
	if trial.idStep = 1; trial.seed%*shardedSeedStep == 0 {
		trial.idStep = 5
	}
	err := trial.openSessions(ctx, reference, gateway, trial.makeSetup())
	// A snapshot for each statement costs the cluster most of its time.
	if err == nil && trial.seed%8 != 0 {
		err = trial.runEverywhere(ctx, "SET autocommit = 0")
	}
	for count := 0; count < *statementCount && err == nil; {
		generated := trial.makeStatement(trial.isDrawn(50))
		// A statement that runs again with other values reuses its plan.
		executions, isPrepared := make([]execution, 1+min(len(generated.parameters), trial.IntN(3))), trial.isDrawn(40)
		for index := range executions {
			executions[index] = trial.bindParameters(generated)
		}
		count, err = count+len(executions), trial.runStatement(ctx, generated, executions, isPrepared)
	}
	if errors.Is(err, errReferenceFailed) && (trial.sessions[0] == nil || trial.sessions[0].PingContext(ctx) != nil) {
		trial.totals.abortedSeedCount.Add(1)
		trial.Logf("seed=%d ends early, because MySQL has crashed: %v", trial.seed, err)
		for deadline := time.Now().Add(time.Minute); err != nil && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			err = reference.PingContext(ctx)
		}
	}
	if *outputDirectory != "" && err == nil {
		err = os.WriteFile(filepath.Join(*outputDirectory, fmt.Sprint(trial.seed, ".sql")), []byte(trial.script.String()), 0o600)
	}
	return err
}

func (trial *trial) runEverywhere(ctx context.Context, text string) error {
	for index, session := range trial.sessions {
		if _, err := session.ExecContext(ctx, text); err != nil {
			return fmt.Errorf("seed=%d: %s: %w", trial.seed, text, markReferenceError(index, err))
		}
	}
	return nil
}

func (trial *trial) runStatement(ctx context.Context, generated statement, executions []execution, isPrepared bool) error {
	var runners [3]*runner
	for index, session := range trial.sessions {
		runners[index] = &runner{session: session, statement: generated, isPrepared: isPrepared}
		defer runners[index].closeStatement()
	}
	for _, current := range executions {
		var answers [3]answer
		for index, runner := range runners {
			start := time.Now()
			if answers[index] = runner.getAnswer(ctx, current); time.Since(start) > time.Second {
				fmt.Fprintf(&trial.script, "-- slow\tseed=%d session=%d duration=%s\t%s\n", trial.seed, index, time.Since(start), current.text)
			}
		}
		result := compareAnswers(answers[0], answers[1], answers[2])
		if result == wrongAnswer || result == wrongError {
			result = cmp.Or(explainDifference(ctx, *runners[0], current, func(repeated answer) bool {
				return repeated.err == nil && slices.Contains([]outcome{equalAnswers, otherRepresentative, errorChangedByIndex}, compareAnswers(repeated, answers[1], answers[2]))
			}), result)
		}
		if trial.recordOutcome(generated, current, isPrepared, result, answers); result == crashedReference {
			return markReferenceError(0, answers[0].err)
		}
		// Most writes are undone, so that the tables keep their variety.
		if ending := trial.pickFrom("COMMIT|ROLLBACK|ROLLBACK|ROLLBACK"); generated.writtenTables != nil {
			if result != equalAnswers || strings.HasPrefix(generated.text, "DELETE") || answers[0].affectedRowCount > 3 {
				ending = "ROLLBACK"
			} else if ending == "COMMIT" {
				trial.script.WriteString(current.text + ";\n")
			}
			if err := trial.runEverywhere(ctx, ending); err != nil {
				return err
			}
		}
	}
	return nil
}

func (trial *trial) recordOutcome(generated statement, current execution, isPrepared bool, result outcome, answers [3]answer) {
	trial.totals.Lock()
	trial.totals.counts[generated.isMixed][result]++
	trial.totals.Unlock()
	if result == equalAnswers {
		return
	}
	expected, actual := answers[0], answers[1]
	if result == changedByIndex || result == errorChangedByIndex {
		expected, actual = answers[1], answers[2]
	} else if compareWithReference(expected, answers[2]) == result {
		actual = answers[2]
	}
	report := fmt.Sprintf("%s\tseed=%d mixed=%t prepared=%t\t%s\texpected %s\tactual %s", result, trial.seed, generated.isMixed, isPrepared, current.text,
		expected.describeDifference(actual), actual.describeDifference(expected))
	if trial.script.WriteString("-- " + report + "\n"); slices.Contains(failingOutcomes, result) {
		trial.Error(report)
	}
}
