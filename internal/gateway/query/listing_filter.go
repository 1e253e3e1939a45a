package query

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
)

// listingFilter is the sqltable.ListingFilter of the conjuncts that read only TABLE_SCHEMA and TABLE_NAME of a system table.
type listingFilter struct {
	databaseSlot, nameSlot slot
	conjuncts              []*predicate
	// These are set for each scan.
	ctx *sql.Context
	row sql.Row
}

// newListingFilter is given conjuncts that the plan also applies to each row of table.
func newListingFilter(table *source, conjuncts []*predicate) (filter listingFilter) {
	for _, current := range table.columns {
		if strings.EqualFold(current.Name, "table_schema") {
			filter.databaseSlot = current.slot
		} else if strings.EqualFold(current.Name, "table_name") {
			filter.nameSlot = current.slot
		}
	}
	if strings.EqualFold(table.database, sql.InformationSchemaDatabaseName) && filter.databaseSlot != 0 && filter.nameSlot != 0 {
		filter.conjuncts = selectElements(conjuncts, func(conjunct *predicate) bool {
			return !conjunct.isVolatile && !conjunct.hasSubquery && conjunct.slots.SubsetOf(sql.NewColSet(filter.databaseSlot, filter.nameSlot))
		})
	}
	return filter
}

func (filter listingFilter) SelectsDatabase(database string) bool {
	return filter.mayMatch(database, nil)
}

func (filter listingFilter) SelectsTable(database, name string) bool {
	return filter.mayMatch(database, name)
}

// mayMatch ignores the conjuncts that read a name which is nil.
func (filter listingFilter) mayMatch(database, name any) bool {
	return !slices.ContainsFunc(filter.conjuncts, func(conjunct *predicate) bool {
		if name == nil && conjunct.slots.Contains(filter.nameSlot) {
			return false
		}
		filter.row[filter.databaseSlot], filter.row[filter.nameSlot] = database, name
		value, err := sql.EvaluateCondition(filter.ctx, conjunct.Expression, filter.row)
		return err == nil && !sql.IsTrue(value)
	})
}
