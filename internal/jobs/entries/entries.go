// Package entries computes the entries of all indexes of a job from one projection of the rows.
// The owner plans with it and the workers scan with it.
//
// Invariant: an error of Encoder is a *pb.JobFailure, because the same row always fails again. That
// does not hold once its context has ended.
package entries

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

// Encoder encodes the entries of several indexes. It is not safe for concurrent use.
type Encoder struct {
	encoders []*rowcodec.IndexEncoder
	// projections has one element for each of encoders.
	projections  []*rowcodec.Projection
	fieldIndexes []uint32
	// batchRowCount applies if the entries may be far larger than the rows.
	batchRowCount int
	// view aliases the columns that one index needs.
	view block.Rows
}

// NewEncoder returns the encoder of the indexes on table.
func NewEncoder(ctx context.Context, table *pb.Table, indexes []*pb.Index) (*Encoder, error) {
	codec, err := rowcodec.NewTable(table)
	if err != nil {
		return nil, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INTERNAL, "table %s: %v", table.Name, err)
	}
	encoder := &Encoder{}
	for _, index := range indexes {
		indexEncoder, err := codec.NewIndexEncoder(index)
		if err != nil {
			return nil, makeFailure(index, err)
		}
		encoder.encoders = append(encoder.encoders, indexEncoder.WithMemoryLimit(ctx))
		projection := indexEncoder.NewProjection()
		encoder.projections, encoder.fieldIndexes = append(encoder.projections, projection), append(encoder.fieldIndexes, projection.FieldIndexes...)
	}
	var computedColumns []*rowcodec.Column
	if slices.ContainsFunc(encoder.projections, (*rowcodec.Projection).HasVirtualColumn) {
		computedColumns = codec.Columns
	}
	encoder.batchRowCount = ChooseBatchRowCount(len(indexes), computedColumns)
	slices.Sort(encoder.fieldIndexes)
	encoder.fieldIndexes = slices.Compact(encoder.fieldIndexes)
	return encoder, nil
}

func makeFailure(index *pb.Index, err error) *pb.JobFailure {
	kind := pb.FailureKind_FAILURE_KIND_INVALID_ENTRY
	if errors.Is(err, rowcodec.ErrIgnorablePrefix) {
		kind = pb.FailureKind_FAILURE_KIND_UNSUPPORTED_VALUE
	}
	failure := pb.NewJobFailure(kind, "index %q: %v", index.Name, err)
	if warning, isWarning := errors.AsType[*rowcodec.ExpressionWarning](err); isWarning {
		failure.ErrorCode = uint32(warning.Code)
	}
	return failure
}

// AcceptWarnings makes the encoder compute the entries of an existing index, which may have rows on which an expression warns.
func (encoder *Encoder) AcceptWarnings() {
	for position, indexEncoder := range encoder.encoders {
		encoder.encoders[position] = indexEncoder.AcceptWarnings()
	}
}

// GetFieldIndexes returns the projection that AppendEntries expects.
func (encoder *Encoder) GetFieldIndexes() []uint32 { return encoder.fieldIndexes }

// GetIndexCount returns the number of indexes.
func (encoder *Encoder) GetIndexCount() int { return len(encoder.encoders) }

// GetIndexEncoder returns the encoder of the index at position.
func (encoder *Encoder) GetIndexEncoder(position int) *rowcodec.IndexEncoder {
	return encoder.encoders[position]
}

// SplitRows yields rows in batches, each valid until the next. An expression can turn a row of a few bytes into an
// entry of keys.MaxKeyBytes, so its entries for a whole block may not fit in memory.
func (encoder *Encoder) SplitRows(rows *block.Rows) iter.Seq[*block.Rows] {
	if !slices.ContainsFunc(encoder.encoders, (*rowcodec.IndexEncoder).HasExpression) && !slices.ContainsFunc(encoder.projections, (*rowcodec.Projection).HasVirtualColumn) {
		return slices.Values([]*block.Rows{rows})
	}
	return SplitRows(rows, encoder.batchRowCount)
}

// ChooseBatchRowCount returns how many rows fit in memory with entries of any size in targetCount keyspaces, and with
// the longest values of those columns that an expression may compute.
func ChooseBatchRowCount(targetCount int, columns []*rowcodec.Column) int {
	const maxBatchEntryCount, maxBatchValueBytes = 64, 4 << 20
	var valueBytes int64 = 1
	for _, column := range columns {
		if descriptor := column.Descriptor; !descriptor.IsGenerated() && descriptor.DefaultExpression == "" {
			continue
		}
		if stringType, isString := column.Type.(sql.StringType); isString {
			valueBytes += stringType.MaxByteLength()
		} else if column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_JSON {
			valueBytes += maxBatchValueBytes
		}
	}
	return max(min(maxBatchEntryCount/max(targetCount, 1), int(maxBatchValueBytes/valueBytes)), 1)
}

// SplitRows yields rows in batches of rowCount, a result of ChooseBatchRowCount.
func SplitRows(rows *block.Rows, rowCount int) iter.Seq[*block.Rows] {
	return func(yield func(*block.Rows) bool) {
		batch := &block.Rows{Fields: make([]block.Vector, len(rows.Fields))}
		for from := 0; from < rows.Len(); from += rowCount {
			copyRange := func(destination, source *block.Vector) {
				destination.Reset()
				destination.AppendRange(source, from, min(from+rowCount, rows.Len()))
			}
			copyRange(&batch.Keys, &rows.Keys)
			for field := range rows.Fields {
				copyRange(&batch.Fields[field], &rows.Fields[field])
			}
			if !yield(batch) {
				return
			}
		}
	}
}

// AppendEntries appends one entry per row and index, in no particular order.
func (encoder *Encoder) AppendEntries(entries *block.Vector, rows *block.Rows) error {
	for position := range encoder.encoders {
		if err := encoder.AppendIndexEntries(position, entries, rows); err != nil {
			return err
		}
	}
	return nil
}

// AppendIndexEntries appends one entry per row for the index at position.
func (encoder *Encoder) AppendIndexEntries(position int, entries *block.Vector, rows *block.Rows) error {
	if rows.Len() == 0 {
		return nil
	}
	indexEncoder, projection := encoder.encoders[position], encoder.projections[position]
	encoder.view = block.Rows{Keys: rows.Keys, Fields: encoder.view.Fields[:0]}
	for _, fieldIndex := range projection.FieldIndexes {
		field, _ := slices.BinarySearch(encoder.fieldIndexes, fieldIndex)
		encoder.view.Fields = append(encoder.view.Fields, rows.Fields[field])
	}
	columns, err := projection.DecodeColumns(&encoder.view)
	if err == nil {
		err = indexEncoder.AppendEntries(entries, columns)
	}
	if err != nil {
		return makeFailure(indexEncoder.Descriptor, err)
	}
	return nil
}

// DecodeRowBlock replaces the contents of rows with the visible rows of a scanned block.
func DecodeRowBlock(rows *block.Rows, rowBlock *pb.RowBlock) error {
	if err := block.Decode(rows, rowBlock.Data); err != nil {
		return fmt.Errorf("decode a scanned block: %w", err)
	}
	if len(rowBlock.ExcludedRows) > 0 {
		rows.RemoveRows(rowBlock.ExcludedRows)
	}
	return nil
}
