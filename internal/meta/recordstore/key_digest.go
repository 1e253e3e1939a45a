package recordstore

// A damaged page can hide records, and their checksums with them. The database therefore holds a digest of its
// revision and of the keys that exist, which each write updates in its own bbolt transaction. A digest of the
// records would have to follow compactions, which etcd resumes before its store can be replaced.

import (
	"context"
	"encoding/binary"
	"hash/crc32"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// DigestKey holds, in etcd's meta bucket, the sum of the revision and of ComputeKeyChecksum of each existing key.
var DigestKey = []byte("rangefill_key_digest")

// keyDigest is guarded by the lock of its database's BatchTx.
type keyDigest struct {
	// sum is that of revision and checksums, unless the database is damaged. A write preserves the difference.
	sum       uint64
	revision  int64
	checksums map[string]uint32
}

// ComputeKeyChecksum returns the term of key in the digest.
func ComputeKeyChecksum(key []byte, modRevision int64) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoliTable), castagnoliTable, binary.BigEndian.AppendUint64(nil, uint64(modRevision)))
}

// loadKeys reports whether the index that store has built from database matches the stored digest. It stores one if there is none.
func (digest *keyDigest) loadKeys(store mvcc.KV, database backend.Backend) (isIntact bool, err error) {
	index, err := store.Range(context.Background(), []byte{0}, []byte{}, mvcc.RangeOptions{FastKeysOnly: true})
	if err != nil {
		return false, err
	}
	transaction := database.BatchTx()
	transaction.LockOutsideApply()
	defer transaction.Unlock()
	*digest = keyDigest{sum: uint64(index.Rev), revision: index.Rev, checksums: make(map[string]uint32, len(index.KVs))}
	for _, pair := range index.KVs {
		digest.addKey(pair.Key, pair.ModRevision)
	}
	_, values := transaction.UnsafeRange(schema.Meta, DigestKey, nil, 0)
	if len(values) == 0 {
		digest.writeSum(transaction)
		return true, nil
	}
	actualSum := digest.sum
	digest.sum, _ = binary.Uvarint(values[0])
	return digest.sum == actualSum, nil
}

func (digest *keyDigest) addKey(key []byte, modRevision int64) {
	checksum := ComputeKeyChecksum(key, modRevision)
	digest.checksums[string(key)] = checksum
	digest.sum += uint64(checksum)
}

func (digest *keyDigest) writeSum(transaction backend.UnsafeWriter) {
	transaction.UnsafePut(schema.Meta, DigestKey, binary.AppendUvarint(nil, digest.sum))
}

// applyRecord takes a put or a deletion that etcd is writing in transaction.
func (digest *keyDigest) applyRecord(transaction backend.UnsafeWriter, revisionKey, record []byte) {
	var pair mvccpb.KeyValue
	if err := proto.Unmarshal(record, &pair); err != nil {
		panic(err) // etcd has just encoded record.
	}
	revision := mvcc.BytesToRev(revisionKey).Main
	digest.sum += uint64(revision-digest.revision) - uint64(digest.checksums[string(pair.Key)])
	digest.revision = revision
	if mvcc.IsTombstone(revisionKey) {
		delete(digest.checksums, string(pair.Key))
	} else {
		digest.addKey(pair.Key, revision)
	}
	digest.writeSum(transaction)
}

// deleteKeyDigest makes the next loadKeys accept the keys that it finds.
func deleteKeyDigest(database backend.Backend) {
	transaction := database.BatchTx()
	transaction.LockOutsideApply()
	defer transaction.Unlock()
	transaction.UnsafeDelete(schema.Meta, DigestKey)
}
