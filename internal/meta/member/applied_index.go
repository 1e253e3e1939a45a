package member

// No checksum covers the index up to which etcd's database has applied its log. With a higher one, etcd would vote and
// lead, but apply nothing. But etcd applies committed entries while it saves them, so after a crash an intact index can
// exceed the log too. The index of the last write to a key has a checksum, and tells the two apart.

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

// checkAppliedIndex fails for an index beyond the log, unless the last write is beyond it too. It then also returns the index of
// that write if the member can resume after it, and otherwise 0.
func checkAppliedIndex(server *etcdserver.EtcdServer, snapshotIndex, lastLogIndex uint64) (resumeIndex uint64, _ error) {
	appliedIndex, _ := schema.ReadConsistentIndex(server.Backend().ReadTx())
	lastWriteIndex := recordstore.ReadLastWriteIndex(server.Backend())
	if appliedIndex <= lastLogIndex || lastWriteIndex > lastLogIndex && appliedIndex >= lastWriteIndex {
		return 0, nil
	}
	// Below snapshotIndex, the database may be one that etcd had to replace by a received one.
	if lastWriteIndex >= snapshotIndex {
		resumeIndex = lastWriteIndex
	}
	return resumeIndex, fmt.Errorf("applied_index=%d exceeds last_log_index=%d, with last_write_index=%d", appliedIndex, lastLogIndex, lastWriteIndex)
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
	return member.updateAppliedIndex(func(appliedIndex, lastWriteIndex uint64) uint64 {
		corrected := selectAppliedIndex(appliedIndex, lastWriteIndex, snapshot.GetIndex(), logEnd.Index)
		switch attributes := []any{"applied_index", appliedIndex, "last_write_index", lastWriteIndex, "last_log_index", logEnd.Index}; {
		case corrected == appliedIndex:
		case appliedIndex > logEnd.Index && corrected == logEnd.Index:
			member.config.Logger.Error("the database is ahead of the log; the recovery applies no entry", attributes...)
		case appliedIndex > logEnd.Index || appliedIndex < lastWriteIndex:
			member.config.Logger.Error("the recovery corrects a damaged applied index", attributes...)
		}
		return corrected
	})
}

// updateAppliedIndex stores the result of selectIndex in the database, which etcd must have closed.
func (member *Member) updateAppliedIndex(selectIndex func(appliedIndex, lastWriteIndex uint64) uint64) error {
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
	corrected := selectIndex(appliedIndex, recordstore.DecodeLastWriteIndex(bucket.Get(recordstore.DigestKey)))
	if corrected == appliedIndex {
		return nil
	}
	return errors.Join(bucket.Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, corrected)), transaction.Commit())
}
