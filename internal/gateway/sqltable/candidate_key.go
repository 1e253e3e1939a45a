package sqltable

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/encoding/rowcodec"
)

// IsCandidateKey reports whether an index is the primary key, or a unique key of whole columns that are NOT NULL.
func IsCandidateKey(candidate sql.Index) bool {
	stored, isStored := candidate.(*index)
	return candidate.ID() == "PRIMARY" || isStored && stored.IsUnique() && !slices.ContainsFunc(stored.key.GetDeclaredParts(), func(part *rowcodec.KeyPart) bool {
		return !part.IsWholeColumn() || part.Column.Descriptor.IsNullable
	})
}
