package metaclient

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

const (
	// maxUnansweredCount limits the requests that wait for a paused meta node.
	maxUnansweredCount = 8
	// minRoundSpacing keeps a fast network at one round in flight, since a second would cost more CPU time than it saves.
	minRoundSpacing = time.Millisecond
	// A round without a result is repeated after a timeout between these, and stays valid.
	minRoundTimeout, maxRoundTimeout = 10 * time.Millisecond, 200 * time.Millisecond
	// maxRoundDelay limits the delay after consecutive failed rounds, which starts at 0.
	maxRoundDelay = 20 * time.Millisecond
	// redialDelay is how long the rounds omit a meta node after a failure of its connection, unless they need it.
	redialDelay = 200 * time.Millisecond
)

// TimestampBatch holds the callers that have arrived between two rounds.
type TimestampBatch struct {
	// OnResult is called once, under the lock that guards the rounds.
	OnResult                      func()
	count, firstTimestamp, stride uint64
}

// GetTimestamp returns the result for one caller, after OnResult.
func (batch *TimestampBatch) GetTimestamp(callerIndex uint64) uint64 {
	return batch.firstTimestamp + callerIndex*batch.stride
}

// TimestampRounds decides when to ask the meta nodes for timestamps, and combines their grants. It performs no I/O and reads no clock:
// its owner serializes the calls, and calls Poll after each of them and at the due time. journal/leaderless-timestamps.md has the argument.
//
// A round sends one request to all meta nodes, for all callers that wait. With all answers it has a result. With a bare majority it
// has a candidate, which counts once a later round has made enough issuers pass it.
type TimestampRounds struct {
	members []*timestampMember
	// latestGrants is indexed like members.
	latestGrants []grant
	// batches have been part of a round, and nextBatch has not.
	batches   []*TimestampBatch
	nextBatch *TimestampBatch
	// rounds are those that can still have a result, oldest first. newest is the last that was started, or nil if no batch waits.
	rounds []*timestampRound
	newest *timestampRound
	lastID uint64

	// stallTime is that of the last result, or of the round that followed it.
	stallTime                     time.Duration
	smoothedRoundTrip, retryDelay time.Duration
	lastError                     error
}

type timestampMember struct {
	address       string
	unansweredIDs []uint64
	// silenceTime is that of the last answer, or of the request that followed it.
	silenceTime, redialTime time.Duration
}

type timestampRound struct {
	id, count uint64
	sendTime  time.Duration
	// lastBatch is the last of those for which the round was started.
	lastBatch       *TimestampBatch
	grants          []grant
	unansweredCount int
	hasFailure      bool
	// minTimestamp keeps the results in the order of the callers.
	minTimestamp uint64
}

// AddCaller returns the caller's batch, and its index there. The first caller must set OnResult.
func (rounds *TimestampRounds) AddCaller() (_ *TimestampBatch, callerIndex uint64) {
	if rounds.nextBatch == nil {
		rounds.nextBatch = &TimestampBatch{}
	}
	rounds.nextBatch.count++
	return rounds.nextBatch, rounds.nextBatch.count - 1
}

// GetLastError returns the last failure since the last result, or nil.
func (rounds *TimestampRounds) GetLastError() error { return rounds.lastError }

// AddAddress adds a meta node unless it is known.
func (rounds *TimestampRounds) AddAddress(address string) {
	if rounds.findMember(address) < 0 {
		rounds.members, rounds.latestGrants = append(rounds.members, &timestampMember{address: address}), append(rounds.latestGrants, grant{})
	}
}

func (rounds *TimestampRounds) findMember(address string) int {
	return slices.IndexFunc(rounds.members, func(member *timestampMember) bool { return member.address == address })
}

// GetSilence returns for how long a meta node has owed an answer and sent none.
func (rounds *TimestampRounds) GetSilence(now time.Duration, address string) time.Duration {
	if member := rounds.members[rounds.findMember(address)]; len(member.unansweredIDs) > 0 {
		return now - member.silenceTime
	}
	return 0
}

