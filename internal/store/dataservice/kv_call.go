package dataservice

import (
	"context"
	"time"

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
}

// startRequest runs on the connection's reader, so it must not wait for another request.
func (session *kvStream) startRequest(ctx context.Context, request *pb.KVRequest) {
	service := session.service
	if request.IsLazy {
		service.deferResolve(request.Header, request.GetResolve(), nil)
		if request.GetReleaseRows() != nil {
			service.reservations.removeReservations(func(reserved *pb.KVRequest) bool { return reserved.RowLockOwner == request.RowLockOwner })
		}
		for _, key := range request.GetReleaseRows().GetKeys() {
			service.rows.releaseRow(key, request.RowLockOwner)
		}
		return
	}
	if request.GetConfirmLeader() != nil {
		service.ranges.DescribeLeadership(request.Header, func(leadership *pb.Leadership) {
			session.queueResponse(request, &pb.KVResponse{Leadership: leadership}, nil)
		})
		return
	}
	call := &kvCall{ctx: ctx, session: session, request: request}
	var err error
	if call.kvOperation, err = service.makeOperation(request); err != nil {
		session.queueResponse(request, nil, err)
	} else if err := call.applyReservations(); err != nil {
		call.finishCall(nil, err)
	} else if readKeys := request.GetGet().GetKeys(); request.RowLockOwner != 0 && len(readKeys) == 1 {
		service.rows.acquireRow(readKeys[0], request.RowLockOwner, call)
	} else if key := request.GetGetCurrent(); key != nil && (service.rows.isHeld(key) || !service.currentReads.admitRead(key)) {
		// A current read of a held row would make its owner commit in two phases.
		session.queueResponse(request, &pb.KVResponse{NeedsTimestamp: true}, nil)
	} else if !request.IsDeferred || !service.deferResolve(request.Header, request.GetResolve(), call) {
		call.startOperation()
	}
}

func (call *kvCall) startRead() bool {
	if call.ctx.Err() != nil {
		return false
	}
	call.startOperation()
	return true
}

func (call *kvCall) getHoldDuration() time.Duration {
	if call.ctx.Err() != nil || !call.session.service.ranges.IsLeader(call.request.Header.GetRangeId()) || call.session.connection.MeasureSilence() >= maxHolderSilence {
		return 0
	}
	return time.Duration(call.request.RowHoldMilliseconds) * time.Millisecond
}

func (call *kvCall) reportQueued() {
	call.session.queueResponse(call.request, &pb.KVResponse{IsQueued: true}, nil)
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

// finishCall queues the response. It releases the rows that the request has committed or staged, or could not read.
func (call *kvCall) finishCall(response *pb.KVResponse, err error) {
	service, ownerID, hasStarted := call.session.service, call.request.RowLockOwner, false
	switch {
	case ownerID == 0:
	case err != nil && call.request.GetReserveRows() != nil:
		service.reservations.removeReservations(func(reserved *pb.KVRequest) bool { return reserved == call.request })
	case err != nil:
		for _, key := range call.request.GetGet().GetKeys() {
			hasStarted = service.rows.releaseRow(key, ownerID) || hasStarted
		}
	case response.GetTransactionStatus() != nil:
		for _, mutation := range call.request.GetPrewrite().GetMutations() {
			hasStarted = service.rows.releaseRow(mutation.Key, ownerID) || hasStarted
		}
		response.IsQueued = hasStarted
	}
	call.session.queueResponse(call.request, response, err)
	if hasStarted {
		service.ranges.ProcessEvents()
	}
}
