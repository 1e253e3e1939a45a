package simulation

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/meta"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

const (
	// Two meta nodes suffice for a deposed leader, since etcd's quorum is not simulated.
	metaCount       = 2
	timestampMethod = "/timestamps"
	// leadershipPollInterval also bounds the time for which a running leader misses its deposition.
	leadershipPollInterval = 200 * time.Millisecond
)

// metaMember implements meta.Member.
type metaMember struct{ *nodeProcess }

func (member metaMember) isLeader() bool { return member.world.metaLeader == member.nodeProcess }

func (member metaMember) WaitForLeadership(ctx context.Context, isLeader bool) error {
	for world := member.world; ctx.Err() == nil; _ = member.sleep(ctx, leadershipPollInterval) {
		if isLeader && (world.metaLeader == nil || world.metaLeader.isCrashed) {
			world.metaLeader = member.nodeProcess
		}
		if member.isLeader() == isLeader {
			return nil
		}
	}
	return ctx.Err()
}

// BeginLeadership can rely on isLeader, because a member is elected only after its last period has ended.
func (member metaMember) BeginLeadership(ctx context.Context) meta.Leadership {
	return metaLeadership(func() bool { return member.isLeader() && ctx.Err() == nil })
}

// metaLeadership implements meta.Leadership without followers.
type metaLeadership func() bool

func (isLeader metaLeadership) Confirm(finish func(bool)) { finish(isLeader()) }
func (metaLeadership) FindFollower() (uint64, string)     { return 0, "" }

func (metaMember) ReadAsLeader(context.Context, string) ([]byte, error) {
	return nil, rpc.NewRedirectError("")
}

func (metaMember) GetRecoveryCount() uint64 { return 0 }

func (metaMember) HasResumedWithoutProof() bool { return false }

func (metaMember) HasStartedAsSurvivor() bool { return false }

func (metaMember) GetLeaderAddress() string { return "" }

func (world *world) runMeta(_ int, node *nodeProcess) {
	server := meta.NewServer(node.name, world.config.Meta, node.logger, node.meta, node.kv, metaMember{node})
	opened := newListener(node.context, node.process)
	server.Register(opened)
	opened.methods[timestampMethod] = func(stream *serverStream) error {
		if err := stream.RecvMsg(&pb.TimestampRequest{}); err != nil {
			return err
		}
		var timestamp uint64
		var err error
		finished := node.NewEvent()
		server.GrantTimestamps(stream.context, 1, func(granted uint64, cause error) {
			timestamp, err = granted, cause
			finished.Set()
		})
		if err := finished.Wait(stream.context); err != nil {
			return status.Error(codes.Unavailable, err.Error())
		}
		if err != nil {
			return status.Error(codes.Unavailable, err.Error())
		}
		return stream.SendMsg(&pb.TimestampResponse{FirstTimestamp: timestamp})
	}
	opened.handlers.Go(func() { server.Run(node.context) })
	world.serveRequests(opened)
}

// metaTransport implements metaclient.Transport. It stays with a meta node until a call to it fails.
type metaTransport struct {
	client    *nodeProcess
	metaIndex int
}

func (transport *metaTransport) CallLeader(ctx context.Context, attemptTimeout time.Duration, attempt func(context.Context, grpc.ClientConnInterface) error) (err error) {
	client := transport.client
	for backoff := (concurrency.Backoff{Limit: 200 * time.Millisecond}); ctx.Err() == nil; _ = backoff.Wait(ctx, client) {
		metaIndex := transport.metaIndex
		attemptContext, cancel := client.WithTimeout(ctx, attemptTimeout)
		err = attempt(attemptContext, connection{client.world, client.process, client.world.metas[metaIndex].name})
		if cancel(); !rpc.IsTransient(err) {
			return err
		}
		transport.metaIndex = (metaIndex + 1) % metaCount
	}
	return errors.Join(ctx.Err(), errors.New(status.Convert(err).Message()))
}

func (transport *metaTransport) GetTimestamp(ctx context.Context) (uint64, error) {
	response := &pb.TimestampResponse{}
	err := transport.CallLeader(ctx, time.Second, func(ctx context.Context, leader grpc.ClientConnInterface) error {
		return leader.Invoke(ctx, timestampMethod, &pb.TimestampRequest{}, response)
	})
	return response.FirstTimestamp, err
}

func (transport *metaTransport) GetConnection(address string, _ rpc.TrafficClass) (grpc.ClientConnInterface, error) {
	return connection{transport.client.world, transport.client.process, address}, nil
}
