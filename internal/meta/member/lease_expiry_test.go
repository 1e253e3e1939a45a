package member

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc"
)

type leaseCluster struct {
	members []*Member
	pool    *rpc.Pool
}

func createCredentials(t *testing.T) *rpc.Credentials {
	directory := t.TempDir()
	require.NoError(t, rpc.CreateCertificates(directory))
	credentials, err := rpc.LoadCredentials(directory)
	require.NoError(t, err)
	return credentials
}

func startLeaseCluster(t *testing.T) (cluster leaseCluster) {
	credentials := createCredentials(t)
	// The port stays reserved on 127.0.0.1, so no other test gets it.
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	var addresses []string
	for index := range 3 {
		addresses = append(addresses, fmt.Sprintf("127.0.0.%d:%d", index+2, listener.Addr().(*net.TCPAddr).Port))
	}
	var ready sync.WaitGroup
	for index, address := range addresses {
		member, err := New(Config{
			Name: fmt.Sprint("meta-", index), Directory: t.TempDir(), ListenAddress: address, AdvertiseAddress: address, JoinAddresses: addresses,
			Credentials: credentials, Logger: slog.Default(), DatabaseMaxBytes: 1 << 30, ReportProblem: func(string) {},
		})
		require.NoError(t, err)
		member.peerClient.Transport = &filteredTransport{RoundTripper: member.peerClient.Transport}
		cluster.members = append(cluster.members, member)
		ready.Add(1)
		markReady := sync.OnceFunc(ready.Done)
		var server sync.WaitGroup
		server.Go(func() {
			defer markReady()
			if err := member.Run(t.Context(), nil, func(grpc.ServiceRegistrar) {}, markReady); err != nil {
				assert.ErrorIs(t, err, ErrStopped)
			}
		})
		t.Cleanup(server.Wait)
	}
	ready.Wait()
	cluster.pool = rpc.NewPool(credentials)
	t.Cleanup(cluster.pool.Close)
	return cluster
}

func (cluster leaseCluster) waitForLeader(t *testing.T) *Member {
	var index int
	require.Eventually(t, func() bool {
		index = slices.IndexFunc(cluster.members, (*Member).IsLeader)
		return index >= 0
	}, time.Minute, 10*time.Millisecond)
	return cluster.members[index]
}

func (cluster leaseCluster) connectStore(member *Member) metakv.Store {
	return metakv.NewEtcd(rpc.NewFailover(cluster.pool, []string{member.config.AdvertiseAddress}))
}

func TestLeasesDoNotDependOnTheMemoryOfALeader(t *testing.T) {
	t.Parallel()
	cluster := startLeaseCluster(t)
	leader := cluster.waitForLeader(t)
	store := cluster.connectStore(leader)
	lease, err := store.GrantLease(t.Context(), time.Minute)
	require.NoError(t, err)

	// A leader that resumes after a pause revokes every lease whose TTL in etcd is shorter than the pause.
	response, err := leader.running.Load().server.LeaseTimeToLive(t.Context(), &etcdserverpb.LeaseTimeToLiveRequest{ID: int64(lease)})
	require.NoError(t, err)
	assert.Greater(t, time.Duration(response.GrantedTTL)*time.Second, 365*24*time.Hour)

	for _, member := range cluster.members {
		if member != leader {
			member.running.Load().server.HardStop()
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.Error(t, store.RenewLease(ctx, lease), "a leader without a quorum renewed the lease")
}

func TestLeaseExpiresAcrossElections(t *testing.T) {
	t.Parallel()
	const ttl = 4 * time.Second
	cluster := startLeaseCluster(t)
	store := cluster.connectStore(cluster.members[0])
	lease, err := store.GrantLease(t.Context(), ttl)
	require.NoError(t, err)
	_, err = store.Commit(t.Context(), nil, metakv.PutWithLease("lock", nil, lease))
	require.NoError(t, err)
	for range 10 {
		leader := cluster.waitForLeader(t)
		leader.transferLeadership(leader.running.Load().server)
		time.Sleep(ttl)
		entry, err := store.Get(t.Context(), "lock")
		require.NoError(t, err)
		if !entry.Exists() {
			return
		}
	}
	t.Fatal("each election restarted the TTL")
}
