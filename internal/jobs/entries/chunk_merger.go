package entries

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"rangefill/internal/encoding/block"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// ErrChunkRowCount means that the blocks of a scanned chunk contradict its row count.
var ErrChunkRowCount = errors.New("a scan chunk has a wrong number of rows")

// ChunkMerger orders the rows of a scanned chunk, whose blocks may overlap. The zero value is ready to use.
type ChunkMerger struct{ blocks []block.Rows }

// blockCursor is the rest of a block, which is not empty.
type blockCursor struct {
	rows    *block.Rows
	nextRow int
}

func (cursor blockCursor) getKey() []byte { return cursor.rows.Keys.At(cursor.nextRow) }

func compareCursors(left, right blockCursor) int { return bytes.Compare(left.getKey(), right.getKey()) }

// VisitRows calls visit with consecutive rows, in key order.
func (merger *ChunkMerger) VisitRows(chunk *pb.ScanChunk, visit func(rows *block.Rows, firstRow, endRow int) error) error {
	merger.blocks = append(merger.blocks, make([]block.Rows, max(len(chunk.Blocks)-len(merger.blocks), 0))...)
	var cursors []blockCursor
	var rowCount uint64
	for index, rowBlock := range chunk.Blocks {
		rows := &merger.blocks[index]
		if err := DecodeRowBlock(rows, rowBlock); err != nil {
			return err
		}
		if rowCount += uint64(rows.Len()); rows.Len() > 0 {
			cursors = append(cursors, blockCursor{rows: rows})
		}
	}
	if rowCount != chunk.RowCount {
		return fmt.Errorf("%w: row_count=%d (expected %d)", ErrChunkRowCount, rowCount, chunk.RowCount)
	}
	for ; len(cursors) > 0 && faults.IsDisabled(faults.SliceOrder); cursors = cursors[1:] {
		if err := visit(cursors[0].rows, 0, cursors[0].rows.Len()); err != nil {
			return err
		}
	}
	for slices.SortFunc(cursors, compareCursors); len(cursors) > 0; {
		first, endRow := &cursors[0], cursors[0].rows.Len()
		if len(cursors) > 1 {
			endRow = first.rows.Keys.FindAbove(first.nextRow, cursors[1].getKey())
		}
		if err := visit(first.rows, first.nextRow, endRow); err != nil {
			return err
		}
		if first.nextRow = endRow; endRow == first.rows.Len() {
			cursors = cursors[1:]
		}
		for index := 1; index < len(cursors) && compareCursors(cursors[index-1], cursors[index]) > 0; index++ {
			cursors[index-1], cursors[index] = cursors[index], cursors[index-1]
		}
	}
	return nil
}
