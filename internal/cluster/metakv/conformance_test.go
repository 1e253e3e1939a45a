package metakv_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/meta/member"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
)

// fixture is an empty store.
type fixture struct {
	metakv.Store
	t       *testing.T
	ctx     context.Context
	compact func()
}

func startEtcd(ctx context.Context, t *testing.T) fixture {
	directory := t.TempDir()
	require.NoError(t, rpc.CreateCertificates(directory))
	credentials, err := rpc.LoadCredentials(directory)
	require.NoError(t, err)
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	require.NoError(t, listener.Close())
	etcdMember, err := member.New(member.Config{
		Name: "meta", Directory: directory, ListenAddress: address, AdvertiseAddress: address, Credentials: credentials, Logger: slog.Default(),
		DatabaseMaxBytes: 1 << 30, ReportProblem: func(string) {},
	})
	require.NoError(t, err)
	var server sync.WaitGroup
	server.Go(func() { assert.NoError(t, etcdMember.Run(ctx, nil, func(grpc.ServiceRegistrar) {}, func() {})) })
	t.Cleanup(server.Wait)
	pool := rpc.NewPool(credentials)
	t.Cleanup(pool.Close)
	store := metakv.NewEtcd(rpc.NewFailover(pool, []string{address}))
	return fixture{Store: store, t: t, ctx: ctx, compact: func() {
		_, revision, err := store.List(ctx, "none/")
		require.NoError(t, err)
		connection, err := pool.Get(address, rpc.Foreground)
		require.NoError(t, err)
		_, err = etcdserverpb.NewKVClient(connection).Compact(ctx, &etcdserverpb.CompactionRequest{Revision: revision})
		require.NoError(t, err)
	}}
}

// runOnBothStores runs test on etcd and on the store in memory.
func runOnBothStores(t *testing.T, test func(*testing.T, fixture)) {
	t.Parallel()
	for name, start := range map[string]func(context.Context, *testing.T) fixture{
		"etcd": startEtcd,
		"memory": func(ctx context.Context, t *testing.T) fixture {
			memory := metakvtest.NewMemory(concurrency.System)
			return fixture{Store: memory, t: t, ctx: ctx, compact: memory.Compact}
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
			defer cancel()
			test(t, start(ctx, t))
		})
	}
}

func (store fixture) applyOperations(operations ...metakv.Operation) int64 {
	result, err := store.Commit(store.ctx, nil, operations...)
	require.NoError(store.t, err)
	require.True(store.t, result.IsApplied)
	return result.Revision
}

func (store fixture) readEntry(key string) metakv.Entry {
	entry, err := store.Get(store.ctx, key)
	require.NoError(store.t, err)
	return entry
}

func TestRevisionsAndConditions(t *testing.T) {
	runOnBothStores(t, func(t *testing.T, store fixture) {
		require.Equal(t, metakv.Entry{Key: "a/1"}, store.readEntry("a/1"))
		created := store.applyOperations(metakv.Put("a/1", []byte("x")), metakv.Put("a/2", nil))
		modified := store.applyOperations(metakv.Put("a/1", []byte("y")))
		require.Equal(t, created+1, modified)
		require.Equal(t, metakv.Entry{Key: "a/1", Value: []byte("y"), CreateRevision: created, ModRevision: modified}, store.readEntry("a/1"))
		require.Equal(t, modified, store.applyOperations(metakv.Delete("missing")), "a transaction without effect uses no revision")

		for condition, expected := range map[metakv.Condition]bool{
			metakv.RequireAbsent("a/"):                     true,
			metakv.RequireAbsent("a/1"):                    false,
			metakv.RequireEmptyPrefix("b/"):                true,
			metakv.RequireEmptyPrefix("a/"):                false,
			metakv.RequireCreatedAt("a/1", created):        true,
			metakv.RequireCreatedAt("a/1", modified):       false,
			metakv.RequireCreatedAt("a/3", created):        false,
			metakv.RequireModifiedAt("a/1", modified):      true,
			metakv.RequireModifiedAt("a/1", created):       false,
			metakv.RequireModifiedAt("a/3", 0):             true,
			{Key: "a/", IsPrefix: true, Revision: created}: false,
		} {
			result, err := store.Commit(store.ctx, []metakv.Condition{condition}, metakv.Put("marker", nil))
			require.NoError(t, err)
			require.Equal(t, expected, result.IsApplied, "%+v", condition)
			require.Equal(t, expected, store.readEntry("marker").Exists())
			store.applyOperations(metakv.Delete("marker"))
		}
		store.applyOperations(metakv.DeletePrefix("a/"), metakv.Delete("a/1"))
		require.False(t, store.readEntry("a/2").Exists())
	})
}

