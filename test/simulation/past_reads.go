package simulation

import (
	"context"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

const maxPastReadInterval = 500 * time.Millisecond

// runPastReads must be the only reader of its gateway, whose list of the forced commits other scans would refresh.
func (gateway *gateway) runPastReads(ctx context.Context) {
	for world := gateway.world; gateway.sleep(ctx, world.drawDuration(0, maxPastReadInterval)) == nil && world.areFaultsActive; {
		gateway.comparePastReads(ctx)
	}
}

// comparePastReads reads the indexes and the table at one timestamp, each as a later statement with AS OF would.
func (gateway *gateway) comparePastReads(ctx context.Context) {
	world := gateway.world
	table, err := world.tables.GetTable(ctx, databaseName, tableName)
	if err != nil || len(table.Indexes) == 0 {
		return
	}
	timestamp, err := gateway.transactions.GetTimestamp(ctx)
	index := drawElement(world.scheduler, table.Indexes)
	if err != nil || index.State != pb.IndexState_INDEX_STATE_PUBLIC || !catalog.IsIndexReadable(index, timestamp) {
		return
	}
	var entries [][]byte
	var rows []row
	steps := []func() error{
		func() error {
			return gateway.scanPast(ctx, timestamp, index.KeyspaceId, func(entry, _ []byte) { entries = append(entries, entry) })
		},
		func() error {
			return gateway.scanPast(ctx, timestamp, table.KeyspaceId, func(key, tuple []byte) { rows = append(rows, world.decodeRow(getRowID(key), tuple)) })
		},
	}
	first := 0
	if world.drawChance(0.2) {
		first = 1
	}
	if steps[first]() != nil || steps[1-first]() != nil {
		return
	}
	world.statistics.PastComparisonCount++
	if mismatch := world.compareEntries(index, rows, entries); mismatch != nil {
		world.reportViolation("G1: at past timestamp=%d, index %s %v", timestamp, index.Name, mismatch)
	}
}

// scanPast retries a conflict once, as a gateway would.
func (gateway *gateway) scanPast(ctx context.Context, timestamp uint64, keyspaceID uint32, visit func(key, value []byte)) (err error) {
	var pairs [][2][]byte
	tryScan := func() error {
		issuedTimestamp, err := gateway.transactions.GetTimestamp(ctx)
		if err != nil {
			return err
		}
		view, release := gateway.transactions.OpenPastSnapshot(timestamp, issuedTimestamp)
		defer release()
		if tableKeyspaceID := gateway.world.table.KeyspaceId; keyspaceID != tableKeyspaceID {
			if view, err = view.PrepareIndexReads(ctx, tableKeyspaceID); err != nil {
				return err
			}
		}
		pairs = nil
		return visitPairs(ctx, view.Scan(keys.MakeKeyspaceSpan(keyspaceID), txn.ScanOptions{}), func(key, value []byte) error {
			pairs = append(pairs, [2][]byte{key, value})
			return nil
		})
	}
	if err = tryScan(); txn.IsRetryable(err) {
		err = tryScan()
	}
	for _, pair := range pairs {
		visit(pair[0], pair[1])
	}
	return err
}
