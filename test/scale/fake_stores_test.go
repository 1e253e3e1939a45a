package scale

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/meta/placement"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

const (
	zoneCount = 3
	// With 6,000 replicas, a store holds 400 GB.
	rangeBytes         = 64 << 20
	diskBytesPerSecond = 150e6
)

// fakeRange has no pointers, so that this process's garbage collector does not delay its measurements.
type fakeRange struct {
	rangeID, epoch, term uint64
	// The first of storeIDs leads.
	storeIDs [3]uint64
}

type fakeStore struct {
	isDead bool
	// heldIndexes and unreportedIndexes refer to fakeStores.ranges. The former includes ranges that have moved away.
	heldIndexes, unreportedIndexes []int
	diskIdleTime                   time.Time
}

// fakeStores is any number of stores behind one address, with the ranges of one keyspace and no data. They report with
// the cadence of real stores. A move occupies the disks of its leader and its target for the time that its bytes would.
type fakeStores struct {
	pb.UnimplementedRangeAdminServer
	pb.UnimplementedBulkServer
	meta      *metaclient.Client
	address   string
	addresses []*pb.StoreAddress

	mutex      sync.Mutex
	stores     map[uint64]*fakeStore
	keyspaceID uint32
	ranges     []fakeRange
}

func startFakeStores(b *testing.B, meta *metaclient.Client, credentials *rpc.Credentials) *fakeStores {
	listener, err := new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0")
	require.NoError(b, err)
	fakes, server := &fakeStores{meta: meta, address: listener.Addr().String(), stores: map[uint64]*fakeStore{}}, rpc.NewServer(credentials)
	pb.RegisterRangeAdminServer(server, fakes)
	pb.RegisterBulkServer(server, fakes)
	go func() { _ = server.Serve(listener) }()
	b.Cleanup(server.Stop)
	return fakes
}

func (fakes *fakeStores) addStore(b *testing.B) (storeID uint64) {
	index := len(fakes.stores)
	response, err := fakes.meta.RegisterStore(b.Context(), &pb.RegisterStoreRequest{Name: "fake-" + strconv.Itoa(index), Address: fakes.address, Zone: strconv.Itoa(index % zoneCount)})
	require.NoError(b, err)
	fakes.mutex.Lock()
	defer fakes.mutex.Unlock()
	fakes.stores[response.StoreId] = &fakeStore{}
	fakes.addresses = append(fakes.addresses, &pb.StoreAddress{StoreId: response.StoreId, Zone: strconv.Itoa(index % zoneCount)})
	go fakes.sendHeartbeats(b.Context(), response.StoreId, fakes.stores[response.StoreId])
	return response.StoreId
}

func (fakes *fakeStores) createKeyspace(ctx context.Context, rangeCount int) (keyspaceID uint32, err error) {
	var suffixes [][]byte
	for index := 1; index < rangeCount; index++ {
		suffixes = append(suffixes, binary.BigEndian.AppendUint64(nil, uint64(index)))
	}
	return fakes.meta.CreateKeyspace(ctx, 0, suffixes, false)
}

func (*fakeStores) CreateRanges(context.Context, *pb.CreateRangesRequest) (*pb.AdminResponse, error) {
	return &pb.AdminResponse{}, nil
}

// addRanges has the stores report a keyspace whose ranges meta does not know, as after a restart of all meta nodes.
func (fakes *fakeStores) addRanges(b *testing.B, rangeCount int) {
	keyspaceID, err := fakes.createKeyspace(b.Context(), 1)
	require.NoError(b, err)
	firstRangeID, err := fakes.meta.AllocateRangeIDs(b.Context(), rangeCount)
	require.NoError(b, err)
	copysets := placement.ComputeCopysets(fakes.addresses)
	var candidates []placement.Candidate
	for _, store := range fakes.addresses {
		candidates = append(candidates, placement.Candidate{StoreID: store.StoreId, Zone: store.Zone, CopysetIndex: copysets.GetIndex(store.StoreId), IsAvailable: true})
	}
	ranges, assigner := make([]fakeRange, rangeCount), placement.NewAssigner(candidates, placement.ReplicaCount, concurrency.System)
	for index := range ranges {
		storeIDs, leaderStoreID := assigner.AssignRange()
		ranges[index] = fakeRange{rangeID: firstRangeID + uint64(index), epoch: 2, storeIDs: [3]uint64(storeIDs)}
		ranges[index].setLeader(leaderStoreID)
	}
	fakes.mutex.Lock()
	defer fakes.mutex.Unlock()
	fakes.keyspaceID, fakes.ranges = keyspaceID, ranges
	for index := range ranges {
		for _, storeID := range ranges[index].storeIDs {
			store := fakes.stores[storeID]
			store.heldIndexes = append(store.heldIndexes, index)
			store.unreportedIndexes = slices.Clip(store.heldIndexes)
		}
	}
}

