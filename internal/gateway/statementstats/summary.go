package statementstats

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Summary is a row of rangefill.statements.
type Summary struct {
	Database            string         `json:"schema_name"`
	Digest              string         `json:"digest"`
	Text                string         `json:"digest_text"`
	ExecutionCount      uint64         `json:"execution_count"`
	RowsExamined        uint64         `json:"rows_examined"`
	RowsReturned        uint64         `json:"rows_returned"`
	RowsAffected        uint64         `json:"rows_affected"`
	TotalMilliseconds   float64        `json:"total_latency_ms"`
	P50Milliseconds     float64        `json:"p50_latency_ms"`
	P95Milliseconds     float64        `json:"p95_latency_ms"`
	P99Milliseconds     float64        `json:"p99_latency_ms"`
	MaxMilliseconds     float64        `json:"max_latency_ms"`
	ErrorCount          uint64         `json:"error_count"`
	ErrorCounts         map[int]uint64 `json:"errors_by_code"`
	QualifiedIndexNames []string       `json:"indexes_used"`
	FirstSeen           time.Time      `json:"first_seen"`
	LastSeen            time.Time      `json:"last_seen"`
}

// GroupByShape returns the variants of each shape and default database.
func GroupByShape(variants []*Variant) (groups [][]*Variant) {
	type shapeKey struct {
		database string
		digest   uint64
	}
	groupIndexes := map[shapeKey]int{}
	for _, variant := range variants {
		key := shapeKey{variant.Database, variant.Digest}
		if _, isKnown := groupIndexes[key]; !isKnown {
			groupIndexes[key], groups = len(groups), append(groups, nil)
		}
		groups[groupIndexes[key]] = append(groups[groupIndexes[key]], variant)
	}
	return groups
}

// SummarizeShapes returns one summary per shape, by descending total latency.
func SummarizeShapes(variants []*Variant) []Summary {
	summaries := []Summary{}
	for _, group := range GroupByShape(variants) {
		summaries = append(summaries, SummarizeShape(group))
	}
	slices.SortFunc(summaries, func(left, right Summary) int { return cmp.Compare(right.TotalMilliseconds, left.TotalMilliseconds) })
	return summaries
}

// SummarizeShape sums one or more variants of one shape.
func SummarizeShape(variants []*Variant) Summary {
	var total Counters
	text, indexNames := variants[0].Text, []string{}
	for _, variant := range variants {
		total.addCounters(&variant.Counters)
		text = min(text, variant.Text)
		for _, key := range variant.Keys {
			indexNames = append(indexNames, key.Database+"."+key.Table+"."+key.Index)
		}
	}
	slices.Sort(indexNames)
	getQuantile := func(share float64) float64 {
		return convertToMilliseconds(min(total.Latencies.GetQuantile(share), total.MaxLatency))
	}
	return Summary{
		Database: variants[0].Database, Digest: fmt.Sprintf("%016x", variants[0].Digest), Text: text, ExecutionCount: total.ExecutionCount,
		RowsExamined: total.RowsExamined, RowsReturned: total.RowsReturned, RowsAffected: total.RowsAffected,
		TotalMilliseconds: convertToMilliseconds(total.TotalLatency), MaxMilliseconds: convertToMilliseconds(total.MaxLatency),
		P50Milliseconds: getQuantile(0.5), P95Milliseconds: getQuantile(0.95), P99Milliseconds: getQuantile(0.99),
		ErrorCount: total.ErrorCount, ErrorCounts: total.ErrorCounts, QualifiedIndexNames: slices.Compact(indexNames),
		FirstSeen: total.FirstSeen.UTC().Truncate(time.Microsecond), LastSeen: total.LastSeen.UTC().Truncate(time.Microsecond),
	}
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}
