package kvclient

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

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

// slowSamplingCluster answers after sampleRoundTrip, with one block of blockBytes.
type slowSamplingCluster struct {
	*fakeCluster
	blockBytes uint64
}

const sampleRoundTrip = 100 * time.Millisecond

func (cluster slowSamplingCluster) SampleRows(_ context.Context, _ uint64, request *pb.SampleRowsRequest) (*pb.SampleRowsResponse, error) {
	time.Sleep(sampleRoundTrip)
	response := &pb.SampleRowsResponse{IsTooLarge: request.IsMaxBytesStrict && cluster.blockBytes >= request.MaxBytes}
	for range request.Spans {
		response.Estimates = append(response.Estimates, &pb.SpanEstimate{RowCount: 1})
	}
	if !response.IsTooLarge {
		response.Blocks = [][]byte{make([]byte, cluster.blockBytes)}
	}
	return response, nil
}

func TestSampleLimitsOnlyConcurrentLargeResponses(t *testing.T) {
	const requestCount, maxBufferedBytes = 4 * sampleParallelism, 1 << 20
	for name, testCase := range map[string]struct {
		blockBytes, expectedRowBytes uint64
		expectedRoundTripCount       int
	}{
		"small rows":            {100, 100, 1},
		"unexpected large rows": {maxBufferedBytes, 0, 1 + requestCount/sampleParallelism},
		"expected large rows":   {maxBufferedBytes, maxBufferedBytes, requestCount / sampleParallelism},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client := New(concurrency.System, slowSamplingCluster{newFakeCluster(1, 1), testCase.blockBytes})
				piece, err := client.CutSpanPrefix(t.Context(), keys.MakeKeyspaceSpan(fakeKeyspaceID), 1)
				require.NoError(t, err)
				estimates := slices.Repeat([]SpanEstimate{{Span: piece[0].Span, RowCount: 1, Scale: 1}}, requestCount*maxSamplePieceCount)
				options := SampleOptions{RowCount: requestCount, MaxBufferedBytes: maxBufferedBytes, ExpectedRowBytes: testCase.expectedRowBytes}
				blockCount, startTime := 0, time.Now()
				require.NoError(t, client.SampleRows(t.Context(), estimates, options, func([]byte) error { blockCount++; return nil }))
				require.Equal(t, requestCount, blockCount)
				require.Equal(t, time.Duration(testCase.expectedRoundTripCount)*sampleRoundTrip, time.Since(startTime))
			})
		})
	}
}
