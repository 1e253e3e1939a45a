package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/multiraft"
	"rangefill/internal/store/timestampcache"
)

// pollBatchLength bounds the time for which a poll holds the event loop.
const pollBatchLength = 512

// LeadershipPoll is a store's part of a read of all ranges of some keyspaces.
type LeadershipPoll struct {
	Replicas []PolledReplica
	// StoreIDs and StartSequences are as in pb.PollVersionsResponse, and have held throughout the poll.
	StoreIDs, StartSequences []uint64
}

// PolledReplica is a replica that knows its leader. Its methods are for a leader, and do not block.
type PolledReplica struct {
	multiraft.PolledLeadership
	manager *Manager
	replica *multiraft.Replica
}

// PollLeaderships implements Ranges.
func (manager *Manager) PollLeaderships(ctx context.Context, keyspaceIDs []uint32, scope timestampcache.Scope) (*LeadershipPoll, error) {
	if manager.status.IsDiskStalled.Load() {
		return nil, manager.registry.MakeStallError()
	}
	replicas := slices.DeleteFunc(manager.registry.ListReplicas(), func(replica *multiraft.Replica) bool {
		_, isPolled := slices.BinarySearch(keyspaceIDs, keys.GetKeyspaceID(replica.GetStartKey()))
		return !isPolled
	})
	poll := &LeadershipPoll{Replicas: make([]PolledReplica, 0, len(replicas))}
	for start := 0; start < len(replicas); start += pollBatchLength {
		end := min(start+pollBatchLength, len(replicas))
		isConsistent, err := callLoop(ctx, manager, func(finish func(bool)) {
			for _, replica := range replicas[start:end] {
				if leadership, isKnown := replica.PollLeadership(scope); isKnown {
					poll.Replicas = append(poll.Replicas, PolledReplica{leadership, manager, replica})
				}
			}
			// Start sequences only rise, and no loss is revoked, so the first and the last list suffice.
			if start == 0 {
				poll.StoreIDs, poll.StartSequences = manager.core.ListStartSequences()
			} else if end == len(replicas) {
				storeIDs, startSequences := manager.core.ListStartSequences()
				finish(slices.Equal(storeIDs, poll.StoreIDs) && slices.Equal(startSequences, poll.StartSequences))
				return
			}
			finish(true)
		})
		if err != nil {
			return nil, err
		}
		if !isConsistent {
			return nil, manager.registry.MakeUnavailableError(errors.New("a store has restarted during the poll"))
		}
	}
	return poll, nil
}

// IsApplied reports whether the leader has applied its read index.
func (polled PolledReplica) IsApplied() bool {
	return polled.replica.GetPublishedState().Index >= polled.ReadIndex || faults.IsDisabled(faults.VersionPollIndex)
}

// IsUnchanged reports whether a view would be known to have no lock, and no version above fromTimestamp. It requires IsApplied.
func (polled PolledReplica) IsUnchanged(fromTimestamp uint64, uptime time.Duration) bool {
	applied := polled.replica.GetPublishedState()
	return applied.State.Range.Epoch == polled.Descriptor.Epoch && applied.Freeze == nil && polled.replica.RecentWrites.IsUnchanged(applied.Index, fromTimestamp, uptime)
}

// HasVersionAbove is a hint.
func (polled PolledReplica) HasVersionAbove(timestamp uint64) bool {
	return polled.replica.GetPublishedState().State.DeltaStatistics.GetNewestUncollectedTimestamp() > timestamp
}

// OpenView returns a view that is linearizable once a quorum has confirmed the leadership. It requires IsApplied.
func (polled PolledReplica) OpenView() (*View, error) {
	read := makeRead(&pb.RangeHeader{Epoch: polled.Descriptor.Epoch}, ReadFromLeader, timestampcache.Scope{})
	read.manager, read.replica = polled.manager, polled.replica
	return read.openView(multiraft.Result{})
}
