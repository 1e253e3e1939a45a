package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnloadedFollowersReplicateAndElect(t *testing.T) {
	cluster := startNewRange(t)
	var leader *testStore
	for range 2 {
		require.True(t, cluster.tryWrite())
		cluster.runTicks(2 * followerIdleTicks)
		for _, store := range cluster.stores {
			require.Equal(t, store.getReplica().IsLeader(), store.getReplica().node != nil, "store_id=%d", store.storeID)
			require.Equal(t, cluster.stores[0].appliedData, store.appliedData)
			if store.getReplica().IsLeader() {
				leader = store
			}
		}
	}
	leader.core, leader.events = nil, nil
	require.True(t, cluster.tryWrite())
}
