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
	// minFallbackDuration separates the attempts to use the preferred feed, since a new etcd watch may take 100 ms to catch up.
	minFallbackDuration = 2 * time.Second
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
	// fallbackEndUptime is 0 unless the subscription uses a fallback, which it leaves with the first change after that time.
	fallbackEndUptime time.Duration
}

func (store feedStore) Watch(ctx context.Context, prefix string, afterRevision int64, onChange func([]metakv.Entry) bool) (err error) {
	if prefix != metakv.JobQueuePrefix {
		return store.Store.Watch(ctx, prefix, afterRevision, onChange)
	}
	subscription := &feedSubscription{client: store.client, afterRevision: afterRevision, onChange: onChange}
	for !subscription.isEnded && err == nil {
		subscription.fallbackEndUptime = 0
		feedError := subscription.followLeader(ctx, len(store.client.listFollowers()) > 0)
		if status.Code(feedError) == codes.ResourceExhausted {
			if subscription.followFollowers(ctx); !subscription.isEnded {
				// Followers lag when etcd is slow, and the leader's feed costs it much less than an etcd watch.
				subscription.startFallback()
				feedError = subscription.followLeader(ctx, false)
			}
		}
		if feedError != nil && !subscription.isEnded {
			subscription.startFallback()
			err = store.Store.Watch(ctx, prefix, subscription.afterRevision, subscription.deliverChanges)
		}
	}
	return err
}

func (subscription *feedSubscription) startFallback() {
	subscription.fallbackEndUptime = subscription.client.Runtime.GetUptime() + minFallbackDuration
}

func (subscription *feedSubscription) deliverChanges(changes []metakv.Entry) (shouldContinue bool) {
	subscription.afterRevision = changes[len(changes)-1].ModRevision
	subscription.isEnded = !subscription.onChange(changes)
	return !subscription.isEnded && (subscription.fallbackEndUptime == 0 || subscription.client.Runtime.GetUptime() < subscription.fallbackEndUptime)
}

// followLeader follows one redirect, and otherwise returns the result of receiveBatches.
func (subscription *feedSubscription) followLeader(ctx context.Context, acceptsReferral bool) error {
	attemptCount, err := 0, errFeedEnded
	_ = subscription.client.transport.CallLeader(ctx, metakv.WatchTimeout, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		err = subscription.receiveBatches(ctx, connection, &pb.WatchJobQueueRequest{AcceptsReferral: acceptsReferral}, func(bool) {})
		if attemptCount++; attemptCount == 1 && rpc.IsRejectedByMeta(err) {
			return err
		}
		return errFeedEnded
	})
	return err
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

// receiveBatches returns nil once deliverChanges returns false. It calls setWaiting around the delivery of each batch.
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
