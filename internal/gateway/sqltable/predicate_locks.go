package sqltable

// Predicate guards take the place of MySQL's gap locks. A transaction that adds a row to the result of its own locking
// read locks a key that is derived from that read's equalities, so two that do so for the same values conflict.
// Other writers lock no guard, and neither fail such a transaction nor wait for it. See docs/transactions.md.

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/zeebo/xxh3"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
)

const (
	// maxPredicateCount is the number of latest reads with which each written row is compared.
	maxPredicateCount = 256
	// A read that lists more than maxListedGuardCount combinations of values has only those of the written rows locked.
	maxListedGuardCount = 8
	// guardMarker sorts the guards after almost all rows, so that they share a range with appended rows.
	guardMarker = 0xff
)

// lockedPredicate is the condition of a locking read.
type lockedPredicate struct {
	schema    *Schema
	filter    accesspath.RowFilter
	sizeBytes int
}

// makePredicateParts returns a key part for each column that can have one, and for each indexed expression.
func (schema *Schema) makePredicateParts() (parts []*rowcodec.KeyPart) {
	for _, columnIndex := range schema.columnIndexes {
		index := &pb.Index{Encoding: pb.KeyEncoding_KEY_ENCODING_V2, Parts: []*pb.KeyPart{{ColumnIndex: uint32(columnIndex)}}}
		if encoder, err := schema.Codec.NewIndexEncoder(index); err == nil {
			parts = append(parts, encoder.Parts[0])
		}
	}
	for _, key := range schema.readableKeys {
		for _, part := range key.GetDeclaredParts() {
			if part.IsExpression() {
				parts = append(parts, part)
			}
		}
	}
	return parts
}

// LocksPredicates reports whether a read of the table calls LockPredicate. isWriteTarget is as in ReadOptions.
func (table *Table) LocksPredicates(isWriteTarget bool) bool {
	statement := table.session.GetStatement()
	if !statement.transaction.IsRepeatableRead {
		return false
	}
	target := statement.inserter.editor
	isInsertTarget := target != nil && target.schema.Descriptor.TableId == table.schema.Descriptor.TableId
	return statement.locksRowsOf(table) || isInsertTarget || isWriteTarget && !statement.transaction.isAutocommit
}

// LockPredicate records the query of choice, which the statement has read.
func (table *Table) LockPredicate(ctx *sql.Context, choice *Choice, isWriteTarget bool) {
	if spanCount := len(choice.Spans); choice.IsUniqueLookup && (spanCount == 1 || spanCount > maxListedGuardCount) {
		// The unique key causes the same conflicts as the guards would.
		return
	}
	filter := accesspath.NewRowFilter(ctx, choice.query, table.schema.getPredicateParts())
	isRange := func(values accesspath.PartFilter) bool { return !values.IsValueList }
	if isWriteTarget && (len(filter) < len(choice.query.Conjuncts) || slices.ContainsFunc(filter, isRange)) {
		// The guard would make transactions conflict that replace disjoint ranges, or that only delete expired rows.
		return
	}
	transaction := table.session.GetStatement().transaction
	if len(transaction.predicates) == maxPredicateCount {
		transaction.predicateBytes -= transaction.predicates[0].sizeBytes
		transaction.predicates[0], transaction.predicates = lockedPredicate{}, transaction.predicates[1:]
	}
	predicate := lockedPredicate{table.schema, filter, filter.GetSizeBytes()}
	transaction.predicates, transaction.predicateBytes = append(transaction.predicates, predicate), transaction.predicateBytes+predicate.sizeBytes
}

// addPredicateGuards adds to lockedRowKeys the guards of the predicates that a changed row newly satisfies.
func (editor *editor) addPredicateGuards(ctx *sql.Context) error {
	statement := editor.statement
	predicates := slices.DeleteFunc(slices.Clone(statement.transaction.predicates), func(predicate lockedPredicate) bool {
		return predicate.schema.Descriptor.TableId != editor.schema.Descriptor.TableId
	})
	if len(predicates) == 0 {
		return nil
	}
	// A transaction uses one version of each table.
	parts, addedHashes := predicates[0].schema.getPredicateParts(), map[uint64]bool{}
	for _, change := range editor.changes {
		if err := ctx.Err(); err != nil {
			return err
		}
		before, after := newEncodedRow(parts, change.before), newEncodedRow(parts, change.after)
		for _, predicate := range predicates {
			if !after.matchesFilter(predicate.filter) || before.matchesFilter(predicate.filter) {
				continue
			}
			for _, hash := range after.listGuardHashes(predicate.filter) {
				if !addedHashes[hash] {
					prefix := append(keys.AppendPrefix(nil, editor.schema.Descriptor.KeyspaceId), guardMarker)
					addedHashes[hash], statement.lockedRowKeys = true, append(statement.lockedRowKeys, binary.BigEndian.AppendUint64(prefix, hash))
				}
			}
		}
	}
	return nil
}

// encodedRow encodes the parts of a row on demand. fields is nil for an absent row.
type encodedRow struct {
	parts             []*rowcodec.KeyPart
	fields, encodings [][]byte
}

func newEncodedRow(parts []*rowcodec.KeyPart, fields [][]byte) encodedRow {
	return encodedRow{parts: parts, fields: fields, encodings: make([][]byte, len(parts))}
}

func (row encodedRow) matchesFilter(filter accesspath.RowFilter) bool {
	if row.fields == nil {
		return false
	}
	for _, values := range filter {
		if index := values.PartIndex; row.encodings[index] == nil {
			field, err := row.parts[index].GetField(row.fields)
			if err != nil {
				// The index of the expression rejects the row.
				return false
			}
			row.encodings[index] = row.parts[index].Append(nil, field)
		}
		if !values.ContainsValue(row.encodings[values.PartIndex]) {
			return false
		}
	}
	return true
}

// listGuardHashes returns a hash of the row's values in the value lists of filter, which it matches, and of
// each other combination of those lists.
func (row encodedRow) listGuardHashes(filter accesspath.RowFilter) []uint64 {
	rowHash, listedHashes := uint64(0), []uint64{0}
	for _, values := range filter {
		if !values.IsValueList {
			continue
		}
		// Unlike PartIndex, the name is the same in concurrent versions of the table.
		part := row.parts[values.PartIndex]
		extendHash := func(hash uint64, encoding []byte) uint64 {
			return xxh3.HashSeed(encoding, xxh3.HashStringSeed(cmp.Or(part.Descriptor.Expression, part.Column.Descriptor.Name), hash))
		}
		var extendedHashes []uint64
		for _, encoding := range values.ListValues(maxListedGuardCount + 1) {
			for _, hash := range listedHashes {
				extendedHashes = append(extendedHashes, extendHash(hash, encoding))
			}
		}
		if rowHash, listedHashes = extendHash(rowHash, row.encodings[values.PartIndex]), extendedHashes; len(listedHashes) > maxListedGuardCount {
			listedHashes = nil
		}
	}
	return append(listedHashes, rowHash)
}
