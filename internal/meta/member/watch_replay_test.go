package member

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// requestingStream creates one watch per element of startRevisions.
type requestingStream struct {
	recordingStream
	startRevisions []int64
}

func (stream *requestingStream) RecvMsg(message any) error {
	if len(stream.startRevisions) == 0 {
		return io.EOF
	}
	message.(*etcdserverpb.WatchRequest).RequestUnion = &etcdserverpb.WatchRequest_CreateRequest{
		CreateRequest: &etcdserverpb.WatchCreateRequest{StartRevision: stream.startRevisions[0]},
	}
	stream.startRevisions = stream.startRevisions[1:]
	return nil
}

func TestOnlyWatchesOfRecentRevisionsReachEtcd(t *testing.T) {
	const revision = 5 * maxReplayedRevisionCount
	client := &requestingStream{startRevisions: []int64{0, 1, revision - maxReplayedRevisionCount - 1, revision - maxReplayedRevisionCount, revision + 1}}
	stream := replayLimitedStream{ServerStream: client, getRevision: func() int64 { return revision }}
	var passedRevisions []int64
	for request := new(etcdserverpb.WatchRequest); stream.RecvMsg(request) == nil; {
		passedRevisions = append(passedRevisions, request.GetCreateRequest().StartRevision)
	}
	require.Equal(t, []int64{0, revision - maxReplayedRevisionCount, revision + 1}, passedRevisions)
	require.Equal(t, []int64{-1, -1}, client.revisions)
}
