package member

import (
	"cmp"
	"fmt"
	"slices"
)

// action is the next step of a member that has not started etcd yet.
type action int

const (
	actionWait action = iota
	// actionAnnounce raises the sequence of an empty disk to 1: it will be a founding member.
	actionAnnounce
	actionBootstrap
	actionRestart
	actionRejoin
	// actionRecover starts as the only member.
	actionRecover
	// actionExit ends the process of a member that an operator has removed.
	actionExit
)

// localState is what a starting member knows about its own disk.
type localState struct {
	identity identity
	// address is the advertised address of this run.
	address string
	startState
	// lastLogIndex is math.MaxUint64 if the log cannot be read.
	lastLogIndex      uint64
	isRejoinRequested bool
}

// startState is what the other starting members need to know about a member's disk.
type startState struct {
	// LogEnd is zero if the log cannot be read.
	LogEnd logPosition `json:"log_end"`
	// IsProvedCurrent is true if the disk has reached the progress record of this machine.
	IsProvedCurrent bool `json:"is_proved_current"`
	// MustRejoin is true once the member has found a reason to rejoin.
	MustRejoin bool `json:"must_rejoin"`
}

// decideAdmission returns the next step, and the reason for a wait or a rejoin. peers are the other
// members that answered; peerCount is the number of other members.
func decideAdmission(local localState, peers []peerStatus, peerCount int) (action, string) {
	if local.identity.IsInitialized && local.identity.IsSoleSurvivor && !local.identity.hasObservedLaterRecovery() && local.identity.checkRecoveries(peers) == nil {
		return actionRecover, ""
	}
	if local.identity.IsRemoved && !local.isRejoinRequested {
		return actionExit, ""
	}
	if reason := findForeignPeer(local, peers); reason != "" {
		return actionWait, reason
	}
	peers = selectCurrentPeers(local, peers)
	if reason := local.identity.describeDivergence(peers); reason != "" {
		return actionWait, reason
	}
	hasLeader := slices.ContainsFunc(peers, func(peer peerStatus) bool { return peer.IsConfirmedLeader })
	if reason := findReasonToRejoin(local, peers); reason != "" {
		if slices.ContainsFunc(peers, local.identity.isUnconfirmedSurvivor) {
			return actionWait, reason + "; it keeps its data until the stores have accepted the survivor's (see `rangefill cluster status`)"
		}
		if hasLeader {
			return actionRejoin, reason
		}
		return actionWait, reason + "; the other members need a leader before this one can rejoin"
	}
	haveAllAnswered := len(peers) == peerCount
	if !local.identity.IsInitialized {
		if !haveAllAnswered {
			return actionWait, "a new cluster needs all nodes in --join"
		}
		return decideBootstrap(local, peers)
	}
	switch {
	case hasLeader:
		// Without this member the others hold every committed entry, and the leader has no record
		// of an acknowledgement that this disk lacks.
		return actionRestart, ""
	case local.IsProvedCurrent && len(peers)+1 > (peerCount+1)/2:
		return actionRestart, ""
	case local.IsProvedCurrent:
		return actionWait, "a majority of the members must answer"
	case !haveAllAnswered:
		return actionWait, fmt.Sprintf("after a reboot or a restore, every other member must confirm that this disk (term=%d, last_log_index=%d) is current; "+
			"start them, on an empty data directory if one has lost its own, or see `rangefill cluster confirm-disk --help`", local.LogEnd.Term, local.LogEnd.Index)
	case !isNextToStart(local, peers):
		return actionWait, "the members with the most recent logs elect a leader first"
	default:
		return actionRestart, ""
	}
}

// isNextToStart starts the members by the recency of their logs, and only until they include a majority of the voters.
// Its leader then has every committed entry, even if the others run on old snapshots. peers are all other members.
func isNextToStart(local localState, peers []peerStatus) bool {
	startedCount, voterCount := 0, 1
	for _, peer := range peers {
		if !peer.Identity.IsLearner {
			voterCount++
		}
		switch start := peer.Start; {
		case !peer.Identity.IsInitialized:
		case start == nil:
			return false
		case peer.IsAdmitted || start.IsProvedCurrent && !start.MustRejoin:
			if !peer.Identity.IsLearner {
				startedCount++
			}
		case start.MustRejoin:
		case cmp.Or(cmp.Compare(start.LogEnd.Term, local.LogEnd.Term), cmp.Compare(start.LogEnd.Index, local.LogEnd.Index), cmp.Compare(peer.Address, local.address)) > 0:
			return false
		}
	}
	return startedCount <= voterCount/2
}

// isRemovedBy reports whether peer leads this member's cluster, and no longer has a member at its address.
func (identity identity) isRemovedBy(peer peerStatus) bool {
	return identity.IsInitialized && !identity.IsRejoining && !identity.IsSoleSurvivor && len(peer.MemberIDs) > 0 && peer.MemberIDs[identity.Address] == 0 &&
		peer.Identity.FoundationID == identity.FoundationID && peer.Identity.RecoveryCount == identity.RecoveryCount
}

// isUnconfirmedSurvivor reports whether peer leads after a recovery that an operator may have to repeat on this member's disk.
func (identity identity) isUnconfirmedSurvivor(peer peerStatus) bool {
	return identity.IsInitialized && identity.RecoveryCount < peer.Identity.RecoveryCount && peer.IsConfirmedLeader && peer.IsHistoryUnconfirmed
}

