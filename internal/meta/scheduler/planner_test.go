package scheduler

import (
	"encoding/binary"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/meta/directory"
	"rangefill/internal/meta/registry"
	"rangefill/internal/rpc/pb"
)

const testRangeMaxBytes = 1000

// model is a cluster in which operations complete at once.
type model struct {
	directory   *directory.Directory
	stores      []registry.Store
	now         time.Time
	rangeCount  uint64
	mergeLimit  uint64
	shardCounts map[uint32]uint32
	busyTimes   map[uint64]time.Time
	selector    rangeSelector
	// snapshotCount is the number of replicas that moves have created.
	snapshotCount int
}

func newModel(storeCount, zoneCount int) *model {
	model := &model{directory: directory.New(), busyTimes: map[uint64]time.Time{}, selector: rangeSelector{windowLength: defaultWindowLength}}
	for index := range storeCount {
		model.stores = append(model.stores, registry.Store{
			StoreAddress: &pb.StoreAddress{StoreId: uint64(index + 1), Zone: strconv.Itoa(index % zoneCount), IsAlive: true},
			Statistics:   &pb.StoreStatistics{},
		})
	}
	return model
}

func makeReplicas(storeIDs []uint64) (replicas []*pb.Replica) {
	for _, storeID := range storeIDs {
		replicas = append(replicas, &pb.Replica{StoreId: storeID})
	}
	return replicas
}

// addRange adds a range that the first of storeIDs leads.
func (model *model) addRange(keyspaceID uint32, storeIDs ...uint64) *pb.RangeReport {
	model.rangeCount++
	startKey := binary.BigEndian.AppendUint64(keys.AppendPrefix(nil, keyspaceID), model.rangeCount)
	report := &pb.RangeReport{Route: &pb.RangeRoute{LeaderStoreId: storeIDs[0], Range: &pb.RangeDescriptor{
		RangeId: model.rangeCount, Span: &pb.Span{StartKey: startKey, EndKey: binary.BigEndian.AppendUint64(keys.AppendPrefix(nil, keyspaceID), model.rangeCount+1)}, Replicas: makeReplicas(storeIDs),
	}}}
	model.directory.Update([]*pb.RangeReport{report}, model.now)
	return report
}

func (model *model) updateRange(report *pb.RangeReport, update func(*pb.RangeReport)) {
	update(report)
	report.Route.Range.Epoch++
	model.directory.Update([]*pb.RangeReport{report}, model.now)
}

func (model *model) planOperations() []*operation {
	pass := planner{
		options: Options{ReplicaCount: 3, RangeMaxBytes: testRangeMaxBytes, MergeDelay: time.Minute}, now: model.now, pending: map[uint64]*operation{},
		selector: &model.selector, shouldBalance: true, shardCounts: model.shardCounts, busyTimes: model.busyTimes, getMergeLimit: func(uint32) uint64 { return model.mergeLimit },
	}
	pass.planOperations(model.directory, model.stores)
	return pass.operations
}

// applyUntilConverged applies operations until there are none, and returns the number of moves.
func (model *model) applyUntilConverged(t require.TestingT) (moveCount int) {
	hasCycleChangedRanges := false
	for passCount, cycleCount := 0, 0; passCount < 10_000 && cycleCount < 1000; passCount++ {
		model.now = model.now.Add(time.Minute)
		operations := model.planOperations()
		if hasCycleChangedRanges = hasCycleChangedRanges || len(operations) > 0; model.selector.isAtStartOfCycle() {
			if !hasCycleChangedRanges {
				return moveCount
			}
			hasCycleChangedRanges = false
			cycleCount++
		}
		for _, operation := range operations {
			route := operation.route.CloneVT()
			route.Range.Epoch++
			if operation.voters != nil {
				for _, storeID := range operation.voters {
					model.snapshotCount += countTrue(route.Range.FindReplica(storeID) == nil)
				}
				route.Range.Replicas = makeReplicas(operation.voters)
				moveCount++
			}
			if operation.isLeaderTransfer() || route.Range.FindReplica(route.LeaderStoreId) == nil {
				route.LeaderStoreId = operation.storeID
			}
			model.directory.Update([]*pb.RangeReport{{Route: route}}, model.now)
		}
	}
	require.Fail(t, "the scheduler does not converge")
	return moveCount
}

func TestNewStoresReceiveTheirShareWithFewMoves(t *testing.T) {
	model := newModel(6, 1)
	for range 600 {
		model.addRange(1, 1, 2, 3)
	}
	require.LessOrEqual(t, model.applyUntilConverged(t), 900)
	for storeID, load := range model.directory.GetLoads() {
		require.InDelta(t, 300, load.ReplicaCount, 30, "store_id=%d", storeID)
		require.InDelta(t, 100, load.LeaderCount, 15, "store_id=%d", storeID)
	}
}

