package schemachange

import (
	"bytes"
	"context"
	"errors"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/rpc/pb"
)

// maxSliceRowCount bounds the parent lookups that the loss of a snapshot discards, and by which a checkpoint is late.
const maxSliceRowCount = 1024

// firstSliceRowCount takes one round of lookups, so that a scan progresses even if a full slice outlasts its snapshot. The next slices double.
const firstSliceRowCount = maxConcurrentReads

var errSliceDue = errors.New("the scan ends before this slice")

// ScanRows calls visitRows with consecutive rows at the validator's timestamp, which nothing holds. It returns the key at which
// the next validator continues: once isDue, or once garbage collection has passed the timestamp after some progress.
// rows is a buffer, and rowCount counts the rows before nextKey.
func (validator *ForeignKeyValidator) ScanRows(ctx context.Context, kv *kvclient.Client, options kvclient.ScanOptions, rows *block.Rows,
	isDue func() bool, visitRows func(*block.Rows) error,
) (nextKey []byte, rowCount uint64, err error) {
	var merger entries.ChunkMerger
	var unvisitedKey []byte
	sliceRowCount := firstSliceRowCount
	visitSlice := func() error {
		if unvisitedKey = bytes.Clone(rows.Keys.At(0)); rowCount > 0 && isDue() {
			return errSliceDue
		} else if err := visitRows(rows); err != nil {
			return err
		}
		unvisitedKey, rowCount = nil, rowCount+uint64(rows.Len())
		sliceRowCount = min(2*sliceRowCount, maxSliceRowCount)
		rows.Reset()
		kvclient.CountTransfer(ctx)
		return nil
	}
	addRows := func(source *block.Rows, firstRow, endRow int) (err error) {
		for firstRow < endRow && err == nil {
			sliceEndRow := min(endRow, firstRow+sliceRowCount-rows.Len())
			rows.AppendRange(source, firstRow, sliceEndRow)
			if firstRow = sliceEndRow; rows.Len() == sliceRowCount {
				err = visitSlice()
			}
		}
		return err
	}
	options.Timestamp = validator.Timestamp
	nextKey, err = kv.ScanBlocks(ctx, options, func(chunk *pb.ScanChunk) (err error) {
		if len(validator.checks) > 0 {
			// The scan can end within a chunk, whose first block is not ordered with the others.
			rows.Reset()
			if err = merger.VisitRows(chunk, addRows); err == nil && rows.Len() > 0 {
				err = visitSlice()
			}
			return err
		}
		for position := 0; position < len(chunk.Blocks) && err == nil; position++ {
			if err = entries.DecodeRowBlock(rows, chunk.Blocks[position]); err == nil {
				rowCount, err = rowCount+uint64(rows.Len()), visitRows(rows)
			}
		}
		return err
	})
	if !errors.Is(err, errSliceDue) && (pb.GetErrorCode(err) != pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT || rowCount == 0) {
		return nextKey, rowCount, err
	}
	if unvisitedKey != nil {
		nextKey = unvisitedKey
	}
	return nextKey, rowCount, nil
}
