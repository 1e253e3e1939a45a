package member

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/grpc"

	"rangefill/internal/cluster/metakv"
)

// changeTable applies changeEntry to each entry of a table in the database of a stopped member. A nil key deletes the entry.
func changeTable(t *testing.T, member *Member, table backend.Bucket, changeEntry func(key, value []byte) ([]byte, []byte)) {
	database, err := bbolt.Open(member.getDatabasePath(), 0o600, nil)
	require.NoError(t, err)
	defer database.Close()
	require.NoError(t, database.Update(func(transaction *bbolt.Tx) error {
		bucket, entries := transaction.Bucket(table.Name()), map[string][]byte{}
		require.NoError(t, bucket.ForEach(func(key, value []byte) error {
			entries[string(key)] = bytes.Clone(value)
			return nil
		}))
		require.NotEmpty(t, entries)
		for key, value := range entries {
			require.NoError(t, bucket.Delete([]byte(key)))
			if newKey, newValue := changeEntry([]byte(key), value); newKey != nil {
				require.NoError(t, bucket.Put(newKey, newValue))
			}
		}
		return nil
	}))
}

func TestMemberWithDamagedTableOfEtcdRejoinsBeforeItServes(t *testing.T) {
	t.Parallel()
	members, pool := startStoppableCluster(t, 1<<30)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	lease, err := leaseCluster{pool: pool}.connectStore(members[0].Member).GrantLease(ctx, time.Hour)
	require.NoError(t, err)
	flipBit := func(data []byte, offset int, mask byte) []byte {
		data[offset] ^= mask
		return data
	}
	for _, damage := range []struct {
		name        string
		table       backend.Bucket
		changeEntry func(key, value []byte) ([]byte, []byte)
	}{
		{"hidden members", schema.Members, func(key, value []byte) ([]byte, []byte) {
			if !bytes.Contains(value, []byte(members[2].config.AdvertiseAddress)) {
				return nil, nil
			}
			return key, value
		}},
		{"key of a lease", schema.Lease, func(key, value []byte) ([]byte, []byte) { return flipBit(key, 0, 1), value }},
		{"id of a lease", schema.Lease, func(key, value []byte) ([]byte, []byte) { return key, flipBit(value, 1, 1) }},
		{"tag of a lease's TTL", schema.Lease, func(key, value []byte) ([]byte, []byte) { return key, flipBit(value, len(value)-6, 0x40) }},
	} {
		store := leaseCluster{pool: pool}.connectStore(members[2].Member)
		_, err = store.Commit(ctx, nil, metakv.PutWithLease("leased", nil, lease))
		require.NoError(t, err, damage.name)
		members[2].stopMember()
		changeTable(t, members[2].Member, damage.table, damage.changeEntry)

		damaged, err := New(members[2].config)
		require.NoError(t, err)
		runContext, stopRun := context.WithCancel(ctx)
		err = damaged.Run(runContext, nil, func(grpc.ServiceRegistrar) {}, stopRun)
		stopRun()
		require.ErrorIs(t, err, errDamaged, "%s: is_verified=%t is_leader=%t", damage.name, damaged.isVerified.Load(), damaged.IsLeader())
		require.Nil(t, damaged.running.Load(), damage.name)

		members[2] = startStoppableMember(t, members[2].config)
		<-members[2].ready
	}
}
