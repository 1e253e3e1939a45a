package tablechange

import (
	"context"
	"slices"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/gc"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/schemachange"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/rpc/pb"
)

// groupForeignKeys returns the new foreign keys by the keyspace that validates them. In an index, equal values are adjacent and
// follow the parent's order. The rows serve if the key is the primary one, may be wrong, or has a validation of its own.
func groupForeignKeys(conversion *rowcodec.Conversion) map[uint32][]*pb.ForeignKey {
	table, keysByKeyspace := conversion.Source.Descriptor, map[uint32][]*pb.ForeignKey{}
	for _, key := range table.Change.ListUnvalidatedForeignKeys() {
		keyspaceID := table.KeyspaceId
		// newValidator reports the errors.
		if target, err := rowcodec.NewCompletedTarget(table); err == nil {
			if lookup := target.FindLookup(key.ColumnNames, false); lookup != nil && lookup.Index != nil &&
				table.FindUnverifiedIndex(lookup.Index) == nil && !slices.ContainsFunc(conversion.ListUnprovenIndexes(), lookup.Index.HasSameKeyspace) {
				keyspaceID = lookup.Index.KeyspaceId
			}
		}
		keysByKeyspace[keyspaceID] = append(keysByKeyspace[keyspaceID], key)
	}
	return keysByKeyspace
}

// waitForUncheckedWrites precedes the validation. table is the only version in use, and the children of the previous one shared no parent.
func waitForUncheckedWrites(ctx context.Context, driver *owner.Driver, table catalog.Table) error {
	// A forced commit could add a staged child after a search of the index has missed it.
	err := driver.RunWithWaitReason(ctx, "a range of the table is unavailable or locked by a transaction", func() error {
		return gc.ResolveKeyspaceLocks(ctx, driver.KV, table.KeyspaceId)
	})
	if err != nil {
		return err
	}
	// The removal of a parent row under this version may have missed such a child.
	if _, err = driver.Catalog.PrepareSwitch(ctx, table); err == nil {
		_, err = getChangingTable(ctx, driver)
	}
	return err
}

// newValidator returns the validator for the next checkpoint of task.
func newValidator(ctx context.Context, task *worker.Execution, conversion *rowcodec.Conversion) (*schemachange.ForeignKeyValidator, error) {
	target, err := rowcodec.NewCompletedTarget(conversion.Source.Descriptor)
	if err != nil {
		return nil, err
	}
	foreignKeys := groupForeignKeys(conversion)[keys.GetKeyspaceID(task.Subtask.Span.StartKey)]
	return schemachange.NewForeignKeyValidator(ctx, task.Metadata, task.KV, conversion.Source, target, foreignKeys)
}

func validateEntries(ctx context.Context, task *worker.Execution, conversion *rowcodec.Conversion) error {
	for {
		validator, err := newValidator(ctx, task, conversion)
		if err == nil {
			err = commitNextRows(ctx, task, validator, nil, func(rows *block.Rows) error { return validator.CheckEntries(ctx, &rows.Keys) })
		}
		if err != nil {
			return err
		}
	}
}
