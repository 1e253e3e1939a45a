package kvclient

import (
	"bytes"
	"maps"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// leaderTable mirrors the leaderships that the stores report in their answers to polls, and finds the leaders that the last poll has confirmed.
// It performs no I/O. A poll costs time only for the ranges whose reports have changed, unless the set of answering processes has.
type leaderTable struct {
	stores map[uint64]*polledStore
	// answeredIDs are the stores that have answered the last poll.
	answeredIDs []uint64
	byRangeID   map[uint64][]storeReportEntry
	// coverageChanges has, by key, the number of confirmed ranges that start there minus those that end there, unless that is 0.
	// Adjacent ranges cancel out, so it has elements only at the ends of keyspaces, gaps and overlaps.
	coverageChanges map[string]int
}

type polledStore struct {
	digests  [pb.LeadershipBucketCount]uint64
	rangeIDs [pb.LeadershipBucketCount][]uint64
	// peerIDs and startSequences are from the last poll, and empty if the store has not answered it.
	peerIDs, startSequences []uint64
}

// storeReportEntry is one store's report of a range. leader is set if the store leads it.
type storeReportEntry struct {
	storeID, epoch, term, leaderStoreID uint64
	leader                              *leaderEntry
}

type leaderEntry struct {
	storeID     uint64
	report      *pb.LeadershipReport
	isConfirmed bool
}

// confirmedPage is the answer of a confirmed leader for the span of its range.
type confirmedPage struct {
	span *pb.Span
	page *pb.VersionPage
}

func newLeaderTable() *leaderTable {
	return &leaderTable{stores: map[uint64]*polledStore{}, byRangeID: map[uint64][]storeReportEntry{}, coverageChanges: map[string]int{}}
}

// listDigests returns pb.PollVersionsRequest.BucketDigests.
func (table *leaderTable) listDigests(storeID uint64) []uint64 {
	if table.stores[storeID] == nil {
		table.stores[storeID] = &polledStore{}
	}
	return slices.Clone(table.stores[storeID].digests[:])
}

// applyResponses takes the answer of each store, or nil, to a request with the digests of listDigests.
// It removes their buckets, and may be called again once more stores have answered.
func (table *leaderTable) applyResponses(storeIDs []uint64, responses []*pb.PollVersionsResponse) {
	var answeredIDs, changedRangeIDs []uint64
	haveProcessesChanged := false
	for index, response := range responses {
		if response == nil || len(response.StoreIds) != len(response.StartSequences) {
			continue
		}
		storeID, store := storeIDs[index], table.stores[storeIDs[index]]
		haveProcessesChanged = haveProcessesChanged || !slices.Equal(store.peerIDs, response.StoreIds) || !slices.Equal(store.startSequences, response.StartSequences)
		answeredIDs, store.peerIDs, store.startSequences = append(answeredIDs, storeID), response.StoreIds, response.StartSequences
		for _, bucket := range response.Buckets {
			changedRangeIDs = table.replaceBucket(changedRangeIDs, storeID, bucket)
		}
		response.Buckets = nil
	}
	slices.Sort(answeredIDs)
	for _, storeID := range table.answeredIDs {
		if _, hasAnswered := slices.BinarySearch(answeredIDs, storeID); !hasAnswered {
			table.stores[storeID].peerIDs, table.stores[storeID].startSequences, haveProcessesChanged = nil, nil, true
		}
	}
	if table.answeredIDs = answeredIDs; haveProcessesChanged {
		changedRangeIDs = slices.Collect(maps.Keys(table.byRangeID))
	}
	for _, rangeID := range changedRangeIDs {
		for _, reported := range table.byRangeID[rangeID] {
			if reported.leader != nil {
				table.updateConfirmation(reported.leader)
			}
		}
	}
}

// replaceBucket appends the ids of the ranges that were in the bucket, or are now, to changedRangeIDs.
func (table *leaderTable) replaceBucket(changedRangeIDs []uint64, storeID uint64, bucket *pb.LeadershipBucket) []uint64 {
	store, bucketIndex := table.stores[storeID], bucket.BucketIndex%pb.LeadershipBucketCount
	for _, rangeID := range store.rangeIDs[bucketIndex] {
		remaining := slices.DeleteFunc(table.byRangeID[rangeID], func(reported storeReportEntry) bool {
			if reported.storeID == storeID && reported.leader != nil {
				table.setConfirmation(reported.leader, false)
			}
			return reported.storeID == storeID
		})
		if table.byRangeID[rangeID] = remaining; len(remaining) == 0 {
			delete(table.byRangeID, rangeID)
		}
	}
	rangeIDs := make([]uint64, len(bucket.Reports))
	for index, report := range bucket.Reports {
		reported := storeReportEntry{storeID: storeID, epoch: report.Epoch, term: report.Term, leaderStoreID: report.LeaderStoreId}
		if report.Range != nil {
			reported.leader = &leaderEntry{storeID: storeID, report: report}
		}
		rangeIDs[index], table.byRangeID[report.RangeId] = report.RangeId, append(table.byRangeID[report.RangeId], reported)
	}
	changedRangeIDs = append(append(changedRangeIDs, store.rangeIDs[bucketIndex]...), rangeIDs...)
	store.digests[bucketIndex], store.rangeIDs[bucketIndex] = bucket.Digest, rangeIDs
	return changedRangeIDs
}

// findStartSequence returns the start sequence that a store has reported for a peer in the last poll.
func (table *leaderTable) findStartSequence(storeID, peerID uint64) (startSequence uint64, isKnown bool) {
	store := table.stores[storeID]
	index, isKnown := slices.BinarySearch(store.peerIDs, peerID)
	if !isKnown {
		return 0, false
	}
	return store.startSequences[index], true
}

// agreeOnProcess reports whether two stores have answered the last poll, and know the same process of the first.
func (table *leaderTable) agreeOnProcess(storeID, peerID uint64) bool {
	ownSequence, hasAnswered := table.findStartSequence(storeID, storeID)
	knownSequence, isKnown := table.findStartSequence(peerID, storeID)
	return hasAnswered && isKnown && ownSequence == knownSequence
}

// updateConfirmation applies the rule of pb.Leadership to a quorum of any size.
func (table *leaderTable) updateConfirmation(leader *leaderEntry) {
	reports := table.byRangeID[leader.report.RangeId]
	table.setConfirmation(leader, table.agreeOnProcess(leader.storeID, leader.storeID) && leader.report.Range.HasQuorum(func(member *pb.Replica) bool {
		return faults.IsDisabled(faults.VersionPollQuorum) || slices.ContainsFunc(reports, func(reported storeReportEntry) bool {
			return reported.storeID == member.StoreId && reported.epoch == leader.report.Epoch && reported.term == leader.report.Term && reported.leaderStoreID == leader.storeID &&
				table.agreeOnProcess(leader.storeID, member.StoreId) && table.agreeOnProcess(member.StoreId, leader.storeID)
		})
	}))
}

func (table *leaderTable) setConfirmation(leader *leaderEntry, isConfirmed bool) {
	if leader.isConfirmed == isConfirmed {
		return
	}
	span, change := leader.report.Range.Span, 1
	if leader.isConfirmed = isConfirmed; !isConfirmed {
		change = -1
	}
	for _, key := range [...]string{string(span.StartKey), string(span.EndKey)} {
		if table.coverageChanges[key] += change; table.coverageChanges[key] == 0 {
			delete(table.coverageChanges, key)
		}
		change = -change
	}
}

// listGaps returns the parts of the ascending keyspaces that no confirmed leader covers.
func (table *leaderTable) listGaps(keyspaceIDs []uint32) (gaps []*pb.Span) {
	boundaries, leaderCount := slices.Sorted(maps.Keys(table.coverageChanges)), 0
	for _, keyspaceID := range keyspaceIDs {
		keyspace := keys.MakeKeyspaceSpan(keyspaceID)
		for startKey := string(keyspace.StartKey); startKey < string(keyspace.EndKey); {
			for ; len(boundaries) > 0 && boundaries[0] <= startKey; boundaries = boundaries[1:] {
				leaderCount += table.coverageChanges[boundaries[0]]
			}
			endKey := string(keyspace.EndKey)
			if len(boundaries) > 0 {
				endKey = min(endKey, boundaries[0])
			}
			if leaderCount == 0 {
				gaps = append(gaps, &pb.Span{StartKey: []byte(startKey), EndKey: []byte(endKey)})
			}
			startKey = endKey
		}
	}
	return gaps
}

// listConfirmedPages takes the arguments of the last applyResponses, and returns the pages by their first keys.
func (table *leaderTable) listConfirmedPages(storeIDs []uint64, responses []*pb.PollVersionsResponse) (pages []confirmedPage) {
	for index, response := range responses {
		for _, page := range response.GetPages() {
			for _, reported := range table.byRangeID[page.RangeId] {
				if reported.storeID == storeIDs[index] && reported.leader != nil && reported.leader.isConfirmed {
					pages = append(pages, confirmedPage{reported.leader.report.Range.Span, page})
				}
			}
		}
	}
	slices.SortStableFunc(pages, func(left, right confirmedPage) int { return bytes.Compare(left.span.StartKey, right.span.StartKey) })
	return pages
}
