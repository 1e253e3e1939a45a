package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"rangefill/internal/platform/concurrency"
)

const (
	redirectPrefix = "not the meta leader; leader="
	// Every node of a cluster retries several calls during an outage. After its first second, their backoff grows
	// to a tenth of its duration, so that the retries do not prolong it.
	initialBackoffLimit, finalBackoffLimit = 100 * time.Millisecond, 500 * time.Millisecond
	outageBackoffDivisor                   = 10
	// maxTimeoutFactor limits the growth of the attempt timeout, which lets a slow server finish.
	maxTimeoutFactor = 8
)

// NewRedirectError returns the error with which a follower sends a Failover to leaderAddress.
// leaderAddress is empty if it is unknown.
func NewRedirectError(leaderAddress string) error {
	return status.Error(codes.Unavailable, redirectPrefix+leaderAddress)
}

// IsRejectedByMeta reports whether err is a transient error with which a meta node refuses a call before handling it.
func IsRejectedByMeta(err error) bool {
	return strings.HasPrefix(status.Convert(err).Message(), redirectPrefix) || IsUnconfirmedError(err) || errors.Is(err, ErrHistoryReplaced)
}

// Failover sends calls to one member of a replicated service, and changes the member when it fails,
// redirects or is suspected.
type Failover struct {
	// Intercept, if it is set before the first Call, runs every attempt.
	Intercept func(ctx context.Context, connection *grpc.ClientConn, attempt func(context.Context, *grpc.ClientConn) error) error

	pool *Pool
	// members maps an address to its *monitoredMember.
	members sync.Map

	mutex        sync.Mutex
	addresses    []string
	currentIndex int
	// failureCount is the number of members that were left since the last answered call.
	failureCount atomic.Int64
	// outageStartUptime is the time.Duration of the first failure since then, or 0.
	outageStartUptime atomic.Int64
}

// NewFailover returns a Failover that starts at the first of addresses, which must not be empty.
func NewFailover(pool *Pool, addresses []string) *Failover {
	return &Failover{pool: pool, addresses: slices.Clone(addresses)}
}

// AddAddress adds a member unless it is known.
func (failover *Failover) AddAddress(address string) {
	failover.mutex.Lock()
	defer failover.mutex.Unlock()
	failover.findOrAddAddress(address)
}

// SelectAddress makes the member at address the current one.
func (failover *Failover) SelectAddress(address string) {
	failover.mutex.Lock()
	defer failover.mutex.Unlock()
	failover.currentIndex = failover.findOrAddAddress(address)
}

func (failover *Failover) findOrAddAddress(address string) int {
	if index := slices.Index(failover.addresses, address); index >= 0 {
		return index
	}
	failover.addresses = append(failover.addresses, address)
	return len(failover.addresses) - 1
}

// ListAddresses returns all known members.
func (failover *Failover) ListAddresses() []string {
	failover.mutex.Lock()
	defer failover.mutex.Unlock()
	return slices.Clone(failover.addresses)
}

// GetCurrentAddress returns the address of the current member.
func (failover *Failover) GetCurrentAddress() string {
	failover.mutex.Lock()
	defer failover.mutex.Unlock()
	return failover.addresses[failover.currentIndex]
}

// selectOtherAddress returns the current member or, if that is at timedOutAddress, the next one that is not avoided.
// The redirects of other calls return to a leader at once, although it may be unable to serve this call.
func (failover *Failover) selectOtherAddress(timedOutAddress string) string {
	failover.mutex.Lock()
	defer failover.mutex.Unlock()
	for offset := range failover.addresses {
		address := failover.addresses[(failover.currentIndex+offset)%len(failover.addresses)]
		if address != timedOutAddress && (offset == 0 || !failover.isAvoidedLocked(address)) {
			return address
		}
	}
	return timedOutAddress
}

// ReportFailure leaves the member at address, if it is still current, after a call failed with err.
func (failover *Failover) ReportFailure(address string, err error) {
	failover.mutex.Lock()
	defer failover.mutex.Unlock()
	if failover.addresses[failover.currentIndex] != address {
		return
	}
	if leaderAddress, isRedirect := strings.CutPrefix(status.Convert(err).Message(), redirectPrefix); isRedirect && leaderAddress != "" {
		// A follower names a failed leader until the election.
		if !failover.isAvoidedLocked(leaderAddress) {
			failover.currentIndex = failover.findOrAddAddress(leaderAddress)
		}
		return
	}
	for range failover.addresses {
		failover.currentIndex = (failover.currentIndex + 1) % len(failover.addresses)
		if failover.failureCount.Add(1); !failover.isAvoidedLocked(failover.addresses[failover.currentIndex]) {
			return
		}
	}
}

