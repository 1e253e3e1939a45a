package sqltable

// The mutations of one row change. They need no statement, so the simulation runs them in its own transactions.

import (
	"bytes"
	"context"
	"fmt"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// GetMaintainedIndexes returns the indexes for which each row change needs WriteEntries.
func (schema *Schema) GetMaintainedIndexes() []*accesspath.Key { return schema.maintainedIndexes }

// WriteRow replaces the row before by after. A nil row is absent. With requiresAbsence, this call or the
// commit fails with txn.KeyExistsError if rowKey exists.
func (schema *Schema) WriteRow(transaction *txn.Transaction, rowKey []byte, before, after [][]byte, requiresAbsence bool) error {
	if after == nil {
		if before == nil {
			return nil
		}
		return transaction.Delete(rowKey)
	}
	codec := schema.Codec
	switch tuple, err := codec.MakeTuple(after); {
	case err != nil:
		return err
	case requiresAbsence:
		return transaction.Insert(rowKey, tuple)
	case before == nil:
		return transaction.PutNewRow(rowKey, tuple)
	default:
		return transaction.Update(rowKey, tuple, codec.ListStoredFields(before), codec.ListStoredFields(after))
	}
}

// WriteEntries maintains the index key, as its state requires, for the change of a row from before to after.
// If uniquePrefix is not nil, newEntry adds that value, and the caller must search for it with FindStoredRow.
func WriteEntries(ctx context.Context, transaction *txn.Transaction, key *accesspath.Key, rowKey []byte, before, after [][]byte) (newEntry, uniquePrefix []byte, _ error) {
	if before != nil && after != nil && hasEqualFields(before, after, key.Encoder.GetColumnIndexes()) {
		return nil, nil, nil
	}
	encoder := key.Encoder.WithContext(ctx)
	var oldEntry []byte
	var oldErr, newErr error
	if before != nil {
		// A row whose entry cannot be computed has none, and will roll the build back if it stays.
		oldEntry, oldErr = encoder.AppendEntry(make([]byte, 0, 32), rowKey, before)
	}
	isWritable := key.Descriptor.State != pb.IndexState_INDEX_STATE_DELETE_ONLY
	if after != nil {
		newEntry, newErr = encoder.AppendEntry(make([]byte, 0, 32), rowKey, after)
	}
	if (oldErr != nil || newErr != nil) && ctx.Err() != nil {
		return nil, nil, ctx.Err()
	}
	if newErr != nil && isWritable {
		return nil, nil, newErr
	}
	if bytes.Equal(oldEntry, newEntry) {
		return nil, nil, nil
	}
	// The tombstone is unconditional: the backfill may ingest the entry later.
	if oldEntry != nil && (!faults.IsDisabled(faults.BackfillTombstone) || isPublic(key)) {
		if err := transaction.DeleteEntry(oldEntry); err != nil {
			return nil, nil, err
		}
	}
	if newEntry == nil || !isWritable {
		return nil, nil, nil
	}
	if err := transaction.PutEntry(newEntry); err != nil || !key.Descriptor.IsUnique {
		return nil, nil, err
	}
	uniquePrefix, hasNull := key.Encoder.GetUniquePrefix(newEntry)
	// An entry that keeps its unique value still moves, which could hide a duplicate from validation.
	if hasNull || isPublic(key) && bytes.HasPrefix(oldEntry, uniquePrefix) {
		return nil, nil, nil
	}
	if faults.IsDisabled(faults.UniqueGuard) {
		return newEntry, uniquePrefix, nil
	}
	// The guard makes two transactions that add one value conflict; neither sees the other's entry.
	return newEntry, uniquePrefix, transaction.LockEntry(uniquePrefix)
}

// FindStoredRow returns a row of the transaction that has a unique value and is not excluded, or nil.
func (schema *Schema) FindStoredRow(ctx context.Context, transaction *txn.Transaction, key *accesspath.Key, prefix []byte, isExcluded func(rowKey []byte) bool) ([][]byte, error) {
	span := &pb.Span{StartKey: prefix, EndKey: keys.MakeSpanEnd(prefix)}
	minTimestamp := catalog.GetMinSearchTimestamp(schema.Descriptor, key.Descriptor)
	entries := transaction.Scan(span, txn.ScanOptions{IsKeysOnly: true, MinTimestamp: minTimestamp})
	for {
		entry, _, err := entries.Next(ctx)
		if err != nil || entry == nil {
			return nil, err
		}
		rowKey, err := key.Encoder.AppendRowKey(nil, entry)
		if err != nil {
			return nil, fmt.Errorf("index %s: %w", key.Descriptor.Name, err)
		}
		if isExcluded(rowKey) {
			continue
		}
		// Until the index is public, its base may hold entries that a scan read at a later
		// timestamp or that an expired worker wrote. Only the row is authoritative.
		fields, err := schema.readRow(ctx, transaction, rowKey)
		var storedPrefix []byte
		if err == nil && fields != nil {
			storedPrefix, err = getUniquePrefix(ctx, key, rowKey, fields)
		}
		if err != nil || bytes.Equal(storedPrefix, prefix) {
			return fields, err
		}
		if entries.IsAheadOfView() && !faults.IsDisabled(faults.NewerEntryConflict) {
			return nil, &txn.ConflictError{Reason: "another transaction has stored a value of key " + key.Descriptor.Name + " that this one writes"}
		}
	}
}

// readRow returns the fields of a row in the transaction, or nil.
func (schema *Schema) readRow(ctx context.Context, transaction *txn.Transaction, rowKey []byte) ([][]byte, error) {
	tuple, isFound, err := transaction.Get(ctx, rowKey)
	if err != nil || !isFound {
		return nil, err
	}
	return schema.Codec.SplitTuple(nil, tuple)
}
