package catalog

import (
	"context"
	"errors"
	"math"

	"rangefill/internal/concurrency"
	"rangefill/internal/metakv"
)

const (
	minIDBlockSize = 64
	maxIDBlockSize = 1 << 16
)

// ErrSequenceExhausted means that a table has used its greatest AUTO_INCREMENT value.
var ErrSequenceExhausted = errors.New("no AUTO_INCREMENT value is left")

// SetAutoIncrement returns the operation that makes nextValue the first AUTO_INCREMENT value of a
// table that no gateway has written. A new table's id is the id of its keyspace.
func SetAutoIncrement(tableID, nextValue uint64) metakv.Operation {
	return metakv.Put(makeIDKey(autoIncrementPrefix, tableID), metakv.EncodeNumber(nextValue))
}

// Sequence issues one table's AUTO_INCREMENT values, or hidden row ids, from blocks that it reserves
// in etcd. Values are unique in the cluster and ascend within one Sequence; there may be gaps. A
// gateway keeps one per keyspace of rows. It is safe for concurrent use.
type Sequence struct {
	catalog *Catalog
	key     string

	// condition guards the fields below.
	condition   *concurrency.Condition
	isReserving bool
	// The reserved block is [nextValue, endValue).
	nextValue, endValue uint64
	blockSize           uint64
}

// NewSequence returns a Sequence with no reserved values.
func (catalog *Catalog) NewSequence(tableID uint64) *Sequence {
	return &Sequence{
		catalog: catalog, key: makeIDKey(autoIncrementPrefix, tableID),
		condition: concurrency.NewCondition(catalog.runtime), blockSize: minIDBlockSize,
	}
}

// AllocateValue returns the next value, starting at 1.
func (sequence *Sequence) AllocateValue(ctx context.Context) (uint64, error) {
	sequence.condition.Lock()
	defer sequence.condition.Unlock()
	if err := sequence.reserveFrom(ctx, 1); err != nil {
		return 0, err
	}
	sequence.nextValue++
	return sequence.nextValue - 1, nil
}

// PeekValue returns what AllocateValue would return, without reserving anything.
func (sequence *Sequence) PeekValue(ctx context.Context) (uint64, error) {
	sequence.condition.Lock()
	nextValue, endValue := sequence.nextValue, sequence.endValue
	sequence.condition.Unlock()
	if nextValue < endValue {
		return nextValue, nil
	}
	entry, err := sequence.catalog.store.Get(ctx, sequence.key)
	if err != nil {
		return 0, err
	}
	nextValue, err = metakv.DecodeNumber(entry)
	return max(nextValue, 1), err
}

// ObserveValue records an explicit value, so that this Sequence and all blocks reserved later issue
// only greater ones. A block that another gateway reserved earlier may still contain it.
func (sequence *Sequence) ObserveValue(ctx context.Context, value uint64) error {
	sequence.condition.Lock()
	defer sequence.condition.Unlock()
	if value < sequence.nextValue {
		return nil
	}
	if err := sequence.reserveFrom(ctx, min(value, math.MaxUint64-1)+1); !errors.Is(err, ErrSequenceExhausted) {
		return err
	}
	return nil
}

// reserveFrom makes the block non-empty with nextValue at least minimum. The caller holds the mutex.
func (sequence *Sequence) reserveFrom(ctx context.Context, minimum uint64) error {
	if err := sequence.condition.WaitUntil(ctx, func() bool { return !sequence.isReserving }); err != nil {
		return err
	}
	if sequence.nextValue = max(sequence.nextValue, minimum); sequence.nextValue < sequence.endValue {
		return nil
	}
	minimum, blockSize := sequence.nextValue, sequence.blockSize
	sequence.isReserving = true
	sequence.condition.Unlock()
	firstValue, endValue, err := sequence.reserveBlock(ctx, minimum, blockSize)
	sequence.condition.Lock()
	sequence.isReserving = false
	sequence.condition.Broadcast()
	if err != nil {
		return err
	}
	sequence.nextValue, sequence.endValue, sequence.blockSize = firstValue, endValue, min(2*blockSize, maxIDBlockSize)
	if firstValue == endValue {
		return ErrSequenceExhausted
	}
	return nil
}

func (sequence *Sequence) reserveBlock(ctx context.Context, minimum, blockSize uint64) (firstValue, endValue uint64, err error) {
	for {
		entry, err := sequence.catalog.store.Get(ctx, sequence.key)
		if err != nil {
			return 0, 0, err
		}
		if firstValue, err = metakv.DecodeNumber(entry); err != nil {
			return 0, 0, err
		}
		firstValue = max(firstValue, minimum)
		endValue = firstValue + min(blockSize, math.MaxUint64-firstValue)
		result, _, err := sequence.catalog.commit(ctx, []metakv.Condition{metakv.RequireModifiedAt(sequence.key, entry.ModRevision)},
			metakv.Put(sequence.key, metakv.EncodeNumber(endValue)))
		if err != nil || result.IsApplied {
			return firstValue, endValue, err
		}
	}
}
