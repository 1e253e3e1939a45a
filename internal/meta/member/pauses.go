package member

import (
	"context"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/failuredetector"
)

// pauseHandOverInterval separates the attempts of a pausing leader to hand over.
const pauseHandOverInterval = 2 * time.Second

// monitorPauses moves the leadership away from a process that pauses repeatedly, each time too briefly to be suspected.
func (member *Member) monitorPauses(ctx context.Context, server *etcdserver.EtcdServer) {
	var delays failuredetector.TickDelays
	var lastAttemptTime time.Time
	for {
		dueTime := time.Now().Add(concurrency.GetTickDelay(leaderProbeInterval))
		if concurrency.Sleep(ctx, concurrency.System, time.Until(dueTime)) != nil {
			return
		}
		delays.RecordDelay(time.Since(dueTime))
		summary := delays.ComputeSummary()
		member.repeatedDelay.Store(int64(summary.Repeated))
		if summary.IsPausing() && member.IsLeader() && time.Since(lastAttemptTime) >= pauseHandOverInterval {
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
