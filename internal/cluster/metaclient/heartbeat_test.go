package metaclient

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

// redirectingMeta rejects its first redirectCount heartbeats.
type redirectingMeta struct {
	Transport
	grpc.ClientConnInterface
	redirectCount int
	reportCounts  []int
}

func (meta *redirectingMeta) CallLeader(ctx context.Context, _ time.Duration, attempt func(context.Context, grpc.ClientConnInterface) error) error {
	for {
		if err := attempt(ctx, meta); err == nil {
			return nil
		}
	}
}

func (meta *redirectingMeta) Invoke(_ context.Context, _ string, request, _ any, _ ...grpc.CallOption) error {
	if meta.reportCounts = append(meta.reportCounts, len(request.(*pb.HeartbeatRequest).Reports)); len(meta.reportCounts) <= meta.redirectCount {
		return rpc.NewRedirectError("")
	}
	return nil
}

func TestRetriedHeartbeatHasNoOptionalReports(t *testing.T) {
	for redirectCount, expectedCounts := range [][]int{{1}, {1, 0}, {1, 0, 0}} {
		meta, request := &redirectingMeta{redirectCount: redirectCount}, &pb.HeartbeatRequest{Reports: []*pb.RangeReport{{}}}
		_, err := New(t.Context(), concurrency.System, nil, meta).HeartbeatWithOptionalReports(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, expectedCounts, meta.reportCounts)
		require.Len(t, request.Reports, expectedCounts[redirectCount], "the caller learns whether meta has the reports")
	}
}
