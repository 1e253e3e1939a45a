package dataservice

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/mvcc"
	"rangefill/internal/store/replica"
)

const (
	repairRetryInterval = time.Second
	// applyRepairTimeout is how long Apply tries to replace a damaged file before it stops the store.
	applyRepairTimeout = 30 * time.Second
)

// stateMachine implements replica.StateMachine.
type stateMachine struct {
	service *Service
}

// Apply can repeat a command after a repair, because a command reads base before it writes.
func (machine stateMachine) Apply(batch *pebble.Batch, state *pb.RangeState, command *pb.DataCommand) (*pb.RangeState, *pb.KVResponse, error) {
	service := machine.service
	next, response, err := service.engine.Apply(batch, state, command)
	if err == nil {
		return next, response, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), applyRepairTimeout)
	defer cancel()
	for request := makeRepairRequest(state, err); request.file != nil && ctx.Err() == nil; request = makeRepairRequest(state, err) {
		service.repairFile(ctx, request)
		next, response, err = service.engine.Apply(batch, state, command)
	}
	return next, response, err
}

func (machine stateMachine) GetPhysicalSpans(span *pb.Span) []pebble.KeyRange {
	return machine.service.engine.GetPhysicalSpans(span)
}

// EstimateSize counts the rows up to a damaged file.
func (machine stateMachine) EstimateSize(state *pb.RangeState) (sizeBytes, rowCount uint64) {
	size, err := machine.service.engine.EstimateSpan(state, state.Range.Span)
	machine.service.requestRepair(state, err)
	return size.SizeBytes, size.RowCount
}

func (machine stateMachine) ChooseSplitKeys(view *replica.View, count int) ([][]byte, error) {
	splitKeys, err := machine.service.engine.ChooseSplitKeys(mvcc.View{State: view.State, Reader: view.Reader}, count)
	machine.service.requestRepair(view.State, err)
	return splitKeys, err
}

func (machine stateMachine) HasFile(file *pb.FileReference) bool {
	return machine.service.files.HasFile(0, file)
}

func (machine stateMachine) FetchFile(ctx context.Context, file *pb.FileReference, storeIDs []uint64) error {
	if machine.HasFile(file) {
		return nil
	}
	return machine.service.fetchFile(ctx, file, storeIDs)
}

func (machine stateMachine) ExportSegment(segment *pb.Segment) ([]byte, error) {
	return machine.service.engine.ExportSegment(segment)
}

func (machine stateMachine) ImportSegment(data []byte) (*pb.FileReference, error) {
	return machine.service.engine.ImportSegment(data)
}

// repairRequest names a damaged segment file and the stores that may have a copy.
type repairRequest struct {
	file     *pb.FileReference
	storeIDs []uint64
}

// makeRepairRequest returns the zero value unless err reports a damaged file.
func makeRepairRequest(state *pb.RangeState, err error) repairRequest {
	damage, isDamage := errors.AsType[*mvcc.DamagedFileError](err)
	if !isDamage {
		return repairRequest{}
	}
	request := repairRequest{file: damage.File}
	for _, member := range state.Range.Replicas {
		request.storeIDs = append(request.storeIDs, member.StoreId)
	}
	return request
}

func (service *Service) requestRepair(state *pb.RangeState, err error) {
	if request := makeRepairRequest(state, err); request.file != nil {
		select {
		case service.repairs <- request:
		default:
		}
	}
}

func (service *Service) runRepairs(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case request := <-service.repairs:
			service.repairFile(ctx, request)
		}
	}
}

// repairFile sleeps for repairRetryInterval after a failure.
func (service *Service) repairFile(ctx context.Context, request repairRequest) {
	err := service.fetchFile(ctx, request.file, request.storeIDs)
	if err == nil {
		damagedFileCounts.WithLabelValues("repaired").Inc()
		service.config.Logger.Warn("replaced a damaged segment file from a peer", "name", request.file.Name)
		return
	}
	damagedFileCounts.WithLabelValues("failed").Inc()
	service.logWarning("cannot repair a damaged segment file; move its ranges to another store", err)
	_ = concurrency.Sleep(ctx, concurrency.System, repairRetryInterval)
}
