package replica

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/raftlog"
)

// minExcisedBytes keeps most empty spans out, whose estimate includes a block of their neighbours.
const minExcisedBytes = 1 << 20

// droppedSpan is a physical span of a dropped keyspace.
type droppedSpan struct {
	pebble.KeyRange
	keyspaceID uint32
}

// ExciseDroppedKeyspaces implements Ranges.
func (manager *Manager) ExciseDroppedKeyspaces(ctx context.Context) error {
	spans, err := manager.listDroppedSpans()
	if err != nil || len(spans) == 0 {
		return err
	}
	// An excision is durable at once and also changes open views. So the keyspace must have no view,
	// and no replica that a crash could restore.
	states, err := manager.listReferencedStates(ctx, func(string) {})
	for _, span := range spans {
		if err == nil && !slices.ContainsFunc(states, func(state *pb.RangeState) bool {
			return state.Range != nil && keys.GetKeyspaceID(state.Range.Span.StartKey) == span.keyspaceID
		}) {
			err = manager.config.DB.Excise(ctx, span.KeyRange)
		}
	}
	return err
}

// listDroppedSpans returns the spans that still take at least minExcisedBytes of Pebble's tables.
func (manager *Manager) listDroppedSpans() (spans []droppedSpan, err error) {
	db := manager.config.DB
	err = visitPairs(db, makePrefixSpan(raftlog.DroppedKeyspacePrefix), func(key, _ []byte) error {
		keyspaceID := binary.BigEndian.Uint32(key[1:])
		for _, span := range manager.config.StateMachine.GetPhysicalSpans(keys.MakeKeyspaceSpan(keyspaceID)) {
			usedBytes, err := db.EstimateDiskUsage(span.Start, span.End)
			if err != nil {
				return err
			}
			if usedBytes >= minExcisedBytes {
				spans = append(spans, droppedSpan{span, keyspaceID})
			}
		}
		return nil
	})
	return spans, err
}
