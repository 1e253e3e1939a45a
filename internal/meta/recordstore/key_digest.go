package recordstore

// A damaged page can hide records, and their checksums with them. The database therefore holds a digest of its
// revision and of the keys that exist, which each write updates in its own bbolt transaction. A digest of the
// records would have to follow compactions, which etcd resumes before its store can be replaced.

import (
	"bytes"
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
// After a write, the result of encodeWriteIndex follows. Earlier versions ignore that, and omit it at their next write.
var DigestKey = []byte("rangefill_key_digest")

// keyDigest is guarded by the lock of its database's BatchTx.
type keyDigest struct {
	// sum is that of revision and checksums, unless the database is damaged. A write preserves the difference.
	sum       uint64
	revision  int64
	checksums map[string]uint32
	// getApplyingIndex is Store.GetApplyingIndex.
	getApplyingIndex func() uint64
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
	digest.sum, digest.revision, digest.checksums = uint64(index.Rev), index.Rev, make(map[string]uint32, len(index.KVs))
	for _, pair := range index.KVs {
		digest.addKey(pair.Key, pair.ModRevision)
	}
	_, values := transaction.UnsafeRange(schema.Meta, DigestKey, nil, 0)
	if len(values) == 0 {
		digest.writeSum(transaction, nil)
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

func (digest *keyDigest) writeSum(transaction backend.UnsafeWriter, suffix []byte) {
	transaction.UnsafePut(schema.Meta, DigestKey, append(binary.AppendUvarint(nil, digest.sum), suffix...))
}

// encodeWriteIndex returns the log index of a write, followed by its checksum.
func encodeWriteIndex(logIndex uint64) []byte {
	encoded := binary.BigEndian.AppendUint64(nil, logIndex)
	return binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoliTable))
}

// DecodeLastWriteIndex returns the log index of the last write to a key, from the value of DigestKey. It is 0 if absent or damaged.
func DecodeLastWriteIndex(value []byte) uint64 {
	const suffixBytes = 8 + crc32.Size
	if len(value) <= suffixBytes {
		return 0
	}
	suffix := value[len(value)-suffixBytes:]
	if logIndex := binary.BigEndian.Uint64(suffix); bytes.Equal(encodeWriteIndex(logIndex), suffix) {
		return logIndex
	}
	return 0
}

// ReadLastWriteIndex is DecodeLastWriteIndex for an open database.
func ReadLastWriteIndex(database backend.Backend) uint64 {
	transaction := database.BatchTx()
	transaction.LockOutsideApply()
	defer transaction.Unlock()
	if _, values := transaction.UnsafeRange(schema.Meta, DigestKey, nil, 0); len(values) > 0 {
		return DecodeLastWriteIndex(values[0])
	}
	return 0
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
	var suffix []byte
	if digest.getApplyingIndex != nil {
		suffix = encodeWriteIndex(digest.getApplyingIndex())
	}
	digest.writeSum(transaction, suffix)
}

// deleteKeyDigest makes the next loadKeys accept the keys that it finds.
func deleteKeyDigest(database backend.Backend) {
	transaction := database.BatchTx()
	transaction.LockOutsideApply()
	defer transaction.Unlock()
	transaction.UnsafeDelete(schema.Meta, DigestKey)
}
