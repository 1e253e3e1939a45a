package forwarding

import (
	"context"
	"net"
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
		time.Sleep(time.Second) // The last probe must end inside the bubble.
	})
	return connection
}

func TestHomeIsAbandonedOnlyWithoutProgressOfItsRow(t *testing.T) {
	rowKey := []byte("row")
	for name, test := range map[string]struct {
		advancingKey                       []byte
		progressDuration, expectedDuration time.Duration
	}{
		"only another row advances":   {[]byte("other row"), time.Hour, stallTimeout},
		"the row waits for its lock":  {rowKey, time.Hour, time.Minute},
		"the row stalls after a wait": {rowKey, 30 * time.Second, 30*time.Second + stallTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				home := &peer{connection: connectToHealthServer(t, func(rowHash uint64, _ time.Duration) bool {
					return rowHash == xxh3.Hash(test.advancingKey) && time.Since(startTime) < test.progressDuration
				})}
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				home.watchStatement(ctx, rowKey)
				require.InDelta(t, test.expectedDuration, time.Since(startTime), float64(recentProgressDuration+probeInterval))
				require.Equal(t, ctx.Err() != nil, home.checkAvailability(rowKey))
			})
		})
	}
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
