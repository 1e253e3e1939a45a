package gtid

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/google/uuid"
)

var tagPattern = regexp.MustCompile(`^[a-z_][a-z0-9_]{0,31}$`)

// ParseSet is the inverse of Set.String. It also accepts intervals in any order, and white space.
func ParseSet(text string) (Set, error) {
	set, malformed := Set{}, fmt.Errorf("Malformed GTID set specification '%.200s'.", text) //nolint:staticcheck // MySQL's message.
	for group := range strings.SplitSeq(strings.ToLower(text), ",") {
		if strings.TrimSpace(group) == "" {
			continue
		}
		fields := strings.Split(group, ":")
		sourceID, err := uuid.Parse(strings.TrimSpace(fields[0]))
		if err != nil {
			return nil, malformed
		}
		source := Source{UUID: sourceID}
		for _, field := range fields[1:] {
			if field = strings.TrimSpace(field); tagPattern.MatchString(field) {
				source.Tag = field
				continue
			}
			firstText, lastText, isRange := strings.Cut(field, "-")
			if !isRange {
				lastText = firstText
			}
			first, firstError := strconv.ParseUint(strings.TrimSpace(firstText), 10, 64)
			last, lastError := strconv.ParseUint(strings.TrimSpace(lastText), 10, 64)
			if cmp.Or(firstError, lastError) != nil || min(first, last) == 0 || max(first, last) >= math.MaxInt64 {
				return nil, malformed
			}
			if first <= last {
				set[source] = append(set[source], Interval{first, last + 1})
			}
		}
	}
	return set.mergeIntervals(), nil
}

// DecodeSet reads the set of COM_BINLOG_DUMP_GTID, with or without tags.
func DecodeSet(data []byte) (Set, error) {
	set, totalBytes, isTruncated := Set{}, len(data), false
	if totalBytes == 0 {
		return set, nil
	}
	cutBytes := func(count int) (field []byte) {
		if isTruncated = isTruncated || len(data) < count; isTruncated {
			return make([]byte, count)
		}
		field, data = data[:count], data[count:]
		return field
	}
	cutInteger := func() uint64 { return binary.LittleEndian.Uint64(cutBytes(8)) }
	// The format with tags has the number 1 in the first and the last byte of the count.
	sourceCount := cutInteger()
	hasTags := sourceCount>>56 == 1
	if hasTags {
		sourceCount = sourceCount << 8 >> 16
	}
	for ; sourceCount > 0 && !isTruncated; sourceCount-- {
		source := Source{UUID: uuid.UUID(cutBytes(len(uuid.Nil)))}
		if hasTags {
			// The length of a tag is stored doubled.
			source.Tag = string(cutBytes(int(cutBytes(1)[0] / 2)))
		}
		for intervalCount := cutInteger(); intervalCount > 0 && !isTruncated; intervalCount-- {
			if next := (Interval{cutInteger(), cutInteger()}); next.Start < next.End {
				set[source] = append(set[source], next)
			}
		}
	}
	if isTruncated || len(data) > 0 {
		return nil, fmt.Errorf("malformed GTID set: length=%d, is_truncated=%t", totalBytes, isTruncated)
	}
	return set.mergeIntervals(), nil
}

// AppendUntagged appends the binary form of a set that has no tags.
func (set Set) AppendUntagged(destination []byte) []byte {
	destination = binary.LittleEndian.AppendUint64(destination, uint64(len(set)))
	for _, source := range set.listSources() {
		destination = binary.LittleEndian.AppendUint64(append(destination, source.UUID[:]...), uint64(len(set[source])))
		for _, interval := range set[source] {
			destination = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(destination, interval.Start), interval.End)
		}
	}
	return destination
}
