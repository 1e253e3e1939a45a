package txn_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	waitTimeout  = 30 * time.Second
	pollInterval = 50 * time.Millisecond
)

// lossyTransport loses every lossPeriod-th response, after the store has executed the request.
type lossyTransport struct {
	kvclient.Transport
	requestCount atomic.Int64
	lossPeriod   int64
}

func (transport *lossyTransport) SendKV(ctx context.Context, storeID uint64, request *pb.KVRequest) (*pb.KVResponse, error) {
	response, err := transport.Transport.SendKV(ctx, storeID, request)
	if err == nil && transport.requestCount.Add(1)%transport.lossPeriod == 0 {
		return &pb.KVResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "injected")}, nil
	}
	return response, err
}

// fixture has a new keyspace with the ranges [.., "c"), ["c", "e") and ["e", ..).
type fixture struct {
	t          testing.TB
	ctx        context.Context
	meta       *metaclient.Client
	kv         *kvclient.Client
	client     *txn.Client
	keyspaceID uint32
}

func newFixture(t testing.TB, meta *metaclient.Client) *fixture {
	keyspaceID, err := meta.CreateKeyspace(t.Context(), 0, [][]byte{[]byte("c"), []byte("e")}, true)
	require.NoError(t, err)
	kv := kvclient.Connect(meta)
	return &fixture{t: t, ctx: t.Context(), meta: meta, kv: kv, client: startClient(t, meta, kv), keyspaceID: keyspaceID}
}

func startClient(t testing.TB, meta *metaclient.Client, kv *kvclient.Client) *txn.Client {
	client, stopped := txn.NewClient(kv, meta.KV), make(chan struct{})
	go func() {
		defer close(stopped)
		client.Run(t.Context())
	}()
	t.Cleanup(func() { <-stopped })
	return client
}

func (fixture *fixture) makeKey(suffix string) []byte {
	return append(keys.AppendPrefix(nil, fixture.keyspaceID), suffix...)
}

func encodeValue(value int) []byte { return keys.AppendField(nil, []byte(strconv.Itoa(value))) }

// decodeValue returns 0 for a missing row.
func decodeValue(tuple []byte) int {
	value, _ := strconv.Atoi(string(tuple[min(len(tuple), 1):]))
	return value
}

func (fixture *fixture) beginTransaction() *txn.Transaction {
	transaction, err := fixture.client.Begin(fixture.ctx)
	require.NoError(fixture.t, err)
	return transaction
}

func (fixture *fixture) beginWriting(value int, suffixes ...string) *txn.Transaction {
	transaction := fixture.beginTransaction()
	for _, suffix := range suffixes {
		require.NoError(fixture.t, transaction.Put(fixture.makeKey(suffix), encodeValue(value)))
	}
	return transaction
}

func (fixture *fixture) readValue(suffix string) int {
	transaction := fixture.beginTransaction()
	defer transaction.Rollback()
	value, _, err := transaction.Get(fixture.ctx, fixture.makeKey(suffix))
	require.NoError(fixture.t, err)
	return decodeValue(value)
}

// abandonCommit acts as a gateway that dies after locking lockedKeys, and perhaps committing the primary.
func (fixture *fixture) abandonCommit(primaryKey []byte, isCommitted bool, lockedKeys ...[]byte) {
	startTimestamp, err := fixture.kv.GetTimestamp(fixture.ctx)
	require.NoError(fixture.t, err)
	for _, key := range lockedKeys {
		_, err := fixture.kv.SendForKey(fixture.ctx, key, &pb.KVRequest{Request: &pb.KVRequest_Prewrite{Prewrite: &pb.PrewriteRequest{
			StartTimestamp: startTimestamp, PrimaryKey: primaryKey, ExpiryTimestamp: keys.AddDuration(startTimestamp, time.Second),
			Mutations: []*pb.Mutation{{Key: key, Value: encodeValue(7)}},
		}}})
		require.NoError(fixture.t, err)
	}
	if isCommitted {
		commitTimestamp, err := fixture.kv.GetTimestamp(fixture.ctx)
		require.NoError(fixture.t, err)
		require.NoError(fixture.t, fixture.kv.ResolveKeys(fixture.ctx, &pb.ResolveRequest{
			StartTimestamp: startTimestamp, CommitTimestamp: commitTimestamp, PrimaryKey: primaryKey, Keys: [][]byte{primaryKey},
		}))
	}
}

