package sizing

import (
	"bytes"
	"context"
	"errors"
	"iter"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/rpc/pb"
)

const (
	// bisectionSampleRowCount rows locate the middle of a span.
	bisectionSampleRowCount = 64
	// A subtask that only reads needs more rows than one that sorts to outweigh its round trips.
	minReadSubtaskRowCount = 4 * minSubtaskRowCount
	maxReadSubtaskCount    = maxSubtaskCount / 4
)

// Sample describes a source by some of its rows.
type Sample struct {
	// SourceRowCount and SourceBytes estimate the whole source.
	SourceRowCount, SourceBytes uint64
	// Positions holds the distinct positions of the sampled rows, ascending.
	Positions *block.Vector
	// Records holds, per target, their distinct records, ascending. The keyspace id in a record is arbitrary.
	Records []*block.Vector
	// ShardCounts holds the shard count of each target. It may be nil if none is sharded.
	ShardCounts []uint32
	// OmittedBytesPerRow is the mean length of the payload that the Records of a row lack.
	OmittedBytesPerRow uint64
	// ReadBytesPerRow is what a scan reads of a row. It is at least 1.
	ReadBytesPerRow uint64
	// GetKey returns a record without its payload. It is nil if no record has one.
	GetKey func(record []byte) []byte
}

// Sampler samples a source.
type Sampler interface {
	// SampleRows returns about rowCount uniformly chosen rows, or fewer if their records exceed maxBytes.
	SampleRows(ctx context.Context, rowCount, maxBytes uint64) (*Sample, error)
}

// RecordEncoder computes the records of rows, for one target at a time.
type RecordEncoder interface {
	GetFieldIndexes() []uint32
	GetIndexCount() int
	SplitRows(rows *block.Rows) iter.Seq[*block.Rows]
	AppendIndexEntries(position int, records *block.Vector, rows *block.Rows) error
}

// TableSampler is the Sampler for the entries of Indexes on Table.
type TableSampler struct {
	KV      *kvclient.Client
	Table   *pb.Table
	Indexes []*pb.Index

	// Encoder, if set, computes the records. Indexes then supplies only the shard counts.
	Encoder RecordEncoder
	// size and sample are the latest results.
	size   *kvclient.SizeEstimate
	sample *Sample
}

// SampleRows implements Sampler. It reuses its previous sample for a small rowCount.
func (sampler *TableSampler) SampleRows(ctx context.Context, rowCount, maxBytes uint64) (*Sample, error) {
	if sampler.Encoder == nil {
		encoder, err := entries.NewEncoder(ctx, sampler.Table, sampler.Indexes)
		if err != nil {
			return nil, err
		}
		sampler.Encoder = encoder
	}
	if sampler.sample == nil || sampler.size.IsSampled {
		rangeCount := min(max(int(rowCount/sampleRowsPerPartition*sampleRangesPerPartition), firstSampleRangeCount), maxSampleRangeCount)
		size, err := sampler.KV.EstimateSize(ctx, keys.MakeKeyspaceSpan(sampler.Table.KeyspaceId), rangeCount)
		if err != nil {
			return nil, err
		}
		sampler.size = size
	}
	options := kvclient.SampleOptions{MaxBufferedBytes: maxBytes}
	if sampler.sample != nil {
		// A response that a store truncates is not uniform.
		options.ExpectedRowBytes = sampler.sample.ReadBytesPerRow
		rowCount = min(rowCount, kvclient.GetSampleCapacity(sampler.size.Parts, maxBytes)/options.ExpectedRowBytes)
	}
	if sampler.sample == nil || rowCount > 2*firstSampleRowCount {
		options.RowCount = int(rowCount)
		sample, err := sampleTable(ctx, sampler.KV, sampler.size.Parts, sampler.Encoder, options)
		if err != nil {
			return nil, err
		}
		for _, index := range sampler.Indexes {
			sample.ShardCounts = append(sample.ShardCounts, index.ShardCount)
		}
		sampler.sample = sample
	}
	sampler.sample.SourceRowCount, sampler.sample.SourceBytes = sampler.size.RowCount, sampler.size.SizeBytes
	return sampler.sample, nil
}

// BisectKeys implements owner.Bisector for a span of any keyspace.
func BisectKeys(ctx context.Context, client *kvclient.Client, span *pb.Span, minRowCount uint64) (cutKey []byte, rowCount uint64) {
	size, err := client.EstimateSize(ctx, span, firstSampleRangeCount)
	if err != nil || size.RowCount <= minRowCount {
		return nil, 0
	}
	cutKeys, err := sampleCutKeys(ctx, client, size, bisectionSampleRowCount, 2)
	if err != nil || len(cutKeys) == 0 {
		return nil, 0
	}
	return cutKeys[0], size.RowCount
}

