package sqltable

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/platform/faults"
)

// writtenRows indexes the new rows of an editor by the values of the lookups that have been searched.
type writtenRows struct {
	// log has a change once for each row that it has held.
	log     []*rowChange
	indexes map[*rowcodec.Lookup]*writtenIndex
}

type writtenIndex struct {
	// byPrefix covers the first logLength changes. They may hold other rows by now.
	byPrefix  map[string][]*rowChange
	logLength int
}

func (rows *writtenRows) addChange(change *rowChange) { rows.log = append(rows.log, change) }

// findChanges returns the changes whose new row has the values of prefix, ordered by row key.
func (rows *writtenRows) findChanges(lookup *rowcodec.Lookup, prefix string) []*rowChange {
	index := rows.indexes[lookup]
	if index == nil {
		index = &writtenIndex{byPrefix: map[string][]*rowChange{}}
		setEntry(&rows.indexes, lookup, index)
	}
	for _, change := range rows.log[index.logLength:] {
		written := lookup.EncodeRow(change.after)
		index.byPrefix[written] = append(index.byPrefix[written], change)
	}
	index.logLength = len(rows.log)
	found := slices.DeleteFunc(slices.Clone(index.byPrefix[prefix]), func(change *rowChange) bool { return lookup.EncodeRow(change.after) != prefix })
	slices.SortFunc(found, func(left, right *rowChange) int { return bytes.Compare(left.rowKey, right.rowKey) })
	return slices.Compact(found)
}

// scanLookup visits the keys of the transaction's rows with the values of prefix, while visit returns true.
func (statement *Statement) scanLookup(ctx context.Context, lookup *rowcodec.Lookup, prefix string, visit func(rowKey []byte) (bool, error)) error {
	options, table := txn.ScanOptions{IsKeysOnly: true}, lookup.Table.Descriptor
	schema := statement.transaction.findTable(table.Database, table.Name).schema
	// The last switch may have added the constraint, and older writers shared no parent.
	options.MinTimestamp = schema.Descriptor.SwitchTimestamp
	if index := lookup.Index; index != nil {
		options.MinTimestamp = max(options.MinTimestamp, index.PublicTimestamp, index.VerifiedTimestamp)
		for _, key := range schema.publicKeys[1:] {
			if !key.Descriptor.HasSameKeyspace(index) {
				continue
			}
			if err := (&editor{statement: statement, schema: schema}).requireCompleteIndex(ctx, key); err != nil {
				return err
			}
		}
	}
	if !schema.hasVersionOf(table) && !faults.IsDisabled(faults.ChildSearchTimestamp) {
		// The keyspaces of a change's target were complete before this version.
		options.MinTimestamp = schema.Descriptor.ActivationTimestamp
	}
	for _, span := range lookup.ListSpans(prefix) {
		for entries := statement.transaction.started.Scan(span, options); ; {
			entry, _, err := entries.Next(ctx)
			if err == nil && entries.IsAheadOfView() {
				err = statement.makeNewerKeyError(table.Name)
			}
			if err != nil {
				return err
			} else if entry == nil {
				break
			}
			rowKey, err := lookup.GetRowKey(entry)
			if err != nil {
				return err
			}
			if continues, err := visit(rowKey); err != nil || !continues {
				return err
			}
		}
	}
	return nil
}

// makeNewerKeyError repeats the statement at a new timestamp.
func (statement *Statement) makeNewerKeyError(tableName string) error {
	if transaction := statement.transaction; !transaction.isAutocommit {
		transaction.needsNewerSnapshot.Store(transaction.Isolation == Serializable)
		return ErrStatementOutdated
	}
	return &txn.ConflictError{Reason: "a foreign key needs an index of table " + tableName + " that is newer than the transaction"}
}

// childRow is a row that references a value.
type childRow struct {
	rowKey []byte
	fields [][]byte
	// isWritten is set if the statement has written fields.
	isWritten bool
}

// childSearch asks for the rows that reference one value.
type childSearch struct {
	key    *reference
	prefix string
	// needsAllRows is unset if the first row, without its fields, is enough.
	needsAllRows bool
	rows         []childRow
}

