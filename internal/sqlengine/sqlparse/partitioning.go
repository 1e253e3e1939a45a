package sqlparse

import (
	"strconv"

	"rangefill/internal/sqlengine/sqlerror"
)

// Partitioning is the clause PARTITION BY KEY (ColumnNames) PARTITIONS PartitionCount.
type Partitioning struct {
	ColumnNames    []string
	PartitionCount uint64
}

var errUnsupportedPartitioning = sqlerror.NewNotSupported("this PARTITION BY; a statement may only end with PARTITION BY KEY () PARTITIONS n")

// extractPartitioning removes the supported form of the clause, in which the parser requires a column, from the end of a
// statement. It leaves any other form to checkDroppedSyntax.
func extractPartitioning(source *source) *Partitioning {
	for _, first := range source.listOuterTokens(0) {
		if !source.matchesAt(first, "PARTITION", "BY", "KEY", "(") {
			continue
		}
		partitioning, end := &Partitioning{PartitionCount: 1}, first+4
		if source.getToken(end) == ")" {
			end++
		}
		for ; source.matchesAt(end-1, "(|,") && source.matchesAt(end+1, ",|)") && !source.isString(end); end += 2 {
			partitioning.ColumnNames = append(partitioning.ColumnNames, source.getName(end))
		}
		if source.getToken(end-1) != ")" {
			return nil
		}
		if count, err := strconv.ParseUint(source.getToken(end+1), 10, 64); err == nil && source.matchesAt(end, "PARTITIONS") {
			partitioning.PartitionCount, end = count, end+2
		}
		if end != len(source.tokens) {
			return nil
		}
		source.replaceTokens(first, end-first, " ")
		source.tokens = source.tokens[:first]
		return partitioning
	}
	return nil
}
