package txn_test

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func TestParallelCommit(t *testing.T) {
	t.Parallel()
	// The first garbage collection, after half of the retention, would resolve the locks that a subtest has left.
	meta := startCluster(t, "--gc-retention=1h")
	for name, run := range map[string]func(*testing.T, *onePhaseFixture){
		"an acknowledged commit is recovered from its locks":  testRecoveredCommit,
		"a dropped index does not undo a commit":              testDroppedSecondaryKey,
		"a missing lock rolls the transaction back for good":  testMissingStagedLock,
		"a read that overtakes one prewrite is repeatable":    testOvertakenPrewrite,
		"a stalled entry does not keep its row locked":        testStalledStaging,
		"a row is readable without its gateway and its index": testForcedCommit,
		"a past snapshot has all of a forced commit, or none": testPastSnapshotAfterForcedCommit,
		"an accepted loss of an entry keeps its row":          testLostStagedLock,
		"a lost commit of the row is repeated":                testLostDeferredResolve,
		"a shared row is checked after a stalled entry":       testShareAfterStalledEntry,
		"a transaction with a shared row is never forced":     testShareWithoutForcedCommit,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, newOnePhaseFixture(newFixture(t, meta), (*interceptedTransport).allowStaging))
		})
	}
}

func (fixture *onePhaseFixture) commitRowAndEntry(value int, entryKey []byte) error {
	transaction := fixture.writer.beginWriting(value, "a")
	require.NoError(fixture.t, transaction.PutEntry(entryKey))
	return transaction.Commit(fixture.ctx, nil)
}

// commitWithoutResolves returns the value of the row "a" once a commit has left staged locks on it and on entryKey.
func (fixture *onePhaseFixture) commitWithoutResolves(entryKey []byte) (value int) {
	var hasSecondPhase, isStaged atomic.Bool
	fixture.transport.intercept.Store(new(interceptor(func(request *pb.KVRequest, send func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
		if request.IsLazy || request.IsDeferred {
			return &pb.KVResponse{}, nil
		}
		if prewrite := request.GetPrewrite(); prewrite != nil {
			isStaged.Store(prewrite.IsStaged)
		}
		if resolve := request.GetResolve(); resolve != nil && bytes.Equal(resolve.Keys[0], resolve.PrimaryKey) {
			hasSecondPhase.Store(true)
		}
		return send()
	})))
	require.Eventually(fixture.t, func() bool {
		value++
		return fixture.commitRowAndEntry(value, entryKey) == nil && !hasSecondPhase.Swap(false) && isStaged.Swap(false)
	}, waitTimeout, pollInterval)
	return value
}

func (fixture *fixture) hasKey(transaction *txn.Transaction, key []byte) bool {
	_, isFound, err := transaction.Get(fixture.ctx, key)
	require.NoError(fixture.t, err)
	return isFound
}

func testRecoveredCommit(t *testing.T, fixture *onePhaseFixture) {
	value := fixture.commitWithoutResolves(fixture.makeKey("g"))
	require.True(t, fixture.hasKey(fixture.beginTransaction(), fixture.makeKey("g")))
	require.Equal(t, value, fixture.readValue("a"))
}

func testDroppedSecondaryKey(t *testing.T, fixture *onePhaseFixture) {
	index := newFixture(t, fixture.meta)
	value := fixture.commitWithoutResolves(index.makeKey("g"))
	_, err := fixture.meta.KV.Commit(fixture.ctx, nil, metakv.Delete(metakv.MakeKeyspaceKey(index.keyspaceID)))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, err := fixture.kv.ReadCurrent(fixture.ctx, index.makeKey("h"))
		return pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED
	}, waitTimeout, pollInterval)
	fixture.requireForcedCommit(fixture.beginTransaction(), value)
}

// requireForcedCommit has reader force the commit of the row "a". Only later snapshots may read it.
func (fixture *fixture) requireForcedCommit(reader *txn.Transaction, expectedValue int) {
	_, _, err := reader.Get(fixture.ctx, fixture.makeKey("a"))
	require.ErrorAs(fixture.t, err, new(*txn.ConflictError))
	require.Equal(fixture.t, expectedValue, fixture.readValue("a"))
}

