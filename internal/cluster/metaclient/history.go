package metaclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

// RequireConfirmedHistory binds a client from Connect, before its first call, to one history of meta.
//
// Its calls wait while the stores have not confirmed the history. reportProblem receives the reason, and
// "" afterwards. Once they have confirmed another history than the client has used, no call succeeds, and
// onReplaced is called once. It must end the process, whose leases, ids and caches are then invalid.
func (client *Client) RequireConfirmedHistory(reportProblem func(problem string), onReplaced func(cause string)) {
	var knownPosition atomic.Pointer[pb.MetaPosition]
	var hasProblem atomic.Bool
	reportReplacement := sync.OnceFunc(func() { onReplaced(status.Convert(rpc.ErrHistoryReplaced).Message()) })
	client.members.Intercept = func(ctx context.Context, connection *grpc.ClientConn, attempt func(context.Context, *grpc.ClientConn) error) error {
		err := attempt(rpc.WithConfirmedHistory(ctx, knownPosition.Load()), connection)
		switch {
		case err == nil:
			if hasProblem.Swap(false) {
				reportProblem("")
			}
		case errors.Is(err, rpc.ErrHistoryReplaced):
			reportReplacement()
		case rpc.IsUnconfirmedError(err):
			reportProblem(status.Convert(err).Message())
			hasProblem.Store(true)
		}
		return err
	}
	go client.FollowPosition(client.ctx, func(position *pb.MetaPosition) {
		if known := knownPosition.Load(); known != nil && known.AcceptanceId != position.AcceptanceId {
			reportReplacement()
			return
		}
		knownPosition.Store(&pb.MetaPosition{LeadershipId: position.LeadershipId, WriteCount: position.WriteCount, AcceptanceId: position.AcceptanceId})
	})
}

// checkHistory applies RequireConfirmedHistory to a connection that does not use gRPC.
func (client *Client) checkHistory(ctx context.Context, address string) error {
	if client.members.Intercept == nil {
		return nil
	}
	connection, err := client.Pool.Get(address, rpc.Foreground)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	return client.members.Intercept(ctx, connection, func(ctx context.Context, connection *grpc.ClientConn) error {
		_, err := etcdserverpb.NewKVClient(connection).Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(metakv.SafePointKey), Serializable: true})
		return err
	})
}

// HasConfirmedReplica reports whether key is in the database of a meta node whose history the stores have confirmed.
func (client *Client) HasConfirmedReplica(ctx context.Context, key string) bool {
	return slices.ContainsFunc(client.ListMemberAddresses(), func(address string) bool {
		connection, err := client.Pool.Get(address, rpc.Foreground)
		if err != nil {
			return false
		}
		ctx, cancel := context.WithTimeout(rpc.WithConfirmedHistory(ctx, nil), attemptTimeout)
		defer cancel()
		response, err := etcdserverpb.NewKVClient(connection).Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(key), Serializable: true})
		return err == nil && response.Count > 0
	})
}

// FollowPosition calls onAdvance for each new meta leader, and whenever that asks the stores to persist its
// position. It returns when ctx ends.
func (client *Client) FollowPosition(ctx context.Context, onAdvance func(*pb.MetaPosition)) {
	known := &pb.MetaPosition{}
	for backoff := (concurrency.Backoff{}); ctx.Err() == nil; {
		position, err := callLeader(ctx, client, PollDuration+attemptTimeout, pb.MetaClient.PollPosition, known)
		if err != nil {
			_ = backoff.Wait(ctx, client.Runtime)
		} else if !position.EqualVT(known) {
			known = position
			onAdvance(position)
		}
	}
}

// PersistPosition returns once the stores would refuse a copy of meta that lacks request.Revision.
func (client *Client) PersistPosition(ctx context.Context, request *pb.PersistPositionRequest) error {
	for isPersisted := !request.IsReplacement && !request.RequiresMajority && request.Revision <= client.persistedRevision.Load(); !isPersisted; {
		response, err := callLeader(ctx, client, PollDuration+attemptTimeout, pb.MetaClient.PersistPosition, request)
		if err != nil {
			return errors.Join(ctx.Err(), err)
		}
		if isPersisted = response.Revision >= request.Revision; isPersisted {
			client.persistedRevision.Store(response.Revision)
		}
	}
	return nil
}
