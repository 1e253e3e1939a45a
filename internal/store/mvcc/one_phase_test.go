package mvcc

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rangefill/internal/rpc/pb"
)

// unconfirmedRead is the result of a Get that a later one-phase commit verifies.
type unconfirmedRead struct {
	key      []byte
	response *pb.KVResponse
	// versionCount is the length of the key's history at the read.
	versionCount int
}

func (machine *modelMachine) readUnconfirmed(t *rapid.T) {
	key := rapid.SampledFrom(modelKeys).Draw(t, "key")
	response, err := machine.store.engine.Get(machine.store.makeView(*machine.findState(key)),
		&pb.GetRequest{Timestamp: math.MaxUint64, Keys: [][]byte{key}, IsUnconfirmed: true})
	require.NoError(t, err)
	history := machine.model.getKey(key)
	if require.Equal(t, history.lock != nil, len(response.Locks) > 0); history.lock == nil {
		machine.unconfirmedReads = append(machine.unconfirmedReads, unconfirmedRead{key, response, len(history.versions)})
	}
}

// commitInOnePhase writes the key of an earlier read, and repeats the request.
func (machine *modelMachine) commitInOnePhase(t *rapid.T) {
	if len(machine.unconfirmedReads) == 0 {
		return
	}
	read := machine.unconfirmedReads[len(machine.unconfirmedReads)-rapid.IntRange(1, len(machine.unconfirmedReads)).Draw(t, "age")]
	state, history, timestamp := machine.findState(read.key), machine.model.getKey(read.key), machine.takeTimestamp()
	mutation := &pb.Mutation{Key: read.key, Value: machine.makeValue(9), ConflictTimestamp: read.response.ConflictTimestamp}
	command := makePrewrite(&pb.PrewriteRequest{StartTimestamp: timestamp, CommitTimestamp: timestamp, PrimaryKey: read.key, Mutations: []*pb.Mutation{mutation}})
	response := machine.store.apply(state, command)
	switch {
	case mutation.ConflictTimestamp < (*state).SafePoint:
		require.Equal(t, pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT, response.Error.GetCode())
	case len(history.versions) > read.versionCount || history.base != nil && history.base.commitTimestamp >= mutation.ConflictTimestamp:
		require.Equal(t, read.key, response.ConflictingKey)
	case response.ConflictingKey != nil:
		// An ingest has replaced the key's segment, with or without a row.
		require.GreaterOrEqual(t, machine.newestIngestTimestamp, mutation.ConflictTimestamp)
	case history.lock != nil:
		require.Len(t, response.Locks, 1)
	default:
		require.Equal(t, pb.MakeFinalStatus(timestamp), response.TransactionStatus)
		history.versions = append(history.versions, referenceWrite{startTimestamp: timestamp, commitTimestamp: timestamp, value: mutation.Value})
		require.Nil(t, machine.store.apply(state, command).ConflictingKey)
	}
}

// Replicas compact independently, and the leader that served the read may be the only one that has.
func TestVerificationOfAReadIsIndependentOfCompactions(t *testing.T) {
	leader, follower := openMemoryStore(t), openMemoryStore(t)
	states := map[*testStore]**pb.RangeState{leader: new(makeState()), follower: new(makeState())}
	for store, state := range states {
		store.engine.MinCompactedVersionCount = 0
		store.commit(state, 10, &pb.Mutation{Key: makeRowKey(1), Value: makeTuple(1)})
		store.apply(state, makeIngest(&pb.Segment{Span: (*state).Range.Span, Timestamp: 30, FencingToken: 1}))
		store.apply(state, &pb.DataCommand{Command: &pb.DataCommand_Seal{Seal: &pb.Empty{}}})
		store.apply(state, makeSafePointAdvance(20))
	}
	require.NoError(t, leader.collectGarbage(states[leader], func() error { return nil }))
	read, err := leader.engine.Get(leader.makeView(*states[leader]), &pb.GetRequest{Timestamp: math.MaxUint64, Keys: [][]byte{makeRowKey(2)}, IsUnconfirmed: true})
	require.NoError(t, err)
	command := makePrewrite(&pb.PrewriteRequest{
		StartTimestamp: 40, CommitTimestamp: 40, PrimaryKey: makeRowKey(2),
		Mutations: []*pb.Mutation{{Key: makeRowKey(2), Value: makeTuple(2), ConflictTimestamp: read.ConflictTimestamp}},
	})
	for store, state := range states {
		require.Equal(t, pb.MakeFinalStatus(40), store.apply(state, command).TransactionStatus)
	}
}

