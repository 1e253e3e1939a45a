package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble records an ingest in its manifest and a batch in its write-ahead log. Package inventory accepts
// the loss of the end of either file, which can leave a later write without an earlier one. An ingest
// therefore holds a marker with the count of the sync before it, and a batch confirms it afterwards.

// ErrDatabaseGap means that the database holds writes that follow lost ones.
var ErrDatabaseGap = errors.New("the database has lost some of its earlier writes")

// RunIngest calls ingest, which must add the given pair to the tables that it ingests for the range.
func (wal *WAL) RunIngest(rangeID uint64, ingest func(key, value []byte) error) error {
	// An ingest survives a crash that loses earlier batches, such as the removal of a replica whose span it reuses.
	if err := wal.SyncDatabase(); err != nil {
		return err
	}
	value := binary.BigEndian.AppendUint64(nil, wal.GetSyncCounts().DatabaseSyncCount)
	if err := ingest(makeRangeKey(ingestMarkerPrefix, rangeID), value); err != nil {
		return err
	}
	return wal.config.DB.Set(makeRangeKey(ingestConfirmationPrefix, rangeID), value, pebble.NoSync)
}

func (wal *WAL) checkContinuity() error {
	var lostRangeIDs []uint64
	var minSyncCount uint64
	ingested := map[uint64][]byte{}
	err := errors.Join(
		wal.visitMarkers(ingestMarkerPrefix, func(rangeID uint64, value []byte) {
			ingested[rangeID], minSyncCount = slices.Clone(value), max(minSyncCount, binary.BigEndian.Uint64(value))
		}),
		wal.visitMarkers(ingestConfirmationPrefix, func(rangeID uint64, value []byte) {
			if bytes.Compare(ingested[rangeID], value) < 0 {
				lostRangeIDs = append(lostRangeIDs, rangeID)
			}
		}),
	)
	switch {
	case err != nil:
		return err
	case wal.record.DatabaseSyncCount < minSyncCount:
		return fmt.Errorf("%w: database_sync_count=%d (expected at least %d before the last snapshot)", ErrDatabaseGap, wal.record.DatabaseSyncCount, minSyncCount)
	case len(lostRangeIDs) > 0:
		return fmt.Errorf("%w: the snapshots of range_ids=%v", ErrDatabaseGap, lostRangeIDs)
	default:
		return nil
	}
}

func (wal *WAL) visitMarkers(prefix byte, visit func(number uint64, value []byte)) error {
	iterator, err := wal.config.DB.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		visit(binary.BigEndian.Uint64(iterator.Key()[1:]), iterator.Value())
	}
	return iterator.Close()
}
