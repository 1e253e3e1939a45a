package member

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResumedPeerDoesNotReachEtcdOfSurvivor(t *testing.T) {
	member, _ := startSingleMember(t)
	require.NoError(t, member.identity.updateIdentity(func(next *identity) { next.PreviousRecoveryCount, next.RecoveryCount = new(uint64), 100 }))
	peer := peerStatus{Name: "peer", Address: "peer:1", Identity: identity{IsInitialized: true, FoundationID: member.identity.getIdentity().FoundationID, AdmissionTime: 101}}
	member.peerClient = &http.Client{Transport: statusTransport(func() peerStatus { return peer })}
	request := httptest.NewRequestWithContext(makeConnectionContext(t.Context(), nil), http.MethodPost, "/raft", nil)
	request.Header.Set(peerURLsHeader, "https://"+peer.Address)
	require.ErrorIs(t, member.checkSender(request), errRecoveryAbandoned)
	require.NoError(t, member.abandonRecovery([]peerStatus{peer}))
	require.ErrorIs(t, member.checkSender(request), errRecoveryAbandoned)
	require.ErrorIs(t, member.finalizeRecovery(), errRecoveryAbandoned)
}

func TestMemberStopsWaitingForAbandonedRecovery(t *testing.T) {
	makeMember := func(initial identity) *Member {
		return &Member{identity: &identityFile{directory: t.TempDir(), current: initial}}
	}
	survivor := makeMember(identity{IsInitialized: true, PreviousRecoveryCount: new(uint64), RecoveryCount: 100})
	follower := makeMember(identity{IsInitialized: true})
	require.NoError(t, follower.recordRecoveries([]peerStatus{{Identity: survivor.identity.getIdentity()}}))
	require.True(t, follower.identity.getIdentity().hasObservedLaterRecovery())
	require.NoError(t, survivor.abandonRecovery([]peerStatus{{Identity: identity{IsInitialized: true, AdmissionTime: 101}}}))
	require.NoError(t, follower.recordRecoveries([]peerStatus{{Identity: survivor.identity.getIdentity()}}))
	require.False(t, follower.identity.getIdentity().hasObservedLaterRecovery())
}

func TestAbandonedSurvivorReportsNoRemoval(t *testing.T) {
	member, _ := startSingleMember(t)
	member.config.IsHistoryConfirmed = func() bool { return false }
	require.NoError(t, member.identity.updateIdentity(func(next *identity) { next.PreviousRecoveryCount, next.RecoveryCount = new(uint64), 100 }))
	require.Eventually(t, func() bool { return member.makeStatus(t.Context(), true).IsConfirmedLeader }, time.Minute, 10*time.Millisecond)
	resumed := identity{Address: "peer:1", IsInitialized: true, FoundationID: member.identity.getIdentity().FoundationID, AdmissionTime: 101}
	require.NoError(t, member.abandonRecovery([]peerStatus{{Identity: resumed}}))
	require.False(t, resumed.isRemovedBy(member.makeStatus(t.Context(), true)))
}