// DivideKeyspace returns the keys that cut a read of a keyspace into subtasks for slotCount slots, and estimates its rows.
func DivideKeyspace(ctx context.Context, client *kvclient.Client, keyspaceID uint32, slotCount uint64, options Options) (cutKeys [][]byte, rowCount uint64, err error) {
	span := keys.MakeKeyspaceSpan(keyspaceID)
	size, err := client.EstimateSize(ctx, span, firstSampleRangeCount)
	if err != nil {
		return nil, 0, err
	}
	subtaskCount := chooseSubtaskCount(size.RowCount, slotCount, DefaultCheckpointRowLimit, options)
	if options.SubtaskRowCount == 0 {
		subtaskCount = min(subtaskCount, size.RowCount/minReadSubtaskRowCount, maxReadSubtaskCount)
	}
	if subtaskCount <= 1 {
		return nil, size.RowCount, nil
	}
	if rangeCount := min(int(subtaskCount)*sampleRangesPerPartition, maxSampleRangeCount); size.IsSampled && rangeCount > 2*firstSampleRangeCount {
		if size, err = client.EstimateSize(ctx, span, rangeCount); err != nil {
			return nil, 0, err
		}
	}
	cutKeys, err = sampleCutKeys(ctx, client, size, subtaskCount*sampleRowsPerPartition, subtaskCount)
	return cutKeys, size.RowCount, err
}

// sampleCutKeys returns the keys that divide the span of size into at most partCount similar parts.
func sampleCutKeys(ctx context.Context, client *kvclient.Client, size *kvclient.SizeEstimate, sampleRowCount, partCount uint64) ([][]byte, error) {
	var sorter sortrun.Sorter
	err := client.SampleRows(ctx, size.Parts, kvclient.SampleOptions{RowCount: int(sampleRowCount), MaxBufferedBytes: minSampleBytes}, func(data []byte) error {
		if sorter.GetMemoryBytes() >= 2*minSampleBytes {
			return kvclient.ErrStopScan
		}
		return block.AppendKeys(sorter.GetKeys(), data)
	})
	if err != nil && !errors.Is(err, kvclient.ErrStopScan) {
		return nil, err
	}
	return chooseCutKeys(CollectSorted(&sorter), partCount), nil
}

// sampleTable receives about options.MaxBufferedBytes of rows at a time, and stops early at twice as many bytes of keys.
func sampleTable(ctx context.Context, client *kvclient.Client, ranges []kvclient.SpanEstimate, encoder RecordEncoder, options kvclient.SampleOptions) (*Sample, error) {
	var rowKeys sortrun.Sorter
	var rows block.Rows
	sorters := make([]sortrun.Sorter, encoder.GetIndexCount())
	getKeys := func(position int) *block.Vector { return sorters[position].GetKeys() }
	finishBatch := func(batch *block.Rows) (isFull bool) {
		rowKeys.Add(&batch.Keys)
		sizeBytes := rowKeys.GetKeys().GetSizeBytes()
		for position := range sorters {
			sizeBytes += getKeys(position).GetSizeBytes()
		}
		return uint64(sizeBytes) >= 2*options.MaxBufferedBytes
	}
	var receivedBytes, receivedRowCount uint64
	options.FieldIndexes = encoder.GetFieldIndexes()
	err := client.SampleRows(ctx, ranges, options, func(data []byte) error {
		err := appendEntriesByIndex(ctx, encoder, getKeys, &rows, &pb.RowBlock{Data: data}, finishBatch)
		receivedBytes, receivedRowCount = receivedBytes+uint64(len(data)), receivedRowCount+uint64(rows.Len())
		return err
	})
	if err != nil && !errors.Is(err, kvclient.ErrStopScan) {
		return nil, err
	}
	result := &Sample{Positions: CollectSorted(&rowKeys), ReadBytesPerRow: receivedBytes/max(receivedRowCount, 1) + 1}
	for position := range sorters {
		result.Records = append(result.Records, CollectSorted(&sorters[position]))
	}
	return result, nil
}

// CollectSorted returns the sorter's distinct keys in ascending order.
func CollectSorted(sorter *sortrun.Sorter) *block.Vector {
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
