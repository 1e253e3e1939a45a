package member

import (
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// maxReplayedRevisionCount bounds the history that a new watch may ask for. etcd decodes all revisions since a watch's
// start, of every key, under a lock that blocks writes. After a failover, each quiet watch resumes from its last event.
const maxReplayedRevisionCount = 20_000

// replayLimitedStream answers a watch from an older revision with a compaction, so that the client lists its keys again.
type replayLimitedStream struct {
	grpc.ServerStream
	getRevision func() int64
}

func (stream replayLimitedStream) RecvMsg(message any) error {
	request := message.(*etcdserverpb.WatchRequest)
	for {
		if err := stream.ServerStream.RecvMsg(request); err != nil {
			return err
		}
		creation, revision := request.GetCreateRequest(), stream.getRevision()
		if creation.GetStartRevision() == 0 || revision-creation.StartRevision <= maxReplayedRevisionCount {
			return nil
		}
		if err := stream.SendMsg(&etcdserverpb.WatchResponse{
			Header: &etcdserverpb.ResponseHeader{Revision: revision}, WatchId: creation.WatchId, Canceled: true, CompactRevision: revision - maxReplayedRevisionCount,
		}); err != nil {
			return err
		}
		request.Reset()
	}
}
