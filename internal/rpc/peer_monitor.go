package rpc

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/failuredetector"
)

const (
	pingInterval = 50 * time.Millisecond
	// maxSilence is the time after which a FrameConn closes. A longer silence is an outage and not a delay.
	maxSilence = closeTickCount * monitorInterval
)

var suspicionCounter = promauto.NewCounter(prometheus.CounterOpts{
	Name: "rangefill_rpc_suspicions_total", Help: "Times that a peer was suspected because it answered no ping.",
})

// PeerMonitor suspects the peer of a FrameClient that stays silent despite pings. It has no timer
// while nothing is expected. It is safe for concurrent use, and no method blocks.
type PeerMonitor struct {
	// Client, HasPendingRequests and OnSuspicion must be set before the first call.
	Client *FrameClient
	// HasPendingRequests may be nil if only SendProbe is used.
	HasPendingRequests func() bool
	// OnSuspicion is called every pingInterval while the peer is suspected.
	OnSuspicion func()
	// OnPathFailure, if set, is called when a new connection has reached a suspected peer.
	OnPathFailure func()

	// isRequested is true if a response was expected since the last tick.
	isRequested atomic.Bool
	// suspectedReadCount is 1 more than Client.readCount while the peer is suspected.
	suspectedReadCount atomic.Uint64

	mutex          sync.Mutex
	timer          *time.Timer
	isTimerRunning bool
	tickUptime     time.Duration
	timeout        failuredetector.Timeout
	lastReadCount  uint64
	isPingPending  bool
	// silence and idleDuration grow by pingInterval per tick, since the last read and the last request.
	silence, idleDuration time.Duration
}

// IsSuspected is true from a timeout until the next byte arrives, or until nothing was expected for maxSilence.
func (monitor *PeerMonitor) IsSuspected() bool {
	return monitor.suspectedReadCount.Load() == monitor.Client.readCount.Load()+1
}

// HasFailed is IsSuspected, but also true after a failed dial, which shows an ended process without a timeout.
func (monitor *PeerMonitor) HasFailed() bool {
	return monitor.IsSuspected() || monitor.Client.failedReadCount.Load() == monitor.Client.readCount.Load()+1
}

// ExpectResponse starts the monitor, which continues for as long as HasPendingRequests is true.
func (monitor *PeerMonitor) ExpectResponse() {
	if monitor.isRequested.Load() {
		return
	}
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if monitor.isRequested.Store(true); monitor.isTimerRunning {
		return
	}
	monitor.isTimerRunning, monitor.lastReadCount = true, monitor.Client.readCount.Load()
	monitor.Client.failedReadCount.Store(0) // The peer may have restarted since.
	monitor.startTimer()
}

// startTimer requires mutex.
func (monitor *PeerMonitor) startTimer() {
	if monitor.tickUptime = concurrency.System.GetUptime() + pingInterval; monitor.timer == nil {
		monitor.timer = time.AfterFunc(pingInterval, monitor.handleTick)
	} else {
		monitor.timer.Reset(pingInterval)
	}
}

// SendProbe sends a ping, and suspects the peer if no response follows.
func (monitor *PeerMonitor) SendProbe() {
	monitor.ExpectResponse()
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.consumeReads()
	monitor.isPingPending = true
	monitor.Client.sendPing()
}

// consumeReads ends the silence if something has arrived. It requires mutex.
func (monitor *PeerMonitor) consumeReads() (hasRead bool) {
	readCount := monitor.Client.readCount.Load()
	if readCount == monitor.lastReadCount {
		return false
	}
	if monitor.silence < maxSilence {
		monitor.timeout.RecordDelay(monitor.silence, concurrency.System.GetUptime())
	}
	monitor.lastReadCount, monitor.silence, monitor.isPingPending = readCount, 0, false
	return true
}

func (monitor *PeerMonitor) handleTick() {
	monitor.advanceSilence(monitor.HasPendingRequests != nil && monitor.HasPendingRequests())
	if monitor.IsSuspected() {
		monitor.OnSuspicion()
	}
}

func (monitor *PeerMonitor) advanceSilence(hasPendingRequests bool) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	// A peer on the same busy host is likely to be as late as this process.
	uptime := concurrency.System.GetUptime()
	monitor.timeout.RecordDelay(uptime-monitor.tickUptime, uptime)
	if monitor.idleDuration += pingInterval; monitor.isRequested.Swap(false) || hasPendingRequests {
		monitor.idleDuration = 0
	}
	if !monitor.consumeReads() && (monitor.isPingPending || hasPendingRequests) {
		monitor.isPingPending = true
		monitor.Client.sendPing()
		if monitor.silence += pingInterval; monitor.silence >= monitor.timeout.GetDuration(uptime) && !monitor.IsSuspected() {
			monitor.suspectedReadCount.Store(monitor.lastReadCount + 1)
			suspicionCounter.Inc()
			go monitor.checkOtherPaths(monitor.lastReadCount)
		}
	}
	isNeeded := monitor.idleDuration == 0 || monitor.isPingPending && monitor.idleDuration < maxSilence
	if monitor.isTimerRunning = isNeeded && monitor.Client.pool.lifetime.Err() == nil; monitor.isTimerRunning {
		monitor.startTimer()
	} else {
		monitor.silence, monitor.isPingPending = 0, false
		monitor.suspectedReadCount.Store(0)
	}
}

// checkOtherPaths replaces a connection that stays silent although a new one opens, as one through a relay may.
func (monitor *PeerMonitor) checkOtherPaths(readCount uint64) {
	client := monitor.Client
	ctx := client.pool.lifetime
	secure, err := client.dialPeer(ctx, 0)
	if err != nil {
		return
	}
	_ = secure.NetConn().Close()
	// A peer that has just resumed needs time to answer on the old connection.
	if concurrency.Sleep(ctx, concurrency.System, failuredetector.MinTimeout) != nil || client.readCount.Load() != readCount {
		return
	}
	if client.ResetConnection(errors.New("the peer answers only on new connections")); monitor.OnPathFailure != nil {
		monitor.OnPathFailure()
	}
}
