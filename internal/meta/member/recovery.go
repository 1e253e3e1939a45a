package member

import (
	"errors"
	"fmt"
	"io"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"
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
	return file.updateIdentity(func(next *identity) { next.IsSoleSurvivor, next.RecoveryCount = true, next.RecoveryCount+1 })
}

// openLog opens etcd's log at its last snapshot record.
func (member *Member) openLog(open func(*zap.Logger, string, *walpb.Snapshot) (*wal.WAL, error)) (log *wal.WAL, snapshotIndex uint64, err error) {
	directory := datadir.ToWALDir(member.getEtcdDirectory())
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), directory)
	if err != nil {
		return nil, 0, err
	}
	if len(snapshots) == 0 {
		return nil, 0, fmt.Errorf("log in %s has no snapshot record", directory)
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err = open(zap.NewNop(), directory, snapshot)
	return log, snapshot.GetIndex(), err
}

// readLastLogIndex returns the index of the last entry or snapshot in etcd's log.
func (member *Member) readLastLogIndex() (uint64, error) {
	log, snapshotIndex, err := member.openLog(wal.OpenForRead)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	_, _, entries, err := log.ReadAll()
	if len(entries) == 0 {
		return snapshotIndex, err
	}
	return entries[len(entries)-1].GetIndex(), err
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
