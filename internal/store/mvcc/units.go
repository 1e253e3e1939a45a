package mvcc

import "errors"

// A unit of background work ends at the first of these limits.
const (
	unitKeyCount = 8192
	unitBytes    = 1 << 20
)

var errLocked = errors.New("the span has a lock")

// UnitRunner runs one short unit of background work, after any wait for admission.
type UnitRunner func(unit func() error) error

// runInUnits calls step, which handles one key of sizeBytes, until it returns false or fails.
func runInUnits(runUnit UnitRunner, step func() (sizeBytes int, hasMore bool, err error)) (err error) {
	for hasMore := true; hasMore && err == nil; {
		err = runUnit(func() (err error) {
			for count, totalBytes := 0, 0; count < unitKeyCount && totalBytes < unitBytes && hasMore && err == nil; count++ {
				var sizeBytes int
				sizeBytes, hasMore, err = step()
				totalBytes += sizeBytes
			}
			return err
		})
	}
	return err
}

// visitRows calls visit at each remaining row. It stops at a lock with errLocked.
func (cursor *rowCursor) visitRows(runUnit UnitRunner, visit func() error) error {
	return runInUnits(runUnit, func() (int, bool, error) {
		if !cursor.next() {
			return 0, false, cursor.err
		}
		if cursor.isLocked() {
			return 0, false, errLocked
		}
		exists, err := cursor.readRow()
		if exists {
			err = visit()
		}
		return cursor.row.GetSizeBytes(), true, err
	})
}
