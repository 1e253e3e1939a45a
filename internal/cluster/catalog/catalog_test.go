package catalog

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

var errInjected = errors.New("injected failure")

// fakeCluster is an oracle on the test's clock, and creates keyspace records.
type fakeCluster struct {
	store          metakv.Store
	mutex          sync.Mutex
	lastTimestamp  uint64
	lastKeyspaceID atomic.Uint32
}

func (cluster *fakeCluster) GetTimestamp(context.Context) (uint64, error) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	cluster.lastTimestamp = max(cluster.lastTimestamp+1, keys.MakeTimestamp(time.Now()))
	return cluster.lastTimestamp, nil
}

func (cluster *fakeCluster) CreateKeyspace(ctx context.Context, lease metakv.LeaseID, _ [][]byte, _ bool) (uint32, error) {
	keyspaceID := cluster.lastKeyspaceID.Add(1)
	_, err := cluster.store.Commit(ctx, nil, metakv.PutWithLease(metakv.MakeKeyspaceKey(keyspaceID), nil, lease))
	return keyspaceID, err
}

func (*fakeCluster) RequireFeature(context.Context, clusterversion.Feature) error { return nil }

func (*fakeCluster) PersistPosition(context.Context, *pb.PersistPositionRequest) error { return nil }

// faultyStore counts requests, can delay commits or lose their responses, and can have no watch.
type faultyStore struct {
	metakv.Store
	requestCount      atomic.Int64
	lostResponseCount atomic.Int64
	commitDelay       atomic.Int64
	isWatchStalled    bool
}

func (store *faultyStore) Get(ctx context.Context, key string) (metakv.Entry, error) {
	store.requestCount.Add(1)
	return store.Store.Get(ctx, key)
}

func (store *faultyStore) Commit(ctx context.Context, conditions []metakv.Condition, operations ...metakv.Operation) (metakv.CommitResult, error) {
	store.requestCount.Add(1)
	time.Sleep(time.Duration(store.commitDelay.Load()))
	result, err := store.Store.Commit(ctx, conditions, operations...)
	if store.lostResponseCount.Add(-1) >= 0 {
		return metakv.CommitResult{}, errInjected
	}
	return result, err
}

func (store *faultyStore) Watch(ctx context.Context, prefix string, afterRevision int64, onChange func([]metakv.Entry) bool) error {
	if store.isWatchStalled {
		<-ctx.Done()
		return ctx.Err()
	}
	return store.Store.Watch(ctx, prefix, afterRevision, onChange)
}

type fixture struct {
	*Catalog
	t       *testing.T
	ctx     context.Context
	faulty  *faultyStore
	cluster *fakeCluster
	orders  Table
}

// runWithFixture runs test on a virtual clock, with the table shop.orders.
func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		store := &faultyStore{Store: metakvtest.NewMemory(concurrency.System)}
		cluster := &fakeCluster{store: store.Store}
		fixture := &fixture{Catalog: New(concurrency.System, store, cluster), t: t, ctx: t.Context(), faulty: store, cluster: cluster}
		require.NoError(t, fixture.CreateDatabase(fixture.ctx, &pb.Database{Name: "shop"}))
		var err error
		fixture.orders, err = fixture.CreateTable(fixture.ctx, &pb.Table{Database: "SHOP", Name: "orders", Indexes: []*pb.Index{{Name: "declared"}}})
		require.NoError(t, err)
		t.Cleanup(func() { time.Sleep(time.Minute) })
		test(t, fixture)
	})
}

func (fixture *fixture) startGateway(isWatchStalled bool) (*LeaseManager, *faultyStore) {
	store := &faultyStore{Store: fixture.faulty.Store, isWatchStalled: isWatchStalled}
	manager := NewLeaseManager(New(concurrency.System, store, fixture.cluster), 0)
	go manager.Run(fixture.ctx)
	synctest.Wait()
	return manager, store
}

func (fixture *fixture) getTimestamp() uint64 {
	timestamp, _ := fixture.cluster.GetTimestamp(fixture.ctx)
	return timestamp
}

func (fixture *fixture) acquireLease(manager *LeaseManager, name string) *Lease {
	lease, err := acquireForStatement(fixture.ctx, manager, "shop", name, fixture.getTimestamp())
	require.NoError(fixture.t, err)
	return lease
}

// acquireForStatement returns the lease of an autocommit query.
func acquireForStatement(ctx context.Context, manager *LeaseManager, database, table string, readTimestamp uint64) (*Lease, error) {
	var reference Reference
	err := manager.UpdateReference(ctx, &reference, Access{Database: database, Table: table, ReadTimestamp: readTimestamp, IsRetryable: true})
	return reference.Lease, err
}

func (fixture *fixture) publishNext(current Table) Table {
	next, err := fixture.PublishTable(fixture.ctx, current, current.Table, nil)
	require.NoError(fixture.t, err)
	return next
}

