package forwarding

// A home that answers probes may still be unable to reach a row's stores, or meta. Only then does a sender abandon it.
// A home that waits for the row's lock is not stalled, however long that takes: each sender that abandoned it would
// join the same queue at the row's leader, and lengthen the wait. See journal/bugs/hot-row-collapses-after-stall.md.
// Nor is it stalled while the sender gets no timestamp either.

import (
	"context"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"rangefill/internal/platform/concurrency"
)

const (
	// If a home has shown no progress for a row in the stall timeout, the waiting statements are abandoned and it is avoided for avoidanceDuration.
	// That timeout is stallRoundTripCount round trips to meta, which cover a commit that is repeated after a change of a range or of the schema.
	minStallTimeout     = 2 * time.Second
	stallRoundTripCount = 60
	avoidanceDuration   = 5 * time.Second
	// An expiry doubles the stall timeout for doublingDuration.
	maxDoublingCount = 2
	doublingDuration = time.Minute
	// The oracle is silent if a timestamp takes the stall timeout divided by oracleTimeoutDivisor.
	oracleTimeoutDivisor = 4
	rowSlotCount         = 64
	// The health of rowServicePrefix, followed by the hash of a row's key, is SERVING if that row has made progress within
	// recentProgressDuration. A sender asks after that time without progress, and again after each progressProbeInterval.
	rowServicePrefix       = "row/"
	recentProgressDuration = 500 * time.Millisecond
	progressProbeInterval  = recentProgressDuration / 2
)

// oracle is implemented by metaclient.Client.
type oracle interface {
	GetTimestamp(ctx context.Context) (uint64, error)
	GetRecentRoundTrip() time.Duration
}

// rowProgress is what a sender knows of one row at one peer.
type rowProgress struct {
	// progressTime is when the peer last completed a statement or reported progress.
	progressTime atomic.Pointer[time.Time]
	// oracleSilenceTime is when the sender last failed to get a timestamp while it waited for the peer.
	oracleSilenceTime atomic.Pointer[time.Time]
	lastStall         atomic.Pointer[rowStall]
	isProbing         atomic.Bool
}

// rowStall is an expiry of a stall timeout that had been doubled doublingCount times.
type rowStall struct {
	time          time.Time
	doublingCount int
}

func isWithin(event *atomic.Pointer[time.Time], duration time.Duration) bool {
	eventTime := event.Load()
	return eventTime != nil && time.Since(*eventTime) < duration
}

func (target *peer) getProgress(rowKey []byte) *rowProgress {
	return &target.rows[xxh3.Hash(rowKey)%rowSlotCount]
}

// getStallTimeout is the time without progress after which the row's statements are abandoned.
func (progress *rowProgress) getStallTimeout(roundTrip time.Duration) time.Duration {
	timeout := max(minStallTimeout, stallRoundTripCount*roundTrip)
	if stall := progress.lastStall.Load(); stall != nil {
		timeout <<= progress.countDoublings(stall)
	}
	return timeout
}

// countDoublings adds one if the home has advanced the row since stall, and so was only slow. A home that is cut off gets no longer timeout.
func (progress *rowProgress) countDoublings(stall *rowStall) int {
	if time.Since(stall.time) >= doublingDuration {
		return 0
	}
	if progressTime := progress.progressTime.Load(); progressTime == nil || progressTime.Before(stall.time) {
		return 0
	}
	return min(stall.doublingCount+1, maxDoublingCount)
}

func (progress *rowProgress) recordStall() {
	stall := &rowStall{time: time.Now()}
	if previous := progress.lastStall.Load(); previous != nil {
		if stall.doublingCount = progress.countDoublings(previous); progress.isAvoided() {
			// The statements of one stall expire one by one.
			stall.doublingCount = previous.doublingCount
		}
	}
	progress.lastStall.Store(stall)
}

func (progress *rowProgress) isAvoided() bool {
	stall := progress.lastStall.Load()
	return stall != nil && time.Since(stall.time) < avoidanceDuration
}

// watchStatement returns once the statement has finished, or is to be abandoned.
func (target *peer) watchStatement(ctx context.Context, meta oracle, rowKey []byte) {
	progress := target.getProgress(rowKey)
	for waitDuration := probeDelay; !target.monitor.checkOverdue(target.connection); waitDuration += probeInterval {
		if waitDuration >= recentProgressDuration && !isWithin(&progress.progressTime, recentProgressDuration) {
			timeout := progress.getStallTimeout(meta.GetRecentRoundTrip())
			if waitDuration >= timeout && !isWithin(&progress.progressTime, timeout) && !isWithin(&progress.oracleSilenceTime, timeout) {
				progress.recordStall()
				return
			}
			if progress.isProbing.CompareAndSwap(false, true) {
				go progress.runProbe(target.connection, meta, rowKey, timeout)
			}
		}
		if concurrency.SleepUntilTick(ctx, concurrency.System, probeInterval) != nil {
			return
		}
	}
}

func (progress *rowProgress) runProbe(connection grpc.ClientConnInterface, meta oracle, rowKey []byte, stallTimeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), stallTimeout)
	defer cancel()
	request := &grpc_health_v1.HealthCheckRequest{Service: rowServicePrefix + strconv.FormatUint(xxh3.Hash(rowKey), 10)}
	// A failed probe shows no progress.
	if response, _ := grpc_health_v1.NewHealthClient(connection).Check(ctx, request); response.GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING {
		progress.progressTime.Store(new(time.Now()))
	} else {
		go progress.probeOracle(meta, stallTimeout/oracleTimeoutDivisor)
	}
	time.AfterFunc(progressProbeInterval, func() { progress.isProbing.Store(false) })
}

func (progress *rowProgress) probeOracle(meta oracle, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if _, err := meta.GetTimestamp(ctx); err != nil {
		progress.oracleSilenceTime.Store(new(time.Now()))
	}
}

type healthServer struct {
	*health.Server
	hasProgressWithin func(rowHash uint64, duration time.Duration) bool
}

func (server healthServer) Check(ctx context.Context, request *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	if request.Service == "" {
		return server.Server.Check(ctx, request)
	}
	// No service is unknown, since a peer of any release takes an error for this gateway's failure.
	if rowHash, err := strconv.ParseUint(strings.TrimPrefix(request.Service, rowServicePrefix), 10, 64); err == nil && server.hasProgressWithin(rowHash, recentProgressDuration) {
		return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVING}, nil
	}
	return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_NOT_SERVING}, nil
}
