package simulation

import (
	"flag"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestSimulation")
	seedCount = flag.Uint64("seed-count", 500, "the number of seeds of TestSimulation; 1 prints the logs")
)

func TestMain(m *testing.M) {
	// The catalog logs through the default logger.
	slog.SetDefault(slog.New(slog.DiscardHandler))
	// A run's heap is a few megabytes, so by default most of the time would go to collecting it.
	debug.SetGCPercent(800)
	os.Exit(m.Run())
}

// runSeeds runs consecutive seeds on all cores until one has a violation, which it returns.
func runSeeds(first, count uint64, adjust func(config *Config)) (total Statistics, failedSeed uint64, violation error) {
	var mutex sync.Mutex
	var startedCount atomic.Uint64
	var group sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < count; offset = startedCount.Add(1) - 1 {
				config := NewConfig(first + offset)
				adjust(&config)
				result := Run(config)
				mutex.Lock()
				total.Add(result.Statistics)
				if result.Violation != nil && (violation == nil || config.Seed < failedSeed) {
					failedSeed, violation = config.Seed, result.Violation
					startedCount.Store(count)
				}
				mutex.Unlock()
			}
		})
	}
	group.Wait()
	return total, failedSeed, violation
}

func requireNoViolation(t *testing.T, first, count uint64, adjust func(config *Config)) Statistics {
	total, failedSeed, violation := runSeeds(first, count, adjust)
	require.NoError(t, violation, "seed=%d", failedSeed)
	t.Logf("%d seeds: %+v", count, total)
	return total
}

// TestSimulation runs the random fault mixes. To replay a seed with its logs:
//
//	go test -tags gms_pure_go ./test/simulation -run 'TestSimulation$' -v -args -seed N -seed-count 1
func TestSimulation(t *testing.T) {
	requireNoViolation(t, *firstSeed, *seedCount, func(config *Config) {
		if *seedCount == 1 {
			t.Logf("%+v", *config)
			config.Logger = slog.New(slog.NewTextHandler(os.Stdout, nil))
		}
	})
}

func TestSimulationReplaysSeed(t *testing.T) {
	traceHashes := map[uint64]bool{}
	for seed := range uint64(60) {
		result := Run(NewConfig(seed))
		require.Equal(t, result, Run(NewConfig(seed)), "seed=%d", seed)
		traceHashes[result.TraceHash] = true
	}
	require.Len(t, traceHashes, 60)
}

// removeFaults leaves a build of many checkpoints under writes.
func removeFaults(config *Config) {
	*config = Config{
		Seed: config.Seed, RowCount: 80, WorkerCount: 2, ClientCount: 1, SlotCount: config.SlotCount, SlotBytes: config.SlotBytes,
		Sizing: config.Sizing, SampleProbability: config.SampleProbability, FaultDuration: config.FaultDuration, WriteInterval: 40 * time.Millisecond,
	}
	config.Sizing.CheckpointRowLimit = 10
}

func addWorkerFaults(config *Config) {
	removeFaults(config)
	config.WorkerFaultWeight, config.CommitFaultProbability = 20, 0.08
}

func addZombies(config *Config) {
	addWorkerFaults(config)
	config.LateApplyProbability, config.DuplicateProbability, config.CommitFaultProbability = 0.15, 0.1, 0.03
}

func addChurn(config *Config) {
	removeFaults(config)
	config.ChurnInterval, config.StaleDirectoryProbability = 5*time.Millisecond, 0.3
}

func addStalledTransactions(config *Config) {
	removeFaults(config)
	config.StallProbability, config.WriteInterval = 0.2, 5*time.Millisecond
}

func addLateOnePhaseCommits(config *Config) {
	removeFaults(config)
	config.OnePhaseProbability, config.LateApplyProbability = 0.9, 0.2
	config.WriteInterval, config.ChurnInterval = 10*time.Millisecond, 100*time.Millisecond
}

func addGarbageCollection(config *Config) {
	addZombies(config)
	config.CollectionInterval = 20 * time.Millisecond
}

// TestSimulationScenarios concentrates on one kind of fault at a time, and checks that it occurred.
func TestSimulationScenarios(t *testing.T) {
	for name, scenario := range map[string]struct {
		adjust    func(config *Config)
		getCounts func(total Statistics) []int
	}{
		"owner and worker faults between any two etcd writes": {addWorkerFaults,
			func(total Statistics) []int { return []int{total.OwnerReturnCount, total.RestartCount} }},
		"zombies with different bytes": {addZombies,
			func(total Statistics) []int { return []int{total.ZombieIngestCount, total.StaleTokenCount} }},
		"churn with a stale directory": {addChurn,
			func(total Statistics) []int { return []int{total.StaleEpochCount, total.StaleLookupCount} }},
		"stalled transactions": {addStalledTransactions,
			func(total Statistics) []int { return []int{total.CommitCount} }},
		"one-phase commits that arrive after their leases": {addLateOnePhaseCommits,
			func(total Statistics) []int { return []int{total.OnePhaseCommitCount, total.RefusedCommitCount} }},
		"garbage collection with tiny retention": {addGarbageCollection,
			func(total Statistics) []int { return []int{total.ComparisonCount} }},
		"controls at every transition": {func(config *Config) {
			removeFaults(config)
			config.ControlWeight, config.WorkerFaultWeight, config.CommitFaultProbability = 10, 3, 0.04
		}, func(total Statistics) []int { return []int{total.PauseCount, total.RollbackCount} }},
		"lost and corrupt runs": {func(config *Config) {
			removeFaults(config)
			config.StoreFaultWeight, config.CommitFaultProbability = 20, 0.08
		}, func(total Statistics) []int { return []int{total.RescanCheckpointCount, total.CombineCheckpointCount} }},
		"unknown commit outcomes": {func(config *Config) {
			removeFaults(config)
			config.LossProbability, config.LongDelayProbability = 0.02, 0.005
		}, func(total Statistics) []int { return []int{total.UnknownOutcomeCount} }},
		"duplicates in a unique index": {func(config *Config) {
			addWorkerFaults(config)
			config.DuplicateCodeProbability, config.CommitFaultProbability = 0.01, 0.01
		}, func(total Statistics) []int { return []int{total.DuplicateKeyCount} }},
		"a worker that reaches etcd but no store": {func(config *Config) {
			addWorkerFaults(config)
			config.MaxStoreCutDuration = time.Minute
		}, func(total Statistics) []int { return []int{total.RevocationCount} }},
		"stragglers": {func(config *Config) {
			removeFaults(config)
			config.Sizing.CheckpointRowLimit, config.Sizing.SubtaskRowCount, config.LossProbability = 3, 80, 0.03
		}, func(total Statistics) []int { return []int{total.SplitCount} }},
	} {
		t.Run(name, func(t *testing.T) {
			total := requireNoViolation(t, 1, 60, scenario.adjust)
			require.Positive(t, total.PublicCount)
			require.NotContains(t, scenario.getCounts(total), 0)
		})
	}
}