func startCluster(t testing.TB, metaFlags ...string) *metaclient.Client {
	config := localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 1, Flags: map[node.Role][]string{node.RoleMeta: metaFlags}}
	meta := clustertest.ConnectMeta(t, clustertest.Start(t, config))
	require.NoError(t, meta.LoadVersion(t.Context()))
	return meta
}

func TestTransactionsOnACluster(t *testing.T) {
	meta := startCluster(t)
	for _, testCase := range []struct {
		name string
		run  func(*testing.T, *fixture)
	}{
		{"reads match a model", testReadsMatchModel},
		{"first committer wins", testFirstCommitterWins},
		{"a row is read with its lock", testRowIsReadWithItsLock},
		{"abandoned locks are resolved", testAbandonedLocks},
		{"suspected owner loses its locks", testSuspectedOwner},
		{"slow commit keeps its locks", testSlowCommit},
		{"large transaction", testLargeTransaction},
		{"reads pass a large transaction's locks", testReadsPassLocks},
		{"large rows", testLargeRows},
		{"prewrites of large rows are paged", testPagesOfLargeRows},
		{"hot rows lose no update", testHotRows},
		{"commit groups are serial", testCommitGroups},
		{"failed group reveals nothing", testFailedGroup},
		{"chained retry verifies its row", testChainedRetry},
		{"garbage collection", testGarbageCollection},
	} {
		t.Run(testCase.name, func(t *testing.T) { testCase.run(t, newFixture(t, meta)) })
	}
}

func testReadsMatchModel(t *testing.T, fixture *fixture) {
	suffixes := []string{"", "a", "a\x00", "b", "c", "cc", "d", "e", "f", "g"}
	committed := map[string]int{}
	rapid.Check(t, func(t *rapid.T) {
		transaction, model := fixture.beginTransaction(), maps.Clone(committed)
		savepoint, savedModel := transaction.CreateSavepoint(), maps.Clone(model)
		for range 12 {
			suffix, value := rapid.SampledFrom(suffixes).Draw(t, "suffix"), rapid.IntRange(1, 99).Draw(t, "value")
			switch rapid.IntRange(0, 5).Draw(t, "operation") {
			case 0, 1:
				model[suffix] = value
				require.NoError(t, transaction.Put(fixture.makeKey(suffix), encodeValue(value)))
			case 2:
				delete(model, suffix)
				require.NoError(t, transaction.Delete(fixture.makeKey(suffix)))
			case 3:
				require.NoError(t, transaction.Lock(fixture.makeKey(suffix)))
			case 4:
				savepoint, savedModel = transaction.CreateSavepoint(), maps.Clone(model)
			default:
				transaction.RollbackTo(savepoint)
				model = maps.Clone(savedModel)
			}
		}
		start, end := rapid.SampledFrom(suffixes).Draw(t, "start"), rapid.SampledFrom(suffixes).Draw(t, "end")
		options := txn.ScanOptions{IsReverse: rapid.Bool().Draw(t, "is_reverse"), FirstPageRowCount: 1}
		iterator := transaction.Scan(&pb.Span{StartKey: fixture.makeKey(start), EndKey: fixture.makeKey(end)}, options)
		expectedSuffixes := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(suffix string) bool { return suffix < start || suffix >= end })
		if options.IsReverse {
			slices.Reverse(expectedSuffixes)
		}
		for _, suffix := range expectedSuffixes {
			key, value, err := iterator.Next(fixture.ctx)
			require.NoError(t, err)
			require.Equal(t, fixture.makeKey(suffix), key)
			require.Equal(t, model[suffix], decodeValue(value))
		}
		key, _, err := iterator.Next(fixture.ctx)
		require.NoError(t, err)
		require.Nil(t, key)
		values, err := transaction.BatchGet(fixture.ctx, [][]byte{fixture.makeKey(end), fixture.makeKey(start), fixture.makeKey(end)})
		require.NoError(t, err)
		require.Equal(t, []int{model[end], model[start], model[end]}, []int{decodeValue(values[0]), decodeValue(values[1]), decodeValue(values[2])})
		require.NoError(t, transaction.Commit(fixture.ctx, nil))
		committed = model
	})
}

