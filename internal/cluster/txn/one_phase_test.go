package txn_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// interceptor answers a request. send has a store answer it.
type interceptor func(request *pb.KVRequest, send func() (*pb.KVResponse, error)) (*pb.KVResponse, error)

type interceptedTransport struct {
	kvclient.Transport
	intercept             atomic.Pointer[interceptor]
	timestampRequestCount atomic.Int64
	// Unless allowsStaging is set, every response reports a busy store.
	allowsStaging atomic.Bool
}

func (transport *interceptedTransport) SendKV(ctx context.Context, storeID uint64, request *pb.KVRequest) (*pb.KVResponse, error) {
	send := func() (*pb.KVResponse, error) {
		response, err := transport.Transport.SendKV(context.WithoutCancel(ctx), storeID, request.CloneVT())
		if err == nil {
			response.IsStoreBusy = !transport.allowsStaging.Load()
		}
		return response, err
	}
	if intercept := transport.intercept.Load(); intercept != nil {
		return (*intercept)(request, send)
	}
	return send()
}

func (transport *interceptedTransport) GetTimestamp(ctx context.Context) (uint64, error) {
	transport.timestampRequestCount.Add(1)
	return transport.Transport.GetTimestamp(ctx)
}

func (transport *interceptedTransport) allowStaging() { transport.allowsStaging.Store(true) }

// interceptOnce applies intercept to the next request that matches.
func (transport *interceptedTransport) interceptOnce(isMatch func(*pb.KVRequest) bool, intercept interceptor) {
	transport.intercept.Store(new(interceptor(func(request *pb.KVRequest, send func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
		if !isMatch(request) {
			return send()
		}
		transport.intercept.Store(nil)
		return intercept(request, send)
	})))
}

func isOnePhase(request *pb.KVRequest) bool { return request.GetPrewrite().GetCommitTimestamp() != 0 }

var (
	errRefused          = errors.New("refused")
	unknownOutcomeReply = &pb.KVResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "injected")}
)

// onePhaseFixture has a second client, without background requests, whose requests a test can change.
// The rows "a" and "f" are 1, and the leader of "a" admits one-phase commits.
type onePhaseFixture struct {
	*fixture
	transport *interceptedTransport
	writer    *fixture
}

func newOnePhaseFixture(base *fixture, adjustments ...func(*interceptedTransport)) *onePhaseFixture {
	transport, writer := &interceptedTransport{Transport: kvclient.NewNetworkTransport(base.meta)}, *base
	writer.client = txn.NewClient(kvclient.NewWithMeta(concurrency.System, transport, base.meta), base.meta.KV)
	for _, adjustTransport := range adjustments {
		adjustTransport(transport)
	}
	require.Eventually(base.t, func() (isCommitted bool) {
		transport.interceptOnce(isOnePhase, func(_ *pb.KVRequest, send func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
			response, err := send()
			isCommitted = response.GetTransactionStatus() != nil
			return response, err
		})
		return writer.beginWriting(1, "a", "f").Commit(base.ctx, nil) == nil && isCommitted
	}, waitTimeout, pollInterval)
	return &onePhaseFixture{fixture: base, transport: transport, writer: &writer}
}

func (fixture *onePhaseFixture) requireValues(expectedValue int) {
	require.Equal(fixture.t, []int{expectedValue, expectedValue}, []int{fixture.readValue("a"), fixture.readValue("f")})
}

// beginAfterRead returns a speculative transaction that has read the row "a".
func (fixture *onePhaseFixture) beginAfterRead(checkSnapshot func(uint64) error) (*txn.Transaction, int) {
	transaction, err := fixture.writer.client.BeginSpeculative(fixture.ctx, checkSnapshot)
	require.NoError(fixture.t, err)
	value, _, err := transaction.Get(fixture.ctx, fixture.makeKey("a"))
	require.NoError(fixture.t, err)
	return transaction, decodeValue(value)
}

func acceptTimestamp(uint64) error { return nil }

