package sqltable

import (
	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/sqlengine/scalar"
)

// makeNewEntry returns the entry of a row that the statement writes. A warning of an expression is an error in strict mode.
func makeNewEntry(ctx *sql.Context, key *accesspath.Key, rowKey []byte, fields [][]byte) ([]byte, error) {
	entry, warning, err := key.Encoder.WithContext(ctx).AppendEntryAndWarning(make([]byte, 0, 32), rowKey, fields)
	if warning == nil || err != nil {
		return entry, err
	}
	if err := scalar.AddWarning(ctx, warning.Code, warning.Message); err != nil {
		return nil, err
	}
	return entry, nil
}

// checkSearchedEntries precedes the search for the duplicates of an inserted row. An upsert or a REPLACE may never write
// that row, although its truncated value has selected another one.
func (editor *editor) checkSearchedEntries(ctx *sql.Context, rowKey []byte, fields [][]byte) error {
	for _, key := range editor.schema.duplicateSearchKeys[1:] {
		if key.Encoder.HasExpression() && scalar.IsStrictWrite(ctx) {
			if _, err := makeNewEntry(ctx, key, rowKey, fields); err != nil {
				return err
			}
		}
	}
	return nil
}