func TestExtensionWithoutALockOnlyPostponesTheRollback(t *testing.T) {
	store, state, key := openMemoryStore(t), makeState(), makeRowKey(1)
	for _, expiryTimestamp := range []uint64{30, 20} {
		store.apply(&state, &pb.DataCommand{Command: &pb.DataCommand_ExtendLock{
			ExtendLock: &pb.ExtendLockRequest{PrimaryKey: key, StartTimestamp: 10, ExpiryTimestamp: expiryTimestamp},
		}})
	}
	checkTransaction := func(currentTimestamp uint64) pb.TransactionState {
		return store.apply(&state, &pb.DataCommand{Command: &pb.DataCommand_CheckTransaction{
			CheckTransaction: &pb.CheckTransactionRequest{PrimaryKey: key, StartTimestamp: 10, CurrentTimestamp: currentTimestamp, IsRollbackIfMissing: true},
		}}).TransactionStatus.State
	}
	require.Equal(t, pb.TransactionState_TRANSACTION_STATE_PENDING, checkTransaction(30))
	require.Equal(t, pb.TransactionState_TRANSACTION_STATE_ROLLED_BACK, checkTransaction(31))
	delayed := store.apply(&state, makePrewrite(&pb.PrewriteRequest{
		StartTimestamp: 10, CommitTimestamp: 15, PrimaryKey: key, Mutations: []*pb.Mutation{{Key: key, Value: makeTuple(1)}},
	}))
	require.Equal(t, pb.TransactionState_TRANSACTION_STATE_ROLLED_BACK, delayed.TransactionStatus.State)
}

func TestEveryRollbackOfACommandRejectsItsDelayedPrewrite(t *testing.T) {
	store, state, key := openMemoryStore(t), makeState(), makeRowKey(1)
	command := makeResolve(&pb.ResolveRequest{StartTimestamp: 10, Keys: [][]byte{key}})
	command.Resolutions = []*pb.ResolveRequest{{StartTimestamp: 20, Keys: [][]byte{key}}}
	store.apply(&state, command)
	delayed := store.apply(&state, makePrewrite(&pb.PrewriteRequest{StartTimestamp: 20, PrimaryKey: key, Mutations: []*pb.Mutation{{Key: key}}}))
	require.Equal(t, pb.TransactionState_TRANSACTION_STATE_ROLLED_BACK, delayed.TransactionStatus.GetState())
}

func TestCommandThatIsRepeatedAfterDamageCountsItsResolutions(t *testing.T) {
	store, state, lockedKey, insertedKey := openMemoryStore(t), makeState(), makeRowKey(1), makeRowKey(2)
	store.apply(&state, makeIngest(&pb.Segment{Span: state.Range.Span, Timestamp: 1, FencingToken: 1, File: &pb.FileReference{Name: "missing"}}))
	store.apply(&state, makePrewrite(&pb.PrewriteRequest{StartTimestamp: 10, PrimaryKey: lockedKey, Mutations: []*pb.Mutation{{Key: lockedKey}}}))
	command := makePrewrite(&pb.PrewriteRequest{StartTimestamp: 20, PrimaryKey: insertedKey, Mutations: []*pb.Mutation{{Key: insertedKey, IsExpectedAbsent: true}}})
	command.Resolutions = []*pb.ResolveRequest{{StartTimestamp: 10, CommitTimestamp: 11, Keys: [][]byte{lockedKey}}}
	batch := store.database.NewIndexedBatch()
	defer batch.Close()

	state, _, err := store.engine.Apply(batch, state, command)
	require.ErrorAs(t, err, new(*DamagedFileError))
	require.NotNil(t, state)
	state.Segments = nil
	state, _, err = store.engine.Apply(batch, state, command)
	require.NoError(t, err)
	require.EqualValues(t, 1, state.DeltaStatistics.GetUncollectedCount())
}

func TestResolveReportsACommitAboveTheSafePoint(t *testing.T) {
	store, state, key := openMemoryStore(t), makeState(), makeRowKey(1)
	store.commit(&state, 20, &pb.Mutation{Key: key})
	state.SafePoint = 20
	response := store.apply(&state, makeResolve(&pb.ResolveRequest{StartTimestamp: 19, PrimaryKey: key, Keys: [][]byte{key}}))
	require.Equal(t, pb.MakeFinalStatus(20), response.TransactionStatus)
}

func TestReadsPassALockWhoseCommitIsKnown(t *testing.T) {
	store, state, key := openMemoryStore(t), makeState(), makeRowKey(1)
	store.commit(&state, 5, &pb.Mutation{Key: key, Value: makeTuple(1, 1)})
	store.apply(&state, makePrewrite(&pb.PrewriteRequest{StartTimestamp: 10, PrimaryKey: key, Mutations: []*pb.Mutation{makePatch(key, makeTuple(1, 2), 1)}}))
	view := store.makeView(state)
	view.FindCommit = func([]byte, uint64) uint64 { return 20 }
	for timestamp, expected := range map[uint64][]byte{19: makeTuple(1, 1), 20: makeTuple(1, 2)} {
		response, err := store.engine.Get(view, &pb.GetRequest{Timestamp: timestamp, Keys: [][]byte{key}})
		require.NoError(t, err)
		require.Equal(t, expected, response.Pairs[0].Value)
		for _, isReverse := range []bool{false, true} {
			response, err = store.engine.Scan(view, &pb.ScanRequest{Timestamp: timestamp, Span: state.Range.Span, IsReverse: isReverse})
			require.NoError(t, err)
			require.Len(t, response.Pairs, 1)
			require.Equal(t, expected, response.Pairs[0].Value)
		}
	}
	response, err := store.engine.Get(view, &pb.GetRequest{Timestamp: math.MaxUint64, Keys: [][]byte{key}, IsUnconfirmed: true})
	require.NoError(t, err)
	require.EqualValues(t, 21, response.ConflictTimestamp)
}
