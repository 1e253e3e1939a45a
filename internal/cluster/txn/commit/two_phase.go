package commit

// A commit in two phases locks all its keys, takes its commit timestamp, and commits the keys of the primary key's range.

import (
	"context"
	"errors"

	"rangefill/internal/cluster/txn/operation"
)

// keyInterval is keys[first:end].
type keyInterval struct{ first, end int }

func (attempt *attempt) commitInTwoPhases(ctx context.Context) (uint64, error) {
	// Readers pass the other locks for as long as the primary key has none, so an unavailable index blocks no row.
	primary := attempt.primaryIndex
	return attempt.continueInTwoPhases(ctx, keyInterval{0, primary}, keyInterval{primary + 1, len(attempt.keys)}, keyInterval{primary, primary + 1})
}

// continueInTwoPhases locks the keys of unlockedIntervals in that order, and commits the primary key at a new timestamp.
func (attempt *attempt) continueInTwoPhases(ctx context.Context, unlockedIntervals ...keyInterval) (commitTimestamp uint64, err error) {
	if err = attempt.lockKeys(ctx, unlockedIntervals); err == nil {
		commitTimestamp, err = attempt.takeValidatedTimestamp(ctx)
	}
	if existing, isDuplicate := errors.AsType[*operation.KeyExistsError](err); isDuplicate && attempt.IsIDSpare {
		// That prewrite has counted as a read at the start timestamp, which is too old for an answer.
		return 0, &operation.ConflictError{Key: existing.Key, Reason: "the key existed before the transaction began"}
	} else if err != nil {
		return 0, err
	}
	if commitTimestamp, err = attempt.resolvePrimary(ctx, commitTimestamp); err == nil && commitTimestamp == 0 {
		err = errLocksExpired
	}
	return commitTimestamp, err
}

func (attempt *attempt) lockKeys(ctx context.Context, intervals []keyInterval) error {
	for _, interval := range intervals {
		for first := interval.first; first < interval.end; {
			pageEnd := attempt.findPageEnd(first, interval.end)
			pageContext, cancel := attempt.Scope.MakeContext(ctx)
			err := attempt.prewritePage(pageContext, first, pageEnd, nil)
			if cancel(); err != nil {
				return operation.ConvertError(err)
			}
			first = pageEnd
		}
	}
	return nil
}

// takeValidatedTimestamp requires that the attempt holds all its locks.
func (attempt *attempt) takeValidatedTimestamp(ctx context.Context) (uint64, error) {
	for ctx = attempt.Scope.WatchOutages(ctx); ; {
		oracleContext, cancel := attempt.Scope.MakeContext(ctx)
		issued, err := attempt.receiveTimestamp(oracleContext, attempt.Scope.KV.GetTimestamp)
		if cancel(); err == nil && attempt.ValidateReads != nil {
			err = attempt.ValidateReads(ctx, issued.GetTimestamp())
		}
		if !errors.Is(err, operation.ErrTimestampRejected) {
			return issued.GetTimestamp(), err
		}
	}
}
