package member

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDecideAdmission(t *testing.T) {
	const address = "self:1"
	makeLocal := func(sequence uint64, isInitialized, isCopy bool) localState {
		return localState{address: address, startState: startState{IsProvedCurrent: !isCopy, LogEnd: logPosition{Index: 100}}, lastLogIndex: 100, identity: identity{
			Address: address, Sequence: sequence, IsInitialized: isInitialized, PeerSequences: map[string]uint64{"peer:1": 1},
		}}
	}
	makePeer := func(recordedSequence uint64, isInitialized bool) peerStatus {
		return peerStatus{Address: "peer:1", Identity: identity{IsInitialized: isInitialized, PeerSequences: map[string]uint64{address: recordedSequence}}}
	}
	makeLeader := func(recordedSequence, matchIndex uint64) peerStatus {
		peer := makePeer(recordedSequence, true)
		peer.IsConfirmedLeader, peer.MatchIndexes = true, map[string]uint64{address: matchIndex}
		return peer
	}
	empty, founding, original, copied := makeLocal(0, false, false), makeLocal(1, false, false), makeLocal(5, true, false), makeLocal(5, true, true)
	moved := original
	moved.identity.Address = "previous:1"
	follower, copiedFollower := makePeer(5, true), makePeer(5, true)
	follower.Start, copiedFollower.Start = &startState{IsProvedCurrent: true}, &startState{}
	replacingLeader := makeLeader(5, 0)
	replacingLeader.MemberIDs = map[string]uint64{address: 77}
	survivor, recovered, foreignLeader, recoveredLeader := original, original, makeLeader(9, 0), makeLeader(5, 0)
	survivor.identity.IsSoleSurvivor, foreignLeader.Identity.FoundationID = true, 7
	recovered.identity.RecoveryCount, recoveredLeader.Identity.RecoveryCount = 1, 1
	for name, test := range map[string]struct {
		local    localState
		peers    []peerStatus
		expected action
	}{
		"new cluster with a missing node":    {empty, []peerStatus{makePeer(0, false)}, actionWait},
		"new cluster":                        {empty, []peerStatus{makePeer(0, false), makePeer(0, false)}, actionAnnounce},
		"founder not yet recorded":           {founding, []peerStatus{makePeer(1, false), makePeer(0, false)}, actionWait},
		"founder that starts last":           {founding, []peerStatus{makePeer(1, true), makeLeader(1, 0)}, actionBootstrap},
		"founder that lost its disk":         {empty, []peerStatus{makePeer(1, false), makePeer(1, false)}, actionWait},
		"empty disk without a leader":        {empty, []peerStatus{follower}, actionWait},
		"empty disk":                         {empty, []peerStatus{makeLeader(0, 0)}, actionRejoin},
		"restart alone":                      {original, nil, actionWait},
		"restart with a majority":            {original, []peerStatus{follower}, actionRestart},
		"restart with log lag":               {original, []peerStatus{makeLeader(4, 100)}, actionRestart},
		"new address":                        {moved, []peerStatus{makeLeader(0, 0)}, actionRejoin},
		"old sequence without a leader":      {original, []peerStatus{makePeer(6, true)}, actionWait},
		"old sequence":                       {original, []peerStatus{makePeer(6, true), makeLeader(5, 0)}, actionRejoin},
		"acknowledged entries are missing":   {original, []peerStatus{makeLeader(5, 101)}, actionRejoin},
		"interrupted rejoin":                 {original, []peerStatus{replacingLeader}, actionRejoin},
		"copy with a majority":               {copied, []peerStatus{follower}, actionWait},
		"copy before the others have voted":  {copied, []peerStatus{follower, follower}, actionWait},
		"sole survivor":                      {survivor, nil, actionRecover},
		"left out of a recovery":             {original, []peerStatus{follower, recoveredLeader}, actionRejoin},
		"leader from before a recovery":      {recovered, []peerStatus{makeLeader(9, 0)}, actionWait},
		"cluster founded again":              {original, []peerStatus{foreignLeader}, actionWait},
		"current copy":                       {copied, []peerStatus{makeLeader(5, 100)}, actionRestart},
		"whole cluster restored from copies": {copied, []peerStatus{copiedFollower, copiedFollower}, actionRestart},
	} {
		actual, reason := decideAdmission(test.local, test.peers, 2)
		require.Equal(t, test.expected, actual, "%s: %s", name, reason)
	}
}

