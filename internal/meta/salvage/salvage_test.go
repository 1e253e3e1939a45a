package salvage

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/meta/databasetest"
	"rangefill/internal/meta/recordstore"
)

const historyCompactedRevision, historyLastRevision = 8, 12

var discardLogger = slog.New(slog.DiscardHandler)

func openChecksummedStore(t *testing.T) (string, backend.Backend, *recordstore.Store) {
	path, database, store := databasetest.OpenDatabase(t)
	return path, database, recordstore.New(store, nil)
}

// writeHistory returns the path of a closed database that has the keys "counter" and "table", and the records of that database.
func writeHistory(t *testing.T, hasChecksums bool) (path string, records []bucketEntry) {
	sourcePath, database, store := openChecksummedStore(t)
	if hasChecksums {
		require.NoError(t, store.Restore(database))
	}
	store.Put([]byte("table"), make([]byte, os.Getpagesize()/2), lease.NoLease)
	for store.Rev() < historyCompactedRevision {
		store.Put([]byte("counter"), nil, lease.NoLease)
	}
	compaction, err := store.Compact(traceutil.TODO(), historyCompactedRevision)
	require.NoError(t, err)
	<-compaction
	transaction := store.Write(traceutil.TODO())
	for _, key := range []string{"lock_1", "lock_2", "lock_3"} {
		transaction.Put([]byte(key), nil, lease.NoLease)
	}
	transaction.End()
	store.DeleteRange([]byte("lock_1"), []byte("lock_3"))
	store.Put([]byte("counter"), []byte("latest"), lease.NoLease)
	store.DeleteRange([]byte("lock_3"), nil)
	database.ForceCommit()
	snapshot, _ := beginRead(t, databasetest.CopyDatabase(t, sourcePath))
	for _, record := range listEntries(snapshot.Bucket(schema.Key.Name())) {
		records = append(records, bucketEntry{slices.Clone(record.key), slices.Clone(record.value)})
	}
	return databasetest.CopyDatabase(t, sourcePath), records
}

func TestRepairKeepsOrderAfterEveryBitFlipInRevision(t *testing.T) {
	for _, hasChecksums := range []bool{true, false} {
		_, expected := writeHistory(t, hasChecksums)
		_, isChanged := repairRecords(expected, historyCompactedRevision, discardLogger)
		require.False(t, isChanged)
		for damagedIndex, record := range expected {
			for bit := range 8 * len(record.key) {
				damaged := slices.Clone(expected)
				damaged[damagedIndex].key = slices.Clone(record.key)
				damaged[damagedIndex].key[bit/8] ^= 1 << (bit % 8)
				actual, _ := repairRecords(damaged, historyCompactedRevision, discardLogger)
				if hasChecksums {
					require.Equal(t, expected, actual, "damagedIndex=%d bit=%d", damagedIndex, bit)
				}
				require.Len(t, actual, len(expected))
				for index, entry := range actual {
					require.Equal(t, mvcc.IsTombstone(expected[index].key), mvcc.IsTombstone(entry.key))
					require.LessOrEqual(t, mvcc.BytesToRev(entry.key).Main, int64(historyLastRevision))
					require.True(t, index == 0 || mvcc.BytesToRev(entry.key).GreaterThan(mvcc.BytesToRev(actual[index-1].key)))
				}
			}
		}
	}
}

func TestSalvagedDatabaseOpens(t *testing.T) {
	for name, test := range map[string]struct {
		recordIndex, offset int
		mask                byte
		expectedLog         string
	}{
		"intact":                  {},
		"revision of put":         {0, 5, 1, "is_dropped=false.*table"},
		"revision of tombstone":   {5, 5, 1, "is_dropped=false.*lock_1"},
		"last revision":           {8, 5, 1, "is_dropped=false.*lock_3"},
		"checksum tag":            {0, revisionBytes, 2, "is_dropped=false.*table"},
		"length of key":           {7, revisionBytes + recordstore.ChecksumFieldBytes + 1, 64, "is_dropped=false.*counter"},
		"two bits of deleted put": {2, revisionBytes + recordstore.ChecksumFieldBytes + 1, 96, "is_dropped=true.*lock_1"},
		"two bits of current put": {7, revisionBytes + recordstore.ChecksumFieldBytes + 1, 96, "(?s)is_dropped=true.*counter.*accept-old-meta"},
		"two bits of value":       {0, 100, 3, "(?s)is_dropped=true.*table.*accept-old-meta"},
	} {
		t.Run(name, func(t *testing.T) {
			path, records := writeHistory(t, true)
			var log bytes.Buffer
			logger := slog.New(slog.NewTextHandler(&log, nil))
			retiredDirectory, record := t.TempDir(), records[test.recordIndex]
			contents, err := os.ReadFile(path)
			require.NoError(t, err)
			damaged := slices.Concat(record.key, record.value)
			damaged[test.offset] ^= test.mask
			contents = bytes.ReplaceAll(contents, slices.Concat(record.key, record.value), damaged)
			require.NoError(t, os.WriteFile(path, contents, 0o600))

			for attempt := range 2 {
				require.NoError(t, RepairDatabase(path, filepath.Join(retiredDirectory, strconv.Itoa(attempt)), logger))
			}
			database := backend.NewDefaultBackend(zap.NewNop(), path)
			defer database.Close()
			store := mvcc.New(zap.NewNop(), database, &lease.FakeLessor{}, mvcc.StoreConfig{})
			defer store.Close()
			result, err := store.Range(t.Context(), []byte{0}, []byte{}, mvcc.RangeOptions{})
			require.NoError(t, err)
			require.EqualValues(t, historyLastRevision, result.Rev)
			expectedKeys := []string{"counter", "table"}
			if strings.HasSuffix(test.expectedLog, "accept-old-meta") {
				expectedKeys = slices.Insert(expectedKeys, 1, metakv.LostRecordsKey)
			}
			if strings.Contains(test.expectedLog, "is_dropped=true.*table") {
				expectedKeys = expectedKeys[:len(expectedKeys)-1]
			}
			require.Len(t, result.KVs, len(expectedKeys))
			for index, pair := range result.KVs {
				require.Equal(t, expectedKeys[index], string(pair.Key))
			}

			retiredPaths, err := filepath.Glob(filepath.Join(retiredDirectory, "*"))
			require.NoError(t, err)
			if test.mask == 0 {
				require.Empty(t, retiredPaths)
				require.Empty(t, log.String())
				return
			}
			require.Regexp(t, test.expectedLog, log.String())
			require.Len(t, retiredPaths, 1)
			retired, err := os.ReadFile(retiredPaths[0])
			require.NoError(t, err)
			require.True(t, bytes.Equal(contents, retired))
		})
	}
}
