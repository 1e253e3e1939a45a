package tableimport

import (
	"context"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/schemachange"
	"rangefill/internal/rpc/pb"
)

// checkForeignKeys reads the imported rows of target. The table is offline, so no parent row can be removed until it is published,
// and each part of the rows may be checked at its own timestamp.
func checkForeignKeys(ctx context.Context, driver *owner.Driver, target *pb.Table) error {
	if len(target.ForeignKeys) == 0 {
		return nil
	}
	codec, err := rowcodec.NewTable(target)
	if err != nil {
		return err
	}
	var columnIndexes []uint32
	for _, key := range target.ForeignKeys {
		for _, name := range key.ColumnNames {
			columnIndexes = append(columnIndexes, uint32(target.FindColumn(name)))
		}
	}
	projection, columns := codec.NewProjection(columnIndexes), make([]*block.Vector, len(target.Columns))
	var validator *schemachange.ForeignKeyValidator
	checkRows := func(stored *block.Rows) error {
		rows, err := projection.DecodeColumns(stored)
		if err != nil {
			return err
		}
		for position, columnIndex := range columnIndexes {
			columns[columnIndex] = &rows.Fields[position]
		}
		return validator.CheckRows(ctx, &rows.Keys, columns)
	}
	options := kvclient.ScanOptions{Span: keys.MakeKeyspaceSpan(target.KeyspaceId), FieldIndexes: projection.FieldIndexes}
	for err == nil && !options.Span.IsEmpty() {
		if validator, err = schemachange.NewForeignKeyValidator(ctx, driver.Metadata, driver.KV, codec, codec, target.ForeignKeys); err == nil {
			var nextKey []byte
			nextKey, _, err = validator.ScanRows(ctx, driver.KV, options, new(block.Rows), func() bool { return false }, checkRows)
			options.Span = &pb.Span{StartKey: nextKey, EndKey: options.Span.EndKey}
		}
	}
	return err
}
