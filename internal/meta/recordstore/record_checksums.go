// Package recordstore adds checksums and a digest of the keys to etcd's database.
//
// etcd stores each version of a pair as one record, under its revision. A member prefixes the record with a checksum
// of both, as a protobuf field that etcd ignores. Unlike those in its memory, that outlasts restarts and snapshots, and
// covers what etcd reads for itself: the conditions of transactions, the history for watches, and its index of keys.
package recordstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"net"
	"slices"
	"sync"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// ChecksumTag starts a record with a checksum.
	ChecksumTag = byte(15<<3 | protowire.Fixed32Type)
	// KeyTag starts a record without a checksum, as formats 2 and 3 wrote it.
	KeyTag = byte(1<<3 | protowire.BytesType)
	// ChecksumFieldBytes includes the tag.
	ChecksumFieldBytes = 1 + crc32.Size

	maxRewriteBatchBytes = 1 << 20
	recordsPerPage       = 500
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	// endRevisionKey is greater than the key of any record.
	endRevisionKey = bytes.Repeat([]byte{0xff}, 32)

	// ErrDamagedRecord is the result of CheckRecords for a damaged database.
	ErrDamagedRecord = errors.New("the database has a record that does not match its checksum, or lacks one; start the remaining meta nodes, or move this node's " +
		"data directory aside if they have a leader; if no meta node is intact, `rangefill cluster recover-meta` accepts the damage")
)

// MakeChecksumField returns the prefix of the record of the encoded pair at revisionKey.
func MakeChecksumField(revisionKey, pair []byte) [ChecksumFieldBytes]byte {
	field := [ChecksumFieldBytes]byte{ChecksumTag}
	binary.LittleEndian.PutUint32(field[1:], crc32.Update(crc32.Checksum(revisionKey, castagnoliTable), castagnoliTable, pair))
	return field
}

// PrependChecksum returns the record of the encoded pair at revisionKey.
func PrependChecksum(revisionKey, pair []byte) []byte {
	field := MakeChecksumField(revisionKey, pair)
	return slices.Concat(field[:], pair)
}

// IsRecordIntact reports whether record has a checksum that matches it and revisionKey.
func IsRecordIntact(revisionKey, record []byte) bool {
	return len(record) > ChecksumFieldBytes && [ChecksumFieldBytes]byte(record) == MakeChecksumField(revisionKey, record[ChecksumFieldBytes:])
}

// Store is etcd's store on a checksummedBackend.
type Store struct {
	mvcc.WatchableKV
	// GetApplyingIndex, if set before Restore, returns the index of the log entry that etcd is applying.
	GetApplyingIndex func() uint64
	onDamagedRead    func()

	// mutex keeps etcd from closing database, which is nil after Close.
	mutex    sync.Mutex
	database backend.Backend
	// hasAllKeys is true if database matched its keyDigest at Restore. etcd exits when it reads a key that is hidden later.
	hasAllKeys bool
}

// New returns a Store that writes no checksums before its first Restore.
func New(inner mvcc.WatchableKV, onDamagedRead func()) *Store {
	return &Store{WatchableKV: inner, onDamagedRead: onDamagedRead}
}

// Restore also receives the database of each snapshot.
func (store *Store) Restore(database backend.Backend) (err error) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.database = database
	WriteChecksums(database, false)
	digest := &keyDigest{getApplyingIndex: store.GetApplyingIndex}
	if err := store.WatchableKV.Restore(checksummedBackend{database, store.onDamagedRead, digest}); err != nil {
		return err
	}
	if store.hasAllKeys, err = digest.loadKeys(store, database); !store.hasAllKeys {
		store.onDamagedRead()
	}
	return err
}

func (store *Store) Close() error {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.database = nil
	return store.WatchableKV.Close()
}

// CheckRecords returns ErrDamagedRecord unless all records, including those of replaced pairs, are intact.
func (store *Store) CheckRecords() (err error) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if store.database == nil {
		return net.ErrClosed
	}
	if !store.hasAllKeys {
		return ErrDamagedRecord
	}
	defer func() {
		// bbolt panics at a damaged page header.
		if recover() != nil {
			err = ErrDamagedRecord
		}
	}()
	visitRecords(store.database, func(revisionKey, record []byte) []byte {
		if !IsRecordIntact(revisionKey, record) {
			err = ErrDamagedRecord
		}
		return nil
	})
	return err
}

// recordVisitor returns the replacement of a record, or nil.
type recordVisitor func(revisionKey, record []byte) []byte

