package accesspath

import (
	"bytes"
	"sort"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/encoding/rowcodec"
)

// intervalOverheadBytes approximates the memory of an interval beyond its bounds.
const intervalOverheadBytes = 64

// RowFilter is a superset of the rows that satisfy a query, whatever keys the table has. An empty one has all rows.
type RowFilter []PartFilter

// PartFilter is a superset of the values of one column or expression in those rows.
type PartFilter struct {
	// PartIndex is an index of the parts that were passed to NewRowFilter.
	PartIndex int
	// IsValueList is set if the query lists the values, and does not bound them.
	IsValueList bool
	intervals   []interval
}

// NewRowFilter returns the filters of those parts that query restricts.
func NewRowFilter(ctx *sql.Context, query *Query, parts []*rowcodec.KeyPart) (filter RowFilter) {
	for partIndex, part := range parts {
		if values := (partAnalysis{ctx, part, query}).restrictAll(query.Conjuncts...); values.isRestricted {
			filter = append(filter, PartFilter{PartIndex: partIndex, IsValueList: !values.hasRange(), intervals: values.intervals})
		}
	}
	return filter
}

// GetSizeBytes returns the memory that the filter occupies.
func (filter RowFilter) GetSizeBytes() (sizeBytes int) {
	for _, part := range filter {
		for _, values := range part.intervals {
			sizeBytes += len(values.start) + len(values.end) + intervalOverheadBytes
		}
	}
	return sizeBytes
}

// ContainsValue reports whether the filter allows the value with the given encoding.
func (filter PartFilter) ContainsValue(encoding []byte) bool {
	index := sort.Search(len(filter.intervals), func(index int) bool { return isStartBeforeEnd(encoding, filter.intervals[index].end) })
	return index < len(filter.intervals) && bytes.Compare(filter.intervals[index].start, encoding) <= 0
}

// ListValues returns the encodings of the first maxCount values of a value list.
func (filter PartFilter) ListValues(maxCount int) (encodings [][]byte) {
	for index := 0; index < len(filter.intervals) && len(encodings) < maxCount; index++ {
		if values := filter.intervals[index]; values.isPoint {
			encodings = append(encodings, values.start)
		}
	}
	return encodings
}
