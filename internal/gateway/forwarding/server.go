package forwarding

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"rangefill/internal/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

// workerCount goroutines keep the deep stacks that the SQL engine needs. Further requests get their own.
const workerCount = 64

// maxHoldDuration bounds the delay that a paused gateway, or a cycle of holders, causes for a row.
const maxHoldDuration = 500 * time.Millisecond

// Backend is the gateway that is the home of a row.
type Backend struct {
	// ExecuteStatement interrupts the statement when ctx ends.
	ExecuteStatement func(ctx context.Context, request *pb.ForwardRequest) *pb.ForwardResponse
	HoldRow          func(ctx context.Context, rowKey []byte) (release func(), err error)
}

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
	return stream.Send(service.backend.ExecuteStatement(ctx, request))
}

func (service *service) HoldRow(request *pb.HoldRowRequest, stream pb.Forwarding_HoldRowServer) error {
	release, err := service.backend.HoldRow(stream.Context(), request.RowKey)
	if err != nil {
		return err
	}
	defer release()
	if err := stream.Send(&pb.Empty{}); err != nil {
		return err
	}
	return concurrency.Sleep(stream.Context(), concurrency.System, maxHoldDuration)
}
