package dataservice

import (
	"context"
	"sync"

	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

const (
	// maxStreamWorkerCount limits the concurrent requests of one stream. Further ones are OVERLOADED.
	maxStreamWorkerCount = 8192
	// maxIdleWorkerCount workers stay to reuse their grown stacks.
	maxIdleWorkerCount = 32
)

// kvStream executes the requests of one stream concurrently.
type kvStream struct {
	service    *Service
	connection *rpc.FrameConn
	workers    sync.WaitGroup
	// workerSlots and idleSlots are counting semaphores.
	workerSlots, idleSlots chan struct{}
	// handOff is unbuffered: a send succeeds only to an idle worker.
	handOff chan *pb.KVRequest
}

// ServeKV is the rpc.FrameHandler of rpc.KVProtocol.
func (service *Service) ServeKV(ctx context.Context, connection *rpc.FrameConn) {
	session := &kvStream{
		service: service, connection: connection, handOff: make(chan *pb.KVRequest),
		workerSlots: make(chan struct{}, maxStreamWorkerCount), idleSlots: make(chan struct{}, maxIdleWorkerCount),
	}
	defer session.workers.Wait()
	defer close(session.handOff)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_ = connection.Receive(func(frame []byte) error {
		request := new(pb.KVRequest)
		err := request.UnmarshalVT(frame)
		if err == nil {
			service.loads.recordRequest(request)
			session.startRequest(ctx, request)
		}
		return err
	}, nil)
}

// startRequest runs on the connection's reader, so it must not wait for another request.
func (session *kvStream) startRequest(ctx context.Context, request *pb.KVRequest) {
	if request.IsLazy {
		session.service.deferResolve(request.Header, request.GetResolve())
		return
	}
	select {
	case session.handOff <- request:
		return
	default:
	}
	select {
	case session.workerSlots <- struct{}{}:
		session.workers.Go(func() { session.runWorker(ctx, request) })
	default:
		session.sendResponse(request, &pb.KVResponse{
			Error: pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "the stream has %d requests in progress", maxStreamWorkerCount),
		})
	}
}

func (session *kvStream) runWorker(ctx context.Context, request *pb.KVRequest) {
	defer func() { <-session.workerSlots }()
	for request != nil {
		session.sendResponse(request, session.service.executeRequest(ctx, request))
		select {
		case session.idleSlots <- struct{}{}:
			request = <-session.handOff
			<-session.idleSlots
		default:
			return
		}
	}
}

// sendResponse does not block. A client that misses a response repeats its request.
func (session *kvStream) sendResponse(request *pb.KVRequest, response *pb.KVResponse) {
	response.RequestId = request.RequestId
	_ = session.connection.Send(response)
}
