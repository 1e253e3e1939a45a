package sqltable

import (
	"errors"
	"fmt"
	"strings"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// namedConflictError is a conflict whose message names tables instead of a key.
type namedConflictError struct {
	cause    error
	conflict *txn.ConflictError
	// tables are those that the transaction has used.
	tables []*pb.Table
}

func (err *namedConflictError) Unwrap() error { return err.cause }

func (err *namedConflictError) Error() string {
	return fmt.Sprintf("transaction conflict on table %s: %s", err.formatTables(), err.conflict.Reason)
}

// formatTables names the table or the index of the conflict's key, or without a key all candidates.
func (err *namedConflictError) formatTables() string {
	var keyspaceID uint32
	if len(err.conflict.Key) >= len(keys.AppendPrefix(nil, 0)) {
		keyspaceID = keys.GetKeyspaceID(err.conflict.Key)
	}
	var names []string
	for _, table := range err.tables {
		name := table.Database + "." + table.Name
		if names = append(names, name); table.KeyspaceId == keyspaceID {
			return name
		}
		for _, index := range table.Indexes {
			if index.KeyspaceId == keyspaceID {
				return name + ", index " + index.Name
			}
		}
	}
	return strings.Join(names, " or ")
}

// NameConflict adds the names of tables to a conflict, and returns any other cause unchanged. It must precede Rollback.
func (transaction *Transaction) NameConflict(cause error) error {
	conflict, isConflict := errors.AsType[*txn.ConflictError](cause)
	if !isConflict || len(transaction.tables) == 0 {
		return cause
	}
	named := &namedConflictError{cause: cause, conflict: conflict}
	for _, table := range transaction.tables {
		named.tables = append(named.tables, table.schema.Descriptor)
	}
	return named
}