func (state *fakeRange) setLeader(storeID uint64) {
	position := max(slices.Index(state.storeIDs[:], storeID), 0)
	state.storeIDs[0], state.storeIDs[position] = state.storeIDs[position], state.storeIDs[0]
	state.term++
}

// makeReport requires the mutex.
func (fakes *fakeStores) makeReport(index int) *pb.RangeReport {
	state, span := fakes.ranges[index], keys.MakeKeyspaceSpan(fakes.keyspaceID)
	if index > 0 {
		span.StartKey = binary.BigEndian.AppendUint64(keys.AppendPrefix(nil, fakes.keyspaceID), uint64(index))
	}
	if index+1 < len(fakes.ranges) {
		span.EndKey = binary.BigEndian.AppendUint64(keys.AppendPrefix(nil, fakes.keyspaceID), uint64(index+1))
	}
	descriptor := &pb.RangeDescriptor{RangeId: state.rangeID, Epoch: state.epoch, Span: span}
	for _, storeID := range state.storeIDs {
		descriptor.Replicas = append(descriptor.Replicas, &pb.Replica{StoreId: storeID, ReplicaId: storeID})
	}
	return &pb.RangeReport{Route: &pb.RangeRoute{Range: descriptor, LeaderStoreId: state.storeIDs[0]}, Term: state.term, SizeBytes: rangeBytes}
}

// queueReports has every replica of a range report it. It requires the mutex.
func (fakes *fakeStores) queueReports(index int) {
	for _, storeID := range fakes.ranges[index].storeIDs {
		if store := fakes.stores[storeID]; !store.isDead {
			store.unreportedIndexes = append(store.unreportedIndexes, index)
		}
	}
}

// electAllLeaders causes the reports of a cluster that has restarted.
func (fakes *fakeStores) electAllLeaders() {
	fakes.mutex.Lock()
	defer fakes.mutex.Unlock()
	for index := range fakes.ranges {
		fakes.ranges[index].term++
	}
	for _, store := range fakes.stores {
		store.unreportedIndexes = slices.Clip(store.heldIndexes)
	}
}

func (fakes *fakeStores) hasReportedAll() bool {
	fakes.mutex.Lock()
	defer fakes.mutex.Unlock()
	for _, store := range fakes.stores {
		if len(store.unreportedIndexes) > 10 && !store.isDead {
			return false
		}
	}
	return true
}

func (fakes *fakeStores) sendHeartbeats(ctx context.Context, storeID uint64, store *fakeStore) {
	const heartbeatInterval, intervalPerReport = 500 * time.Millisecond, 100 * time.Microsecond
	pageLength := cmp.Or(*reportPageLength, metaclient.GetReportPageLength(*storeCount))
	request := &pb.HeartbeatRequest{StoreId: storeID, Statistics: &pb.StoreStatistics{}}
	for interval := rand.N(heartbeatInterval); concurrency.Sleep(ctx, concurrency.System, interval) == nil; {
		fakes.mutex.Lock()
		if len(store.heldIndexes) > 0 && len(store.unreportedIndexes) == 0 {
			// Traffic keeps changing the sizes of ranges.
			index := store.heldIndexes[rand.N(len(store.heldIndexes))]
			fakes.ranges[index].term++
			store.unreportedIndexes = append(store.unreportedIndexes, index)
		}
		request.Reports = nil
		for _, index := range store.unreportedIndexes[:min(pageLength, len(store.unreportedIndexes))] {
			request.Reports = append(request.Reports, fakes.makeReport(index))
		}
		isDead := store.isDead
		fakes.mutex.Unlock()
		if isDead {
			return
		}
		response, err := fakes.meta.Heartbeat(ctx, request)
		if interval = heartbeatInterval; err != nil {
			continue
		}
		request.StoreListVersion, request.DurableMetaPosition = response.StoreListVersion, response.MetaPosition
		fakes.mutex.Lock()
		if store.unreportedIndexes = store.unreportedIndexes[len(request.Reports):]; len(store.unreportedIndexes) > 0 {
			interval = time.Duration(pageLength) * intervalPerReport
		}
		fakes.mutex.Unlock()
	}
}

