package sqltable

import (
	"bytes"
	"context"
	"slices"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/sqlengine/sqlerror"
)

// hasUncertainOrder reports whether MySQL may search the unique key later before first, which precedes it in duplicateSearchKeys.
// MySQL ranks an expression by its own inference of nullability, and searches an added index last until it rebuilds the table.
func (schema *Schema) hasUncertainOrder(first, later *accesspath.Key) bool {
	if first.Encoder == nil || !later.Descriptor.IsUnique {
		return false
	}
	hasUnknownRank := func(part *rowcodec.KeyPart) bool { return !part.HasColumnNullability() }
	return slices.ContainsFunc(slices.Concat(first.GetDeclaredParts(), later.GetDeclaredParts()), hasUnknownRank) ||
		first.Descriptor.PublicTimestamp > later.Descriptor.PublicTimestamp && slices.Index(schema.maintainedIndexes, later) < slices.Index(schema.maintainedIndexes, first)
}

// checkUpsertTarget fails if MySQL may update another row than editor.duplicate for the new row fields.
func (editor *editor) checkUpsertTarget(ctx context.Context, fields [][]byte) error {
	schema, first := editor.schema, editor.duplicateKey
	for _, key := range schema.duplicateSearchKeys[slices.Index(schema.duplicateSearchKeys, first)+1:] {
		if !schema.hasUncertainOrder(first, key) || bytes.Equal(encodeExactValue(key, fields), encodeExactValue(key, editor.duplicate)) {
			continue
		}
		rowKey, err := schema.Codec.AppendRowKey(nil, fields)
		if err != nil {
			return err
		}
		if other, err := editor.findConflictingRow(ctx, key, nil, rowKey, fields); err != nil {
			return editor.statement.recordError(err)
		} else if other != nil {
			return sqlerror.NewNotSupported("ON DUPLICATE KEY UPDATE of a row that collides with two rows, in the keys '%s' and '%s' of table %s; use UPDATE",
				first.Descriptor.Name, key.Descriptor.Name, schema.Descriptor.Name)
		}
	}
	return nil
}
