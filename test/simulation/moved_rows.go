package simulation

// Clients increment the rows of a second table, which they read by primary key and write by name, while others move those rows between keys.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/platform/concurrency"
)

const (
	movedTableName                    = "items"
	movedRowCount, movingSessionCount = 3, 4
	maxMovingStatementGap, moveChance = 100 * time.Millisecond, 0.4
)

// item is a version of a row. Its name identifies the row, and each change adds 1 to its value.
type item struct{ name, value int }

type movedTable struct {
	*gateway
	codec    *rowcodec.Table
	lastName int
	// isCommitted has the acknowledged versions.
	isCommitted map[item]bool
}

func (gateway *gateway) runMovedRows(ctx context.Context) {
	world, definition := gateway.world, makeRelatedTable(movedTableName)
	definition.Indexes = nil
	created, err := world.tables.CreateTable(ctx, definition)
	if err == nil {
		table, sessions := &movedTable{gateway: gateway, codec: mustSucceed(rowcodec.NewTable(created.Table)), isCommitted: map[item]bool{}}, concurrency.NewWaitGroup(gateway)
		for range movingSessionCount {
			sessions.Go(func() { table.runSession(ctx) })
		}
		sessions.Wait()
		err = world.tables.DropTable(ctx, databaseName, movedTableName)
	}
	if err != nil && ctx.Err() == nil {
		world.reportViolation("moved rows: %v", err)
	}
}

func (table *movedTable) runSession(ctx context.Context) {
	for world := table.world; table.sleep(ctx, world.drawDuration(0, maxMovingStatementGap)) == nil && world.areFaultsActive; {
		if isMove := world.drawChance(moveChance); isMove && world.config.SwapsRows {
			_ = table.swapRows(ctx)
		} else if isMove {
			table.moveRow(ctx)
		} else if err := table.incrementRow(ctx); err == nil {
			world.statistics.IncrementCount++
		}
	}
}

func (table *movedTable) drawRowKey() []byte {
	return append(keys.AppendPrefix(nil, table.codec.Descriptor.KeyspaceId), encodeInteger(table.world.random.IntN(movedRowCount))...)
}

func (table *movedTable) encodeItem(rowKey []byte, stored item) []byte {
	return mustSucceed(table.codec.MakeTuple(row{encodeInteger(getRowID(rowKey)), encodeInteger(stored.name), encodeInteger(stored.value)}))
}

func (table *movedTable) decodeItem(tuple []byte) item {
	fields := row(mustSucceed(table.codec.SplitTuple(nil, nil, tuple)))
	return item{name: fields.getInteger(rewrittenCode), value: fields.getInteger(rewrittenValue)}
}

func (table *movedTable) recordCommit(stored item) {
	if table.isCommitted[stored] {
		table.world.reportViolation("T4: two commits have given the row with name=%d value=%d", stored.name, stored.value)
	}
	table.isCommitted[stored] = true
}

// replaceRow commits stored under a random key, and returns the tuple that it has replaced, which may be nil.
func (table *movedTable) replaceRow(ctx context.Context, stored item) (replaced []byte, err error) {
	transaction, err := table.transactions.Begin(ctx)
	if err != nil {
		return nil, err
	}
	defer transaction.Rollback()
	rowKey := table.drawRowKey()
	if replaced, _, err = transaction.Get(ctx, rowKey); err != nil {
		return nil, err
	}
	if !table.world.config.MovesRowsInPlace {
		requireNoError(transaction.Delete(rowKey))
	}
	requireNoError(transaction.Put(rowKey, table.encodeItem(rowKey, stored)))
	if err = transaction.Commit(ctx, nil); err == nil {
		table.recordCommit(stored)
	}
	return replaced, err
}

// moveRow gives a row's key to a new one, and then stores the row again. No key is ever absent, and no commit writes both.
func (table *movedTable) moveRow(ctx context.Context) {
	table.lastName++
	if replaced, err := table.replaceRow(ctx, item{name: table.lastName}); err == nil && replaced != nil {
		moved := table.decodeItem(replaced)
		_, _ = table.replaceRow(ctx, item{moved.name, moved.value + 1})
	}
}

// swapRows exchanges the keys of two rows and increments both. It inserts a row if one of its keys is absent.
func (table *movedTable) swapRows(ctx context.Context) error {
	transaction, err := table.transactions.Begin(ctx)
	if err != nil {
		return err
	}
	defer transaction.Rollback()
	rowKeys := [][]byte{table.drawRowKey(), table.drawRowKey()}
	tuples, err := transaction.BatchGet(ctx, rowKeys)
	if err != nil || slices.Equal(rowKeys[0], rowKeys[1]) {
		return err
	}
	if index := slices.IndexFunc(tuples, func(tuple []byte) bool { return tuple == nil }); index >= 0 {
		table.lastName++
		requireNoError(transaction.PutNewRow(rowKeys[index], table.encodeItem(rowKeys[index], item{name: table.lastName})))
		return transaction.Commit(ctx, nil)
	}
	var moved [2]item
	for index, rowKey := range rowKeys {
		moved[index] = table.decodeItem(tuples[1-index])
		moved[index].value++
		requireNoError(transaction.Put(rowKey, table.encodeItem(rowKey, moved[index])))
	}
	if err = transaction.Commit(ctx, nil); err == nil {
		table.recordCommit(moved[0])
		table.recordCommit(moved[1])
	}
	return err
}

