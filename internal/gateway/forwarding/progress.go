package forwarding

// A home that answers probes may still be unable to reach a row's stores, or meta. Only then does a sender abandon it.
// A home that waits for the row's lock is not stalled, however long that takes: each sender that abandoned it would
// join the same queue at the row's leader, and lengthen the wait. See journal/bugs/hot-row-collapses-after-stall.md.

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
	// If a home has shown no progress for a row in stallTimeout, the waiting statements are abandoned and it is avoided for avoidanceDuration.
	stallTimeout      = 2 * time.Second
	avoidanceDuration = 5 * time.Second
	rowSlotCount      = 64
	// The health of rowServicePrefix, followed by the hash of a row's key, is SERVING if that row has made progress within
	// recentProgressDuration. A sender asks after that time without progress, and again after each progressProbeInterval.
	rowServicePrefix       = "row/"
	recentProgressDuration = 500 * time.Millisecond
	progressProbeInterval  = recentProgressDuration / 2
)

// rowProgress holds the times at which a peer last completed a statement or reported progress, and last stalled.
type rowProgress struct {
	progressTime, stallTime atomic.Pointer[time.Time]
	isProbing               atomic.Bool
}

func isWithin(event *atomic.Pointer[time.Time], duration time.Duration) bool {
	eventTime := event.Load()
	return eventTime != nil && time.Since(*eventTime) < duration
}

func (target *peer) getProgress(rowKey []byte) *rowProgress {
	return &target.rows[xxh3.Hash(rowKey)%rowSlotCount]
}

// watchStatement returns once the statement has finished, or is to be abandoned.
func (target *peer) watchStatement(ctx context.Context, rowKey []byte) {
	progress := target.getProgress(rowKey)
	for waitDuration := probeDelay; !target.monitor.checkOverdue(target.connection); waitDuration += probeInterval {
		if waitDuration >= stallTimeout && !isWithin(&progress.progressTime, stallTimeout) {
			progress.stallTime.Store(new(time.Now()))
			return
		}
		if waitDuration >= recentProgressDuration && !isWithin(&progress.progressTime, recentProgressDuration) && progress.isProbing.CompareAndSwap(false, true) {
			go progress.runProbe(target.connection, rowKey)
		}
		if concurrency.SleepUntilTick(ctx, concurrency.System, probeInterval) != nil {
			return
		}
	}
}

func (progress *rowProgress) runProbe(connection grpc.ClientConnInterface, rowKey []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), stallTimeout)
	defer cancel()
	request := &grpc_health_v1.HealthCheckRequest{Service: rowServicePrefix + strconv.FormatUint(xxh3.Hash(rowKey), 10)}
	// A failed probe shows no progress.
	if response, _ := grpc_health_v1.NewHealthClient(connection).Check(ctx, request); response.GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING {
		progress.progressTime.Store(new(time.Now()))
	}
	time.AfterFunc(progressProbeInterval, func() { progress.isProbing.Store(false) })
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
