package forwarding

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/failuredetector"
)

const (
	probeInterval         = 50 * time.Millisecond
	recoveryProbeInterval = 500 * time.Millisecond
	// ownerTimeoutFactor lengthens the timeout, because a wrong suspicion aborts a transaction.
	ownerTimeoutFactor = 2
	// A suspicion ends after maxSuspicionDuration. The locks of a failed gateway have then expired, so
	// later ones are those of a running gateway that this one cannot reach.
	maxSuspicionDuration = 3 * time.Second
)

// peerMonitor probes a gateway while this one waits for its locks, its response or its approval.
type peerMonitor struct {
	isProbing atomic.Bool
	// isOverdue is set while a probe has been unanswered for the timeout.
	isOverdue atomic.Bool
	// suspicionTime is the first failure since the last response, or nil.
	suspicionTime atomic.Pointer[time.Time]
	// timeout belongs to the goroutine that has set isProbing.
	timeout failuredetector.Timeout
}

func makeOwnerTag(addressHash uint64) uint64 { return addressHash%keys.MaxCounter + 1 }

// GetLocalTag implements kvclient.LockOwners.
func (router *Router) GetLocalTag() uint64 {
	return makeOwnerTag(xxh3.HashString(router.environment.HTTPAddress))
}

// IsOwnerSuspected implements kvclient.LockOwners.
func (router *Router) IsOwnerSuspected(tag uint64) (isSuspected bool) {
	for _, owner := range *router.peers.Load() {
		if makeOwnerTag(owner.hashSeed) == tag && owner.monitor.checkSuspicion(owner.connection) {
			isSuspected = true
		}
	}
	return isSuspected
}

func (router *Router) isUnresponsive(addressHash uint64) bool {
	return slices.ContainsFunc(*router.peers.Load(), func(sender *peer) bool {
		return sender.hashSeed == addressHash && sender.monitor.checkOverdue(sender.connection)
	})
}

// probeSuspects notices a recovery without waiting for the peer's next lock. Its next failure would otherwise count as the same one.
func (router *Router) probeSuspects(ctx context.Context) {
	for concurrency.Sleep(ctx, concurrency.System, recoveryProbeInterval) == nil {
		for _, suspect := range *router.peers.Load() {
			if suspect.monitor.suspicionTime.Load() != nil {
				suspect.monitor.checkOverdue(suspect.connection)
			}
		}
	}
}

// checkOverdue also starts a probe, unless one is running or has just ended.
func (monitor *peerMonitor) checkOverdue(connection grpc.ClientConnInterface) bool {
	if monitor.isProbing.CompareAndSwap(false, true) {
		go monitor.runProbe(connection)
	}
	return monitor.isOverdue.Load()
}

func (monitor *peerMonitor) checkSuspicion(connection grpc.ClientConnInterface) bool {
	monitor.checkOverdue(connection)
	return isWithin(&monitor.suspicionTime, maxSuspicionDuration)
}

func (monitor *peerMonitor) runProbe(connection grpc.ClientConnInterface) {
	defer time.AfterFunc(probeInterval, func() { monitor.isProbing.Store(false) })
	defer monitor.isOverdue.Store(false)
	results := make(chan error, 1)
	go func() {
		// It ends with any response, or when the connection is reset.
		_, err := grpc_health_v1.NewHealthClient(connection).Check(context.Background(), &grpc_health_v1.HealthCheckRequest{})
		results <- err
	}()
	for silence := time.Duration(0); ; {
		select {
		case err := <-results:
			if err != nil {
				monitor.suspicionTime.CompareAndSwap(nil, new(time.Now()))
				return
			}
			monitor.suspicionTime.Store(nil)
			monitor.timeout.RecordDelay(silence, concurrency.System.GetUptime())
			return
		case <-time.After(probeInterval):
			silence += probeInterval
			timeout := monitor.timeout.GetDuration(concurrency.System.GetUptime())
			if monitor.isOverdue.Store(silence >= timeout); silence >= ownerTimeoutFactor*timeout {
				monitor.suspicionTime.CompareAndSwap(nil, new(time.Now()))
			}
		}
	}
}
