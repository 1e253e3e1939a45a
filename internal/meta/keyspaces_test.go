package meta_test

import (
	"context"
	"encoding/binary"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/meta"
	"rangefill/internal/meta/rangeadmin"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

// fakeStores is any number of stores behind one address. They keep routes and send heartbeats.
type fakeStores struct {
	pb.UnimplementedRangeAdminServer
	mutex  sync.Mutex
	routes map[uint64][]*pb.RangeRoute
	// durableRevision is the greatest that a heartbeat has reported.
	durableRevision int64
}

func (stores *fakeStores) CreateRanges(_ context.Context, request *pb.CreateRangesRequest) (*pb.AdminResponse, error) {
	stores.mutex.Lock()
	defer stores.mutex.Unlock()
	stores.routes[request.StoreId] = append(stores.routes[request.StoreId], request.Routes...)
	return &pb.AdminResponse{}, nil
}

func (stores *fakeStores) getRoutes(storeID uint64) []*pb.RangeRoute {
	stores.mutex.Lock()
	defer stores.mutex.Unlock()
	return stores.routes[storeID]
}

// sendHeartbeats has the cadence of a real store, and reports all replicas to each new directory.
func (stores *fakeStores) sendHeartbeats(ctx context.Context, cluster *testCluster, storeID uint64) {
	const pageLength = 1000
	var directoryID, storeListVersion uint64
	var unreported []*pb.RangeRoute
	var position *pb.MetaPosition
	for {
		request := &pb.HeartbeatRequest{StoreId: storeID, StoreListVersion: storeListVersion, DurableMetaPosition: position}
		for _, route := range unreported[:min(pageLength, len(unreported))] {
			request.Reports = append(request.Reports, &pb.RangeReport{Route: route})
		}
		stores.mutex.Lock()
		stores.durableRevision = max(stores.durableRevision, position.GetRevision())
		stores.mutex.Unlock()
		response, err := cluster.client.Heartbeat(ctx, request)
		if status.Code(err) == codes.ResourceExhausted {
			continue
		}
		if err != nil {
			return
		}
		unreported, storeListVersion, position = unreported[len(request.Reports):], response.StoreListVersion, response.MetaPosition
		if response.DirectoryId != directoryID {
			directoryID, unreported = response.DirectoryId, stores.getRoutes(storeID)
		}
		interval := 500 * time.Millisecond
		if len(unreported) > 0 {
			interval = 100 * time.Millisecond
		}
		_ = concurrency.Sleep(ctx, concurrency.System, interval)
	}
}

func (cluster *testCluster) registerStore(name, address string) uint64 {
	response, err := cluster.client.RegisterStore(cluster.ctx, &pb.RegisterStoreRequest{Name: name, Address: address})
	require.NoError(cluster.t, err)
	return response.StoreId
}

func (cluster *testCluster) startFakeStores(storeCount int) *fakeStores {
	stores := &fakeStores{routes: map[uint64][]*pb.RangeRoute{}}
	listener, server := listenOnLoopback(cluster.t), rpc.NewServer(cluster.credentials)
	pb.RegisterRangeAdminServer(server, stores)
	go func() { _ = server.Serve(listener) }()
	cluster.t.Cleanup(server.Stop)
	for index := range storeCount {
		go stores.sendHeartbeats(cluster.t.Context(), cluster, cluster.registerStore("store-"+strconv.Itoa(index), listener.Addr().String()))
	}
	return stores
}

func makeSuffixes(rangeCount int) (suffixes [][]byte) {
	for index := 1; index < rangeCount; index++ {
		suffixes = append(suffixes, binary.BigEndian.AppendUint64(nil, uint64(index)))
	}
	return suffixes
}

func (cluster *testCluster) createKeyspace(lease metakv.LeaseID, rangeCount int) uint32 {
	keyspaceID, err := cluster.client.CreateKeyspace(cluster.ctx, lease, makeSuffixes(rangeCount), false)
	require.NoError(cluster.t, err)
	return keyspaceID
}

func (cluster *testCluster) listRanges(keyspaceID uint32) []*pb.RangeReport {
	reports, err := cluster.client.ListRanges(cluster.ctx, keys.MakeKeyspaceSpan(keyspaceID))
	require.NoError(cluster.t, err)
	return reports
}

func (cluster *testCluster) waitForRangeCount(expected int) {
	cluster.waitUntil("the directory is complete", func() bool {
		response, err := cluster.client.ListStores(cluster.ctx)
		return err == nil && response.RangeCount == uint64(expected)
	})
}

func TestKeyspaceIsScatteredAndSurvivesFailover(t *testing.T) {
	t.Parallel()
	const storeCount, rangeCount = 5, 10_000
	cluster := startCluster(t, 3, meta.Options{})
	stores := cluster.startFakeStores(storeCount)
	keyspaceID := cluster.createKeyspace(0, rangeCount)
	expected := cluster.listRanges(keyspaceID)
	require.Len(t, expected, rangeCount)
	for index := range uint64(storeCount) {
		cluster.waitUntil("the store has its share", func() bool { return len(stores.getRoutes(index+1)) == 3*rangeCount/storeCount })
	}
	cluster.stopNode(cluster.findLeader())
	cluster.waitForRangeCount(rangeCount)
	require.True(t, slices.EqualFunc(expected, cluster.listRanges(keyspaceID), (*pb.RangeReport).EqualVT))

	err := rpc.NewFailover(cluster.client.Pool, cluster.addresses).Call(cluster.ctx, testTimeout, func(ctx context.Context, connection *grpc.ClientConn) error {
		_, err := pb.NewMetaClient(connection).CreateKeyspace(ctx, &pb.CreateKeyspaceRequest{KeyspaceId: keyspaceID})
		return err
	})
	require.Equal(t, codes.Aborted, status.Code(err), "the next leader does not create the ranges again")
}

func TestNewLeaderHasTheDirectoryWithoutAnyReport(t *testing.T) {
	t.Parallel()
	const rangeCount = 5000
	cluster := startCluster(t, 3, meta.Options{})
	stores := cluster.startFakeStores(3)
	keyspaceID := cluster.createKeyspace(0, rangeCount)
	stores.mutex.Lock()
	clear(stores.routes)
	stores.mutex.Unlock()
	lastRange := cluster.listRanges(keyspaceID)[rangeCount-1].Route.Range
	for _, address := range cluster.addresses {
		connection, err := cluster.client.Pool.Get(address, rpc.Foreground)
		require.NoError(t, err)
		cluster.waitUntil("every node has the last range", func() bool {
			response, _ := pb.NewMetaClient(connection).LookupRanges(cluster.ctx, &pb.LookupRangesRequest{Span: lastRange.Span, IsFollowerAllowed: true})
			return len(response.GetRanges()) == 1
		})
	}
	cluster.stopNode(cluster.findLeader())
	require.Len(t, cluster.listRanges(keyspaceID), rangeCount)
}

func TestFollowerServesRoutesWithoutLeader(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, meta.Options{})
	cluster.startFakeStores(3)
	span := cluster.listRanges(cluster.createKeyspace(0, 1))[0].Route.Range.Span
	leaderIndex := cluster.findLeader()
	connection, err := cluster.client.Pool.Get(cluster.addresses[(leaderIndex+2)%3], rpc.Foreground)
	require.NoError(t, err)
	cluster.waitUntil("the follower has the range", func() bool {
		response, _ := pb.NewMetaClient(connection).LookupRanges(cluster.ctx, &pb.LookupRangesRequest{Span: span, IsFollowerAllowed: true})
		return len(response.GetRanges()) == 1
	})
	cluster.stopNode((leaderIndex + 1) % 3)
	cluster.stopNode(leaderIndex)
	for _, request := range []*pb.LookupRangesRequest{{}, {IsFollowerPreferred: true}, {IsPrefetch: true}} {
		request.Span, request.IsFollowerAllowed = span, true
		response, err := cluster.client.LookupRanges(cluster.ctx, request)
		require.NoError(t, err)
		require.Len(t, response.Ranges, 1)
	}
}

