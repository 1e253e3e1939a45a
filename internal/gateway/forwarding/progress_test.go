package forwarding

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/test/bufconn"

	"rangefill/internal/platform/concurrency"
)

func connectToHealthServer(t *testing.T, hasProgressWithin func(uint64, time.Duration) bool) *grpc.ClientConn {
	listener, server := bufconn.Listen(1<<16), grpc.NewServer()
	grpc_health_v1.RegisterHealthServer(server, healthServer{health.NewServer(), hasProgressWithin})
	go func() { _ = server.Serve(listener) }()
	connection, err := grpc.NewClient("passthrough:home", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, connection.Close())
		server.Stop()
		time.Sleep(time.Minute) // The last probe must end inside the bubble.
	})
	return connection
}

// fakeOracle issues no timestamp before recoveryTime.
type fakeOracle struct {
	roundTrip    time.Duration
	recoveryTime time.Time
}

func (meta fakeOracle) GetRecentRoundTrip() time.Duration { return meta.roundTrip }

func (meta fakeOracle) GetTimestamp(ctx context.Context) (uint64, error) {
	return 1, concurrency.Sleep(ctx, concurrency.System, max(time.Until(meta.recoveryTime), meta.roundTrip))
}

func TestHomeIsAbandonedOnlyWithoutProgressOfItsRow(t *testing.T) {
	rowKey := []byte("row")
	for name, test := range map[string]struct {
		advancingKey                       []byte
		progressDuration, expectedDuration time.Duration
	}{
		"only another row advances":   {[]byte("other row"), time.Hour, minStallTimeout},
		"the row waits for its lock":  {rowKey, time.Hour, time.Minute},
		"the row stalls after a wait": {rowKey, 30 * time.Second, 30*time.Second + minStallTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				home := &peer{connection: connectToHealthServer(t, func(rowHash uint64, _ time.Duration) bool {
					return rowHash == xxh3.Hash(test.advancingKey) && time.Since(startTime) < test.progressDuration
				})}
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				home.watchStatement(ctx, fakeOracle{}, rowKey)
				require.InDelta(t, test.expectedDuration, time.Since(startTime), float64(recentProgressDuration+probeInterval))
				require.Equal(t, ctx.Err() != nil, home.checkAvailability(rowKey))
			})
		})
	}
}

func requireAbandonmentAfter(t *testing.T, home *peer, meta oracle, expectedDuration time.Duration) {
	t.Helper()
	startTime := time.Now()
	home.watchStatement(t.Context(), meta, nil)
	require.InDelta(t, expectedDuration, time.Since(startTime), float64(progressProbeInterval+probeDelay))
}

func makeStalledHome(t *testing.T) *peer {
	return &peer{connection: connectToHealthServer(t, func(uint64, time.Duration) bool { return false })}
}

func TestStallTimeoutFollowsRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requireAbandonmentAfter(t, makeStalledHome(t), fakeOracle{roundTrip: 20 * time.Millisecond}, 2*time.Second)
		requireAbandonmentAfter(t, makeStalledHome(t), fakeOracle{roundTrip: 100 * time.Millisecond}, 6*time.Second)
		requireAbandonmentAfter(t, makeStalledHome(t), fakeOracle{roundTrip: time.Second}, time.Minute)
	})
}

func TestStallTimeoutStartsAfterOutageOfOracle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outageDuration = 10 * time.Second
		requireAbandonmentAfter(t, makeStalledHome(t), fakeOracle{recoveryTime: time.Now().Add(outageDuration)}, outageDuration+minStallTimeout)
	})
}

func TestStallTimeoutGrowsOnlyForHomeThatAdvancesAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		home := makeStalledHome(t)
		for _, step := range []struct {
			pauseDuration   time.Duration
			hasAdvanced     bool
			expectedSeconds int
		}{
			{0, false, 2}, {avoidanceDuration, false, 2}, {avoidanceDuration, true, 4}, {avoidanceDuration, true, 8}, {avoidanceDuration, true, 8},
			{avoidanceDuration, false, 2}, {avoidanceDuration, true, 4}, {doublingDuration, true, 2},
		} {
			if time.Sleep(step.pauseDuration); step.hasAdvanced {
				home.getProgress(nil).progressTime.Store(new(time.Now()))
			}
			// The statements of one stall count as one expiry, and all get the same timeout.
			var statements sync.WaitGroup
			for range 3 {
				statements.Go(func() {
					requireAbandonmentAfter(t, home, fakeOracle{}, time.Duration(step.expectedSeconds)*time.Second)
				})
			}
			statements.Wait()
		}
	})
}

// 23a1ea9f probes the service "commits", and aborts the transactions of a gateway that returns an error.
func TestProbeOfAnyServiceSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := grpc_health_v1.NewHealthClient(connectToHealthServer(t, func(uint64, time.Duration) bool { return true }))
		for _, service := range []string{"", "commits", rowServicePrefix + "7"} {
			_, err := client.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: service})
			require.NoError(t, err, "service=%q", service)
		}
	})
}
