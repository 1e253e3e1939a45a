package isolation

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"rangefill/internal/cluster/txn/buffer"
	"rangefill/internal/cluster/txn/operation"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

var errReadChanged = &operation.ConflictError{Reason: "another transaction has changed rows that a write or a locking read of this one has read"}

// FindCommonTimestamp returns a timestamp at which all recorded reads and all buffered rows have their results: that of
// the first record, or reader.Timestamp. Without one, a statement may depend on a commit that an earlier one has missed.
func (reads *Records) FindCommonTimestamp(ctx context.Context, reader Reader, writes buffer.Writes) (uint64, error) {
	lastTimestamp := reader.Timestamp
	records := reads.listUnlockedRecords()
	firstTimestamp := lastTimestamp
	for _, record := range records {
		firstTimestamp = min(firstTimestamp, record.timestamp)
	}
	if firstTimestamp == lastTimestamp || faults.IsDisabled(faults.CommonTimestamp) {
		return lastTimestamp, nil
	}
	checkLast := func() (uint64, error) { return lastTimestamp, reader.compareRecords(ctx, records, lastTimestamp) }
	if reads.MinSerialTimestamp > firstTimestamp {
		return checkLast()
	}
	allRecords := slices.Concat(records, slices.DeleteFunc(reads.listRecords(ValidateIfEarlier), func(record *ReadRecord) bool { return record.timestamp < firstTimestamp }))
	if slices.ContainsFunc(allRecords, func(record *ReadRecord) bool { return record.MinTimestamp > firstTimestamp }) {
		return checkLast()
	}
	var laterKeys, laterSharedKeys [][]byte
	writes.Ascend(func(buffered buffer.Write) bool {
		if buffered.IsShared && buffered.ReadTimestamp > firstTimestamp {
			laterSharedKeys = append(laterSharedKeys, buffered.Key)
		} else if !buffered.IsShared && buffered.IsConflictChecked() && buffered.ExclusiveTimestamp > firstTimestamp {
			if laterKeys = append(laterKeys, buffered.Key); !buffered.IsRow {
				allRecords = append(allRecords, makeGuardRecord(buffered))
			}
		}
		return true
	})
	checkFirst := func() (uint64, error) {
		isUnchanged, err := reader.HasNoCommitSince(ctx, firstTimestamp, laterKeys, true)
		if isUnchanged {
			isUnchanged, err = reader.HasNoCommitSince(ctx, firstTimestamp, laterSharedKeys, false)
		}
		if !isUnchanged {
			return 0, cmp.Or[error](err, errReadChanged)
		}
		if err = reader.compareRecords(ctx, allRecords, firstTimestamp); err == nil && !faults.IsDisabled(faults.CommonExclusiveTimestamp) {
			// A share below reader.Timestamp can still arrive.
			writes.SetExclusiveTimestamp(laterKeys, firstTimestamp)
		}
		return firstTimestamp, err
	}
	checks := []func() (uint64, error){checkLast, checkFirst}
	if len(laterKeys)+len(laterSharedKeys)+countComparedRows(allRecords, firstTimestamp) < countComparedRows(records, lastTimestamp) {
		slices.Reverse(checks)
	}
	if timestamp, err := checks[0](); !errors.Is(err, errReadChanged) {
		return timestamp, err
	}
	return checks[1]()
}

// makeGuardRecord returns the search for the unique value of a guard. The removal of that value has left no commit on the guard.
func makeGuardRecord(buffered buffer.Write) *ReadRecord {
	span := &pb.Span{StartKey: buffered.Key, EndKey: keys.MakeSpanEnd(buffered.Key)}
	return &ReadRecord{timestamp: buffered.ReadTimestamp, spans: []*SpanRead{{span: span, isKeysOnly: true}}}
}