func (fixture *fixture) countKeys(prefix string) int {
	entries, _, err := fixture.store.List(fixture.ctx, prefix)
	require.NoError(fixture.t, err)
	return len(entries)
}

func TestNamesAreUniqueAndCaseInsensitive(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		require.ErrorIs(t, fixture.CreateDatabase(fixture.ctx, &pb.Database{Name: "Shop"}), ErrDatabaseExists)
		_, err := fixture.CreateTable(fixture.ctx, &pb.Table{Database: "shop", Name: "ORDERS"})
		require.ErrorIs(t, err, ErrTableExists)
		_, err = fixture.CreateTable(fixture.ctx, &pb.Table{Database: "shop/orders", Name: "x"})
		require.ErrorIs(t, err, ErrDatabaseNotFound)
		require.Equal(t, "shop.orders", fixture.orders.GetQualifiedName())
		require.Equal(t, 2, fixture.countKeys(metakv.KeyspacePrefix), "only the keyspaces of the table remain")
	})
}

func TestOversizedDefinitionIsRefusedAtOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		ctx, cancel := context.WithTimeout(fixture.ctx, time.Minute)
		defer cancel()
		_, err := fixture.CreateTable(ctx, &pb.Table{Database: "shop", Name: "large", Comment: strings.Repeat("x", metakv.MaxTransactionBytes)})
		require.ErrorIs(t, err, metakv.ErrInvalidTransaction)
		require.NoError(t, ctx.Err())
	})
}

func TestTransactionsMakeNoEtcdRequests(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		manager, store := fixture.startGateway(false)
		fixture.acquireLease(manager, "orders").Release()
		synctest.Wait()
		initialCount := store.requestCount.Load()
		for range 100 {
			_, err := manager.GetDatabase(fixture.ctx, "shop")
			require.NoError(t, err)
			fixture.acquireLease(manager, "Orders").Release()
		}
		require.Equal(t, initialCount, store.requestCount.Load())
	})
}

func TestPublishWaitsForTheLastTransactionOfTheOlderVersion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		manager, _ := fixture.startGateway(false)
		startTime := time.Now()
		oldLease := fixture.acquireLease(manager, "orders")
		second := fixture.publishNext(fixture.orders)
		var third atomic.Pointer[Table]
		go func() { third.Store(new(fixture.publishNext(second))) }()
		synctest.Wait()
		require.Nil(t, third.Load(), "version 3 was published while version 1 was in use")
		require.NoError(t, oldLease.CheckTimestamp(fixture.getTimestamp()))
		require.EqualValues(t, 2, fixture.acquireLease(manager, "orders").Table.Version)
		oldLease.Release()
		synctest.Wait()
		require.NotNil(t, third.Load())
		require.Equal(t, startTime, time.Now(), "the transition waited for a timer")
	})
}

func TestTransitionDoesNotStallTransactions(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		manager, store := fixture.startGateway(false)
		fixture.acquireLease(manager, "orders").Release()
		store.commitDelay.Store(int64(10 * time.Millisecond))
		second := fixture.publishNext(fixture.orders)
		for _, expectedVersion := range []uint64{fixture.orders.Version, second.Version} {
			synctest.Wait()
			startTime := time.Now()
			lease := fixture.acquireLease(manager, "orders")
			require.Equal(t, startTime, time.Now(), "the transaction waited for etcd")
			require.Equal(t, expectedVersion, lease.Table.Version)
			lease.Release()
			require.NoError(t, fixture.WaitForOlderLeases(fixture.ctx, second.TableId, second.Version))
		}
	})
}

func TestStalledTransactionCannotCommitAfterTheWait(t *testing.T) {
	for name, isWatchStalled := range map[string]bool{"open transaction": false, "stalled watch": true} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, fixture *fixture) {
				manager, _ := fixture.startGateway(isWatchStalled)
				lease := fixture.acquireLease(manager, "orders")
				time.Sleep(5 * DefaultLeaseTTL)
				require.NoError(t, lease.CheckTimestamp(fixture.getTimestamp()), "a current version is renewed")
				second := fixture.publishNext(fixture.orders)
				require.NoError(t, fixture.WaitForOlderLeases(fixture.ctx, second.TableId, second.Version))
				require.ErrorIs(t, lease.CheckTimestamp(fixture.getTimestamp()), ErrSchemaChanged)
				require.Equal(t, second.Version, fixture.acquireLease(manager, "orders").Table.Version)
			})
		})
	}
}

func TestVersionIsNotUsedBeforeItsActivation(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		manager, _ := fixture.startGateway(false)
		startTimestamp := fixture.getTimestamp()
		fixture.publishNext(fixture.orders)
		_, err := acquireForStatement(fixture.ctx, manager, "shop", "orders", startTimestamp)
		require.ErrorIs(t, err, ErrSchemaChanged)
	})
}

