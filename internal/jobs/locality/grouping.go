package locality

import (
	"bytes"
	"cmp"
	"slices"

	"rangefill/internal/rpc/pb"
)

const (
	// A weight of 1 is that of a planned subtask. maxGroupWeight allows for rounding.
	maxGroupWeight = 1.02
	// A leader reads with one round trip less, so it keeps its ranges until its host is ahead by this weight.
	leaderBonus = 0.25
)

// RangeLocation is the start of a range, and the result of Topology.ListSharedHosts for it.
type RangeLocation struct {
	StartKey []byte
	Hosts    []string
}

func compareStart(location RangeLocation, key []byte) int {
	return bytes.Compare(location.StartKey, key)
}

// FindRange returns the index of the first of the ascending ranges that starts above key, and the hosts of the one before it.
func FindRange(ranges []RangeLocation, key []byte) (nextIndex int, hosts []string) {
	nextIndex, isStart := slices.BinarySearchFunc(ranges, key, compareStart)
	if isStart {
		nextIndex++
	}
	if nextIndex == 0 {
		return 0, nil
	}
	return nextIndex, ranges[nextIndex-1].Hosts
}

// SpanGroup holds ascending, disjoint spans that have a replica on Host, or on no shared host if that is empty.
type SpanGroup struct {
	Host   string
	Spans  []*pb.Span
	weight float64
}

// GroupSpans cuts the ascending plannedSpans at the ascending ranges, and returns groups that together hold exactly the
// same keys. A group has about as many rows as the planned spans from which it was cut, and the hosts get equal shares.
func GroupSpans(plannedSpans []*pb.Span, ranges []RangeLocation) (groups []*SpanGroup) {
	openGroups, hostWeights := map[string]*SpanGroup{}, map[string]float64{}
	addSpan := func(span *pb.Span, hosts []string, weight float64) {
		var host string
		if len(hosts) > 0 {
			host = slices.MinFunc(hosts, func(left, right string) int { return cmp.Compare(hostWeights[left], hostWeights[right]) })
			if hostWeights[hosts[0]] <= hostWeights[host]+leaderBonus {
				host = hosts[0]
			}
		}
		group := openGroups[host]
		if group == nil || group.weight+weight > maxGroupWeight {
			group = &SpanGroup{Host: host}
			openGroups[host], groups = group, append(groups, group)
		}
		if count := len(group.Spans); count > 0 && bytes.Equal(group.Spans[count-1].EndKey, span.StartKey) {
			group.Spans[count-1].EndKey = span.EndKey
		} else {
			group.Spans = append(group.Spans, span)
		}
		group.weight += weight
		hostWeights[host] += weight
	}
	for _, planned := range plannedSpans {
		first, hosts := FindRange(ranges, planned.StartKey)
		end, _ := slices.BinarySearchFunc(ranges, planned.EndKey, compareStart)
		span, weight := &pb.Span{StartKey: planned.StartKey}, 1/float64(end-first+1)
		for _, next := range ranges[first:end] {
			span.EndKey = next.StartKey
			addSpan(span, hosts, weight)
			span, hosts = &pb.Span{StartKey: next.StartKey}, next.Hosts
		}
		span.EndKey = planned.EndKey
		addSpan(span, hosts, weight)
	}
	return groups
}
