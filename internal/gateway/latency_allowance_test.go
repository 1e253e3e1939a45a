package gateway

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// clusterModel gives each statement a latency that depends on the number of statements that run on all gateways.
type clusterModel struct {
	gatewayCount, connectionCount int
	roundTrip                     time.Duration
	getLatency                    func(runningCount int) time.Duration
}

// runClosedLoop returns the throughput of one gateway, and the median latency in a slot, of the second half of duration.
func (model clusterModel) runClosedLoop(duration time.Duration) (statementsPerSecond float64, medianLatency time.Duration) {
	const step = 10 * time.Millisecond
	type statement struct {
		entry              *ticket
		latency, endUptime time.Duration
	}
	random := rand.New(rand.NewPCG(1, 2))
	var queues []*admissionQueue
	var statements []statement
	for range model.gatewayCount {
		queue := newAdmissionQueue()
		queues = append(queues, queue)
		for range model.connectionCount {
			statements = append(statements, statement{entry: queue.addTicket(0)})
		}
	}
	var latencies []time.Duration
	for now := step; now < duration; now += step {
		runningCount := 0
		for _, queue := range queues {
			if now%watchInterval == 0 {
				queue.handleTick(now, model.roundTrip)
			}
			runningCount += model.connectionCount - queue.waiting.Len()
		}
		for index := range statements {
			switch current := &statements[index]; {
			case current.entry.owner == &current.entry.queue.waiting:
			case current.endUptime == 0:
				current.latency = time.Duration(float64(model.getLatency(runningCount)) * (0.7 + 0.6*random.Float64()))
				current.endUptime = now + current.latency
			case now >= current.endUptime:
				if current.entry.releaseSlot(now); now >= duration/2 {
					latencies = append(latencies, current.latency)
				}
				*current = statement{entry: current.entry.queue.addTicket(now)}
			}
		}
	}
	slices.Sort(latencies)
	return float64(len(latencies)) / float64(model.gatewayCount) / (duration / 2).Seconds(), latencies[len(latencies)/2]
}

func TestLatencyThatSlotsDoNotCauseCostsNoThroughput(t *testing.T) {
	const connectionCount = 500
	for name, delay := range map[string]struct{ latency, roundTrip time.Duration }{
		"slow disks":        {300 * time.Millisecond, time.Millisecond},
		"slower disks":      {550 * time.Millisecond, time.Millisecond},
		"disks at the cap":  {750 * time.Millisecond, time.Millisecond},
		"very slow disks":   {1200 * time.Millisecond, time.Millisecond},
		"disks of 2 s":      {2 * time.Second, time.Millisecond},
		"slow network":      {300 * time.Millisecond, 80 * time.Millisecond},
		"very slow network": {1500 * time.Millisecond, 300 * time.Millisecond},
	} {
		model := clusterModel{1, connectionCount, delay.roundTrip, func(int) time.Duration { return delay.latency }}
		throughput, _ := model.runClosedLoop(time.Minute)
		require.Greater(t, throughput, 0.9*connectionCount/delay.latency.Seconds(), name)
	}
}

func TestOverloadByManyGatewaysKeepsLatencyBounded(t *testing.T) {
	for _, gatewayCount := range []int{1, 4, 16, 32} {
		const statementsPerSecond = 2000
		model := clusterModel{gatewayCount, 1000, time.Millisecond, func(runningCount int) time.Duration {
			return time.Duration(runningCount) * time.Second / statementsPerSecond
		}}
		_, medianLatency := model.runClosedLoop(2 * time.Minute)
		t.Logf("gateway_count=%d median_latency=%s", gatewayCount, medianLatency)
		require.Less(t, medianLatency, max(minTargetLatency, model.getLatency(gatewayCount*minSlotCount))*3/2, "gateway_count=%d", gatewayCount)
	}
}

