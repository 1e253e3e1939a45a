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

var errSliceDue = errors.New("the scan ends before this slice")

// ScanRows calls visitRows with consecutive rows at the validator's timestamp, which nothing holds. It returns the key at which
// the next validator continues: once isDue, or once garbage collection has passed the timestamp after some progress.
// rows is a buffer, and rowCount counts the rows before nextKey.
func (validator *ForeignKeyValidator) ScanRows(ctx context.Context, kv *kvclient.Client, options kvclient.ScanOptions, rows *block.Rows,
	isDue func() bool, visitRows func(*block.Rows) error,
) (nextKey []byte, rowCount uint64, err error) {
	var slice block.Rows
	var unvisitedKey []byte
	visitBlock := func() error {
		if len(validator.checks) == 0 {
			rowCount += uint64(rows.Len())
			return visitRows(rows)
		}
		for start := 0; start < rows.Len(); start += maxSliceRowCount {
			slice.Reset()
			slice.AppendRange(rows, start, min(start+maxSliceRowCount, rows.Len()))
			if unvisitedKey = bytes.Clone(slice.Keys.At(0)); rowCount > 0 && isDue() {
				return errSliceDue
			} else if err := visitRows(&slice); err != nil {
				return err
			}
			unvisitedKey, rowCount = nil, rowCount+uint64(slice.Len())
			kvclient.CountTransfer(ctx)
		}
		return nil
	}
	options.Timestamp = validator.Timestamp
	nextKey, err = kv.ScanBlocks(ctx, options, func(chunk *pb.ScanChunk) (err error) {
		for position := 0; position < len(chunk.Blocks) && err == nil; position++ {
			if err = entries.DecodeRowBlock(rows, chunk.Blocks[position]); err == nil {
				err = visitBlock()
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
