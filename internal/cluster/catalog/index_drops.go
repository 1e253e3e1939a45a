package catalog

// A transaction that is backdated to before DROP INDEX must test the prefix markers of that index's readers (journal/serial-order.md).
// Each drop therefore leaves the index's definition and keyspace until the older transactions have ended. If either is missing, they fail.

import (
	"context"
	"fmt"
	"slices"

	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

// indexDropPrefix holds a pb.Table for each value of a table's IndexDropTimestamp, which is its ActivationTimestamp.
// It has the indexes that were being dropped then, and the previous IndexDropTimestamp.
const indexDropPrefix = "index-drops/"

func makeIndexDropKey(tableID, dropTimestamp uint64) string {
	return fmt.Sprintf("%s%d/%d", indexDropPrefix, tableID, dropTimestamp)
}

// addIndexDrop follows setReadTimestamps.
func addIndexDrop(pending *change, current, next *pb.Table) error {
	if current == nil || next.IndexDropTimestamp == current.IndexDropTimestamp || next.KeyspaceId != current.KeyspaceId {
		return nil
	}
	drop := &pb.Table{ActivationTimestamp: next.IndexDropTimestamp, IndexDropTimestamp: current.IndexDropTimestamp, SwitchTimestamp: current.SwitchTimestamp}
	for _, index := range current.Indexes {
		if isBeingDropped(index, next) {
			// The transaction also writes next, so a second copy of a long comment could exceed its size limit.
			dropped := index.CloneVT()
			dropped.Comment = ""
			drop.Indexes = append(drop.Indexes, dropped)
		}
	}
	value, err := drop.MarshalVT()
	pending.operations = append(pending.operations, metakv.Put(makeIndexDropKey(next.TableId, next.IndexDropTimestamp), value))
	return err
}

func decodeIndexDrop(entry metakv.Entry) (*pb.Table, error) {
	drop := new(pb.Table)
	if err := drop.UnmarshalVT(entry.Value); err != nil {
		return nil, fmt.Errorf("decode key=%q: %w", entry.Key, err)
	}
	return drop, nil
}

// ListDroppedIndexes returns all indexes that table has lost after completeTimestamp, which is at most minTimestamp unless a record is missing.
func (catalog *Catalog) ListDroppedIndexes(ctx context.Context, table *pb.Table, minTimestamp uint64) (indexes []*pb.Index, completeTimestamp uint64, _ error) {
	for completeTimestamp = table.IndexDropTimestamp; completeTimestamp > minTimestamp; {
		entry, err := catalog.store.Get(ctx, makeIndexDropKey(table.TableId, completeTimestamp))
		if err != nil || !entry.Exists() {
			return indexes, completeTimestamp, err
		}
		drop, err := decodeIndexDrop(entry)
		// A switch changes the columns to which the definitions refer.
		if err != nil || drop.SwitchTimestamp != table.SwitchTimestamp || drop.IndexDropTimestamp >= completeTimestamp {
			return indexes, completeTimestamp, err
		}
		for _, index := range drop.Indexes {
			if !slices.ContainsFunc(indexes, index.HasSameKeyspace) {
				indexes = append(indexes, index)
			}
		}
		completeTimestamp = drop.IndexDropTimestamp
	}
	return indexes, completeTimestamp, nil
}

// addBackdatedReaders sets isRead for the indexes whose drop follows a reader hold. It deletes the records of the others.
func (catalog *Catalog) addBackdatedReaders(ctx context.Context, isRead map[uint32]bool) error {
	entries, _, err := catalog.store.List(ctx, indexDropPrefix)
	if err != nil || len(entries) == 0 {
		return err
	}
	oldestHold, err := gc.ReadOldestHold(ctx, catalog.store)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if drop, err := decodeIndexDrop(entry); err == nil && oldestHold < drop.ActivationTimestamp {
			for _, index := range drop.Indexes {
				isRead[index.KeyspaceId] = true
			}
		} else if _, _, err := catalog.commitOperations(ctx, nil, metakv.Delete(entry.Key)); err != nil {
			return err
		}
	}
	return nil
}
