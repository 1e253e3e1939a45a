package forwarding

import (
	"context"
	"runtime"
	"sync"

	"rangefill/internal/rpc/pb"
)

// maxBatchBytes is exceeded only by a batch's last message.
const maxBatchBytes = 64 << 10

// outbox batches the messages of one side of a shared stream. It is safe for concurrent use.
type outbox struct {
	hasMessages chan struct{}
	mutex       sync.Mutex
	messages    []*pb.ForwardMessage
}

func newOutbox() *outbox { return &outbox{hasMessages: make(chan struct{}, 1)} }

// addMessage does not block.
func (box *outbox) addMessage(message *pb.ForwardMessage) {
	box.mutex.Lock()
	defer box.mutex.Unlock()
	if box.messages = append(box.messages, message); len(box.messages) == 1 {
		box.hasMessages <- struct{}{}
	}
}

// sendBatches returns when ctx ends. The stream's receiver reports a failure of send.
func (box *outbox) sendBatches(ctx context.Context, send func(*pb.ForwardBatch) error) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-box.hasMessages:
		}
		// The statements that are ready to run add their messages first.
		runtime.Gosched()
		box.mutex.Lock()
		messages := box.messages
		box.messages = nil
		box.mutex.Unlock()
		for first, end, sizeBytes := 0, 1, 0; end <= len(messages); end++ {
			if sizeBytes += messages[end-1].SizeVT(); sizeBytes >= maxBatchBytes || end == len(messages) {
				_ = send(&pb.ForwardBatch{Messages: messages[first:end]})
				first, sizeBytes = end, 0
			}
		}
	}
}