func TestKeyspaceIsCreatedDespiteStoresThatJustDied(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, meta.Options{})
	stores := cluster.startFakeStores(2)
	cluster.registerStore("dead-1", reserveAddress(t))
	cluster.registerStore("dead-2", reserveAddress(t))
	for _, report := range cluster.listRanges(cluster.createKeyspace(0, 20)) {
		require.Len(t, report.Route.Range.Replicas, 3)
		for _, storeID := range []uint64{1, 2} {
			assert.True(t, slices.ContainsFunc(stores.getRoutes(storeID), report.Route.EqualVT))
		}
	}
	_, err := cluster.client.CreateKeyspace(cluster.ctx, 0, [][]byte{{2}, {1}}, false)
	require.Equal(t, codes.InvalidArgument, status.Code(err))
}

// With two voters, the death of either would end the quorum although the third store has returned.
func TestNewRangeHasVoterOnPresumedLostStore(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, meta.Options{StoreLostTimeout: time.Millisecond})
	cluster.startFakeStores(2)
	cluster.registerStore("dead", reserveAddress(t))
	lostStoreID := cluster.registerStore("dead", reserveAddress(t))
	require.EqualValues(t, 4, lostStoreID, "store 3 is a replaced disk")
	cluster.waitUntil("the store is presumed lost", func() bool {
		response, err := cluster.client.ListStores(cluster.ctx)
		return err == nil && response.Stores[len(response.Stores)-1].Store.IsLost
	})
	for _, report := range cluster.listRanges(cluster.createKeyspace(0, 4)) {
		require.ElementsMatch(t, []uint64{1, 2, lostStoreID}, rangeadmin.ListVoters(report.Route.Range))
	}
}

