package rafttransport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestPackFramesKeepsOrderAndBoundsSize(t *testing.T) {
	const batchCount, entryBytes = 20, maxFrameBytes / 3
	var batches []*pb.RaftBatch
	for index := range uint64(batchCount) {
		batches = append(batches, &pb.RaftBatch{
			ToStoreId: 2, Tick: index, IsProbe: index == 0, Requests: []*pb.PeerRequest{{RequestId: index}},
			Messages: []*pb.RaftMessage{{Index: index, Entries: []*pb.RaftEntry{{Data: make([]byte, entryBytes)}}}},
		})
	}
	var messageCount, requestCount, probeCount int
	for _, frame := range packFrames(batches) {
		require.Less(t, frame.SizeVT(), maxFrameBytes+2*entryBytes)
		require.Equal(t, [2]uint64{2, batchCount - 1}, [2]uint64{frame.ToStoreId, frame.Tick})
		for _, message := range frame.Messages {
			require.Equal(t, uint64(messageCount), message.Index)
			messageCount++
		}
		requestCount += len(frame.Requests)
		if frame.IsProbe {
			probeCount++
		}
	}
	require.Equal(t, []int{batchCount, batchCount, 1}, []int{messageCount, requestCount, probeCount})
}
