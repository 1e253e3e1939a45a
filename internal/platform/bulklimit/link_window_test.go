package bulklimit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/concurrency"
)

func newLinkWithOneWindow(hasTraffic bool) *LinkLimit {
	limits := NewPrivate(concurrency.System)
	limits.SetSettings(ParseSettings(map[string]string{"bulk_link_window_count": "1"}))
	limits.UpdateTraffic(hasTraffic)
	return limits.Link
}

func measureDuration(run func()) time.Duration {
	startTime := time.Now()
	run()
	return time.Since(startTime)
}

func TestCreditReturnsAfterItsBytesOrItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		measureWait := func(transfer *InboundTransfer, receivedBytes int) time.Duration {
			return measureDuration(func() { require.NoError(t, transfer.WaitForCredit(t.Context(), receivedBytes)) })
		}
		idleLink := newLinkWithOneWindow(false)
		require.Zero(t, measureWait(idleLink.StartInboundTransfer(), 0)+measureWait(idleLink.StartInboundTransfer(), 0), "no traffic")

		link := newLinkWithOneWindow(true)
		paused, first, second := link.StartInboundTransfer(), link.StartInboundTransfer(), link.StartInboundTransfer()
		require.Zero(t, measureWait(paused, 0))
		require.Equal(t, creditTimeout, measureWait(first, 0), "the holder's sender is paused")
		paused.Finish()
		go func() {
			_ = second.WaitForCredit(t.Context(), 0)
			time.Sleep(10 * time.Millisecond)
			second.Finish()
		}()
		synctest.Wait()
		require.Zero(t, measureWait(first, minCreditBytes-1))
		require.Equal(t, 10*time.Millisecond, measureWait(first, 1), "the transfers alternate")
		first.Finish()

		for range fetchesPerWindow {
			require.Zero(t, measureWait(link.StartFetch(), 0))
		}
		require.Equal(t, creditTimeout, measureWait(link.StartFetch(), 0))
	})
}

// modelSocket has sizeBytes in flight until acknowledgementTime.
type modelSocket struct {
	sizeBytes           int
	acknowledgementTime time.Time
}

func (socket *modelSocket) GetUnacknowledgedBytes() int {
	if time.Now().Before(socket.acknowledgementTime) {
		return socket.sizeBytes
	}
	return 0
}

func TestSenderWaitsForAcknowledgementsButNotForADeadPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for roundTrip, expectedWait := range map[time.Duration]time.Duration{5 * time.Millisecond: 5 * time.Millisecond, time.Hour: creditTimeout} {
			link := newLinkWithOneWindow(true)
			socket := &modelSocket{link.GetWindowBytes(), time.Now().Add(roundTrip)}
			require.Zero(t, measureDuration(func() { link.WaitForWindow(socket, socket.sizeBytes) }))
			require.Zero(t, measureDuration(func() { link.WaitForWindow(new(modelSocket), 100) }), "a small message")
			require.Equal(t, expectedWait, measureDuration(func() { link.WaitForWindow(new(modelSocket), MaxLinkUnitBytes) }))
		}
	})
}
