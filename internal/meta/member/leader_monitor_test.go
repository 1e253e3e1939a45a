package member

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

func TestFollowersReplaceEndedLeaderWithoutEtcdTimeout(t *testing.T) {
	t.Parallel()
	cluster := startLeaseCluster(t)
	leader := cluster.waitForLeader(t)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	for _, member := range cluster.members {
		(*getEtcdField[*time.Ticker](member.running.Load().server, "r", "ticker")).Stop()
	}
	// The stopped leader's own port stays open.
	ended := &membership.Member{ID: leader.running.Load().server.MemberID(), RaftAttributes: membership.RaftAttributes{PeerURLs: makeURLs(listener.Addr().String()).StringSlice()}}
	leader.running.Load().server.HardStop()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var followers sync.WaitGroup
	for _, member := range cluster.members {
		if member == leader {
			continue
		}
		followers.Go(func() {
			// A slow sync can outlast the campaigns of one run.
			for monitor := newLeaderMonitor(member.running.Load().server, ended, cluster.pool); ctx.Err() == nil && !monitor.isLeaderReplaced(); {
				monitor.peer.SendProbe()
				monitor.runCampaigns(ctx)
				time.Sleep(preVoteInterval)
			}
		})
	}
	followers.Wait()
	require.NoError(t, ctx.Err())
}

func TestPausingLeaderHandsOver(t *testing.T) {
	t.Parallel()
	leader := startLeaseCluster(t).waitForLeader(t)
	require.Eventually(t, func() bool {
		leader.handOverToFasterPeer(t.Context(), leader.running.Load().server, time.Hour)
		return !leader.IsLeader()
	}, time.Minute, 10*time.Millisecond)
}
