package introspection

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/sqltable"
)

// replaceColumnKeys corrects information_schema.columns, in which the engine reports MUL for every
// column of a non-unique index, also for a unique one or one that is not the first.
func replaceColumnKeys(ctx *sql.Context, catalog sql.Catalog, rows []sql.Row, fields sql.Schema) error {
	var lastNames [2]string
	var indexes []sql.Index
	for _, row := range rows {
		getName := func(field string) string { return row[fields.IndexOfColName(field)].(string) }
		if names := [2]string{getName("table_schema"), getName("table_name")}; names != lastNames {
			lastNames, indexes = names, nil
			// An error means that the table was dropped meanwhile.
			table, _, err := catalog.Table(ctx, names[0], names[1])
			if indexed, hasIndexes := table.(*sqltable.Table); err == nil && hasIndexes {
				if indexes, err = indexed.GetIndexes(ctx); err != nil {
					return err
				}
			}
		}
		if len(indexes) > 0 {
			row[fields.IndexOfColName("column_key")] = describeColumnKey(indexes, getName("column_name"))
		}
	}
	return nil
}

func describeColumnKey(indexes []sql.Index, columnName string) (key string) {
	// Without a primary key, MySQL reports the first key that could be one.
	primaryIndex := slices.IndexFunc(indexes, sqltable.IsCandidateKey)
	for keyIndex, index := range indexes {
		parts := index.Expressions()
		switch position := slices.IndexFunc(parts, func(part string) bool { return strings.EqualFold(part, index.Table()+"."+columnName) }); {
		case position >= 0 && keyIndex == primaryIndex:
			return "PRI"
		case position == 0 && index.IsUnique() && len(parts) == 1:
			key = "UNI"
		case position == 0 && key == "":
			key = "MUL"
		}
	}
	return key
}
