package kvclient

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// makeFullPoll returns the first answers of storeCount stores. Range i is led by store i%storeCount+1, and followed by the next two.
func makeFullPoll(table *leaderTable, storeCount, rangeCount uint64) (storeIDs []uint64, responses []*pb.PollVersionsResponse) {
	for storeID := uint64(1); storeID <= storeCount; storeID++ {
		storeIDs = append(storeIDs, storeID)
		table.listDigests(storeID)
	}
	for range storeIDs {
		response := &pb.PollVersionsResponse{StoreIds: slices.Clone(storeIDs), StartSequences: slices.Clone(storeIDs)}
		for bucketIndex := range uint32(pb.LeadershipBucketCount) {
			response.Buckets = append(response.Buckets, &pb.LeadershipBucket{BucketIndex: bucketIndex})
		}
		responses = append(responses, response)
	}
	makeKey := func(index uint64) []byte { return binary.BigEndian.AppendUint64(keys.AppendPrefix(nil, 1), index) }
	for rangeID := range rangeCount {
		descriptor := &pb.RangeDescriptor{RangeId: rangeID, Epoch: 1, Span: &pb.Span{StartKey: makeKey(rangeID), EndKey: makeKey(rangeID + 1)}}
		for offset := range uint64(3) {
			storeID := (rangeID+offset)%storeCount + 1
			report := &pb.LeadershipReport{RangeId: rangeID, Epoch: 1, Term: 5, LeaderStoreId: rangeID%storeCount + 1}
			if descriptor.Replicas = append(descriptor.Replicas, &pb.Replica{StoreId: storeID}); offset == 0 {
				report.Range = descriptor
			}
			bucket := responses[storeID-1].Buckets[rangeID%pb.LeadershipBucketCount]
			bucket.Reports = append(bucket.Reports, report)
		}
	}
	return storeIDs, responses
}

// formatGaps returns the gaps of keyspace 1 between the ranges of makeFullPoll, as range ids.
func formatGaps(table *leaderTable) (gaps [][2]uint64) {
	getRangeID := func(key []byte) uint64 {
		return binary.BigEndian.Uint64(slices.Concat(key[keys.PrefixLength:], bytes.Repeat([]byte{0xff}, 8)))
	}
	for _, gap := range table.listGaps([]uint32{1}) {
		gaps = append(gaps, [2]uint64{getRangeID(gap.StartKey), getRangeID(gap.EndKey)})
	}
	return gaps
}

// keyspaceBound is the first or the last key of the keyspace, in a result of formatGaps.
const keyspaceBound = math.MaxUint64

func TestGapsAreTheRangesWithoutConfirmedLeader(t *testing.T) {
	table := newLeaderTable()
	storeIDs, responses := makeFullPoll(table, 5, 10)
	responses[1] = nil
	table.applyResponses(storeIDs, responses)
	require.Equal(t, [][2]uint64{{keyspaceBound, 0}, {1, 2}, {6, 7}, {10, keyspaceBound}}, formatGaps(table))
	require.Equal(t, []*pb.Span{keys.MakeKeyspaceSpan(2), keys.MakeKeyspaceSpan(3)}, table.listGaps([]uint32{2, 3}))

	// Range 0 has merged with the next two, of which one has answered before that.
	storeIDs, responses = makeFullPoll(table, 5, 10)
	responses[1], responses[0].Buckets[0].Reports[0].Range.Span.EndKey = nil, responses[2].Buckets[2].Reports[0].Range.Span.EndKey
	table.applyResponses(storeIDs, responses)
	require.Equal(t, [][2]uint64{{keyspaceBound, 0}, {6, 7}, {10, keyspaceBound}}, formatGaps(table))
}

func TestLeaderNeedsQuorumInTheSamePoll(t *testing.T) {
	type responseList = []*pb.PollVersionsResponse
	getReport := func(response *pb.PollVersionsResponse) *pb.LeadershipReport { return response.Buckets[0].Reports[0] }
	// Each fault concerns store 2, and store 3 does not answer.
	for name, injectFault := range map[string]func(responseList){
		"no answer":               func(responses responseList) { responses[1] = nil },
		"no answer of the leader": func(responses responseList) { responses[0] = nil },
		"no replica":              func(responses responseList) { responses[1].Buckets[0].Reports = nil },
		"later term":              func(responses responseList) { getReport(responses[1]).Term++ },
		"later epoch":             func(responses responseList) { getReport(responses[1]).Epoch++ },
		"other leader":            func(responses responseList) { getReport(responses[1]).LeaderStoreId = 3 },
		"learner": func(responses responseList) {
			getReport(responses[0]).Range.Replicas[1].Role = pb.ReplicaRole_REPLICA_ROLE_LEARNER
		},
		"later process of the leader": func(responses responseList) { responses[1].StartSequences[0]++ },
		"later process of itself":     func(responses responseList) { responses[0].StartSequences[1]++ },
		"accepted loss": func(responses responseList) {
			responses[0].StoreIds, responses[0].StartSequences = []uint64{1, 3}, []uint64{1, 3}
		},
	} {
		t.Run(name, func(t *testing.T) {
			table := newLeaderTable()
			for _, isFaulty := range []bool{false, true, false} {
				storeIDs, responses := makeFullPoll(table, 3, 1)
				if responses[2] = nil; isFaulty {
					injectFault(responses)
				}
				table.applyResponses(storeIDs, responses)
				require.Equal(t, isFaulty, len(formatGaps(table)) == 1)
			}
		})
	}
}

// BenchmarkIdlePoll is the client's work for one poll of 400,000 idle ranges on 300 stores, of which 20 have changed their leader's term.
func BenchmarkIdlePoll(b *testing.B) {
	const storeCount, rangeCount, changeCount = 300, 400_000, 20
	table := newLeaderTable()
	storeIDs, responses := makeFullPoll(table, storeCount, rangeCount)
	var changedBuckets []*pb.LeadershipBucket
	for _, response := range responses[:3*changeCount] {
		changedBuckets = append(changedBuckets, response.Buckets[slices.IndexFunc(response.Buckets, func(bucket *pb.LeadershipBucket) bool { return len(bucket.Reports) > 0 })])
	}
	table.applyResponses(storeIDs, responses)
	for b.Loop() {
		for index := range changedBuckets {
			responses[index].Buckets = changedBuckets[index : index+1]
		}
		table.applyResponses(storeIDs, responses)
		require.Len(b, table.listGaps([]uint32{1}), 2)
	}
}