// reserveDisk requires the mutex. It returns when the disk will have transferred one more range.
func (store *fakeStore) reserveDisk() time.Duration {
	transferSeconds := rangeBytes / diskBytesPerSecond
	delay := max(time.Until(store.diskIdleTime), 0) + time.Duration(transferSeconds*float64(time.Second))
	store.diskIdleTime = time.Now().Add(delay)
	return delay
}

func (fakes *fakeStores) ChangeReplicas(_ context.Context, request *pb.ChangeReplicasRequest) (*pb.AdminResponse, error) {
	fakes.mutex.Lock()
	index := int(request.Header.RangeId - fakes.ranges[0].rangeID)
	state := &fakes.ranges[index]
	var delay time.Duration
	for _, storeID := range request.VoterStoreIds {
		if target := fakes.stores[storeID]; !slices.Contains(state.storeIDs[:], storeID) {
			delay = max(delay, target.reserveDisk(), fakes.stores[state.storeIDs[0]].reserveDisk())
			target.heldIndexes = append(target.heldIndexes, index)
		}
	}
	fakes.mutex.Unlock()
	time.Sleep(delay)
	fakes.mutex.Lock()
	defer fakes.mutex.Unlock()
	leaderStoreID := state.storeIDs[0]
	state.storeIDs, state.epoch = [3]uint64(request.VoterStoreIds), state.epoch+1
	state.setLeader(leaderStoreID)
	fakes.queueReports(index)
	return &pb.AdminResponse{Routes: []*pb.RangeRoute{fakes.makeReport(index).Route}}, nil
}

func (fakes *fakeStores) TransferLeader(_ context.Context, request *pb.TransferLeaderRequest) (*pb.AdminResponse, error) {
	fakes.mutex.Lock()
	defer fakes.mutex.Unlock()
	if fakes.stores[request.TargetStoreId].isDead {
		return &pb.AdminResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "store_id=%d is dead", request.TargetStoreId)}, nil
	}
	index := int(request.Header.RangeId - fakes.ranges[0].rangeID)
	fakes.ranges[index].setLeader(request.TargetStoreId)
	fakes.queueReports(index)
	return &pb.AdminResponse{}, nil
}

func (*fakeStores) ProbeLocks(_ context.Context, request *pb.ProbeLocksRequest) (*pb.ProbeLocksResponse, error) {
	return &pb.ProbeLocksResponse{Probes: slices.Repeat([]*pb.LockProbe{{StartSequences: []uint64{1, 1, 1}}}, len(request.Ranges))}, nil
}

// killStore gives the store's leaderships to the survivors.
func (fakes *fakeStores) killStore(storeID uint64) {
	fakes.mutex.Lock()
	defer fakes.mutex.Unlock()
	fakes.stores[storeID].isDead = true
	for _, index := range fakes.stores[storeID].heldIndexes {
		if state := &fakes.ranges[index]; state.storeIDs[0] == storeID {
			state.setLeader(state.storeIDs[1+rand.N(2)])
			fakes.queueReports(index)
		}
	}
}

// countReplicas also counts the stores with which a store shares a range.
func (fakes *fakeStores) countReplicas(storeID uint64) (replicaCount, peerCount int) {
	fakes.mutex.Lock()
	defer fakes.mutex.Unlock()
	members := map[uint64]bool{storeID: true}
	for _, index := range fakes.stores[storeID].heldIndexes {
		if storeIDs := fakes.ranges[index].storeIDs; slices.Contains(storeIDs[:], storeID) {
			replicaCount++
			members[storeIDs[0]], members[storeIDs[1]], members[storeIDs[2]] = true, true, true
		}
	}
	return replicaCount, len(members) - 1
}
