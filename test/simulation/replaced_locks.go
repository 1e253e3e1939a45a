package simulation

// Two withdrawals each read the account that the other one empties, so at most one may commit. While the second validates
// its read, the first one's lock commits, and a deposit that will fail locks that account with the value that was read.

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/cluster/txn/isolation"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const replacementStepTimeout = 500 * time.Millisecond

// runLockReplacements runs rounds until the faults end.
func (gateway *gateway) runLockReplacements(ctx context.Context) {
	world, definition := gateway.world, makeRelatedTable("accounts")
	definition.Indexes = nil
	table, err := world.tables.CreateTable(ctx, definition)
	for firstID := 0; err == nil && world.areFaultsActive && gateway.sleep(ctx, 100*time.Millisecond) == nil; firstID += 3 {
		// A round that cannot start checks nothing.
		_ = gateway.replaceLockDuringValidation(ctx, mustSucceed(rowcodec.NewTable(table.Table)), firstID)
	}
	if err = cmp.Or(err, world.tables.DropTable(ctx, databaseName, "accounts")); err != nil && ctx.Err() == nil {
		world.reportViolation("accounts: %v", err)
	}
}

func (gateway *gateway) replaceLockDuringValidation(ctx context.Context, codec *rowcodec.Table, firstID int) error {
	makeRow := func(id, balance int) row { return row{encodeInteger(id), encodeInteger(0), encodeInteger(balance)} }
	makeKey := func(id int) []byte { return mustSucceed(codec.AppendRowKey(nil, makeRow(id, 0))) }
	world, firstKey, secondKey, unrelatedKey := gateway.world, makeKey(firstID), makeKey(firstID+1), makeKey(firstID+2)
	makeTuple := func(id, balance int) []byte { return mustSucceed(codec.MakeTuple(makeRow(id, balance))) }
	setup, err := gateway.transactions.Begin(ctx)
	if err != nil {
		return err
	}
	if err := cmp.Or(setup.Put(firstKey, makeTuple(firstID, 100)), setup.Put(secondKey, makeTuple(firstID+1, 100)), setup.Commit(ctx, nil)); err != nil {
		return err
	}
	first, firstErr := gateway.beginWithRecordedRead(ctx, secondKey)
	if firstErr != nil {
		return firstErr
	}
	defer first.Rollback()
	second, err := gateway.beginWithRecordedRead(ctx, firstKey)
	if err != nil {
		return err
	}
	defer second.Rollback()
	requireNoError(cmp.Or(first.Put(firstKey, makeTuple(firstID, 0)), second.Put(secondKey, makeTuple(firstID+1, 0))))

	firstHasValidated, secondHasMetLock, firstHasEnded := gateway.NewEvent(), gateway.NewEvent(), gateway.NewEvent()
	depositHasLock, secondHasEnded := gateway.NewEvent(), gateway.NewEvent()
	handOver := func(reached, awaited concurrency.Event) {
		ctx, cancel := gateway.WithTimeout(ctx, replacementStepTimeout)
		defer cancel()
		reached.Set()
		_ = awaited.Wait(ctx)
	}
	validationReadCount := 0
	world.beforeRequest = func(request *pb.KVRequest) {
		isFirstKey := func(key []byte) bool { return bytes.Equal(key, firstKey) }
		if prewrite := request.GetPrewrite(); prewrite.GetPrefixMarking() != nil && validationReadCount == 0 {
			handOver(firstHasValidated, secondHasMetLock)
		} else if get := request.GetGet(); get.GetPendingWrites() != pb.PendingWrites_PENDING_WRITES_BLOCK && slices.ContainsFunc(get.Keys, isFirstKey) {
			if validationReadCount++; validationReadCount == 2 {
				handOver(secondHasMetLock, depositHasLock)
			}
		}
	}
	defer func() { world.beforeRequest = nil }()
	others := concurrency.NewWaitGroup(gateway)
	others.Go(func() {
		firstErr = first.Commit(ctx, nil)
		firstHasEnded.Set()
		firstHasValidated.Set()
	})
	_ = firstHasValidated.Wait(ctx)
	// The deposit starts between the two commit timestamps, so it does not conflict with the first, and the second's read meets its lock.
	if deposit, err := gateway.beginWithRecordedRead(ctx, unrelatedKey); err == nil {
		others.Go(func() {
			requireNoError(deposit.Put(firstKey, makeTuple(firstID, 100)))
			_ = firstHasEnded.Wait(ctx)
			_ = deposit.Commit(ctx, func(uint64) error {
				if firstErr == nil && validationReadCount == 2 {
					world.statistics.ReplacedLockCount++
				}
				handOver(depositHasLock, secondHasEnded)
				return errStatementFailed
			})
		})
	}
	secondErr := second.Commit(ctx, nil)
	secondHasEnded.Set()
	if others.Wait(); firstErr == nil && secondErr == nil {
		world.reportViolation("write skew: the withdrawals from key=%x and key=%x have both committed", firstKey, secondKey)
	}
	return nil
}

// beginWithRecordedRead returns a transaction that commits in two phases, and validates its read of key between them.
func (gateway *gateway) beginWithRecordedRead(ctx context.Context, key []byte) (*txn.Transaction, error) {
	transaction, err := gateway.transactions.BeginInteractive(ctx, func(uint64) error { return nil })
	if err != nil {
		return nil, err
	}
	record := new(isolation.ReadRecord)
	transaction.AddReadRecord(record)
	record.AddRowKeys(key)
	if _, _, err := transaction.Get(ctx, key); err != nil {
		return nil, transaction.Abort(err)
	}
	return transaction, nil
}
