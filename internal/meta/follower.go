package meta

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	followInterval = 200 * time.Millisecond
	// catchUpInterval spreads a whole copy of 400,000 ranges over 5 s.
	catchUpInterval = 50 * time.Millisecond
	// prefetchPageInterval limits the prefetches of all gateways to about 40 MB/s per meta node.
	prefetchPageInterval = 4 * time.Millisecond
)

// followDirectory copies the leader's directory whenever this node does not lead, until ctx ends.
func (server *Server) followDirectory(ctx context.Context) {
	position := &pb.DirectoryPosition{}
	for interval := followInterval; concurrency.SleepUntilTick(ctx, server.runtime, interval) == nil; {
		interval = followInterval
		directoryRangeCount.Set(float64(server.directory.GetRangeCount()))
		if server.leader.Load() != nil {
			continue
		}
		changes, err := server.meta.FollowDirectory(ctx, position)
		if err != nil || server.leader.Load() != nil {
			continue
		}
		if changes.IsHistoryConfirmed && server.member.GetLeaderAddress() != "" {
			server.baseline.AdmitHistory()
			server.isHistoryConfirmed.Store(true)
		}
		now := concurrency.GetMonotonicTime(server.runtime)
		server.directory.ApplyChanges(changes, now)
		if position = changes.Position; changes.HasMore {
			interval = catchUpInterval
		} else {
			server.directoryCopyTime.Store(&now)
		}
	}
}

// hasRecentDirectory reports whether the copy of the directory lacks at most the reports that the stores can repeat.
func (server *Server) hasRecentDirectory() bool {
	copyTime := server.directoryCopyTime.Load()
	return copyTime != nil && concurrency.GetElapsedTime(server.runtime, *copyTime) < metaclient.MaxDirectoryLag
}

// waitForPrefetchTurn returns at most once per prefetchPageInterval, in the order of the calls. Errors are gRPC statuses.
func (server *Server) waitForPrefetchTurn(ctx context.Context) error {
	for {
		uptime, previous := server.runtime.GetUptime(), server.nextPrefetchUptime.Load()
		delay := max(time.Duration(previous)-uptime, 0)
		if delay >= metaclient.MaxPrefetchDelay {
			return status.Errorf(codes.ResourceExhausted, "the queue of prefetches is %s long", delay)
		}
		if server.nextPrefetchUptime.CompareAndSwap(previous, int64(uptime+delay+prefetchPageInterval)) {
			return status.FromContextError(concurrency.Sleep(ctx, server.runtime, delay)).Err()
		}
	}
}

func (service service) FollowDirectory(_ context.Context, request *pb.DirectoryPosition) (*pb.DirectoryChanges, error) {
	leader, err := service.getLeader()
	if err != nil {
		return nil, err
	}
	var version uint64
	if request.DirectoryId == leader.directoryID {
		version = request.Version
	}
	changes := leader.directory.ListChanges(version)
	changes.Position.DirectoryId, changes.IsHistoryConfirmed = leader.directoryID, service.server.isHistoryConfirmed.Load()
	return changes, nil
}
