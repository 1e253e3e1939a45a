package dataservice

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/mvcc"
	"rangefill/internal/store/rangestate"
	"rangefill/internal/store/replica"
	"rangefill/internal/store/timestampcache"
)

// Larger requests would hold up their connection's reader or the Raft event loop.
const maxInlineKeyCount, maxInlineBytes = 8, 64 << 10

// kvOperation is a validated request. Either command or evaluate is set.
type kvOperation struct {
	header  *pb.RangeHeader
	command *pb.DataCommand
	// committedRows and readSequence are set for a prewrite of rows that has a commit timestamp.
	committedRows []*pb.Mutation
	readSequence  uint64

	mode     replica.ReadMode
	scope    timestampcache.Scope
	evaluate func(mvcc.View) (*pb.KVResponse, error)
	// admitLargeResponse is nil for an inline attempt, whose concurrency the event loop's workers bound.
	admitLargeResponse func() error
	// isBackground keeps a read out of the foreground latency.
	isBackground bool

	// waitTimestamp lets the operation wait for the locks of the transactions that started before it.
	// A prewrite thus waits only for older ones, and waits form no cycle.
	waitTimestamp uint64
	// isInline marks an operation whose first attempt needs no goroutine.
	isInline bool
}

func (service *Service) makeOperation(request *pb.KVRequest) (operation kvOperation, err error) {
	if request.Header == nil {
		return operation, errMissingHeader
	}
	operation.header = request.Header
	switch body := request.Request.(type) {
	case *pb.KVRequest_Get:
		operation.evaluate = func(view mvcc.View) (*pb.KVResponse, error) {
			view.IncludesShares = body.Get.IncludesShares ||
				body.Get.IsUnconfirmed && request.RowLock.GetMode() == pb.LockMode_LOCK_MODE_EXCLUSIVE && !faults.IsDisabled(faults.ShareReport)
			response, err := service.engine.Get(view, body.Get)
			if timestamp := body.Get.ConfirmedTimestamp; timestamp != 0 && err == nil {
				response.IsCurrent = response.ConflictTimestamp <= timestamp && len(response.Locks) == 0 && rangestate.CheckReadTimestamp(view.State, timestamp) == nil
			}
			return response, err
		}
		operation.waitTimestamp, operation.isInline = body.Get.Timestamp, len(body.Get.Keys) <= maxInlineKeyCount && body.Get.HistoryTimestamp == 0
		switch {
		case !body.Get.IsUnconfirmed:
			operation.scope = timestampcache.Scope{Timestamp: body.Get.Timestamp, Keys: body.Get.Keys}
		case body.Get.ConfirmedTimestamp == 0 || faults.IsDisabled(faults.CurrentRowLeadership):
			operation.mode = replica.ReadFromPresumedLeader
		case !faults.IsDisabled(faults.CurrentRowTracking):
			operation.scope = timestampcache.Scope{Timestamp: body.Get.ConfirmedTimestamp, Keys: body.Get.Keys}
		}
	case *pb.KVRequest_GetCurrent:
		// The view is confirmed. The flag makes the engine report the version's timestamp and every lock.
		get := &pb.GetRequest{Timestamp: math.MaxUint64, Keys: [][]byte{body.GetCurrent}, IsUnconfirmed: true}
		operation.evaluate = func(view mvcc.View) (*pb.KVResponse, error) { return service.engine.Get(view, get) }
		operation.scope, operation.isInline = timestampcache.Scope{Keys: get.Keys}, true
	case *pb.KVRequest_Scan:
		operation.evaluate = func(view mvcc.View) (*pb.KVResponse, error) { return service.engine.Scan(view, body.Scan) }
		operation.waitTimestamp, operation.scope = body.Scan.Timestamp, timestampcache.Scope{Timestamp: body.Scan.Timestamp, IsSpan: true}
	case *pb.KVRequest_ScanLocks:
		operation.evaluate = func(view mvcc.View) (*pb.KVResponse, error) { return service.engine.ScanLocks(view, body.ScanLocks) }
		operation.isBackground, operation.scope = true, makeSweepScope(body.ScanLocks.MaxTimestamp)
	case *pb.KVRequest_ScanVersions:
		operation.evaluate = func(view mvcc.View) (*pb.KVResponse, error) {
			page, err := service.engine.ScanVersions(view, body.ScanVersions, service.makeVersionLimits(maxVersionPageBytes, service.runtime.GetUptime()))
			return &pb.KVResponse{VersionPage: page}, err
		}
		operation.isBackground, operation.scope = true, makeVersionScope(body.ScanVersions.ToTimestamp)
	case *pb.KVRequest_CheckTransaction:
		operation.evaluate = func(view mvcc.View) (*pb.KVResponse, error) {
			status, err := service.engine.ReadTransactionStatus(view, body.CheckTransaction)
			return &pb.KVResponse{TransactionStatus: status}, err
		}
		if !faults.IsDisabled(faults.PrimaryKeyRead) {
			operation.scope = timestampcache.Scope{Timestamp: body.CheckTransaction.CurrentTimestamp, Keys: [][]byte{body.CheckTransaction.PrimaryKey}}
		}
		err = validateTransaction(body.CheckTransaction.PrimaryKey, body.CheckTransaction.StartTimestamp)
	case *pb.KVRequest_Prewrite:
		operation.command = &pb.DataCommand{Command: &pb.DataCommand_Prewrite{Prewrite: body.Prewrite}}
		operation.waitTimestamp, operation.isInline = body.Prewrite.StartTimestamp, request.SizeVT() <= maxInlineBytes
		if err = validatePrewrite(body.Prewrite); err == nil && body.Prewrite.CommitTimestamp != 0 && hasRows(body.Prewrite) {
			operation.committedRows, operation.readSequence = body.Prewrite.Mutations, request.ReadSequence
		}
	case *pb.KVRequest_Resolve:
		operation.command, operation.isInline = &pb.DataCommand{Command: &pb.DataCommand_Resolve{Resolve: body.Resolve}}, request.SizeVT() <= maxInlineBytes
		err = validateResolve(body.Resolve)
	case *pb.KVRequest_ExtendLock:
		operation.command = &pb.DataCommand{Command: &pb.DataCommand_ExtendLock{ExtendLock: body.ExtendLock}}
		err = validateTransaction(body.ExtendLock.PrimaryKey, body.ExtendLock.StartTimestamp)
	default:
		err = makeInvalidRequestError("request_id=%d has no request", request.RequestId)
	}
	return operation, err
}

