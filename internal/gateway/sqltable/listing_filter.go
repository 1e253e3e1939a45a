package sqltable

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
)

// ListingFilter tells which objects a query of information_schema can return, so that the listing reads no others.
type ListingFilter interface {
	SelectsDatabase(database string) bool
	SelectsTable(database, name string) bool
}

// ConstantFilter selects all objects or none.
type ConstantFilter bool

// SelectsDatabase implements ListingFilter.
func (filter ConstantFilter) SelectsDatabase(string) bool { return bool(filter) }

// SelectsTable implements ListingFilter.
func (filter ConstantFilter) SelectsTable(_, _ string) bool { return bool(filter) }

type listingFilterKey struct{}

// WithListingFilter returns a context in which a database lists only the tables and views that filter selects.
func WithListingFilter(ctx *sql.Context, filter ListingFilter) *sql.Context {
	return ctx.WithContext(context.WithValue(ctx.Context, listingFilterKey{}, filter))
}

func getListingFilter(ctx *sql.Context) ListingFilter {
	if filter, isSet := ctx.Value(listingFilterKey{}).(ListingFilter); isSet {
		return filter
	}
	return ConstantFilter(true)
}
