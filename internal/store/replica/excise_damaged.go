package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
)

// DeadKeyExcision removes from a damaged database, without a compaction, the keys that no replica can read again.
// It tries each span once, whatever its size, since the estimate of an empty span includes a block of its neighbours.
type DeadKeyExcision struct {
	manager       *Manager
	isSpanDone    map[[2]string]bool
	isLogDoneByID map[uint64]bool
}

// NewDeadKeyExcision returns an excision that has tried no span.
func (manager *Manager) NewDeadKeyExcision() *DeadKeyExcision {
	return &DeadKeyExcision{manager: manager, isSpanDone: map[[2]string]bool{}, isLogDoneByID: map[uint64]bool{}}
}

// ExciseNewSpans continues after a failure, and returns the last one.
func (excision *DeadKeyExcision) ExciseNewSpans(ctx context.Context) error {
	spans, lastError := excision.manager.listDroppedSpans()
	for _, span := range spans {
		if bounds := [2]string{string(span.StartKey), string(span.EndKey)}; !excision.isSpanDone[bounds] && ctx.Err() == nil {
			var err error
			if excision.isSpanDone[bounds], err = excision.manager.exciseSpan(ctx, span, 1); err != nil {
				lastError = err
			}
		}
	}
	return errors.Join(lastError, excision.exciseEndedLogs(ctx))
}

// exciseEndedLogs covers the ranges whose tombstones refuse every replica.
func (excision *DeadKeyExcision) exciseEndedLogs(ctx context.Context) (lastError error) {
	manager := excision.manager
	var rangeIDs []uint64
	lastError = visitPairs(manager.config.DB, raftlog.GetTombstoneKeyRange(), func(key, value []byte) error {
		tombstone, rangeID := &pb.RangeTombstone{}, binary.BigEndian.Uint64(key[1:])
		err := tombstone.UnmarshalVT(value)
		if err == nil && tombstone.MinReplicaId == math.MaxUint64 && !excision.isLogDoneByID[rangeID] {
			rangeIDs = append(rangeIDs, rangeID)
		}
		return err
	})
	if len(rangeIDs) == 0 {
		return lastError
	}
	// Its sync makes the tombstones durable, so no crash restores a replica without its log.
	if _, err := manager.listReferencedStates(ctx, func(string) {}); err != nil {
		return err
	}
	for _, rangeID := range rangeIDs {
		used, err := manager.selectUsedSpans([]pebble.KeyRange{raftlog.GetEntryKeyRange(rangeID)}, 1)
		if err = errors.Join(err, manager.exciseKeyRanges(ctx, used)); err != nil {
			lastError = err
		}
		excision.isLogDoneByID[rangeID] = true
	}
	return lastError
}
