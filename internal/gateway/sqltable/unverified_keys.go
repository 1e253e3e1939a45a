package sqltable

import (
	"context"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/sqlengine/sqlerror"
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
	if key.Encoder == nil {
		return nil
	}
	for _, table := range statement.transaction.tables {
		if table.lease.Table.TableId == schema.Descriptor.TableId {
			return table.lease.CheckIndexRead(ctx, key.Descriptor)
		}
	}
	return nil
}

func (reader *Reader) checkIndexRead(ctx context.Context) error {
	return reader.statement.checkIndexRead(ctx, reader.table.schema, reader.path.Key)
}
