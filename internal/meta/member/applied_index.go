package member

// No checksum covers the index up to which etcd's database has applied its log. With a higher one, etcd would vote and
// lead, but apply nothing. etcd syncs an entry or a snapshot before it applies it, so an intact index never exceeds the log.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// reopenEtcd is openEtcd for existing files, and marks the disk as damaged if their applied index exceeds lastLogIndex.
func (member *Member) reopenEtcd(lastLogIndex uint64) (*etcdserver.EtcdServer, error) {
	server, err := member.openEtcd(nil, false, 0)
	if err != nil {
		return nil, err
	}
	if appliedIndex, _ := schema.ReadConsistentIndex(server.Backend().ReadTx()); appliedIndex > lastLogIndex {
		server.Cleanup()
		return nil, errors.Join(fmt.Errorf("applied_index=%d exceeds last_log_index=%d: %w", appliedIndex, lastLogIndex, errDamaged),
			member.identity.updateIdentity(func(next *identity) { next.IsDamaged = true }))
	}
	return server, nil
}

// correctAppliedIndex clears one flipped bit of an index above lastLogIndex. Of several results it accepts only the end of
// the log, which at worst omits the last entries.
func correctAppliedIndex(appliedIndex, lastLogIndex uint64) (uint64, error) {
	var candidates []uint64
	for bitIndex := range 64 {
		if candidate := appliedIndex &^ (1 << bitIndex); candidate == lastLogIndex {
			return candidate, nil
		} else if candidate < lastLogIndex {
			candidates = append(candidates, candidate)
		}
	}
	if len(candidates) != 1 {
		return 0, fmt.Errorf("applied_index=%d exceeds last_log_index=%d; recover from another meta node or from a copy", appliedIndex, lastLogIndex)
	}
	return candidates[0], nil
}

// repairAppliedIndex precedes the start of a sole survivor, which has no peer to copy.
func (member *Member) repairAppliedIndex() error {
	logEnd, _, err := member.readLogEnd()
	if err != nil {
		return err
	}
	database, err := bbolt.Open(member.getDatabasePath(), 0o600, &bbolt.Options{Timeout: time.Second, NoFreelistSync: true})
	if err != nil {
		return err
	}
	defer database.Close()
	transaction, err := database.Begin(true)
	if err != nil {
		return err
	}
	defer func() { _ = transaction.Rollback() }()
	bucket := transaction.Bucket(schema.Meta.Name())
	if bucket == nil || len(bucket.Get(schema.MetaConsistentIndexKeyName)) != 8 {
		return nil
	}
	appliedIndex := binary.BigEndian.Uint64(bucket.Get(schema.MetaConsistentIndexKeyName))
	if appliedIndex <= logEnd.Index {
		return nil
	}
	corrected, err := correctAppliedIndex(appliedIndex, logEnd.Index)
	if err != nil {
		return err
	}
	member.config.Logger.Error("the recovery corrects a damaged applied index", "applied_index", appliedIndex, "corrected_index", corrected)
	return errors.Join(bucket.Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, corrected)), transaction.Commit())
}