var errRowAbsent = errors.New("the row does not exist")

// rewriteMovedRow writes the unchanged latest version of the row with name, unless that has the key readKey. With LocksBeforePlainRead, it rereads that,
// and with MovesBeforePlainRead it moves it again.
func (table *movedTable) rewriteMovedRow(ctx context.Context, transaction *txn.Transaction, readKey []byte, name int) error {
	_ = table.sleep(ctx, table.world.drawDuration(0, maxMovingStatementGap))
	transaction.BeginStatement()
	return visitPairs(ctx, transaction.Scan(keys.MakeKeyspaceSpan(table.codec.Descriptor.KeyspaceId), txn.ScanOptions{}), func(rowKey, tuple []byte) error {
		if table.decodeItem(tuple).name != name || slices.Equal(rowKey, readKey) {
			return nil
		}
		if table.world.config.LocksBeforePlainRead {
			// A reread counts only after a plain read. This one is of an absent key.
			transaction.RecordSnapshotRow(keys.MakeSuccessor(readKey))
			transaction.GetSnapshotRows().RecordLockedRow(rowKey, true)
			return transaction.LockReadRow(rowKey)
		}
		if table.world.config.MovesBeforePlainRead {
			return table.swapOwnRow(ctx, transaction, readKey, rowKey, tuple)
		}
		transaction.GetSnapshotRows().RecordOverwrite(rowKey)
		return transaction.Put(rowKey, tuple)
	})
}

// swapOwnRow exchanges the row with rowKey and tuple with a random other one, and changes neither.
// It spares readKey, whose plain read would otherwise show the transaction's own row.
func (table *movedTable) swapOwnRow(ctx context.Context, transaction *txn.Transaction, readKey, rowKey, tuple []byte) error {
	otherKey := table.drawRowKey()
	otherTuple, isFound, err := transaction.Get(ctx, otherKey)
	if !isFound || slices.Equal(otherKey, rowKey) || slices.Equal(otherKey, readKey) {
		return err
	}
	transaction.GetSnapshotRows().RecordRemoval(rowKey)
	transaction.GetSnapshotRows().RecordRemoval(otherKey)
	return cmp.Or(transaction.Put(otherKey, table.encodeItem(otherKey, table.decodeItem(tuple))), transaction.Put(rowKey, table.encodeItem(rowKey, table.decodeItem(otherTuple))))
}

func (table *movedTable) incrementRow(ctx context.Context) error {
	transaction, err := table.transactions.BeginInteractive(ctx, func(uint64) error { return nil })
	if err != nil {
		return err
	}
	defer transaction.Rollback()
	keyspaceID, readKey := table.codec.Descriptor.KeyspaceId, table.drawRowKey()
	shown, isFound, err := transaction.GetSnapshot().Get(ctx, readKey)
	if !isFound {
		return cmp.Or(err, errRowAbsent)
	}
	next := table.decodeItem(shown)
	next.value++
	if config := table.world.config; config.WritesBeforePlainRead || config.LocksBeforePlainRead || config.MovesBeforePlainRead {
		if err := table.rewriteMovedRow(ctx, transaction, readKey, next.name); err != nil {
			return err
		}
		transaction.BeginStatement()
	}
	transaction.RecordSnapshotRow(readKey)
	_ = table.sleep(ctx, table.world.drawDuration(0, maxMovingStatementGap))

	transaction.BeginStatement()
	hasName := func(tuple []byte) bool { return table.decodeItem(tuple).name == next.name }
	err = visitPairs(ctx, transaction.Scan(keys.MakeKeyspaceSpan(keyspaceID), txn.ScanOptions{}), func(rowKey, tuple []byte) error {
		if !hasName(tuple) {
			return nil
		}
		if !slices.Equal(rowKey, readKey) {
			table.world.statistics.MovedWriteCount++
		}
		transaction.GetSnapshotRows().RecordOverwrite(rowKey)
		return transaction.Put(rowKey, table.encodeItem(rowKey, next))
	})
	if err != nil || !transaction.HasWrites() {
		return cmp.Or(err, errRowAbsent)
	}
	if err = transaction.Commit(ctx, nil); err == nil {
		table.recordCommit(next)
	}
	return err
}
