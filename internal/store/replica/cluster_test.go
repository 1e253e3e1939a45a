package replica

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/membership"
	"rangefill/internal/store/multiraft"
	"rangefill/internal/store/raftlog"
	"rangefill/internal/store/timestampcache"
)

const (
	testTickInterval = 10 * time.Millisecond
	walLossMessage   = "the WAL has lost applied log entries"
	testKeyspaceID   = 7
	testTimeout      = 40 * time.Second
)

// testStore is what survives a crash.
type testStore struct {
	disk    *vfs.MemFS
	files   sync.Map
	hasRun  bool
	process atomic.Pointer[testProcess]
	// diskGate blocks syncs while it is write-locked.
	diskGate sync.RWMutex
	// syncDelay is the time.Duration of each sync.
	syncDelay atomic.Int64
}

type testProcess struct {
	manager           *Manager
	machine           counterMachine
	isCrashed         atomic.Bool
	isFailureExpected atomic.Bool
	// users is read-locked by everything that needs the database to stay open.
	users sync.RWMutex
	stop  func()
	// outboxes belongs to the event loop.
	outboxes map[uint64]*mailbox[func()]
}

func (process *testProcess) acquire() bool {
	return !process.isCrashed.Load() && process.users.TryRLock()
}

type testCluster struct {
	t              testing.TB
	stores         []*testStore
	network        testNetwork
	configure      func(*Config)
	lastRangeID    atomic.Uint64
	isFetchBlocked atomic.Bool
	// fetchLock delays the fetches while a test holds it.
	fetchLock    sync.RWMutex
	walLossCount atomic.Int64
}

func startCluster(t testing.TB, storeCount int, configure func(*Config)) *testCluster {
	cluster := &testCluster{t: t, configure: configure}
	for range storeCount {
		cluster.stores = append(cluster.stores, &testStore{disk: vfs.NewCrashableMem()})
	}
	for _, storeID := range cluster.listStoreIDs() {
		cluster.startStore(storeID)
	}
	t.Cleanup(func() {
		assert.Zero(t, cluster.walLossCount.Load(), walLossMessage)
		if t.Failed() {
			for _, status := range cluster.listStatuses() {
				t.Log(status)
			}
		}
		for _, storeID := range cluster.listStoreIDs() {
			cluster.crashStore(storeID)
		}
	})
	return cluster
}

func (cluster *testCluster) listStoreIDs() (storeIDs []uint64) {
	for storeID := range uint64(len(cluster.stores)) {
		storeIDs = append(storeIDs, storeID+1)
	}
	return storeIDs
}

func (cluster *testCluster) getStore(storeID uint64) *testStore {
	return cluster.stores[storeID-1]
}

func (cluster *testCluster) getProcess(storeID uint64) *testProcess {
	return cluster.getStore(storeID).process.Load()
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

// walLossDetector counts the warnings of a recovery that would otherwise hide a missing sync.
type walLossDetector struct {
	slog.Handler
	cluster *testCluster
}

func (walLossDetector) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelWarn
}

func (detector walLossDetector) Handle(_ context.Context, record slog.Record) error {
	if record.Message == walLossMessage {
		detector.cluster.walLossCount.Add(1)
	}
	return nil
}