func TestIdentityFileRecognizesACopy(t *testing.T) {
	directory, copyDirectory := t.TempDir(), t.TempDir()
	file, err := openIdentityFile(directory)
	require.NoError(t, err)
	require.NoError(t, file.markAsOriginal())
	for range 20 {
		require.NoError(t, file.updateIdentity(func(next *identity) { next.Sequence++ }))
	}
	time.Sleep(20 * time.Millisecond) // Change times have the resolution of a kernel tick.
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
	for path, expected := range map[string]bool{directory: false, copyDirectory: true} {
		reopened, err := openIdentityFile(path)
		require.NoError(t, err)
		require.EqualValues(t, 20, reopened.getIdentity().Sequence)
		require.Equal(t, expected, reopened.isCopy())
	}
}

func TestCurrentMemberWaitsBesideRestoredMajority(t *testing.T) {
	makePeers := func(sequence uint64, runs ...run) []peerStatus {
		return []peerStatus{{Address: "peer", IsAdmitted: true, IsConfirmedLeader: true, Identity: identity{IsInitialized: true, Sequence: sequence, Runs: runs}}}
	}
	local := localState{identity: identity{IsInitialized: true, Sequence: 1, PeerSequences: map[string]uint64{}, PeerRunIDs: map[string]uint64{}}}
	first, second := run{ID: 1, FirstSequence: 2}, run{ID: 2, FirstSequence: 50}
	recordPeerSequences(&local.identity, makePeers(100, first, second))
	recovered := makePeers(500, first, run{ID: 3, FirstSequence: 20})
	recovered[0].Identity.RecoveryCount = 1
	waiting := makePeers(10, first)
	waiting[0].IsAdmitted = false
	for name, test := range map[string]struct {
		peers    []peerStatus
		expected action
	}{
		"same run":                   {makePeers(500, first, second), actionRestart},
		"restart":                    {makePeers(500, first, second, run{ID: 3, FirstSequence: 101}), actionRestart},
		"new disk":                   {makePeers(1200, run{ID: 3, FirstSequence: 1100}), actionRestart},
		"snapshot of the same run":   {makePeers(500, first, second, run{ID: 3, FirstSequence: 100}), actionWait},
		"snapshot of an earlier run": {makePeers(30, first, run{ID: 3, FirstSequence: 20}), actionWait},
		"copy that has not started":  {waiting, actionRestart},
		"accepted loss":              {recovered, actionRejoin},
	} {
		next, reason := decideAdmission(local, test.peers, 2)
		require.Equal(t, test.expected, next, "%s: reason=%q", name, reason)
	}
}

func TestOnlyRunningMemberOfSameClusterCountsAsUnrecorded(t *testing.T) {
	local := identity{Address: "a", IsInitialized: true, VoterAddresses: []string{"a", "b"}, FoundationID: 1, RecoveryCount: 1}
	for name, change := range map[string]func(*peerStatus){
		"alias of a recorded voter": func(peer *peerStatus) { peer.Address = "b" },
		"not admitted":              func(peer *peerStatus) { peer.IsAdmitted = false },
		"other cluster":             func(peer *peerStatus) { peer.Identity.FoundationID = 2 },
		"before the recovery":       func(peer *peerStatus) { peer.Identity.RecoveryCount = 0 },
		"without this member":       func(peer *peerStatus) { peer.Identity.VoterAddresses = []string{"b", "c"} },
	} {
		peer := peerStatus{Address: "c", IsAdmitted: true, Identity: local}
		require.True(t, local.isUnrecordedMember(peer))
		change(&peer)
		require.False(t, local.isUnrecordedMember(peer), name)
	}
}
