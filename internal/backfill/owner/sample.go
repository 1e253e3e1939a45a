package owner

import (
	"bytes"
	"context"
	"fmt"

	"rangefill/internal/backfill/entries"
	"rangefill/internal/backfill/sortrun"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/rpc/pb"
)

// tableSample holds the sorted row keys and entries of sampled rows.
type tableSample struct {
	rowKeys *block.Vector
	// entries has one element per index.
	entries []*block.Vector
}

func sampleTable(ctx context.Context, client *kvclient.Client, ranges []kvclient.SpanEstimate, table *pb.Table, indexes []*pb.Index, sampleRowCount int,
) (*tableSample, error) {
	encoder, err := entries.NewEncoder(table, indexes)
	if err != nil {
		return nil, err
	}
	blocks, err := client.SampleRows(ctx, ranges, encoder.GetFieldIndexes(), sampleRowCount)
	if err != nil {
		return nil, err
	}
	var rowKeys sortrun.Sorter
	var rows block.Rows
	sorters := make([]sortrun.Sorter, len(indexes))
	getKeys := func(position int) *block.Vector { return sorters[position].GetKeys() }
	for _, data := range blocks {
		if err := appendEntriesByIndex(encoder, getKeys, &rows, &pb.RowBlock{Data: data}); err != nil {
			return nil, fmt.Errorf("decode sampled rows: %w", err)
		}
		rowKeys.Add(&rows.Keys)
	}
	result := &tableSample{rowKeys: collectSorted(&rowKeys)}
	for position := range sorters {
		result.entries = append(result.entries, collectSorted(&sorters[position]))
	}
	return result, nil
}

// collectSorted returns the sorter's distinct keys in ascending order.
func collectSorted(sorter *sortrun.Sorter) *block.Vector {
	sorted := &block.Vector{}
	sorter.VisitSorted(func(batch *block.Vector) {
		for index := range batch.Len() {
			if sorted.Len() == 0 || !bytes.Equal(sorted.At(sorted.Len()-1), batch.At(index)) {
				sorted.Append(batch.At(index))
			}
		}
	})
	return sorted
}
