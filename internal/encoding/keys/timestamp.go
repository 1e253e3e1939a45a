package keys

import "time"

// A timestamp is Unix milliseconds shifted left by logicalBits, plus a counter. Only the oracle
// issues timestamps; their physical part affects progress, never safety.
const logicalBits = 18

// MaxCounter masks the counter of a timestamp.
const MaxCounter = 1<<logicalBits - 1

// TimestampStride separates the timestamps of one meta node. The remainder identifies the node, and is never TimestampStride - 1.
const TimestampStride = 8

// MakeTimestamp returns the first timestamp of a millisecond.
func MakeTimestamp(wallTime time.Time) uint64 {
	return uint64(wallTime.UnixMilli()) << logicalBits
}

// GetWallTime returns the physical part of a timestamp.
func GetWallTime(timestamp uint64) time.Time {
	return time.UnixMilli(int64(timestamp >> logicalBits))
}

// AddDuration returns timestamp advanced by duration, which may be negative. It returns 0 for a time before 1970.
func AddDuration(timestamp uint64, duration time.Duration) uint64 {
	offset := duration.Milliseconds() << logicalBits
	if offset < 0 && uint64(-offset) > timestamp {
		return 0
	}
	return timestamp + uint64(offset)
}
