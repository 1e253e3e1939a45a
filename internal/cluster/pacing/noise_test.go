package pacing

import (
	"flag"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"
)

var buildCount = flag.Int("build-count", 10, "number of modelled builds per scenario")

func makeOneHostScenario(modify func(*clusterScenario)) clusterScenario {
	scenario := clusterScenario{storeCount: 6, writesPerSecond: 5000, medianSeconds: 0.0033, idleBuildSeconds: 2.2, sensitivity: 0.9, lagSeconds: 0.01}
	modify(&scenario)
	return scenario
}

func makeNoisyScenario(storeCount int, sensitivity, churnShare, zoneLossFactor float64) clusterScenario {
	return clusterScenario{
		storeCount: storeCount, writesPerSecond: 167 * storeCount, medianSeconds: 0.015, idleBuildSeconds: 15, sensitivity: sensitivity, lagSeconds: 0.03,
		driftDeviation: 0.25, stallsPerSecond: 0.5, churnShare: churnShare, zoneLossFactor: zoneLossFactor,
	}
}

func TestBudgetFollowsOnlyTheLatencyThatTheBuildCauses(t *testing.T) {
	for _, test := range []struct {
		name string
		// The limits apply to the medians. A maxP99Ratio above guardRatio is a known miss; see journal/latency-attribution.md.
		maxSeconds, maxP99Ratio float64
		scenario                clusterScenario
	}{
		{"quiet", 6, guardRatio, makeOneHostScenario(func(*clusterScenario) {})},
		{"quiet, 500 writes per second", 8, guardRatio, makeOneHostScenario(func(scenario *clusterScenario) { scenario.writesPerSecond = 500 })},
		{"quiet, sensitive", 12, 1.7, makeOneHostScenario(func(scenario *clusterScenario) { scenario.sensitivity = 3 })},
		{"quiet, sensitive tail", 38, 1.65, makeOneHostScenario(func(scenario *clusterScenario) {
			scenario.sensitivity, scenario.tailSensitivity, scenario.idleBuildSeconds = 0.2, 0.06, 10
		})},
		{"quiet, slowly draining queues", 8, 2.2, makeOneHostScenario(func(scenario *clusterScenario) {
			scenario.writesPerSecond, scenario.medianSeconds, scenario.sensitivity, scenario.lagSeconds = 21_000, 0.01, 3, 0.15
		})},
		{"quiet, churn", 24, guardRatio, makeOneHostScenario(func(scenario *clusterScenario) { scenario.churnShare, scenario.idleBuildSeconds = 0.1, 10 })},
		{"quiet, zone loss", 25, guardRatio, makeOneHostScenario(func(scenario *clusterScenario) { scenario.zoneLossFactor, scenario.idleBuildSeconds = 2, 10 })},
		{"quiet, long", 22, guardRatio, makeOneHostScenario(func(scenario *clusterScenario) { scenario.idleBuildSeconds = 10 })},
		{"6 stores, harmless", 24, guardRatio, makeNoisyScenario(6, 0.2, 0, 0)},
		{"54 stores, harmless", 21, guardRatio, makeNoisyScenario(54, 0.2, 0, 0)},
		{"1000 stores, harmless", 21, guardRatio, makeNoisyScenario(1000, 0.2, 0, 0)},
		{"6 stores, churn", 32, guardRatio, makeNoisyScenario(6, 0.6, 0.1, 0)},
		{"300 stores", 25, guardRatio, makeNoisyScenario(300, 0.6, 0, 0)},
		{"300 stores, churn, zone loss", 30, guardRatio, makeNoisyScenario(300, 0.6, 0.1, 2)},
		{"300 stores, sensitive", 42, guardRatio, makeNoisyScenario(300, 2, 0, 0)},
		{"300 stores, very sensitive", 75, 1.8, makeNoisyScenario(300, 5, 0, 0)},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			durations, ratios := test.scenario.runBuilds(*buildCount)
			median, ninthDecile := *buildCount/2, *buildCount*9/10-1
			t.Logf("%-32s seconds: median=%.1f p90=%.1f; p99_ratio: median=%.2f p90=%.2f; within_guard=%d", test.name,
				durations[median], durations[ninthDecile], ratios[median], ratios[ninthDecile], sort.SearchFloat64s(ratios, guardRatio+1e-9))
			require.LessOrEqual(t, durations[median], test.maxSeconds)
			require.LessOrEqual(t, ratios[median], test.maxP99Ratio)
		})
	}
}
