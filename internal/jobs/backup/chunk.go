package backup

import (
	"bytes"
	"fmt"
	"slices"

	"rangefill/internal/encoding/block"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/rpc/pb"
)

// chunkMerger orders the rows of a scanned chunk, whose blocks may overlap. The zero value is ready to use.
type chunkMerger struct{ blocks []block.Rows }

// blockCursor is the rest of a block, which is not empty.
type blockCursor struct {
	rows    *block.Rows
	nextRow int
}

func (cursor blockCursor) getKey() []byte { return cursor.rows.Keys.At(cursor.nextRow) }

func compareCursors(left, right blockCursor) int { return bytes.Compare(left.getKey(), right.getKey()) }

// visitRows calls visit with consecutive rows, in key order.
func (merger *chunkMerger) visitRows(chunk *pb.ScanChunk, visit func(rows *block.Rows, firstRow, endRow int)) error {
	merger.blocks = append(merger.blocks, make([]block.Rows, max(len(chunk.Blocks)-len(merger.blocks), 0))...)
	var cursors []blockCursor
	var rowCount uint64
	for index, rowBlock := range chunk.Blocks {
		rows := &merger.blocks[index]
		if err := entries.DecodeRowBlock(rows, rowBlock); err != nil {
			return err
		}
		if rowCount += uint64(rows.Len()); rows.Len() > 0 {
			cursors = append(cursors, blockCursor{rows: rows})
		}
	}
	if rowCount != chunk.RowCount {
		return fmt.Errorf("%w: a scan chunk has %d rows (expected %d)", worker.ErrDefect, rowCount, chunk.RowCount)
	}
	for slices.SortFunc(cursors, compareCursors); len(cursors) > 0; {
		first, endRow := &cursors[0], cursors[0].rows.Len()
		if len(cursors) > 1 {
			endRow = first.rows.Keys.FindAbove(first.nextRow, cursors[1].getKey())
		}
		visit(first.rows, first.nextRow, endRow)
		if first.nextRow = endRow; endRow == first.rows.Len() {
			cursors = cursors[1:]
		}
		for index := 1; index < len(cursors) && compareCursors(cursors[index-1], cursors[index]) > 0; index++ {
			cursors[index-1], cursors[index] = cursors[index], cursors[index-1]
		}
	}
	return nil
}
