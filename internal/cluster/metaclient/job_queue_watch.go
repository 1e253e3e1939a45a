package metaclient

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

const (
	// minDirectWatchDuration separates the attempts to use the feed, since a new etcd watch may take 100 ms to catch up.
	minDirectWatchDuration = 2 * time.Second
	// A follower sends a batch, which may be empty, at least every FeedKeepaliveInterval.
	FeedKeepaliveInterval = 250 * time.Millisecond
	followerFeedTimeout   = 3 * FeedKeepaliveInterval
)

// errFeedEnded is not transient, so that it ends a call to the leader.
var errFeedEnded = errors.New("the feed of the job queue has ended")

// feedStore watches the job queue through the ChangeFeed of a meta node. It watches etcd itself while no feed
// is reachable and has the changes that it needs.
type feedStore struct {
	metakv.Store
	client *Client
}

// feedSubscription is the state of one Watch of the job queue.
type feedSubscription struct {
	client        *Client
	afterRevision int64
	onChange      func([]metakv.Entry) bool
	// isEnded means that onChange has returned false.
	isEnded bool
}

func (store feedStore) Watch(ctx context.Context, prefix string, afterRevision int64, onChange func([]metakv.Entry) bool) (err error) {
	if prefix != metakv.JobQueuePrefix {
		return store.Store.Watch(ctx, prefix, afterRevision, onChange)
	}
	subscription := &feedSubscription{client: store.client, afterRevision: afterRevision, onChange: onChange}
	for !subscription.isEnded && err == nil {
		if subscription.followLeader(ctx) {
			subscription.followFollowers(ctx)
		}
		if retryUptime := store.client.Runtime.GetUptime() + minDirectWatchDuration; !subscription.isEnded {
			err = store.Store.Watch(ctx, prefix, subscription.afterRevision, func(changes []metakv.Entry) bool {
				return subscription.deliverChanges(changes) && store.client.Runtime.GetUptime() < retryUptime
			})
		}
	}
	return err
}

func (subscription *feedSubscription) deliverChanges(changes []metakv.Entry) (shouldContinue bool) {
	subscription.afterRevision = changes[len(changes)-1].ModRevision
	subscription.isEnded = !subscription.onChange(changes)
	return !subscription.isEnded
}

// followLeader follows one redirect. It returns after any other failure, or once the subscription has ended.
func (subscription *feedSubscription) followLeader(ctx context.Context) (isReferred bool) {
	attemptCount, client := 0, subscription.client
	_ = client.transport.CallLeader(ctx, metakv.WatchTimeout, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		err := subscription.receiveBatches(ctx, connection, &pb.WatchJobQueueRequest{AcceptsReferral: len(client.listFollowers()) > 0}, func(bool) {})
		if attemptCount++; attemptCount == 1 && rpc.IsRejectedByMeta(err) {
			return err
		}
		isReferred = status.Code(err) == codes.ResourceExhausted
		return errFeedEnded
	})
	return isReferred
}

// followFollowers uses each follower until it fails or falls silent.
func (subscription *feedSubscription) followFollowers(ctx context.Context) {
	for _, address := range subscription.client.listFollowers() {
		if subscription.isEnded {
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		silenceTimer := time.AfterFunc(followerFeedTimeout, cancel)
		_ = subscription.client.callMember(ctx, address, func(ctx context.Context, connection *grpc.ClientConn) error {
			return subscription.receiveBatches(ctx, connection, &pb.WatchJobQueueRequest{IsFollowerRequired: true}, func(isWaiting bool) {
				if silenceTimer.Stop(); isWaiting {
					silenceTimer.Reset(followerFeedTimeout)
				}
			})
		})
		silenceTimer.Stop()
		cancel()
	}
}

// receiveBatches returns nil once the subscription has ended. It calls setWaiting around the delivery of each batch.
func (subscription *feedSubscription) receiveBatches(ctx context.Context, connection grpc.ClientConnInterface, request *pb.WatchJobQueueRequest, setWaiting func(bool)) error {
	request.AfterRevision = subscription.afterRevision
	stream, err := pb.NewMetaClient(connection).WatchJobQueue(ctx, request)
	for err == nil {
		var batch *pb.ChangeBatch
		var changes []metakv.Entry
		if batch, err = stream.Recv(); err == nil {
			changes, err = decodeBatch(batch, subscription.afterRevision)
		}
		if setWaiting(false); len(changes) > 0 && !subscription.deliverChanges(changes) {
			return nil
		}
		setWaiting(true)
	}
	return err
}
