package txn_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

type fixedLockOwners struct{ localTag, suspectedTag uint64 }

func (owners fixedLockOwners) GetLocalTag() uint64              { return owners.localTag }
func (owners fixedLockOwners) IsOwnerSuspected(tag uint64) bool { return tag == owners.suspectedTag }

func testSuspectedOwner(t *testing.T, fixture *fixture) {
	const ownerTag = 7
	fixture.kv.SetLockOwners(fixedLockOwners{localTag: ownerTag})
	startTimestamp, err := fixture.kv.GetTimestamp(fixture.ctx)
	require.NoError(t, err)
	key := fixture.makeKey("a")
	lock := &pb.Lock{Key: key, PrimaryKey: key, StartTimestamp: startTimestamp, ExpiryTimestamp: fixture.kv.TagExpiry(keys.AddDuration(startTimestamp, time.Hour))}
	_, err = fixture.kv.SendForKey(fixture.ctx, key, &pb.KVRequest{Request: &pb.KVRequest_Prewrite{Prewrite: &pb.PrewriteRequest{
		StartTimestamp: startTimestamp, PrimaryKey: key, ExpiryTimestamp: lock.ExpiryTimestamp, Mutations: []*pb.Mutation{{Key: key, Value: encodeValue(7)}},
	}}})
	require.NoError(t, err)
	isLockResolved := func(suspectedTag uint64, version clusterversion.Version) bool {
		reader := kvclient.Connect(fixture.meta)
		reader.Gate = clusterversion.NewGate(version)
		reader.SetLockOwners(fixedLockOwners{suspectedTag: suspectedTag})
		pendingLocks, err := reader.ResolveLocks(fixture.ctx, []*pb.Lock{lock})
		require.NoError(t, err)
		return len(pendingLocks) == 0
	}
	require.False(t, isLockResolved(ownerTag+1, clusterversion.Current))
	require.False(t, isLockResolved(ownerTag, clusterversion.EarlyLockExpiry.MinVersion-1))
	require.True(t, isLockResolved(ownerTag, clusterversion.Current))
	require.Zero(t, fixture.readValue("a"))
}
