package dataservice

import (
	"context"
	"slices"
	"time"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/admission"
	"rangefill/internal/store/mvcc"
	"rangefill/internal/store/readtracker"
	"rangefill/internal/store/replica"
)

// executeRequest always returns a response.
func (service *Service) executeRequest(ctx context.Context, request *pb.KVRequest) *pb.KVResponse {
	response, err := service.dispatchRequest(ctx, request)
	if err != nil {
		response = &pb.KVResponse{Error: service.makeRejection(err)}
	}
	response.RequestId = request.RequestId
	return response
}

func (service *Service) dispatchRequest(ctx context.Context, request *pb.KVRequest) (*pb.KVResponse, error) {
	header, engine := request.Header, service.engine
	if header == nil {
		return nil, errMissingHeader
	}
	switch body := request.Request.(type) {
	case *pb.KVRequest_Get:
		mode, scope := replica.ReadFromLeader, readtracker.Scope{Timestamp: body.Get.Timestamp}.AddKeys(body.Get.Keys...)
		if body.Get.IsUnconfirmed {
			mode, scope = replica.ReadFromPresumedLeader, readtracker.Scope{}
		}
		return service.retryWhileLocked(ctx, header, body.Get.Timestamp, func() (*pb.KVResponse, error) {
			return service.executeRead(ctx, header, mode, scope, func(view mvcc.View) (*pb.KVResponse, error) { return engine.Get(view, body.Get) })
		})
	case *pb.KVRequest_Scan:
		return service.retryWhileLocked(ctx, header, body.Scan.Timestamp, func() (*pb.KVResponse, error) {
			return service.executeRead(ctx, header, replica.ReadFromLeader, readtracker.MakeSpanScope(body.Scan.Timestamp),
				func(view mvcc.View) (*pb.KVResponse, error) { return engine.Scan(view, body.Scan) })
		})
	case *pb.KVRequest_ScanLocks:
		var response *pb.KVResponse
		err := service.useView(ctx, header, replica.ReadFromLeader, func(view mvcc.View) (err error) {
			response, err = engine.ScanLocks(view, body.ScanLocks)
			return err
		})
		return response, err
	case *pb.KVRequest_Prewrite:
		return service.prewrite(ctx, header, body.Prewrite)
	case *pb.KVRequest_Resolve:
		return service.resolveLocks(ctx, header, body.Resolve)
	case *pb.KVRequest_CheckTransaction:
		return service.checkTransaction(ctx, header, body.CheckTransaction)
	case *pb.KVRequest_ExtendLock:
		if err := validateTransaction(body.ExtendLock.PrimaryKey, body.ExtendLock.StartTimestamp); err != nil {
			return nil, err
		}
		return service.executeWrite(ctx, header, &pb.DataCommand{Command: &pb.DataCommand_ExtendLock{ExtendLock: body.ExtendLock}})
	default:
		return nil, makeInvalidRequestError("request_id=%d has no request", request.RequestId)
	}
}

// executeRead evaluates a foreground read on the leader.
func (service *Service) executeRead(ctx context.Context, header *pb.RangeHeader, mode replica.ReadMode, scope readtracker.Scope,
	evaluate func(mvcc.View) (*pb.KVResponse, error),
) (response *pb.KVResponse, err error) {
	start := time.Now()
	view, err := service.openView(ctx, header, mode, scope)
	if err != nil {
		return nil, err
	}
	err = service.consumeView(view, func(view mvcc.View) (err error) {
		response, err = evaluate(view)
		return err
	})
	if err == nil {
		latency := time.Since(start)
		service.admission.RecordLatency(admission.ClassRead, latency)
		readDurations.Observe(latency.Seconds())
	}
	return response, err
}

// executeWrite replicates a foreground command.
func (service *Service) executeWrite(ctx context.Context, header *pb.RangeHeader, command *pb.DataCommand) (*pb.KVResponse, error) {
	start := time.Now()
	command.Resolutions = service.resolves.takeResolves(header)
	response, err := service.proposeCommand(ctx, header, command)
	service.finishResolves(header, command.Resolutions, err)
	if err == nil {
		latency := time.Since(start)
		service.admission.RecordLatency(admission.ClassWrite, latency)
		writeDurations.Observe(latency.Seconds())
	}
	return response, err
}

// retryWhileLocked repeats attempt when the locks that block it are resolved, for up to
// lockWaitTimeout. It waits only for transactions that started before timestamp, so waits form no cycle.
func (service *Service) retryWhileLocked(ctx context.Context, header *pb.RangeHeader, timestamp uint64,
	attempt func() (*pb.KVResponse, error),
) (*pb.KVResponse, error) {
	var deadline time.Time
	for {
		response, err := attempt()
		if err != nil || len(response.Locks) == 0 ||
			slices.ContainsFunc(response.Locks, func(lock *pb.Lock) bool { return lock.StartTimestamp >= timestamp }) {
			return response, err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(lockWaitTimeout)
		}
		proposeDeferred := func() { service.proposeResolves(header, service.resolves.takeResolves(header)) }
		if !service.lockWaits.waitForRelease(ctx, response.Locks[0], deadline, proposeDeferred) {
			return response, nil
		}
	}
}

func (service *Service) prewrite(ctx context.Context, header *pb.RangeHeader, request *pb.PrewriteRequest) (*pb.KVResponse, error) {
	if err := validatePrewrite(request); err != nil {
		return nil, err
	}
	return service.retryWhileLocked(ctx, header, request.StartTimestamp, func() (*pb.KVResponse, error) {
		return service.executeWrite(ctx, header, &pb.DataCommand{Command: &pb.DataCommand_Prewrite{Prewrite: request}})
	})
}

func (service *Service) resolveLocks(ctx context.Context, header *pb.RangeHeader, request *pb.ResolveRequest) (*pb.KVResponse, error) {
	if err := validateResolve(request); err != nil {
		return nil, err
	}
	response, err := service.executeWrite(ctx, header, &pb.DataCommand{Command: &pb.DataCommand_Resolve{Resolve: request}})
	if err == nil {
		service.lockWaits.notifyResolved(request.StartTimestamp, request.Keys...)
	}
	return response, err
}

// checkTransaction proposes a command only to roll the transaction back.
func (service *Service) checkTransaction(ctx context.Context, header *pb.RangeHeader, request *pb.CheckTransactionRequest) (*pb.KVResponse, error) {
	if err := validateTransaction(request.PrimaryKey, request.StartTimestamp); err != nil {
		return nil, err
	}
	response, err := service.executeRead(ctx, header, replica.ReadFromLeader, readtracker.Scope{}, func(view mvcc.View) (*pb.KVResponse, error) {
		status, err := service.engine.ReadTransactionStatus(view, request)
		return &pb.KVResponse{TransactionStatus: status}, err
	})
	if err != nil || response.TransactionStatus != nil {
		return response, err
	}
	response, err = service.executeWrite(ctx, header, &pb.DataCommand{Command: &pb.DataCommand_CheckTransaction{CheckTransaction: request}})
	if response.GetTransactionStatus().GetState() == pb.TransactionState_TRANSACTION_STATE_ROLLED_BACK {
		service.lockWaits.notifyResolved(request.StartTimestamp, request.PrimaryKey)
	}
	return response, err
}
