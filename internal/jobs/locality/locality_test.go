package locality

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rangefill/internal/rpc/pb"
)

func makeKey(number int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(number)) }

func formatHost(index int) string { return fmt.Sprint("host-", index) }

func TestGroupsTileThePlannedSpans(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawKeys := func(label string, minCount int) []int {
			return slices.Sorted(slices.Values(rapid.SliceOfNDistinct(rapid.IntRange(0, 60), minCount, 30, rapid.ID).Draw(t, label)))
		}
		var planned, spans []*pb.Span
		bounds := drawKeys("bounds", 2)
		for index := range len(bounds) - 1 {
			planned = append(planned, &pb.Span{StartKey: makeKey(bounds[index]), EndKey: makeKey(bounds[index+1])})
		}
		var ranges []RangeLocation
		for _, start := range drawKeys("range_starts", 0) {
			ranges = append(ranges, RangeLocation{makeKey(start), rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "c", "d"}), 0, 3).Draw(t, "hosts")})
		}
		for _, group := range GroupSpans(planned, ranges) {
			require.True(t, slices.IsSortedFunc(group.Spans, func(left, right *pb.Span) int { return bytes.Compare(left.StartKey, right.StartKey) }))
			for _, span := range group.Spans {
				_, hosts := FindRange(ranges, span.StartKey)
				require.True(t, slices.Contains(hosts, group.Host) || len(hosts) == 0 && group.Host == "")
			}
			spans = append(spans, group.Spans...)
		}
		slices.SortFunc(spans, func(left, right *pb.Span) int { return bytes.Compare(left.StartKey, right.StartKey) })
		nextKey := planned[0].StartKey
		for _, span := range spans {
			require.Equal(t, nextKey, span.StartKey)
			require.False(t, span.IsEmpty())
			nextKey = span.EndKey
		}
		require.Equal(t, planned[len(planned)-1].EndKey, nextKey)
	})
}

func TestWorkersGetEqualSharesAndLocalSubtasks(t *testing.T) {
	const hostCount, remoteWorkerCount, plannedCount, rangesPerSpan = 150, 60, 4000, 100
	var stores []*pb.StoreStatus
	var workers []*pb.WorkerRegistration
	for index := range hostCount + remoteWorkerCount {
		workers = append(workers, &pb.WorkerRegistration{Name: formatHost(index), Host: formatHost(index), SlotCount: 7})
		if index < hostCount {
			stores = append(stores, &pb.StoreStatus{Store: &pb.StoreAddress{StoreId: uint64(index), IsAlive: true, Address: formatHost(index) + ":1"}})
		}
	}
	topology, random := NewTopology(stores, workers), rand.New(rand.NewPCG(1, 2))
	require.Equal(t, hostCount, topology.CountSharedHosts())
	var planned []*pb.Span
	var ranges []RangeLocation
	for index := range plannedCount * rangesPerSpan {
		route := &pb.RangeRoute{Range: &pb.RangeDescriptor{}}
		for zone := range uint64(3) {
			route.Range.Replicas = append(route.Range.Replicas, &pb.Replica{StoreId: zone + 3*random.Uint64N(hostCount/3)})
		}
		// One zone has all leaders.
		route.LeaderStoreId = route.Range.Replicas[1].StoreId
		if ranges = append(ranges, RangeLocation{makeKey(index), topology.ListSharedHosts(route)}); index%rangesPerSpan == 0 {
			planned = append(planned, &pb.Span{StartKey: makeKey(index), EndKey: makeKey(index + rangesPerSpan)})
		}
	}
	groups := GroupSpans(planned, ranges)
	require.LessOrEqual(t, len(groups), plannedCount+hostCount)
	assigner, subtaskCounts, remoteReadCount := topology.NewAssigner(&pb.JobPlan{}, pb.SubtaskKind_SUBTASK_KIND_SCAN), map[string]int{}, 0
	for _, group := range groups {
		name := assigner.AssignSubtask(group.Host)
		if subtaskCounts[name]++; name != group.Host && topology.IsSharedHost(name) {
			remoteReadCount++
		}
	}
	require.Less(t, remoteReadCount, len(groups)/50, "workers beside stores that read from another host")
	for _, worker := range workers {
		require.InDelta(t, len(groups)/len(workers), subtaskCounts[worker.Name], 4, worker.Name)
	}
}

func TestNoHostIsSharedIfItHasAllStores(t *testing.T) {
	stores := slices.Repeat([]*pb.StoreStatus{{Store: &pb.StoreAddress{IsAlive: true, Address: "host:1"}}}, 3)
	require.Zero(t, NewTopology(stores, []*pb.WorkerRegistration{{Host: "host"}}).CountSharedHosts())
}
