package forwarding

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
)

// delayedConnection ends every call with err after delay.
type delayedConnection struct {
	grpc.ClientConnInterface
	delay time.Duration
	err   error
}

func (connection delayedConnection) Invoke(context.Context, string, any, any, ...grpc.CallOption) error {
	time.Sleep(connection.delay)
	return connection.err
}

func TestOwnerIsSuspectedOnceAndBriefly(t *testing.T) {
	const pollInterval = 10 * time.Millisecond
	for name, test := range map[string]struct {
		connection       delayedConnection
		expectedDuration time.Duration
	}{
		"responsive":  {delayedConnection{delay: 400 * time.Millisecond}, 0},
		"always slow": {delayedConnection{delay: 700 * time.Millisecond}, 200 * time.Millisecond},
		"unreachable": {delayedConnection{err: errors.New("connection refused")}, maxSuspicionDuration},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var monitor peerMonitor
				var suspicionDuration time.Duration
				for range 10 * time.Second / pollInterval {
					if time.Sleep(pollInterval); monitor.checkSuspicion(test.connection) {
						suspicionDuration += pollInterval
					}
				}
				time.Sleep(time.Second) // The last probe must end inside the bubble.
				require.InDelta(t, test.expectedDuration, suspicionDuration, float64(2*pollInterval))
			})
		})
	}
}

func TestSecondFailureOfOwnerIsSuspectedAgain(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	defer server.Stop()
	grpc_health_v1.RegisterHealthServer(server, healthServer{health.NewServer(), func(uint64, time.Duration) bool { return true }})
	go func() { _ = server.Serve(listener) }()
	connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	router, owner := new(Router), &peer{connection: connection}
	router.peers.Store(&[]*peer{owner})
	owner.monitor.suspicionTime.Store(new(time.Now().Add(-maxSuspicionDuration)))
	go router.probeSuspects(t.Context())
	require.Eventually(t, func() bool { return owner.monitor.suspicionTime.Load() == nil }, time.Minute, time.Millisecond)
	server.Stop()
	require.Eventually(t, func() bool { return router.IsOwnerSuspected(makeOwnerTag(0)) }, time.Minute, time.Millisecond)
}