// selectCurrentPeers leaves out the members from before a recovery, which know nothing about the current cluster.
func selectCurrentPeers(local localState, peers []peerStatus) []peerStatus {
	recoveryCount := max(local.identity.RecoveryCount, local.identity.ObservedRecoveryCount)
	for _, peer := range peers {
		recoveryCount = max(recoveryCount, peer.Identity.RecoveryCount)
	}
	return slices.DeleteFunc(slices.Clone(peers), func(peer peerStatus) bool {
		return peer.Identity.IsInitialized && peer.Identity.RecoveryCount < recoveryCount
	})
}

// findForeignPeer keeps a member's data from being replaced by, or mixed with, that of a cluster that
// was founded at the same addresses.
func findForeignPeer(local localState, peers []peerStatus) string {
	isForeign := func(peer peerStatus) bool {
		return peer.Identity.IsInitialized && peer.Identity.FoundationID != local.identity.FoundationID
	}
	if index := slices.IndexFunc(peers, isForeign); index >= 0 && local.identity.IsInitialized {
		return peers[index].Name + " has the data of another cluster; stop the meta nodes that are not on this cluster's data directories"
	}
	return ""
}

// hasDivergedFrom reports whether peer has run etcd without a sequence that this member has seen. A
// block-level snapshot passes for an original, so two of them form a majority while this member is down.
func (identity identity) hasDivergedFrom(peer peerStatus) bool {
	if !peer.IsAdmitted && peer.Identity.Sequence < identity.PeerSequences[peer.Address] {
		return false // Its own admission finds that it is old.
	}
	runID, recordedRunID := peer.Identity.findRunID(identity.PeerSequences[peer.Address]), identity.PeerRunIDs[peer.Address]
	return identity.IsInitialized && identity.RecoveryCount == peer.Identity.RecoveryCount && runID != 0 && recordedRunID != 0 && runID != recordedRunID
}

// isUnrecordedMember reports whether peer runs etcd in this member's cluster, or has continued that
// cluster in a recovery, although VoterAddresses lacks it.
func (identity identity) isUnrecordedMember(peer peerStatus) bool {
	if !peer.Identity.IsInitialized || slices.Contains(identity.VoterAddresses, peer.Address) || peer.Identity.FoundationID != identity.FoundationID {
		return false
	}
	return peer.Identity.RecoveryCount > identity.RecoveryCount || peer.Identity.RecoveryCount == identity.RecoveryCount &&
		peer.IsAdmitted && (peer.IsConfirmedLeader || slices.Contains(peer.Identity.VoterAddresses, identity.Address))
}

func findReasonToRejoin(local localState, peers []peerStatus) string {
	const recoveryReason = "the cluster was recovered without this member"
	switch {
	case local.identity.IsRemoved:
		return "the node was removed"
	case local.identity.IsDamaged:
		return "the database is damaged"
	case local.identity.ResumptionTime != 0:
		return abandonedRecoveryReason
	case local.identity.hasObservedLaterRecovery():
		return recoveryReason
	}
	sequence := local.identity.Sequence
	if sequence > 0 && local.identity.Address != local.address {
		return fmt.Sprintf("the advertised address changed from %s to %s", local.identity.Address, local.address)
	}
	for _, peer := range peers {
		switch recordedSequence := peer.Identity.PeerSequences[local.address]; {
		case sequence == 0 && peer.Identity.IsInitialized:
			return "the disk is empty and the cluster exists"
		case local.identity.RecoveryCount < peer.Identity.RecoveryCount:
			return recoveryReason
		case sequence < recordedSequence:
			return fmt.Sprintf("the disk is old: sequence=%d, but %s recorded %d", sequence, peer.Name, recordedSequence)
		case local.identity.IsInitialized && len(peer.MemberIDs) > 0 && peer.MemberIDs[local.address] != local.identity.MemberID:
			return "an earlier attempt to rejoin was interrupted"
		case local.lastLogIndex < peer.MatchIndexes[local.address]:
			return fmt.Sprintf("the disk is old: last_log_index=%d, but it acknowledged %d", local.lastLogIndex, peer.MatchIndexes[local.address])
		}
	}
	return ""
}

// decideBootstrap starts etcd only once the members have recorded each other. A member that loses
// its disk after its first vote is therefore never mistaken for a founding member.
func decideBootstrap(local localState, peers []peerStatus) (action, string) {
	if local.identity.Sequence == 0 {
		return actionAnnounce, ""
	}
	for _, peer := range peers {
		if peer.Identity.PeerSequences[local.address] == 0 || local.identity.PeerSequences[peer.Address] == 0 {
			return actionWait, fmt.Sprintf("%s has not recorded this node; all meta nodes need the same --join list", peer.Name)
		}
		if !peer.Identity.IsInitialized && !slices.Equal(peer.Identity.VoterAddresses, local.identity.VoterAddresses) {
			return actionWait, fmt.Sprintf("%s has the --join list %v (expected %v)", peer.Name, peer.Identity.VoterAddresses, local.identity.VoterAddresses)
		}
	}
	return actionBootstrap, ""
}
