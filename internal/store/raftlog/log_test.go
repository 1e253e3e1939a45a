package raftlog

import (
	"errors"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"rangefill/internal/rpc/pb"
)

// TestLogMatchesMemoryStorage compares random operations with etcd-Raft's reference storage.
func TestLogMatchesMemoryStorage(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	var rangeID uint64
	rapid.Check(t, func(t *rapid.T) {
		rangeID++
		log, expected, term := New(db, rangeID, &pb.LogRecord{}), raft.NewMemoryStorage(), uint64(1)
		require.NoError(t, log.Save(db))
		drawIndex := func(extraCount uint64) uint64 {
			return rapid.Uint64Range(log.Record.TruncatedIndex, log.Record.LastIndex+extraCount).Draw(t, "index")
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				term += rapid.Uint64Range(0, 1).Draw(t, "term increment")
				var entries []*raftpb.Entry
				firstIndex := drawIndex(0) + 1
				for offset := range rapid.Uint64Range(1, 4).Draw(t, "entry count") {
					entries = append(entries, &raftpb.Entry{Index: new(firstIndex + offset), Term: new(term), Data: []byte{byte(offset)}})
				}
				require.NoError(t, log.Append(db, entries))
				require.NoError(t, expected.Append(entries))
			},
			"truncate": func(t *rapid.T) {
				index := drawIndex(0)
				require.NoError(t, log.Truncate(db, index))
				_ = expected.Compact(index) // It refuses an index that is already compacted.
			},
			"restore": func(t *rapid.T) {
				term++
				index := drawIndex(3) + 1
				log, err = log.Restore(db, index, term)
				require.NoError(t, err)
				require.NoError(t, expected.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: new(term)}}))
			},
			"evict": func(*rapid.T) { log.EvictEntries(drawIndex(0)) },
			"reload": func(t *rapid.T) {
				value, closer, err := db.Get(MakeRecordKey(rangeID, LogRecordKind))
				require.NoError(t, err)
				record := &pb.LogRecord{}
				require.NoError(t, errors.Join(record.UnmarshalVT(value), closer.Close()))
				iterator, err := db.NewIter(nil)
				require.NoError(t, err)
				log, err = Load(db, iterator, rangeID, record)
				require.NoError(t, errors.Join(err, iterator.Close()))
			},
			"": func(t *rapid.T) { requireSameLog(t, db, log, expected) },
		})
		require.NoError(t, log.Destroy(db))
		require.Zero(t, countEntries(t, db, rangeID))
	})
}

func requireSameLog(t *rapid.T, db *pebble.DB, log *Log, expected *raft.MemoryStorage) {
	firstIndex, _ := expected.FirstIndex()
	lastIndex, _ := expected.LastIndex()
	require.Equal(t, [2]uint64{firstIndex, lastIndex}, [2]uint64{log.Record.TruncatedIndex + 1, log.Record.LastIndex})
	require.Equal(t, lastIndex+1-firstIndex, countEntries(t, db, log.rangeID))
	for index := range lastIndex + 2 {
		expectedTerm, expectedErr := expected.Term(index)
		actualTerm, err := log.Term(index)
		require.Equal(t, expectedErr, err)
		require.Equal(t, expectedTerm, actualTerm)
	}
	if firstIndex <= lastIndex {
		expectedEntries, _ := expected.Entries(firstIndex, lastIndex+1, math.MaxUint64)
		entries, err := log.Entries(firstIndex, lastIndex+1, math.MaxUint64)
		require.NoError(t, err)
		require.Equal(t, raft.DescribeEntries(expectedEntries, nil), raft.DescribeEntries(entries, nil))
	}
}

func countEntries(t *rapid.T, db *pebble.DB, rangeID uint64) (entryCount uint64) {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: makeEntryKey(rangeID, 0), UpperBound: makeEntryKey(rangeID+1, 0)})
	require.NoError(t, err)
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		entryCount++
	}
	require.NoError(t, iterator.Close())
	return entryCount
}