func TestPublishAdoptsAndDropsKeyspaces(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		lease, err := fixture.store.GrantLease(fixture.ctx, time.Minute)
		require.NoError(t, err)
		keyspaceID, err := fixture.cluster.CreateKeyspace(fixture.ctx, lease, nil, false)
		require.NoError(t, err)
		next := fixture.orders.CloneVT()
		next.Indexes = []*pb.Index{{Name: "added", KeyspaceId: keyspaceID}}
		_, err = fixture.PublishTable(fixture.ctx, fixture.orders, next, []metakv.Condition{metakv.RequireCreatedAt("owner", 1)})
		require.ErrorIs(t, err, ErrConflict)
		fixture.faulty.lostResponseCount.Store(1)
		_, err = fixture.PublishTable(fixture.ctx, fixture.orders, next, nil)
		require.NoError(t, err, "a lost response hid a publication")
		require.NoError(t, fixture.store.RevokeLease(fixture.ctx, lease))
		require.Equal(t, 1, fixture.countKeys(metakv.MakeKeyspaceKey(keyspaceID)))
		require.Equal(t, 0, fixture.countKeys(metakv.MakeKeyspaceKey(fixture.orders.Indexes[0].KeyspaceId)))
		_, err = fixture.PublishTable(fixture.ctx, fixture.orders, next, nil)
		require.ErrorIs(t, err, ErrConflict)
	})
}

func TestReusedNameNeverResolvesToTheOldTable(t *testing.T) {
	for name, freeName := range map[string]func(context.Context, *fixture) error{
		"drop": func(ctx context.Context, fixture *fixture) error { return fixture.DropTable(ctx, "shop", "orders") },
		"rename": func(ctx context.Context, fixture *fixture) error {
			_, err := fixture.RenameTable(ctx, fixture.orders, "shop", "archive")
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, fixture *fixture) {
				manager, _ := fixture.startGateway(true)
				fixture.acquireLease(manager, "orders").Release()
				ctx, cancel := context.WithTimeout(fixture.ctx, time.Second)
				defer cancel()
				require.ErrorIs(t, freeName(ctx, fixture), context.DeadlineExceeded)
				created, err := fixture.CreateTable(fixture.ctx, &pb.Table{Database: "shop", Name: "orders"})
				require.NoError(t, err)
				require.Equal(t, created.TableId, fixture.acquireLease(manager, "orders").Table.TableId)
			})
		})
	}
}

func TestGatewayFinishesAnInterruptedDrop(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		offline, err := fixture.publishOffline(fixture.ctx, fixture.orders, nil, metakv.Put(makeIDKey(droppingPrefix, fixture.orders.TableId), nil))
		require.NoError(t, err)
		_, err = fixture.PublishTable(fixture.ctx, offline, offline.Table, nil)
		require.ErrorIs(t, err, ErrTableNotFound)
		fixture.startGateway(false)
		time.Sleep(2 * recoveryInterval)
		require.Zero(t, fixture.countKeys(tablePrefix)+fixture.countKeys(namePrefix)+fixture.countKeys(offlinePrefix))
		require.Equal(t, 2, fixture.countKeys(metakv.KeyspacePrefix), "the rows and the index remain until their locks are resolved")
		require.Equal(t, 2, fixture.countKeys(gc.RetiredKeyspacePrefix))
	})
}

func TestAbandonedReplacementIsUndone(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		manager, _ := fixture.startGateway(false)
		_, err := fixture.withEmptyKeyspaces(fixture.ctx, fixture.orders.Table, func(next *pb.Table, lease metakv.LeaseID) (Table, error) {
			return fixture.ReplaceKeyspaces(fixture.ctx, fixture.orders, Replacement{Next: next, Lease: lease, Check: func(ctx context.Context) error {
				require.NoError(t, fixture.store.RevokeLease(ctx, lease))
				_, err := acquireForStatement(ctx, manager, "shop", "orders", fixture.getTimestamp())
				require.ErrorIs(t, err, ErrSchemaChanged)
				return nil
			}})
		})
		require.ErrorIs(t, err, ErrConflict)
		lease := fixture.acquireLease(manager, "orders")
		require.Equal(t, fixture.orders.KeyspaceId, lease.Table.KeyspaceId)
		lease.Release()
		truncated, err := fixture.TruncateTable(fixture.ctx, fixture.orders)
		require.NoError(t, err)
		require.NotEqual(t, fixture.orders.KeyspaceId, truncated.KeyspaceId)
		require.Equal(t, truncated.KeyspaceId, fixture.acquireLease(manager, "orders").Table.KeyspaceId)
	})
}

func TestDropDatabaseRemovesItsTables(t *testing.T) {
	runWithFixture(t, func(t *testing.T, fixture *fixture) {
		require.NoError(t, fixture.DropDatabase(fixture.ctx, "shop"))
		require.Zero(t, fixture.countKeys(catalogPrefix)+fixture.countKeys(namePrefix))
		require.ErrorIs(t, fixture.DropDatabase(fixture.ctx, "shop"), ErrDatabaseNotFound)
	})
}
