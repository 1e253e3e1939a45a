package simulation

// A statement reads a row with its lock, loses the lock, and may then write the row and read another one.

import (
	"bytes"
	"context"
	"time"

	"rangefill/internal/cluster/txn"
)

const maxCurrentRowGap = 60 * time.Millisecond

// runCurrentRowStatements never commits. The history checks that each statement has read one snapshot, and has missed no acknowledged commit.
func (gateway *gateway) runCurrentRowStatements(ctx context.Context) {
	attempt := &transaction{gateway: gateway}
	var err error
	if attempt.Transaction, err = gateway.transactions.BeginInteractive(ctx, func(uint64) error { return nil }); err != nil {
		return
	}
	defer attempt.Rollback()
	for count := 0; count < 4 && err == nil; count++ {
		err = attempt.runCurrentRowStatement(ctx)
	}
}

func (attempt *transaction) runCurrentRowStatement(ctx context.Context) error {
	world, previousTimestamp := attempt.gateway.world, attempt.GetStartTimestamp()
	_ = attempt.gateway.sleep(ctx, world.drawDuration(0, maxCurrentRowGap))
	rowIDs, statement := world.drawRowIDs(2), world.history.beginTransaction()
	rowKeys, savepoint := world.makeRowKeys(rowIDs[:1]), attempt.CreateSavepoint()
	statement.hasSnapshot = true
	attempt.BeginStatement()
	if err := attempt.LockRows(ctx, rowKeys, txn.LockOptions{}, nil); err != nil {
		return err
	}
	tuple, _, err := attempt.Get(ctx, rowKeys[0])
	if err != nil {
		return err
	}
	statement.recordRead(getVersion(rowIDs[0], world.decodeRow(rowIDs[0], tuple)))
	readTimestamp, hasWrite := attempt.GetStartTimestamp(), world.drawChance(0.2)
	if attempt.UnlockUnusedRows(rowKeys); readTimestamp == previousTimestamp {
		world.statistics.CurrentRowCount++
	}
	if hasWrite {
		requireNoError(attempt.LockReadRow(rowKeys[0]))
		defer attempt.RollbackTo(savepoint)
	}
	if _ = attempt.gateway.sleep(ctx, world.drawDuration(0, maxCurrentRowGap)); world.drawChance(0.5) {
		if _, err := attempt.readRow(ctx, attempt.View, statement, rowIDs[1]); err != nil {
			return err
		}
	}
	if hasWrite && attempt.GetStartTimestamp() != readTimestamp {
		world.reportViolation("a statement has written at timestamp=%d, and then read at timestamp=%d", readTimestamp, attempt.GetStartTimestamp())
	}
	// A validation repeats the statement's reads at its last timestamp.
	pairs, err := attempt.gateway.kv.Get(ctx, attempt.GetStartTimestamp(), rowKeys)
	if err == nil && (len(pairs) == 0 && tuple != nil || len(pairs) > 0 && !bytes.Equal(pairs[0].Value, tuple)) {
		world.reportViolation("a statement at timestamp=%d has read another version of row %d", attempt.GetStartTimestamp(), rowIDs[0])
	}
	return err
}