func TestTransactionLimits(t *testing.T) {
	runOnBothStores(t, func(t *testing.T, store fixture) {
		for name, operations := range map[string][]metakv.Operation{
			"two puts":        {metakv.Put("a", nil), metakv.Put("a", nil)},
			"put and delete":  {metakv.DeletePrefix("a"), metakv.Put("ab", nil)},
			"too many bytes":  {metakv.Put("a", make([]byte, metakv.MaxTransactionBytes))},
			"too many writes": make([]metakv.Operation, metakv.MaxAtomicOperationCount+1),
		} {
			_, err := store.Commit(store.ctx, nil, operations...)
			require.ErrorIs(t, err, metakv.ErrInvalidTransaction, name)
		}
		store.applyOperations(metakv.Put("a", make([]byte, metakv.MaxTransactionBytes-1)))
		operations, conditions := make([]metakv.Operation, metakv.MaxAtomicOperationCount), make([]metakv.Condition, metakv.MaxAtomicOperationCount)
		for index := range operations {
			key := fmt.Sprintf("b/%05d", index)
			operations[index], conditions[index] = metakv.Put(key, make([]byte, metakv.MaxTransactionBytes/len(operations)-2*len(key))), metakv.RequireAbsent(key)
		}
		result, err := store.Commit(store.ctx, conditions, operations...)
		require.NoError(t, err)
		require.True(t, result.IsApplied)
	})
}

func TestListReturnsAllPagesInOrder(t *testing.T) {
	runOnBothStores(t, func(t *testing.T, store fixture) {
		const batchCount = 5
		lastRevision := store.applyOperations(metakv.Put("list0", nil))
		for batch := range batchCount {
			operations := make([]metakv.Operation, metakv.MaxOperationCount)
			for index := range operations {
				operations[index] = metakv.Put(fmt.Sprintf("list/%05d", index*batchCount+batch), nil)
			}
			lastRevision = store.applyOperations(operations...)
		}
		entries, revision, err := store.List(store.ctx, "list/")
		require.NoError(t, err)
		require.Equal(t, lastRevision, revision)
		require.Len(t, entries, batchCount*metakv.MaxOperationCount)
		for index, entry := range entries {
			require.Equal(t, fmt.Sprintf("list/%05d", index), entry.Key)
		}
	})
}

func TestWatchReplaysHistoryUntilCompaction(t *testing.T) {
	runOnBothStores(t, func(t *testing.T, store fixture) {
		first := store.applyOperations(metakv.Put("a/0", nil))
		second := store.applyOperations(metakv.Put("a/1", []byte("x")), metakv.Put("b", nil))
		third := store.applyOperations(metakv.Delete("a/0"))
		var actual []metakv.Entry
		require.NoError(t, store.Watch(store.ctx, "a/", first, func(changes []metakv.Entry) bool {
			actual = append(actual, changes...)
			return len(actual) < 2
		}))
		require.Equal(t, []metakv.Entry{
			{Key: "a/1", Value: []byte("x"), CreateRevision: second, ModRevision: second}, {Key: "a/0", ModRevision: third},
		}, actual)
		store.compact()
		require.ErrorIs(t, store.Watch(store.ctx, "a/", first, func([]metakv.Entry) bool { return true }), metakv.ErrCompacted)
	})
}

func TestLeaseExpiryDeletesOnlyAttachedKeys(t *testing.T) {
	runOnBothStores(t, func(t *testing.T, store fixture) {
		lease, err := store.GrantLease(store.ctx, 3*time.Second)
		require.NoError(t, err)
		store.applyOperations(metakv.PutWithLease("attached", nil, lease), metakv.PutWithLease("detached", nil, lease))
		revision := store.applyOperations(metakv.Put("detached", nil))
		require.NoError(t, store.Watch(store.ctx, "attached", revision, func([]metakv.Entry) bool { return false }))
		require.False(t, store.readEntry("attached").Exists())
		require.True(t, store.readEntry("detached").Exists())
		require.ErrorIs(t, store.RenewLease(store.ctx, lease), metakv.ErrLeaseNotFound)
		require.NoError(t, store.RevokeLease(store.ctx, lease))
		_, err = store.Commit(store.ctx, nil, metakv.Put("other", nil), metakv.PutWithLease("attached", nil, lease))
		require.ErrorIs(t, err, metakv.ErrLeaseNotFound)
		require.False(t, store.readEntry("other").Exists())
	})
}

