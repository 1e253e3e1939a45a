package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"rangefill/internal/meta"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
)

const (
	metaCount = 3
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

func (metaMember) BeginLeadership() {}

func (member metaMember) ListVoterAddresses() []string {
	return listNames(slices.DeleteFunc(slices.Clone(member.world.metas), func(listed *machine) bool { return slices.Contains(member.world.nonVoters, listed) }))
}

func (member metaMember) GetRecordedAddress() string { return member.name }

// ReadAsLeader refuses, so that all timestamps come from the issuers.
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
	opened.methods[timestampMethod] = func(stream *serverStream) error { return serveTimestamps(node, server, stream) }
	delaySyncs(node, opened)
	opened.handlers.Go(func() { server.Run(node.context) })
	world.serveRequests(opened)
}

// metaTransport implements metaclient.Transport. It stays with a meta node until a call to it fails.
type metaTransport struct {
	client    *nodeProcess
	metaIndex int
	timestampClient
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

func (transport *metaTransport) GetConnection(address string, _ rpc.TrafficClass) (grpc.ClientConnInterface, error) {
	return connection{transport.client.world, transport.client.process, address}, nil
}
