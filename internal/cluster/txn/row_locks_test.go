package txn_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// outageTransport can lose the oracle, or reject every confirmed read.
type outageTransport struct {
	kvclient.Transport
	lacksOracle, rejectsReads atomic.Bool
}

func (transport *outageTransport) GetTimestamp(ctx context.Context) (uint64, error) {
	if transport.lacksOracle.Load() {
		return 0, errors.New("injected")
	}
	return transport.Transport.GetTimestamp(ctx)
}

func (transport *outageTransport) SendKV(ctx context.Context, storeID uint64, request *pb.KVRequest) (*pb.KVResponse, error) {
	if get := request.GetGet(); get != nil && !get.IsUnconfirmed && transport.rejectsReads.Load() {
		return nil, errors.New("injected")
	}
	return transport.Transport.SendKV(ctx, storeID, request)
}

func (fixture *fixture) startOutageClient() (*txn.Client, *outageTransport) {
	transport := &outageTransport{Transport: kvclient.NewNetworkTransport(fixture.meta)}
	kv := kvclient.New(concurrency.System, transport)
	kv.Gate = fixture.meta.Gate
	return startClient(fixture.t, fixture.meta, kv), transport
}

func (fixture *fixture) lockRow(transaction *txn.Transaction, suffix string, options txn.LockOptions) error {
	transaction.BeginStatement()
	return transaction.LockRows(fixture.ctx, [][]byte{fixture.makeKey(suffix)}, options, acceptSnapshot)
}

func (fixture *fixture) beginInteractive(client *txn.Client, lockedSuffixes ...string) *txn.Transaction {
	transaction, err := client.BeginInteractive(fixture.ctx, acceptSnapshot)
	require.NoError(fixture.t, err)
	for _, suffix := range lockedSuffixes {
		require.NoError(fixture.t, fixture.lockRow(transaction, suffix, txn.LockOptions{}))
	}
	return transaction
}

func (fixture *fixture) isRowLocked(suffix string) bool {
	transaction := fixture.beginInteractive(fixture.client)
	defer transaction.Rollback()
	return errors.Is(fixture.lockRow(transaction, suffix, txn.LockOptions{IsNonblocking: true}), txn.ErrRowLocked)
}

// loseAttempt writes the rows "b10" to "b" + lastNumber and loses the last of them. It returns the retry.
func (fixture *fixture) loseAttempt(client *txn.Client, attempt *txn.Transaction, lastNumber int) *txn.Transaction {
	for number := 10; number <= lastNumber; number++ {
		require.NoError(fixture.t, attempt.PutNewRow(fixture.makeKey(fmt.Sprint("b", number)), encodeValue(1)))
	}
	require.NoError(fixture.t, fixture.beginWriting(2, fmt.Sprint("b", lastNumber)).Commit(fixture.ctx, nil))
	require.True(fixture.t, txn.IsRetryable(attempt.Commit(fixture.ctx, nil)))
	retry, err := client.BeginRetry(fixture.ctx, *attempt.GetRetryPlan(), acceptSnapshot)
	require.NoError(fixture.t, err)
	return retry
}

func testRetryLocks(t *testing.T, fixture *fixture) {
	retry := fixture.loseAttempt(fixture.client, fixture.beginTransaction(), 50)
	insert := fixture.beginTransaction()
	require.NoError(t, insert.Insert(fixture.makeKey("b20"), encodeValue(3)))
	require.True(t, txn.IsRetryable(insert.Commit(fixture.ctx, nil)), "an insert passed the retry's lock")
	require.False(t, fixture.isRowLocked("b205"))

	retry = fixture.loseAttempt(fixture.client, retry, 60)
	require.True(t, fixture.isRowLocked("b205"))
	require.True(t, fixture.isRowLocked("f"), "the span does not cover the keys that the next attempt may gain")
	require.False(t, fixture.isRowLocked("a"))
	require.NoError(t, retry.Put(fixture.makeKey("b70"), encodeValue(1)))
	require.NoError(t, retry.Commit(fixture.ctx, nil))
	require.False(t, fixture.isRowLocked("f"))
}

func testDeadlockOfThreeRanges(t *testing.T, fixture *fixture) {
	suffixes := []string{"a", "c", "e"}
	var transactions []*txn.Transaction
	for _, suffix := range suffixes {
		transactions = append(transactions, fixture.beginInteractive(fixture.client, suffix))
	}
	results, group := make([]error, len(suffixes)), concurrency.NewWaitGroup(concurrency.System)
	for index, transaction := range transactions {
		group.Go(func() {
			results[index] = fixture.lockRow(transaction, suffixes[(index+1)%len(suffixes)], txn.LockOptions{})
			transaction.Rollback()
		})
	}
	group.Wait()
	require.Equal(t, []error{nil, nil, txn.ErrDeadlock}, results)
}

func testRowLeases(t *testing.T, fixture *fixture) {
	isolatedClient, transport := fixture.startOutageClient()
	defer fixture.beginInteractive(fixture.client, "a").Rollback()
	defer fixture.beginInteractive(isolatedClient, "b").Rollback()
	transport.lacksOracle.Store(true)
	require.True(t, fixture.isRowLocked("b"))
	require.Eventually(t, func() bool { return !fixture.isRowLocked("b") }, waitTimeout, pollInterval)
	time.Sleep(4 * pollInterval)
	require.True(t, fixture.isRowLocked("a"), "an idle transaction of a live client lost its lock")
}

func testOutageReleasesRetryLocks(t *testing.T, fixture *fixture) {
	client, transport := fixture.startOutageClient()
	first, err := client.Begin(fixture.ctx)
	require.NoError(t, err)
	retry := fixture.loseAttempt(client, first, 50)
	require.True(t, fixture.isRowLocked("b20"))
	transport.rejectsReads.Store(true)
	go func() { _, _, _ = retry.Get(fixture.ctx, fixture.makeKey("f")) }()
	require.Eventually(t, func() bool { return !fixture.isRowLocked("b20") }, waitTimeout, pollInterval)
}

func TestRowLocks(t *testing.T) {
	t.Parallel()
	meta := startCluster(t)
	for name, runTest := range map[string]func(*testing.T, *fixture){
		"retry locks keys and then spans":      testRetryLocks,
		"youngest of a deadlock is the victim": testDeadlockOfThreeRanges,
		"only a live client keeps its locks":   testRowLeases,
		"outage releases the locks of a retry": testOutageReleasesRetryLocks,
		"queued writer shows progress":         testProgressOfQueuedWriter,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runTest(t, newFixture(t, meta))
		})
	}
}
