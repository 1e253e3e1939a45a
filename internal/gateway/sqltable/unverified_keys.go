package sqltable

import (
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
