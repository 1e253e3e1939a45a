package rpc_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"rangefill/internal/rpc"
)

func TestMonitorSuspectsPeerOnlyWhileItIsPaused(t *testing.T) {
	t.Parallel()
	client, listener := startFramePair(t)
	var suspicionCount atomic.Int64
	monitor := &rpc.PeerMonitor{Client: client.FrameClient, HasPendingRequests: func() bool { return true }, OnSuspicion: func() { suspicionCount.Add(1) }}
	require.NoError(t, client.exchangeBytes([]byte("first")))
	listener.isPaused.Store(true)
	monitor.ExpectResponse()
	require.Eventually(t, func() bool { return suspicionCount.Load() > 0 && monitor.IsSuspected() }, time.Minute, time.Millisecond)
	listener.isPaused.Store(false)
	require.Eventually(t, func() bool { return !monitor.HasFailed() }, time.Minute, time.Millisecond)
}

func TestFailoverLeavesSuspectedMemberAndIgnoresRedirectToIt(t *testing.T) {
	t.Parallel()
	for _, gracePeriod := range []time.Duration{0, time.Millisecond} {
		t.Run(gracePeriod.String(), func(t *testing.T) { testSuspectedMember(t, gracePeriod) })
	}
}

func testSuspectedMember(t *testing.T, gracePeriod time.Duration) {
	t.Parallel()
	credentials := createCredentials(t)
	leader, pool := startServer(t, credentials, nil), rpc.NewPool(credentials)
	defer pool.Close()
	leaderAddress, followerAddress := leader.Addr().String(), startServer(t, credentials, nil).Addr().String()
	failover := rpc.NewFailover(pool, []string{leaderAddress, followerAddress})
	leader.isPaused.Store(true)
	var addresses []string
	require.NoError(t, failover.CallWithGracePeriod(t.Context(), time.Hour, time.Hour, func(uninterruptedContext context.Context, _ *grpc.ClientConn) error {
		require.NoError(t, failover.CallWithGracePeriod(t.Context(), time.Minute, gracePeriod, func(ctx context.Context, connection *grpc.ClientConn) error {
			failover.ProbeMember(leaderAddress)
			switch addresses = append(addresses, rpc.GetAddress(connection)); len(addresses) {
			case 1:
				<-ctx.Done()
				require.ErrorIs(t, ctx.Err(), context.Canceled)
				return status.FromContextError(ctx.Err()).Err()
			case 2:
				return rpc.NewRedirectError(leaderAddress)
			}
			return nil
		}))
		return uninterruptedContext.Err()
	}))
	require.Equal(t, []string{leaderAddress, followerAddress, followerAddress}, addresses)
}

func TestFailoverRetriesElsewhereAfterTimeoutDespiteRedirect(t *testing.T) {
	pool := rpc.NewPool(createCredentials(t))
	defer pool.Close()
	expectedAddresses := []string{listenOnLoopback(t).Addr().String(), listenOnLoopback(t).Addr().String()}
	var addresses []string
	require.NoError(t, rpc.NewFailover(pool, expectedAddresses).Call(t.Context(), time.Millisecond, func(ctx context.Context, connection *grpc.ClientConn) error {
		if addresses = append(addresses, rpc.GetAddress(connection)); len(addresses) > 1 {
			return nil
		}
		<-ctx.Done()
		return rpc.NewRedirectError(expectedAddresses[0])
	}))
	require.Equal(t, expectedAddresses, addresses)
}
