package takeover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
)

var testWorkers = []*pb.WorkerRegistration{{Name: "holder"}, {Name: "other"}}

// findFirstSecond returns the first multiple of interval, in seconds, at which isDecided is true, or -1 if there is none in an hour.
func findFirstSecond(interval time.Duration, isDecided func(uptime time.Duration) bool) int {
	for uptime := time.Duration(0); uptime < time.Hour; uptime += interval {
		if isDecided(uptime) {
			return int(uptime.Seconds())
		}
	}
	return -1
}

func TestLostLeaseDoublesMissedLimit(t *testing.T) {
	require.EqualValues(t, 80, GetNextMissedLimit(40, time.Minute))
	require.EqualValues(t, 10, GetNextMissedLimit(40, time.Hour))
}

func TestSilentWorkerLosesItsLease(t *testing.T) {
	for name, testCase := range map[string]struct {
		missedLimit                uint64
		lastHeartbeat, resetUptime time.Duration
		expectedSecond             int
	}{
		"dead worker":  {missedLimit: 5, lastHeartbeat: 3 * time.Second, expectedSecond: 8},
		"raised limit": {missedLimit: 20, expectedSecond: 20},
		"live worker":  {missedLimit: 5, lastHeartbeat: time.Hour, expectedSecond: -1},
		"etcd outage":  {missedLimit: 5, resetUptime: 4 * time.Second, expectedSecond: 9},
	} {
		var monitor HeartbeatMonitor
		require.Equal(t, testCase.expectedSecond, findFirstSecond(time.Second, func(uptime time.Duration) bool {
			if uptime == testCase.resetUptime {
				monitor.ResetCounts()
			}
			heartbeat := metakv.Entry{Key: "worker", CreateRevision: 1, ModRevision: 1 + int64(min(uptime, testCase.lastHeartbeat)), Value: metakv.EncodeNumber(testCase.missedLimit)}
			return len(monitor.FindSilentWorkers([]metakv.Entry{heartbeat})) > 0
		}), name)
	}
}

func TestOwnerRevokesStalledClaim(t *testing.T) {
	for name, testCase := range map[string]struct {
		checkpointInterval, reportInterval, otherCheckpointInterval time.Duration
		revocationCount                                             uint32
		expectedSecond                                              int
	}{
		"regular checkpoints":      {20 * time.Second, time.Hour, time.Second, 0, -1},
		"no activity":              {time.Hour, time.Hour, time.Hour, 0, 30},
		"two earlier revocations":  {time.Hour, time.Hour, time.Hour, 2, 120},
		"active, all equally slow": {time.Hour, 10 * time.Second, time.Hour, 0, -1},
		"active, other is faster":  {time.Hour, 10 * time.Second, time.Second, 0, 30},
	} {
		var monitor StallMonitor
		require.Equal(t, testCase.expectedSecond, findFirstSecond(time.Second, func(uptime time.Duration) bool {
			stalled := monitor.FindStalledClaims([]queue.Subtask{
				{
					Record: &pb.Subtask{Id: 1, RevocationCount: testCase.revocationCount}, Holder: "holder", FencingToken: 1,
					ModRevision: 1 + int64(uptime.Truncate(testCase.checkpointInterval)), ClaimModRevision: 1 + int64(uptime.Truncate(testCase.reportInterval)),
				},
				{Record: &pb.Subtask{Id: 2}, Holder: "other", FencingToken: 1, ModRevision: 1 + int64(uptime.Truncate(testCase.otherCheckpointInterval))},
			}, testWorkers, time.Unix(0, 0).Add(uptime))
			return len(stalled) > 0 && stalled[0].Holder == "holder"
		}), name)
	}
}

func TestHolderRevokesClaimOnlyAfterOwnerChanges(t *testing.T) {
	for name, testCase := range map[string]struct {
		checkpointInterval, termDuration time.Duration
		expectedSecond                   int
	}{
		"stable owner":        {time.Hour, time.Hour, -1},
		"short terms":         {time.Hour, 10 * time.Second, 30},
		"second change":       {time.Hour, 25 * time.Second, 50},
		"regular checkpoints": {20 * time.Second, 10 * time.Second, -1},
	} {
		observeClaim := func(uptime time.Duration) ClaimObservation {
			return ClaimObservation{
				Uptime: uptime, OwnerTerm: 1 + int64(uptime/testCase.termDuration),
				Subtask: queue.Subtask{Record: &pb.Subtask{}, ModRevision: 1 + int64(uptime/testCase.checkpointInterval)},
			}
		}
		monitor := NewClaimMonitor(observeClaim(0))
		require.Equal(t, testCase.expectedSecond, findFirstSecond(ClaimObservationInterval, func(uptime time.Duration) bool {
			return monitor.ObserveClaim(observeClaim(uptime)).ShouldRevoke
		}), name)
	}
}

func TestHolderDistinguishesActiveFromBlockedClaim(t *testing.T) {
	makeObservation := func(modRevision int64, messageCount, backoffCount uint64) ClaimObservation {
		return ClaimObservation{Subtask: queue.Subtask{Record: &pb.Subtask{}, ModRevision: modRevision}, MessageCount: messageCount, BackoffCount: backoffCount}
	}
	monitor := NewClaimMonitor(makeObservation(1, 0, 0))
	require.Equal(t, ClaimDecision{ShouldReportActivity: true}, monitor.ObserveClaim(makeObservation(1, 7, 2)))
	require.Equal(t, ClaimDecision{}, monitor.ObserveClaim(makeObservation(1, 7, 4)))
	require.Equal(t, ClaimDecision{IsBlocked: true}, monitor.ObserveClaim(makeObservation(1, 7, 7)))
	require.Equal(t, ClaimDecision{}, monitor.ObserveClaim(makeObservation(2, 9, 20)))
}

func TestBlockedJobTakesNoSlotUntilItProgresses(t *testing.T) {
	jobs := BlockedJobs{}
	jobs.RecordBlock(1, 0)
	require.True(t, jobs.IsDelayed(1, 59*time.Second))
	require.False(t, jobs.IsDelayed(1, time.Minute))
	require.False(t, jobs.CanTakeSlot(1))
	require.True(t, jobs.CanTakeSlot(2))
	jobs.RecordProgress(1)
	require.True(t, jobs.CanTakeSlot(1))
}

func TestOwnerResignsAfterDoublingTimeouts(t *testing.T) {
	var monitor ReachabilityMonitor
	findResignation := func(workerCount int, probeStore func(uptime time.Duration) uint64) int {
		monitor.StartTerm()
		return findFirstSecond(StoreProbeInterval, func(uptime time.Duration) bool { return monitor.ObserveProbe(probeStore(uptime), workerCount, uptime) })
	}
	failProbe := func(time.Duration) uint64 { return 1 }
	require.Equal(t, -1, findResignation(1, failProbe), "only worker")
	require.Equal(t, -1, findResignation(2, func(uptime time.Duration) uint64 { return uint64(uptime/(20*time.Second)) % 2 }), "intermittent failures")
	for _, expectedSecond := range []int{30, 60, 120, 240, 480, 600, 600} {
		require.Equal(t, expectedSecond, findResignation(2, failProbe))
	}
}