// GetStall returns for how long callers have waited without any result.
func (rounds *TimestampRounds) GetStall(now time.Duration) time.Duration {
	if rounds.newest == nil {
		return 0
	}
	return now - rounds.stallTime
}

// Poll starts a round if one is due, by passing its request to send for each address. It returns the time at which it must be called again, or 0.
func (rounds *TimestampRounds) Poll(now time.Duration, send func(address string, request *pb.TimestampRequest)) (dueTime time.Duration) {
	if rounds.newest == nil && rounds.nextBatch == nil {
		return 0
	}
	if dueTime, isRetry := rounds.getDueTime(); dueTime <= now {
		rounds.startRound(now, isRetry, send)
	}
	dueTime, _ = rounds.getDueTime()
	return max(dueTime, now+1)
}

// getDueTime returns the time for the next round, and whether that repeats a failed one.
func (rounds *TimestampRounds) getDueTime() (dueTime time.Duration, isRetry bool) {
	newest := rounds.newest
	if newest == nil {
		return 0, false
	}
	_, hasCandidate := newest.findCandidate()
	switch {
	case hasCandidate && !rounds.expectsAnswer(newest):
		return 0, false
	case newest.unansweredCount == 0:
		return newest.sendTime + rounds.retryDelay, true
	case newest.hasFailure && !rounds.expectsAnswer(newest):
		return newest.sendTime + rounds.retryDelay + rounds.smoothedRoundTrip, true
	case rounds.nextBatch != nil && (hasCandidate || len(rounds.rounds) == 1):
		return newest.sendTime + max(minRoundSpacing, rounds.smoothedRoundTrip/2), false
	default:
		// The timeout doubles, or overloaded meta nodes would receive more requests.
		return newest.sendTime + max(minRoundTimeout, 3*rounds.smoothedRoundTrip, min(2*rounds.GetStall(newest.sendTime), maxRoundTimeout)), true
	}
}

// expectsAnswer reports whether a meta node that has answered all earlier rounds has yet to answer round.
func (rounds *TimestampRounds) expectsAnswer(round *timestampRound) bool {
	return slices.ContainsFunc(rounds.members, func(member *timestampMember) bool {
		return len(member.unansweredIDs) > 0 && member.unansweredIDs[0] == round.id
	})
}

func (rounds *TimestampRounds) startRound(now time.Duration, isRetry bool, send func(address string, request *pb.TimestampRequest)) {
	if rounds.nextBatch != nil {
		rounds.batches, rounds.nextBatch = append(rounds.batches, rounds.nextBatch), nil
	}
	if isRetry {
		rounds.retryDelay = min(2*rounds.retryDelay+time.Millisecond, maxRoundDelay)
	}
	if rounds.newest == nil {
		rounds.stallTime = now
	}
	rounds.lastID++
	round := &timestampRound{id: rounds.lastID, sendTime: now, lastBatch: rounds.batches[len(rounds.batches)-1]}
	for _, batch := range rounds.batches {
		round.count += batch.count
	}
	request := &pb.TimestampRequest{RequestId: round.id, Count: uint32(round.count)}
	rounds.rounds = slices.DeleteFunc(rounds.rounds, func(earlier *timestampRound) bool {
		candidate, hasCandidate := earlier.findCandidate()
		if hasCandidate && candidate.endTimestamp > request.MinTimestamp {
			request.GenerationId, request.MinTimestamp = candidate.generationID, candidate.endTimestamp
		}
		return earlier.unansweredCount == 0 && (!hasCandidate || earlier.id+2*maxUnansweredCount < round.id)
	})
	rounds.rounds, rounds.newest = append(rounds.rounds, round), round
	for _, member := range rounds.members {
		if len(member.unansweredIDs) < maxUnansweredCount && (isRetry || now >= member.redialTime) {
			if len(member.unansweredIDs) == 0 {
				member.silenceTime = now
			}
			member.unansweredIDs = append(member.unansweredIDs, round.id)
			round.unansweredCount++
			send(member.address, request)
		}
	}
}

