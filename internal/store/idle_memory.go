package store

import (
	"context"
	"runtime"
	"runtime/debug"
	"time"

	"rangefill/internal/platform/concurrency"
)

// idleMemoryInterval is the least time without a request after which a store empties its caches.
const idleMemoryInterval = 15 * time.Second

// releaseIdleMemory returns the caches and the collector's headroom to the operating system, once
// per idle period. Both caches refill from the page cache. See journal/raft-scheduling.md.
func releaseIdleMemory(ctx context.Context, services Services) {
	for isReleased := false; concurrency.SleepUntilTick(ctx, concurrency.System, idleMemoryInterval) == nil; {
		if services.Manager.TakeActivityFlag() {
			isReleased = false
		} else if !isReleased {
			isReleased = true
			services.Data.EmptyFileCache()
			cancelReservation := services.BlockCache.Reserve(int(services.BlockCache.MaxSize()))
			cancelReservation()
			// A sync.Pool keeps its contents for one collection.
			runtime.GC()
			debug.FreeOSMemory()
		}
	}
}
