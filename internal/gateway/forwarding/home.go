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

// Proposer sends, and keeps, the response that holds if its Commit succeeds. It is otherwise a commit.Approver.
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
	home         *Home
	sendResponse func(*pb.ForwardResponse) error
	senderHash   uint64
	interrupt    context.CancelFunc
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
	call, runStatement := home.prepareCall(stream.Context(), request, stream.Send)
	home.Runtime.Go(func() {
		for message, err := stream.Recv(); err == nil; message, err = stream.Recv() {
			call.handleMessage(message)
		}
		call.handleMessage(nil)
	})
	return runStatement()
}

// prepareCall returns the function that runs request and sends its final response.
func (home *Home) prepareCall(ctx context.Context, request *pb.ForwardRequest, send func(*pb.ForwardResponse) error) (_ *receivedCall, runStatement func() error) {
	ctx, interrupt := context.WithCancel(ctx)
	call := &receivedCall{home: home, sendResponse: send, senderHash: request.SenderHash, interrupt: interrupt, changed: home.Runtime.NewSignal()}
	return call, func() error {
		defer interrupt()
		return send(home.Backend(ctx, request, call.proposeResponse))
	}
}

// handleMessage takes nil once the sender has abandoned the call.
func (call *receivedCall) handleMessage(message *pb.ForwardRequest) {
	if timestamp := message.GetApprovedTimestamp(); timestamp != 0 {
		call.approvedTimestamp.Store(timestamp)
	} else if call.interrupt(); message == nil {
		call.hasEnded.Store(true)
	}
	call.changed.Notify()
}

func (call *receivedCall) proposeResponse(response *pb.ForwardResponse) (waitForApproval func(context.Context) error) {
	// Recv reports the failure of Send.
	_ = call.sendResponse(response)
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
