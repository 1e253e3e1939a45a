// Package salvage repairs the closed etcd database of a sole survivor. No serving meta node uses it.
//
// bbolt panics when it opens a file whose keys are out of order, and etcd exits at a record that it cannot decode.
// A sole survivor has no other copy, so its recovery first writes the records to a new file, which both can open.
package salvage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/meta/recordstore"
)

const (
	// revisionBytes is the length of a revision key without the mark of a tombstone.
	revisionBytes        = 17
	maxLoggedRecordBytes = 64
	maxWriteBatchBytes   = 1 << 20
	// maxRecordBytes is far above the size of any request that etcd accepts.
	maxRecordBytes = 4 * metakv.MaxTransactionBytes
)

var errUnreadablePage = errors.New("a page is damaged beyond repair; recover from another meta node or from a copy")

type bucketEntry struct{ key, value []byte }

// isIntact also checks the length of the key, since the checksum does not cover the boundary between key and value.
func (record bucketEntry) isIntact() bool {
	_, isValid := parseRevision(record.key)
	return isValid && !record.lacksChecksum() && recordstore.IsRecordIntact(record.key, record.value)
}

func (record bucketEntry) lacksChecksum() bool {
	return bytes.HasPrefix(record.value, []byte{recordstore.KeyTag})
}

// RepairDatabase replaces the database at path by a copy. It keeps the original at retiredPath if the copy has other records.
// It changes nothing if it returns an error for a damaged original.
func RepairDatabase(path, retiredPath string, logger *slog.Logger) error {
	copyPath := path + ".tmp.salvage"
	if err := os.Remove(copyPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	defer os.Remove(copyPath)
	sourcePath := path
	// copyDatabase reports a file that does not open.
	if headersByOffset, _ := findDamagedHeaders(path); len(headersByOffset) > 0 {
		logger.Error("the recovery has found damaged headers outside the records", "page_count", len(headersByOffset))
		sourcePath = path + ".tmp.headers"
		defer os.Remove(sourcePath)
		if err := copyWithHeaders(path, sourcePath, headersByOffset); err != nil {
			return err
		}
	}
	isChanged, err := copyDatabase(sourcePath, copyPath, logger)
	isChanged = isChanged || sourcePath != path
	if err != nil && !isChanged && !errors.Is(err, errUnreadablePage) {
		// A disk without space for the copy must not prevent the recovery of an intact file.
		logger.Warn("cannot copy the database; the recovery continues with the original", "path", path, "error", err)
		return nil
	}
	if err != nil {
		// After a full disk, the process restarts without reporting err.
		logger.Error("cannot copy the damaged database", "path", path, "error", err)
		return err
	}
	if isChanged {
		if err := os.Link(path, retiredPath); err != nil {
			return err
		}
		if err := node.SyncDirectory(filepath.Dir(retiredPath)); err != nil {
			return err
		}
		logger.Error("the recovery continues with a repaired copy of the database", "original_path", retiredPath)
	}
	if err := os.Rename(copyPath, path); err != nil {
		return err
	}
	return node.SyncDirectory(filepath.Dir(path))
}

// copyDatabase reports whether the records need a repair, also if it then cannot write the copy.
func copyDatabase(sourcePath, targetPath string, logger *slog.Logger) (isChanged bool, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errUnreadablePage, cause)
		}
	}()
	// With ReadOnly, bbolt omits the scan for free pages, which checks the order of the keys.
	source, err := bbolt.Open(sourcePath, 0, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return false, err
	}
	defer source.Close()
	contents, err := mapFile(sourcePath)
	if err != nil {
		return false, err
	}
	defer func() { _ = syscall.Munmap(contents) }()
	err = source.View(func(transaction *bbolt.Tx) (err error) {
		var records []bucketEntry
		if records, isChanged, err = salvageRecords(transaction, contents, logger); err != nil {
			return err
		}
		target, err := bbolt.Open(targetPath, 0o600, &bbolt.Options{NoSync: true})
		if err != nil {
			return err
		}
		defer target.Close()
		return errors.Join(transaction.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
			if bytes.Equal(name, schema.Key.Name()) {
				return writeBucket(target, name, records)
			}
			return writeBucket(target, name, listEntries(bucket))
		}), target.Sync())
	})
	return isChanged, err
}

func mapFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return syscall.Mmap(int(file.Fd()), 0, int(info.Size()), syscall.PROT_READ, syscall.MAP_SHARED)
}

// salvageRecords returns the repaired records of the file with contents. They end with a put of metakv.LostRecordsKey
// if a key may have lost its current value, so that the copy is never installed without that mark.
func salvageRecords(transaction *bbolt.Tx, contents []byte, logger *slog.Logger) (records []bucketEntry, isChanged bool, err error) {
	keyBucket, metaBucket := transaction.Bucket(schema.Key.Name()), transaction.Bucket(schema.Meta.Name())
	reader := pageReader{contents: contents, pageBytes: transaction.DB().Info().PageSize, isReadByID: map[uint64]bool{}}
	if keyBucket.Root() == 0 { // A small bucket has no page of its own.
		reader.records = listEntries(keyBucket)
	} else if err := reader.readPage(uint64(keyBucket.Root())); err != nil {
		return nil, false, err
	}
	compaction, _ := parseRevision(metaBucket.Get(schema.ScheduledCompactKeyName))
	records, isChanged = repairRecords(reader.records, compaction.Main, logger)
	if reader.hasDamagedElement || reader.hasDamagedPageHeader {
		isChanged = true
		logger.Error("the recovery has found a damaged header", "is_page_header", reader.hasDamagedPageHeader)
	}
	// A damaged page id can lead to a free page, whose records are intact but out of order.
	slices.SortStableFunc(records, func(left, right bucketEntry) int { return bytes.Compare(left.key, right.key) })
	recordsByKey, lastRevision := indexCurrentRecords(records)
	revision := max(lastRevision.Main, compaction.Main)
	storedSum, sumBytes := binary.Uvarint(metaBucket.Get(recordstore.DigestKey))
	// Formats 2 and 3 have no digest, so nothing shows that their repair is complete.
	hasDigest := sumBytes != 0
	actualSum, isComplete := uint64(revision), hasDigest || !isChanged
	for key, record := range recordsByKey {
		actualSum += uint64(recordstore.ComputeKeyChecksum([]byte(key), mvcc.BytesToRev(record.key).Main))
		isComplete = isComplete && (record.isIntact() || !hasDigest && record.lacksChecksum())
	}
	if isComplete && (!hasDigest || storedSum == actualSum) {
		return records, isChanged, nil
	}
	if reader.hasDestroyedPage || reader.hasDamagedPageHeader && hasDigest {
		return nil, false, errUnreadablePage
	}
	logger.Error("the recovery may have lost records; the stores refuse this meta node until `rangefill cluster accept-old-meta`")
	additions := listExpiredKeys(recordsByKey, transaction.Bucket(schema.Lease.Name()))
	deletionCount := len(additions)
	if _, isMarked := recordsByKey[metakv.LostRecordsKey]; !isMarked {
		additions = append(additions, &mvccpb.KeyValue{Key: []byte(metakv.LostRecordsKey), CreateRevision: revision, ModRevision: revision, Version: 1})
	}
	for index, pair := range additions {
		// The additions join the last transaction, since the conditions in etcd's log depend on the later revisions.
		key := encodeRevision(mvcc.Revision{Main: revision, Sub: lastRevision.Sub + 1 + int64(index)}, index < deletionCount)
		value, err := proto.Marshal(pair)
		if err != nil {
			return nil, true, err
		}
		records, isChanged = append(records, bucketEntry{key, recordstore.PrependChecksum(key, value)}), true
	}
	return records, isChanged, nil
}

