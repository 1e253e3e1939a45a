package meta

import (
	"context"
	"time"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	followInterval = 200 * time.Millisecond
	// catchUpInterval spreads a whole copy of 400,000 ranges over 5 s.
	catchUpInterval = 50 * time.Millisecond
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
