package simulation

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed       = flag.Uint64("seed", 1, "the first seed of TestSimulation")
	seedCount       = flag.Uint64("seed-count", 300, "the number of seeds of TestSimulation; 1 prints the logs")
	scenarioName    = flag.String("scenario", "", "a scenario for TestSimulation, instead of the random fault mixes")
	maxFailureCount = flag.Int("max-failures", 1, "the number of failed seeds after which no further seed starts")
	replayCount     = flag.Uint64("replay-count", 20, "the number of seeds of TestSimulationReplaysSeed")
)

// hangTimeout is in real time, and a thousand times the usual duration of a run.
const hangTimeout = 3 * time.Minute

func TestMain(m *testing.M) {
	// The catalog logs through the default logger.
	slog.SetDefault(slog.New(slog.DiscardHandler))
	debug.SetGCPercent(300)
	setThreadCount(runtime.GOMAXPROCS(0))
	debug.SetTraceback("all")
	os.Exit(m.Run())
}

// setThreadCount sets the number of seeds that run at once.
func setThreadCount(threadCount int) {
	runtime.GOMAXPROCS(threadCount)
	// Pooled objects keep finished runs alive for one more collection, so the heap would grow geometrically.
	debug.SetMemoryLimit(1<<30 + int64(threadCount)*(384<<20))
}

// runSeeds runs consecutive seeds on all cores, and returns their violations in the order of the seeds.
func runSeeds(first, count uint64, run func(Config) Result) (total Statistics, violations []error) {
	var mutex sync.Mutex
	var startedCount atomic.Uint64
	var group sync.WaitGroup
	violationsBySeed := map[uint64]error{}
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < count; offset = startedCount.Add(1) - 1 {
				watchdog := time.AfterFunc(hangTimeout, func() {
					panic(fmt.Sprintf("seed=%d: a task spins, or blocks outside concurrency.Runtime", first+offset))
				})
				result := run(NewConfig(first + offset))
				watchdog.Stop()
				mutex.Lock()
				if total.Add(result.Statistics); result.Violation != nil {
					violationsBySeed[first+offset] = result.Violation
				}
				if len(violationsBySeed) >= *maxFailureCount {
					startedCount.Store(count)
				}
				mutex.Unlock()
			}
		})
	}
	group.Wait()
	for _, seed := range slices.Sorted(maps.Keys(violationsBySeed)) {
		violations = append(violations, fmt.Errorf("seed=%d: %w", seed, violationsBySeed[seed]))
	}
	return total, violations
}

func requireNoViolation(t *testing.T, first, count uint64, run func(Config) Result) Statistics {
	total, violations := runSeeds(first, count, run)
	t.Logf("%d seeds from %d: %+v", count, first, total)
	if len(violations) > 0 {
		t.Fatalf("violations:\n%v", errors.Join(violations...))
	}
	return total
}

// TestSimulation runs the random fault mixes. To replay a seed with its logs:
//
//	make simulate SEED=N SEEDS=1
func TestSimulation(t *testing.T) {
	run := Run
	if *scenarioName != "" {
		require.Contains(t, slices.Sorted(maps.Keys(scenarios)), *scenarioName)
		run = scenarios[*scenarioName].runSeed
	}
	requireNoViolation(t, *firstSeed, *seedCount, func(config Config) Result {
		if *seedCount == 1 {
			config.LogOutput = os.Stdout
		}
		return run(config)
	})
}

func TestSimulationReplaysSeed(t *testing.T) {
	var traceHashes sync.Map
	requireNoViolation(t, *firstSeed, *replayCount, func(config Config) Result {
		first := Run(config)
		// Logs must not change a run, or a failed seed could not be studied.
		config.LogOutput = io.Discard
		second := Run(config)
		if _, isRepeated := traceHashes.LoadOrStore(first.TraceHash, nil); isRepeated || first.TraceHash != second.TraceHash || first.Statistics != second.Statistics {
			return Result{Violation: fmt.Errorf("is_hash_repeated=%t, first=%+v, second=%+v", isRepeated, first, second)}
		}
		return Result{Statistics: first.Statistics}
	})
}