func testFirstCommitterWins(t *testing.T, fixture *fixture) {
	loser, locker := fixture.beginWriting(2, "a", "f"), fixture.beginTransaction()
	require.NoError(t, locker.Lock(fixture.makeKey("f")))
	require.NoError(t, fixture.beginWriting(1, "d", "f").Commit(fixture.ctx, nil))
	require.ErrorAs(t, loser.Commit(fixture.ctx, nil), new(*txn.ConflictError))
	require.ErrorAs(t, locker.Commit(fixture.ctx, nil), new(*txn.ConflictError))

	inserter := fixture.beginWriting(3, "a")
	require.ErrorAs(t, inserter.Insert(fixture.makeKey("a"), nil), new(*txn.KeyExistsError))
	require.NoError(t, inserter.Insert(fixture.makeKey("d"), encodeValue(3)))
	require.ErrorAs(t, inserter.Commit(fixture.ctx, nil), new(*txn.KeyExistsError))

	require.ErrorIs(t, fixture.beginWriting(4, "a", "f").Commit(fixture.ctx, func(uint64) error { return errRefused }), errRefused)
	require.Equal(t, []int{0, 1, 1}, []int{fixture.readValue("a"), fixture.readValue("d"), fixture.readValue("f")})
}

func testAbandonedLocks(t *testing.T, fixture *fixture) {
	makeKey := fixture.makeKey
	fixture.abandonCommit(makeKey("a1"), true, makeKey("a1"), makeKey("f1"))
	fixture.abandonCommit(makeKey("a2"), false, makeKey("a2"), makeKey("f2"))
	fixture.abandonCommit(makeKey("a3"), false, makeKey("f3"))
	require.NoError(t, fixture.beginWriting(1, "f3").Commit(fixture.ctx, nil))
	require.Equal(t, []int{7, 0, 0, 1}, []int{fixture.readValue("f1"), fixture.readValue("f2"), fixture.readValue("a2"), fixture.readValue("f3")})
}

func testSlowCommit(t *testing.T, fixture *fixture) {
	// The readers outlast the locks' first expiry, and each one checks the transaction.
	endTime := time.Now().Add(5 * time.Second)
	require.NoError(t, fixture.beginWriting(1, "a", "f").Commit(fixture.ctx, func(uint64) error {
		for time.Now().Before(endTime) {
			require.Zero(t, fixture.readValue("f"))
		}
		return nil
	}))
	require.Equal(t, 1, fixture.readValue("f"))
}

func testLargeTransaction(t *testing.T, fixture *fixture) {
	const entryCount = 40_000
	transaction := fixture.beginWriting(1, "g")
	for index := range entryCount {
		require.NoError(t, transaction.PutEntry(fixture.makeKey(string(rune('a'+index%6))+strconv.Itoa(index))))
	}
	require.ErrorIs(t, transaction.Put(make([]byte, keys.MaxKeyBytes+1), nil), txn.ErrTooLarge)
	require.NoError(t, transaction.Commit(fixture.ctx, nil))
	timestamp, err := fixture.kv.GetTimestamp(fixture.ctx)
	require.NoError(t, err)
	var rowCount uint64
	_, err = fixture.kv.ScanBlocks(fixture.ctx, kvclient.ScanOptions{Span: keys.MakeKeyspaceSpan(fixture.keyspaceID), Timestamp: timestamp},
		func(chunk *pb.ScanChunk) error {
			rowCount += chunk.RowCount
			return nil
		})
	require.NoError(t, err)
	require.EqualValues(t, entryCount+1, rowCount)
}

func testLargeRows(t *testing.T, fixture *fixture) {
	transaction, tuple := fixture.beginTransaction(), keys.AppendField(nil, make([]byte, keys.MaxValueBytes-8))
	rowKeys := [][]byte{fixture.makeKey("a1"), fixture.makeKey("a2"), fixture.makeKey("a3"), fixture.makeKey("a4")}
	for _, key := range rowKeys {
		require.NoError(t, transaction.Put(key, tuple))
	}
	require.NoError(t, transaction.Commit(fixture.ctx, nil))
	reader := fixture.beginTransaction()
	defer reader.Rollback()
	values, err := reader.BatchGet(fixture.ctx, rowKeys)
	require.NoError(t, err)
	for _, value := range values {
		require.True(t, bytes.Equal(tuple, value))
	}
}

func acceptSnapshot(uint64) error { return nil }

// runWithRetries commits the writes of write, retrying conflicts as an autocommit statement does.
func runWithRetries(ctx context.Context, client *txn.Client, write func(*txn.Transaction) error) error {
	transaction, err := client.Begin(ctx)
	for ; err == nil; transaction, err = client.BeginRetry(ctx, *transaction.GetRetryPlan(), acceptSnapshot) {
		transaction.MarkRetryable()
		if err = write(transaction); err != nil {
			err = transaction.Abort(err)
		} else {
			err = transaction.Commit(ctx, nil)
		}
		if !txn.IsRetryable(err) {
			break
		}
	}
	return err
}

