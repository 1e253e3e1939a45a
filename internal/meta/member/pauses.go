package member

import (
	"context"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/failuredetector"
	"rangefill/internal/platform/threads"
)

const (
	// pauseHandOverInterval separates the attempts of a pausing leader to hand over.
	pauseHandOverInterval = 2 * time.Second
	cpuSampleInterval     = time.Second
	// busyRetention outlasts the delays that a burst of work has caused.
	busyRetention = 5 * time.Second
)

// monitorPauses moves the leadership away from a process that pauses repeatedly, each time too briefly to be suspected.
// It keeps that of a process that has recently used over a core: its own work would pause a successor too, and each takeover adds to it.
func (member *Member) monitorPauses(ctx context.Context, server *etcdserver.EtcdServer) {
	var delays failuredetector.TickDelays
	var lastAttemptTime, lastBusyTime time.Time
	sampleTime, sampleCPUTime := time.Now(), threads.GetCPUTime()
	for {
		dueTime := time.Now().Add(concurrency.GetTickDelay(leaderProbeInterval))
		if concurrency.Sleep(ctx, concurrency.System, time.Until(dueTime)) != nil {
			return
		}
		delays.RecordDelay(time.Since(dueTime))
		summary := delays.ComputeSummary()
		member.repeatedDelay.Store(int64(summary.Repeated))
		if elapsed := time.Since(sampleTime); elapsed >= cpuSampleInterval {
			cpuTime := threads.GetCPUTime()
			if cpuTime-sampleCPUTime > elapsed {
				lastBusyTime = time.Now()
			}
			sampleTime, sampleCPUTime = time.Now(), cpuTime
		}
		if summary.IsPausing() && member.IsLeader() && time.Since(lastBusyTime) >= busyRetention && time.Since(lastAttemptTime) >= pauseHandOverInterval {
			member.handOverToFasterPeer(ctx, server, summary.Repeated)
			lastAttemptTime = time.Now()
		}
	}
}

func (member *Member) handOverToFasterPeer(ctx context.Context, server *etcdserver.EtcdServer, localDelay time.Duration) {
	peers, _ := member.probePeers(ctx, member.identity.getIdentity().VoterAddresses, "")
	for _, peer := range peers {
		if member.IsLeader() && localDelay >= failuredetector.SlownessFactor*peer.RepeatedDelay {
			member.config.Logger.Warn("the process pauses repeatedly; it hands over the leadership", "pause_duration", localDelay, "successor", peer.Name)
			ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
			_ = server.MoveLeader(ctx, server.Lead(), peer.Identity.MemberID) // After a failure, the next peer is tried.
			cancel()
		}
	}
}