func (round *timestampRound) findCandidate() (_ grant, exists bool) {
	candidate, exists := findCandidate(round.grants)
	return candidate, exists && candidate.firstTimestamp >= round.minTimestamp
}

// endRequest returns the round with the id if it is open.
func (rounds *TimestampRounds) endRequest(id uint64, isFailure bool) *timestampRound {
	for _, round := range rounds.rounds {
		if round.id == id {
			round.unansweredCount--
			round.hasFailure = round.hasFailure || isFailure
			return round
		}
	}
	return nil
}

// RecordFailure reports that no request that was sent to address so far will be answered.
func (rounds *TimestampRounds) RecordFailure(now time.Duration, address string, cause error) {
	member := rounds.members[rounds.findMember(address)]
	for _, id := range member.unansweredIDs {
		rounds.endRequest(id, true)
	}
	member.unansweredIDs, member.redialTime, rounds.lastError = nil, now+redialDelay, fmt.Errorf("meta node %s: %w", address, cause)
}

// RecordResponse finishes the batches that response completes. It returns the time that a majority took to answer, if response completes that, or 0.
func (rounds *TimestampRounds) RecordResponse(now time.Duration, address string, response *pb.TimestampResponse) (roundTrip time.Duration) {
	memberIndex := rounds.findMember(address)
	member := rounds.members[memberIndex]
	index := slices.Index(member.unansweredIDs, response.RequestId)
	if index < 0 {
		return 0
	}
	member.unansweredIDs, member.silenceTime = slices.Delete(member.unansweredIDs, index, index+1), now
	round := rounds.endRequest(response.RequestId, response.Error != "")
	if response.Error != "" {
		rounds.lastError = fmt.Errorf("meta node %s: %w", address, errors.New(response.Error))
	}
	if round == nil || response.Error != "" {
		return 0
	}
	granted := grant{
		generationID: response.GenerationId, issuerCount: int(response.IssuerCount), firstTimestamp: response.FirstTimestamp,
		endTimestamp: response.FirstTimestamp&^(keys.TimestampStride-1) + round.count*keys.TimestampStride,
	}
	if latest := &rounds.latestGrants[memberIndex]; latest.generationID != granted.generationID || latest.endTimestamp < granted.endTimestamp {
		*latest = granted
	}
	_, hadCandidate := findCandidate(round.grants)
	round.grants = insertGrant(round.grants, granted)
	if _, hasCandidate := findCandidate(round.grants); hasCandidate && !hadCandidate {
		roundTrip = now - round.sendTime
		rounds.smoothedRoundTrip += (min(roundTrip, 2*rounds.smoothedRoundTrip+4*minRoundTimeout) - rounds.smoothedRoundTrip) / 8
	}
	for len(rounds.rounds) > 0 && rounds.finishOldestResult() {
		rounds.stallTime = now
	}
	return roundTrip
}

// finishOldestResult finishes the batches of the first round that has a result, and reports whether there is one.
func (rounds *TimestampRounds) finishOldestResult() bool {
	for index, round := range rounds.rounds {
		candidate, hasCandidate := round.findCandidate()
		if !hasCandidate || !isPassed(candidate, rounds.latestGrants) {
			continue
		}
		nextTimestamp, stride := candidate.firstTimestamp, uint64(keys.TimestampStride)
		if candidate.generationID == 0 {
			stride = 1
		}
		batchCount := slices.Index(rounds.batches, round.lastBatch) + 1
		for _, batch := range rounds.batches[:batchCount] {
			batch.firstTimestamp, batch.stride = nextTimestamp, stride
			nextTimestamp += batch.count * stride
			batch.OnResult()
		}
		rounds.batches, rounds.retryDelay, rounds.lastError = slices.Delete(rounds.batches, 0, batchCount), 0, nil
		rounds.rounds = slices.DeleteFunc(slices.Delete(rounds.rounds, 0, index+1), func(later *timestampRound) bool {
			later.minTimestamp = nextTimestamp
			return later.lastBatch == round.lastBatch
		})
		if len(rounds.batches) == 0 {
			rounds.newest = nil
		}
		return true
	}
	return false
}
