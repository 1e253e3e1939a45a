package txn_test

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/rpc/pb"
)

func TestParallelCommit(t *testing.T) {
	meta := startCluster(t)
	for name, run := range map[string]func(*testing.T, *onePhaseFixture){
		"an acknowledged commit is recovered from its locks": testRecoveredCommit,
		"a dropped index does not undo a commit":             testDroppedSecondaryKey,
		"a missing lock rolls the transaction back for good": testMissingStagedLock,
		"a read that overtakes one prewrite is repeatable":   testOvertakenPrewrite,
	} {
		t.Run(name, func(t *testing.T) {
			run(t, newOnePhaseFixture(newFixture(t, meta), (*txn.Client).EnableStaging))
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
	var hasSecondPhase atomic.Bool
	fixture.transport.intercept.Store(new(interceptor(func(request *pb.KVRequest, send func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
		if request.IsLazy {
			return &pb.KVResponse{}, nil
		}
		if resolve := request.GetResolve(); resolve != nil && bytes.Equal(resolve.Keys[0], resolve.PrimaryKey) {
			hasSecondPhase.Store(true)
		}
		return send()
	})))
	require.Eventually(fixture.t, func() bool {
		value++
		return fixture.commitRowAndEntry(value, entryKey) == nil && !hasSecondPhase.Swap(false)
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
	require.Equal(t, value, fixture.readValue("a"))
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
