package forwarding

import (
	"context"
	"sync"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/rpc/pb"
)

// callStream carries the messages of one statement.
type callStream interface {
	Send(request *pb.ForwardRequest) error
	Recv() (*pb.ForwardResponse, error)
}

// Call is the sender's side of one forwarded statement. The end of its stream abandons the home.
type Call struct {
	// mutex serializes the messages after the request, which are too small to block.
	mutex         sync.Mutex
	stream        callStream
	needsApproval bool
}

// StartCall sends request.
func StartCall(stream callStream, request *pb.ForwardRequest) *Call {
	call := &Call{stream: stream, needsApproval: request.NeedsApproval}
	call.sendMessage(request)
	return call
}

func (call *Call) sendMessage(message *pb.ForwardRequest) {
	call.mutex.Lock()
	defer call.mutex.Unlock()
	// Recv reports the failure of Send.
	_ = call.stream.Send(message)
}

// Interrupt asks the home to end the statement. Its commit is still approved, because others may share it.
func (call *Call) Interrupt() { call.sendMessage(&pb.ForwardRequest{}) }

// WaitForOutcome approves the statement's commits until the home reports an outcome or the stream ends. If the
// outcome is then unknown, it resolves the last approved commit.
func (call *Call) WaitForOutcome(transactions *txn.Client) *pb.ForwardResponse {
	var approved *pb.ForwardResponse
	response, err := call.stream.Recv()
	for ; err == nil && response.Commit != nil; response, err = call.stream.Recv() {
		// The home names another commit only once the previous one has failed for good.
		approved = response
		call.sendMessage(&pb.ForwardRequest{ApprovedTimestamp: response.Commit.StartTimestamp})
	}
	switch {
	case err == nil && response.Outcome != pb.ForwardOutcome_FORWARD_OUTCOME_UNKNOWN:
		return response
	case !call.needsApproval:
		// Delete with clusterversion.Oldest.
		return &pb.ForwardResponse{Outcome: pb.ForwardOutcome_FORWARD_OUTCOME_UNKNOWN}
	case approved != nil:
		if isCommitted, err := transactions.ResolveCommit(context.Background(), approved.Commit); err != nil {
			return &pb.ForwardResponse{Outcome: pb.ForwardOutcome_FORWARD_OUTCOME_UNKNOWN}
		} else if isCommitted {
			return approved
		}
	}
	return &pb.ForwardResponse{Outcome: pb.ForwardOutcome_FORWARD_OUTCOME_ABANDONED}
}
