package dataservice

import (
	"context"

	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// kvCall is a request from its arrival to its response.
type kvCall struct {
	kvOperation
	ctx     context.Context //nolint:containedctx // Ends with the stream.
	session *kvStream
	request *pb.KVRequest
	// hasResponseSlot belongs to the call's worker.
	hasResponseSlot bool
	// writtenKeys is set by rowLocks.beginWrite.
	writtenKeys [][]byte
}

// startRequest runs on the connection's reader, so it must not wait for another request.
func (session *kvStream) startRequest(ctx context.Context, request *pb.KVRequest) {
	service := session.service
	if session.serveLockRequest(request) {
		return
	}
	if request.IsLazy {
		service.deferResolve(request.Header, request.GetResolve(), nil)
		return
	}
	if request.GetConfirmLeader() != nil {
		service.ranges.DescribeLeadership(request.Header, func(leadership *pb.Leadership) {
			session.queueResponse(request, &pb.KVResponse{Leadership: leadership}, nil)
		})
		return
	}
	if request.GetPollVersions() != nil {
		session.startVersionPoll(ctx, request)
		return
	}
	call := &kvCall{ctx: ctx, session: session, request: request}
	var err error
	if call.kvOperation, err = service.makeOperation(request); err != nil {
		session.queueResponse(request, nil, err)
	} else if err := service.rows.beginWrite(call); err != nil {
		session.queueResponse(request, nil, err)
	} else if request.RowLockOwner != 0 && len(request.GetGet().GetKeys()) > 0 && !faults.IsDisabled(faults.RowLocks) {
		service.rows.acquireLocks(call)
	} else if key := request.GetGetCurrent(); key != nil && (service.rows.isHeld(key) || !service.currentReads.admitRead(key)) {
		// A current read of a held row would make its owner commit in two phases.
		session.queueResponse(request, &pb.KVResponse{NeedsTimestamp: true}, nil)
	} else if !request.IsDeferred || !service.deferResolve(request.Header, request.GetResolve(), call) {
		call.startOperation()
	}
}

// serveLockRequest returns false unless request concerns only the lock table.
func (session *kvStream) serveLockRequest(request *pb.KVRequest) bool {
	locks := session.service.rows
	switch body := request.Request.(type) {
	case *pb.KVRequest_ReleaseRows:
		locks.releaseLocks(request.RowLockOwner, body.ReleaseRows)
	case *pb.KVRequest_RenewRowLocks:
		locks.renewLeases(body.RenewRowLocks.OwnerIds)
	case *pb.KVRequest_ListWaiters:
		session.queueResponse(request, &pb.KVResponse{WaitEdges: locks.listWaiters(body.ListWaiters.OwnerIds)}, nil)
	case *pb.KVRequest_AbortWait:
		locks.abortWait(body.AbortWait)
		session.queueResponse(request, &pb.KVResponse{}, nil)
	case *pb.KVRequest_ReserveRows:
		// Delete with clusterversion.Oldest.
		session.queueResponse(request, &pb.KVResponse{}, nil)
	default:
		return false
	}
	return true
}

func (call *kvCall) startOperation() {
	if !call.isInline {
		call.completeOnWorker(nil)
		return
	}
	call.session.service.startAttempt(&call.kvOperation, func(response *pb.KVResponse, err error) {
		if err == nil && call.shouldWait(response) {
			call.completeOnWorker(response)
		} else {
			call.finishCall(response, err)
		}
	})
}

func (call *kvCall) completeOnWorker(blocked *pb.KVResponse) {
	service := call.session.service
	task := func() {
		call.admitLargeResponse = call.acquireResponseSlot
		if call.finishCall(service.completeOperation(call.ctx, call.request, &call.kvOperation, blocked)); call.hasResponseSlot {
			service.largeResponseSlots.Release()
		}
		service.FlushResponses()
	}
	if !call.session.startTask(call.ctx, task) {
		call.finishCall(nil, pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "the stream has %d requests in progress", maxStreamWorkerCount))
	}
}

// finishCall queues the response, and releases the rows that the request has committed or staged.
func (call *kvCall) finishCall(response *pb.KVResponse, err error) {
	service := call.session.service
	service.rows.markSuspectedLocks(response.GetLocks())
	hasWaiter := service.rows.endWrite(call, response)
	if hasWaiter && err == nil {
		response.IsQueued = true
	}
	if call.session.queueResponse(call.request, response, err); hasWaiter {
		service.ranges.ProcessEvents()
	}
}