// hasRows relies on the rule that all rows of a parallel commit belong to the table of its primary key.
func hasRows(request *pb.PrewriteRequest) bool {
	return len(request.Mutations) > 0 && keys.GetKeyspaceID(request.Mutations[0].Key) == keys.GetKeyspaceID(request.PrimaryKey)
}

// startAttempt is runAttempt without blocking. The attempt starts at the caller's next ProcessEvents.
func (service *Service) startAttempt(operation *kvOperation, finish func(*pb.KVResponse, error)) {
	startUptime := service.runtime.GetUptime()
	if operation.command == nil {
		service.ranges.StartRead(operation.header, operation.mode, operation.scope, func(view *replica.View, err error) {
			if err != nil {
				finish(nil, err)
			} else if response, err := service.finishRead(operation, startUptime, view, true); !errors.Is(err, segment.ErrNotCached) {
				finish(response, err)
			} else {
				// The caller may be the poller, for which all requests and Raft messages of the store wait.
				service.ranges.RunOnWorker(func() { finish(service.finishRead(operation, startUptime, view, false)) })
			}
		})
		return
	}
	if operation.command.GetPrewrite().GetIsStaged() {
		finish = service.lockIfRefused(operation, finish)
	}
	mutations := operation.committedRows
	if mutations != nil && !service.currentReads.admitCommit(mutations, operation.readSequence) {
		finish(nil, pb.NewError(pb.ErrorCode_ERROR_CODE_STALE_COMMIT_TIMESTAMP, "range_id=%d has served a read after read_sequence=%d", operation.header.RangeId, operation.readSequence))
		return
	}
	command := service.addResolves(operation)
	service.ranges.StartProposal(operation.header, command, func(response *pb.KVResponse, err error) {
		if mutations != nil {
			service.currentReads.finishCommit(mutations)
		}
		response, err = convertProposalResult(operation.header, response, err)
		finish(service.finishWrite(operation.header, command, startUptime, response, err))
	})
}

// lockIfRefused wraps finish so that a staged prewrite whose commit timestamp is refused becomes an ordinary one.
func (service *Service) lockIfRefused(staged *kvOperation, finish func(*pb.KVResponse, error)) func(*pb.KVResponse, error) {
	return func(response *pb.KVResponse, err error) {
		if pb.GetErrorCode(err) != pb.ErrorCode_ERROR_CODE_STALE_COMMIT_TIMESTAMP {
			finish(response, err)
			return
		}
		command := staged.command.CloneVT()
		prewrite := command.GetPrewrite()
		prewrite.CommitTimestamp, prewrite.IsStaged, prewrite.SecondaryKeys, prewrite.SecondaryOperations = 0, false, nil, nil
		service.startAttempt(&kvOperation{header: staged.header, command: command}, finish)
		service.ranges.ProcessEvents()
	}
}

