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

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	testRangeID        = 1
	testFileFrameCount = 3
	// testFrameBytes is the space of both copies of a small frame.
	testFrameBytes = 2 * 4096
)

// testDisk is one life of a store with one log.
type testDisk struct {
	fileSystem *vfs.MemFS
	db         *pebble.DB
	wal        *WAL
	// initialCounts is what OpenWAL has found.
	initialCounts SyncCounts
	log           *Log
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func openDisk(t require.TestingT, fileSystem *vfs.MemFS) *testDisk {
	db, err := pebble.Open("db", &pebble.Options{FS: fileSystem, Logger: silentLogger{pebble.DefaultLogger}})
	require.NoError(t, err)
	record := &pb.LogRecord{}
	if value, closer, err := db.Get(MakeRecordKey(testRangeID, LogRecordKind)); err == nil {
		require.NoError(t, errors.Join(record.UnmarshalVT(value), closer.Close()))
	}
	disk := &testDisk{fileSystem: fileSystem, db: db, log: New(db, testRangeID, record)}
	disk.wal, err = OpenWAL(WALConfig{FS: fileSystem, Directory: "wal", DB: db, Random: concurrency.System, MaxFileBytes: testFileFrameCount * testFrameBytes})
	require.NoError(t, err)
	disk.initialCounts = disk.wal.GetSyncCounts()
	require.NoError(t, disk.wal.Replay(disk.log.Replay))
	disk.saveLog(t)
	require.NoError(t, disk.wal.Start())
	return disk
}

func (disk *testDisk) saveLog(t require.TestingT) {
	batch := disk.db.NewBatch()
	require.NoError(t, errors.Join(disk.log.Save(batch), batch.Commit(pebble.Sync)))
}

// appendDurably syncs only what Append asks for, and runs the checkpoint that the WAL asks for.
func (disk *testDisk) appendDurably(t require.TestingT, entries []*raftpb.Entry) {
	batch := disk.db.NewBatch()
	isInWAL, err := disk.log.Append(batch, disk.wal, entries)
	require.NoError(t, errors.Join(err, batch.Commit(&pebble.WriteOptions{Sync: !isInWAL})))
	hasRetiredFile, err := disk.wal.BeginSync().WriteAndWait()
	require.NoError(t, err)
	if hasRetiredFile {
		disk.saveLog(t)
		require.NoError(t, disk.wal.RecycleFile())
	}
}

func (disk *testDisk) simulatePowerLoss(t require.TestingT) *testDisk {
	survivor := disk.fileSystem.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, disk.db.Close())
	restarted := openDisk(t, survivor)
	require.NoError(t, restarted.wal.GetDamage())
	require.Equal(t, disk.wal.GetSyncCounts(), restarted.initialCounts)
	return restarted
}

func makeEntries(firstIndex, count, term uint64) (entries []*raftpb.Entry) {
	for index := firstIndex; index < firstIndex+count; index++ {
		entries = append(entries, &raftpb.Entry{Index: new(index), Term: new(term), Data: []byte{byte(index), byte(term)}})
	}
	return entries
}

// TestLogMatchesMemoryStorage compares random operations and power losses with etcd-Raft's reference storage.
func TestLogMatchesMemoryStorage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		disk, expected, term := openDisk(t, vfs.NewCrashableMem()), raft.NewMemoryStorage(), uint64(1)
		defer func() { require.NoError(t, disk.db.Close()) }()
		drawIndex := func(extraCount uint64) uint64 {
			return rapid.Uint64Range(disk.log.Record.TruncatedIndex, disk.log.Record.LastIndex+extraCount).Draw(t, "index")
		}
		appendEntries := func(firstIndex uint64) {
			entries := makeEntries(firstIndex, rapid.Uint64Range(1, 4).Draw(t, "entry count"), term)
			disk.appendDurably(t, entries)
			require.NoError(t, expected.Append(entries))
		}
		truncateLog := func(index uint64) {
			batch := disk.db.NewBatch()
			require.NoError(t, errors.Join(disk.log.Truncate(batch, index), batch.Commit(pebble.NoSync)))
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				for range rapid.IntRange(1, 3).Draw(t, "append count") {
					appendEntries(disk.log.Record.LastIndex + 1)
				}
			},
			"overwrite": func(*rapid.T) {
				term++
				appendEntries(drawIndex(0) + 1)
			},
			"truncate": func(*rapid.T) {
				index := drawIndex(0)
				truncateLog(index)
				_ = expected.Compact(index) // It refuses an index that is already compacted.
			},
			"restore": func(t *rapid.T) {
				term++
				index, batch := drawIndex(3)+1, disk.db.NewBatch()
				disk.saveLog(t)
				restored, err := disk.log.Restore(batch, index, term)
				require.NoError(t, errors.Join(err, batch.Commit(pebble.NoSync)))
				require.NoError(t, expected.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: new(term)}}))
				// The append must make the unsynced snapshot durable too.
				disk.log = restored
				appendEntries(index + 1)
			},
			"evict": func(*rapid.T) { disk.log.EvictEntries(drawIndex(0)) },
			"power loss": func(t *rapid.T) {
				truncatedIndex := disk.log.Record.TruncatedIndex
				disk = disk.simulatePowerLoss(t)
				require.GreaterOrEqual(t, disk.log.Record.LastIndex, truncatedIndex)
				truncateLog(truncatedIndex) // A truncation may be lost.
			},
			"": func(t *rapid.T) { requireSameLog(t, disk.db, disk.log, expected) },
		})
		require.NoError(t, disk.log.Destroy(disk.db))
		require.Zero(t, countEntries(t, disk.db, testRangeID))
	})
}

// A recycled file still holds the rows of its earlier use, which may have any bytes.
func TestReplayIgnoresAFrameInsideStaleEntryData(t *testing.T) {
	disk := openDisk(t, vfs.NewCrashableMem())
	frame := appendToFrame(nil, testRangeID, 0, makeEntries(5, 1, 1))
	// With consecutive numbers, this would be the sequence number of the file's next use.
	writeFrameHeader(frame, disk.wal.lastSequence+1)
	const entryHeaderBytes = 6
	carrier := makeEntries(2, 1, 1)
	carrier[0].Data = append(make([]byte, testFrameBytes-frameHeaderLength-entryHeaderBytes), frame...)
	disk.appendDurably(t, makeEntries(1, 1, 1))
	disk.appendDurably(t, carrier)

	disk = disk.simulatePowerLoss(t)
	// Entry 3 goes to Pebble, and entry 4 to the frame that precedes the embedded one.
	disk.appendDurably(t, makeEntries(3, 1, 1))
	disk.appendDurably(t, makeEntries(4, 1, 1))
	disk = disk.simulatePowerLoss(t)
	require.Equal(t, uint64(4), disk.log.Record.LastIndex)
	require.NoError(t, disk.db.Close())
}

func requireSameLog(t *rapid.T, db *pebble.DB, log *Log, expected *raft.MemoryStorage) {
	firstIndex, _ := expected.FirstIndex()
	lastIndex, _ := expected.LastIndex()
	require.Equal(t, [2]uint64{firstIndex, lastIndex}, [2]uint64{log.Record.TruncatedIndex + 1, log.Record.LastIndex})
	require.Equal(t, max(log.storedIndex+1, firstIndex)-firstIndex, countEntries(t, db, log.rangeID))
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