// stageOnlyRow leaves the expired lock of a parallel commit on the row "a", with the value 2, and none on entryKey.
func (fixture *fixture) stageOnlyRow(entryKey []byte) {
	timestamp, err := fixture.kv.GetTimestamp(fixture.ctx)
	require.NoError(fixture.t, err)
	rowKey := fixture.makeKey("a")
	response, err := fixture.kv.SendForKey(fixture.ctx, rowKey, &pb.KVRequest{Request: &pb.KVRequest_Prewrite{Prewrite: &pb.PrewriteRequest{
		StartTimestamp: timestamp, CommitTimestamp: timestamp, ExpiryTimestamp: timestamp, IsStaged: true, PrimaryKey: rowKey,
		SecondaryKeys: [][]byte{entryKey}, SecondaryOperations: []byte{byte(pb.Operation_OPERATION_PUT)}, Mutations: []*pb.Mutation{{Key: rowKey, Value: encodeValue(2)}},
	}}})
	require.NoError(fixture.t, err)
	require.Equal(fixture.t, timestamp, response.TransactionStatus.GetStagedTimestamp())
}

func (fixture *fixture) requireScannedKey(expectedKey []byte) {
	key, _, err := fixture.beginTransaction().Scan(&pb.Span{StartKey: expectedKey, EndKey: keys.MakeSuccessor(expectedKey)}, txn.ScanOptions{}).Next(fixture.ctx)
	require.NoError(fixture.t, err)
	require.Equal(fixture.t, expectedKey, key)
}

var errUnavailable = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "injected")

func testForcedCommit(t *testing.T, fixture *onePhaseFixture) {
	entryKey := fixture.makeKey("g")
	fixture.stageOnlyRow(entryKey)
	fixture.transport.intercept.Store(new(interceptor(func(request *pb.KVRequest, send func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
		if bytes.Equal(request.GetCheckTransaction().GetPrimaryKey(), entryKey) {
			return nil, errUnavailable
		}
		return send()
	})))
	fixture.requireForcedCommit(fixture.writer.beginTransaction(), 2)
	heldIDs, err := fixture.kv.FinishForcedCommits(fixture.ctx, func(uint32) bool { return true })
	require.NoError(t, err)
	require.Contains(t, heldIDs, fixture.keyspaceID, "a commit that stays listed must hold the safe point")
	fixture.requireScannedKey(entryKey)
}

func testPastSnapshotAfterForcedCommit(t *testing.T, fixture *onePhaseFixture) {
	ctx, rowKey, entryKey := fixture.ctx, fixture.makeKey("a"), fixture.makeKey("g")
	entrySpan := &pb.Span{StartKey: entryKey, EndKey: keys.MakeSuccessor(entryKey)}
	openSnapshot := func(timestamp uint64) txn.View {
		view, release := fixture.client.OpenPastSnapshot(timestamp, fixture.beginTransaction().GetStartTimestamp())
		t.Cleanup(release)
		return view
	}
	earlierTimestamp := fixture.beginTransaction().GetStartTimestamp()
	fixture.stageOnlyRow(entryKey)
	laterTimestamp := fixture.beginTransaction().GetStartTimestamp()
	// This scan leaves the client with a list that serves both timestamps, and lacks the commit.
	overtaken := openSnapshot(laterTimestamp)
	key, _, err := overtaken.Scan(entrySpan, txn.ScanOptions{}).Next(ctx)
	require.NoError(t, err)
	require.Nil(t, key)
	fixture.transport.intercept.Store(new(interceptor(func(request *pb.KVRequest, send func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
		if bytes.Equal(request.GetCheckTransaction().GetPrimaryKey(), entryKey) {
			return nil, errUnavailable
		}
		return send()
	})))
	fixture.requireForcedCommit(fixture.writer.beginTransaction(), 2)
	_, _, err = overtaken.Get(ctx, rowKey)
	require.ErrorAs(t, err, new(*txn.ConflictError), "a snapshot that has missed the entry")
	for _, timestamp := range []uint64{laterTimestamp, earlierTimestamp} {
		view := openSnapshot(timestamp)
		key, _, err := view.Scan(entrySpan, txn.ScanOptions{}).Next(ctx)
		require.NoError(t, err)
		value, _, err := view.Get(ctx, rowKey)
		require.NoError(t, err)
		require.Equal(t, timestamp == laterTimestamp, key != nil)
		require.Equal(t, timestamp == laterTimestamp, bytes.Equal(value, encodeValue(2)))
		reader, err := view.NewBlockReader(ctx)
		require.NoError(t, err)
		_, err = reader.ReadBlockPage(ctx, kvclient.ScanOptions{Span: entrySpan}, 1<<20)
		require.NoError(t, err)
	}
}

