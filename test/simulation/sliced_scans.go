package simulation

import (
	"context"
	"time"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/schemachange"
	"rangefill/internal/rpc/pb"
)

const maxSliceDuration = 200 * time.Millisecond

func (gateway *gateway) runSlicedScans(ctx context.Context) {
	for world := gateway.world; gateway.sleep(ctx, pollInterval) == nil && world.areFaultsActive; {
		visitCounts, err := gateway.scanInSlices(ctx)
		for rowID := 0; rowID < world.config.RowCount && err == nil; rowID++ {
			if visitCounts[rowID] > 1 || visitCounts[rowID] == 0 && !world.mayDeleteRow(rowID) {
				world.reportViolation("a validation has visited row %d %d times", rowID, visitCounts[rowID])
			}
		}
	}
}

// scanInSlices reads the table as the validation of a foreign key does, with a new snapshot after each interruption. It counts the visits by row id.
func (gateway *gateway) scanInSlices(ctx context.Context) (map[int]int, error) {
	world, visitCounts := gateway.world, map[int]int{}
	key := &pb.ForeignKey{Name: "self", ColumnNames: []string{"id"}, Parent: &pb.TableName{Database: databaseName, Name: tableName}, ParentColumnNames: []string{"id"}}
	visitRows := func(rows *block.Rows) error {
		for position := range rows.Len() {
			visitCounts[getRowID(rows.Keys.At(position))]++
		}
		// The collector may meanwhile pass the snapshot.
		return gateway.sleep(ctx, world.drawDuration(0, maxSliceDuration))
	}
	for span := keys.MakeKeyspaceSpan(world.table.KeyspaceId); !span.IsEmpty(); {
		validator, err := schemachange.NewForeignKeyValidator(ctx, gateway.metadata, gateway.kv, world.codec, world.codec, []*pb.ForeignKey{key})
		if err != nil {
			return nil, err
		}
		nextKey, _, err := validator.ScanRows(ctx, gateway.kv, kvclient.ScanOptions{Span: span}, new(block.Rows), func() bool { return world.drawChance(0.5) }, visitRows)
		if err != nil {
			return nil, err
		}
		if span = (&pb.Span{StartKey: nextKey, EndKey: span.EndKey}); !span.IsEmpty() {
			world.statistics.InterruptedScanCount++
		}
	}
	return visitCounts, nil
}
