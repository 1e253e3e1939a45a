package catalog

// DROP INDEX does not wait for transactions that only read. The index's keyspace instead stays until they have ended.
// No answer depends on these records: a read of a deleted keyspace fails.

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// indexReaderPrefix holds one indexReaders for each lease with outdated indexes that is in use.
	indexReaderPrefix = "index-readers/"
	// droppedIndexPrefix maps the keyspace id of an index that is kept for its readers to its VerifiedTimestamp.
	droppedIndexPrefix = "dropped-indexes/"
)

type indexReaders struct {
	ExpiryTimestamp uint64   `json:"expiry_timestamp"`
	KeyspaceIDs     []uint32 `json:"keyspace_ids"`
}

func (lease *Lease) makeIndexReaderKey() string {
	return indexReaderPrefix + strings.TrimPrefix(lease.grantPrefix, leasePrefix)
}

func makeDroppedIndexKey(keyspaceID uint32) string {
	return makeIDKey(droppedIndexPrefix, uint64(keyspaceID))
}

// recordIndexReaders returns the operations that keep the public indexes of the lease's version until expiry.
func (lease *Lease) recordIndexReaders(expiry uint64) []metakv.Operation {
	readers := indexReaders{ExpiryTimestamp: expiry}
	for _, index := range lease.Table.Indexes {
		if index.State == pb.IndexState_INDEX_STATE_PUBLIC {
			readers.KeyspaceIDs = append(readers.KeyspaceIDs, index.KeyspaceId)
		}
	}
	value, _ := json.Marshal(readers) // Integers always encode.
	return []metakv.Operation{metakv.Put(lease.makeIndexReaderKey(), value)}
}

// listReadKeyspaces returns the set of indexes that transactions on outdated versions may read. It deletes expired records.
func (catalog *Catalog) listReadKeyspaces(ctx context.Context, currentTimestamp uint64) (map[uint32]bool, error) {
	entries, _, err := catalog.store.List(ctx, indexReaderPrefix)
	isRead := map[uint32]bool{}
	for _, entry := range entries {
		var readers indexReaders
		if json.Unmarshal(entry.Value, &readers) != nil || readers.ExpiryTimestamp <= currentTimestamp {
			if _, _, err := catalog.commitOperations(ctx, []metakv.Condition{metakv.RequireModifiedAt(entry.Key, entry.ModRevision)}, metakv.Delete(entry.Key)); err != nil {
				return nil, err
			}
			continue
		}
		for _, keyspaceID := range readers.KeyspaceIDs {
			isRead[keyspaceID] = true
		}
	}
	return isRead, cmp.Or(err, catalog.addBackdatedReaders(ctx, isRead))
}

// addIndexRemoval drops the keyspace of an index of table, or keeps it for its readers.
func (catalog *Catalog) addIndexRemoval(ctx context.Context, pending *change, table *pb.Table, index *pb.Index, currentTimestamp uint64) error {
	isKept, err := catalog.keepForReaders(ctx, pending, table, index, currentTimestamp)
	if isKept {
		pending.operations = append(pending.operations, metakv.PutTombstone(index.KeyspaceId))
	} else {
		pending.operations = append(pending.operations, metakv.DropKeyspace(index.KeyspaceId)...)
	}
	return err
}

// addRetirement leaves a keyspace that a switch removes to the garbage collector, which first resolves the last transactions
// that wrote it. position is that in listKeyspaceIDs.
func (catalog *Catalog) addRetirement(ctx context.Context, pending *change, table *pb.Table, position int, timestamp uint64) (err error) {
	keyspaceID := listKeyspaceIDs(table)[position]
	if pending.operations = append(pending.operations, gc.RetireKeyspace(keyspaceID, timestamp)); position == 0 {
		pending.operations = append(pending.operations, metakv.PutRewriteTombstone(keyspaceID, table.TableId), metakv.DeletePrefix(MakeSequencePrefix(keyspaceID)))
	} else {
		pending.operations = append(pending.operations, metakv.PutTombstone(keyspaceID))
		_, err = catalog.keepForReaders(ctx, pending, table, table.Indexes[position-1], timestamp)
	}
	return err
}

// keepForReaders adds the record of a removed index that has readers.
func (catalog *Catalog) keepForReaders(ctx context.Context, pending *change, table *pb.Table, index *pb.Index, currentTimestamp uint64) (isKept bool, err error) {
	isRead, err := catalog.listReadKeyspaces(ctx, currentTimestamp)
	if isKept = isRead[index.KeyspaceId] && table.FindUnverifiedIndex(index) == nil && !faults.IsDisabled(faults.DroppedIndexRetention); isKept {
		pending.operations = append(pending.operations, metakv.Put(makeDroppedIndexKey(index.KeyspaceId), metakv.EncodeNumber(index.VerifiedTimestamp)))
	}
	return isKept, err
}

// deleteDroppedIndex leaves a retired keyspace to the garbage collector.
func (catalog *Catalog) deleteDroppedIndex(ctx context.Context, keyspaceID uint32) error {
	retirement, err := catalog.store.Get(ctx, gc.RetireKeyspace(keyspaceID, 0).Key)
	if err != nil {
		return err
	}
	operations := []metakv.Operation{metakv.Delete(makeDroppedIndexKey(keyspaceID))}
	if !retirement.Exists() {
		operations = append(operations, metakv.DropKeyspace(keyspaceID)...)
	}
	_, _, err = catalog.commitOperations(ctx, nil, operations...)
	return err
}

// isKeptForReaders reports whether index was dropped without a mark or a verification since its version, and still has its keyspace.
func (catalog *Catalog) isKeptForReaders(ctx context.Context, index *pb.Index) (bool, error) {
	entry, err := catalog.store.Get(ctx, makeDroppedIndexKey(index.KeyspaceId))
	if err != nil || !entry.Exists() {
		return false, err
	}
	verifiedTimestamp, err := metakv.DecodeNumber(entry)
	return verifiedTimestamp == index.VerifiedTimestamp, err
}

// deleteDroppedIndexes drops the kept keyspaces whose readers have ended, or all of them if ignoresReaders.
func (catalog *Catalog) deleteDroppedIndexes(ctx context.Context, ignoresReaders bool) error {
	entries, _, err := catalog.store.List(ctx, droppedIndexPrefix)
	if err != nil || len(entries) == 0 {
		return err
	}
	var isRead map[uint32]bool
	if !ignoresReaders {
		currentTimestamp, err := catalog.cluster.GetTimestamp(ctx)
		if err != nil {
			return err
		}
		if isRead, err = catalog.listReadKeyspaces(ctx, currentTimestamp); err != nil {
			return err
		}
	}
	for _, entry := range entries {
		keyspaceID, err := strconv.ParseUint(strings.TrimPrefix(entry.Key, droppedIndexPrefix), 10, 32)
		if err == nil && !isRead[uint32(keyspaceID)] {
			err = catalog.deleteDroppedIndex(ctx, uint32(keyspaceID))
		}
		if err != nil {
			return fmt.Errorf("delete the keyspace of %s: %w", entry.Key, err)
		}
	}
	return nil
}
