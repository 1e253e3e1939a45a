package tableimport

import (
	"context"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/schemachange"
	"rangefill/internal/rpc/pb"
)

// checkForeignKeys reads the imported rows of target. The table is offline, so no parent row can be removed until it is published.
func checkForeignKeys(ctx context.Context, driver *owner.Driver, target *pb.Table) error {
	if len(target.ForeignKeys) == 0 {
		return nil
	}
	codec, err := rowcodec.NewTable(target)
	if err != nil {
		return err
	}
	validator, err := schemachange.NewForeignKeyValidator(ctx, driver.Metadata, driver.KV, codec, codec, target.ForeignKeys)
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
	var stored block.Rows
	checkBlock := func(data *pb.RowBlock) error {
		if err := entries.DecodeRowBlock(&stored, data); err != nil || stored.Len() == 0 {
			return err
		}
		rows, err := projection.DecodeColumns(&stored)
		if err != nil {
			return err
		}
		for position, columnIndex := range columnIndexes {
			columns[columnIndex] = &rows.Fields[position]
		}
		return validator.CheckRows(ctx, &rows.Keys, columns)
	}
	options := kvclient.ScanOptions{Span: keys.MakeKeyspaceSpan(target.KeyspaceId), Timestamp: validator.Timestamp, FieldIndexes: projection.FieldIndexes}
	_, err = driver.KV.ScanBlocks(ctx, options, func(chunk *pb.ScanChunk) (err error) {
		for position := 0; position < len(chunk.Blocks) && err == nil; position++ {
			err = checkBlock(chunk.Blocks[position])
		}
		return err
	})
	return err
}
