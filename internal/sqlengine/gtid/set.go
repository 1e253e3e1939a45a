// Package gtid implements MySQL's sets of global transaction identifiers, with their text and their binary form.
package gtid

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/google/uuid"
)

// Source numbers its transactions from 1.
type Source struct {
	UUID uuid.UUID
	// Tag is lowercase, and usually empty.
	Tag string
}

// Interval has the numbers from Start up to, and without, End.
type Interval struct{ Start, End uint64 }

// Numbers are intervals that are ascending, and neither empty nor adjacent.
type Numbers []Interval

// Set has no source without numbers.
type Set map[Source]Numbers

// MakePrefix returns the transactions of a source from 1 to lastNumber.
func MakePrefix(source uuid.UUID, lastNumber uint64) Set {
	if lastNumber == 0 {
		return Set{}
	}
	return Set{{UUID: source}: {{1, lastNumber + 1}}}
}

// mergeIntervals makes a Set of intervals that are not empty, in any order.
func (set Set) mergeIntervals() Set {
	for source, intervals := range set {
		slices.SortFunc(intervals, func(left, right Interval) int { return cmp.Compare(left.Start, right.Start) })
		var merged Numbers
		for _, next := range intervals {
			if last := len(merged) - 1; last >= 0 && next.Start <= merged[last].End {
				merged[last].End = max(merged[last].End, next.End)
			} else {
				merged = append(merged, next)
			}
		}
		set[source] = merged
	}
	return set
}

// Subtract returns the transactions that other lacks.
func (set Set) Subtract(other Set) Set {
	difference := Set{}
	for source, numbers := range set {
		removed := other[source]
		for _, rest := range numbers {
			for ; len(removed) > 0 && removed[0].Start < rest.End; removed = removed[1:] {
				if rest.Start < removed[0].Start {
					difference[source] = append(difference[source], Interval{rest.Start, removed[0].Start})
				}
				// An interval that extends past rest may cover the next one too.
				if rest.Start = max(rest.Start, removed[0].End); rest.Start >= rest.End {
					break
				}
			}
			if rest.Start < rest.End {
				difference[source] = append(difference[source], rest)
			}
		}
	}
	return difference
}

// Contains reports whether an interval has number.
func (numbers Numbers) Contains(number uint64) bool {
	position, _ := slices.BinarySearchFunc(numbers, number, func(candidate Interval, number uint64) int { return cmp.Compare(candidate.End-1, number) })
	return position < len(numbers) && numbers[position].Start <= number
}

// FindFirstMissing returns the lowest number from 1 on that no interval has.
func (numbers Numbers) FindFirstMissing() uint64 {
	if len(numbers) == 0 || numbers[0].Start > 1 {
		return 1
	}
	return numbers[0].End
}

func (set Set) listSources() []Source {
	return slices.SortedFunc(maps.Keys(set), func(left, right Source) int {
		return cmp.Or(bytes.Compare(left.UUID[:], right.UUID[:]), strings.Compare(left.Tag, right.Tag))
	})
}

// String returns the set as MySQL prints it.
func (set Set) String() string {
	var text strings.Builder
	sources := set.listSources()
	for position, source := range sources {
		if position == 0 {
			text.WriteString(source.UUID.String())
		} else if source.UUID != sources[position-1].UUID {
			text.WriteString(",\n" + source.UUID.String())
		}
		if source.Tag != "" {
			text.WriteString(":" + source.Tag)
		}
		for _, interval := range set[source] {
			if fmt.Fprintf(&text, ":%d", interval.Start); interval.End > interval.Start+1 {
				fmt.Fprintf(&text, "-%d", interval.End-1)
			}
		}
	}
	return text.String()
}
