package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
)

// minExcisedBytes keeps most empty spans out, whose estimate includes a block of their neighbours.
const minExcisedBytes = 1 << 20

// ExciseDroppedKeyspaces implements Ranges.
func (manager *Manager) ExciseDroppedKeyspaces(ctx context.Context) error {
	spans, err := manager.listDroppedSpans()
	for index := 0; index < len(spans) && err == nil; index++ {
		_, err = manager.exciseSpan(ctx, spans[index], minExcisedBytes)
	}
	return err
}

// listDroppedSpans returns the spans of the dropped keyspaces, and those of the ranges that have left the store.
func (manager *Manager) listDroppedSpans() (spans []*pb.Span, err error) {
	db := manager.config.DB
	err = errors.Join(visitPairs(db, makePrefixSpan(raftlog.DroppedKeyspacePrefix), func(key, _ []byte) error {
		spans = append(spans, keys.MakeKeyspaceSpan(binary.BigEndian.Uint32(key[1:])))
		return nil
	}), visitPairs(db, raftlog.GetTombstoneKeyRange(), func(_, value []byte) error {
		tombstone := &pb.RangeTombstone{}
		err := tombstone.UnmarshalVT(value)
		if span := tombstone.Successor.GetSpan(); span != nil && len(manager.registry.ListOverlappingReplicas(span, 1)) == 0 {
			spans = append(spans, span)
		}
		return err
	}))
	return spans, err
}

// exciseSpan does nothing unless span is vacant, and still takes at least minBytes of Pebble's tables. isDone is false if it is not vacant.
func (manager *Manager) exciseSpan(ctx context.Context, span *pb.Span, minBytes uint64) (isDone bool, _ error) {
	physicalSpans, err := manager.selectUsedSpans(manager.config.StateMachine.GetPhysicalSpans(span), minBytes)
	if len(physicalSpans) == 0 {
		return true, err
	}
	// The wait ignores ctx, because a caller that left would never release the span.
	isReserved, err := callLoop(context.WithoutCancel(ctx), manager, func(finish func(bool)) { finish(manager.core.ReserveVacantSpan(span)) })
	if !isReserved {
		return false, err
	}
	defer manager.events.postEvents(manager.core.ReleaseVacantSpan)
	// An excision is durable at once and also changes open views. So the span must have no view,
	// and no replica that a crash could restore.
	states, err := manager.listReferencedStates(ctx, func(string) {})
	if err != nil || slices.ContainsFunc(states, func(state *pb.RangeState) bool { return state.Range != nil && state.Range.Span.Overlaps(span) }) {
		return false, err
	}
	return true, manager.exciseKeyRanges(ctx, physicalSpans)
}

func (manager *Manager) selectUsedSpans(physicalSpans []pebble.KeyRange, minBytes uint64) (used []pebble.KeyRange, _ error) {
	for _, physicalSpan := range physicalSpans {
		usedBytes, err := manager.config.DB.EstimateDiskUsage(physicalSpan.Start, physicalSpan.End)
		if err != nil {
			return nil, err
		}
		if usedBytes >= minBytes {
			used = append(used, physicalSpan)
		}
	}
	return used, nil
}

func (manager *Manager) exciseKeyRanges(ctx context.Context, physicalSpans []pebble.KeyRange) (err error) {
	if isDamaged := manager.config.IsDatabaseDamaged; len(physicalSpans) > 0 && isDamaged != nil && isDamaged() {
		// The excision of keys in a memtable is part of its flush, which would fail for ever if it read a damaged block.
		flushed, err := manager.config.DB.AsyncFlush()
		if err != nil {
			return err
		}
		select {
		case <-flushed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for index := 0; index < len(physicalSpans) && err == nil; index++ {
		if err = manager.waitForFlushes(ctx); err == nil {
			err = manager.config.DB.Excise(ctx, physicalSpans[index])
		}
	}
	return err
}

// waitForFlushes precedes an excision, which starts two logs. While a flush waits for space, those would use up the store's spare logs.
func (manager *Manager) waitForFlushes(ctx context.Context) error {
	for ctx.Err() == nil && manager.config.DB.Metrics().Flush.NumInProgress > 0 {
		manager.sleepTicks(ctx, 1)
	}
	return ctx.Err()
}
