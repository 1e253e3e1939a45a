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

// Backend runs a statement on the home gateway of its row, and interrupts it when ctx ends.
type Backend func(ctx context.Context, request *pb.ForwardRequest) *pb.ForwardResponse

type service struct {
	pb.UnimplementedForwardingServer
	backend Backend
}

// StartServer serves the connections of listener, which have passed mutual TLS. stop refuses new
// statements, and waits up to drainTimeout for the running ones.
func StartServer(listener net.Listener, backend Backend) (stop func(drainTimeout time.Duration)) {
	server := grpc.NewServer(append(rpc.GetServerOptions(), grpc.NumStreamWorkers(workerCount))...)
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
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