// incrementRows adds 1 to rows that always have equal values.
func incrementRows(ctx context.Context, client *txn.Client, rowKeys [][]byte) error {
	return runWithRetries(ctx, client, func(transaction *txn.Transaction) error {
		values, err := transaction.BatchGet(ctx, rowKeys)
		for index, value := range values {
			if !slices.Equal(value, values[0]) {
				return errors.New("a snapshot holds part of a transaction")
			}
			err = errors.Join(err, transaction.Put(rowKeys[index], encodeValue(decodeValue(value)+1)))
		}
		return err
	})
}

func testHotRows(t *testing.T, fixture *fixture) {
	const clientCount, sessionCount, incrementCount = 3, 8, 10
	rowKeys := [][]byte{fixture.makeKey("a"), fixture.makeKey("d"), fixture.makeKey("f")}
	group, ctx := errgroup.WithContext(fixture.ctx)
	for range clientCount {
		client := startClient(t, fixture.meta, kvclient.New(concurrency.System, &lossyTransport{Transport: kvclient.NewNetworkTransport(fixture.meta), lossPeriod: 7}))
		for range sessionCount {
			group.Go(func() (err error) {
				for count := 0; count < incrementCount && err == nil; count++ {
					err = incrementRows(ctx, client, rowKeys)
				}
				return err
			})
		}
	}
	require.NoError(t, group.Wait())
	require.Equal(t, clientCount*sessionCount*incrementCount, fixture.readValue("f"))
}

// testCommitGroups increments one row from many sessions, of which some fail or read a second key.
func testCommitGroups(t *testing.T, fixture *fixture) {
	const clientCount, sessionCount, statementCount = 2, 16, 12
	errStatement := errors.New("the statement failed")
	var mutex sync.Mutex
	var writtenValues []int
	joinedCount := 0
	runStatement := func(ctx context.Context, client *txn.Client, isFailing bool) error {
		before, attemptCount := fixture.readValue("a"), 0
		var value int
		var isSnapshot, hasJoined bool
		err := runWithRetries(ctx, client, func(transaction *txn.Transaction) error {
			isSnapshot, hasJoined = true, transaction.HasWrites()
			tuple, _, err := transaction.Get(ctx, fixture.makeKey("a"))
			value = decodeValue(tuple)
			err = errors.Join(err, transaction.Put(fixture.makeKey("a"), encodeValue(value+1)),
				transaction.DeleteEntry(fixture.makeKey("f"+strconv.Itoa(value))), transaction.PutEntry(fixture.makeKey("f"+strconv.Itoa(value+1))))
			if attemptCount++; err == nil && isFailing && attemptCount > 1 {
				return errStatement
			}
			if err == nil && attemptCount > 1 && value%16 == 0 {
				// The entry of the row's value exists in every snapshot, but a group's is uncommitted.
				var entries []*pb.KeyValue
				_, _, err = transaction.Get(ctx, fixture.makeKey("b"))
				if err == nil {
					entries, err = fixture.kv.Get(ctx, transaction.GetStartTimestamp(), [][]byte{fixture.makeKey("f" + strconv.Itoa(value))})
				}
				isSnapshot = len(entries) == 1 || value == 0
			}
			return err
		})
		if after := fixture.readValue("a"); value < before || value > after || (err == nil && value == after) {
			return fmt.Errorf("a statement read value=%d and ended with err=%v, between committed values %d and %d", value, err, before, after) //nolint:errorlint // err may be nil.
		}
		if !isSnapshot {
			return errors.New("a statement that read a second key committed as a member of a group")
		}
		if errors.Is(err, errStatement) {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		if writtenValues = append(writtenValues, value+1); hasJoined {
			joinedCount++
		}
		return err
	}
	group, ctx := errgroup.WithContext(fixture.ctx)
	for range clientCount {
		client := startClient(t, fixture.meta, kvclient.New(concurrency.System, &lossyTransport{Transport: kvclient.NewNetworkTransport(fixture.meta), lossPeriod: 7}))
		for session := range sessionCount {
			group.Go(func() (err error) {
				for count := 0; count < statementCount && err == nil; count++ {
					err = runStatement(ctx, client, (session+count)%4 == 0)
				}
				return err
			})
		}
	}
	require.NoError(t, group.Wait())
	slices.Sort(writtenValues)
	for index, value := range writtenValues {
		require.Equal(t, index+1, value)
	}
	require.Equal(t, len(writtenValues), fixture.readValue("a"))
	require.Positive(t, joinedCount, "no statements shared a commit")
	reader := fixture.beginTransaction()
	defer reader.Rollback()
	entries := reader.Scan(&pb.Span{StartKey: fixture.makeKey("f"), EndKey: fixture.makeKey("g")}, txn.ScanOptions{})
	for _, expectedKey := range [][]byte{fixture.makeKey("f" + strconv.Itoa(len(writtenValues))), nil} {
		key, _, err := entries.Next(fixture.ctx)
		require.NoError(t, err)
		require.Equal(t, expectedKey, key)
	}
}

func testGarbageCollection(t *testing.T, fixture *fixture) {
	getNumber := func(key string) (uint64, bool) {
		entry, err := fixture.meta.KV.Get(fixture.ctx, key)
		number, _ := metakv.DecodeNumber(entry)
		return number, err == nil && entry.Exists()
	}
	require.NoError(t, fixture.beginWriting(1, "a").Commit(fixture.ctx, nil))
	reader := fixture.beginTransaction()
	require.NoError(t, fixture.beginWriting(2, "a").Commit(fixture.ctx, nil))
	go gc.RunCollector(fixture.ctx, fixture.kv, fixture.meta.KV, gc.Options{Retention: time.Millisecond})
	require.Eventually(t, func() bool {
		safePoint, _ := getNumber(metakv.SafePointKey)
		return safePoint == reader.GetStartTimestamp()
	}, waitTimeout, pollInterval, "the safe point did not stop at the running reader")

	// A committed transaction survives the drop of the table that has its primary key.
	dropped := newFixture(t, fixture.meta)
	fixture.abandonCommit(dropped.makeKey("a"), true, dropped.makeKey("a"), fixture.makeKey("f"))
	timestamp, err := fixture.kv.GetTimestamp(fixture.ctx)
	require.NoError(t, err)
	_, err = fixture.meta.KV.Commit(fixture.ctx, nil, gc.RetireKeyspace(dropped.keyspaceID, timestamp))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, err := dropped.kv.Get(fixture.ctx, timestamp, [][]byte{dropped.makeKey("a")})
		return pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_KEYSPACE_DROPPED
	}, waitTimeout, pollInterval)
	require.Equal(t, 7, fixture.readValue("f"))

	value, _, err := reader.Get(fixture.ctx, fixture.makeKey("a"))
	require.NoError(t, err)
	require.Equal(t, 1, decodeValue(value))
	reader.Rollback()
	require.Eventually(t, func() bool {
		safePoint, _ := getNumber(metakv.SafePointKey)
		return safePoint > timestamp
	}, waitTimeout, pollInterval, "the safe point did not pass the finished reader")
}

