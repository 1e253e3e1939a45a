// Package clockhistory converts between the meta leader's wall clock and the timestamps that it has granted.
//
// The physical part of a timestamp differs from the wall clock after a failover or a step of that clock, and then approaches
// it at a fixed rate. The oracle records each such event. See journal/bugs/as-of-misses-commits-after-failover.md.
package clockhistory

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
)

const (
	// SlewDivisor limits the correction towards the wall clock to a tenth of the elapsed time.
	SlewDivisor = 10
	// ReservationDuration is the distance of the oracle's high-water mark from its clock, and so the largest jump of
	// the physical part at a failover.
	ReservationDuration = 2 * time.Second

	// HighWaterMarkKey is written by the oracles of all releases.
	HighWaterMarkKey = oraclePrefix + "high-water-mark"
	// oraclePrefix holds all keys of the oracle.
	oraclePrefix = "meta/timestamp-"
	anchorsKey   = oraclePrefix + "clock-anchors"
	boundKey     = oraclePrefix + "clock-bound"

	maxAnchorCount = 4096
	// recentAnchorCount limits the anchors in each heartbeat of a store.
	recentAnchorCount = 16
	// maxAnchorAge exceeds the longest retention of a table.
	maxAnchorAge = 31 * 24 * time.Hour
)

// Anchor is the oracle's state at one instant. Its fields are stored in this order, as big-endian integers.
type Anchor struct {
	WallNanoseconds int64
	// Offset is the physical time minus the wall time.
	Offset time.Duration
	// StallTimestamp, unless it is 0, means that the timestamps from it up to the anchor may have been granted at any time before the anchor.
	StallTimestamp uint64
}

func (anchor Anchor) getWallTime() time.Time { return time.Unix(0, anchor.WallNanoseconds) }

func (anchor Anchor) getTimestamp() uint64 {
	return MakePreciseTimestamp(anchor.getWallTime().Add(anchor.Offset))
}

// GetOffset returns what remains of Offset at wallTime.
func (anchor Anchor) GetOffset(wallTime time.Time) time.Duration {
	return SlewOffset(anchor.Offset, wallTime.Sub(anchor.getWallTime()))
}

// SlewOffset returns what remains of the physical time's offset from the wall time after elapsed.
func SlewOffset(offset, elapsed time.Duration) time.Duration {
	correction := max(elapsed, 0) / SlewDivisor
	return offset - min(max(offset, -correction), correction)
}

// MakePreciseTimestamp is keys.MakeTimestamp with the fraction of the millisecond in the logical part.
func MakePreciseTimestamp(physicalTime time.Time) uint64 {
	timestamp := keys.MakeTimestamp(physicalTime)
	return timestamp + uint64(physicalTime.Nanosecond()%1e6)*keys.AddDuration(0, time.Millisecond)/1e6
}

// GetPrecisePhysicalTime reverses MakePreciseTimestamp.
func GetPrecisePhysicalTime(timestamp uint64) time.Time {
	countPerMillisecond := keys.AddDuration(0, time.Millisecond)
	return keys.GetWallTime(timestamp).Add(time.Duration(timestamp % countPerMillisecond * 1e6 / countPerMillisecond))
}

// History is not safe for concurrent use. Before its first anchor, the physical time is the wall time.
type History struct {
	// Anchors ascend by their timestamps, and by their wall times unless that clock has stepped back.
	Anchors []Anchor
	// Bound is the timestamp up to which no stall can lack its anchor.
	Bound uint64
	// IsOutdated means that an oracle of 23a1ea9f has led since Bound was stored. It records neither failovers nor steps, so its time counts as a stall.
	IsOutdated bool
}

// Read returns the stored history.
func Read(ctx context.Context, metadata metakv.Store) (history History, err error) {
	entries, _, err := metadata.List(ctx, oraclePrefix)
	var boundRevision, markRevision int64
	for _, entry := range entries {
		switch entry.Key {
		case HighWaterMarkKey:
			markRevision = entry.ModRevision
		case anchorsKey:
			history.Anchors = decodeAnchors(entry.Value)
		case boundKey:
			history.Bound, err = metakv.DecodeNumber(entry)
			boundRevision = entry.ModRevision
		}
		if err != nil {
			return History{}, fmt.Errorf("decode key=%q: %w", entry.Key, err)
		}
	}
	history.IsOutdated = boundRevision < markRevision
	return history, err
}

