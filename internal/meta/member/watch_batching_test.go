package member

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
)

type recordingStream struct {
	grpc.ServerStream
	mutex        sync.Mutex
	messageCount int
	// revisions holds -1 for a cancellation.
	revisions []int64
	maxDelay  time.Duration
}

func (stream *recordingStream) SendMsg(message any) error {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	response := message.(*etcdserverpb.WatchResponse)
	stream.messageCount++
	for _, event := range response.Events {
		stream.revisions = append(stream.revisions, event.Kv.ModRevision)
		stream.maxDelay = max(stream.maxDelay, time.Since(time.Unix(0, event.Kv.Version)))
	}
	if response.Canceled {
		stream.revisions = append(stream.revisions, -1)
	}
	return nil
}

// makeEventResponse stores the current time as the key's version.
func makeEventResponse(revision int64) *etcdserverpb.WatchResponse {
	return &etcdserverpb.WatchResponse{Events: []*mvccpb.Event{{Kv: &mvccpb.KeyValue{ModRevision: revision, Version: time.Now().UnixNano()}}}}
}

func TestBusyWatchesShareAMessageRateAndKeepEveryEventInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const watchCount, revisionCount = 60, 1000
		limiter := rate.NewLimiter(watchMessagesPerSecond, 1)
		var watches []*batchingStream
		for range watchCount + 1 {
			watches = append(watches, &batchingStream{ServerStream: &recordingStream{}, limiter: limiter})
		}
		quietWatch, busyWatches := watches[0], watches[1:]
		var expectedRevisions []int64
		for revision := range int64(revisionCount) {
			time.Sleep(time.Millisecond)
			expectedRevisions = append(expectedRevisions, revision)
			for _, watch := range busyWatches {
				require.NoError(t, watch.SendMsg(makeEventResponse(revision)))
			}
			if revision%100 == 0 {
				require.NoError(t, quietWatch.SendMsg(makeEventResponse(revision)))
			}
		}
		require.NoError(t, busyWatches[0].SendMsg(&etcdserverpb.WatchResponse{Canceled: true}))
		time.Sleep(time.Second)
		synctest.Wait()

		quiet := quietWatch.ServerStream.(*recordingStream)
		require.Len(t, quiet.revisions, revisionCount/100)
		require.Zero(t, quiet.maxDelay)
		messageCount := 0
		for _, watch := range busyWatches[1:] {
			busy := watch.ServerStream.(*recordingStream)
			require.Equal(t, expectedRevisions, busy.revisions)
			require.LessOrEqual(t, busy.maxDelay, (watchCount+1)*time.Second/watchMessagesPerSecond)
			messageCount += busy.messageCount
		}
		require.LessOrEqual(t, messageCount, watchMessagesPerSecond+2*watchCount)
		require.Equal(t, append(expectedRevisions, -1), busyWatches[0].ServerStream.(*recordingStream).revisions)
	})
}
