package forwarding

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

// workerCount goroutines keep the deep stacks that the SQL engine needs. Further requests get their own.
const workerCount = 256

// refuseOtherReleases makes a sender of another release run its statement itself.
func refuseOtherReleases(backend Backend) Backend {
	return func(ctx context.Context, request *pb.ForwardRequest, proposeResponse Proposer) *pb.ForwardResponse {
		if request.MaxClusterVersion != uint32(clusterversion.Current) {
			return &pb.ForwardResponse{Outcome: pb.ForwardOutcome_FORWARD_OUTCOME_FAILED}
		}
		return backend(ctx, request, proposeResponse)
	}
}

// StartServer serves the connections of listener, which have passed mutual TLS. stop refuses new
// statements, and waits up to drainTimeout for the running ones.
func (router *Router) StartServer(listener net.Listener, backend Backend) (stop func(drainTimeout time.Duration)) {
	server := grpc.NewServer(rpc.GetServerOptions()...)
	grpc_health_v1.RegisterHealthServer(server, healthServer{health.NewServer(), router.transactions.GetHotRows().HasProgressWithin})
	home := sharedHome{&Home{Runtime: concurrency.System, Backend: refuseOtherReleases(backend), IsUnresponsive: router.isUnresponsive}, make(chan func())}
	for range workerCount {
		go home.runWorker()
	}
	pb.RegisterForwardingServer(server, home)
	go func() { _ = server.Serve(listener) }()
	return func(drainTimeout time.Duration) {
		stopped := make(chan struct{})
		go func() {
			server.GracefulStop()
			close(home.tasks)
			close(stopped)
		}()
		select {
		case <-stopped:
		case <-time.After(drainTimeout):
			// This waits for the handlers, whose commits cannot be interrupted.
			go server.Stop()
		}
	}
}
