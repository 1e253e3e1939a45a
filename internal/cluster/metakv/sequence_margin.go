package metakv

// A recovered meta may lack the last writes of an AUTO_INCREMENT counter. A gateway therefore uses values only within a margin above
// a counter that the stores have persisted, and a recovery skips that margin. See journal/bugs/recovered-meta-reissues-deleted-id.md.

import (
	"context"
	"errors"
	"math"
	"slices"
)

// The margin is minMarginCount plus a fraction of the used values, but at most a fraction of those that any integer type has left.
const (
	minMarginCount         = 1024
	usedMarginDivisor      = 16
	remainingMarginDivisor = 4
)

// exhaustedCounters holds, in ascending order, the counter of each integer type after its last value.
var exhaustedCounters = []uint64{1 << 7, 1 << 8, 1 << 15, 1 << 16, 1 << 23, 1 << 24, 1 << 31, 1 << 32, 1 << 63, math.MaxUint64}

// AddSequenceMargin returns the value at which a recovery continues from counter. It never decreases with counter.
func AddSequenceMargin(counter uint64) uint64 {
	typeIndex, _ := slices.BinarySearch(exhaustedCounters, counter)
	return counter + min(minMarginCount+counter/usedMarginDivisor, (exhaustedCounters[typeIndex]-counter)/remainingMarginDivisor)
}

// SkipSequenceMargins applies AddSequenceMargin to every counter. A repetition only widens the gaps.
func SkipSequenceMargins(ctx context.Context, store Store) error {
	entries, _, err := store.List(ctx, SequencePrefix)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(entries, MaxOperationCount) {
		var conditions []Condition
		var operations []Operation
		for _, entry := range batch {
			// A gateway reports a malformed counter.
			if counter, err := DecodeNumber(entry); err == nil {
				conditions = append(conditions, RequireModifiedAt(entry.Key, entry.ModRevision))
				operations = append(operations, Put(entry.Key, EncodeNumber(AddSequenceMargin(counter))))
			}
		}
		if result, err := store.Commit(ctx, conditions, operations...); err != nil {
			return err
		} else if !result.IsApplied {
			return errors.New("an AUTO_INCREMENT counter has changed during the recovery")
		}
	}
	return nil
}
