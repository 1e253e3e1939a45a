package mysqlevent

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/google/uuid"
)

// interval has the numbers from start up to, and without, end.
type interval struct{ start, end uint64 }

// GTIDSet is a set of the transactions of one source.
type GTIDSet struct {
	source UUID
	// intervals are ascending, and neither empty nor adjacent.
	intervals []interval
}

// MakeGTIDSet returns the numbers from 1 to lastNumber.
func MakeGTIDSet(source UUID, lastNumber uint64) GTIDSet {
	if lastNumber == 0 {
		return GTIDSet{source: source}
	}
	return GTIDSet{source, []interval{{1, lastNumber + 1}}}
}

// DecodeGTIDSet returns the transactions of source in the set of COM_BINLOG_DUMP_GTID. It skips tagged GTIDs, which source never assigns.
func DecodeGTIDSet(source UUID, data []byte) (GTIDSet, error) {
	set, totalBytes := GTIDSet{source: source}, len(data)
	isTruncated := false
	cutBytes := func(count int) (field []byte) {
		if isTruncated = isTruncated || len(data) < count; isTruncated {
			return make([]byte, count)
		}
		field, data = data[:count], data[count:]
		return field
	}
	cutInteger := func() uint64 { return binary.LittleEndian.Uint64(cutBytes(8)) }
	if totalBytes == 0 {
		return set, nil
	}
	// The format with tags has the number 1 in the first and the last byte of the count.
	sourceCount := cutInteger()
	hasTags := sourceCount>>56 == 1
	if hasTags {
		sourceCount = sourceCount << 8 >> 16
	}
	for ; sourceCount > 0 && !isTruncated; sourceCount-- {
		isSelected := UUID(cutBytes(len(source))) == source
		if hasTags {
			// A tag has at most 32 characters, and its length is stored doubled.
			isSelected = len(cutBytes(int(cutBytes(1)[0]/2))) == 0 && isSelected
		}
		for intervalCount := cutInteger(); intervalCount > 0 && !isTruncated; intervalCount-- {
			if next := (interval{cutInteger(), cutInteger()}); isSelected && next.start < next.end {
				set.intervals = append(set.intervals, next)
			}
		}
	}
	if isTruncated || len(data) > 0 {
		return set, fmt.Errorf("malformed GTID set: length=%d, unread=%d", totalBytes, len(data))
	}
	set.mergeIntervals()
	return set, nil
}

func (set *GTIDSet) mergeIntervals() {
	slices.SortFunc(set.intervals, func(left, right interval) int { return cmp.Compare(left.start, right.start) })
	var merged []interval
	for _, next := range set.intervals {
		if last := len(merged) - 1; last >= 0 && next.start <= merged[last].end {
			merged[last].end = max(merged[last].end, next.end)
		} else {
			merged = append(merged, next)
		}
	}
	set.intervals = merged
}

// Contains reports whether the set has a transaction.
func (set GTIDSet) Contains(number uint64) bool {
	position, _ := slices.BinarySearchFunc(set.intervals, number, func(candidate interval, number uint64) int { return cmp.Compare(candidate.end-1, number) })
	return position < len(set.intervals) && set.intervals[position].start <= number
}

// FindFirstMissing returns the lowest number from 1 on that the set lacks.
func (set GTIDSet) FindFirstMissing() uint64 {
	if len(set.intervals) == 0 || set.intervals[0].start > 1 {
		return 1
	}
	return set.intervals[0].end
}

// GetLastNumber returns 0 for an empty set.
func (set GTIDSet) GetLastNumber() uint64 {
	if len(set.intervals) == 0 {
		return 0
	}
	return set.intervals[len(set.intervals)-1].end - 1
}

// String returns the set as MySQL prints it.
func (set GTIDSet) String() string {
	if len(set.intervals) == 0 {
		return ""
	}
	var text strings.Builder
	text.WriteString(uuid.UUID(set.source).String())
	for _, numbers := range set.intervals {
		if fmt.Fprintf(&text, ":%d", numbers.start); numbers.end > numbers.start+1 {
			fmt.Fprintf(&text, "-%d", numbers.end-1)
		}
	}
	return text.String()
}

func (set GTIDSet) appendBinary(destination []byte) []byte {
	if len(set.intervals) == 0 {
		return appendLittleEndian(destination, 0, 8)
	}
	destination = append(appendLittleEndian(destination, 1, 8), set.source[:]...)
	destination = appendLittleEndian(destination, uint64(len(set.intervals)), 8)
	for _, numbers := range set.intervals {
		destination = appendLittleEndian(appendLittleEndian(destination, numbers.start, 8), numbers.end, 8)
	}
	return destination
}
