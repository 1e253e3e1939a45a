package kvclient

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// samplingCluster sums the row counts that its requests ask for.
type samplingCluster struct {
	*fakeCluster
	requestedRowCount uint32
}

func (cluster *samplingCluster) SampleRows(_ context.Context, storeID uint64, request *pb.SampleRowsRequest) (*pb.SampleRowsResponse, error) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	cluster.requestedRowCount += request.SampleRowCount
	response := &pb.SampleRowsResponse{}
	for _, span := range request.Spans {
		_, rejection := cluster.checkHeader(storeID, span.Header, span.Span, false)
		response.Estimates = append(response.Estimates, &pb.SpanEstimate{RowCount: 1, Error: rejection})
	}
	return response, nil
}

func TestSampleHasItsSizeAfterCachedRangesHaveSplit(t *testing.T) {
	const sampleRowCount = 10_000
	runSeeds(t, func(t *testing.T, fake *fakeCluster, _ *Client) {
		cluster, span := &samplingCluster{fakeCluster: fake}, keys.MakeKeyspaceSpan(fakeKeyspaceID)
		client := New(concurrency.System, cluster)
		_, err := client.CutSpan(t.Context(), span)
		require.NoError(t, err)
		for range 20 {
			cluster.changeRanges()
		}
		size, err := client.EstimateSize(t.Context(), span, 0)
		require.NoError(t, err)
		require.NoError(t, client.SampleRows(t.Context(), size.Parts, SampleOptions{RowCount: sampleRowCount}, nil))
		require.InEpsilon(t, sampleRowCount, cluster.requestedRowCount, 0.02)
	})
}
