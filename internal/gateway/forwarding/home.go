package forwarding

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// approvalTimeout applies to a sender that answers probes, or is not yet in the list of gateways.
const approvalTimeout = 2 * time.Second

// Proposer sends the response that holds if its Commit succeeds. It is otherwise a txn.Approver.
type Proposer = func(response *pb.ForwardResponse) (waitForApproval func(context.Context) error)

// Backend runs a statement on the home gateway of its row, and interrupts it when ctx ends.
type Backend func(ctx context.Context, request *pb.ForwardRequest, proposeResponse Proposer) *pb.ForwardResponse

// Home implements pb.ForwardingServer.
type Home struct {
	pb.UnimplementedForwardingServer
	Runtime concurrency.Runtime
	Backend Backend
	// IsUnresponsive does not block. It may start a probe that a later call reflects.
	IsUnresponsive func(addressHash uint64) bool
}

// receivedCall is the home's side of one forwarded statement.
type receivedCall struct {
	home       *Home
	stream     pb.Forwarding_ExecuteServer
	senderHash uint64
	interrupt  context.CancelFunc
	// changed is notified after each change of the following fields.
	changed           concurrency.Signal
	approvedTimestamp atomic.Uint64
	hasEnded          atomic.Bool
}

// Execute implements pb.ForwardingServer.
func (home *Home) Execute(stream pb.Forwarding_ExecuteServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	ctx, interrupt := context.WithCancel(stream.Context())
	defer interrupt()
	call := &receivedCall{home: home, stream: stream, senderHash: request.SenderHash, interrupt: interrupt, changed: home.Runtime.NewSignal()}
	home.Runtime.Go(call.receiveMessages)
	return stream.Send(home.Backend(ctx, request, call.proposeResponse))
}

func (call *receivedCall) receiveMessages() {
	for !call.hasEnded.Load() {
		if message, err := call.stream.Recv(); err != nil || message.ApprovedTimestamp == 0 {
			call.interrupt()
			call.hasEnded.Store(err != nil)
		} else {
			call.approvedTimestamp.Store(message.ApprovedTimestamp)
		}
		call.changed.Notify()
	}
}

func (call *receivedCall) proposeResponse(response *pb.ForwardResponse) (waitForApproval func(context.Context) error) {
	// Recv reports the failure of Send.
	_ = call.stream.Send(response)
	runtime, startTimestamp := call.home.Runtime, response.Commit.StartTimestamp
	deadline := runtime.GetUptime() + approvalTimeout
	return func(ctx context.Context) error {
		for call.approvedTimestamp.Load() != startTimestamp {
			if call.hasEnded.Load() || ctx.Err() != nil || runtime.GetUptime() >= deadline || call.home.IsUnresponsive(call.senderHash) {
				// A retry would fail the next group too.
				call.interrupt()
				return fmt.Errorf("the sender of a statement has not approved start_timestamp=%d", startTimestamp)
			}
			waitContext, cancel := runtime.WithTimeout(ctx, probeInterval)
			_ = call.changed.Wait(waitContext)
			cancel()
		}
		return nil
	}
}
