package advisor

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"rangefill/internal/gateway/statementstats"
)

// Effect compares the executions of one shape that read a new index with those that read the keys from before its build.
type Effect struct {
	// Before is nil if no gateway has seen the shape before the end of the build.
	Before *statementstats.Summary `json:"before"`
	After  statementstats.Summary  `json:"after"`
}

// ListEffects returns the shapes that have read one of indexNames of a build that ended at endTime, by descending earlier total latency.
func ListEffects(variants []*statementstats.Variant, qualifiedTableName string, indexNames []string, endTime time.Time) []Effect {
	isBuiltIndex := func(key statementstats.Key) bool {
		return strings.EqualFold(key.Database+"."+key.Table, qualifiedTableName) && slices.Contains(indexNames, key.Index)
	}
	effects := []Effect{}
	for _, shape := range statementstats.GroupByShape(variants) {
		var before, after []*statementstats.Variant
		for _, variant := range shape {
			// An earlier index may have had the same name.
			if slices.ContainsFunc(variant.Keys, isBuiltIndex) && variant.LastSeen.After(endTime) {
				after = append(after, variant)
			} else if len(variant.Keys) > 0 && variant.FirstSeen.Before(endTime) {
				before = append(before, variant)
			}
		}
		if len(after) == 0 {
			continue
		}
		effect := Effect{After: statementstats.SummarizeShape(after)}
		if len(before) > 0 {
			effect.Before = new(statementstats.SummarizeShape(before))
		}
		effects = append(effects, effect)
	}
	getRank := func(effect Effect) float64 { return cmp.Or(effect.Before, &statementstats.Summary{}).TotalMilliseconds }
	slices.SortFunc(effects, func(left, right Effect) int {
		return cmp.Or(cmp.Compare(getRank(right), getRank(left)), cmp.Compare(right.After.ExecutionCount, left.After.ExecutionCount))
	})
	return effects
}
