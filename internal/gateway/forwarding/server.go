package forwarding

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

// workerCount goroutines keep the deep stacks that the SQL engine needs. Further requests get their own.
const workerCount = 64

// The health of commitHealthService is SERVING if the gateway has committed within recentCommitDuration.
const (
	commitHealthService  = "commits"
	recentCommitDuration = time.Second
)

type healthServer struct {
	*health.Server
	hasCommittedWithin func(time.Duration) bool
}

func (server healthServer) Check(ctx context.Context, request *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	switch {
	case request.Service != commitHealthService:
		return server.Server.Check(ctx, request)
	case server.hasCommittedWithin(recentCommitDuration):
		return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVING}, nil
	}
	return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_NOT_SERVING}, nil
}

// Backend runs a statement on the home gateway of its row, and interrupts it when ctx ends.
type Backend func(ctx context.Context, request *pb.ForwardRequest) *pb.ForwardResponse

type service struct {
	pb.UnimplementedForwardingServer
	backend Backend
}

// StartServer serves the connections of listener, which have passed mutual TLS. stop refuses new
// statements, and waits up to drainTimeout for the running ones.
func StartServer(listener net.Listener, backend Backend, hasCommittedWithin func(time.Duration) bool) (stop func(drainTimeout time.Duration)) {
	server := grpc.NewServer(append(rpc.GetServerOptions(), grpc.NumStreamWorkers(workerCount))...)
	grpc_health_v1.RegisterHealthServer(server, healthServer{health.NewServer(), hasCommittedWithin})
	pb.RegisterForwardingServer(server, &service{backend: backend})
	go func() { _ = server.Serve(listener) }()
	return func(drainTimeout time.Duration) {
		stopped := make(chan struct{})
		go func() {
			server.GracefulStop()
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

func (service *service) Execute(stream pb.Forwarding_ExecuteServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	ctx, interrupt := context.WithCancel(stream.Context())
	defer interrupt()
	go func() {
		_, _ = stream.Recv()
		interrupt()
	}()
	return stream.Send(service.backend(ctx, request))
}
