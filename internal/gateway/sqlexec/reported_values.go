package sqlexec

// These functions correct what the engine reports about warnings, variables and keys.

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/backfill/queue"
)

// Warnings implements sql.Session with the oldest warning first, as MySQL lists them.
func (session *Session) Warnings() []*sql.Warning {
	warnings := session.BaseSession.Warnings()
	slices.Reverse(warnings)
	return warnings
}

// replaceRowLimit corrects the rows of SHOW GLOBAL VARIABLES.
func replaceRowLimit(ctx *sql.Context, iterator sql.RowIter) (sql.RowIter, error) {
	rows, err := sql.RowIterToRows(ctx, iterator)
	if index := slices.IndexFunc(rows, func(row sql.Row) bool { return row[0] == queue.RowLimitSetting }); index >= 0 && err == nil {
		rows[index][1], err = ctx.GetSessionVariable(ctx, queue.RowLimitSetting)
	}
	return sql.RowsToRowIter(rows...), err
}

// replaceColumnKeys corrects information_schema.columns, in which the engine reports MUL for every
// column of a non-unique index, also for a unique one or one that is not the first.
func replaceColumnKeys(ctx *sql.Context, catalog sql.Catalog, rows []sql.Row, fields sql.Schema) error {
	keyField := fields.IndexOfColName("column_key")
	for _, row := range rows {
		if row[keyField] != "MUL" {
			continue
		}
		getName := func(field string) string { return row[fields.IndexOfColName(field)].(string) }
		table, _, err := catalog.Table(ctx, getName("table_schema"), getName("table_name"))
		indexed, hasIndexes := table.(sql.IndexAddressable)
		if err != nil || !hasIndexes {
			continue // The table was dropped meanwhile.
		}
		indexes, err := indexed.GetIndexes(ctx)
		if err != nil {
			return err
		}
		row[keyField] = describeColumnKey(indexes, table.Name()+"."+getName("column_name"))
	}
	return nil
}

func describeColumnKey(indexes []sql.Index, qualifiedName string) (key string) {
	for _, index := range indexes {
		parts := index.Expressions()
		switch position := slices.IndexFunc(parts, func(part string) bool { return strings.EqualFold(part, qualifiedName) }); {
		case position >= 0 && index.ID() == "PRIMARY":
			return "PRI"
		case position == 0 && index.IsUnique() && len(parts) == 1:
			key = "UNI"
		case position == 0 && key == "":
			key = "MUL"
		}
	}
	return key
}