func (cluster *testCluster) startStore(storeID uint64) {
	store := cluster.getStore(storeID)
	fileSystem := errorfs.Wrap(store.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			store.diskGate.RLock()
			defer store.diskGate.RUnlock()
			time.Sleep(time.Duration(store.syncDelay.Load()))
		}
		return nil
	}))
	options := &pebble.Options{FS: fileSystem, Logger: silentLogger{pebble.DefaultLogger}, FormatMajorVersion: pebble.FormatNewest, L0StopWritesThreshold: 1000}
	options.EnsureDefaults()
	db, err := pebble.Open("db", options)
	require.NoError(cluster.t, err)
	process := &testProcess{machine: counterMachine{cluster, &store.files, new(atomic.Int64)}, outboxes: map[uint64]*mailbox[func()]{}}
	config := Config{
		StoreID: storeID, RestartProof: multiraft.RestartProof{IsHistoryComplete: !store.hasRun},
		DB: db, PebbleOptions: options, FS: fileSystem, ScratchDirectory: "scratch",
		FlushResponses: func() {},
		StateMachine:   process.machine, Transport: testTransport{cluster, process}, TickInterval: testTickInterval,
		LocateStores: func(context.Context, []byte) []uint64 { return cluster.listStoreIDs() },
		LookupRanges: cluster.lookupRanges,
		GetTimestamp: func(context.Context) (uint64, error) { return 0, errors.ErrUnsupported },
	}
	config.Logger = slog.New(walLossDetector{slog.DiscardHandler, cluster})
	if cluster.configure != nil {
		cluster.configure(&config)
	}
	walConfig := raftlog.WALConfig{FS: fileSystem, Directory: "wal", DB: db, Random: concurrency.System, MaxFileBytes: 128 << 10}
	if _, isBenchmark := cluster.t.(*testing.B); isBenchmark {
		walConfig.MaxFileBytes = 0
	}
	config.WAL, err = raftlog.OpenWAL(walConfig)
	require.NoError(cluster.t, err)
	store.hasRun = true
	process.manager, err = Open(config)
	require.NoError(cluster.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	store.process.Store(process)
	running.Go(func() {
		if err := process.manager.Run(ctx); !process.isFailureExpected.Load() {
			assert.NoError(cluster.t, err)
		}
	})
	process.stop = func() {
		cancel()
		running.Wait()
		process.users.Lock()
		assert.NoError(cluster.t, db.Close())
	}
}

// copyDisk returns what a power loss would leave now.
func (cluster *testCluster) copyDisk(storeID uint64) *vfs.MemFS {
	return cluster.getStore(storeID).disk.CrashClone(vfs.CrashCloneCfg{})
}

// crashStore stops a store and discards its unsynced writes.
func (cluster *testCluster) crashStore(storeID uint64) {
	store := cluster.getStore(storeID)
	if process := store.process.Swap(nil); process != nil {
		process.isCrashed.Store(true)
		disk := cluster.copyDisk(storeID)
		process.stop()
		store.disk = disk
	}
}

func (cluster *testCluster) isolateStore(storeID uint64) {
	for _, otherID := range cluster.listStoreIDs() {
		cluster.network.blockedLinks.Store(link{storeID, otherID}, true)
		cluster.network.blockedLinks.Store(link{otherID, storeID}, true)
	}
}

var errStoreDown = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the store is down")

// useStore discards the result of a process that crashes before it could reply.
func (cluster *testCluster) useStore(storeID uint64, use func(*testProcess) error) error {
	process := cluster.getProcess(storeID)
	if process == nil || !process.acquire() {
		return errStoreDown
	}
	defer process.users.RUnlock()
	err := use(process)
	if process.isCrashed.Load() {
		return multiraft.MakeUnknownOutcomeError("the store crashed")
	}
	return err
}

func (cluster *testCluster) waitUntil(description string, check func() error) {
	cluster.t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(testTickInterval / 2) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			cluster.t.Fatalf("timeout waiting until %s: %v", description, err)
		}
	}
}

func makeKey(number int) []byte {
	return binary.BigEndian.AppendUint32(keys.AppendPrefix(nil, testKeyspaceID), uint32(number))
}

// createRanges tiles the keyspace with ranges on stores 1 to 3, and creates their replicas on creatingStoreIDs.
func (cluster *testCluster) createRanges(splitNumbers []int, creatingStoreIDs ...uint64) {
	whole := keys.MakeKeyspaceSpan(testKeyspaceID)
	bounds := [][]byte{whole.StartKey}
	for _, number := range splitNumbers {
		bounds = append(bounds, makeKey(number))
	}
	bounds = append(bounds, whole.EndKey)
	var routes []*pb.RangeRoute
	for position := range len(bounds) - 1 {
		routes = append(routes, &pb.RangeRoute{LeaderStoreId: 1, Range: &pb.RangeDescriptor{
			RangeId: cluster.lastRangeID.Add(1), Span: &pb.Span{StartKey: bounds[position], EndKey: bounds[position+1]}, Epoch: 1, NextReplicaId: 4,
			Replicas: []*pb.Replica{{StoreId: 1, ReplicaId: 1}, {StoreId: 2, ReplicaId: 2}, {StoreId: 3, ReplicaId: 3}},
		}})
	}
	for _, storeID := range creatingStoreIDs {
		request := &pb.CreateRangesRequest{StoreId: storeID, ProcessId: cluster.getProcess(storeID).manager.config.ProcessID, Routes: routes}
		require.Nil(cluster.t, AdminServer{Manager: cluster.getProcess(storeID).manager}.createRanges(cluster.t.Context(), request.CloneVT()))
	}
}

