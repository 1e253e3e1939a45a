package blockscan

import (
	"fmt"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

// decoder turns chunks into batches. A batch is consecutive rows, with one field for each of Source.ColumnIndexes.
type decoder struct {
	source     *Source
	projection *rowcodec.Projection
	// overlay is the first block of a chunk. Only its rows may lie between those of other blocks.
	overlay, current, merged, entryRows block.Rows
}

func newDecoder(source *Source) *decoder {
	return &decoder{
		source: source, projection: source.Table.NewProjection(source.listColumns()),
		entryRows: block.Rows{Fields: make([]block.Vector, len(source.ColumnIndexes))},
	}
}

func decodeBlock(rows *block.Rows, encoded *pb.RowBlock, needsKeys bool) error {
	decode := block.DecodeFields
	if needsKeys {
		decode = block.Decode
	}
	if err := decode(rows, encoded.Data); err != nil {
		return fmt.Errorf("decode a scanned block: %w", err)
	}
	rows.RemoveRows(encoded.ExcludedRows)
	return nil
}

// visitBatches calls visit with the rows of chunk in key order. A batch is not empty, and is valid during the call.
func (decoder *decoder) visitBatches(chunk *pb.ScanChunk, visit func(batch *block.Rows) error) error {
	overlay, mergedCount := &decoder.overlay, 0
	// Rows without fields have no order.
	hasFields := len(decoder.source.ColumnIndexes) > 0
	needsKeys := hasFields && decoder.source.Index != nil || decoder.projection.NeedsKeys()
	overlay.Reset()
	for index, encoded := range chunk.Blocks {
		rows, isLast := &decoder.current, index == len(chunk.Blocks)-1
		if index == 0 && !isLast && hasFields {
			rows = overlay
		}
		if err := decodeBlock(rows, encoded, needsKeys || rows == overlay || mergedCount < overlay.Len()); err != nil {
			return err
		} else if rows == overlay {
			continue
		}
		if mergedCount < overlay.Len() {
			rows, mergedCount = &decoder.merged, decoder.mergeOverlay(mergedCount, isLast)
		}
		batch, err := decoder.decodeColumns(rows)
		if err == nil && batch.Len() > 0 {
			err = visit(batch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mergeOverlay sets merged to current and the rows of overlay from start on that precede its last row, or all of them
// if isLast. It returns the next start.
func (decoder *decoder) mergeOverlay(start int, isLast bool) int {
	overlay, current, merged := &decoder.overlay, &decoder.current, &decoder.merged
	merged.Reset()
	for from := 0; from < current.Len(); {
		end, to := overlay.Keys.FindAbove(start, current.Keys.At(from)), current.Len()
		if end < overlay.Len() {
			to = current.Keys.FindAbove(from+1, overlay.Keys.At(end))
		}
		merged.AppendRange(overlay, start, end)
		merged.AppendRange(current, from, to)
		start, from = end, to
	}
	if isLast {
		merged.AppendRange(overlay, start, overlay.Len())
	}
	return start
}

func (decoder *decoder) decodeColumns(stored *block.Rows) (*block.Rows, error) {
	source, rows := decoder.source, &decoder.entryRows
	if source.Index == nil || len(source.ColumnIndexes) == 0 {
		return decoder.projection.DecodeColumns(stored)
	}
	rows.Keys = stored.Keys
	return rows, source.Index.DecodeEntries(rows, source.ColumnIndexes)
}

// appendRow copies the fields of one row, without its key.
func appendRow(destination, source *block.Rows, row int) {
	if destination.Fields == nil {
		destination.Fields = make([]block.Vector, len(source.Fields))
	}
	destination.Keys.ExtendUniform(1, 0)
	for field := range source.Fields {
		destination.Fields[field].Append(source.Fields[field].At(row))
	}
}