// GetUnrecordedTimestamp requires IsOutdated. It returns where the stall starts: before the last write of Bound, which that write precedes.
func (history *History) GetUnrecordedTimestamp() uint64 {
	if len(history.Anchors) == 0 {
		return 1
	}
	// The stall must not absorb the last anchor, whose timestamp may have jumped ahead of the previous one's.
	return max(keys.AddDuration(history.Bound, -ReservationDuration), history.Anchors[len(history.Anchors)-1].getTimestamp()+1)
}

// PutBound returns the operation that stores Bound. It belongs to every write of the oracle.
func (history *History) PutBound() metakv.Operation {
	return metakv.Put(boundKey, metakv.EncodeNumber(history.Bound))
}

// PutAnchors returns the operation that stores Anchors.
func (history *History) PutAnchors() metakv.Operation {
	return metakv.Put(anchorsKey, encodeAnchors(history.Anchors))
}

// EncodeRecentAnchors returns the argument of RestoreAnchors.
func (history *History) EncodeRecentAnchors() []byte {
	return encodeAnchors(history.Anchors[max(len(history.Anchors)-recentAnchorCount, 0):])
}

func encodeAnchors(anchors []Anchor) []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, anchors) // The type has a fixed size.
	return encoded
}

func decodeAnchors(encoded []byte) []Anchor {
	anchors := make([]Anchor, len(encoded)/binary.Size(Anchor{}))
	_, _ = binary.Decode(encoded, binary.BigEndian, anchors) // encoded is long enough.
	return anchors
}

// AddAnchor joins adjacent stalls, and drops the oldest anchors. The time before the remaining ones then counts as a stall.
func (history *History) AddAnchor(anchor Anchor) {
	anchors := history.Anchors
	for ; len(anchors) > 0 && anchor.StallTimestamp != 0 && anchors[len(anchors)-1].getTimestamp() >= anchor.StallTimestamp; anchors = anchors[:len(anchors)-1] {
		if earlier := anchors[len(anchors)-1].StallTimestamp; earlier != 0 {
			anchor.StallTimestamp = min(anchor.StallTimestamp, earlier)
		}
	}
	anchors = append(anchors, anchor)
	for len(anchors) > maxAnchorCount || len(anchors) > 1 && anchors[1].getTimestamp() < keys.AddDuration(anchor.getTimestamp(), -maxAnchorAge) {
		anchors = anchors[1:]
		anchors[0].StallTimestamp = 1
	}
	history.Anchors = anchors
}

// RestoreAnchors adds what a forgotten oracle has recorded since this history was copied. encodedAnchors is complete from its first
// anchor until knownTimestamp, and that oracle has granted nothing from endTimestamp on. What remains unknown becomes a stall.
func (history *History) RestoreAnchors(encodedAnchors []byte, knownTimestamp, endTimestamp uint64) {
	endTime := history.GetWallTime(endTimestamp)
	end := Anchor{WallNanoseconds: endTime.UnixNano(), Offset: GetPrecisePhysicalTime(endTimestamp).Sub(endTime), StallTimestamp: knownTimestamp}
	later := slices.Clone(history.Anchors[history.countAnchorsBelow(endTimestamp+1):])
	if forgotten := decodeAnchors(encodedAnchors); len(forgotten) > 0 {
		// An oracle that has started on the copy can be behind the forgotten timestamps, but not behind their wall times.
		_, replaced := history.findLastAnchor(func(anchor Anchor) bool {
			return anchor.getTimestamp() < forgotten[0].getTimestamp() && anchor.WallNanoseconds < forgotten[0].WallNanoseconds
		})
		earlierCount := len(history.Anchors) - len(replaced)
		forgotten[0] = history.connectAnchor(forgotten[0], earlierCount)
		history.Anchors = append(history.Anchors[:earlierCount], forgotten...)
		// The stall must not absorb the last anchor, whose timestamp may have jumped ahead of the previous one's.
		end.StallTimestamp = max(knownTimestamp, min(forgotten[len(forgotten)-1].getTimestamp()+1, endTimestamp))
	} else {
		// The forgotten oracle was that of 23a1ea9f, and nothing tells since when it had led.
		history.Anchors, end.StallTimestamp = nil, 1
	}
	history.AddAnchor(end)
	for _, anchor := range later {
		if anchor.StallTimestamp > 1 {
			anchor.StallTimestamp = max(anchor.StallTimestamp, end.getTimestamp())
		}
		history.AddAnchor(anchor)
	}
}

