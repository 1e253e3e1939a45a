package forwarding

import (
	"context"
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
	ownerProbeInterval = 50 * time.Millisecond
	// ownerTimeoutFactor lengthens the timeout, because a wrong suspicion aborts a transaction.
	ownerTimeoutFactor = 2
	// A suspicion ends after maxSuspicionDuration. The locks of a failed gateway have then expired, so
	// later ones are those of a running gateway that this one cannot reach.
	maxSuspicionDuration = 3 * time.Second
)

// ownerMonitor probes a gateway while its locks block this one.
type ownerMonitor struct {
	isProbing atomic.Bool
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

func (monitor *ownerMonitor) checkSuspicion(connection grpc.ClientConnInterface) bool {
	if monitor.isProbing.CompareAndSwap(false, true) {
		go monitor.runProbe(connection)
	}
	return isWithin(&monitor.suspicionTime, maxSuspicionDuration)
}

func (monitor *ownerMonitor) runProbe(connection grpc.ClientConnInterface) {
	defer time.AfterFunc(ownerProbeInterval, func() { monitor.isProbing.Store(false) })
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
		case <-time.After(ownerProbeInterval):
			if silence += ownerProbeInterval; silence >= ownerTimeoutFactor*monitor.timeout.GetDuration(concurrency.System.GetUptime()) {
				monitor.suspicionTime.CompareAndSwap(nil, new(time.Now()))
			}
		}
	}
}
