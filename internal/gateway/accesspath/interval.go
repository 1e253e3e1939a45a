package accesspath

import (
	"bytes"
	"slices"

	"rangefill/internal/encoding/keys"
)

// interval is the encodings of one key part in [start, end). A nil bound is unlimited.
type interval struct {
	start, end []byte
	// isPoint is set if start is a complete encoding and the interval holds no other.
	isPoint, isNull bool
	// isRare marks an interval that is expected to be empty, so that it does not keep the next key part from restricting the points.
	isRare bool
}

// restriction is a superset of the values of one key part that satisfy a predicate. The zero value
// allows every value.
type restriction struct {
	isRestricted bool
	// intervals are ascending and disjoint.
	intervals []interval
}

func restrictTo(intervals ...interval) restriction {
	return restriction{isRestricted: true, intervals: intervals}
}

func makePoint(encoding []byte) interval {
	return interval{start: encoding, end: keys.MakePrefixEnd(encoding), isPoint: true}
}

// restrictAbove allows the encodings that follow encoding.
func restrictAbove(encoding []byte, isInclusive bool) restriction {
	if isInclusive {
		return restrictTo(interval{start: encoding})
	}
	if start := keys.MakePrefixEnd(encoding); start != nil {
		return restrictTo(interval{start: start})
	}
	return restrictTo()
}

// restrictBelow allows the encodings that precede encoding.
func restrictBelow(encoding []byte, isInclusive bool) restriction {
	if isInclusive {
		return restrictTo(interval{end: keys.MakePrefixEnd(encoding)})
	}
	return restrictTo(interval{end: encoding})
}

func isEndBefore(left, right []byte) bool {
	return left != nil && (right == nil || bytes.Compare(left, right) < 0)
}

func isStartBeforeEnd(start, end []byte) bool {
	return end == nil || bytes.Compare(start, end) < 0
}

func intersectRestrictions(left, right restriction) restriction {
	if !left.isRestricted {
		return right
	}
	if !right.isRestricted {
		return left
	}
	result := restrictTo()
	for first, second := left.intervals, right.intervals; len(first) > 0 && len(second) > 0; {
		if isEndBefore(second[0].end, first[0].end) {
			first, second = second, first
		}
		common := interval{start: first[0].start, end: first[0].end, isRare: first[0].isRare || second[0].isRare}
		if bytes.Compare(second[0].start, common.start) > 0 {
			common.start = second[0].start
		}
		if isStartBeforeEnd(common.start, common.end) {
			if first[0].isPoint {
				common = first[0]
			} else if second[0].isPoint {
				common = second[0]
			}
			result.intervals = append(result.intervals, common)
		}
		first = first[1:]
	}
	return result
}

func mergeRestrictions(restrictions ...restriction) restriction {
	var intervals []interval
	for _, current := range restrictions {
		if !current.isRestricted {
			return restriction{}
		}
		intervals = append(intervals, current.intervals...)
	}
	slices.SortFunc(intervals, func(left, right interval) int { return bytes.Compare(left.start, right.start) })
	merged := intervals[:0]
	for _, current := range intervals {
		if len(merged) == 0 || !isStartBeforeEnd(current.start, merged[len(merged)-1].end) {
			merged = append(merged, current)
			continue
		}
		previous := &merged[len(merged)-1]
		previous.isPoint, previous.isRare = previous.isPoint && current.isPoint, previous.isRare && current.isRare
		if isEndBefore(previous.end, current.end) {
			previous.end = current.end
		}
	}
	return restrictTo(merged...)
}
