package files

import "time"

const (
	// minRatedBytes excludes the writes whose duration is mostly latency.
	minRatedBytes = 256 << 10
	// Each slower write lowers the peak rate by this part of it.
	peakRateDecayDivisor = 1024
)

// GetPeakWriteRate returns the bytes per second of the fastest recent direct write, or 0. The slower ones
// have waited for other requests.
func (store *Store) GetPeakWriteRate() uint64 { return store.peakWriteRate.Load() }

// recordDirectWrite may lose a concurrent sample.
func (store *Store) recordDirectWrite(sizeBytes int, duration time.Duration) {
	if peak := store.peakWriteRate.Load(); sizeBytes >= minRatedBytes && duration > 0 {
		store.peakWriteRate.Store(max(peak-peak/peakRateDecayDivisor, uint64(float64(sizeBytes)/duration.Seconds())))
	}
}
