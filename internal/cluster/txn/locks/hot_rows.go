package locks

import (
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"rangefill/internal/platform/concurrency"
)

const (
	// hotDuration is how long a row stays hot after several writers have waited for it.
	hotDuration     = 2 * time.Second
	hotRowSlotCount = 1 << 14
)

// HotRows is a direct-mapped set of the rows that are contended. It is a hint: the first attempt of a
// retryable transaction that locks a hot row fails at once, so that its retry queues for the row.
type HotRows struct {
	runtime      concurrency.Runtime
	creationTime time.Time
	slots        [hotRowSlotCount]struct {
		hash atomic.Uint64
		// expiry is a duration since creationTime.
		expiry atomic.Int64
	}
	// progressUptimes is indexed like slots. Rows that share an element also share their progress.
	progressUptimes [hotRowSlotCount]atomic.Int64
}

// IsHot reports whether rowKey was marked within hotDuration.
func (rows *HotRows) IsHot(rowKey []byte) bool {
	hash := xxh3.Hash(rowKey)
	slot := &rows.slots[hash%hotRowSlotCount]
	return slot.hash.Load() == hash && rows.runtime.Now().Sub(rows.creationTime) < time.Duration(slot.expiry.Load())
}

// SetHot marks or unmarks rowKey.
func (rows *HotRows) SetHot(rowKey []byte, isHot bool) {
	hash := xxh3.Hash(rowKey)
	slot := &rows.slots[hash%hotRowSlotCount]
	if !isHot {
		slot.hash.CompareAndSwap(hash, 0)
		return
	}
	slot.expiry.Store(int64(rows.runtime.Now().Sub(rows.creationTime) + hotDuration))
	slot.hash.Store(hash)
}

// RecordProgress follows a commit of rowKey, and its leader's answer to a writer that waits for its lock.
func (rows *HotRows) RecordProgress(rowKey []byte) {
	rows.progressUptimes[xxh3.Hash(rowKey)%hotRowSlotCount].Store(int64(rows.runtime.GetUptime()))
}

// HasProgressWithin reports whether, in the last duration, a queued writer of the row with that xxh3 hash has committed
// or has waited at a responsive leader. Another client would then not serve the row's writers sooner.
func (rows *HotRows) HasProgressWithin(rowHash uint64, duration time.Duration) bool {
	progressUptime := time.Duration(rows.progressUptimes[rowHash%hotRowSlotCount].Load())
	return progressUptime != 0 && rows.runtime.GetUptime()-progressUptime < duration
}
