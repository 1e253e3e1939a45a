package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble opens without an error if one of its older write-ahead logs is missing, or if its manifest
// has lost records. It then has later writes without earlier ones, so an applied index covers rows
// that do not exist. Raft cannot repair that. Two kinds of markers expose it:
//   - Every sync writes a marker with its count and deletes its predecessor's. The first also writes
//     marker 0, which stays. A lost deletion leaves a third marker.
//   - An ingest holds a marker, and an ordinary write confirms it afterwards.

// ErrDatabaseGap means that the database holds writes that follow lost ones.
var ErrDatabaseGap = errors.New("the database has lost some of its earlier writes")

// writeSyncMarker requires recordMutex.
func (wal *WAL) writeSyncMarker(batch *pebble.Batch, syncCount uint64) error {
	previous := wal.lastSyncMarker
	if wal.lastSyncMarker = syncCount; previous == 0 {
		return errors.Join(batch.Set(makeSyncMarkerKey(0), nil, nil), batch.Set(makeSyncMarkerKey(syncCount), nil, nil))
	}
	return errors.Join(batch.Delete(makeSyncMarkerKey(previous), nil), batch.Set(makeSyncMarkerKey(syncCount), nil, nil))
}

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

// checkContinuity accepts a database without markers, which is new or of format version 2.
func (wal *WAL) checkContinuity() error {
	var syncCounts, lostRangeIDs []uint64
	ingested := map[uint64][]byte{}
	err := errors.Join(
		wal.visitMarkers(syncMarkerPrefix, func(syncCount uint64, _ []byte) {
			syncCounts, wal.lastSyncMarker = append(syncCounts, syncCount), syncCount
		}),
		wal.visitMarkers(ingestMarkerPrefix, func(rangeID uint64, value []byte) { ingested[rangeID] = slices.Clone(value) }),
		wal.visitMarkers(ingestConfirmationPrefix, func(rangeID uint64, value []byte) {
			if bytes.Compare(ingested[rangeID], value) < 0 {
				lostRangeIDs = append(lostRangeIDs, rangeID)
			}
		}),
	)
	switch {
	case err != nil:
		return err
	case len(syncCounts) > 0 && !slices.Equal(syncCounts, []uint64{0, wal.lastSyncMarker}):
		return fmt.Errorf("%w: sync_markers=%v (expected [0 %d])", ErrDatabaseGap, syncCounts, wal.lastSyncMarker)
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
