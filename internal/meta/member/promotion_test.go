package member

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

// A voter whose disk says learner would let a third, unproved member start and join the first election.
func TestLearnerIsPromotedOnlyAfterItsDiskAndItsPeersHaveRecordedThat(t *testing.T) {
	t.Parallel()
	members, _ := startStoppableCluster(t, 1<<30)
	members[2].stopMember()
	config := members[2].config
	require.NoError(t, os.RemoveAll(config.Directory))
	learner := startStoppableMember(t, config)
	require.Eventually(t, func() bool { return learner.running.Load() != nil }, time.Minute, time.Millisecond)
	isPromoted := func() bool {
		return slices.ContainsFunc(members[0].running.Load().server.Cluster().Members(), func(peer *membership.Member) bool {
			return peer.ID == learner.running.Load().server.MemberID() && !peer.IsLearner
		})
	}

	// The lock stands for a slow write of the identity file.
	learner.identity.updateMutex.Lock()
	copied := learner.identity.getIdentity()
	for deadline := time.Now().Add(2 * time.Second); time.Now().Before(deadline) && !isPromoted(); {
		time.Sleep(10 * time.Millisecond)
	}
	wasPromoted := isPromoted()
	learner.identity.updateMutex.Unlock()
	require.False(t, wasPromoted && copied.IsLearner, "a voter's disk says that it is a learner")

	require.Eventually(t, isPromoted, time.Minute, time.Millisecond)
	if copied.IsLearner {
		peers := []peerStatus{members[0].makeStatus(t.Context(), false), members[1].makeStatus(t.Context(), false)}
		require.Contains(t, findReasonToRejoin(localState{identity: copied, address: copied.Address}, peers), "the disk is old")
	}
}
