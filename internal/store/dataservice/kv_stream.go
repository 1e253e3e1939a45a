package dataservice

import (
	"context"
	"sync"

	"rangefill/internal/platform/concurrency"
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
	connection rpc.FrameStream
	workers    *concurrency.WaitGroup

	// mutex also orders the start of a worker with the end of the stream.
	mutex       sync.Mutex
	workerCount int
	idleWorkers []*kvWorker
}

type kvWorker struct {
	hasTask concurrency.Signal
	task    func()
}

// ServeKV serves one connection of rpc.KVProtocol.
func (service *Service) ServeKV(ctx context.Context, connection rpc.FrameStream) {
	session := &kvStream{service: service, connection: connection, workers: concurrency.NewWaitGroup(service.runtime)}
	ctx, cancel := context.WithCancel(ctx)
	_ = connection.Receive(func(frame []byte) error {
		request := new(pb.KVRequest)
		err := request.UnmarshalVT(frame)
		if err == nil {
			service.loads.recordRequest(service.runtime, request)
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

// startTask returns false if all workers are busy.
func (session *kvStream) startTask(ctx context.Context, task func()) bool {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	switch lastIndex := len(session.idleWorkers) - 1; {
	case ctx.Err() != nil:
	case lastIndex >= 0:
		worker := session.idleWorkers[lastIndex]
		session.idleWorkers, worker.task = session.idleWorkers[:lastIndex], task
		worker.hasTask.Notify()
	case session.workerCount < maxStreamWorkerCount:
		session.workerCount++
		session.workers.Go(func() { session.runWorker(ctx, &kvWorker{hasTask: session.service.runtime.NewSignal(), task: task}) })
	default:
		return false
	}
	return true
}

func (session *kvStream) runWorker(ctx context.Context, worker *kvWorker) {
	for worker.task(); session.keepWorker(worker) && worker.hasTask.Wait(ctx) == nil; {
		worker.task()
	}
}

// keepWorker lists a worker as idle, unless enough are.
func (session *kvStream) keepWorker(worker *kvWorker) bool {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if len(session.idleWorkers) == maxIdleWorkerCount {
		session.workerCount--
		return false
	}
	session.idleWorkers, worker.task = append(session.idleWorkers, worker), nil
	return true
}

// queueResponse does not block. FlushResponses must follow. A client that misses a response repeats its request.
func (session *kvStream) queueResponse(request *pb.KVRequest, response *pb.KVResponse, err error) {
	if err != nil {
		response = &pb.KVResponse{Error: session.service.makeRejection(err)}
	}
	response.RequestId, response.ReadSequence = request.RequestId, session.service.currentReads.getSequence()
	response.IsStoreBusy = session.service.loads.isBusy.Load()
	_ = session.connection.Queue(response)
	session.service.unflushed.AddConnection(session.connection)
}

// FlushResponses writes the queued responses of all streams.
func (service *Service) FlushResponses() {
	service.unflushed.Flush()
}
