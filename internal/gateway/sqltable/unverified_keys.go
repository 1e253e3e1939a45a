package sqltable

import (
	"context"
	"fmt"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/sqlengine/sqlerror"
)

const (
	// verificationTimeout is MySQL's default for the wait for a row lock.
	verificationTimeout      = 50 * time.Second
	verificationPollInterval = 100 * time.Millisecond
)

// isUnverified reports whether the entries of key may differ from the rows.
func (schema *Schema) isUnverified(key *accesspath.Key) bool {
	return schema.Descriptor.FindUnverifiedIndex(key.Descriptor) != nil
}

func (schema *Schema) isMismatched(key *accesspath.Key) bool {
	return schema.Descriptor.FindUnverifiedIndex(key.Descriptor).GetIsMismatched()
}

func (schema *Schema) makeUnverifiedIndexError(key *accesspath.Key) error {
	return sqlerror.IndexCorrupt.New("Index '%s' of table '%s' %s", key.Descriptor.Name, schema.Descriptor.Name, selectValue(schema.isMismatched(key),
		"does not match its table; drop it and create it again",
		"cannot be read before its verification after an upgrade or a recovery; retry later or omit FORCE INDEX"))
}

// checkIndexRead follows each read through key, before its result is used.
func (statement *Statement) checkIndexRead(ctx context.Context, schema *Schema, key *accesspath.Key) error {
	if key.Encoder == nil && !statement.transaction.cluster.Leases.MayHaveIncompleteKeyspaces() {
		return nil
	}
	return checkLeasedRead(ctx, statement.findLease(schema), key)
}

// checkLeasedRead follows a read through key. lease is nil under AS OF.
func checkLeasedRead(ctx context.Context, lease *catalog.Lease, key *accesspath.Key) error {
	if lease == nil {
		return nil
	}
	if err := lease.CheckCompleteness(ctx); err != nil || key.Encoder == nil {
		return err
	}
	return lease.CheckIndexRead(ctx, key.Descriptor)
}

func (statement *Statement) findLease(schema *Schema) *catalog.Lease {
	if table := statement.transaction.findTable(schema.Descriptor.Database, schema.Descriptor.Name); table != nil {
		return table.reference.Lease
	}
	return nil
}

func (reader *Reader) checkIndexRead(ctx context.Context) error {
	return reader.statement.checkIndexRead(ctx, reader.table.schema, reader.path.Key)
}

// requireCompleteIndex precedes a write that relies on the absence of a value from the unique key. During a
// pending verification it waits for the next table version, and then returns catalog.ErrSchemaChanged.
func (editor *editor) requireCompleteIndex(ctx context.Context, key *accesspath.Key) error {
	table := editor.schema.Descriptor
	switch mark := table.FindUnverifiedIndex(key.Descriptor); {
	case mark == nil || !isPublic(key) || mark.IsMismatched && !mark.MayLackEntries:
		return nil
	case mark.IsMismatched:
		return editor.schema.makeUnverifiedIndexError(key)
	}
	defer concurrency.BeginWait(ctx)()
	lease := editor.statement.findLease(editor.schema)
	for deadline := time.Now().Add(verificationTimeout); time.Now().Before(deadline); {
		if lease.IsSuperseded() {
			return fmt.Errorf("%w: table %s changed during the wait for the verification of index %s", catalog.ErrSchemaChanged, table.Name, key.Descriptor.Name)
		}
		if err := concurrency.Sleep(ctx, concurrency.System, verificationPollInterval); err != nil {
			return err
		}
	}
	return sqlerror.IndexCorrupt.New("Unique index '%s' of table '%s' admits no new value before its verification after an upgrade or a recovery, "+
		"which did not end within %s; see `rangefill cluster status`, and retry later", key.Descriptor.Name, table.Name, verificationTimeout)
}

// confirmMissingDuplicate follows a search of key that found no row. A later key then decides which row an upsert changes.
func (editor *editor) confirmMissingDuplicate(ctx context.Context, key *accesspath.Key, oldKey, newKey []byte, fields [][]byte) error {
	if oldKey != nil || key.Encoder == nil || !editor.schema.isUnverified(key) {
		return nil
	}
	if prefix, err := getUniquePrefix(ctx, key, newKey, fields); prefix == nil {
		return err
	}
	return editor.requireCompleteIndex(ctx, key)
}
