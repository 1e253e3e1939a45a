package tablechange

import (
	"context"
	"slices"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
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
			err = commitNextRows(ctx, task, kvclient.ScanOptions{Timestamp: validator.Timestamp}, func(rows *block.Rows) error { return validator.CheckEntries(ctx, &rows.Keys) })
		}
		if err != nil {
			return err
		}
	}
}