// runAttempt evaluates a read on the leader, or replicates a command.
func (service *Service) runAttempt(ctx context.Context, operation *kvOperation) (*pb.KVResponse, error) {
	startUptime := service.runtime.GetUptime()
	if operation.command == nil {
		view, err := service.openView(ctx, operation.header, operation.mode, operation.scope)
		if err != nil {
			return nil, err
		}
		return service.finishRead(operation, startUptime, view, false)
	}
	var response *pb.KVResponse
	var err error
	finished := service.runtime.NewEvent()
	service.startAttempt(operation, func(result *pb.KVResponse, cause error) {
		response, err = result, cause
		finished.Set()
	})
	service.ranges.ProcessEvents()
	ctx, cancel := service.runtime.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := finished.Wait(ctx); err != nil {
		return convertProposalResult(operation.header, nil, err)
	}
	return response, err
}

// finishRead closes view, unless isCacheOnly makes it return segment.ErrNotCached.
func (service *Service) finishRead(operation *kvOperation, startUptime time.Duration, view *replica.View, isCacheOnly bool) (*pb.KVResponse, error) {
	response, err := operation.evaluate(mvcc.View{
		State: view.State, Reader: view.Reader, FindCommit: service.lockWaits.findCommit, AdmitLargeResponse: operation.admitLargeResponse, IsCacheOnly: isCacheOnly,
		RecentWrites: view.RecentWrites, EmptySpans: view.EmptySpans, Index: view.Index,
	})
	if errors.Is(err, segment.ErrNotCached) {
		return nil, err
	}
	service.requestRepair(view.State, err)
	if view.Close(); err != nil {
		return nil, err
	}
	if response.Leadership = view.Leadership; !operation.isBackground {
		latency := service.runtime.GetUptime() - startUptime
		service.admission.Latencies.RecordLatency(latency)
		readDurations.Observe(latency.Seconds())
	}
	return response, nil
}

func (service *Service) finishWrite(header *pb.RangeHeader, command *pb.DataCommand, startUptime time.Duration, response *pb.KVResponse, err error) (*pb.KVResponse, error) {
	if err != nil {
		if service.startResolves(header, command.Resolutions) {
			service.ranges.ProcessEvents()
		}
		return nil, err
	}
	service.finishResolves(command, response)
	latency := service.runtime.GetUptime() - startUptime
	service.admission.Latencies.RecordLatency(latency)
	writeDurations.Observe(latency.Seconds())
	return response, nil
}

// completeOperation runs an operation to its end. blocked is nil, or a first response that shouldWait accepts.
func (service *Service) completeOperation(ctx context.Context, request *pb.KVRequest, operation *kvOperation, blocked *pb.KVResponse) (*pb.KVResponse, error) {
	response, err := service.retryWhileLocked(ctx, operation, blocked, func() (*pb.KVResponse, error) { return service.runAttempt(ctx, operation) })
	if check := request.GetCheckTransaction(); err == nil && check != nil && response.TransactionStatus == nil {
		// Only a rollback needs a command.
		return service.runAttempt(ctx, &kvOperation{header: operation.header, command: &pb.DataCommand{Command: &pb.DataCommand_CheckTransaction{CheckTransaction: check}}})
	}
	return response, err
}

func (operation *kvOperation) shouldWait(response *pb.KVResponse) bool {
	return len(response.GetLocks()) > 0 &&
		!slices.ContainsFunc(response.Locks, func(lock *pb.Lock) bool { return lock.StartTimestamp >= operation.waitTimestamp })
}

// retryWhileLocked repeats attempt when the locks that block it are resolved, for up to lockWaitTimeout.
// It makes the first attempt too, unless response is its result.
func (service *Service) retryWhileLocked(ctx context.Context, operation *kvOperation, response *pb.KVResponse,
	attempt func() (*pb.KVResponse, error),
) (_ *pb.KVResponse, err error) {
	if response == nil {
		response, err = attempt()
	}
	proposeDeferred := func() {
		if service.startResolves(operation.header, service.resolves.takeResolves(operation.header)) {
			service.ranges.ProcessEvents()
		}
	}
	endUptime := service.runtime.GetUptime() + lockWaitTimeout
	var previousLock *pb.Lock
	for err == nil && operation.shouldWait(response) &&
		service.lockWaits.waitForRelease(ctx, service.runtime, response.Locks[0], previousLock, endUptime-service.runtime.GetUptime(), proposeDeferred) {
		previousLock = response.Locks[0]
		response, err = attempt()
	}
	return response, err
}
