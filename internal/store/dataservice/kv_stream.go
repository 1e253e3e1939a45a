package dataservice

import (
	"context"
	"sync"

	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

const (
	// maxStreamWorkerCount limits the workers of one stream. Further requests are OVERLOADED.
	maxStreamWorkerCount = 8192
	// maxIdleWorkerCount workers stay to reuse their grown stacks.
	maxIdleWorkerCount = 32
)

// kvStream executes the requests of one stream concurrently. A small request has a worker only while
// it waits for a lock.
type kvStream struct {
	service    *Service
	connection *rpc.FrameConn
	// workerSlots and idleSlots are counting semaphores.
	workerSlots, idleSlots chan struct{}
	// handOff is unbuffered: a send succeeds only to an idle worker.
	handOff chan func()
	// mutex orders the start of a worker with the end of the stream.
	mutex   sync.Mutex
	workers sync.WaitGroup
}

// ServeKV is the rpc.FrameHandler of rpc.KVProtocol.
func (service *Service) ServeKV(ctx context.Context, connection *rpc.FrameConn) {
	session := &kvStream{
		service: service, connection: connection, handOff: make(chan func()),
		workerSlots: make(chan struct{}, maxStreamWorkerCount), idleSlots: make(chan struct{}, maxIdleWorkerCount),
	}
	ctx, cancel := context.WithCancel(ctx)
	_ = connection.Receive(func(frame []byte) error {
		request := new(pb.KVRequest)
		err := request.UnmarshalVT(frame)
		if err == nil {
			service.loads.recordRequest(request)
			session.startRequest(ctx, request)
		}
		return err
	}, func() {
		service.ranges.ProcessEvents()
		service.FlushResponses()
	})
	session.mutex.Lock()
	cancel()
	session.mutex.Unlock()
	session.workers.Wait()
}

// startRequest runs on the connection's reader, so it must not wait for another request.
func (session *kvStream) startRequest(ctx context.Context, request *pb.KVRequest) {
	service := session.service
	if request.IsLazy {
		service.deferResolve(request.Header, request.GetResolve())
		return
	}
	operation, err := service.makeOperation(request)
	switch {
	case err != nil:
		session.queueResponse(request, nil, err)
	case !operation.isInline:
		session.completeOnWorker(ctx, request, &operation, nil)
	default:
		service.startAttempt(&operation, func(response *pb.KVResponse, err error) {
			if err == nil && operation.shouldWait(response) {
				session.completeOnWorker(ctx, request, &operation, response)
			} else {
				session.queueResponse(request, response, err)
			}
		})
	}
}

func (session *kvStream) completeOnWorker(ctx context.Context, request *pb.KVRequest, operation *kvOperation, blocked *pb.KVResponse) {
	task := func() {
		response, err := session.service.completeOperation(ctx, request, operation, blocked)
		session.queueResponse(request, response, err)
		session.service.FlushResponses()
	}
	select {
	case session.handOff <- task:
		return
	default:
	}
	select {
	case session.workerSlots <- struct{}{}:
		session.mutex.Lock()
		defer session.mutex.Unlock()
		if ctx.Err() == nil {
			session.workers.Go(func() { session.runWorker(ctx, task) })
		}
	default:
		session.queueResponse(request, nil, pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "the stream has %d requests in progress", maxStreamWorkerCount))
	}
}

func (session *kvStream) runWorker(ctx context.Context, task func()) {
	defer func() { <-session.workerSlots }()
	for {
		task()
		select {
		case session.idleSlots <- struct{}{}:
		default:
			return
		}
		select {
		case task = <-session.handOff:
			<-session.idleSlots
		case <-ctx.Done():
			return
		}
	}
}

// queueResponse does not block. FlushResponses must follow. A client that misses a response repeats its request.
func (session *kvStream) queueResponse(request *pb.KVRequest, response *pb.KVResponse, err error) {
	if err != nil {
		response = &pb.KVResponse{Error: session.service.makeRejection(err)}
	}
	response.RequestId = request.RequestId
	_ = session.connection.Queue(response)
	session.service.unflushed.AddConnection(session.connection)
}

// FlushResponses writes the queued responses of all streams.
func (service *Service) FlushResponses() {
	service.unflushed.Flush()
}
