package query

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
)

// setOrigin records the stored table and the name of a column before aliases replace them. sql.Column
// has no field for them, and a result does not use the comment.
func setOrigin(description *sql.Column, tableName string) {
	description.Comment = tableName + "\x00" + description.Name
}

// GetOrigin returns the table and the column that a result column shows, or empty names for an expression.
func GetOrigin(description *sql.Column) (tableName, columnName string) {
	if tableName, columnName, hasOrigin := strings.Cut(description.Comment, "\x00"); hasOrigin {
		return tableName, columnName
	}
	return "", ""
}
