package timestamp

// Until the cluster has the feature clusterversion.TimestampQuorums, the oracle grants by itself. Delete with clusterversion.Oldest.

import (
	"context"
	"errors"
	"fmt"

	"rangefill/internal/cluster/metakv"
)

var errLeaderGrantsEnded = errors.New("grant timestamps: the issuers have replaced the leader")

// HasIssuers reports whether Grant has ended for good.
func (oracle *Oracle) HasIssuers() bool { return oracle.hasIssuers.Load() }

// Grant returns the first of count consecutive timestamps, once a quorum has confirmed that no other oracle has started.
func (oracle *Oracle) Grant(ctx context.Context, count uint32) (firstTimestamp uint64, err error) {
	switch value, err := oracle.config.ReadAsLeader(ctx, writerKey); {
	case err != nil:
		return 0, err
	case !oracle.writer.IsOwner(value):
		return 0, fmt.Errorf("grant timestamps: %w", metakv.ErrFenced)
	default:
		return oracle.allocateTimestamps(count)
	}
}

func (oracle *Oracle) allocateTimestamps(count uint32) (uint64, error) {
	oracle.mutex.Lock()
	defer oracle.mutex.Unlock()
	// While etcd's writes stall, the physical part stops just below the mark and the counter goes on.
	firstTimestamp := max(oracle.minTimestamp, min(oracle.readClock(), getStallLimit(oracle.highWaterMark)))
	switch {
	case oracle.HasIssuers():
		return 0, errLeaderGrantsEnded
	case oracle.storedStepCount != oracle.stepCount:
		return 0, errUnstoredStep
	case firstTimestamp+uint64(count) > oracle.highWaterMark:
		return 0, fmt.Errorf("grant %d timestamps from %d: the high-water mark is %d", count, firstTimestamp, oracle.highWaterMark)
	}
	oracle.minTimestamp = firstTimestamp + uint64(count)
	recordGrant(count)
	return firstTimestamp, nil
}
