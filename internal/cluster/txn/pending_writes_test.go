package txn_test

import (
	"bytes"
	"cmp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/txn/isolation"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func TestLaterLockHidesNoCommitFromValidation(t *testing.T) {
	cluster := startCluster(t)
	t.Run("lookup", func(t *testing.T) {
		requireEarlierSerialTimestamp(t, commitBesideLaterLock(t, newFixture(t, cluster), func(record *isolation.ReadRecord, key []byte) { record.AddRowKeys(key) }))
	})
	t.Run("scan", func(t *testing.T) {
		requireEarlierSerialTimestamp(t, commitBesideLaterLock(t, newFixture(t, cluster), func(record *isolation.ReadRecord, key []byte) {
			record.AddSpan(&pb.Span{StartKey: key, EndKey: keys.MakeSuccessor(key)}, false, false).AdvanceTo(nil)
		}))
	})
	// An index span has led to the row, which did not match. The transaction inserts into that span, and the first lock makes the row match.
	t.Run("gap", func(t *testing.T) {
		fixture := newFixture(t, cluster)
		outcome := commitBesideLaterLock(t, fixture, func(record *isolation.ReadRecord, key []byte) {
			record.Gaps, record.Validation = isolation.GapsOfOwnInserts, isolation.ValidateGapsOnly
			record.MayMatch = func(tuple []byte) bool { return bytes.Equal(tuple, encodeValue(2)) }
			record.AddSpan(&pb.Span{StartKey: fixture.makeKey("a"), EndKey: fixture.makeKey("b")}, false, false).AdvanceTo(nil)
			record.AddRowKeys(key)
		})
		require.ErrorContains(t, outcome.err, "has added a row where")
	})
}

type laterLockOutcome struct {
	// err is that of the validated commit. otherCommitTimestamp is that of the first lock.
	err                                   error
	serialTimestamp, otherCommitTimestamp uint64
}

func requireEarlierSerialTimestamp(t *testing.T, outcome laterLockOutcome) {
	require.NoError(t, outcome.err)
	require.NotZero(t, outcome.serialTimestamp)
	require.Less(t, outcome.serialTimestamp, outcome.otherCommitTimestamp, "the transaction follows a commit that it has missed")
}

// commitBesideLaterLock validates the read of a row that is locked. After the first request, that lock commits, and another one has the value that was read.
func commitBesideLaterLock(t *testing.T, fixture *fixture, addRead func(record *isolation.ReadRecord, key []byte)) laterLockOutcome {
	require.NoError(t, fixture.beginWriting(1, "d").Commit(fixture.ctx, nil))
	transport := &interceptedTransport{Transport: kvclient.NewNetworkTransport(fixture.meta)}
	kv, readKey := kvclient.New(concurrency.System, transport), fixture.makeKey("d")
	kv.Gate = clusterversion.NewGate(clusterversion.Current)
	validated, err := startClient(t, fixture.meta, kv).BeginInteractive(fixture.ctx, func(uint64) error { return nil })
	require.NoError(t, err)
	record := new(isolation.ReadRecord)
	validated.AddReadRecord(record)
	addRead(record, readKey)
	_, _, err = validated.Get(fixture.ctx, readKey)
	require.NoError(t, cmp.Or(err, validated.PutNewRow(fixture.makeKey("a"), encodeValue(2))))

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
	err = validated.Commit(fixture.ctx, nil)
	require.NoError(t, replaceLock())
	return laterLockOutcome{err, serialTimestamp.Load(), firstCommit}
}