// refuseSecondTimestamp acts as a schema lease that expires after the first commit timestamp.
func refuseSecondTimestamp() func(uint64) error {
	callCount := 0
	return func(uint64) error {
		if callCount++; callCount > 1 {
			return errRefused
		}
		return nil
	}
}

func TestOnePhaseCommit(t *testing.T) {
	meta := startCluster(t)
	for name, run := range map[string]func(*testing.T, *onePhaseFixture){
		"a read that overtakes the commit is repeatable": testOvertakingRead,
		"a commit whose response is lost is reported":    testLostResponse,
		"duplicate below the safe point":                 testDuplicateBelowSafePoint,
		"a delayed request cannot undo an abort":         testDelayedRequest,
		"an outdated speculative read is never revealed": testOutdatedRead,
		"a speculative transaction checks its snapshot":  testSnapshotCheck,
		"an early failure rolls back no other commit":    testEarlyFailure,
		"a speculative update takes one timestamp":       testTimestampCount,
	} {
		t.Run(name, func(t *testing.T) { run(t, newOnePhaseFixture(newFixture(t, meta))) })
	}
}

func testOvertakingRead(t *testing.T, fixture *onePhaseFixture) {
	var reader *txn.Transaction
	readRow := func() int {
		value, _, err := reader.Get(fixture.ctx, fixture.makeKey("a"))
		require.NoError(t, err)
		return decodeValue(value)
	}
	fixture.transport.interceptOnce(isOnePhase, func(_ *pb.KVRequest, send func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
		reader = fixture.beginTransaction()
		require.Equal(t, 1, readRow())
		return send()
	})
	require.NoError(t, fixture.writer.beginWriting(2, "a", "f").Commit(fixture.ctx, nil))
	defer reader.Rollback()
	require.Equal(t, 1, readRow())
	fixture.requireValues(2)
}

func testLostResponse(t *testing.T, fixture *onePhaseFixture) {
	for value, checkTimestamp := range map[int]func(uint64) error{2: nil, 3: refuseSecondTimestamp()} {
		var reader *txn.Transaction
		fixture.transport.interceptOnce(isOnePhase, func(_ *pb.KVRequest, send func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
			response, err := send()
			require.NotNil(t, response.GetTransactionStatus(), "response=%v", response)
			reader = fixture.beginTransaction()
			return unknownOutcomeReply.CloneVT(), err
		})
		require.NoError(t, fixture.writer.beginWriting(value, "a", "f").Commit(fixture.ctx, checkTimestamp))
		// The secondary key has the first commit timestamp too.
		values, err := reader.BatchGet(fixture.ctx, [][]byte{fixture.makeKey("a"), fixture.makeKey("f")})
		require.NoError(t, errors.Join(err, reader.Abort(nil)))
		require.Equal(t, []int{value, value}, []int{decodeValue(values[0]), decodeValue(values[1])})
	}
}

func testDuplicateBelowSafePoint(t *testing.T, fixture *onePhaseFixture) {
	fixture.transport.interceptOnce(isOnePhase, func(_ *pb.KVRequest, send func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
		_, err := send()
		return &pb.KVResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT, "injected")}, err
	})
	require.NoError(t, fixture.writer.beginWriting(2, "a", "f").Commit(fixture.ctx, nil))
	fixture.requireValues(2)
}

func testDelayedRequest(t *testing.T, fixture *onePhaseFixture) {
	var sendDelayed func() (*pb.KVResponse, error)
	fixture.transport.interceptOnce(isOnePhase, func(_ *pb.KVRequest, send func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
		sendDelayed = send
		fixture.transport.interceptOnce(isOnePhase, func(*pb.KVRequest, func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
			return &pb.KVResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_DISK_FULL, "injected")}, nil
		})
		return unknownOutcomeReply.CloneVT(), nil
	})
	require.Error(t, fixture.writer.beginWriting(2, "a", "f").Commit(fixture.ctx, refuseSecondTimestamp()))
	_, err := sendDelayed()
	require.NoError(t, err)
	fixture.requireValues(1)
}

