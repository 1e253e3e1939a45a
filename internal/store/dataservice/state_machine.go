package dataservice

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/mvcc"
	"rangefill/internal/store/replica"
)

const (
	repairRetryInterval = time.Second
	// applyRepairTimeout is how long Apply tries to replace a damaged file before it gives up the replica.
	applyRepairTimeout = 5 * time.Second
)

// stateMachine implements replica.StateMachine.
type stateMachine struct {
	service *Service
}

// Apply can repeat a command after a repair, because only its resolutions, which are idempotent, precede its reads of base.
func (machine stateMachine) Apply(batch *pebble.Batch, state *pb.RangeState, command *pb.DataCommand) (*pb.RangeState, *pb.KVResponse, error) {
	service := machine.service
	next, response, err := service.engine.Apply(batch, state, command)
	if request := makeRepairRequest(state, err); request.file != nil {
		ctx, cancel := service.runtime.WithTimeout(context.Background(), applyRepairTimeout)
		defer cancel()
		if service.repairFile(ctx, request) {
			next, response, err = service.engine.Apply(batch, next, command)
		}
	}
	return next, response, markDamage(err)
}

func (machine stateMachine) BeginRun(batch *pebble.Batch) (endRun func() error) {
	return machine.service.engine.BeginRun(batch)
}

// markDamage tells replication about an error that a snapshot would remove.
func markDamage(err error) error {
	if _, isDamage := errors.AsType[*mvcc.DamagedFileError](err); isDamage {
		return errors.Join(replica.ErrDamaged, err)
	}
	return err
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

// FetchFile doubles its idle timeout until no peer exceeds it, since the range's log waits for the file.
func (machine stateMachine) FetchFile(ctx context.Context, file *pb.FileReference, storeIDs []uint64) error {
	for idleTimeout := requestTimeout; !machine.HasFile(file); idleTimeout *= 2 {
		if err := machine.service.fetchFile(ctx, file, storeIDs, idleTimeout); !errors.Is(err, errFetchTimeout) {
			return err
		}
	}
	return nil
}

func (machine stateMachine) ExportSegment(segment *pb.Segment) ([]byte, error) {
	data, err := machine.service.engine.ExportSegment(segment)
	if damage, isDamage := errors.AsType[*mvcc.DamagedFileError](err); isDamage {
		machine.service.damagedFiles.addFile(damage.File.Name, 0)
	}
	return data, markDamage(err)
}

func (machine stateMachine) ImportSegment(data []byte) (*pb.FileReference, error) {
	return machine.service.engine.ImportSegment(data)
}

// repairRequest names a damaged segment file and the stores that may have a copy.
type repairRequest struct {
	rangeID, epoch uint64
	file           *pb.FileReference
	storeIDs       []uint64
}

// makeRepairRequest returns the zero value unless err reports a damaged file.
func makeRepairRequest(state *pb.RangeState, err error) repairRequest {
	damage, isDamage := errors.AsType[*mvcc.DamagedFileError](err)
	if !isDamage {
		return repairRequest{}
	}
	request := repairRequest{rangeID: state.Range.RangeId, epoch: state.Range.Epoch, file: damage.File}
	for _, member := range state.Range.Replicas {
		request.storeIDs = append(request.storeIDs, member.StoreId)
	}
	return request
}

func (service *Service) requestRepair(state *pb.RangeState, err error) {
	if request := makeRepairRequest(state, err); request.file != nil {
		service.repairs.TryPut(request)
	}
}

func (service *Service) runRepairs(ctx context.Context) {
	service.repairs.ConsumeItems(ctx, func(request repairRequest) {
		if !service.repairFile(ctx, request) {
			_ = concurrency.Sleep(ctx, service.runtime, repairRetryInterval)
		}
	})
}

// repairFile copies the file from a peer. A compaction or a snapshot writes files that no peer may have,
// and then the whole replica is replaced.
func (service *Service) repairFile(ctx context.Context, request repairRequest) (isRepaired bool) {
	err := service.fetchFile(ctx, request.file, request.storeIDs, requestTimeout)
	if err == nil || service.combineWithPeers(ctx, request) == nil {
		service.damagedFiles.removeFile(request.file.Name)
		damagedFileCounts.WithLabelValues("repaired").Inc()
		service.config.Logger.Warn("replaced a damaged segment file from a peer", "name", request.file.Name)
		return true
	}
	damagedFileCounts.WithLabelValues("failed").Inc()
	service.logWarning("no peer supplied a copy of a damaged segment file", err)
	service.damagedFiles.addFile(request.file.Name, service.runtime.GetUptime()+damageRetryInterval)
	service.ranges.ReportDamage(request.rangeID, request.file)
	return false
}
