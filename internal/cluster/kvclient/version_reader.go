package kvclient

// This file reads the versions of whole keyspaces with one request per store. See journal/version-reads.md.

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// A poll waits minPollTimeout for a store that only follows, and maxPollTimeout while some range has no confirmed leader.
	// Reading such ranges singly wakes them, and needs the same stores unless those have failed.
	minPollTimeout, maxPollTimeout = 400 * time.Millisecond, 5 * time.Second
	// The responses of one poll have about maxPollBytes together, within the limits for one store.
	maxPollBytes                         = 64 << 20
	minStorePollBytes, maxStorePollBytes = 128 << 10, 8 << 20
)

var versionGapCounter = promauto.NewCounter(prometheus.CounterOpts{
	Name: "rangefill_kvclient_version_gaps_total",
	Help: "Spans whose versions were read range by range, because no confirmed leader had answered the poll for them.",
})

// VersionReader reads consecutive intervals of the versions of keyspaces. The cost of an idle range is a few memory accesses on each of
// its stores, and it stays quiescent. A VersionReader is not safe for concurrent use.
type VersionReader struct {
	client  *Client
	leaders *leaderTable
}

// NewVersionReader returns a reader. Its first call transfers the descriptors of all ranges, and later ones only their changes.
func (client *Client) NewVersionReader() *VersionReader {
	return &VersionReader{client: client, leaders: newLeaderTable()}
}

// CountReplicasPerStore returns the mean number of replicas that a store has visited for the last poll.
func (reader *VersionReader) CountReplicasPerStore() (count int) {
	for _, storeID := range reader.leaders.answeredIDs {
		for _, rangeIDs := range reader.leaders.stores[storeID].rangeIDs {
			count += len(rangeIDs)
		}
	}
	return count / max(len(reader.leaders.answeredIDs), 1)
}

// ReadVersions is Client.ScanVersions for whole keyspaces, which are ascending. It polls the given stores. The ranges of
// any other store, and those without a confirmed leader, are read singly.
func (reader *VersionReader) ReadVersions(ctx context.Context, storeIDs []uint64, keyspaceIDs []uint32, fromTimestamp, toTimestamp uint64, onVersions VersionHandler) error {
	if len(keyspaceIDs) == 0 || fromTimestamp >= toTimestamp {
		return nil
	}
	responses, gaps := reader.pollStores(ctx, storeIDs, &pb.PollVersionsRequest{
		KeyspaceIds: keyspaceIDs, FromTimestamp: fromTimestamp, ToTimestamp: toTimestamp,
		MaxBytes: uint32(min(max(maxPollBytes/max(len(storeIDs), 1), minStorePollBytes), maxStorePollBytes)),
	})
	read, ctx := reader.client.startVersionRead(ctx, fromTimestamp, toTimestamp, onVersions)
	var nextKey []byte
	for _, confirmed := range reader.leaders.listConfirmedPages(storeIDs, responses) {
		// Two confirmed ranges overlap if one has answered before a split or a merge, and the other after it. Either answer is complete.
		switch span := confirmed.span; {
		case bytes.Compare(span.StartKey, nextKey) >= 0:
			read.startPage(ctx, span, confirmed.page)
		case bytes.Compare(span.EndKey, nextKey) > 0:
			gaps = append(gaps, &pb.Span{StartKey: nextKey, EndKey: span.EndKey})
		default:
			continue
		}
		nextKey = confirmed.span.EndKey
	}
	versionGapCounter.Add(float64(len(gaps)))
	for _, gap := range gaps {
		read.startSpan(ctx, gap)
	}
	return read.group.Wait()
}

// startPage needs a task only for a page that is not final.
func (read *versionRead) startPage(ctx context.Context, span *pb.Span, page *pb.VersionPage) {
	if len(page.Locks) > 0 || page.RemainingSpan != nil {
		read.group.Go(func() error { return read.scanSpan(ctx, span, read.toTimestamp, page) })
	} else if ctx.Err() != nil {
		read.group.Go(ctx.Err)
	} else if err := read.deliverVersions(page.Versions); err != nil {
		read.group.Go(func() error { return err })
	}
}

// pollStores returns nil for each store that has not answered, and the spans that the others do not cover.
func (reader *VersionReader) pollStores(ctx context.Context, storeIDs []uint64, template *pb.PollVersionsRequest) (responses []*pb.PollVersionsResponse, gaps []*pb.Span) {
	client := reader.client
	ctx, cancel := client.runtime.WithTimeout(ctx, maxPollTimeout)
	defer cancel()
	// finished guards arrived and pendingIDs.
	arrived, finished := make([]*pb.PollVersionsResponse, len(storeIDs)), concurrency.NewCondition(client.runtime)
	pendingIDs := slices.DeleteFunc(slices.Clone(storeIDs), client.health.isStoreSilent)
	finished.Lock()
	defer finished.Unlock()
	for index, storeID := range storeIDs {
		if !slices.Contains(pendingIDs, storeID) {
			continue
		}
		request := template.CloneVT()
		request.BucketDigests = reader.leaders.listDigests(storeID)
		client.runtime.Go(func() {
			response := client.pollStore(ctx, storeID, request)
			finished.Lock()
			defer finished.Unlock()
			if arrived[index], pendingIDs = response, slices.DeleteFunc(pendingIDs, func(other uint64) bool { return other == storeID }); len(pendingIDs) == 0 {
				finished.Broadcast()
			}
		})
	}
	for {
		waitContext, cancelWait := client.runtime.WithTimeout(ctx, minPollTimeout)
		_ = finished.WaitUntil(waitContext, func() bool { return len(pendingIDs) == 0 })
		cancelWait()
		responses = slices.Clone(arrived)
		reader.leaders.applyResponses(storeIDs, responses)
		gaps = reader.leaders.listGaps(template.KeyspaceIds)
		if len(gaps) == 0 || ctx.Err() != nil || !slices.ContainsFunc(pendingIDs, func(storeID uint64) bool { return !client.health.isStoreSilent(storeID) }) {
			return responses, gaps
		}
	}
}

// pollStore returns nil after a failure.
func (client *Client) pollStore(ctx context.Context, storeID uint64, request *pb.PollVersionsRequest) *pb.PollVersionsResponse {
	// A rejection is usually brief, and a second attempt costs less than waking all ranges of the store.
	for range 2 {
		response, err := client.transport.SendKV(ctx, storeID, &pb.KVRequest{Request: &pb.KVRequest_PollVersions{PollVersions: request}})
		if client.recordAttempt(ctx, storeID, err); err != nil || response.PolledVersions != nil {
			return response.GetPolledVersions()
		}
	}
	return nil
}