// findRange returns the newest descriptor that any running store has for key, or nil.
func (cluster *testCluster) findRange(key []byte) (newest *pb.RangeDescriptor) {
	for _, storeID := range cluster.listStoreIDs() {
		if process := cluster.getProcess(storeID); process != nil {
			if replica := process.manager.registry.FindReplicaByKey(key); replica != nil {
				if descriptor := replica.GetPublishedState().State.Range; descriptor.Epoch > newest.GetEpoch() && descriptor.Span.ContainsKey(key) {
					newest = descriptor
				}
			}
		}
	}
	return newest
}

// callRange tries the stores of key's range in random order, until one succeeds or may have.
func (cluster *testCluster) callRange(key []byte, call func(*testProcess, *pb.RangeDescriptor) error) error {
	descriptor := cluster.findRange(key)
	var failures []error
	for _, position := range rand.Perm(len(descriptor.GetReplicas())) {
		err := cluster.useStore(descriptor.Replicas[position].StoreId, func(process *testProcess) error { return call(process, descriptor) })
		if err == nil || pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
			return err
		}
		failures = append(failures, err)
	}
	return errors.Join(append(failures, errStoreDown)...)
}

// awaitCallback starts a request and returns the arguments of its callback.
func awaitCallback[Result any](manager *Manager, start func(finish func(Result, error))) (result Result, err error) {
	type arguments struct {
		result Result
		err    error
	}
	calls := make(chan arguments, 1)
	start(func(result Result, err error) { calls <- arguments{result, err} })
	manager.ProcessEvents()
	select {
	case call := <-calls:
		return call.result, call.err
	case <-time.After(multiraft.RequestTimeoutTicks * manager.config.TickInterval):
		return result, multiraft.MakeUnknownOutcomeError(context.DeadlineExceeded)
	case <-manager.lifetime.Done():
		return result, multiraft.MakeUnknownOutcomeError(ErrStopped)
	}
}

// proposeIncrement chooses between the blocking and the callback interface at random.
func (process *testProcess) proposeIncrement(ctx context.Context, descriptor *pb.RangeDescriptor, key []byte) (*pb.KVResponse, error) {
	if rand.IntN(2) == 0 {
		return process.manager.Propose(ctx, descriptor.MakeHeader(), makeIncrement(key))
	}
	return awaitCallback(process.manager, func(finish func(*pb.KVResponse, error)) {
		process.manager.StartProposal(descriptor.MakeHeader(), makeIncrement(key), finish)
	})
}

func (cluster *testCluster) tryIncrement(key []byte) (count uint64, err error) {
	err = cluster.callRange(key, func(process *testProcess, descriptor *pb.RangeDescriptor) error {
		response, err := process.proposeIncrement(cluster.t.Context(), descriptor, key)
		if err == nil {
			count = binary.BigEndian.Uint64(response.Pairs[0].Value)
		}
		return err
	})
	return count, err
}

func (cluster *testCluster) incrementCounter(key []byte) (count uint64) {
	cluster.t.Helper()
	cluster.waitUntil("an increment succeeds", func() (err error) {
		count, err = cluster.tryIncrement(key)
		return err
	})
	return count
}

