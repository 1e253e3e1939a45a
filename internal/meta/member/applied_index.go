package member

// No checksum covers the index up to which etcd's database has applied its log. With a higher one, etcd would vote and
// lead, but apply nothing. etcd syncs an entry or a snapshot before it applies it, so an intact index never exceeds the log.
// A sole survivor instead resumes after the last write to a key, whose index has a checksum.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"rangefill/internal/meta/recordstore"
)

func checkAppliedIndex(server *etcdserver.EtcdServer, lastLogIndex uint64) error {
	if appliedIndex, _ := schema.ReadConsistentIndex(server.Backend().ReadTx()); appliedIndex > lastLogIndex {
		return fmt.Errorf("applied_index=%d exceeds last_log_index=%d", appliedIndex, lastLogIndex)
	}
	return nil
}

// selectAppliedIndex returns an index after which the log holds no write that the database has. If lastWriteIndex is known, the database
// has every earlier write. Otherwise it may lack a suffix of them, which the stores check.
func selectAppliedIndex(appliedIndex, lastWriteIndex, snapshotIndex, lastLogIndex uint64) uint64 {
	// Below snapshotIndex, etcd is about to replace the database by one that it has received.
	if lastWriteIndex != 0 && max(lastWriteIndex, appliedIndex) >= snapshotIndex {
		appliedIndex = max(lastWriteIndex, snapshotIndex)
	}
	return min(appliedIndex, lastLogIndex)
}

// repairAppliedIndex precedes the start of a sole survivor, which has no peer to copy.
func (member *Member) repairAppliedIndex() error {
	logEnd, _, err := member.readLogEnd()
	if err != nil {
		return err
	}
	log, snapshot, err := member.openLog(wal.OpenForRead)
	if err != nil {
		return err
	}
	_ = log.Close() // It is read-only.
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
	lastWriteIndex := recordstore.DecodeLastWriteIndex(bucket.Get(recordstore.DigestKey))
	corrected := selectAppliedIndex(appliedIndex, lastWriteIndex, snapshot.GetIndex(), logEnd.Index)
	switch attributes := []any{"applied_index", appliedIndex, "last_write_index", lastWriteIndex, "last_log_index", logEnd.Index}; {
	case corrected == appliedIndex:
		return nil
	case appliedIndex > logEnd.Index && corrected == logEnd.Index:
		member.config.Logger.Error("the database is ahead of the log; the recovery applies no entry", attributes...)
	case appliedIndex > logEnd.Index || appliedIndex < lastWriteIndex:
		member.config.Logger.Error("the recovery corrects a damaged applied index", attributes...)
	}
	return errors.Join(bucket.Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, corrected)), transaction.Commit())
}
