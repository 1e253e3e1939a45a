package recordstore

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"rangefill/internal/meta/databasetest"
)

func openChecksummedStore(t *testing.T, onDamagedRead func()) (string, backend.Backend, *Store) {
	path, database, store := databasetest.OpenDatabase(t)
	return path, database, New(store, onDamagedRead)
}

func TestRecordChecksumsFromUpgradeToRecovery(t *testing.T) {
	damagedReadCount := 0
	path, database, store := openChecksummedStore(t, func() { damagedReadCount++ })
	for index := range 2 * recordsPerPage {
		store.Put([]byte(strconv.Itoa(index)), nil, lease.NoLease)
	}
	store.DeleteRange([]byte("7"), nil)
	store.Put([]byte("table"), []byte("default_0"), lease.NoLease)
	listPairs := func() (pairs []string) {
		result, err := store.Range(t.Context(), []byte{0}, []byte{}, mvcc.RangeOptions{})
		require.NoError(t, err)
		for _, pair := range result.KVs {
			pairs = append(pairs, fmt.Sprintf("%q %q %d %d %d %d", pair.Key, pair.Value, pair.CreateRevision, pair.ModRevision, pair.Version, pair.Lease))
		}
		return pairs
	}
	expected := listPairs()

	require.NoError(t, store.Restore(database))
	require.NoError(t, store.CheckRecords())
	require.Equal(t, expected, listPairs())
	require.Zero(t, damagedReadCount)

	databasetest.ReplaceBytes(t, path, "default_0", "default_1")
	require.NoError(t, store.Restore(database))
	require.ErrorIs(t, store.CheckRecords(), ErrDamagedRecord)
	require.Equal(t, 1, damagedReadCount)

	expected = listPairs()
	require.Equal(t, 1, WriteChecksums(database, true))
	require.NoError(t, store.CheckRecords())
	require.Equal(t, expected, listPairs())
}

func TestUpgradeReusesSpaceOfOldRecords(t *testing.T) {
	_, database, store := openChecksummedStore(t, nil)
	for range 400 {
		store.Put([]byte("table"), make([]byte, 80<<10), lease.NoLease)
	}
	database.ForceCommit()
	previousBytes := database.Size()
	require.NoError(t, store.Restore(database))
	require.NoError(t, store.CheckRecords())
	require.Less(t, database.Size(), previousBytes*7/4)
}

func TestDamagedPageHeaderLeavesDatabaseUnlocked(t *testing.T) {
	path, database, store := openChecksummedStore(t, nil)
	require.NoError(t, store.Restore(database))
	store.Put([]byte("last_key"), make([]byte, os.Getpagesize()/2), lease.NoLease)
	database.ForceCommit()
	databasetest.ChangePageHeaders(t, path, "last_key", func(header []byte) { header[0] ^= 1 })
	require.ErrorIs(t, store.CheckRecords(), ErrDamagedRecord)
	database.ForceCommit()
}

func TestHistoryNeedsEveryRevision(t *testing.T) {
	var revisionKeys [][]byte
	for _, revision := range []mvcc.Revision{{Main: 2}, {Main: 3}, {Main: 4}, {Main: 4, Sub: 1}} {
		revisionKeys = append(revisionKeys, mvcc.RevToBytes(revision, mvcc.NewRevBytes()))
	}
	require.True(t, hasAllRevisions(revisionKeys, 1, 5))
	require.True(t, hasAllRevisions(nil, 9, 5))
	for index := range 3 {
		require.False(t, hasAllRevisions(slices.Delete(slices.Clone(revisionKeys), index, index+1), 2, 5), "index=%d", index)
	}
}