func (process *testProcess) readCounter(ctx context.Context, descriptor *pb.RangeDescriptor, key []byte, mode ReadMode) (uint64, error) {
	readView := func(view *View, err error) (uint64, error) {
		if err != nil {
			return 0, err
		}
		defer view.Close()
		return readCounter(view.Reader, key)
	}
	if mode != ReadFromLeader || rand.IntN(2) == 0 {
		return readView(process.manager.OpenView(ctx, descriptor.MakeHeader(), mode, timestampcache.UnknownScope))
	}
	return awaitCallback(process.manager, func(finish func(uint64, error)) {
		process.manager.StartRead(descriptor.MakeHeader(), mode, timestampcache.UnknownScope, func(view *View, err error) { finish(readView(view, err)) })
	})
}

func (cluster *testCluster) tryRead(key []byte, mode ReadMode) (count uint64, err error) {
	err = cluster.callRange(key, func(process *testProcess, descriptor *pb.RangeDescriptor) (err error) {
		count, err = process.readCounter(cluster.t.Context(), descriptor, key, mode)
		return err
	})
	return count, err
}

func (cluster *testCluster) requireCounter(key []byte, expectedCount uint64) {
	cluster.t.Helper()
	cluster.waitUntil("a read succeeds", func() error {
		count, err := cluster.tryRead(key, ReadFromAnyReplica)
		if err == nil {
			require.Equal(cluster.t, expectedCount, count)
		}
		return err
	})
}

type adminCall func(AdminServer, *pb.RangeDescriptor) (*pb.AdminResponse, error)

func (cluster *testCluster) tryChange(key []byte, call adminCall) error {
	return cluster.callRange(key, func(process *testProcess, descriptor *pb.RangeDescriptor) error {
		response, err := call(AdminServer{Manager: process.manager}, descriptor)
		return errors.Join(err, response.GetError().AsError())
	})
}

func (cluster *testCluster) changeRange(key []byte, call adminCall) {
	cluster.t.Helper()
	cluster.waitUntil("a range change succeeds", func() error { return cluster.tryChange(key, call) })
}

// makeSplit returns a call that also succeeds if an earlier attempt, whose outcome was unknown, has created the ranges.
func (cluster *testCluster) makeSplit(splitKeys ...[]byte) adminCall {
	var requestedIDs sync.Map
	isMissing := func(splitKey []byte) bool {
		created := cluster.findRange(splitKey)
		_, isRequested := requestedIDs.Load(created.GetRangeId())
		return !isRequested || !bytes.Equal(created.Span.StartKey, splitKey)
	}
	return func(server AdminServer, descriptor *pb.RangeDescriptor) (*pb.AdminResponse, error) {
		if len(splitKeys) > 0 && !slices.ContainsFunc(splitKeys, isMissing) {
			return &pb.AdminResponse{}, nil
		}
		request := &pb.SplitRequest{Header: descriptor.MakeHeader(), SplitKeys: splitKeys}
		for range max(len(splitKeys), 1) {
			rangeID := cluster.lastRangeID.Add(1)
			requestedIDs.Store(rangeID, true)
			request.NewRangeIds = append(request.NewRangeIds, rangeID)
		}
		return server.Split(cluster.t.Context(), request)
	}
}

func (cluster *testCluster) makeMerge() adminCall {
	return func(server AdminServer, descriptor *pb.RangeDescriptor) (*pb.AdminResponse, error) {
		right := cluster.findRange(descriptor.Span.EndKey)
		if right == nil {
			return nil, errors.New("no range follows")
		}
		return server.Merge(cluster.t.Context(), &pb.MergeRequest{Left: descriptor.MakeHeader(), Right: right.MakeHeader()})
	}
}

func (cluster *testCluster) makeMove(storeIDs ...uint64) adminCall {
	return func(server AdminServer, descriptor *pb.RangeDescriptor) (*pb.AdminResponse, error) {
		return server.ChangeReplicas(cluster.t.Context(), &pb.ChangeReplicasRequest{Header: descriptor.MakeHeader(), VoterStoreIds: storeIDs})
	}
}

func (cluster *testCluster) makeTransfer(storeID uint64) adminCall {
	return func(server AdminServer, descriptor *pb.RangeDescriptor) (*pb.AdminResponse, error) {
		return server.TransferLeader(cluster.t.Context(), &pb.TransferLeaderRequest{Header: descriptor.MakeHeader(), TargetStoreId: storeID})
	}
}