// The failure of that node would end the quorum.
func TestMoveToTwoDisksOfOneNodeIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, meta.Options{})
	cluster.startFakeStores(3)
	route := cluster.listRanges(cluster.createKeyspace(0, 1))[0].Route
	replaced, err := cluster.client.GetStore(cluster.ctx, 1)
	require.NoError(t, err)
	newStoreID := cluster.registerStore(replaced.Name, replaced.Address)
	_, err = rangeadmin.New(cluster.client).ChangeReplicas(cluster.ctx, route, []uint64{1, 2, newStoreID})
	require.ErrorContains(t, err, "stores 1 and 4 are both disks of store-0")
}

func TestKeyspaceEndsWithItsLeaseUnlessAdopted(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, meta.Options{})
	stores := cluster.startFakeStores(3)
	lease, err := cluster.client.KV.GrantLease(cluster.ctx, testTimeout)
	require.NoError(t, err)
	adoptedID, droppedID := cluster.createKeyspace(lease, 2), cluster.createKeyspace(lease, 3)
	cluster.putValue(metakv.MakeKeyspaceKey(adoptedID), "")
	require.NoError(t, cluster.client.KV.RevokeLease(cluster.ctx, lease))
	cluster.waitForRangeCount(2)

	request := &pb.HeartbeatRequest{StoreId: 1, KeyspaceIds: []uint32{adoptedID, droppedID}}
	for _, route := range stores.getRoutes(1) {
		request.Reports = append(request.Reports, &pb.RangeReport{Route: route})
	}
	cluster.persistLatestRevision()
	heartbeat, err := cluster.client.Heartbeat(cluster.ctx, request)
	require.NoError(t, err)
	require.Equal(t, []uint32{droppedID}, heartbeat.DroppedKeyspaceIds)
	lookup, err := cluster.client.LookupRanges(cluster.ctx, &pb.LookupRangesRequest{Span: keys.MakeKeyspaceSpan(droppedID)})
	require.NoError(t, err)
	require.True(t, lookup.IsKeyspaceDropped, "a late report does not bring the ranges back")
	_, err = cluster.client.CreateKeyspace(cluster.ctx, lease, nil, false)
	require.ErrorIs(t, err, metakv.ErrLeaseNotFound)
}

// BenchmarkLargeCluster measures meta alone: the stores are fakes in the same process.
func BenchmarkLargeCluster(b *testing.B) {
	const storeCount, rangeCount = 300, 400_000
	for b.Loop() {
		cluster := startCluster(b, 3, meta.Options{})
		cluster.startFakeStores(storeCount)
		measureStep := func(unit string, step func()) {
			startTime := time.Now()
			step()
			b.ReportMetric(time.Since(startTime).Seconds()*1000, unit)
		}
		cluster.createKeyspace(0, 1)
		measureStep("create_one_ms", func() { cluster.createKeyspace(0, 1) })
		var keyspaceID uint32
		measureStep("create_all_ms", func() { keyspaceID = cluster.createKeyspace(0, rangeCount) })
		measureStep("list_ms", func() { cluster.listRanges(keyspaceID) })
		cluster.stopNode(cluster.findLeader())
		measureStep("refill_ms", func() { cluster.waitForRangeCount(rangeCount + 2) })
	}
}

func TestIDsAreUsedOnlyOnceStoresHavePersistedThem(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, meta.Options{})
	stores := cluster.startFakeStores(3)
	requireDurableCounter := func(key string) {
		counter, err := cluster.client.KV.Get(cluster.ctx, key)
		require.NoError(t, err)
		stores.mutex.Lock()
		defer stores.mutex.Unlock()
		require.GreaterOrEqual(t, stores.durableRevision, counter.ModRevision, key)
	}
	cluster.createKeyspace(0, 1)
	// This creation takes its range id from the leader's batch.
	cluster.createKeyspace(0, 1)
	requireDurableCounter(metakv.KeyspaceCounterKey)
	_, err := cluster.client.AllocateRangeIDs(cluster.ctx, 1)
	require.NoError(t, err)
	requireDurableCounter(metakv.RangeCounterKey)
}
