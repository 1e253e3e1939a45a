package restore

import (
	"context"

	"rangefill/internal/encoding/block"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/jobs/pipeline"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/rpc/pb"
)

type indexEncoder interface {
	pipeline.RowEncoder
	sizing.RecordEncoder
}

// placeholderEncoder gives a placeholder to each row that has no valid entry, such as one with NULL in a NOT NULL column.
// The index of such a row was unverified in the backup, so no query reads it, and its verification names the row.
type placeholderEncoder struct {
	*entries.Encoder
	ctx     context.Context
	encoded block.Vector
}

func newIndexEncoder(ctx context.Context, table *pb.Table, indexes []*pb.Index) (indexEncoder, error) {
	encoder, err := entries.NewEncoder(ctx, table, indexes)
	if err != nil {
		return nil, err
	}
	if encoder.AcceptWarnings(); len(table.UnverifiedIndexes) == 0 {
		return encoder, nil
	}
	return &placeholderEncoder{Encoder: encoder, ctx: ctx}, nil
}

func (encoder *placeholderEncoder) AppendEntries(destination *block.Vector, rows *block.Rows) (err error) {
	for position := 0; position < encoder.GetIndexCount() && err == nil; position++ {
		err = encoder.AppendIndexEntries(position, destination, rows)
	}
	return err
}

func (encoder *placeholderEncoder) AppendIndexEntries(position int, destination *block.Vector, rows *block.Rows) error {
	encoder.encoded.Reset()
	switch err := encoder.Encoder.AppendIndexEntries(position, &encoder.encoded, rows); {
	case err == nil:
		destination.AppendRange(&encoder.encoded, 0, encoder.encoded.Len())
	case encoder.ctx.Err() != nil:
		return encoder.ctx.Err()
	case rows.Len() == 1:
		destination.Append(encoder.GetIndexEncoder(position).AppendPlaceholderEntry(nil, rows.Keys.At(0)))
	default:
		for single := range entries.SplitRows(rows, 1) {
			if err := encoder.AppendIndexEntries(position, destination, single); err != nil {
				return err
			}
		}
	}
	return nil
}