func testOutdatedRead(t *testing.T, fixture *onePhaseFixture) {
	ctx, makeKey := fixture.ctx, fixture.makeKey
	require.NoError(t, fixture.beginWriting(1, "0").Commit(ctx, nil))
	for name, finish := range map[string]func(*txn.Transaction) error{
		"update": func(transaction *txn.Transaction) error {
			return errors.Join(transaction.Put(makeKey("a"), encodeValue(-1)), transaction.Commit(ctx, nil))
		},
		"indexed update": func(transaction *txn.Transaction) error {
			return errors.Join(transaction.Delete(makeKey("a")), transaction.DeleteEntry(makeKey("g")), transaction.Commit(ctx, nil))
		},
		"write of another row": func(transaction *txn.Transaction) error {
			return errors.Join(transaction.Put(makeKey("b"), encodeValue(-1)), transaction.Commit(ctx, nil))
		},
		"move to an existing row": func(transaction *txn.Transaction) error {
			return errors.Join(transaction.Delete(makeKey("a")), transaction.Insert(makeKey("0"), nil), transaction.Commit(ctx, nil))
		},
		"no write": func(transaction *txn.Transaction) error { return transaction.Commit(ctx, nil) },
		"error":    func(transaction *txn.Transaction) error { return transaction.Abort(errRefused) },
		"second read": func(transaction *txn.Transaction) error {
			_, _, err := transaction.Get(ctx, makeKey("f"))
			return err
		},
		"scan": func(transaction *txn.Transaction) error {
			_, _, err := transaction.Scan(&pb.Span{StartKey: makeKey("f"), EndKey: makeKey("g")}, txn.ScanOptions{}).Next(ctx)
			return err
		},
	} {
		transaction, value := fixture.beginAfterRead(acceptTimestamp)
		require.NoError(t, fixture.beginWriting(value+1, "a", "f").Commit(ctx, nil))
		// This commit leaves a spare timestamp above the version that the transaction has missed.
		require.NoError(t, fixture.writer.beginWriting(0, "b", "h").Commit(ctx, nil))
		require.ErrorAs(t, finish(transaction), new(*txn.ConflictError), name)
		transaction.Rollback()
		fixture.requireValues(value + 1)
	}
}

func testSnapshotCheck(t *testing.T, fixture *onePhaseFixture) {
	transaction, _ := fixture.beginAfterRead(func(uint64) error { return errRefused })
	require.ErrorIs(t, transaction.Commit(fixture.ctx, nil), errRefused)
	transaction, _ = fixture.beginAfterRead(acceptTimestamp)
	require.ErrorIs(t, transaction.Abort(errRefused), errRefused)
}

func testTimestampCount(t *testing.T, fixture *onePhaseFixture) {
	for _, test := range []struct {
		entryKeys     [][]byte
		isStaged      bool
		expectedCount int64
	}{
		{expectedCount: 1},
		// The lock of an entry needs a start timestamp unless it is staged.
		{entryKeys: [][]byte{fixture.makeKey("g")}, expectedCount: 2},
		{entryKeys: [][]byte{fixture.makeKey("g")}, isStaged: true, expectedCount: 1},
	} {
		entryKeys := test.entryKeys
		if test.isStaged {
			fixture.transport.allowStaging()
		}
		// A spare timestamp may have become too old.
		require.Eventually(t, func() bool {
			require.NoError(t, fixture.writer.beginWriting(0, "b", "h").Commit(fixture.ctx, nil))
			initialCount := fixture.transport.timestampRequestCount.Load()
			transaction, value := fixture.beginAfterRead(acceptTimestamp)
			require.NoError(t, transaction.Put(fixture.makeKey("a"), encodeValue(value+1)))
			for _, key := range entryKeys {
				require.NoError(t, transaction.PutEntry(key))
			}
			require.NoError(t, transaction.Commit(fixture.ctx, nil))
			require.Equal(t, value+1, fixture.readValue("a"))
			return fixture.transport.timestampRequestCount.Load() == initialCount+test.expectedCount
		}, waitTimeout, pollInterval)
	}
}
