package owner

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"

	"rangefill/internal/backfill/entries"
	"rangefill/internal/backfill/sortrun"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// tableSample holds the sorted row keys and entries of sampled rows.
type tableSample struct {
	rowKeys *block.Vector
	// entries has one element per index.
	entries []*block.Vector
}

// sampleInParallel divides a large sample among several requests per store, because a store serves
// each request on one core.
func sampleInParallel(ctx context.Context, client *kvclient.Client, ranges []kvclient.SpanEstimate, fieldIndexes []uint32, sampleRowCount int) ([][]byte, error) {
	groups := make([][]kvclient.SpanEstimate, min(sampleRowCount/firstSampleRowCount+1, sampleParallelism))
	rowCounts, totalRowCount := make([]uint64, len(groups)), uint64(0)
	for position, estimate := range ranges {
		index := position * len(groups) / len(ranges)
		groups[index] = append(groups[index], estimate)
		rowCounts[index] += estimate.RowCount
		totalRowCount += estimate.RowCount
	}
	blocks := make([][][]byte, len(groups))
	tasks, ctx := concurrency.NewGroup(ctx, client.GetRuntime(), 0)
	for index, rowCount := range rowCounts {
		if rowCount > 0 {
			tasks.Go(func() (err error) {
				share := float64(rowCount) / float64(totalRowCount)
				blocks[index], err = client.SampleRows(ctx, groups[index], fieldIndexes, int(math.Ceil(share*float64(sampleRowCount))))
				return err
			})
		}
	}
	err := tasks.Wait()
	return slices.Concat(blocks...), err
}

func sampleTable(ctx context.Context, client *kvclient.Client, ranges []kvclient.SpanEstimate, table *pb.Table, indexes []*pb.Index, sampleRowCount int,
) (*tableSample, error) {
	encoder, err := entries.NewEncoder(table, indexes)
	if err != nil {
		return nil, err
	}
	blocks, err := sampleInParallel(ctx, client, ranges, encoder.GetFieldIndexes(), sampleRowCount)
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
