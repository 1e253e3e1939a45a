package salvage

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/meta/databasetest"
	"rangefill/internal/meta/recordstore"
)

func TestSalvageWithoutDigestKeepsRecordsAfterBitFlipInPageHeader(t *testing.T) {
	path := writeDatabase(t, 30, false)
	transaction, contents := beginRead(t, path)
	bucket := transaction.Bucket(schema.Key.Name())
	expected, branch := listEntries(bucket), contents[int(bucket.Root())*os.Getpagesize():]
	pages := [][]byte{branch}
	for index := range int(binary.NativeEndian.Uint16(branch[pageCountOffset:])) {
		pageID := binary.NativeEndian.Uint64(branch[pageHeaderBytes+index*elementBytes+elementBytes/2:])
		pages = append(pages, contents[int(pageID)*os.Getpagesize():])
	}
	for index, page := range pages {
		for bit := 8*pageHeaderBytes - 1; bit >= 0; bit-- {
			page[bit/8] ^= 1 << (bit % 8)
			actual, _, err := salvageRecords(transaction, contents, discardLogger)
			require.NoError(t, err, "page=%d bit=%d", index, bit)
			require.True(t, areRecordsEqual(expected, actual[:min(len(expected), len(actual))]), "page=%d bit=%d", index, bit)
			if bit/8 < pageCountOffset+2 { // The reader ignores the count of overflow pages.
				recordsByKey, _ := indexCurrentRecords(actual)
				require.Contains(t, recordsByKey, metakv.LostRecordsKey, "page=%d bit=%d", index, bit)
			}
			page[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func TestSalvageKeepsNoDamagedValueOrExpiredKey(t *testing.T) {
	const liveLease, revokedLease = 1, 2
	keyspaceKey := metakv.MakeKeyspaceKey(1)
	sourcePath, database, store := openChecksummedStore(t)
	require.NoError(t, store.Restore(database))
	transaction := database.BatchTx()
	transaction.LockOutsideApply()
	schema.UnsafeCreateLeaseBucket(transaction)
	schema.MustUnsafePutLease(transaction, &leasepb.Lease{ID: liveLease, TTL: 10})
	transaction.Unlock()
	store.Put([]byte("counter"), []byte("previous"), lease.NoLease)
	store.Put([]byte("counter"), []byte("latest"), lease.NoLease)
	store.Put([]byte("lock"), []byte("held"), revokedLease)
	store.DeleteRange([]byte("lock"), nil)
	store.Put([]byte(keyspaceKey), nil, revokedLease)
	store.Put([]byte(keyspaceKey), nil, lease.NoLease)
	store.Put([]byte("owner"), []byte("worker"), liveLease)
	database.ForceCommit()
	var records [][]byte
	snapshot, _ := beginRead(t, databasetest.CopyDatabase(t, sourcePath))
	for _, record := range listEntries(snapshot.Bucket(schema.Key.Name())) {
		records = append(records, slices.Concat(record.key, record.value))
	}

	const keyLengthOffset = revisionBytes + recordstore.ChecksumFieldBytes + 1
	for name, test := range map[string]struct {
		recordIndex, offset int
		expectedCounter     string
		hasLostRecords      bool
	}{
		"key of replaced version": {0, keyLengthOffset + 1, "latest", false},
		"current value":           {1, len(records[1]) - 1, "previous", true},
		"checksum of deletion":    {3, revisionBytes + 1, "latest", false},
		"deletion of leased key":  {3, keyLengthOffset, "latest", true},
		"adoption of keyspace":    {5, keyLengthOffset, "latest", true},
	} {
		t.Run(name, func(t *testing.T) {
			path, damaged := databasetest.CopyDatabase(t, sourcePath), slices.Clone(records[test.recordIndex])
			damaged[test.offset] ^= 96
			contents, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(contents, records[test.recordIndex], damaged), 0o600))
			for range 2 {
				require.NoError(t, RepairDatabase(path, filepath.Join(t.TempDir(), "retired"), discardLogger))
			}

			database := backend.NewDefaultBackend(zap.NewNop(), path)
			defer database.Close()
			store := mvcc.New(zap.NewNop(), database, &lease.FakeLessor{}, mvcc.StoreConfig{})
			defer store.Close()
			result, err := store.Range(t.Context(), []byte{0}, []byte{}, mvcc.RangeOptions{})
			require.NoError(t, err)
			expected, actual := map[string]string{"counter": test.expectedCounter, keyspaceKey: "", "owner": "worker"}, map[string]string{}
			if test.hasLostRecords {
				expected[metakv.LostRecordsKey] = ""
			}
			for _, pair := range result.KVs {
				actual[string(pair.Key)] = string(pair.Value)
			}
			require.Equal(t, expected, actual)
		})
	}
}

func TestSalvageCorrectsOffsetThatSelectsAnotherRecord(t *testing.T) {
	const recordCount, recordBytes, valueBytes = 20, 64, 28
	sourcePath, database, store := openChecksummedStore(t)
	require.NoError(t, store.Restore(database))
	for index := range recordCount {
		store.Put([]byte{'k', 'e', 'y', byte(index)}, make([]byte, valueBytes), lease.NoLease)
	}
	database.ForceCommit()
	transaction, contents := beginRead(t, databasetest.CopyDatabase(t, sourcePath))
	bucket := transaction.Bucket(schema.Key.Name())
	expected, page := listEntries(bucket), contents[int(bucket.Root())*os.Getpagesize():]
	require.Len(t, expected[0].value, recordBytes-revisionBytes)
	for bit := range 8 * (pageHeaderBytes + recordCount*elementBytes) {
		page[bit/8] ^= 1 << (bit % 8)
		actual, _, err := salvageRecords(transaction, contents, slog.New(slog.DiscardHandler))
		require.NoError(t, err, "bit=%d", bit)
		require.True(t, areRecordsEqual(expected, actual), "bit=%d", bit)
		page[bit/8] ^= 1 << (bit % 8)
	}
}