// testFailedGroup has the last member of a group insert an existing row. It may have chosen that row
// by its predecessor's write, which is never committed, so it must not report the duplicate.
func testFailedGroup(t *testing.T, fixture *fixture) {
	ctx, client := fixture.ctx, fixture.client
	require.NoError(t, fixture.beginWriting(0, "a", "b").Commit(ctx, nil))
	// The second retry joins the first only if it is queued in time.
	for hasJoined := false; !hasJoined; {
		losers := []*txn.Transaction{fixture.beginWriting(1, "a"), fixture.beginWriting(1, "a")}
		require.NoError(t, fixture.beginWriting(2, "a").Commit(ctx, nil))
		for _, loser := range losers {
			loser.MarkRetryable()
			require.Error(t, loser.Commit(ctx, nil))
		}
		first, err := client.BeginRetry(ctx, *losers[0].GetRetryPlan(), acceptSnapshot)
		require.NoError(t, err)
		first.MarkRetryable()
		require.NoError(t, first.Put(fixture.makeKey("a"), encodeValue(3)))
		firstResult := make(chan error, 1)
		time.AfterFunc(20*time.Millisecond, func() { firstResult <- first.Commit(ctx, nil) })

		last, err := client.BeginRetry(ctx, *losers[1].GetRetryPlan(), acceptSnapshot)
		require.NoError(t, err)
		hasJoined = last.HasWrites()
		require.NoError(t, last.Insert(fixture.makeKey("b"), encodeValue(3)))
		err = last.Commit(ctx, nil)
		firstErr := <-firstResult
		if hasJoined {
			require.ErrorAs(t, firstErr, new(*txn.ConflictError))
			require.ErrorAs(t, err, new(*txn.ConflictError))
		}
	}
}
