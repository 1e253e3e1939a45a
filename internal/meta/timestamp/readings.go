package timestamp

import (
	"context"
	"maps"
	"slices"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	syncTimeout = 3 * time.Second
	// minGracePeriod is how long the oracle waits for issuers that it can do without. On a slow network, it doubles its wait instead.
	minGracePeriod = 100 * time.Millisecond
)

// issuerReading is an issuer's response, which it made between two uptimes of the oracle.
type issuerReading struct {
	*pb.SyncIssuerResponse
	sendUptime, receiveUptime time.Duration
}

// issuerReadings are indexed by address.
type issuerReadings map[string]issuerReading

func (reading issuerReading) getRoundTrip() time.Duration {
	return reading.receiveUptime - reading.sendUptime
}

// estimateUptime returns the oracle's uptime at the instant of the response. It is exact if the two wall clocks agree, and
// otherwise wrong by at most their difference, and by at most the round trip. wallTime and uptime are the oracle's at one instant.
func (reading issuerReading) estimateUptime(wallTime time.Time, uptime time.Duration) time.Duration {
	return min(max(uptime+time.Duration(reading.Clock.WallTime-wallTime.UnixNano()), reading.sendUptime), reading.receiveUptime)
}

func (readings issuerReadings) countAnswers(addresses []string) (answerCount int) {
	for _, address := range addresses {
		if _, hasAnswered := readings[address]; hasAnswered {
			answerCount++
		}
	}
	return answerCount
}

func (readings issuerReadings) lacksMajority(listed *pb.TimestampGeneration) bool {
	return readings.countAnswers(listed.Addresses) <= len(listed.Addresses)/2
}

// canSeal reports whether the readings include a member of every majority of each generation.
func (readings issuerReadings) canSeal(generations []*pb.TimestampGeneration) bool {
	return !slices.ContainsFunc(generations, func(listed *pb.TimestampGeneration) bool {
		return readings.countAnswers(listed.Addresses) < (len(listed.Addresses)+1)/2
	})
}

// selectWitnesses omits the processes that have served none of generations, and so may have replaced one that has.
func (readings issuerReadings) selectWitnesses(generations []*pb.TimestampGeneration) issuerReadings {
	witnesses := maps.Clone(readings)
	maps.DeleteFunc(witnesses, func(_ string, reading issuerReading) bool {
		return !slices.ContainsFunc(generations, func(listed *pb.TimestampGeneration) bool { return listed.Id == reading.GenerationId })
	})
	return witnesses
}

func (oracle *Oracle) syncIssuer(ctx context.Context, address string, number uint64, assignment *pb.TimestampAssignment) (issuerReading, error) {
	runtime := oracle.config.Runtime
	ctx, cancel := runtime.WithTimeout(ctx, syncTimeout)
	defer cancel()
	sendUptime := runtime.GetUptime()
	response, err := oracle.config.SyncIssuer(ctx, address, &pb.SyncIssuerRequest{RecoveryCount: oracle.config.RecoveryCount, GenerationNumber: number, Assignment: assignment})
	reading := issuerReading{response, sendUptime, runtime.GetUptime()}
	if err == nil && reading.getRoundTrip() > syncTimeout {
		// This process was paused, so it cannot tell the instant of the reading.
		return issuerReading{}, context.DeadlineExceeded
	}
	return reading, err
}

// collectReadings seals the generations below number until isSufficient. It then waits for a grace period, or until isComplete or
// every address has answered or failed. Without sufficient readings in time, the error is errGenerationOutdated.
func (oracle *Oracle) collectReadings(ctx context.Context, addresses []string, number uint64, isSufficient, isComplete func(issuerReadings) bool) (issuerReadings, error) {
	runtime := oracle.config.Runtime
	callContext, cancel := runtime.WithTimeout(ctx, sealTimeout)
	defer cancel()
	condition, readings, hasEnded, startUptime := concurrency.NewCondition(runtime), issuerReadings{}, map[string]bool{}, runtime.GetUptime()
	for _, address := range addresses {
		runtime.Go(func() {
			for backoff := (concurrency.Backoff{Limit: minGracePeriod}); callContext.Err() == nil; _ = backoff.Wait(callContext, runtime) {
				reading, err := oracle.syncIssuer(callContext, address, number, nil)
				condition.Lock()
				if hasEnded[address] = true; err == nil {
					readings[address] = reading
				}
				condition.Broadcast()
				if condition.Unlock(); err == nil {
					return
				}
			}
		})
	}
	condition.Lock()
	defer condition.Unlock()
	if condition.WaitUntil(callContext, func() bool { return isSufficient(readings) }) != nil {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		return nil, errGenerationOutdated
	}
	graceContext, cancelGrace := runtime.WithTimeout(callContext, max(minGracePeriod, runtime.GetUptime()-startUptime))
	defer cancelGrace()
	_ = condition.WaitUntil(graceContext, func() bool { return isComplete(readings) || len(hasEnded) == len(addresses) })
	return maps.Clone(readings), ctx.Err()
}
