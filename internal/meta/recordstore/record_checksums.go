package member

// etcd stores each version of a pair as one record, under its revision. A member prefixes the record with a checksum
// of both, as a protobuf field that etcd ignores. Unlike a checksumSet, that outlasts restarts and snapshots, and
// covers what etcd reads for itself: the conditions of transactions, the history for watches, and its index of keys.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"net"
	"slices"
	"sync"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	checksumTag = byte(15<<3 | protowire.Fixed32Type)
	// keyTag starts a record without a checksum, as formats 2 and 3 wrote it.
	keyTag             = byte(1<<3 | protowire.BytesType)
	checksumFieldBytes = 1 + crc32.Size

	maxRewriteBatchBytes = 1 << 20
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	// endRevisionKey is greater than the key of any record.
	endRevisionKey = bytes.Repeat([]byte{0xff}, 32)

	errDamagedRecord = errors.New("the database has a record that does not match its checksum, or lacks one; start the remaining meta nodes, or move this node's " +
		"data directory aside if they have a leader; if no meta node is intact, `rangefill cluster recover-meta` accepts the damage")
)

func makeChecksumField(revisionKey, pair []byte) [checksumFieldBytes]byte {
	field := [checksumFieldBytes]byte{checksumTag}
	binary.LittleEndian.PutUint32(field[1:], crc32.Update(crc32.Checksum(revisionKey, castagnoliTable), castagnoliTable, pair))
	return field
}

func prependChecksum(revisionKey, pair []byte) []byte {
	field := makeChecksumField(revisionKey, pair)
	return slices.Concat(field[:], pair)
}

func isRecordIntact(revisionKey, record []byte) bool {
	return len(record) > checksumFieldBytes && [checksumFieldBytes]byte(record) == makeChecksumField(revisionKey, record[checksumFieldBytes:])
}

// checksummedStore is etcd's store on a checksummedBackend.
type checksummedStore struct {
	mvcc.WatchableKV
	onDamagedRead func()

	// mutex keeps etcd from closing database, which is nil after Close.
	mutex    sync.Mutex
	database backend.Backend
	// hasAllKeys is true if database matched its keyDigest at Restore. etcd exits when it reads a key that is hidden later.
	hasAllKeys bool
}

// addRecordChecksums replaces the store of server, which has not started. etcd uses no damaged record before onDamagedRead has returned.
func addRecordChecksums(server *etcdserver.EtcdServer, onDamagedRead func()) error {
	store := &checksummedStore{WatchableKV: server.KV(), onDamagedRead: onDamagedRead}
	*getEtcdField[mvcc.WatchableKV](server, "kv") = store
	*getEtcdField[apply.UberApplier](server, "uberApply") = server.NewUberApplier()
	return store.Restore(server.Backend())
}

// Restore also receives the database of each snapshot.
func (store *checksummedStore) Restore(database backend.Backend) (err error) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.database = database
	writeChecksums(database, false)
	digest := &keyDigest{}
	if err := store.WatchableKV.Restore(checksummedBackend{database, store.onDamagedRead, digest}); err != nil {
		return err
	}
	if store.hasAllKeys, err = digest.loadKeys(store, database); !store.hasAllKeys {
		store.onDamagedRead()
	}
	return err
}

func (store *checksummedStore) Close() error {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.database = nil
	return store.WatchableKV.Close()
}

// checkRecords returns errDamagedRecord unless all records, including those of replaced pairs, are intact.
func (store *checksummedStore) checkRecords() (err error) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if store.database == nil {
		return net.ErrClosed
	}
	if !store.hasAllKeys {
		return errDamagedRecord
	}
	defer func() {
		// bbolt panics at a damaged page header.
		if recover() != nil {
			err = errDamagedRecord
		}
	}()
	visitRecords(store.database, func(revisionKey, record []byte) []byte {
		if !isRecordIntact(revisionKey, record) {
			err = errDamagedRecord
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
	revisionKeys, records := transaction.UnsafeRange(schema.Key, []byte(startKey), endRevisionKey, hashPageLength)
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

// writeChecksums adds the missing checksums, and replaces the wrong ones if isDamageAccepted. It returns the number of replacements.
func writeChecksums(database backend.Backend, isDamageAccepted bool) (damagedCount int) {
	visitRecords(database, func(revisionKey, record []byte) []byte {
		if !bytes.HasPrefix(record, []byte{keyTag}) {
			if !isDamageAccepted || isRecordIntact(revisionKey, record) {
				return nil
			}
			record = record[min(checksumFieldBytes, len(record)):]
			damagedCount++
		}
		return prependChecksum(revisionKey, record)
	})
	if isDamageAccepted {
		deleteKeyDigest(database)
	}
	database.ForceCommit()
	return damagedCount
}

// checksummedBackend leaves ConcurrentReadTx unchecked: its pairs go to clients, after a check against the checksumSet.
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
		value = prependChecksum(key, value)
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
	if !isComplete || !slices.EqualFunc(keys, values, isRecordIntact) {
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
