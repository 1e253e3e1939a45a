package threads

// Linux often wakes a thread on a busy core although others are idle, and notices the end of a time slice only
// at its next tick, up to 4 ms later. So bulk work offers its core about every 0.1 ms. See journal/core-yielding.md.

import "sync/atomic"

// YieldIntervalBytes is how much bulk data a thread may encrypt or copy between two calls of YieldCore.
const YieldIntervalBytes = 128 << 10

var isYielding atomic.Bool

// SetYielding enables YieldCore in this process. Each yield forfeits the rest of a time slice, so the threads' slices must be short.
func SetYielding(isEnabled bool) { isYielding.Store(isEnabled) }

// YieldCore lets the threads that wait for the caller's core run first. It has no effect before SetYielding.
func YieldCore() {
	if isYielding.Load() {
		yieldThread()
	}
}