// visitRecords commits the replacements of each page, so that the later ones reuse the space of the old records.
func visitRecords(database backend.Backend, visit recordVisitor) {
	for startKey := ""; ; {
		nextKey, writtenBytes := visitRecordPage(database.BatchTx(), startKey, visit)
		if writtenBytes > 0 {
			database.ForceCommit()
		}
		// A damaged key is out of order, and can make a seek return to an earlier page.
		if nextKey <= startKey {
			return
		}
		startKey = nextKey
	}
}

// visitRecordPage returns an empty nextKey if no record is at or after startKey.
func visitRecordPage(transaction backend.BatchTx, startKey string, visit recordVisitor) (nextKey string, writtenBytes int) {
	transaction.LockOutsideApply()
	defer transaction.Unlock()
	revisionKeys, records := transaction.UnsafeRange(schema.Key, []byte(startKey), endRevisionKey, recordsPerPage)
	for index, revisionKey := range revisionKeys {
		if replacement := visit(revisionKey, records[index]); replacement != nil {
			transaction.UnsafeSeqPut(schema.Key, slices.Clone(revisionKey), replacement)
			writtenBytes += len(replacement)
		}
		if writtenBytes >= maxRewriteBatchBytes || index == len(records)-1 {
			return string(revisionKey) + "\x00", writtenBytes
		}
	}
	return "", 0
}

// WriteChecksums adds the missing checksums, and replaces the wrong ones if isDamageAccepted. It returns the number of replacements.
func WriteChecksums(database backend.Backend, isDamageAccepted bool) (damagedCount int) {
	visitRecords(database, func(revisionKey, record []byte) []byte {
		if !bytes.HasPrefix(record, []byte{KeyTag}) {
			if !isDamageAccepted || IsRecordIntact(revisionKey, record) {
				return nil
			}
			record = record[min(ChecksumFieldBytes, len(record)):]
			damagedCount++
		}
		return PrependChecksum(revisionKey, record)
	})
	if isDamageAccepted {
		deleteKeyDigest(database)
	}
	database.ForceCommit()
	return damagedCount
}

// checksummedBackend leaves ConcurrentReadTx unchecked: its pairs go to clients, after a check against the member's checksumSet.
type checksummedBackend struct {
	backend.Backend
	onDamagedRead func()
	digest        *keyDigest
}

func (database checksummedBackend) BatchTx() backend.BatchTx {
	return checksummedWriter{database.Backend.BatchTx(), database.digest}
}

func (database checksummedBackend) ReadTx() backend.ReadTx {
	return checksummedReader{database.Backend.ReadTx(), database.onDamagedRead}
}

type checksummedWriter struct {
	backend.BatchTx
	digest *keyDigest
}

func (writer checksummedWriter) UnsafeSeqPut(bucket backend.Bucket, key, value []byte) {
	if bucket.ID() == schema.Key.ID() {
		writer.digest.applyRecord(writer.BatchTx, key, value)
		value = PrependChecksum(key, value)
	}
	writer.BatchTx.UnsafeSeqPut(bucket, key, value)
}

type checksummedReader struct {
	backend.ReadTx
	onDamagedRead func()
}

func (reader checksummedReader) UnsafeRange(bucket backend.Bucket, startKey, endKey []byte, limit int64) (keys, values [][]byte) {
	if bucket.ID() != schema.Key.ID() {
		return reader.ReadTx.UnsafeRange(bucket, startKey, endKey, limit)
	}
	isComplete := true
	if endKey != nil && limit == 0 {
		// A watch reads up to the latest revision. A damaged key beyond endKey must not end that read.
		keys, values = reader.ReadTx.UnsafeRange(bucket, startKey, endRevisionKey, 0)
		isComplete = hasAllRevisions(keys, mvcc.BytesToRev(startKey).Main, mvcc.BytesToRev(endKey).Main)
	} else {
		keys, values = reader.ReadTx.UnsafeRange(bucket, startKey, endKey, limit)
	}
	if !isComplete || !slices.EqualFunc(keys, values, IsRecordIntact) {
		reader.onDamagedRead()
	}
	return keys, values
}

// hasAllRevisions reports whether revisionKeys includes the first record of each revision from startRevision to before endRevision.
func hasAllRevisions(revisionKeys [][]byte, startRevision, endRevision int64) bool {
	const firstWriteRevision = 2
	revision, expectedKey := max(startRevision, firstWriteRevision), mvcc.NewRevBytes()
	for _, revisionKey := range revisionKeys {
		if bytes.HasPrefix(revisionKey, mvcc.RevToBytes(mvcc.Revision{Main: revision}, expectedKey)) {
			revision++
		}
	}
	return revision >= endRevision
}
