package timestamp

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/clockhistory"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// ErrUnassigned means that no oracle has included an issuer in a generation.
var ErrUnassigned = errors.New("grant timestamps: this meta node has no generation")

var errSealed = errors.New("grant timestamps: the generation is sealed")

// Issuer grants timestamps on one meta node, without asking any other. A client combines the grants of a majority.
// Its state is in memory only, so a restarted process never serves the generation of its predecessor. It is safe for concurrent use.
type Issuer struct {
	pb.UnimplementedTimestampIssuerServer
	runtime          concurrency.Runtime
	processID        uint64
	getRecoveryCount func() uint64

	mutex sync.Mutex
	// assignment belongs to the generation assignedNumber, which is sealed if highestNumber exceeds that.
	assignment                    *pb.TimestampAssignment
	assignedNumber, highestNumber uint64
	// nextTimestamp is a multiple of keys.TimestampStride.
	nextTimestamp uint64
}

// NewIssuer returns an issuer without a generation. getRecoveryCount is Config.RecoveryCount of this node.
func NewIssuer(runtime concurrency.Runtime, getRecoveryCount func() uint64) *Issuer {
	return &Issuer{runtime: runtime, processID: runtime.Uint64() | 1, getRecoveryCount: getRecoveryCount}
}

// SyncIssuer implements pb.TimestampIssuerServer.
func (issuer *Issuer) SyncIssuer(_ context.Context, request *pb.SyncIssuerRequest) (*pb.SyncIssuerResponse, error) {
	if recoveryCount := issuer.getRecoveryCount(); request.RecoveryCount != recoveryCount {
		return nil, status.Errorf(codes.FailedPrecondition, "the oracle has recovery_count=%d (expected %d)", request.RecoveryCount, recoveryCount)
	}
	issuer.mutex.Lock()
	defer issuer.mutex.Unlock()
	issuer.highestNumber = max(issuer.highestNumber, request.GenerationNumber)
	if assignment := request.Assignment; assignment != nil && issuer.isAcceptable(request) {
		issuer.assignment, issuer.assignedNumber = assignment, request.GenerationNumber
		issuer.nextTimestamp = max(issuer.nextTimestamp, roundUpToStride(assignment.MinTimestamp))
	}
	clock, isOutdated := issuer.readClock()
	return &pb.SyncIssuerResponse{
		ProcessId: issuer.processID, GenerationNumber: issuer.highestNumber, GenerationId: issuer.assignment.GetGenerationId(),
		NextTimestamp: issuer.nextTimestamp, Clock: &clock, IsClockOutdated: isOutdated,
	}, nil
}

// isAcceptable also rejects a delayed duplicate, whose clock is older. It requires mutex.
func (issuer *Issuer) isAcceptable(request *pb.SyncIssuerRequest) bool {
	return request.GenerationNumber == issuer.highestNumber &&
		(request.Assignment.ProcessId == issuer.processID || faults.IsDisabled(faults.IssuerProcess)) &&
		(issuer.assignment == nil || request.Assignment.Clock.GetUptime() >= issuer.assignment.Clock.GetUptime())
}

// readClock extrapolates the assignment's clock by the uptime. It requires mutex.
func (issuer *Issuer) readClock() (_ pb.IssuerClock, isOutdated bool) {
	wallTime, uptime := readClocks(issuer.runtime)
	sample := issuer.assignment.GetClock()
	if sample == nil {
		return pb.IssuerClock{Uptime: int64(uptime), WallTime: wallTime.UnixNano()}, false
	}
	elapsed := int64(uptime) - sample.Uptime
	offset := int64(clockhistory.SlewOffset(time.Duration(sample.Offset), time.Duration(elapsed)))
	return pb.IssuerClock{Uptime: int64(uptime), WallTime: wallTime.UnixNano(), PhysicalTime: sample.PhysicalTime + elapsed + offset - sample.Offset, Offset: offset},
		time.Duration(wallTime.UnixNano()-sample.WallTime-elapsed).Abs() > maxAnchorError
}

// Grant sets the fields of response that describe the granted timestamps.
func (issuer *Issuer) Grant(request *pb.TimestampRequest, response *pb.TimestampResponse) error {
	issuer.mutex.Lock()
	defer issuer.mutex.Unlock()
	assignment := issuer.assignment
	switch {
	case assignment == nil:
		return ErrUnassigned
	case issuer.assignedNumber < issuer.highestNumber && !faults.IsDisabled(faults.GenerationSeal):
		return errSealed
	}
	clock, isOutdated := issuer.readClock()
	if isOutdated {
		return errUnstoredStep
	}
	// While the mark is not extended, the physical part stops just below it and the counter goes on.
	firstTimestamp := max(issuer.nextTimestamp, min(clockhistory.MakePreciseTimestamp(time.Unix(0, clock.PhysicalTime)), getStallLimit(assignment.HighWaterMark)))
	if request.GenerationId == assignment.GenerationId {
		firstTimestamp = max(firstTimestamp, request.MinTimestamp)
	}
	firstTimestamp = roundUpToStride(firstTimestamp)
	endTimestamp := firstTimestamp + uint64(request.Count)*keys.TimestampStride
	if endTimestamp > assignment.HighWaterMark {
		return fmt.Errorf("grant %d timestamps from %d: the high-water mark is %d", request.Count, firstTimestamp, assignment.HighWaterMark)
	}
	issuer.nextTimestamp = endTimestamp
	response.FirstTimestamp, response.GenerationId, response.IssuerCount = firstTimestamp+uint64(assignment.Slot), assignment.GenerationId, assignment.IssuerCount
	recordGrant(request.Count)
	return nil
}

func roundUpToStride(timestamp uint64) uint64 {
	return (timestamp + keys.TimestampStride - 1) &^ (keys.TimestampStride - 1)
}

// readClocks returns both clocks at one instant. It reads them again after a preemption between them.
func readClocks(runtime concurrency.Runtime) (wallTime time.Time, uptime time.Duration) {
	for {
		uptime = runtime.GetUptime()
		if wallTime = runtime.Now().Round(0); runtime.GetUptime()-uptime < maxAnchorError/4 {
			return wallTime, uptime
		}
	}
}
