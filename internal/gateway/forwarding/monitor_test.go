package forwarding

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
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
