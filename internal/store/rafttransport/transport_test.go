package rafttransport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestSplitBatchKeepsOrderAndBoundsSize(t *testing.T) {
	const expectedCount, entryBytes = 20, maxFrameBytes / 3
	batch := &pb.RaftBatch{ToStoreId: 2, Tick: expectedCount - 1, IsProbe: true}
	for index := range uint64(expectedCount) {
		batch.Requests = append(batch.Requests, &pb.PeerRequest{RequestId: index})
		batch.Messages = append(batch.Messages, &pb.RaftMessage{Index: index, Entries: []*pb.RaftEntry{{Data: make([]byte, entryBytes)}}})
	}
	var messageCount, requestCount, probeCount int
	splitBatch(batch, func(frame *pb.RaftBatch) {
		require.Less(t, frame.SizeVT(), maxFrameBytes+2*entryBytes)
		require.Equal(t, [2]uint64{2, expectedCount - 1}, [2]uint64{frame.ToStoreId, frame.Tick})
		for _, message := range frame.Messages {
			require.Equal(t, uint64(messageCount), message.Index)
			messageCount++
		}
		requestCount += len(frame.Requests)
		if frame.IsProbe {
			probeCount++
		}
	})
	require.Equal(t, []int{expectedCount, expectedCount, 1}, []int{messageCount, requestCount, probeCount})
}
