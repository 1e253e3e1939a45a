package advisor

import (
	"cmp"
	"slices"
	"time"

	"rangefill/internal/gateway/statementstats"
)

// Effect compares the executions of one shape that read a new index with those that read the keys from before its build.
type Effect struct {
	// Before is nil if no gateway has seen the shape before the end of the build.
	Before *statementstats.Summary `json:"before"`
	After  statementstats.Summary  `json:"after"`
}

// ListEffects returns the shapes that have read an index in keyspaceIDs of a build that ended at endTime, by descending earlier total latency.
func ListEffects(variants []*statementstats.Variant, keyspaceIDs []uint32, endTime time.Time) []Effect {
	isBuiltIndex := func(key statementstats.Key) bool { return slices.Contains(keyspaceIDs, key.KeyspaceID) }
	effects := []Effect{}
	for _, shape := range statementstats.GroupByShape(variants) {
		var before, after []*statementstats.Variant
		for _, variant := range shape {
			if slices.ContainsFunc(variant.Keys, isBuiltIndex) {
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
