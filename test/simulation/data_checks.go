package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// compareIndexesWithTable checks G1, and with it G3 and G5: at one snapshot, every public index equals the table.
func (attempt *transaction) compareIndexesWithTable(ctx context.Context) error {
	world := attempt.gateway.world
	rows := make([]row, world.getRowIDCount())
	err := attempt.visitSpan(ctx, keys.MakeKeyspaceSpan(world.table.KeyspaceId), txn.ScanOptions{IsReverse: world.drawChance(0.3)}, func(key, tuple []byte) error {
		rows[getRowID(key)] = world.decodeRow(getRowID(key), tuple)
		return nil
	})
	if err != nil {
		return err
	}
	for rowID, fields := range rows {
		attempt.record.recordRead(getVersion(rowID, fields))
	}
	rows = slices.DeleteFunc(rows, func(fields row) bool { return fields == nil })
	for _, index := range attempt.getTable().Indexes {
		if index.State != pb.IndexState_INDEX_STATE_PUBLIC || !catalog.IsIndexReadable(index, attempt.GetMinTimestamp()) {
			continue
		}
		var entries [][]byte
		err := attempt.visitSpan(ctx, keys.MakeKeyspaceSpan(index.KeyspaceId), txn.ScanOptions{IsKeysOnly: true}, func(entry, _ []byte) error {
			entries = append(entries, entry)
			return nil
		})
		if err != nil {
			return err
		}
		if err := world.compareEntries(index, rows, entries); err != nil {
			world.reportViolation("G1: in transaction %d, index %s %v", attempt.record.id, index.Name, err)
		}
	}
	return nil
}

func (world *world) compareEntries(index *pb.Index, rows []row, actual [][]byte) error {
	world.statistics.ComparisonCount++
	var expected [][]byte
	codes := map[string]bool{}
	for _, fields := range rows {
		if code := string(fields[codeColumn]); index.IsUnique && code != "" {
			if codes[code] {
				return fmt.Errorf("is unique, but has the code %x twice", code)
			}
			codes[code] = true
		}
		expected = append(expected, world.makeEntry(index, fields))
	}
	slices.SortFunc(expected, bytes.Compare)
	for position := range max(len(expected), len(actual)) {
		switch {
		case position == len(expected) || (position < len(actual) && bytes.Compare(actual[position], expected[position]) < 0):
			return fmt.Errorf("has the extra entry %x", actual[position])
		case position == len(actual) || !bytes.Equal(actual[position], expected[position]):
			return fmt.Errorf("lacks the entry %x", expected[position])
		}
	}
	return nil
}

// retryUntilSuccess records the last failure as the phase, which a run that makes no progress reports.
func (world *world) retryUntilSuccess(ctx context.Context, phase string, attempt func(context.Context) error) error {
	const attemptTimeout = 10 * time.Second
	for world.phase = phase; ctx.Err() == nil; _ = world.client.sleep(ctx, 2*pollInterval) {
		attemptContext, cancel := world.client.WithTimeout(ctx, attemptTimeout)
		err := attempt(attemptContext)
		if cancel(); err == nil {
			return nil
		}
		world.phase = fmt.Sprintf("%s: %v", phase, err)
	}
	return ctx.Err()
}

// checkFinalState runs once the faults and the jobs have ended.
func (world *world) checkFinalState(ctx context.Context, checker *gateway) error {
	world.phase = "read the table's schema"
	table, err := world.tables.GetTable(ctx, databaseName, tableName)
	if err != nil && !world.isTableDropped {
		return err
	}
	for _, prefix := range []string{gc.RetiredKeyspacePrefix, "dropped-indexes/"} {
		if err := world.retryUntilSuccess(ctx, "delete the dropped keyspaces", func(ctx context.Context) error { return world.checkNoKey(ctx, prefix) }); err != nil {
			return err
		}
	}
	if world.checkCatalog(table.Table); world.isTableDropped {
		return nil
	}
	keyspaceIDs := []uint32{table.KeyspaceId}
	for _, index := range table.Indexes {
		keyspaceIDs = append(keyspaceIDs, index.KeyspaceId)
	}
	for _, keyspaceID := range keyspaceIDs {
		err = errors.Join(err, world.retryUntilSuccess(ctx, "use every replica", func(ctx context.Context) error { return world.checkRanges(ctx, checker, keyspaceID) }))
	}
	world.countCompactedReplicas()
	return errors.Join(err, world.retryUntilSuccess(ctx, "read the table and its indexes", func(ctx context.Context) error {
		return checker.runExplicit(ctx, func(attempt *transaction) error {
			if attempt.getTable().Version != table.Version {
				return fmt.Errorf("leased version=%d (expected %d)", attempt.getTable().Version, table.Version)
			}
			// compareIndexesWithTable would skip such an index.
			for _, index := range table.Indexes {
				if !catalog.IsIndexReadable(index, attempt.GetMinTimestamp()) {
					return fmt.Errorf("index %s is not readable at timestamp=%d", index.Name, attempt.GetMinTimestamp())
				}
			}
			return attempt.compareIndexesWithTable(ctx)
		})
	}))
}

func (world *world) checkNoKey(ctx context.Context, prefix string) error {
	entries, _, err := world.metadata.List(ctx, prefix)
	if len(entries) > 0 {
		return fmt.Errorf("key %q remains", entries[0].Key)
	}
	return err
}

// checkCatalog checks that exactly the indexes that clients were told about exist, and nothing else.
func (world *world) checkCatalog(table *pb.Table) {
	var names, keyspaceKeys []string
	if table != nil {
		keyspaceKeys = append(keyspaceKeys, metakv.MakeKeyspaceKey(world.table.KeyspaceId))
	}
	for _, index := range table.GetIndexes() {
		if index.State != pb.IndexState_INDEX_STATE_PUBLIC {
			world.reportViolation("G5: index %s remains in state %s", index.Name, index.State)
		}
		names, keyspaceKeys = append(names, index.Name), append(keyspaceKeys, metakv.MakeKeyspaceKey(index.KeyspaceId))
	}
	slices.Sort(names)
	if slices.Sort(world.publicIndexNames); table != nil && !slices.Equal(names, world.publicIndexNames) {
		world.reportViolation("G5: the table has the indexes %v, but clients were told %v", names, world.publicIndexNames)
	}
	for _, prefix := range []string{"backfill/status/", "backfill/data/", metakv.RunOwnerPrefix, metakv.KeyspacePrefix} {
		entries, _, _ := world.metadata.List(context.Background(), prefix)
		for _, entry := range entries {
			// A keyspace under a lease is dropped with it.
			if entry.Lease == 0 && !slices.Contains(keyspaceKeys, entry.Key) {
				world.reportViolation("G5: key %q remains after all jobs have ended", entry.Key)
			}
		}
	}
}