func (history *History) countAnchorsBelow(timestamp uint64) int {
	_, later := history.findLastAnchor(func(anchor Anchor) bool { return anchor.getTimestamp() < timestamp })
	return len(history.Anchors) - len(later)
}

// connectAnchor returns the anchor that is to follow the first earlierCount. Unless this history has it, any number of others may
// precede it, so its stall starts where the copy has ended.
func (history *History) connectAnchor(anchor Anchor, earlierCount int) Anchor {
	stallTimestamp := uint64(1)
	if earlierCount > 0 {
		stallTimestamp = history.Anchors[earlierCount-1].getTimestamp()
	}
	if earlierCount < len(history.Anchors) {
		next := history.Anchors[earlierCount]
		if next.WallNanoseconds == anchor.WallNanoseconds && next.Offset == anchor.Offset {
			return next
		}
		if next.StallTimestamp > 1 {
			// The bound of the copy is ahead of its last write.
			stallTimestamp = max(stallTimestamp, keys.AddDuration(next.StallTimestamp, -ReservationDuration))
		}
	}
	anchor.StallTimestamp = min(stallTimestamp, cmp.Or(anchor.StallTimestamp, anchor.getTimestamp()))
	return anchor
}

// StallError means that the timestamps do not tell which commits precede a wall time between StartTime and EndTime.
// Either is the zero value if the stall has no known end in that direction.
type StallError struct{ StartTime, EndTime time.Time }

func (err StallError) Error() string {
	return fmt.Sprintf("the timestamp oracle was interrupted from %s to %s", err.StartTime, err.EndTime)
}

// findLastAnchor returns the last anchor that isStarted accepts, or the zero value, and the anchors after it.
func (history *History) findLastAnchor(isStarted func(Anchor) bool) (Anchor, []Anchor) {
	for index, anchor := range slices.Backward(history.Anchors) {
		if isStarted(anchor) {
			return anchor, history.Anchors[index+1:]
		}
	}
	return Anchor{}, history.Anchors
}

// GetTimestamp returns the lowest timestamp that was not granted before wallTime, or an estimate with a StallError. If the wall clock has
// shown that time twice, it takes the later instant. The result is final once a timestamp and Bound have reached it before Read.
func (history *History) GetTimestamp(wallTime time.Time) (uint64, error) {
	anchor, later := history.findLastAnchor(func(anchor Anchor) bool { return !anchor.getWallTime().After(wallTime) })
	timestamp := MakePreciseTimestamp(wallTime.Add(anchor.GetOffset(wallTime)))
	if len(later) == 0 {
		if history.IsOutdated && timestamp > history.GetUnrecordedTimestamp() {
			return timestamp, StallError{StartTime: history.getStallStartTime(history.GetUnrecordedTimestamp())}
		}
		return timestamp, nil
	}
	var err error
	if stall := later[0].StallTimestamp; stall != 0 && timestamp > stall {
		err = StallError{history.getStallStartTime(stall), later[0].getWallTime()}
	}
	return min(timestamp, later[0].getTimestamp()), err
}

func (history *History) getStallStartTime(stallTimestamp uint64) time.Time {
	if stallTimestamp <= 1 {
		return time.Time{}
	}
	return history.GetWallTime(stallTimestamp - 1)
}

// GetWallTime reverses GetTimestamp.
func (history *History) GetWallTime(timestamp uint64) time.Time {
	anchor, later := history.findLastAnchor(func(anchor Anchor) bool { return anchor.getTimestamp() <= timestamp })
	wallTime := GetPrecisePhysicalTime(timestamp)
	// The physical time advances by tenthCount/SlewDivisor of the wall time until it meets that.
	tenthCount := time.Duration(SlewDivisor - 1)
	if anchor.Offset < 0 {
		tenthCount = SlewDivisor + 1
	}
	if elapsed := wallTime.Sub(anchor.getWallTime().Add(anchor.Offset)); elapsed/tenthCount < anchor.Offset.Abs() {
		wallTime = anchor.getWallTime().Add(elapsed / tenthCount * SlewDivisor)
	}
	if len(later) > 0 && later[0].WallNanoseconds > anchor.WallNanoseconds && wallTime.After(later[0].getWallTime()) {
		return later[0].getWallTime()
	}
	return wallTime
}
