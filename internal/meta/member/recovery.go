package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"

	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/concurrency"
)

// MarkAsSoleSurvivor makes the stopped member in directory the only member from its next start on.
// The others lose their votes, and rejoin with a copy of its data.
func MarkAsSoleSurvivor(directory string) error {
	file, err := openIdentityFile(directory)
	if err != nil {
		return err
	}
	if !file.getIdentity().IsInitialized {
		return fmt.Errorf("%s holds no data of a meta node", directory)
	}
	return file.updateIdentity(func(next *identity) {
		next.PreviousRecoveryCount = cmp.Or(next.PreviousRecoveryCount, new(next.RecoveryCount))
		next.IsSoleSurvivor = true
		next.RecoveryCount = max(next.RecoveryCount+1, next.ObservedRecoveryCount+1, next.ResumptionTime+1, next.AdmissionTime, uint64(time.Now().UnixMilli()))
		next.AdmissionTime = max(next.AdmissionTime, next.ResumptionTime)
		next.IsDamaged, next.IsRejoining, next.IsRemoved, next.ResumptionTime = false, false, false, 0
	})
}

// GetRecoveryCount rises whenever the cluster continues from a sole survivor, and is 0 before.
func (member *Member) GetRecoveryCount() uint64 { return member.identity.getIdentity().RecoveryCount }

// HasStartedAsSurvivor reports whether this process has performed a recovery.
func (member *Member) HasStartedAsSurvivor() bool { return member.hasStartedAsSurvivor.Load() }

// checkRecoveries returns an error if one of peers has continued this member's cluster without it.
func (identity identity) checkRecoveries(peers []peerStatus) error {
	for _, peer := range peers {
		if peer.Identity.FoundationID == identity.FoundationID && peer.Identity.RecoveryCount > identity.RecoveryCount {
			return fmt.Errorf("the cluster was recovered from %s without this node, so %w to rejoin", peer.Name, node.ErrMustRestart)
		}
	}
	return nil
}

// recordRecoveries persists a later recovery of peers, so that this member does not resume the old cluster while the survivor is down.
func (member *Member) recordRecoveries(peers []peerStatus) error {
	for _, peer := range peers {
		current := member.identity.getIdentity()
		isAbandoned := current.hasObservedLaterRecovery() && current.ObservedRecoveryCount == peer.Identity.AbandonedRecoveryCount
		if !current.IsInitialized || peer.Identity.FoundationID != current.FoundationID ||
			!isAbandoned && peer.Identity.RecoveryCount <= max(current.RecoveryCount, current.ObservedRecoveryCount) {
			continue
		}
		if err := member.identity.updateIdentity(func(next *identity) { next.ObservedRecoveryCount = peer.Identity.RecoveryCount }); err != nil {
			return err
		}
	}
	return nil
}

func (identity identity) hasObservedLaterRecovery() bool {
	return identity.RecoveryCount < identity.ObservedRecoveryCount
}

// monitorFormerMembers applies checkRecoveries to --join until ctx ends. After a recovery, the members do
// not include the node on which an operator may have run another one.
func (member *Member) monitorFormerMembers(ctx context.Context) (err error) {
	for err == nil && member.identity.getIdentity().RecoveryCount > 0 && concurrency.SleepUntilTick(ctx, concurrency.System, sequenceInterval) == nil {
		peers, _ := member.probePeers(ctx, member.config.JoinAddresses, "")
		err = errors.Join(member.abandonRecovery(peers), member.identity.getIdentity().checkRecoveries(peers))
		if member.identity.getIdentity().ResumptionTime != 0 {
			return errRecoveryAbandoned
		}
	}
	return err
}

// logPosition identifies an entry of etcd's log.
type logPosition struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// openLog opens etcd's log at its last snapshot record.
func (member *Member) openLog(open func(*zap.Logger, string, *walpb.Snapshot) (*wal.WAL, error)) (*wal.WAL, *walpb.Snapshot, error) {
	directory := datadir.ToWALDir(member.getEtcdDirectory())
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), directory)
	if err != nil {
		return nil, nil, err
	}
	if len(snapshots) == 0 {
		return nil, nil, fmt.Errorf("log in %s has no snapshot record", directory)
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err := open(zap.NewNop(), directory, snapshot)
	return log, snapshot, err
}

// readLogEnd returns the position of the last entry or snapshot in etcd's log, and the result of encodeVote for its hard state.
func (member *Member) readLogEnd() (end logPosition, vote uint64, err error) {
	defer func() {
		// etcd panics at a record whose type is damaged.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("decode a record: %v", cause)
		}
	}()
	log, snapshot, err := member.openLog(wal.OpenForRead)
	if err != nil {
		return logPosition{}, 0, err
	}
	defer log.Close()
	_, state, entries, err := log.ReadAll()
	if len(entries) == 0 {
		return logPosition{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}, encodeVote(state), err
	}
	return logPosition{Term: entries[len(entries)-1].GetTerm(), Index: entries[len(entries)-1].GetIndex()}, encodeVote(state), err
}

// commitWholeLog keeps the entries that the lost leader may have acknowledged before this member
// learned of their commit. etcd's ForceNewCluster discards every entry above the commit index.
func (member *Member) commitWholeLog() error {
	log, _, err := member.openLog(wal.Open)
	if err != nil {
		return err
	}
	_, state, entries, err := log.ReadAll()
	if err == nil && len(entries) > 0 {
		state.Commit = new(entries[len(entries)-1].GetIndex())
		err = log.Save(state, nil)
	}
	// Close syncs.
	if err = errors.Join(err, log.Close()); errors.Is(err, io.ErrUnexpectedEOF) && wal.Repair(zap.NewNop(), datadir.ToWALDir(member.getEtcdDirectory())) {
		return member.commitWholeLog()
	}
	return err
}