func testLostStagedLock(t *testing.T, fixture *onePhaseFixture) {
	entryKey := fixture.makeKey("g")
	fixture.stageOnlyRow(entryKey)
	require.NoError(t, catalog.New(concurrency.System, fixture.meta.KV, fixture.meta).MarkAllIndexesUnverified(fixture.ctx))
	fixture.requireForcedCommit(fixture.beginTransaction(), 2)
	fixture.requireScannedKey(entryKey)
}

func testStalledStaging(t *testing.T, fixture *onePhaseFixture) {
	rowKey, entryKey := fixture.makeKey("a"), fixture.makeKey("h")
	fixture.commitWithoutResolves(fixture.makeKey("g"))
	fixture.readValue("a")
	var hasStalled atomic.Bool
	var rowAfterStall *pb.KVResponse
	fixture.transport.intercept.Store(new(interceptor(func(request *pb.KVRequest, send func() (*pb.KVResponse, error)) (_ *pb.KVResponse, err error) {
		switch prewrite := request.GetPrewrite(); {
		case prewrite == nil || !bytes.Equal(prewrite.Mutations[0].Key, entryKey):
		case prewrite.IsStaged:
			hasStalled.Store(true)
			return nil, errUnavailable
		default:
			rowAfterStall, err = fixture.kv.ReadLatest(fixture.ctx, rowKey)
			assert.NoError(t, err)
		}
		return send()
	})))
	require.Eventually(t, func() bool { return assert.NoError(t, fixture.commitRowAndEntry(-1, entryKey)) && hasStalled.Load() }, waitTimeout, pollInterval)
	require.Empty(t, rowAfterStall.Locks)
	require.Equal(t, -1, fixture.readValue("a"))
	fixture.requireScannedKey(entryKey)
}

func testLostDeferredResolve(t *testing.T, fixture *onePhaseFixture) {
	var isLost atomic.Bool
	fixture.transport.interceptOnce((*pb.KVRequest).GetIsDeferred, func(*pb.KVRequest, func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
		isLost.Store(true)
		return nil, errUnavailable
	})
	require.Eventually(t, func() bool {
		return isLost.Load() || !assert.NoError(t, fixture.commitRowAndEntry(2, fixture.makeKey("g")))
	}, waitTimeout, pollInterval)
	require.Eventually(t, func() bool {
		response, err := fixture.kv.ReadLatest(fixture.ctx, fixture.makeKey("a"))
		return err == nil && len(response.Locks) == 0
	}, waitTimeout, pollInterval)
}

func testMissingStagedLock(t *testing.T, fixture *onePhaseFixture) {
	rowKey, entryKey := fixture.makeKey("a"), fixture.makeKey("g")
	timestamp, err := fixture.kv.GetTimestamp(fixture.ctx)
	require.NoError(t, err)
	stageKey := func(key []byte) *pb.TransactionStatus {
		response, err := fixture.kv.SendForKey(fixture.ctx, key, &pb.KVRequest{Request: &pb.KVRequest_Prewrite{Prewrite: &pb.PrewriteRequest{
			StartTimestamp: timestamp, CommitTimestamp: timestamp, ExpiryTimestamp: timestamp, IsStaged: true,
			PrimaryKey: rowKey, SecondaryKeys: [][]byte{entryKey}, Mutations: []*pb.Mutation{{Key: key, Value: encodeValue(2)}},
		}}})
		require.NoError(t, err)
		return response.TransactionStatus
	}
	require.Equal(t, timestamp, stageKey(rowKey).GetStagedTimestamp())
	require.Equal(t, 1, fixture.readValue("a"))
	require.Equal(t, pb.TransactionState_TRANSACTION_STATE_ROLLED_BACK, stageKey(entryKey).GetState())
}

func testOvertakenPrewrite(t *testing.T, fixture *onePhaseFixture) {
	previousValue, entryKey := fixture.commitWithoutResolves(fixture.makeKey("g")), fixture.makeKey("h")
	var reader *txn.Transaction
	isEntryPrewrite := func(request *pb.KVRequest) bool {
		return request.GetPrewrite().GetIsStaged() && len(request.GetPrewrite().SecondaryKeys) == 0
	}
	fixture.transport.interceptOnce(isEntryPrewrite, func(_ *pb.KVRequest, send func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
		reader = fixture.beginTransaction()
		require.False(t, fixture.hasKey(reader, entryKey))
		return send()
	})
	require.NoError(t, fixture.commitRowAndEntry(-1, entryKey))
	value, _, err := reader.Get(fixture.ctx, fixture.makeKey("a"))
	require.NoError(t, err)
	require.Equal(t, previousValue, decodeValue(value))
	require.False(t, fixture.hasKey(reader, entryKey))
	require.Equal(t, -1, fixture.readValue("a"))
}