// listExpiredKeys returns the keys, without values, whose lease is not in leaseBucket: their deletion is lost, and etcd
// would never repeat it. It omits the records of keyspaces, whose lost version may be the adoption by a table.
func listExpiredKeys(recordsByKey map[string]bucketEntry, leaseBucket *bbolt.Bucket) (pairs []*mvccpb.KeyValue) {
	for key, record := range recordsByKey {
		var pair mvccpb.KeyValue
		_ = proto.Unmarshal(record.value, &pair) // indexCurrentRecords has decoded it.
		if pair.Lease == 0 || strings.HasPrefix(key, metakv.KeyspacePrefix) {
			continue
		}
		if leaseBucket == nil || leaseBucket.Get(binary.BigEndian.AppendUint64(nil, uint64(pair.Lease))) == nil {
			pairs = append(pairs, &mvccpb.KeyValue{Key: pair.Key})
		}
	}
	return pairs
}

// indexCurrentRecords returns the last record of each key that is not deleted. records is a result of repairRecords.
func indexCurrentRecords(records []bucketEntry) (recordsByKey map[string]bucketEntry, lastRevision mvcc.Revision) {
	recordsByKey, lastRevision = map[string]bucketEntry{}, mvcc.Revision{Main: 1}
	for _, record := range records {
		var pair mvccpb.KeyValue
		_ = proto.Unmarshal(record.value, &pair) // The record is intact, or repairRecord has decoded it.
		if lastRevision = mvcc.BytesToRev(record.key); mvcc.IsTombstone(record.key) {
			delete(recordsByKey, string(pair.Key))
		} else {
			recordsByKey[string(pair.Key)] = record
		}
	}
	return recordsByKey, lastRevision
}

// listEntries returns the order of the pages, which a damaged key does not change.
func listEntries(bucket *bbolt.Bucket) (entries []bucketEntry) {
	cursor := bucket.Cursor()
	for key, value := cursor.First(); key != nil; key, value = cursor.Next() {
		entries = append(entries, bucketEntry{key, value})
	}
	return entries
}

func writeBucket(database *bbolt.DB, name []byte, entries []bucketEntry) error {
	for {
		err := database.Update(func(transaction *bbolt.Tx) error {
			bucket, err := transaction.CreateBucketIfNotExists(name)
			for writtenBytes := 0; err == nil && len(entries) > 0 && writtenBytes < maxWriteBatchBytes; entries = entries[1:] {
				err = bucket.Put(entries[0].key, entries[0].value)
				writtenBytes += len(entries[0].value)
			}
			return err
		})
		if err != nil || len(entries) == 0 {
			return err
		}
	}
}

// parseRevision returns false where mvcc.BytesToRev would panic.
func parseRevision(key []byte) (revision mvcc.Revision, isValid bool) {
	if len(key) < revisionBytes || len(key) > revisionBytes+1 || key[8] != '_' || int8(key[0]) < 0 || int8(key[9]) < 0 {
		return mvcc.Revision{}, false
	}
	return mvcc.BytesToRev(key), true
}

func encodeRevision(revision mvcc.Revision, isTombstone bool) []byte {
	key := mvcc.RevToBytes(revision, mvcc.NewRevBytes())
	if isTombstone {
		key = append(key, 't')
	}
	return key
}

// repairRecords omits the records that cannot be decoded and the puts with a wrong checksum, and gives the others
// ascending revisions. It leaves the wrong checksums of deletions to recordstore.WriteChecksums.
func repairRecords(records []bucketEntry, compactedRevision int64, logger *slog.Logger) (repaired []bucketEntry, isChanged bool) {
	previous, intactIndex := mvcc.Revision{Main: 1}, 0
	for index, record := range records {
		for intactIndex = max(intactIndex, index); intactIndex < len(records) && !records[intactIndex].isIntact(); {
			intactIndex++
		}
		if intactIndex > index {
			end := mvcc.Revision{Main: math.MaxInt64}
			if intactIndex < len(records) {
				end = mvcc.BytesToRev(records[intactIndex].key)
			}
			replacement, isUsable := repairRecord(record, previous, end, compactedRevision)
			isReplaced := !isUsable || !bytes.Equal(replacement.key, record.key) || !bytes.Equal(replacement.value, record.value)
			isChanged = isChanged || isReplaced
			if isReplaced || !record.lacksChecksum() {
				logger.Error("the recovery has found a damaged record", "is_dropped", !isUsable, "is_repaired", replacement.isIntact(),
					"revision_key", fmt.Sprintf("%.18x", record.key), "new_revision_key", fmt.Sprintf("%x", replacement.key),
					"record_prefix", fmt.Sprintf("%.*q", maxLoggedRecordBytes, record.value))
			}
			if !isUsable {
				continue
			}
			record = replacement
		}
		repaired, previous = append(repaired, record), mvcc.BytesToRev(record.key)
	}
	return repaired, isChanged
}