// HasEveryMemberFailed reports whether each member was tried since the last answered call.
func (failover *Failover) HasEveryMemberFailed() bool {
	return failover.failureCount.Load() >= int64(len(failover.ListAddresses()))
}

// IsTransient reports whether a call that failed with err may succeed on another member or later.
func IsTransient(err error) bool {
	switch status.Code(err) {
	case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled:
		return true
	default:
		// etcd's interceptors also guard the Meta service. Their other rejections are codes.Unavailable.
		return errors.Is(err, context.DeadlineExceeded) ||
			errors.Is(err, rpctypes.ErrGRPCNotSupportedForLearner) || errors.Is(err, rpctypes.ErrGRPCNotCapable)
	}
}

// Call runs attempt until it returns nil or an error that is not transient, or ctx ends. The first
// attempts have attemptTimeout; it grows once all members have timed out. An attempt is cancelled once its member is avoided.
func (failover *Failover) Call(ctx context.Context, attemptTimeout time.Duration, attempt func(context.Context, *grpc.ClientConn) error) error {
	return failover.CallWithGracePeriod(ctx, attemptTimeout, 0, attempt)
}

// CallWithGracePeriod is Call for a request whose outcome a short pause must not make unknown. An attempt
// is cancelled only if its member is still avoided gracePeriod after a suspicion.
func (failover *Failover) CallWithGracePeriod(ctx context.Context, attemptTimeout, gracePeriod time.Duration, attempt func(context.Context, *grpc.ClientConn) error) error {
	var backoff concurrency.Backoff
	var lastError error
	var timedOutAddress string
	for timeoutCount := 0; ctx.Err() == nil; {
		address := failover.selectOtherAddress(timedOutAddress)
		connection, err := failover.pool.Get(address, Foreground)
		if err != nil {
			return err
		}
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout*time.Duration(min(1+timeoutCount/3, maxTimeoutFactor)))
		attempts := &failover.getMember(address).attempts
		attempts.Store(&cancel, gracePeriod)
		if failover.Intercept == nil {
			err = attempt(attemptContext, connection)
		} else {
			err = failover.Intercept(attemptContext, connection, attempt)
		}
		attempts.Delete(&cancel)
		if timedOutAddress = ""; errors.Is(attemptContext.Err(), context.DeadlineExceeded) {
			timedOutAddress = address
			timeoutCount++
		}
		cancel()
		if !IsTransient(err) {
			failover.failureCount.Store(0)
			failover.outageStartUptime.Store(0)
			return err
		}
		if ctx.Err() == nil || lastError == nil {
			lastError = fmt.Errorf("meta node %s: %s", address, status.Convert(err).Message())
		}
		// A caller's deadline also counts as a failure, or callers with short deadlines would never
		// leave a paused member.
		if !errors.Is(ctx.Err(), context.Canceled) {
			failover.ReportFailure(address, err)
		}
		uptime := concurrency.System.GetUptime()
		failover.outageStartUptime.CompareAndSwap(0, int64(uptime))
		outageDuration := uptime - cmp.Or(time.Duration(failover.outageStartUptime.Load()), uptime)
		backoff.Limit = min(max(outageDuration/outageBackoffDivisor, initialBackoffLimit), finalBackoffLimit)
		_ = backoff.Wait(ctx, concurrency.System)
	}
	if lastError == nil {
		return ctx.Err()
	}
	return fmt.Errorf("%w; last error: %w", ctx.Err(), lastError)
}

// WaitUntilConnected returns nil once connection is established, and a transient error if the attempt
// fails. It lets a request that must not be sent twice skip members that are down.
func WaitUntilConnected(ctx context.Context, connection *grpc.ClientConn) error {
	for {
		state := connection.GetState()
		switch state {
		case connectivity.Ready:
			return nil
		case connectivity.Idle:
			connection.Connect()
		case connectivity.TransientFailure, connectivity.Shutdown:
			return status.Error(codes.Unavailable, "cannot connect; check that the node is running, --join and --certs-dir")
		case connectivity.Connecting:
		}
		if !connection.WaitForStateChange(ctx, state) {
			return status.FromContextError(ctx.Err()).Err()
		}
	}
}
