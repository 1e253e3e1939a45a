package threads

// Linux often wakes a thread on a busy core although others are idle, and notices the end of a time slice only
// at its next tick, up to 4 ms later. So bulk work offers its core about every 0.1 ms. See journal/core-yielding.md.

import (
	"io"
	"slices"
	"sync/atomic"
)

// YieldIntervalBytes is how much bulk data a thread may encrypt or copy between two calls of YieldCore.
const YieldIntervalBytes = 128 << 10

var isYielding atomic.Bool

// SetYielding enables YieldCore in this process. Each yield forfeits the rest of a time slice, so the threads' slices must be short.
func SetYielding(isEnabled bool) { isYielding.Store(isEnabled) }

// IsYielding reports the last value of SetYielding, which is whether bulk work competes with foreground traffic.
func IsYielding() bool { return isYielding.Load() }

// YieldCore lets the threads that wait for the caller's core run first. It has no effect before SetYielding.
func YieldCore() {
	if isYielding.Load() {
		yieldThread()
	}
}

// WriteWithYields writes data, and calls YieldCore after every YieldIntervalBytes.
func WriteWithYields(writer io.Writer, data []byte) error {
	for chunk := range slices.Chunk(data, YieldIntervalBytes) {
		if _, err := writer.Write(chunk); err != nil {
			return err
		}
		YieldCore()
	}
	return nil
}
