package kvclient

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// minConfirmedRangeCount read index rounds cost as much as one request to a follower.
	minConfirmedRangeCount  = 2
	scanConfirmationTimeout = 250 * time.Millisecond
)

// scanConfirmations holds the followers' answers for one window of a scan, which replace the leaders' read
// index rounds. It is safe for concurrent use. See journal/scan-confirmations.md.
type scanConfirmations struct {
	mutex   sync.Mutex
	byRange map[rangeEpoch]*pb.LeaderConfirmation
}

type rangeEpoch struct{ rangeID, epoch uint64 }

// confirmLeaders sends one request per follower store. A failure only leaves ranges unconfirmed.
func (client *Client) confirmLeaders(ctx context.Context, routes []route) *scanConfirmations {
	confirmations := &scanConfirmations{}
	if len(routes) < minConfirmedRangeCount {
		return confirmations
	}
	requests, uptime := map[uint64]*pb.DescribeLeadershipsRequest{}, client.runtime.GetUptime()
	for _, target := range routes {
		if followerID := client.selectFollower(target.descriptor, target.leaderStoreID, uptime); followerID != 0 {
			if requests[followerID] == nil {
				requests[followerID] = &pb.DescribeLeadershipsRequest{StoreId: followerID}
			}
			header := target.descriptor.MakeHeader()
			header.PeerStoreId = target.leaderStoreID
			requests[followerID].Ranges = append(requests[followerID].Ranges, header)
		}
	}
	confirmations.byRange = make(map[rangeEpoch]*pb.LeaderConfirmation, len(routes))
	attemptContext, cancel := client.runtime.WithTimeout(ctx, scanConfirmationTimeout)
	defer cancel()
	tasks := concurrency.NewWaitGroup(client.runtime)
	for _, followerID := range slices.Sorted(maps.Keys(requests)) {
		if request := requests[followerID]; len(request.Ranges) >= minConfirmedRangeCount {
			tasks.Go(func() {
				response, err := client.transport.DescribeLeaderships(attemptContext, followerID, request)
				if err == nil && len(response.Leaderships) == len(request.Ranges) {
					confirmations.addResponse(request, response)
				} else if ctx.Err() == nil {
					client.pauseConfirmations(followerID)
				}
			})
		}
	}
	tasks.Wait()
	return confirmations
}

func (confirmations *scanConfirmations) addResponse(request *pb.DescribeLeadershipsRequest, response *pb.DescribeLeadershipsResponse) {
	confirmations.mutex.Lock()
	defer confirmations.mutex.Unlock()
	for index, header := range request.Ranges {
		if leadership := response.Leaderships[index]; leadership.GetTerm() != 0 || faults.IsDisabled(faults.ScanConfirmation) {
			confirmations.byRange[rangeEpoch{header.RangeId, header.Epoch}] = &pb.LeaderConfirmation{
				LeaderStoreId: header.PeerStoreId, FollowerStoreId: request.StoreId, Leadership: leadership,
			}
		}
	}
}

// attachToSpans uses each confirmation once. A retry must see the resolution of a lock, which may follow an election.
func (confirmations *scanConfirmations) attachToSpans(spans []*pb.RangeSpan) {
	confirmations.mutex.Lock()
	defer confirmations.mutex.Unlock()
	for _, span := range spans {
		key := rangeEpoch{span.Header.RangeId, span.Header.Epoch}
		span.Confirmation = confirmations.byRange[key]
		delete(confirmations.byRange, key)
	}
}
