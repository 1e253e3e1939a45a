package pacing

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// clusterScenario describes a build under open-loop writes. Durations are in seconds.
type clusterScenario struct {
	storeCount, writesPerSecond int
	medianSeconds               float64
	// The build takes idleBuildSeconds at a share of saturatingShare or more.
	idleBuildSeconds float64
	// The build multiplies latencies by 1 + sensitivity * share, with the time constant lagSeconds. Its second half does so
	// ingestFactor times as much. It also multiplies the latency of tailSensitivity * share of the statements by 4.
	sensitivity, tailSensitivity, lagSeconds float64
	// driftDeviation is the standard deviation of the baseline's logarithm, which has a time constant of 3 s.
	driftDeviation float64
	// Each store, and meta, stalls stallsPerSecond times for a Pareto-distributed duration. One store has half of the writes.
	stallsPerSecond float64
	// From the build's start on, churnShare of the statements wait for a range that moves, in a third of the windows.
	churnShare float64
	// If it is not 0, the cluster stalls for 2 s at a third of the build, meta elects a leader, and latencies are multiplied by zoneLossFactor.
	zoneLossFactor float64
}

const (
	saturatingShare, ingestFactor, indexMaintenanceFactor = 0.6, 1.3, 1.3
	// maxModelSampleCount bounds the run time. Above it, a sample stands for several statements.
	maxModelSampleCount = 250
)

// clusterModel gives each statement a latency with the build and one without it.
type clusterModel struct {
	clusterScenario
	random      *rand.Rand
	policy      *policy
	budget      Budget
	windowIndex int
	// completions holds the statements by the window in which they end.
	completions map[int]*[classCount]Histogram
	// stallEndSeconds is indexed by store. Its last element is meta's.
	stallEndSeconds                    []float64
	drift, baselineFactor, laggedShare float64
	withBuild, withoutBuild            Histogram
}

// runBuild returns the build's duration, and the ratio of the p99 to that of the same statements without the build.
func (scenario clusterScenario) runBuild(seed uint64) (seconds, p99Ratio float64) {
	model := &clusterModel{
		clusterScenario: scenario, random: rand.New(rand.NewPCG(seed, 1)), policy: newPolicy(), baselineFactor: 1,
		completions: map[int]*[classCount]Histogram{}, stallEndSeconds: make([]float64, scenario.storeCount+1),
	}
	for range 100 {
		model.runWindow(0, false)
	}
	model.withBuild, model.withoutBuild, model.baselineFactor = Histogram{}, Histogram{}, indexMaintenanceFactor
	const maxSeconds = 300
	for progress := 0.0; progress < 1 && seconds < maxSeconds; seconds += windowDuration.Seconds() {
		if progress > 1.0/3 && model.zoneLossFactor > 0 {
			seconds += model.loseZone()
		}
		share := min(model.budget.GetShare(), saturatingShare)
		if progress += share / saturatingShare * windowDuration.Seconds() / scenario.idleBuildSeconds; progress > 0.5 {
			share *= ingestFactor
		}
		model.runWindow(share, true)
	}
	return seconds, float64(model.withBuild.GetP99()) / float64(model.withoutBuild.GetP99())
}

func (model *clusterModel) loseZone() (stallSeconds float64) {
	const stallWindowCount = 40
	exported := model.policy.exportState()
	model.stallEndSeconds[model.storeCount] = float64(model.windowIndex+stallWindowCount) * windowDuration.Seconds()
	model.baselineFactor, model.zoneLossFactor = model.baselineFactor*model.zoneLossFactor, 0
	for range stallWindowCount {
		model.runWindow(0, true)
	}
	model.policy = newPolicy()
	model.policy.importState(exported)
	return stallWindowCount * windowDuration.Seconds()
}

func (model *clusterModel) getCompletions(windowIndex int) *[classCount]Histogram {
	if model.completions[windowIndex] == nil {
		model.completions[windowIndex] = new([classCount]Histogram)
	}
	return model.completions[windowIndex]
}

func (model *clusterModel) advanceNoise(nowSeconds float64) {
	const driftRetention, minStallSeconds, maxStallSeconds, paretoShape = 1 - 1.0/60, 0.015, 1.5, 1.5
	model.drift = driftRetention*model.drift + model.driftDeviation*math.Sqrt(1-driftRetention*driftRetention)*model.random.NormFloat64()
	for node, endSeconds := range model.stallEndSeconds {
		if model.random.Float64() < model.stallsPerSecond*windowDuration.Seconds() {
			model.stallEndSeconds[node] = max(endSeconds, nowSeconds+min(minStallSeconds*math.Exp(model.random.ExpFloat64()/paretoShape), maxStallSeconds))
		}
	}
}

func (model *clusterModel) runWindow(share float64, hasWork bool) {
	windowSeconds, random := windowDuration.Seconds(), model.random
	nowSeconds, statementCount := float64(model.windowIndex)*windowSeconds, float64(model.writesPerSecond)*windowSeconds
	model.advanceNoise(nowSeconds)
	medianSeconds := model.medianSeconds * model.baselineFactor * math.Exp(model.drift+(0.06+model.driftDeviation/3)*random.NormFloat64())
	buildFactor := 1 + model.sensitivity*model.laggedShare*math.Exp(0.3*random.NormFloat64())
	sampleCount, hasChurn := min(statementCount, maxModelSampleCount), hasWork && random.IntN(3) == 0
	for range int(sampleCount) {
		startSeconds, store := nowSeconds+windowSeconds*random.Float64(), random.IntN(2)*random.IntN(model.storeCount)
		waitSeconds := max(model.stallEndSeconds[store], model.stallEndSeconds[model.storeCount], startSeconds) - startSeconds
		if hasChurn && random.Float64() < model.churnShare {
			waitSeconds += 5 * medianSeconds * random.ExpFloat64()
		}
		serviceSeconds := medianSeconds * math.Exp(0.33*random.NormFloat64())
		model.withoutBuild[findBucket(time.Duration((waitSeconds+serviceSeconds)*1e9))]++
		if random.Float64() < model.tailSensitivity*model.laggedShare {
			serviceSeconds *= 4
		}
		seconds := waitSeconds + serviceSeconds*buildFactor
		bucket := findBucket(time.Duration(seconds * 1e9))
		model.withBuild[bucket]++
		model.getCompletions(max(int((startSeconds+seconds)/windowSeconds), model.windowIndex))[ClassWrite][bucket] += statementCount / sampleCount
	}
	model.laggedShare += (share - model.laggedShare) * windowSeconds / (windowSeconds + model.lagSeconds)
	model.budget = model.policy.applyWindow(model.getCompletions(model.windowIndex), hasWork)
	delete(model.completions, model.windowIndex)
	model.windowIndex++
}

// runBuilds returns the sorted results of buildCount seeds.
func (scenario clusterScenario) runBuilds(buildCount int) (durations, p99Ratios []float64) {
	for seed := range buildCount {
		seconds, p99Ratio := scenario.runBuild(uint64(seed))
		durations, p99Ratios = append(durations, seconds), append(p99Ratios, p99Ratio)
	}
	slices.Sort(durations)
	slices.Sort(p99Ratios)
	return durations, p99Ratios
}