func TestStoreThatIsAddedToOneZoneReceivesItsShare(t *testing.T) {
	model := newModel(4, 3) // Stores 1 and 4 share a zone.
	for range 200 {
		model.addRange(1, 1, 2, 3)
	}
	require.LessOrEqual(t, model.applyUntilConverged(t), 100)
	for storeID, expectedCount := range map[uint64]int{1: 100, 2: 200, 3: 200, 4: 100} {
		require.InDelta(t, expectedCount, model.directory.GetLoads()[storeID].ReplicaCount, 10, "store_id=%d", storeID)
	}
}

func TestAnyLayoutConvergesToRepairedAndZoneDiverse(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zoneCount := rapid.IntRange(1, 4).Draw(t, "zone_count")
		model := newModel(rapid.IntRange(zoneCount+4, 12).Draw(t, "store_count"), zoneCount)
		model.selector.windowLength = rapid.IntRange(2, 100).Draw(t, "window_length")
		var storeIDs []uint64
		for _, store := range model.stores {
			storeIDs = append(storeIDs, store.StoreId)
		}
		for range rapid.IntRange(1, 80).Draw(t, "range_count") {
			replicaCount := rapid.IntRange(3, 4).Draw(t, "replica_count")
			model.addRange(rapid.Uint32Range(1, 3).Draw(t, "keyspace"), rapid.Permutation(storeIDs).Draw(t, "stores")[:replicaCount]...)
		}
		model.stores[0].IsAlive, model.stores[0].IsLost, model.stores[1].IsDraining = false, true, true
		model.applyUntilConverged(t)
		for entry := range model.directory.TakeSnapshot().IterateEntries() {
			zones := map[string]bool{}
			for _, replica := range entry.GetRange().Replicas {
				require.Greater(t, replica.StoreId, uint64(2))
				zones[model.stores[replica.StoreId-1].Zone] = true
			}
			require.Len(t, entry.GetRange().Replicas, 3)
			require.Len(t, zones, min(3, zoneCount))
		}
	})
}

func TestNothingMovesWithoutNeedOrQuorum(t *testing.T) {
	for name, prepare := range map[string]func(stores []registry.Store){
		"dead but not lost": func(stores []registry.Store) { stores[0].IsAlive = false },
		"no quorum": func(stores []registry.Store) {
			stores[0].IsAlive, stores[0].IsLost, stores[1].IsAlive = false, true, false
		},
		"target is full": func(stores []registry.Store) {
			stores[0].IsDraining, stores[3].Statistics.IsDiskFull = true, true
		},
	} {
		model := newModel(4, 1)
		for range 20 {
			model.addRange(1, 1, 2, 3)
		}
		prepare(model.stores)
		require.Zero(t, model.applyUntilConverged(t), name)
	}
}

func TestLargeRangeIsSplitAndAbandonedMoveIsResolved(t *testing.T) {
	model := newModel(4, 1)
	model.updateRange(model.addRange(1, 1, 2, 3), func(report *pb.RangeReport) { report.SizeBytes = 3*testRangeMaxBytes + 100 })
	model.updateRange(model.addRange(1, 2, 3, 4, 1), func(report *pb.RangeReport) {
		report.Route.Range.Replicas[3].Role = pb.ReplicaRole_REPLICA_ROLE_LEARNER
	})
	operations := model.planOperations()
	require.Len(t, operations, 1)
	require.Equal(t, 6, operations[0].partCount)
	model.now = model.now.Add(abandonedMoveAge)
	require.Equal(t, []uint64{2, 3, 4}, model.planOperations()[1].voters)
}

func TestOnlySmallAndQuietNeighboursAreMerged(t *testing.T) {
	model := newModel(3, 1)
	model.mergeLimit = 100
	for index, sizeBytes := range []uint64{100, 0, 10, 0, 90, 60, 60, 0, 0} {
		model.updateRange(model.addRange(1, uint64(index%3+1), uint64((index+1)%3+1), uint64((index+2)%3+1)), func(report *pb.RangeReport) { report.SizeBytes = sizeBytes })
	}
	listMerges := func(delay time.Duration) (pairs [][]uint64) {
		model.now = model.now.Add(delay)
		for _, operation := range model.planOperations() {
			pairs = append(pairs, operation.listRangeIDs())
		}
		return pairs
	}
	model.stores[0].Statistics.RangeLoads = []*pb.RangeLoad{{RangeId: 8, RequestsPerSecond: 600}}
	require.Empty(t, listMerges(0))
	model.stores[0].Statistics.RangeLoads = nil
	require.Equal(t, [][]uint64{{2, 3}, {4, 5}}, listMerges(time.Minute))
	require.Equal(t, [][]uint64{{2, 3}, {4, 5}, {7, 8}}, listMerges(busyDelayFactor*time.Minute))
	model.stores[2].IsAlive = false
	require.Empty(t, listMerges(0))
}

func BenchmarkPassOverBalancedCluster(b *testing.B) {
	model := newModel(300, 3)
	model.addKeyspace(1, 400_000, model.computeCopysets())
	model.now = model.now.Add(time.Minute)
	for b.Loop() {
		require.Empty(b, model.planOperations())
	}
}