func TestAllowanceNeedsUniformDelayWithoutTimeouts(t *testing.T) {
	for name, window := range map[string]struct {
		step                 time.Duration
		canRaise, isExpected bool
	}{"uniform": {time.Millisecond, true, true}, "queued": {20 * time.Millisecond, true, false}, "timeouts": {time.Millisecond, false, false}} {
		var allowance latencyAllowance
		for index := range latencyWindowLength {
			allowance.recordLatency(0, 200*time.Millisecond+time.Duration(index)*window.step, minSlotCount, true, window.canRaise)
		}
		require.Equal(t, window.isExpected, allowance.allowedLatency > 0, name)
	}
}

// Each gateway takes the latency that the others cause for a slow cluster, so their steps must not build on each other.
func TestStepsAboveSharedLatencyDoNotAccumulate(t *testing.T) {
	for gatewayCount, statementsPerSecond := range map[int]time.Duration{1: 30, 4: 100, 16: 400, 48: 2000} {
		model := clusterModel{gatewayCount, 300, time.Millisecond, func(runningCount int) time.Duration {
			return time.Duration(runningCount) * time.Second / statementsPerSecond
		}}
		_, medianLatency := model.runClosedLoop(4 * time.Minute)
		t.Logf("gateway_count=%d median_latency=%s", gatewayCount, medianLatency)
		require.Less(t, medianLatency, model.getLatency(gatewayCount*minSlotCount)*8/5, "gateway_count=%d", gatewayCount)
	}
}

func TestWithdrawalResetsOnlySlotsThatAllowanceAdded(t *testing.T) {
	const slotCount, baseLatency = 500, time.Second
	for roundTrip, expectedSlotCount := range map[time.Duration]float64{time.Millisecond: minSlotCount, 100 * time.Millisecond: slotCount} {
		queue := newAdmissionQueue()
		queue.slotCount, queue.allowance = slotCount, latencyAllowance{baseLatency: baseLatency, allowedLatency: baseLatency * 3 / 2}
		queue.handleTick(0, roundTrip)
		for range latencyWindowLength {
			queue.recordLatency(0, 2*baseLatency)
		}
		require.Zero(t, queue.allowance.allowedLatency)
		require.Equal(t, expectedSlotCount, queue.slotCount, "round_trip=%s", roundTrip)
	}
}

func TestKnownBugAmbiguousLatencyAfterOverloadLeavesFewestSlots(t *testing.T) {
	const connectionCount, overloadedStatementCount, latency = 500, 1000, 800 * time.Millisecond
	statementCount := 0
	model := clusterModel{1, connectionCount, time.Millisecond, func(runningCount int) time.Duration {
		if statementCount++; statementCount < overloadedStatementCount {
			return time.Duration(runningCount) * 10 * time.Millisecond
		}
		return latency
	}}
	throughput, _ := model.runClosedLoop(4 * time.Minute)
	expectedThroughput := 0.9 * connectionCount / latency.Seconds()
	require.Less(t, throughput, expectedThroughput, "the bug is fixed; require expectedThroughput")
	t.Skipf("expected failure: statements_per_second=%.0f, expected at least %.0f", throughput, expectedThroughput)
}

func TestAllowanceDoesNotProlongSlotLifetime(t *testing.T) {
	queue := newAdmissionQueue()
	queue.allowance.allowedLatency = maxSlotLifetime
	entry := queue.addTicket(0)
	queue.handleTick(maxSlotLifetime-watchInterval, time.Millisecond)
	require.Same(t, &queue.running, entry.owner)
	queue.handleTick(maxSlotLifetime, time.Millisecond)
	require.NotSame(t, &queue.running, entry.owner)
}

func TestKnownBugLatencyNearSlotLifetimeLeavesFewestSlots(t *testing.T) {
	const connectionCount, latency = 500, 4 * time.Second
	model := clusterModel{1, connectionCount, time.Millisecond, func(int) time.Duration { return latency }}
	throughput, _ := model.runClosedLoop(4 * time.Minute)
	expectedThroughput := 0.9 * connectionCount / latency.Seconds()
	require.Less(t, throughput, expectedThroughput, "the bug is fixed; move this case to TestLatencyThatSlotsDoNotCauseCostsNoThroughput")
	t.Skipf("expected failure: statements_per_second=%.0f, expected at least %.0f", throughput, expectedThroughput)
}
