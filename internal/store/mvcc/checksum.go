package mvcc

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
)

// ComputeChecksum sums the hashes of the rows that are visible at timestamp, or returns locks. The
// result does not depend on how rows are divided between base and delta, or between ranges.
func (engine *Engine) ComputeChecksum(view View, span *pb.Span, timestamp uint64, trimsTuples bool, runUnit UnitRunner) (*pb.RangeChecksum, error) {
	if err := checkRead(view.State, span, timestamp); err != nil {
		return nil, err
	}
	cursor, err := engine.openRowCursor(view, rowCursorOptions{span: span, timestamp: timestamp, pattern: segment.BulkScan})
	if err != nil {
		return nil, err
	}
	defer cursor.close()
	result := &pb.RangeChecksum{}
	var row []byte
	err = cursor.visitRows(runUnit, func() error {
		row = cursor.row.AppendTuple(append(binary.AppendUvarint(row[:0], uint64(len(cursor.key))), cursor.key...))
		if trimsTuples {
			row = keys.TrimTuple(row)
		}
		result.RowCount++
		result.Checksum += xxh3.Hash(row)
		return nil
	})
	if errors.Is(err, errLocked) {
		return &pb.RangeChecksum{Locks: cursor.delta.collectLocks(maxScanKeyCount)}, nil
	}
	return result, err
}
