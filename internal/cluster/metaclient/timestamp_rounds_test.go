package metaclient

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

const testGenerationID = 7

// testRounds has the addresses a, b and c for the slots 0 to 2, and a2 as a second address of a.
type testRounds struct {
	TimestampRounds
	now      time.Duration
	requests []*pb.TimestampRequest
	// results has each caller's timestamp, or 0.
	results []uint64
}

func newTestRounds(addresses ...string) *testRounds {
	rounds := &testRounds{}
	for _, address := range addresses {
		rounds.AddAddress(address)
	}
	return rounds
}

func (rounds *testRounds) pollAfter(delay time.Duration) (sentAddresses []string) {
	rounds.now += delay
	rounds.Poll(rounds.now, func(address string, request *pb.TimestampRequest) {
		if sentAddresses = append(sentAddresses, address); len(sentAddresses) == 1 {
			rounds.requests = append(rounds.requests, request)
		}
	})
	return sentAddresses
}

func (rounds *testRounds) addCallers(count int) (sentAddresses []string) {
	var batch *TimestampBatch
	for range count {
		batch, _ = rounds.AddCaller()
	}
	firstIndex := len(rounds.results)
	rounds.results = append(rounds.results, make([]uint64, count)...)
	batch.OnResult = func() {
		for index := range count {
			rounds.results[firstIndex+index] = batch.GetTimestamp(uint64(index))
		}
	}
	return rounds.pollAfter(0)
}

// answerRequest grants from the block of keys.TimestampStride timestamps with blockIndex.
func (rounds *testRounds) answerRequest(requestIndex int, address string, blockIndex uint64) {
	rounds.RecordResponse(rounds.now, address, &pb.TimestampResponse{
		RequestId: rounds.requests[requestIndex].RequestId, FirstTimestamp: makeTimestamp(blockIndex, address), GenerationId: testGenerationID, IssuerCount: 3,
	})
	rounds.pollAfter(0)
}

func makeTimestamp(blockIndex uint64, address string) uint64 {
	return blockIndex*keys.TimestampStride + uint64(address[0]-'a')
}

func TestThreeGrantsGiveTheirMedianInOneRound(t *testing.T) {
	rounds := newTestRounds("a", "b", "c")
	rounds.addCallers(2)
	rounds.answerRequest(0, "a", 10)
	rounds.answerRequest(0, "b", 30)
	require.Equal(t, []uint64{0, 0}, rounds.results)
	rounds.answerRequest(0, "c", 20)
	require.Equal(t, []uint64{makeTimestamp(20, "c"), makeTimestamp(21, "c")}, rounds.results)
	require.Empty(t, rounds.pollAfter(time.Minute))
	require.Len(t, rounds.requests, 1)
}

func TestTwoGrantsNeedASecondRoundAndThenNoTimeout(t *testing.T) {
	rounds := newTestRounds("a", "b", "c")
	for callerIndex := range 2 {
		requestIndex, blockIndex := 2*callerIndex, uint64(100*callerIndex)
		rounds.addCallers(1)
		rounds.answerRequest(requestIndex, "a", blockIndex+10)
		rounds.answerRequest(requestIndex, "b", blockIndex+30)
		if callerIndex == 0 {
			require.Len(t, rounds.requests, 1, "c may be about to answer")
			rounds.pollAfter(minRoundTimeout)
		}
		push := rounds.requests[requestIndex+1]
		require.Equal(t, []uint64{testGenerationID, makeTimestamp(blockIndex+31, "a")}, []uint64{push.GenerationId, push.MinTimestamp})
		rounds.answerRequest(requestIndex+1, "b", blockIndex+31)
		require.Zero(t, rounds.results[callerIndex])
		rounds.answerRequest(requestIndex+1, "a", blockIndex+31)
		require.Equal(t, makeTimestamp(blockIndex+30, "b"), rounds.results[callerIndex])
	}
}

func TestNoMajorityComesFromOneIssuerOrTwoGenerations(t *testing.T) {
	rounds := newTestRounds("a", "a2", "b")
	rounds.addCallers(1)
	rounds.answerRequest(0, "a", 10)
	rounds.answerRequest(0, "a2", 10)
	rounds.RecordResponse(0, "b", &pb.TimestampResponse{RequestId: rounds.requests[0].RequestId, FirstTimestamp: makeTimestamp(10, "b"), GenerationId: testGenerationID + 1, IssuerCount: 3})
	require.Equal(t, []uint64{0}, rounds.results)
	require.Len(t, rounds.pollAfter(0), 3)
}

func TestGrantServesOnlyTheCallersThatPrecedeItsRequest(t *testing.T) {
	rounds := newTestRounds("a", "b", "c")
	rounds.addCallers(1)
	require.Empty(t, rounds.addCallers(1))
	require.Len(t, rounds.pollAfter(minRoundSpacing), 3)
	require.EqualValues(t, 2, rounds.requests[1].Count)
	for range 2 {
		rounds.answerRequest(0, "a", 10)
		rounds.answerRequest(0, "b", 10)
		rounds.answerRequest(0, "c", 10)
	}
	require.Equal(t, []uint64{makeTimestamp(10, "b"), 0}, rounds.results)
	rounds.answerRequest(1, "a", 20)
	rounds.answerRequest(1, "c", 20)
	require.Equal(t, makeTimestamp(20, "c"), rounds.results[1])
}

func TestPausedAndDeadNodesReceiveFewRequests(t *testing.T) {
	rounds := newTestRounds("a", "b", "c")
	for index := range 2 * maxUnansweredCount {
		require.Equal(t, index < maxUnansweredCount, len(rounds.addCallers(1)) == 3, "index=%d", index)
		rounds.answerRequest(index, "a", uint64(10+index))
		rounds.answerRequest(index, "b", uint64(10+index))
	}
	rounds.RecordFailure(rounds.now, "c", errors.New("connection refused"))
	require.Equal(t, []string{"a", "b"}, rounds.addCallers(1))
	rounds.RecordFailure(rounds.now, "a", errors.New("connection refused"))
	require.Equal(t, []string{"a", "b", "c"}, rounds.pollAfter(minRoundTimeout))
	require.ErrorContains(t, rounds.GetLastError(), "meta node a: connection refused")
}

func TestLeaderOfVersion7GrantsConsecutiveTimestampsAlone(t *testing.T) {
	rounds := newTestRounds("a", "b", "c")
	rounds.addCallers(2)
	rounds.RecordResponse(0, "a", &pb.TimestampResponse{RequestId: rounds.requests[0].RequestId, Error: "not the meta leader"})
	rounds.RecordResponse(0, "b", &pb.TimestampResponse{RequestId: rounds.requests[0].RequestId, FirstTimestamp: 101})
	require.Equal(t, []uint64{101, 102}, rounds.results)
}

func TestSlowNodesReceiveFewRepeatedRequests(t *testing.T) {
	rounds := newTestRounds("a", "b", "c")
	rounds.addCallers(1)
	for range 250 {
		rounds.pollAfter(time.Millisecond)
	}
	require.Len(t, rounds.requests, 4)
	require.Equal(t, 250*time.Millisecond, rounds.GetStall(rounds.now))
	rounds.answerRequest(0, "a", 10)
	require.Equal(t, []time.Duration{0, 250 * time.Millisecond}, []time.Duration{rounds.GetSilence(rounds.now, "a"), rounds.GetSilence(rounds.now, "b")})
	rounds.answerRequest(0, "b", 10)
	require.Equal(t, []uint64{makeTimestamp(10, "b")}, rounds.results)
	require.Zero(t, rounds.GetStall(rounds.now))
}
