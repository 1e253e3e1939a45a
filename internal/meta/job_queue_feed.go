package meta

// Every meta node follows the job queue through its own etcd member. The feed's bytes grow with workers times
// checkpoints, so the leader serves a few workers, and refers the others to the followers.

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	maxLeaderSubscriberCount = 8
	// maxFeedLag is the age of a follower's last linearizable read at which its subscribers must leave.
	maxFeedLag = 3 * metaclient.FeedKeepaliveInterval
)

// runJobQueueFeed returns when ctx ends. It starts only under a confirmed history, whose revisions are final.
func (server *Server) runJobQueueFeed(ctx context.Context) {
	const confirmationPollInterval = 50 * time.Millisecond
	for !server.isHistoryConfirmed.Load() {
		if concurrency.Sleep(ctx, server.runtime, confirmationPollInterval) != nil {
			return
		}
	}
	tasks := concurrency.NewWaitGroup(server.runtime)
	defer tasks.Wait()
	tasks.Go(func() { server.jobQueueFeed.Run(ctx, server.localStore) })
	for concurrency.SleepUntilTick(ctx, server.runtime, metaclient.FeedKeepaliveInterval) == nil {
		startUptime := server.runtime.GetUptime()
		if server.jobQueueFeed.GetSubscriberCount() > 0 && server.leader.Load() == nil {
			// The read shows that this member has a leader, and has applied what that had committed.
			if _, err := server.localStore.Get(ctx, metakv.OwnerKey); err != nil {
				continue
			}
		}
		server.feedConfirmationUptime.Store(int64(startUptime))
	}
}

func (service service) WatchJobQueue(request *pb.WatchJobQueueRequest, stream grpc.ServerStreamingServer[pb.ChangeBatch]) error {
	server := service.server
	if request.IsFollowerRequired {
		return server.jobQueueFeed.SendBatches(stream.Context(), request.AfterRevision, metaclient.FeedKeepaliveInterval, func(batch *pb.ChangeBatch) error {
			if lag := server.runtime.GetUptime() - time.Duration(server.feedConfirmationUptime.Load()); lag > maxFeedLag || server.leader.Load() != nil {
				return status.Errorf(codes.Unavailable, "this meta node leads, or lags by %s", lag)
			}
			return stream.Send(batch)
		})
	}
	leader, err := service.getLeader()
	if err != nil {
		return err
	}
	defer leader.subscriberCount.Add(-1)
	if leader.subscriberCount.Add(1) > maxLeaderSubscriberCount && request.AcceptsReferral {
		return status.Errorf(codes.ResourceExhausted, "the meta leader has %d subscribers; ask a follower", maxLeaderSubscriberCount)
	}
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	defer context.AfterFunc(leader.ctx, cancel)()
	return server.jobQueueFeed.SendBatches(ctx, request.AfterRevision, metakv.WatchTimeout, stream.Send)
}
