package mvcc

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"rangefill/internal/rpc/pb"
)

// unitKeyCount is the number of keys that one unit of background work visits.
const unitKeyCount = 8192

// UnitRunner runs one short unit of background work, after any wait for admission.
type UnitRunner func(unit func() error) error

// runInUnits calls step until it returns false or fails, unitKeyCount times per unit.
func runInUnits(runUnit UnitRunner, step func() (hasMore bool, err error)) (err error) {
	for hasMore := true; hasMore && err == nil; {
		err = runUnit(func() (err error) {
			for count := 0; count < unitKeyCount && hasMore && err == nil; count++ {
				hasMore, err = step()
			}
			return err
		})
	}
	return err
}

// ComputeChecksum sums the hashes of the rows that are visible at timestamp, or returns locks. The
// result does not depend on how rows are divided between base and delta, or between ranges.
func (engine *Engine) ComputeChecksum(view View, span *pb.Span, timestamp uint64, runUnit UnitRunner) (*pb.RangeChecksum, error) {
	cursor, err := engine.openRowCursor(view, &pb.ScanRequest{Span: span, Timestamp: timestamp})
	if err != nil {
		return nil, err
	}
	defer cursor.close()
	result := &pb.RangeChecksum{}
	var row []byte
	err = runInUnits(runUnit, func() (bool, error) {
		switch {
		case !cursor.next():
			return false, cursor.getError()
		case cursor.isLocked():
			result = &pb.RangeChecksum{Locks: cursor.delta.collectLocks(maxScanKeyCount)}
			return false, nil
		case cursor.hasRow():
			key := cursor.getKey()
			row = cursor.appendValue(append(binary.AppendUvarint(row[:0], uint64(len(key))), key...))
			result.RowCount++
			result.Checksum += xxh3.Hash(row)
		}
		return true, nil
	})
	return result, err
}
