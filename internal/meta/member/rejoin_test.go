package member

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLearnerIsNoPartOfFirstMajority(t *testing.T) {
	rebooted := localState{identity: identity{IsInitialized: true, Sequence: 1}}
	voter := peerStatus{IsAdmitted: true, Start: &startState{}, Identity: identity{IsInitialized: true}}
	learner := voter
	learner.Identity.IsLearner = true
	actual, reason := decideAdmission(rebooted, []peerStatus{voter, learner}, 2)
	require.Equal(t, actionRestart, actual, reason)
	actual, _ = decideAdmission(rebooted, []peerStatus{voter, voter, learner}, 3)
	require.Equal(t, actionWait, actual, "two of three voters have started")
}

func TestDiskIsKeptUntilStoresConfirmSurvivor(t *testing.T) {
	intact := localState{identity: identity{IsInitialized: true, Sequence: 1}}
	peers := []peerStatus{{IsConfirmedLeader: true, IsHistoryUnconfirmed: true, Identity: identity{IsInitialized: true, RecoveryCount: 1}}}
	actual, _ := decideAdmission(intact, peers, 2)
	require.Equal(t, actionWait, actual)
	actual, _ = decideAdmission(localState{}, peers, 2)
	require.Equal(t, actionRejoin, actual, "empty disk")
	peers[0].IsHistoryUnconfirmed = false
	actual, _ = decideAdmission(intact, peers, 2)
	require.Equal(t, actionRejoin, actual)
}
