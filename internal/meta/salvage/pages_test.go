package salvage

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"rangefill/internal/meta/databasetest"
	"rangefill/internal/meta/recordstore"
)

// writeDatabase returns the path of a closed database that has had writeCount puts, some deletions and a compaction.
func writeDatabase(t *testing.T, writeCount int, hasChecksums bool) string {
	sourcePath, database, store := openChecksummedStore(t)
	if hasChecksums {
		require.NoError(t, store.Restore(database))
	}
	for index := range writeCount {
		key := []byte("key_" + strconv.Itoa(index%(writeCount/2)))
		store.Put(key, make([]byte, []int{0, 50, 20, 2 * os.Getpagesize(), 100}[index%5]), lease.NoLease)
		if index%7 == 1 {
			store.DeleteRange(key, nil)
		}
	}
	compaction, err := store.Compact(traceutil.TODO(), store.Rev()*3/4)
	require.NoError(t, err)
	<-compaction
	database.ForceCommit()
	return databasetest.CopyDatabase(t, sourcePath)
}

func beginRead(t *testing.T, path string) (transaction *bbolt.Tx, contents []byte) {
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true})
	require.NoError(t, err)
	t.Cleanup(func() { _ = database.Close() })
	transaction, err = database.Begin(false)
	require.NoError(t, err)
	t.Cleanup(func() { _ = transaction.Rollback() })
	contents, err = os.ReadFile(path)
	require.NoError(t, err)
	return transaction, contents
}

func areRecordsEqual(expected, actual []bucketEntry) bool {
	return slices.EqualFunc(expected, actual, func(left, right bucketEntry) bool {
		return bytes.Equal(left.key, right.key) && bytes.Equal(left.value, right.value)
	})
}

func TestSalvageDoesNotChangeIntactDatabase(t *testing.T) {
	for _, hasChecksums := range []bool{true, false} {
		for _, writeCount := range []int{2, 4, 30, 3000} {
			path := writeDatabase(t, writeCount, hasChecksums)
			transaction, contents := beginRead(t, path)
			actual, isChanged, err := salvageRecords(transaction, contents, discardLogger)
			require.NoError(t, err)
			require.False(t, isChanged)
			require.True(t, areRecordsEqual(listEntries(transaction.Bucket(schema.Key.Name())), actual))
		}
	}
}

func TestSalvageCorrectsEveryBitFlipInHeadersAndRecords(t *testing.T) {
	path := writeDatabase(t, 30, true)
	transaction, contents := beginRead(t, path)
	bucket := transaction.Bucket(schema.Key.Name())
	expected, branch := listEntries(bucket), contents[int(bucket.Root())*os.Getpagesize():]
	require.EqualValues(t, branchPageFlag, binary.NativeEndian.Uint16(branch[pageFlagsOffset:]))
	const childIDOffset, flippedLeafBytes = pageHeaderBytes + elementBytes/2, 300
	leaf := contents[int(binary.NativeEndian.Uint64(branch[childIDOffset:]))*os.Getpagesize():]
	for name, region := range map[string][]byte{"branch": branch[:childIDOffset], "leaf": leaf[:flippedLeafBytes]} {
		for bit := range 8 * len(region) {
			region[bit/8] ^= 1 << (bit % 8)
			actual, _, err := salvageRecords(transaction, contents, discardLogger)
			require.NoError(t, err, "page=%s bit=%d", name, bit)
			require.True(t, areRecordsEqual(expected, actual), "page=%s bit=%d", name, bit)
			region[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func TestSalvageRejectsLostPageWithoutChange(t *testing.T) {
	path := writeDatabase(t, 30, true)
	transaction, expected := beginRead(t, path)
	clear(expected[int(transaction.Bucket(schema.Key.Name()).Root())*os.Getpagesize():][:os.Getpagesize()])
	require.NoError(t, os.WriteFile(path, expected, 0o600))
	require.ErrorIs(t, RepairDatabase(path, filepath.Join(t.TempDir(), "retired"), discardLogger), errUnreadablePage)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestSalvageCorrectsEveryBitFlipInHeaderOfRootPage(t *testing.T) {
	intactPath := writeDatabase(t, 30, true)
	expectedPath := databasetest.CopyDatabase(t, intactPath)
	require.NoError(t, RepairDatabase(expectedPath, filepath.Join(t.TempDir(), "retired"), discardLogger))
	for bit := range 8 * pageHeaderBytes {
		path := databasetest.CopyDatabase(t, intactPath)
		databasetest.ChangePageHeaders(t, path, string(recordstore.DigestKey), func(header []byte) { header[bit/8] ^= 1 << (bit % 8) })
		require.NoError(t, RepairDatabase(path, filepath.Join(t.TempDir(), "retired"), discardLogger), "bit=%d", bit)
		require.Equal(t, readAllBuckets(t, expectedPath), readAllBuckets(t, path), "bit=%d", bit)
	}
}

func readAllBuckets(t *testing.T, path string) map[string][]string {
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true})
	require.NoError(t, err)
	defer database.Close()
	pairsByBucket := map[string][]string{}
	require.NoError(t, database.View(func(transaction *bbolt.Tx) error {
		return transaction.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
			for _, entry := range listEntries(bucket) {
				pairsByBucket[string(name)] = append(pairsByBucket[string(name)], string(entry.key), string(entry.value))
			}
			return nil
		})
	}))
	return pairsByBucket
}

func TestFailedCopyReportsDamage(t *testing.T) {
	path := writeDatabase(t, 30, true)
	databasetest.ReplaceBytes(t, path, "key_12", "lost_1")
	isChanged, err := copyDatabase(path, filepath.Join(t.TempDir(), "absent", "db"), discardLogger)
	require.Error(t, err)
	require.True(t, isChanged)
}
