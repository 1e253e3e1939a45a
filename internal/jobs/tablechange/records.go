package tablechange

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/jobs/pipeline"
	"rangefill/internal/jobs/schemachange"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/rpc/pb"
)

// recordEncoder implements pipeline.RowEncoder and sizing.RecordEncoder for the keys of pb.Table.ListNewKeys.
type recordEncoder struct {
	*rowcodec.BlockConverter
	// rows is nil unless the rows are rewritten.
	rows          *rowcodec.RecordEncoder
	indexes       []*rowcodec.IndexEncoder
	batchRowCount int
	// view aliases the columns that one index needs.
	view          block.Rows
	unusedRecords block.Vector
}

func newRecordEncoder(ctx context.Context, conversion *rowcodec.Conversion) *recordEncoder {
	encoder := &recordEncoder{BlockConverter: conversion.NewBlockConverter()}
	if conversion.Source.Descriptor.IsRewriting() {
		encoder.rows = conversion.Target.NewRecordEncoder()
	}
	for _, index := range conversion.NewIndexes {
		encoder.indexes = append(encoder.indexes, index.WithMemoryLimit(ctx))
	}
	encoder.batchRowCount = chooseBatchRowCount(conversion, encoder.GetIndexCount())
	return encoder
}

func (encoder *recordEncoder) GetIndexCount() int {
	if encoder.rows != nil {
		return 1 + len(encoder.indexes)
	}
	return len(encoder.indexes)
}

func (encoder *recordEncoder) SplitRows(rows *block.Rows) iter.Seq[*block.Rows] {
	return splitRows(encoder.BlockConverter, rows, encoder.batchRowCount)
}

func chooseBatchRowCount(conversion *rowcodec.Conversion, targetCount int) int {
	return entries.ChooseBatchRowCount(targetCount, slices.Concat(conversion.Source.Columns, conversion.Target.Columns))
}

// splitRows yields no empty batch.
func splitRows(converter *rowcodec.BlockConverter, rows *block.Rows, batchRowCount int) iter.Seq[*block.Rows] {
	if rows.Len() == 0 || converter.MayGrowRows() {
		return entries.SplitRows(rows, batchRowCount)
	}
	return slices.Values([]*block.Rows{rows})
}

func (encoder *recordEncoder) AppendEntries(records *block.Vector, rows *block.Rows) error {
	return schemachange.MakeRowFailure(encoder.appendRecords(rows, records, records, encoder.indexes))
}

func (encoder *recordEncoder) AppendIndexEntries(position int, records *block.Vector, rows *block.Rows) error {
	if position -= encoder.GetIndexCount() - len(encoder.indexes); position < 0 {
		return encoder.appendRecords(rows, records, nil, nil)
	}
	encoder.unusedRecords.Reset()
	return encoder.appendRecords(rows, &encoder.unusedRecords, records, encoder.indexes[position:position+1])
}

func (encoder *recordEncoder) appendRecords(rows *block.Rows, rowRecords, entryRecords *block.Vector, indexes []*rowcodec.IndexEncoder) (err error) {
	columns, err := encoder.ConvertRows(rows)
	if encoder.view.Keys = rows.Keys; err == nil && encoder.rows != nil {
		err = encoder.rows.AppendRecords(rowRecords, columns)
		encoder.view.Keys = encoder.rows.RowKeys
	}
	if err != nil {
		return err
	}
	for _, index := range indexes {
		encoder.view.Fields = encoder.view.Fields[:0]
		for _, columnIndex := range index.GetColumnIndexes() {
			encoder.view.Fields = append(encoder.view.Fields, *columns[columnIndex])
		}
		if err := index.AppendEntries(entryRecords, &encoder.view); err != nil {
			return err
		}
	}
	return nil
}

// recordTarget implements pipeline.Target.
type recordTarget struct {
	conversion *rowcodec.Conversion
	rows       block.Rows
}

func (target *recordTarget) isRow(record []byte) bool {
	return keys.GetKeyspaceID(record) == target.conversion.Target.Descriptor.KeyspaceId
}

func (target *recordTarget) GetKey(record []byte) []byte {
	if target.isRow(record) {
		return rowcodec.GetRecordKey(record)
	}
	return record
}

func (target *recordTarget) WriteRecords(writer *segment.Writer, sorted *block.Vector) (err error) {
	if sorted.Len() == 0 || !target.isRow(sorted.At(0)) {
		return writer.AddKeys(sorted)
	}
	if err := target.conversion.Target.MakeRecordLayout(0).DecodeRows(&target.rows, sorted); err != nil {
		return err
	}
	return writer.AddRows(&target.rows)
}

func (target *recordTarget) NewChecker() pipeline.Checker {
	return &rowKeyChecker{target: target, isNeeded: target.conversion.MayMergeRows()}
}

// rowKeyChecker implements pipeline.Checker. It finds two rows of one snapshot with the same new primary key.
type rowKeyChecker struct {
	target      *recordTarget
	isNeeded    bool
	previousKey []byte
	failure     error
}

func (checker *rowKeyChecker) AddRecords(sorted *block.Vector) {
	for position := 0; position < sorted.Len() && checker.isNeeded && checker.failure == nil; position++ {
		key := checker.target.GetKey(sorted.At(position))
		if bytes.Equal(key, checker.previousKey) {
			checker.failure = checker.describeDuplicate(sorted.At(position))
		}
		checker.previousKey = append(checker.previousKey[:0], key...)
	}
}

func (checker *rowKeyChecker) CheckRecords(context.Context) error { return checker.failure }

func (checker *rowKeyChecker) describeDuplicate(record []byte) (err error) {
	codec := checker.target.conversion.Target
	fields := make([][]byte, len(codec.Columns))
	if checker.target.isRow(record) {
		var records block.Vector
		var rows block.Rows
		records.Append(record)
		if err = codec.MakeRecordLayout(0).DecodeRows(&rows, &records); err == nil {
			fields, err = codec.SplitTuple(fields, rows.Keys.At(0), rows.AppendTuple(nil, 0))
		}
	}
	for _, index := range checker.target.conversion.NewIndexes {
		if index.Descriptor.KeyspaceId == keys.GetKeyspaceID(record) {
			err = index.DecodeEntry(fields, record)
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %w", worker.ErrDefect, err)
	}
	return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_DUPLICATE_KEY, "%s", rowcodec.FormatDuplicate(codec.FormatPrimaryKey(fields), codec.Descriptor.Name, "PRIMARY"))
}

// sampler implements sizing.Sampler.
type sampler struct {
	sizing.TableSampler
	target recordTarget
}

// newSampler takes a conversion whose new keyspaces do not exist yet.
func newSampler(ctx context.Context, kv *kvclient.Client, conversion *rowcodec.Conversion) *sampler {
	table := conversion.Source.Descriptor
	return &sampler{sizing.TableSampler{KV: kv, Table: table, Indexes: table.ListNewKeys(), Encoder: newRecordEncoder(ctx, conversion)}, recordTarget{conversion: conversion}}
}

func (sampler *sampler) SampleRows(ctx context.Context, rowCount, maxBytes uint64) (*sizing.Sample, error) {
	sample, err := sampler.TableSampler.SampleRows(ctx, rowCount, maxBytes)
	if err == nil {
		sample.GetKey = sampler.target.GetKey
	}
	return sample, err
}
