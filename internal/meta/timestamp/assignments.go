package timestamp

import (
	"context"
	"slices"
	"time"

	"rangefill/internal/cluster/clockhistory"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// syncInterval bounds the time until the oracle notices a restarted issuer, a new member or a step of a wall clock.
const syncInterval = 200 * time.Millisecond

// maintainGeneration sends the high-water mark and the clock to the issuers. It returns errGenerationOutdated once a new generation is due.
func (oracle *Oracle) maintainGeneration(ctx context.Context, current *generation) error {
	group, groupContext := concurrency.NewGroup(ctx, oracle.config.Runtime, 0)
	// accepted has each slot's last accepted assignment, and is guarded by mutex.
	accepted := make([]*pb.TimestampAssignment, len(current.Addresses))
	for slot := range current.Addresses {
		group.Go(func() error { return oracle.maintainIssuer(groupContext, current, slot, accepted) })
	}
	group.Go(func() error {
		// The write is not cancelled with the group, which would end the writer.
		if err := oracle.writeGenerations(ctx, current.number, []*pb.TimestampGeneration{current.TimestampGeneration}); err != nil {
			return err
		}
		for slices.Equal(oracle.listIssuerAddresses(), current.Addresses) {
			if err := concurrency.SleepUntilTick(groupContext, oracle.config.Runtime, syncInterval); err != nil {
				return err
			}
		}
		return errGenerationOutdated
	})
	return group.Wait()
}

func (oracle *Oracle) maintainIssuer(ctx context.Context, current *generation, slot int, accepted []*pb.TimestampAssignment) error {
	runtime, address := oracle.config.Runtime, current.Addresses[slot]
	reading := current.readings[address]
	for backoff := (concurrency.Backoff{Limit: syncInterval}); ctx.Err() == nil; {
		if err := oracle.checkIssuer(current, address, reading); err != nil {
			return err
		}
		assignment, err := oracle.makeAssignment(ctx, current, slot, reading)
		if err != nil {
			return err
		}
		if reading, err = oracle.syncIssuer(ctx, address, current.number, assignment); err != nil {
			_ = backoff.Wait(ctx, runtime)
			continue
		}
		backoff.Reset()
		if assignment == nil || reading.GenerationId != current.Id || reading.GenerationNumber != current.number {
			continue
		}
		waitContext, cancel := runtime.WithTimeout(ctx, syncInterval)
		oracle.mutex.Lock()
		accepted[slot] = assignment
		oracle.recordAssignments(accepted)
		_ = oracle.mutex.WaitUntil(waitContext, func() bool { return reading.IsClockOutdated || oracle.highWaterMark != assignment.HighWaterMark })
		oracle.mutex.Unlock()
		cancel()
	}
	return ctx.Err()
}

// checkIssuer returns errGenerationOutdated if reading is from a process that cannot join current.
func (oracle *Oracle) checkIssuer(current *generation, address string, reading issuerReading) error {
	if reading.SyncIssuerResponse == nil || reading.GenerationNumber <= current.number && (reading.ProcessId == current.processIDs[address] || faults.IsDisabled(faults.IssuerProcess)) {
		return nil
	}
	oracle.mutex.Lock()
	defer oracle.mutex.Unlock()
	oracle.processIDs[address], oracle.highestNumber = reading.ProcessId, max(oracle.highestNumber, reading.GenerationNumber)
	return errGenerationOutdated
}

// makeAssignment waits until etcd has every step of the clock. It returns nil if the issuer's clock must be read first.
func (oracle *Oracle) makeAssignment(ctx context.Context, current *generation, slot int, reading issuerReading) (*pb.TimestampAssignment, error) {
	oracle.mutex.Lock()
	defer oracle.mutex.Unlock()
	err := oracle.mutex.WaitUntil(ctx, func() bool {
		oracle.readClock()
		return oracle.storedStepCount == oracle.stepCount
	})
	if err != nil || reading.SyncIssuerResponse == nil || reading.sendUptime < oracle.anchorUptime {
		return nil, err
	}
	// The last anchor is older than the reading, and so describes the clock at its instant.
	wallTime := oracle.wallTime.Add(reading.estimateUptime(oracle.wallTime, oracle.uptime) - oracle.uptime)
	offset := oracle.getRecordedOffset(wallTime)
	oracle.assignedMark = max(oracle.assignedMark, oracle.highWaterMark)
	return &pb.TimestampAssignment{
		ProcessId: current.processIDs[current.Addresses[slot]], GenerationId: current.Id, Slot: uint32(slot), IssuerCount: uint32(len(current.Addresses)),
		MinTimestamp: oracle.minTimestamp, HighWaterMark: oracle.highWaterMark,
		Clock: &pb.IssuerClock{Uptime: reading.Clock.Uptime, WallTime: reading.Clock.WallTime, PhysicalTime: wallTime.Add(offset).UnixNano(), Offset: int64(offset)},
	}, nil
}

// recordAssignments takes over the limits that a majority has accepted. It requires mutex.
func (oracle *Oracle) recordAssignments(accepted []*pb.TimestampAssignment) {
	getMajorityValue := func(getValue func(*pb.TimestampAssignment) uint64) uint64 {
		var values []uint64
		for _, assignment := range accepted {
			values = append(values, getValue(assignment))
		}
		slices.Sort(values)
		return values[(len(values)-1)/2]
	}
	oracle.raiseEffectiveMark(getMajorityValue((*pb.TimestampAssignment).GetHighWaterMark))
	if minTimestamp := getMajorityValue((*pb.TimestampAssignment).GetMinTimestamp); minTimestamp > oracle.effectiveMinTimestamp {
		oracle.effectiveMinTimestamp = minTimestamp
		oracle.mutex.Broadcast()
	}
}

// inheritClock returns the issuers' physical time at the oracle's last read of its clocks, or the zero value if a majority has none.
func (oracle *Oracle) inheritClock(ctx context.Context) (physicalTime time.Time, err error) {
	addresses, earlier := oracle.listIssuerAddresses(), oracle.generations.GetGenerations()
	if len(earlier) == 0 {
		return time.Time{}, nil
	}
	hasClock := func(readings issuerReadings) bool { return len(readings.selectWitnesses(earlier)) > 0 }
	readings, err := oracle.collectReadings(ctx, addresses, 0, func(readings issuerReadings) bool { return hasClock(readings) || len(readings) > len(addresses)/2 }, hasClock)
	witnesses := readings.selectWitnesses(earlier)
	var reading issuerReading
	for _, address := range addresses {
		if witness, exists := witnesses[address]; exists && (reading.SyncIssuerResponse == nil || witness.getRoundTrip() < reading.getRoundTrip()) {
			reading = witness
		}
	}
	if reading.SyncIssuerResponse == nil {
		return time.Time{}, err
	}
	oracle.wallTime, oracle.uptime = readClocks(oracle.config.Runtime)
	elapsed, offset := oracle.uptime-reading.estimateUptime(oracle.wallTime, oracle.uptime), time.Duration(reading.Clock.Offset)
	return time.Unix(0, reading.Clock.PhysicalTime).Add(elapsed + clockhistory.SlewOffset(offset, elapsed) - offset), nil
}
