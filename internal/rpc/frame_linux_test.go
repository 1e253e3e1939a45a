package rpc_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"rangefill/internal/platform/threads"
)

func TestThreadThatWritesFramesRegainsPreciseTimers(t *testing.T) {
	client, _ := startFramePair(t)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	require.NoError(t, unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0, 0, 0))
	for range 100 {
		require.NoError(t, client.exchangeBytes([]byte{1}))
	}
	slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	require.NoError(t, err)
	require.EqualValues(t, threads.DefaultTimerSlack, slack)
}
