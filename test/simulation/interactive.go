package simulation

// An interactive transaction appears in the history several times. Its snapshot and each of its statements are
// readers of their own. If it commits writes, all its statements together must also have read one snapshot.

import (
	"cmp"
	"context"
	"errors"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/cluster/txn/isolation"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

const (
	maxStatementGap = 300 * time.Millisecond
	gapRowCount     = 12
)

func (gateway *gateway) runInteractive(ctx context.Context) {
	world := gateway.world
	attempt := &transaction{gateway: gateway, record: world.history.beginTransaction()}
	var err error
	if attempt.Transaction, err = gateway.transactions.BeginInteractive(ctx, attempt.checkLease); err != nil {
		return
	}
	if world.drawChance(0.3) {
		attempt.insertIntoGap(ctx)
	} else if attempt.runAndCommit(ctx, func(*transaction) error { return attempt.runStatements(ctx) }) == nil && len(attempt.record.writes) > 1 {
		world.statistics.InteractiveCommitCount++
	}
}

// beginStatement returns the record of the statement's reads.
func (attempt *transaction) beginStatement(ctx context.Context) *transactionRecord {
	world := attempt.gateway.world
	_ = attempt.gateway.sleep(ctx, world.drawDuration(0, maxStatementGap))
	record := world.history.beginTransaction()
	record.hasSnapshot = true
	attempt.BeginStatement()
	return record
}

// runStatements uses each row once.
func (attempt *transaction) runStatements(ctx context.Context) (err error) {
	world := attempt.gateway.world
	var snapshot *transactionRecord
	for _, rowID := range world.drawRowIDs(2 + world.random.IntN(5)) {
		statement := attempt.beginStatement(ctx)
		if world.drawChance(0.3) {
			if snapshot == nil {
				snapshot = statement
			}
			err = attempt.readSnapshotRow(ctx, snapshot, rowID)
		} else {
			err = attempt.updateLatestRow(ctx, statement, rowID)
		}
		if err != nil {
			return err
		}
	}
	if !attempt.HasWrites() {
		attempt.record.reads = nil
		return nil
	}
	attempt.beginStatement(ctx)
	view := []txn.View{attempt.View, attempt.GetSnapshot()}[world.random.IntN(2)]
	if err := attempt.compareOwnIndexes(ctx, view); err != nil || view != attempt.View {
		return err
	}
	return attempt.checkOwnRows(ctx)
}

func (attempt *transaction) readRow(ctx context.Context, view txn.View, reader *transactionRecord, rowID int) (row, error) {
	world := attempt.gateway.world
	tuple, _, err := view.Get(ctx, world.makeRowKey(rowID))
	if err != nil {
		return nil, err
	}
	fields := world.decodeRow(rowID, tuple)
	reader.recordRead(getVersion(rowID, fields))
	return fields, nil
}

// readSnapshotRow is a plain read, from which the client sometimes computes an update.
func (attempt *transaction) readSnapshotRow(ctx context.Context, snapshot *transactionRecord, rowID int) error {
	world := attempt.gateway.world
	shown, err := attempt.readRow(ctx, attempt.GetSnapshot(), snapshot, rowID)
	if err != nil || shown == nil {
		return err
	}
	if attempt.RecordSnapshotRow(world.makeRowKey(rowID)); world.drawChance(0.5) {
		return nil
	}
	latest, err := attempt.readRow(ctx, attempt.View, attempt.beginStatement(ctx), rowID)
	if err != nil || latest == nil {
		return err
	}
	attempt.record.recordRead(getVersion(rowID, shown))
	return attempt.writeRow(ctx, rowID, latest, world.drawRow(rowID, latest, attempt.record), true)
}

// updateLatestRow is a write that reads one row, which may not match.
func (attempt *transaction) updateLatestRow(ctx context.Context, statement *transactionRecord, rowID int) error {
	world, reads := attempt.gateway.world, new(isolation.ReadRecord)
	if world.drawChance(0.5) {
		if err := attempt.LockRows(ctx, [][]byte{world.makeRowKey(rowID)}, txn.LockOptions{}, attempt.checkLease); err != nil {
			return err
		}
	}
	attempt.AddReadRecord(reads)
	reads.AddRowKeys(world.makeRowKey(rowID))
	previous, err := attempt.readRow(ctx, attempt.View, statement, rowID)
	if err != nil {
		return err
	}
	switch attempt.record.recordRead(getVersion(rowID, previous)); {
	case world.drawChance(0.3) || previous == nil && !world.mayInsertRow(rowID):
		return nil
	case previous != nil && world.mayDeleteRow(rowID) && world.drawChance(0.5):
		return attempt.writeRow(ctx, rowID, previous, nil, true)
	default:
		return attempt.writeRow(ctx, rowID, previous, world.drawRow(rowID, previous, attempt.record), true)
	}
}

// compareOwnIndexes checks G1 for a view that includes the transaction's writes. As in MySQL, it may repeat a unique value.
func (attempt *transaction) compareOwnIndexes(ctx context.Context, view txn.View) error {
	world := attempt.gateway.world
	var rows []row
	err := visitPairs(ctx, view.Scan(keys.MakeKeyspaceSpan(world.table.KeyspaceId), txn.ScanOptions{}), func(key, tuple []byte) error {
		rows = append(rows, world.decodeRow(getRowID(key), tuple))
		return nil
	})
	for _, index := range attempt.getTable().Indexes {
		if err != nil || index.State != pb.IndexState_INDEX_STATE_PUBLIC || !catalog.IsIndexReadable(index, attempt.GetMinTimestamp()) {
			continue
		}
		options := txn.ScanOptions{IsKeysOnly: true, Index: &buffer.Index{
			TableKeyspaceID: world.table.KeyspaceId, AppendRowKey: world.getEncoder(index).AppendRowKey,
			MakeEntry: func(rowKey, tuple []byte) ([]byte, error) {
				return world.makeEntry(index, world.decodeRow(getRowID(rowKey), tuple)), nil
			},
		}}
		var entries [][]byte
		err = visitPairs(ctx, view.Scan(keys.MakeKeyspaceSpan(index.KeyspaceId), options), func(entry, _ []byte) error {
			entries = append(entries, entry)
			return nil
		})
		nonUnique := index.CloneVT()
		nonUnique.IsUnique = false
		if mismatch := world.compareEntries(nonUnique, rows, entries); err == nil && mismatch != nil {
			world.reportViolation("G1: with the writes of transaction %d, index %s %v", attempt.record.id, index.Name, mismatch)
		}
	}
	return err
}

var errGapIsFull = errors.New("the span has no absent row")

// insertIntoGap scans a span and inserts into it. At the commit timestamp, the span must have no other new row.
func (attempt *transaction) insertIntoGap(ctx context.Context) {
	world := attempt.gateway.world
	firstID := world.random.IntN(world.getRowIDCount())
	endID := min(firstID+gapRowCount, world.getRowIDCount())
	spans, isExpected := world.listRowSpans(firstID, endID), map[int]bool{}
	err := attempt.runAndCommit(ctx, func(*transaction) error {
		reads := &isolation.ReadRecord{Gaps: isolation.GapsOfOwnInserts}
		attempt.AddReadRecord(reads)
		var err error
		var previous *isolation.SpanRead
		for _, span := range spans {
			read := reads.AddSpan(span, false, false)
			if read.AdvanceTo(nil); previous != nil {
				read.JoinGap(previous)
			}
			previous, err = read, cmp.Or(err, attempt.visitSpan(ctx, span, txn.ScanOptions{}, func(key, _ []byte) error {
				isExpected[getRowID(key)] = true
				return nil
			}))
		}
		if err == nil {
			err = attempt.gateway.sleep(ctx, world.drawDuration(0, maxStatementGap))
		}
		for _, offset := range world.random.Perm(endID - firstID) {
			if rowID := firstID + offset; err == nil && !isExpected[rowID] && world.mayInsertRow(rowID) {
				isExpected[rowID] = true
				return attempt.writeRow(ctx, rowID, nil, world.drawRow(rowID, nil, attempt.record), true)
			}
		}
		return errors.Join(err, errGapIsFull)
	})
	for err == nil && len(spans) > 0 {
		var page []*pb.KeyValue
		page, spans[0], err = attempt.gateway.kv.ScanPage(ctx, &pb.ScanRequest{Timestamp: attempt.commitTimestamp, Span: spans[0], IsKeysOnly: true})
		if spans[0].IsEmpty() {
			spans = spans[1:]
		}
		world.statistics.GapCheckCount++
		for _, pair := range page {
			if !isExpected[getRowID(pair.Key)] {
				world.reportViolation("transaction %d has inserted into a gap after row %d was added to it", attempt.record.id, getRowID(pair.Key))
			}
		}
	}
}

// listRowSpans returns one span for each shard that may have a row in [firstID, endID).
func (world *world) listRowSpans(firstID, endID int) []*pb.Span {
	keyspace := world.codec.Keyspace
	makeBound := func(rowID int) []byte {
		return append(keyspace.AppendPrefix(nil), keyspace.TrimPrefix(world.makeRowKey(rowID))...)
	}
	return keyspace.AppendShardSpans(nil, &pb.Span{StartKey: makeBound(firstID), EndKey: makeBound(endID)})
}
