package member

// The other members cannot know of a recovery while its survivor is down, and may resume their cluster. The stores
// admit only one of the two histories. So a recovery is tentative until they have admitted the survivor's, and
// is abandoned if they have admitted the old cluster's since.
//
// AdmissionTime and RecoveryCount are values of one hybrid logical clock. Wall clocks order only an admission and a
// recovery of which no member can know the order. See journal/bugs/old-meta-members-miss-recovery.md.

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

const abandonedRecoveryReason = "the other meta nodes have resumed the cluster since `recover-meta` ran on this one"

var errRecoveryAbandoned = errors.New(abandonedRecoveryReason + "; start this node again to rejoin")

// isReplacedTentativelyBy reports whether survivor has a tentative recovery of this member's cluster.
func (identity identity) isReplacedTentativelyBy(survivor identity) bool {
	return survivor.PreviousRecoveryCount != nil && identity.IsInitialized && identity.FoundationID == survivor.FoundationID &&
		identity.RecoveryCount == *survivor.PreviousRecoveryCount
}

// hasResumedAfter reports whether the stores have admitted this member's cluster after the tentative recovery of survivor.
func (identity identity) hasResumedAfter(survivor identity) bool {
	return identity.isReplacedTentativelyBy(survivor) && identity.AdmissionTime > survivor.RecoveryCount
}

// adoptAdmissionTime records an admission of peer, so that a later recovery from this disk is ordered after it.
func adoptAdmissionTime(next *identity, peer identity) {
	if next.IsInitialized && peer.FoundationID == next.FoundationID && peer.RecoveryCount == next.RecoveryCount {
		next.AdmissionTime = max(next.AdmissionTime, peer.AdmissionTime)
	}
}

// orderAdmissionAfterRecovery raises AdmissionTime above a tentative recovery whose survivor has not seen the admission
// of this process. A recovery requires all members to be stopped, so this process has started after it.
func (member *Member) orderAdmissionAfterRecovery(survivor identity) {
	local := member.identity.getIdentity()
	if member.hasRecordedAdmission.Load() && local.isReplacedTentativelyBy(survivor) &&
		local.AdmissionTime > survivor.AdmissionTime && !local.hasResumedAfter(survivor) {
		// After a failure, the recovery prevails, and the stores refuse it.
		_ = member.identity.updateIdentity(func(next *identity) { next.AdmissionTime = max(next.AdmissionTime, survivor.RecoveryCount+1) })
	}
}

// abandonRecovery makes this member rejoin if one of peers has resumed the cluster.
func (member *Member) abandonRecovery(peers []peerStatus) error {
	findResumedPeer := func(local identity) int {
		return slices.IndexFunc(peers, func(peer peerStatus) bool { return peer.Identity.hasResumedAfter(local) })
	}
	if findResumedPeer(member.identity.getIdentity()) < 0 {
		return nil
	}
	return member.identity.updateIdentity(func(next *identity) {
		if index := findResumedPeer(*next); index >= 0 {
			resumed := peers[index].Identity
			next.AbandonedRecoveryCount = next.RecoveryCount
			next.RecoveryCount, next.ResumptionTime, next.VoterAddresses = resumed.RecoveryCount, resumed.AdmissionTime, resumed.VoterAddresses
			next.PreviousRecoveryCount, next.IsSoleSurvivor = nil, false
		}
	})
}

// finalizeRecovery precedes every message through which a store or a new member comes to depend on this member's history.
func (member *Member) finalizeRecovery() error {
	if member.identity.getIdentity().PreviousRecoveryCount != nil {
		if err := member.identity.updateIdentity(func(next *identity) { next.PreviousRecoveryCount = nil }); err != nil {
			return fmt.Errorf("finalize the recovery: %w", err)
		}
	}
	if member.identity.getIdentity().ResumptionTime != 0 {
		return errRecoveryAbandoned
	}
	return nil
}

// recordAdmission has no effect until the stores have admitted this member's history.
func (member *Member) recordAdmission() error {
	if member.config.IsHistoryAdmitted == nil || !member.config.IsHistoryAdmitted() {
		return nil
	}
	member.admissionOnce.Do(func() {
		// After a failure, a tentative recovery of a peer prevails, and the stores refuse it.
		err := member.identity.updateIdentity(func(next *identity) {
			next.AdmissionTime = max(next.AdmissionTime+1, uint64(time.Now().UnixMilli()))
		})
		member.hasRecordedAdmission.Store(err == nil)
	})
	return member.finalizeRecovery()
}