// childFinder reads the child rows of a statement.
type childFinder struct {
	statement *Statement
	// cache maps a prefix to all its rows that the statement had not changed when it read them.
	cache       map[string][]childRow
	cachedBytes atomic.Int64
}

func (finder *childFinder) clearCache() {
	finder.cache = nil
	finder.cachedBytes.Store(0)
}

// isReplaced reports whether the statement has updated or deleted the stored row with rowKey. editor may be nil.
func (editor *editor) isReplaced(rowKey []byte) bool {
	if editor == nil {
		return false
	}
	change := editor.byRowKey[string(rowKey)]
	return change != nil && change.before != nil
}

// findRows returns the rows as the statement has left them so far.
func (finder *childFinder) findRows(ctx context.Context, search *childSearch) ([]childRow, error) {
	if cached, isCached := finder.cache[search.prefix]; isCached {
		search.rows = cached
	} else if err := finder.runSearches(ctx, []*childSearch{search}); err != nil {
		return nil, err
	}
	editor := finder.statement.findEditor(search.key.child.Descriptor)
	if editor == nil {
		return search.rows, nil
	}
	rows := slices.DeleteFunc(slices.Clone(search.rows), func(row childRow) bool { return editor.isReplaced(row.rowKey) })
	for _, change := range editor.writtenRows.findChanges(search.key.Child, search.prefix) {
		rows = append(rows, childRow{rowKey: change.rowKey, fields: change.after, isWritten: true})
	}
	return rows, nil
}

// runSearches sets and caches the stored rows of each search.
func (finder *childFinder) runSearches(ctx context.Context, searches []*childSearch) error {
	if err := runConcurrently(ctx, finder.statement, searches, finder.readStoredRows); err != nil {
		return err
	}
	for _, search := range searches {
		if search.needsAllRows || len(search.rows) == 0 {
			setEntry(&finder.cache, search.prefix, search.rows)
		}
	}
	return nil
}

func (finder *childFinder) readStoredRows(ctx context.Context, search *childSearch) error {
	statement, lookup := finder.statement, search.key.Child
	editor := statement.findEditor(search.key.child.Descriptor)
	var rowKeys [][]byte
	err := statement.scanLookup(ctx, lookup, search.prefix, func(rowKey []byte) (bool, error) {
		if editor.isReplaced(rowKey) {
			return true, nil
		}
		if !search.needsAllRows {
			search.rows = []childRow{{rowKey: rowKey}}
			statement.recordRestrictingChild(lookup, rowKey)
			return false, nil
		}
		rowKeys = append(rowKeys, rowKey)
		return true, finder.chargeBytes(search, rowOverheadBytes)
	})
	if len(search.rows) == 0 {
		statement.recordChildSearch(lookup, search.prefix)
	}
	for err == nil && len(rowKeys) > 0 {
		var tuples [][]byte
		if tuples, err = readLeadingTuples(ctx, statement.transaction.started.View, rowKeys[:min(len(rowKeys), maxBatchSize)]); err != nil {
			return err
		}
		for position, tuple := range tuples {
			if tuple == nil {
				continue
			}
			fields, err := lookup.Table.SplitTuple(nil, rowKeys[position], tuple)
			if err != nil {
				return err
			}
			// After a lost row lock, an entry may belong to a commit with which the transaction will conflict.
			if lookup.EncodeRow(fields) == search.prefix {
				search.rows = append(search.rows, childRow{rowKey: rowKeys[position], fields: fields})
			}
		}
		rowKeys, err = rowKeys[len(tuples):], finder.chargeBytes(search, sumLengths(tuples))
	}
	return err
}

// chargeBytes ends the reads once the statement could not change all their rows.
func (finder *childFinder) chargeBytes(search *childSearch, byteCount int) error {
	if finder.cachedBytes.Add(int64(byteCount)) > maxStatementBytes {
		return fmt.Errorf("%w: the action of foreign key %s changes more than %d bytes; change the rows of table %s first, in smaller statements",
			txn.ErrTooLarge, search.key.Descriptor.Name, txn.MaxTransactionBytes, search.key.child.Descriptor.Name)
	}
	return nil
}
