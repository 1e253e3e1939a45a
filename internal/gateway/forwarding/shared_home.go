package forwarding

import (
	"context"
	"sync"

	"rangefill/internal/rpc/pb"
)

// sharedHome adds pb.ForwardingServer.ExecuteMany to a Home.
type sharedHome struct {
	*Home
	// tasks is received from by the idle workers.
	tasks chan func()
}

// startTask prefers a worker, whose stack has already grown.
func (home sharedHome) startTask(task func()) {
	select {
	case home.tasks <- task:
	default:
		go task()
	}
}

func (home sharedHome) runWorker() {
	for task := range home.tasks {
		task()
	}
}

// ExecuteMany returns once the stream and all its statements have ended.
func (home sharedHome) ExecuteMany(stream pb.Forwarding_ExecuteManyServer) error {
	ctx, cancel := context.WithCancel(stream.Context())
	responses, calls := newOutbox(), map[uint64]*receivedCall{}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() { responses.sendBatches(ctx, stream.Send) })
	for batch, err := stream.Recv(); err == nil; batch, err = stream.Recv() {
		for _, message := range batch.Messages {
			if call := calls[message.CallId]; call != nil {
				call.handleMessage(message.Request)
			} else if message.Request != nil {
				call, runStatement := home.prepareCall(ctx, message.Request, func(response *pb.ForwardResponse) error {
					responses.addMessage(&pb.ForwardMessage{CallId: message.CallId, Response: response})
					return nil
				})
				calls[message.CallId] = call
				tasks.Add(1)
				home.startTask(func() {
					defer tasks.Done()
					_ = runStatement()
				})
			}
		}
	}
	for _, call := range calls {
		call.handleMessage(nil)
	}
	return nil
}
