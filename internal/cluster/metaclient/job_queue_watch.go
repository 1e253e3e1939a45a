package metaclient

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

// minDirectWatchDuration separates the attempts to use the feed, since a new etcd watch may take 100 ms to catch up.
const minDirectWatchDuration = 2 * time.Second

// errFeedEnded is not transient, so that it ends a call to the leader.
var errFeedEnded = errors.New("the feed of the job queue has ended")

// feedStore watches the job queue through the meta leader's ChangeFeed. It watches etcd itself while the leader is
// unreachable, or lacks the changes that it needs.
type feedStore struct {
	metakv.Store
	client *Client
}

func (store feedStore) Watch(ctx context.Context, prefix string, afterRevision int64, onChange func([]metakv.Entry) bool) (err error) {
	if prefix != metakv.JobQueuePrefix {
		return store.Store.Watch(ctx, prefix, afterRevision, onChange)
	}
	shouldContinue := true
	deliverChanges := func(changes []metakv.Entry) bool {
		afterRevision, shouldContinue = changes[len(changes)-1].ModRevision, onChange(changes)
		return shouldContinue
	}
	// Delete with clusterversion.Oldest.
	isFeedEnabled := func() bool { return store.client.Gate.IsEnabled(clusterversion.JobQueueFeed) }
	for shouldContinue && err == nil {
		if isFeedEnabled() {
			store.followFeed(ctx, &afterRevision, deliverChanges)
		}
		if retryUptime := store.client.Runtime.GetUptime() + minDirectWatchDuration; shouldContinue {
			err = store.Store.Watch(ctx, prefix, afterRevision, func(changes []metakv.Entry) bool {
				return deliverChanges(changes) && (!isFeedEnabled() || store.client.Runtime.GetUptime() < retryUptime)
			})
		}
	}
	return err
}

// followFeed follows one redirect. It returns after any other failure, or once deliverChanges, which advances afterRevision, returns false.
func (store feedStore) followFeed(ctx context.Context, afterRevision *int64, deliverChanges func([]metakv.Entry) bool) {
	attemptCount := 0
	_ = store.client.transport.CallLeader(ctx, metakv.WatchTimeout, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		stream, err := pb.NewMetaClient(connection).WatchJobQueue(ctx, &pb.WatchJobQueueRequest{AfterRevision: *afterRevision})
		for err == nil {
			var batch *pb.ChangeBatch
			var changes []metakv.Entry
			if batch, err = stream.Recv(); err == nil {
				changes, err = decodeBatch(batch, *afterRevision)
			}
			if len(changes) > 0 && !deliverChanges(changes) {
				return nil
			}
		}
		if attemptCount++; attemptCount == 1 && rpc.IsRejectedByMeta(err) {
			return err
		}
		return errFeedEnded
	})
}
