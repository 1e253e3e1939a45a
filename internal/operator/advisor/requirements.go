package advisor

import (
	"cmp"
	"slices"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/gateway/statementstats"
	"rangefill/internal/rpc/pb"
)

// requirement is a candidate and the variants that need it.
type requirement struct {
	statementstats.Candidate
	variants []*statementstats.Variant
}

// isServedBy reports whether an index with parts does what candidate would.
func isServedBy(candidate statementstats.Candidate, parts []statementstats.Part) bool {
	equalCount, partCount := candidate.EqualPartCount, len(candidate.Parts)
	return len(parts) >= partCount && (len(parts) == partCount || !candidate.NeedsExactParts) &&
		isSubset(candidate.Parts[:equalCount], parts[:equalCount]) && slices.Equal(candidate.Parts[equalCount:], parts[equalCount:partCount])
}

func isSubset[Element comparable](elements, superset []Element) bool {
	return !slices.ContainsFunc(elements, func(element Element) bool { return !slices.Contains(superset, element) })
}

// convertParts gives an expression an empty column name.
func convertParts(table catalog.Table, keyParts []*pb.KeyPart) []statementstats.Part {
	parts := make([]statementstats.Part, len(keyParts))
	for index, part := range keyParts {
		if part.Expression == "" {
			parts[index] = statementstats.Part{Column: table.Columns[part.ColumnIndex].Name, PrefixLength: part.PrefixLength, IsDescending: part.IsDescending}
		}
	}
	return parts
}

// listRequirements returns the candidates that are still valid, by table id.
func listRequirements(tables []catalog.Table, variants []*statementstats.Variant) map[uint64][]*requirement {
	tablesByID, requirements := map[uint64]catalog.Table{}, map[uint64][]*requirement{}
	for _, table := range tables {
		tablesByID[table.TableId] = table
	}
	for _, shape := range statementstats.GroupByShape(variants) {
		for _, variant := range shape {
			for _, candidate := range variant.Candidates {
				if table, exists := tablesByID[candidate.TableID]; exists && isMissing(table, candidate) && !isSuperseded(table, variant, shape) {
					requirements[table.TableId] = append(requirements[table.TableId], &requirement{candidate, []*statementstats.Variant{variant}})
				}
			}
		}
	}
	return requirements
}

// isMissing reports whether table has the columns of candidate, and no such index in any state.
func isMissing(table catalog.Table, candidate statementstats.Candidate) bool {
	for _, part := range candidate.Parts {
		if !slices.ContainsFunc(table.Columns, func(column *pb.Column) bool { return column.Name == part.Column }) {
			return false
		}
	}
	return !isServedBy(candidate, convertParts(table, table.PrimaryKey)) && !slices.ContainsFunc(table.Indexes, func(index *pb.Index) bool {
		return !index.IsAbandoned && isServedBy(candidate, convertParts(table, index.Parts))
	})
}

// isSuperseded reports whether shape has replaced variant with one that reads a newer index of table.
func isSuperseded(table catalog.Table, variant *statementstats.Variant, shape []*statementstats.Variant) bool {
	isNewer := func(key statementstats.Key) bool {
		return slices.ContainsFunc(table.Indexes, func(index *pb.Index) bool {
			return index.KeyspaceId == key.KeyspaceID && keys.GetWallTime(index.PublicTimestamp).After(variant.FirstSeen)
		})
	}
	return slices.ContainsFunc(shape, func(other *statementstats.Variant) bool {
		// Executions that started before the index was public may end after the first one that reads it.
		return other.LastSeen.Sub(variant.LastSeen) > variant.LastSeen.Sub(other.FirstSeen) && slices.ContainsFunc(other.Keys, isNewer)
	})
}

// mergeRequirements lets one index serve as many requirements as it can. It modifies them.
func mergeRequirements(requirements []*requirement) (merged []*requirement) {
	slices.SortFunc(requirements, func(left, right *requirement) int {
		return cmp.Or(len(right.Parts)-len(left.Parts), left.EqualPartCount-right.EqualPartCount, cmp.Compare(right.RowsSaved, left.RowsSaved))
	})
	for _, next := range requirements {
		index := slices.IndexFunc(merged, func(wider *requirement) bool { return isServedBy(next.Candidate, wider.reorderParts(next.Parts)) })
		if index < 0 {
			merged = append(merged, next)
			continue
		}
		wider := merged[index]
		if wider.Parts, wider.RowsSaved = wider.reorderParts(next.Parts), wider.RowsSaved+next.RowsSaved; !slices.Contains(wider.variants, next.variants[0]) {
			wider.variants = append(wider.variants, next.variants[0])
		}
		wider.EqualPartCount = min(wider.EqualPartCount, next.EqualPartCount)
	}
	return merged
}

// reorderParts returns the requirement's parts, with leadingParts first if that still serves it.
func (wider *requirement) reorderParts(leadingParts []statementstats.Part) []statementstats.Part {
	if !isSubset(leadingParts, wider.Parts[:wider.EqualPartCount]) {
		return wider.Parts
	}
	return slices.Concat(leadingParts, slices.DeleteFunc(slices.Clone(wider.Parts), func(part statementstats.Part) bool { return slices.Contains(leadingParts, part) }))
}
