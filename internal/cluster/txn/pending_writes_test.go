package txn_test

import (
	"cmp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func TestLaterLockHidesNoCommitFromValidation(t *testing.T) {
	cluster := startCluster(t)
	t.Run("lookup", func(t *testing.T) {
		testLaterLock(t, newFixture(t, cluster), func(record *txn.ReadRecord, key []byte) { record.AddRowKeys(key) })
	})
	t.Run("scan", func(t *testing.T) {
		testLaterLock(t, newFixture(t, cluster), func(record *txn.ReadRecord, key []byte) {
			record.AddSpan(&pb.Span{StartKey: key, EndKey: keys.MakeSuccessor(key)}, txn.ScanOptions{}).AdvanceTo(nil)
		})
	})
}

// testLaterLock validates the read of a row that is locked. After the first request, that lock commits, and another one has the value that was read.
func testLaterLock(t *testing.T, fixture *fixture, addRead func(record *txn.ReadRecord, key []byte)) {
	require.NoError(t, fixture.beginWriting(1, "d").Commit(fixture.ctx, nil))
	transport := &interceptedTransport{Transport: kvclient.NewNetworkTransport(fixture.meta)}
	kv, readKey := kvclient.New(concurrency.System, transport), fixture.makeKey("d")
	kv.Gate = clusterversion.NewGate(clusterversion.Current)
	validated, err := startClient(t, fixture.meta, kv).BeginInteractive(fixture.ctx, func(uint64) error { return nil })
	require.NoError(t, err)
	record := new(txn.ReadRecord)
	validated.AddReadRecord(record)
	addRead(record, readKey)
	_, _, err = validated.Get(fixture.ctx, readKey)
	require.NoError(t, cmp.Or(err, validated.Put(fixture.makeKey("a"), encodeValue(1))))

	var firstStart, firstCommit, secondStart uint64
	for _, timestamp := range []*uint64{&firstStart, &firstCommit, &secondStart} {
		*timestamp, err = fixture.kv.GetTimestamp(fixture.ctx)
		require.NoError(t, err)
	}
	lockRow := func(startTimestamp uint64, value int) error {
		_, err := fixture.kv.SendForKey(fixture.ctx, readKey, &pb.KVRequest{Request: &pb.KVRequest_Prewrite{Prewrite: &pb.PrewriteRequest{
			StartTimestamp: startTimestamp, PrimaryKey: readKey, ExpiryTimestamp: keys.AddDuration(startTimestamp, time.Hour),
			Mutations: []*pb.Mutation{{Key: readKey, Value: encodeValue(value)}},
		}}})
		return err
	}
	require.NoError(t, lockRow(firstStart, 2))
	replaceLock := sync.OnceValue(func() error {
		commit := &pb.ResolveRequest{StartTimestamp: firstStart, CommitTimestamp: firstCommit, PrimaryKey: readKey, Keys: [][]byte{readKey}}
		return cmp.Or(fixture.kv.ResolveKeys(fixture.ctx, commit), lockRow(secondStart, 1))
	})
	var serialTimestamp atomic.Uint64
	transport.intercept.Store(new(interceptor(func(request *pb.KVRequest, send func() (*pb.KVResponse, error)) (*pb.KVResponse, error) {
		if marking := request.GetPrewrite().GetPrefixMarking(); marking != nil {
			serialTimestamp.Store(marking.SerialTimestamp)
		}
		response, err := send()
		if response.GetHasPendingWrite() {
			_ = replaceLock()
		}
		return response, err
	})))
	require.NoError(t, validated.Commit(fixture.ctx, nil))
	require.NoError(t, replaceLock())
	require.NotZero(t, serialTimestamp.Load())
	require.Less(t, serialTimestamp.Load(), firstCommit, "the transaction follows a commit that it has missed")
}