// checkConsistency succeeds if ranges without a move tile the keyspace, their replicas are equal, and the
// running stores hold no other replica and no other data.
func (cluster *testCluster) checkConsistency() error {
	expectedReplicaCounts, expectedPairCounts := map[uint64]int{}, map[uint64]int{}
	whole := keys.MakeKeyspaceSpan(testKeyspaceID)
	for key := whole.StartKey; !slices.Equal(key, whole.EndKey); {
		descriptor := cluster.findRange(key)
		if descriptor == nil || !slices.Equal(descriptor.Span.StartKey, key) || membership.IsMoving(descriptor) {
			return fmt.Errorf("key %x starts no range without a move: {%v}", key, descriptor)
		}
		var contents []string
		for _, member := range descriptor.Replicas {
			err := cluster.useStore(member.StoreId, func(process *testProcess) error {
				view, err := process.manager.OpenView(cluster.t.Context(), descriptor.MakeHeader(), ReadFromAnyReplica, timestampcache.UnknownScope)
				if err != nil {
					return err
				}
				defer view.Close()
				text, err := process.machine.describeContents(view)
				contents = append(contents, text)
				expectedPairCounts[member.StoreId] += strings.Count(text, "=")
				return err
			})
			if err != nil {
				return fmt.Errorf("read {%v} on store_id=%d: %w", descriptor, member.StoreId, err)
			}
			expectedReplicaCounts[member.StoreId]++
		}
		if len(slices.Compact(contents)) != 1 {
			return fmt.Errorf("replicas of {%v} differ: %q", descriptor, contents)
		}
		key = descriptor.Span.EndKey
	}
	for _, storeID := range cluster.listStoreIDs() {
		if process := cluster.getProcess(storeID); process != nil {
			if replicaCount, pairCount := len(process.manager.registry.ListReplicas()), process.countPairs(KeyPrefixLimit, 0xff); replicaCount != expectedReplicaCounts[storeID] || pairCount != expectedPairCounts[storeID] {
				return fmt.Errorf("store_id=%d has %d replicas and %d pairs (expected %d and %d)",
					storeID, replicaCount, pairCount, expectedReplicaCounts[storeID], expectedPairCounts[storeID])
			}
		}
	}
	return nil
}

func (process *testProcess) countPairs(firstPrefix, endPrefix byte) (pairCount int) {
	_ = visitPairs(process.manager.config.DB, pebble.KeyRange{Start: []byte{firstPrefix}, End: []byte{endPrefix}}, func(_, _ []byte) error {
		pairCount++
		return nil
	})
	return pairCount
}

func (cluster *testCluster) requireConsistency() {
	cluster.t.Helper()
	cluster.waitUntil("the replicas are consistent", cluster.checkConsistency)
}

// inspectStore runs inspect in the store's event loop.
func (cluster *testCluster) inspectStore(storeID uint64, inspect func(*Manager)) {
	if process := cluster.getProcess(storeID); process != nil {
		_ = process.manager.runInLoop(context.Background(), func() *pb.Error {
			inspect(process.manager)
			return nil
		})
	}
}

func (cluster *testCluster) waitUntilQuiescent() {
	cluster.t.Helper()
	cluster.waitUntil("all replicas are quiescent", func() error {
		for _, status := range cluster.listStatuses() {
			if !status.IsQuiescent {
				return errors.New(status.String())
			}
		}
		return nil
	})
}

func (cluster *testCluster) listStatuses() (statuses []multiraft.ReplicaStatus) {
	for _, storeID := range cluster.listStoreIDs() {
		if process := cluster.getProcess(storeID); process != nil {
			found, _ := process.manager.ListReplicaStatuses(context.Background())
			statuses = append(statuses, found...)
		}
	}
	return statuses
}

func (cluster *testCluster) getStatus(storeID uint64, key []byte) (status multiraft.ReplicaStatus) {
	cluster.inspectStore(storeID, func(manager *Manager) { status = manager.registry.FindReplicaByKey(key).GetStatus() })
	return status
}
