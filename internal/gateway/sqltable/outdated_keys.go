package sqltable

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

// hasInexactUniqueness reports whether a unique key's encoding may disagree with MySQL on which values are duplicates.
func hasInexactUniqueness(key *accesspath.Key) bool {
	return key.Descriptor.IsUnique && slices.ContainsFunc(key.GetDeclaredParts(), func(part *rowcodec.KeyPart) bool { return !part.HasExactEquality() })
}

func encodeExactValue(key *accesspath.Key, fields [][]byte) []byte {
	return rowcodec.EncodeExactValue(key.Descriptor.KeyspaceId, key.GetDeclaredParts(), fields)
}

func (editor *editor) makeOutdatedKeyError(key *accesspath.Key) error {
	return sqlerror.NewNotSupported("writing a value that the outdated key '%s.%s' compares in another way than MySQL; "+
		"rebuild the index, or copy the table if it is the primary key", editor.schema.Descriptor.Name, key.Descriptor.Name)
}

// rejectFalseDuplicate takes two rows with one encoding in a unique key. It fails if their values differ for MySQL.
func (editor *editor) rejectFalseDuplicate(key *accesspath.Key, fields, other [][]byte) error {
	if hasInexactUniqueness(key) && !bytes.Equal(encodeExactValue(key, fields), encodeExactValue(key, other)) {
		return editor.makeOutdatedKeyError(key)
	}
	return nil
}

// checkOutdatedPrimaryKey applies rejectFalseDuplicate to the stored rows at the keys of new rows.
// The check at commit could not, since it learns only that a key exists.
func (editor *editor) checkOutdatedPrimaryKey(ctx context.Context) error {
	key := editor.schema.publicKeys[0]
	if !hasInexactUniqueness(key) {
		return nil
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChecks)
	for _, change := range editor.changes {
		if !editor.needsAbsenceCheck(change) {
			continue
		}
		group.Go(func() error {
			existing, err := editor.readRow(groupContext, change.rowKey)
			if change.isKeyAbsent = existing == nil; change.isKeyAbsent || err != nil {
				return err
			}
			return editor.rejectFalseDuplicate(key, change.after, existing)
		})
	}
	return group.Wait()
}

// spellingLog holds what IGNORE, REPLACE and ON DUPLICATE KEY UPDATE have searched for in keys with inexact uniqueness.
// Those searches find only one encoding of a value, so any other one makes the statement fail.
type spellingLog struct {
	// encodings maps a result of encodeExactValue to that of encodeStoredValue.
	encodings map[string][]byte
	// rejectedRows holds, by key, the rows that had no duplicate in it, but one in a later key.
	rejectedRows map[*accesspath.Key][]*rowChange
}

// encodeStoredValue is given fields that have an exact value.
func encodeStoredValue(key *accesspath.Key, fields [][]byte) (value []byte) {
	for _, part := range key.GetDeclaredParts() {
		field, _ := part.GetField(fields)
		value = part.Append(value, field)
	}
	return value
}

func (log *spellingLog) hasOtherSpelling(key *accesspath.Key, fields [][]byte) bool {
	recorded := log.encodings[string(encodeExactValue(key, fields))]
	return recorded != nil && !bytes.Equal(recorded, encodeStoredValue(key, fields))
}

// recordSpellings is given the first keys of duplicateSearchKeys, in which a search for fields has found no row.
func (editor *editor) recordSpellings(searchedKeys []*accesspath.Key, fields [][]byte) error {
	for _, key := range searchedKeys {
		if !hasInexactUniqueness(key) || encodeExactValue(key, fields) == nil {
			continue
		}
		log := &editor.spellings
		if log.hasOtherSpelling(key, fields) {
			return editor.makeOutdatedKeyError(key)
		} else if log.encodings == nil {
			*log = spellingLog{map[string][]byte{}, map[*accesspath.Key][]*rowChange{}}
		}
		log.encodings[string(encodeExactValue(key, fields))] = encodeStoredValue(key, fields)
		if len(searchedKeys) < len(editor.schema.duplicateSearchKeys) {
			log.rejectedRows[key] = append(log.rejectedRows[key], &rowChange{after: fields})
		}
	}
	return nil
}

// checkOtherSpellings rejects a written value that equals another row's, but has another encoding in a unique key, or the reverse.
func (editor *editor) checkOtherSpellings(ctx context.Context, key *accesspath.Key) error {
	transaction := editor.statement.transaction.started
	lockValue := selectValue(key.Encoder == nil, transaction.Lock, transaction.LockEntry)
	changes := editor.spellings.rejectedRows[key]
	for _, change := range editor.changes {
		if editor.spellings.hasOtherSpelling(key, change.before) {
			return editor.makeOutdatedKeyError(key)
		}
		if value := encodeExactValue(key, change.after); value != nil && !bytes.Equal(value, encodeExactValue(key, change.before)) {
			// Two transactions that add different spellings must conflict.
			if err := lockValue(value[:min(len(value), keys.MaxKeyBytes)]); err != nil {
				return err
			}
			changes = append(changes, change)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChecks)
	for _, change := range changes {
		for _, span := range accesspath.NewRowLookup(key, change.after).Spans {
			group.Go(func() error { return editor.checkSpanForValue(ctx, key, span, change) })
		}
	}
	return group.Wait()
}

func (editor *editor) checkSpanForValue(ctx context.Context, key *accesspath.Key, span *pb.Span, change *rowChange) error {
	pairs := editor.statement.transaction.started.Scan(span, txn.ScanOptions{IsKeysOnly: true, MinTimestamp: key.Descriptor.VerifiedTimestamp})
	for {
		found, _, err := pairs.Next(ctx)
		if err != nil || found == nil {
			return err
		}
		rowKey := found
		if key.Encoder != nil {
			rowKey, err = key.Encoder.AppendRowKey(nil, found)
		}
		var other [][]byte
		if err == nil && !bytes.Equal(rowKey, change.rowKey) {
			other, err = editor.readRow(ctx, rowKey)
		}
		switch {
		case err != nil:
			return err
		case other == nil:
		case !bytes.Equal(encodeExactValue(key, other), encodeExactValue(key, change.after)):
			if change.rowKey != nil && encodeExactValue(key, other) != nil && bytes.Equal(encodeStoredValue(key, other), encodeStoredValue(key, change.after)) {
				return editor.makeOutdatedKeyError(key)
			}
		case change.rowKey == nil && !editor.spellings.hasOtherSpelling(key, other):
			// The statement has written the value of a rejected row to another row.
		case editor.statement.HandlesDuplicates:
			return editor.makeOutdatedKeyError(key)
		case key.Encoder == nil:
			return editor.makePrimaryKeyError(change)
		default:
			return sqlerror.DuplicateEntry.New("%s", key.Encoder.FormatDuplicate(found))
		}
	}
}
