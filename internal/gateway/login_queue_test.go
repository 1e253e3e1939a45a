package gateway

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoginsStartAtIntervalsNewestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, startTime := &loginQueue{getInterval: func() time.Duration { return time.Second }}, time.Now()
		var delays [4]time.Duration
		for index, timeout := range []time.Duration{time.Hour, time.Hour, time.Hour, time.Millisecond} {
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				if delays[index] = -1; queue.waitForTurn(ctx) == nil {
					delays[index] = time.Since(startTime)
				}
			}()
			synctest.Wait()
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Equal(t, [4]time.Duration{0, 2 * time.Second, time.Second, -1}, delays)
		require.False(t, queue.isPausing)
	})
}

func TestWaitingLoginEndsWithItsClientAndLeavesSocketUsable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		overloaded := newServer(nil, Options{}, nil)
		overloaded.writeQueue.timeouts.abandonmentCount = minAbandonmentCount
		socket, client := net.Pipe()
		require.NoError(t, overloaded.admitLogin(socket))
		go func() { _, _ = client.Write([]byte{1}) }()
		_, err := socket.Read(make([]byte, 1))
		require.NoError(t, err)
		require.NoError(t, client.Close())
		require.ErrorIs(t, overloaded.admitLogin(socket), context.Canceled)
		require.Zero(t, overloaded.logins.waiters.Len())
	})
}
