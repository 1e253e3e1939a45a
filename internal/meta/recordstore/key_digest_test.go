package recordstore

import (
	"math/rand/v2"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"

	"rangefill/internal/meta/databasetest"
)

func TestHiddenRecordIsDamageUntilRecovery(t *testing.T) {
	const elementCountOffset = 10
	for name, test := range map[string]struct {
		isDeleted   bool
		hiddenCount byte
	}{"put": {false, 1}, "deletion": {true, 1}, "put and deletion": {true, 2}} {
		t.Run(name, func(t *testing.T) {
			damagedReadCount := 0
			path, database, store := openChecksummedStore(t, func() { damagedReadCount++ })
			// A smaller bucket has no page of its own.
			store.Put([]byte("first_key"), make([]byte, os.Getpagesize()/2), lease.NoLease)
			require.NoError(t, store.Restore(database))
			store.Put([]byte("last_key"), nil, lease.NoLease)
			if test.isDeleted {
				store.DeleteRange([]byte("last_key"), nil)
			}
			database.ForceCommit()
			databasetest.ChangePageHeaders(t, path, "last_key", func(header []byte) { header[elementCountOffset] -= test.hiddenCount })
			for restartCount := range 2 {
				require.NoError(t, store.Restore(database))
				require.ErrorIs(t, store.CheckRecords(), ErrDamagedRecord)
				require.Equal(t, restartCount+1, damagedReadCount)
				store.Put([]byte("last_key"), nil, lease.NoLease)
			}
			WriteChecksums(database, true)
			require.NoError(t, store.Restore(database))
			require.NoError(t, store.CheckRecords())
		})
	}
}

func TestKeyDigestMatchesAcrossCompactionsAndRestarts(t *testing.T) {
	_, database, store := openChecksummedStore(t, func() { t.Error("an intact database was reported as damaged") })
	random := rand.New(rand.NewPCG(1, 1))
	for round := range 10 {
		// Restore interrupts the previous round's compaction, and resumes it.
		require.NoError(t, store.Restore(database))
		require.NoError(t, store.CheckRecords())
		for range 1000 {
			transaction := store.Write(traceutil.TODO())
			for _, number := range random.Perm(50)[:3] {
				if key := []byte(strconv.Itoa(number)); random.IntN(3) == 0 {
					transaction.DeleteRange(key, nil)
				} else {
					transaction.Put(key, nil, lease.NoLease)
				}
			}
			transaction.End()
		}
		if round%3 == 0 {
			store.DeleteRange([]byte{0}, []byte{})
			require.NoError(t, database.Defrag())
		}
		_, err := store.Compact(traceutil.TODO(), store.Rev()-int64(round%2))
		require.NoError(t, err)
	}
}