// repairRecord gives record a revision between previous and end, both exclusive: the one that matches its checksum,
// or else the lowest plausible one. A deleted key thus stays deleted, and the database's revision does not jump.
func repairRecord(record bucketEntry, previous, end mvcc.Revision, compactedRevision int64) (repaired bucketEntry, isUsable bool) {
	if len(record.value) > recordstore.ChecksumFieldBytes && !record.lacksChecksum() {
		record = correctFlippedBit(record)
	}
	var pair mvccpb.KeyValue
	if proto.Unmarshal(record.value, &pair) != nil || len(pair.Key) == 0 {
		return bucketEntry{}, false
	}
	isTombstone := len(record.key) > revisionBytes
	makeEntry := func(revision mvcc.Revision) bucketEntry {
		return bucketEntry{encodeRevision(revision, isTombstone), record.value}
	}
	isInOrder := func(revision mvcc.Revision) bool { return revision.GreaterThan(previous) && end.GreaterThan(revision) }
	stored, _ := parseRevision(record.key)
	successor, declared := mvcc.Revision{Main: previous.Main, Sub: previous.Sub + 1}, mvcc.Revision{Main: pair.ModRevision}
	if declared.Main == previous.Main {
		declared = successor
	}
	// Only a compaction leaves gaps between revisions.
	nextWrite := mvcc.Revision{Main: max(previous.Main, compactedRevision) + 1}
	for _, revision := range []mvcc.Revision{stored, {Main: pair.ModRevision, Sub: stored.Sub}, declared, successor, nextWrite} {
		if entry := makeEntry(revision); isInOrder(revision) && recordstore.IsRecordIntact(entry.key, entry.value) {
			return entry, true
		}
	}
	// A damaged value could keep the leader from loading, or name the wrong keyspace. The digest checks all of a deletion.
	if !isTombstone && !record.lacksChecksum() {
		return bucketEntry{}, false
	}
	isStoredPlausible := stored.Main == declared.Main || stored.Main <= nextWrite.Main && (!isInOrder(declared) || declared.GreaterThan(stored))
	if isStoredPlausible && isInOrder(stored) {
		return makeEntry(stored), true
	}
	for _, revision := range []mvcc.Revision{declared, successor} {
		if isInOrder(revision) {
			return makeEntry(revision), true
		}
	}
	return bucketEntry{}, false
}

// correctFlippedBit returns a copy of record with recordstore.ChecksumTag, and without the single flipped bit that explains its
// checksum, if there is one. CRC-32C has a Hamming distance of 4 up to 256 MiB, so no two flips look like one.
func correctFlippedBit(record bucketEntry) bucketEntry {
	keyBytes, pair := len(record.key), record.value[recordstore.ChecksumFieldBytes:]
	actual, stored := recordstore.MakeChecksumField(record.key, pair), record.value[1:recordstore.ChecksumFieldBytes]
	syndrome := binary.LittleEndian.Uint32(actual[1:]) ^ binary.LittleEndian.Uint32(stored)
	codeword := slices.Concat(record.key, pair, stored)
	for bit, bitSyndrome := 8*len(codeword)-1, uint32(1<<31); bit >= 0; bit-- {
		if bitSyndrome == syndrome {
			codeword[bit/8] ^= 1 << (bit % 8)
			break
		}
		bitSyndrome = bitSyndrome>>1 ^ bitSyndrome&1*crc32.Castagnoli
	}
	checksumOffset := keyBytes + len(pair)
	return bucketEntry{codeword[:keyBytes], slices.Concat([]byte{recordstore.ChecksumTag}, codeword[checksumOffset:], codeword[keyBytes:checksumOffset])}
}
