package accesspath

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/encoding/rowcodec"
)

// RestrictionKind says how predicates restrict a key part.
type RestrictionKind int

// The kinds of a restriction.
const (
	Unrestricted RestrictionKind = iota
	RestrictedToPoints
	RestrictedToIntervals
)

// ClassifyRestriction returns how conjuncts, which belong to query, restrict part.
func ClassifyRestriction(ctx *sql.Context, query *Query, part *rowcodec.KeyPart, conjuncts ...sql.Expression) RestrictionKind {
	switch values := (partAnalysis{ctx, part, query}).restrictAll(conjuncts...); {
	case !values.isRestricted:
		return Unrestricted
	case slices.ContainsFunc(values.intervals, func(value interval) bool { return !value.isPoint && !value.isRare }):
		return RestrictedToIntervals
	}
	return RestrictedToPoints
}

// GetRestrictedParts returns the leading parts of the key that determine the path's spans.
func (path *Path) GetRestrictedParts() []*rowcodec.KeyPart {
	return path.Key.Parts[:path.equalPartCount+toInteger(path.hasRange)]
}
