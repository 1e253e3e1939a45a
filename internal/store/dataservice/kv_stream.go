package dataservice

import (
	"context"
	"errors"
	"io"
	"sync"

	"rangefill/internal/rpc/pb"
)

const (
	// maxStreamWorkerCount limits the concurrent requests of one stream. Further ones are OVERLOADED.
	maxStreamWorkerCount = 8192
	// maxIdleWorkerCount workers stay to reuse their grown stacks.
	maxIdleWorkerCount = 32
	// A response batch ends before it exceeds maxResponseBatchBytes, unless it would be empty.
	maxResponseBatchBytes = 1 << 20
)

type kvServer struct {
	pb.UnimplementedKVServer
	*Service
}

// kvStream executes the requests of one stream concurrently.
type kvStream struct {
	service *Service
	stream  pb.KV_BatchServer
	workers sync.WaitGroup
	// workerSlots and idleSlots are counting semaphores.
	workerSlots, idleSlots chan struct{}
	// handOff is unbuffered: a send succeeds only to an idle worker.
	handOff chan *pb.KVRequest

	mutex     sync.Mutex
	pending   []*pb.KVResponse
	isSending bool
}

// Batch implements pb.KVServer.
func (server *kvServer) Batch(stream pb.KV_BatchServer) error {
	session := &kvStream{
		service: server.Service, stream: stream, handOff: make(chan *pb.KVRequest),
		workerSlots: make(chan struct{}, maxStreamWorkerCount), idleSlots: make(chan struct{}, maxIdleWorkerCount),
	}
	defer session.workers.Wait()
	defer close(session.handOff)
	for {
		batch, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		for _, request := range batch.Requests {
			session.startRequest(stream.Context(), request)
		}
	}
}

func (session *kvStream) startRequest(ctx context.Context, request *pb.KVRequest) {
	select {
	case session.handOff <- request:
		return
	default:
	}
	select {
	case session.workerSlots <- struct{}{}:
		session.workers.Go(func() { session.runWorker(ctx, request) })
	default:
		session.sendResponse(&pb.KVResponse{
			RequestId: request.RequestId,
			Error:     pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "the stream has %d requests in progress", maxStreamWorkerCount),
		})
	}
}

func (session *kvStream) runWorker(ctx context.Context, request *pb.KVRequest) {
	defer func() { <-session.workerSlots }()
	for request != nil {
		session.sendResponse(session.service.executeRequest(ctx, request))
		select {
		case session.idleSlots <- struct{}{}:
			request = <-session.handOff
			<-session.idleSlots
		default:
			return
		}
	}
}

// sendResponse queues response. A caller that finds no send in progress sends the queue, including
// what others add meanwhile. A failed send ends the stream, which Recv then reports.
func (session *kvStream) sendResponse(response *pb.KVResponse) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	session.pending = append(session.pending, response)
	if session.isSending {
		return
	}
	session.isSending = true
	for len(session.pending) > 0 {
		responses := session.pending
		session.pending = nil
		session.mutex.Unlock()
		for len(responses) > 0 {
			count := countBatchResponses(responses)
			_ = session.stream.Send(&pb.KVResponseBatch{Responses: responses[:count]})
			responses = responses[count:]
		}
		session.mutex.Lock()
	}
	session.isSending = false
}

func countBatchResponses(responses []*pb.KVResponse) int {
	if len(responses) == 1 {
		return 1
	}
	sizeBytes := 0
	for index, response := range responses {
		if sizeBytes += response.SizeVT(); sizeBytes > maxResponseBatchBytes && index > 0 {
			return index
		}
	}
	return len(responses)
}