func TestSessionOutlivesItsTTLAndEndsWithItsLease(t *testing.T) {
	runOnBothStores(t, func(t *testing.T, store fixture) {
		const ttl = 3 * time.Second
		session, err := metakv.NewSession(store.ctx, concurrency.System, store, ttl)
		require.NoError(t, err)
		store.applyOperations(metakv.PutWithLease("key", nil, session.GetLease()))
		time.Sleep(ttl + time.Second)
		require.True(t, store.readEntry("key").Exists())
		require.NoError(t, store.RevokeLease(store.ctx, session.GetLease()))
		<-session.GetContext().Done()
		require.ErrorIs(t, context.Cause(session.GetContext()), metakv.ErrLeaseNotFound)
	})
}

func TestAllocateIDsNeverOverlaps(t *testing.T) {
	runOnBothStores(t, func(t *testing.T, store fixture) {
		firstIDs := make([]uint64, 5)
		var callers sync.WaitGroup
		for index := range firstIDs {
			callers.Go(func() { firstIDs[index], _ = metakv.AllocateIDs(store.ctx, concurrency.System, store, "counter", 10) })
		}
		callers.Wait()
		require.ElementsMatch(t, []uint64{1, 11, 21, 31, 41}, firstIDs)
	})
}

// interceptingStore replaces Commit or Watch.
type interceptingStore struct {
	metakv.Store
	commit      func(commit func() (metakv.CommitResult, error)) (metakv.CommitResult, error)
	beforeWatch func()
}

func (store interceptingStore) Commit(ctx context.Context, conditions []metakv.Condition, operations ...metakv.Operation) (metakv.CommitResult, error) {
	return store.commit(func() (metakv.CommitResult, error) { return store.Store.Commit(ctx, conditions, operations...) })
}

func (store interceptingStore) Watch(ctx context.Context, prefix string, afterRevision int64, onChange func([]metakv.Entry) bool) error {
	store.beforeWatch()
	return store.Store.Watch(ctx, prefix, afterRevision, onChange)
}

func TestMirrorReportsChangesThatCompactionHid(t *testing.T) {
	runOnBothStores(t, func(t *testing.T, store fixture) {
		store.applyOperations(metakv.Put("a/deleted", nil), metakv.Put("a/kept", nil))
		batches := make(chan []string, 3)
		mirror := metakv.NewMirror(concurrency.System, interceptingStore{Store: store, beforeWatch: sync.OnceFunc(func() {
			store.applyOperations(metakv.Delete("a/deleted"))
			store.applyOperations(metakv.Put("a/added", nil))
			store.compact()
		})}, "a/", func(changes []metakv.Entry) {
			var batch []string
			for _, change := range changes {
				batch = append(batch, fmt.Sprint(change.Key, " ", change.Exists()))
			}
			batches <- batch
		})
		go mirror.Run(store.ctx)
		require.Equal(t, []string{"a/deleted true", "a/kept true"}, <-batches)
		require.Equal(t, []string{"a/added true", "a/deleted false"}, <-batches)
		require.NoError(t, mirror.WaitForRevision(store.ctx, store.applyOperations(metakv.Delete("a/kept"))))
		entries, _ := mirror.List()
		require.Equal(t, []metakv.Entry{store.readEntry("a/added")}, entries)
	})
}

func TestExclusiveWriterResolvesUnknownOutcomesAndIsFenced(t *testing.T) {
	runOnBothStores(t, func(t *testing.T, store fixture) {
		// Attempts are alternately delayed, and applied with a lost reply.
		var delayedCommits []func() (metakv.CommitResult, error)
		attemptCount := 0
		unreliable := interceptingStore{Store: store, commit: func(commit func() (metakv.CommitResult, error)) (metakv.CommitResult, error) {
			if attemptCount++; attemptCount%2 == 1 {
				delayedCommits = append(delayedCommits, commit)
			} else {
				_, _ = commit()
			}
			return metakv.CommitResult{}, errors.New("connection reset")
		}}
		writer, err := metakv.AcquireExclusiveWriter(store.ctx, concurrency.System, unreliable, "writer")
		require.NoError(t, err)
		require.NoError(t, writer.Commit(store.ctx, metakv.Put("key", []byte("first"))))
		require.NoError(t, writer.Commit(store.ctx, metakv.Put("key", []byte("second"))))
		for _, commit := range delayedCommits {
			result, err := commit()
			require.NoError(t, err)
			require.False(t, result.IsApplied)
		}
		require.True(t, writer.IsOwner(store.readEntry("writer").Value))

		_, err = metakv.AcquireExclusiveWriter(store.ctx, concurrency.System, store, "writer")
		require.NoError(t, err)
		require.ErrorIs(t, writer.Commit(store.ctx, metakv.Put("key", []byte("third"))), metakv.ErrFenced)
		require.Equal(t, "second", string(store.readEntry("key").Value))
	})
}
