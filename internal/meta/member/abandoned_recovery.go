package member

// The other members cannot know of a recovery while its survivor is down, and may resume their cluster. The stores
// admit only one of the two histories. So a recovery is tentative until they have admitted the survivor's, and
// is abandoned if they have admitted the old cluster's since.

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

const abandonedRecoveryReason = "the other meta nodes have resumed the cluster since `recover-meta` ran on this one"

var errRecoveryAbandoned = errors.New(abandonedRecoveryReason + "; start this node again to rejoin")

// hasResumedAfter reports whether the stores have admitted this member's cluster after the tentative recovery of survivor.
func (identity identity) hasResumedAfter(survivor identity) bool {
	return survivor.PreviousRecoveryCount != nil && identity.IsInitialized && identity.FoundationID == survivor.FoundationID &&
		identity.RecoveryCount == *survivor.PreviousRecoveryCount && identity.AdmissionTime > survivor.RecoveryCount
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
		_ = member.identity.updateIdentity(func(next *identity) { next.AdmissionTime = uint64(time.Now().UnixMilli()) })
	})
	return member.finalizeRecovery()
}
