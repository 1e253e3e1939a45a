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

// recoverFromIdentity returns the result of `recover-meta` on a disk with stopped.
func recoverFromIdentity(t *testing.T, stopped identity) identity {
	file := &identityFile{directory: t.TempDir()}
	require.NoError(t, file.updateIdentity(func(next *identity) { *next = stopped }))
	require.NoError(t, MarkAsSoleSurvivor(file.directory))
	file, err := openIdentityFile(file.directory)
	require.NoError(t, err)
	return file.getIdentity()
}

func TestRecoveryFollowsKnownAdmissionDespiteClockSkew(t *testing.T) {
	peer := identity{IsInitialized: true, AdmissionTime: uint64(time.Now().Add(time.Hour).UnixMilli())}
	member := &Member{identity: &identityFile{directory: t.TempDir(), current: identity{IsInitialized: true}}}
	member.recordPeers([]peerStatus{{Identity: peer}})
	survivor := recoverFromIdentity(t, member.identity.getIdentity())
	require.False(t, peer.hasResumedAfter(survivor))
	peer.AdmissionTime++
	require.True(t, peer.hasResumedAfter(survivor))
}

func TestAdmittedProcessFollowsRecoveryDespiteClockSkew(t *testing.T) {
	for name, testCase := range map[string]struct{ isAdmitted, isKnownToSurvivor, isResumptionExpected bool }{
		"admission after the survivor's stop":  {true, false, true},
		"admission before the survivor's stop": {true, true, false},
		"admission of an earlier process":      {false, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			member := &Member{
				config:   Config{Name: "local", AdvertiseAddress: "local:1", IsHistoryAdmitted: func() bool { return testCase.isAdmitted }},
				identity: &identityFile{directory: t.TempDir(), current: identity{IsInitialized: true, AdmissionTime: 2}},
			}
			require.NoError(t, member.recordAdmission())
			survivor := peerStatus{Name: "survivor", Address: "survivor:1", Identity: identity{
				IsInitialized: true, AdmissionTime: 1, PreviousRecoveryCount: new(uint64), RecoveryCount: uint64(time.Now().Add(time.Hour).UnixMilli()),
			}}
			if testCase.isKnownToSurvivor {
				survivor.Identity.AdmissionTime = member.identity.getIdentity().AdmissionTime
			}
			member.peerClient = &http.Client{Transport: statusTransport(func() peerStatus { return survivor })}
			peers, _ := member.probePeers(t.Context(), []string{survivor.Address}, "")
			require.Equal(t, testCase.isResumptionExpected, member.identity.getIdentity().hasResumedAfter(survivor.Identity))
			require.Equal(t, testCase.isResumptionExpected, member.identity.getIdentity().checkRecoveries(peers) == nil)
		})
	}
}
