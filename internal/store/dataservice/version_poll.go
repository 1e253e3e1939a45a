package dataservice

// A poll reads the versions of all ranges that the store leads in some keyspaces. See journal/version-reads.md.

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/mvcc"
	"rangefill/internal/store/replica"
	"rangefill/internal/store/timestampcache"
)

const (
	maxVersionPageBytes = 2 << 20
	// versionScanTimeout ends a page, or all those of a poll. The client reads the rest of each range with requests of its own.
	versionScanTimeout = 250 * time.Millisecond
	// A poll also leaves a range unread if its leader has not applied the read index within pollApplyTimeout.
	pollApplyTimeout  = 50 * time.Millisecond
	pollApplyInterval = time.Millisecond
)

// makeVersionScope makes a leader refuse the later commits at or below toTimestamp.
func makeVersionScope(toTimestamp uint64) timestampcache.Scope {
	if faults.IsDisabled(faults.VersionReadScope) {
		toTimestamp = 0
	}
	return timestampcache.Scope{Timestamp: toTimestamp, IsSpan: true}
}

func (service *Service) makeVersionLimits(maxBytes int, startUptime time.Duration) mvcc.VersionLimits {
	return mvcc.VersionLimits{MaxBytes: maxBytes, GetUptime: service.runtime.GetUptime, EndUptime: startUptime + versionScanTimeout}
}

// startVersionPoll does not block.
func (session *kvStream) startVersionPoll(ctx context.Context, request *pb.KVRequest) {
	isStarted := session.startTask(ctx, func() {
		polled, err := session.service.pollVersions(ctx, request.GetPollVersions())
		session.queueResponse(request, &pb.KVResponse{PolledVersions: polled}, err)
		session.service.FlushResponses()
	})
	if !isStarted {
		session.queueResponse(request, nil, pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "the stream has %d requests in progress", maxStreamWorkerCount))
	}
}

func (service *Service) pollVersions(ctx context.Context, request *pb.PollVersionsRequest) (*pb.PollVersionsResponse, error) {
	if len(request.BucketDigests) != pb.LeadershipBucketCount {
		return nil, makeInvalidRequestError("the poll has %d bucket digests (expected %d)", len(request.BucketDigests), pb.LeadershipBucketCount)
	}
	startUptime := service.runtime.GetUptime()
	poll, err := service.ranges.PollLeaderships(ctx, request.KeyspaceIds, makeVersionScope(request.ToTimestamp))
	if err != nil {
		return nil, err
	}
	response := &pb.PollVersionsResponse{
		Buckets: listChangedBuckets(poll.Replicas, request.BucketDigests, service.config.StoreID), StoreIds: poll.StoreIDs, StartSequences: poll.StartSequences,
	}
	leaders := slices.DeleteFunc(poll.Replicas, func(polled replica.PolledReplica) bool { return polled.LeaderStoreID != service.config.StoreID })
	for limits := service.makeVersionLimits(int(request.MaxBytes), startUptime); len(leaders) > 0; {
		uptime := service.runtime.GetUptime()
		isLastPass := uptime-startUptime >= pollApplyTimeout
		leaders = slices.DeleteFunc(leaders, func(leader replica.PolledReplica) (isDone bool) {
			isApplied := leader.IsApplied()
			if !isApplied && !isLastPass || isApplied && leader.IsUnchanged(request.FromTimestamp, uptime) {
				return isApplied
			}
			page := &pb.VersionPage{RemainingSpan: leader.Descriptor.Span}
			// The limits spare an idle range that is only new to the poll, since a request of its own would wake it.
			if isApplied && (limits.MaxBytes > 0 && service.runtime.GetUptime() < limits.EndUptime || !leader.HasVersionAbove(request.FromTimestamp)) {
				// After an error, the client's own request for the range reports it.
				if scanned, err := service.scanPolledVersions(leader, request, limits); err == nil {
					page = scanned
				}
			}
			if sizeBytes := page.SizeVT(); sizeBytes > 0 {
				page.RangeId = leader.Descriptor.RangeId
				response.Pages, limits.MaxBytes = append(response.Pages, page), limits.MaxBytes-sizeBytes
			}
			return true
		})
		if len(leaders) > 0 {
			if err := concurrency.Sleep(ctx, service.runtime, pollApplyInterval); err != nil {
				return nil, err
			}
		}
	}
	return response, nil
}

func (service *Service) scanPolledVersions(leader replica.PolledReplica, request *pb.PollVersionsRequest, limits mvcc.VersionLimits) (*pb.VersionPage, error) {
	view, err := leader.OpenView()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	return service.engine.ScanVersions(
		mvcc.View{State: view.State, Reader: view.Reader, FindCommit: service.lockWaits.findCommit, RecentWrites: view.RecentWrites, Index: view.Index},
		&pb.ScanVersionsRequest{Span: view.State.Range.Span, FromTimestamp: request.FromTimestamp, ToTimestamp: request.ToTimestamp}, limits)
}

// listChangedBuckets returns the buckets whose digest, a sum of the hashes of their reports, differs from knownDigests.
func listChangedBuckets(replicas []replica.PolledReplica, knownDigests []uint64, storeID uint64) (changed []*pb.LeadershipBucket) {
	var digests [pb.LeadershipBucketCount]uint64
	var encoded [32]byte
	for _, polled := range replicas {
		for position, value := range [...]uint64{polled.Descriptor.RangeId, polled.Descriptor.Epoch, polled.Term, polled.LeaderStoreID} {
			binary.LittleEndian.PutUint64(encoded[8*position:], value)
		}
		digests[polled.Descriptor.RangeId%pb.LeadershipBucketCount] += xxh3.Hash(encoded[:])
	}
	var buckets [pb.LeadershipBucketCount]*pb.LeadershipBucket
	for index, digest := range digests {
		if digest != knownDigests[index] {
			buckets[index] = &pb.LeadershipBucket{BucketIndex: uint32(index), Digest: digest}
			changed = append(changed, buckets[index])
		}
	}
	for _, polled := range replicas {
		descriptor := polled.Descriptor
		if bucket := buckets[descriptor.RangeId%pb.LeadershipBucketCount]; bucket != nil {
			report := &pb.LeadershipReport{RangeId: descriptor.RangeId, Epoch: descriptor.Epoch, Term: polled.Term, LeaderStoreId: polled.LeaderStoreID}
			if polled.LeaderStoreID == storeID {
				report.Range = descriptor
			}
			bucket.Reports = append(bucket.Reports, report)
		}
	}
	return changed
}
