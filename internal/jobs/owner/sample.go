package owner

import (
	"bytes"
	"context"
	"errors"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/rpc/pb"
)

// tableSample holds the sorted row keys and entries of sampled rows.
type tableSample struct {
	rowKeys *block.Vector
	// entries has one element per index.
	entries []*block.Vector
	// projectedBytesPerRow is the encoded size of a row's key and indexed columns. It is at least 1.
	projectedBytesPerRow uint64
}

// sampleTable receives about maxBytes of rows at a time, and stops early at twice as many bytes of keys.
func sampleTable(ctx context.Context, client *kvclient.Client, ranges []kvclient.SpanEstimate, table *pb.Table, indexes []*pb.Index, sampleRowCount int, maxBytes uint64,
) (*tableSample, error) {
	encoder, err := entries.NewEncoder(ctx, table, indexes)
	if err != nil {
		return nil, err
	}
	var rowKeys sortrun.Sorter
	var rows block.Rows
	sorters := make([]sortrun.Sorter, len(indexes))
	getKeys := func(position int) *block.Vector { return sorters[position].GetKeys() }
	finishBatch := func(batch *block.Rows) (isFull bool) {
		rowKeys.Add(&batch.Keys)
		sizeBytes := rowKeys.GetKeys().GetSizeBytes()
		for position := range sorters {
			sizeBytes += getKeys(position).GetSizeBytes()
		}
		return uint64(sizeBytes) >= 2*maxBytes
	}
	var receivedBytes, receivedRowCount uint64
	options := kvclient.SampleOptions{FieldIndexes: encoder.GetFieldIndexes(), RowCount: sampleRowCount, MaxBufferedBytes: maxBytes}
	err = client.SampleRows(ctx, ranges, options, func(data []byte) error {
		err := appendEntriesByIndex(ctx, encoder, getKeys, &rows, &pb.RowBlock{Data: data}, finishBatch)
		receivedBytes, receivedRowCount = receivedBytes+uint64(len(data)), receivedRowCount+uint64(rows.Len())
		return err
	})
	if err != nil && !errors.Is(err, kvclient.ErrStopScan) {
		return nil, err
	}
	result := &tableSample{rowKeys: collectSorted(&rowKeys), projectedBytesPerRow: receivedBytes/max(receivedRowCount, 1) + 1}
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
