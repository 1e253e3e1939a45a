package identity

import (
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/multiraft"
	"rangefill/internal/store/raftlog"
)

// Proof says what a disk is known to hold. The zero value proves nothing.
type Proof struct {
	multiraft.RestartProof
	// Reason explains IsStateComplete to an operator.
	Reason string
}

func findProof(stored *pb.StoreIdentity, registration *pb.RegisterStoreResponse, wal *raftlog.WAL, record *SyncRecord) Proof {
	recency := registration.DiskRecency
	recordProcessID, recordCounts := record.load()
	counts, hasRecord := wal.GetSyncCounts(), recordProcessID != 0
	if faults.IsDisabled(faults.LogDamageCheck) {
		recordCounts.FrameCount = 0
	}
	proof := Proof{RestartProof: multiraft.RestartProof{FencedStoreIDs: stored.FencedStoreIds, HasNoSignOfLoss: true}}
	switch {
	case stored.StoreId == 0:
		return Proof{RestartProof: multiraft.RestartProof{IsStateComplete: true, IsHistoryComplete: true, HasNoSignOfLoss: true, HasNeverShownLoss: true}, Reason: "the disk is new"}
	case wal.GetDamage() != nil:
		return Proof{Reason: "the write-ahead log is damaged"}
	case recency == pb.DiskRecency_DISK_RECENCY_UNKNOWN || hasRecord && !record.matchesProcess(stored.ProcessId):
		return Proof{Reason: "the disk does not name the store's last process"}
	case recency == pb.DiskRecency_DISK_RECENCY_LAST_RECORDED && !hasRecord:
		proof.FencedStoreIDs, proof.Reason = nil, "meta has restarted since the store last ran, so both may be copies"
	case hasRecord && (counts.FrameCount < recordCounts.FrameCount || counts.DatabaseSyncCount < recordCounts.DatabaseSyncCount):
		proof.HasNoSignOfLoss, proof.Reason = false, "the disk lacks writes that the last process has synced"
	case recency == pb.DiskRecency_DISK_RECENCY_LAST_RECORDED && registration.MayLackLaterProcess:
		proof.FencedStoreIDs, proof.Reason = nil, "the meta nodes have been rebooted or restored since the store last ran, so it may have served on another machine"
	case hasRecord:
		proof.IsStateComplete, proof.Reason = true, "the disk holds every sync that shared memory has counted"
	case stored.IsCleanStop:
		proof.IsStateComplete, proof.Reason = true, "the last process has stopped cleanly"
	default:
		proof.Reason = "the last process has not stopped cleanly, and shared memory holds no record of it"
	}
	proof.IsHistoryComplete = proof.IsStateComplete && stored.IsHistoryComplete
	proof.HasNeverShownLoss = proof.HasNoSignOfLoss && (stored.IsHistoryComplete || stored.HasNoSignOfLoss)
	return proof
}

// applyConfirmation trusts the operator unless the disk contradicts the confirmation.
func (proof *Proof) applyConfirmation() {
	if proof.HasNoSignOfLoss || faults.IsDisabled(faults.SignOfLoss) {
		proof.IsConfirmed, proof.IsStateComplete, proof.Reason = true, true, "an operator has confirmed the disk"
		proof.IsHistoryComplete = proof.HasNeverShownLoss
	} else {
		proof.Reason += ", so its confirmation is ignored"
	}
}
