package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/files"
)

const (
	defaultMaxFileBytes = 16 << 20
	// maxRetainedBufferBytes limits the memory that a burst of large entries leaves behind.
	maxRetainedBufferBytes = 1 << 20
)

// SyncCounts measures how much a disk has synced in all. A copy of a disk, or a damaged disk, lacks
// a synced write only if one of its counts is lower.
type SyncCounts struct {
	FrameCount, DatabaseSyncCount uint64
}

// WALConfig holds the dependencies of a WAL.
type WALConfig struct {
	FS        vfs.FS
	Directory string
	// DB holds the pb.WALRecord.
	DB     *pebble.DB
	Random rand.Source
	// SyncDB makes DB durable. nil = SyncPebble.
	SyncDB func(*pebble.DB) error
	// MaxFileBytes is the size from which the active file is retired, once a spare exists. 0 = 16 MiB.
	MaxFileBytes int
	// IsDiskFull, if set and true, makes RecycleFile free the part of a file beyond MaxFileBytes.
	IsDiskFull func() bool
	// ObserveSync, if set, is called after every sync, before that sync returns. The calls do not
	// overlap, their counts never decrease, and they must not block.
	ObserveSync func(SyncCounts)
	// AfterSync, if set, follows ObserveSync as a part of the sync, and may block.
	AfterSync func() error
}

// WAL is the write-ahead log that makes the ordinary appends of all logs of a store durable, with one
// direct write per sync. It alternates between two files and overwrites them in place, so that a sync
// changes no metadata. Each use of a file has a new sequence number, which is its name and invalidates
// its old frames. The numbers rise by random steps, because the old frames hold rows, which could
// imitate a predictable header.
//
// Every sync of the database records how many frames the files hold. That exposes a missing, truncated
// or outdated file, which would otherwise resemble a torn write. The sync marker does the same for the database's log.
type WAL struct {
	config WALConfig
	damage error
	// survivingFrames holds the bodies that OpenWAL has read, until Start.
	survivingFrames [][]byte

	// recordMutex orders the writes of the record. It is acquired before mutex.
	recordMutex sync.Mutex
	marker      syncMarker

	mutex        sync.Mutex
	record       *pb.WALRecord
	syncCounts   SyncCounts
	pendingFrame []byte
	// isFrameInFlight is true while Sync writes a frame.
	isFrameInFlight bool
	spare           *walFile
	// files holds the retired files, oldest first, and after Start also the active file.
	files        []*walFile
	lastSequence uint64

	// unusedFrame belongs to the caller of Sync.
	unusedFrame []byte
}

type walFile struct {
	vfs.File
	sequence     uint64
	writtenBytes int
	frameCount   uint64
	isDirect     bool
	// overwritableBytes is the synced size of the file without the frames appended in this use, if isDirect.
	overwritableBytes int
	// isOffsetStale means that a DurableWriter has written beyond the offset of the descriptor.
	isOffsetStale bool
	// isTruncated keeps Start from reusing the file, whose length would be reported as damage again.
	isTruncated bool
}

// OpenWAL reads the files and changes nothing in them. The caller then calls Replay, saves the
// entries in the database, and calls Start. Damage to the files is not an error: see GetDamage.
// It may return ErrDatabaseGap.
func OpenWAL(config WALConfig) (*WAL, error) {
	config.MaxFileBytes = cmp.Or(config.MaxFileBytes, defaultMaxFileBytes)
	if config.SyncDB == nil {
		config.SyncDB = SyncPebble
	}
	wal := &WAL{config: config, record: &pb.WALRecord{}}
	if err := ReadMessage(config.DB, MakeWALRecordKey(), wal.record); err != nil {
		return nil, fmt.Errorf("read the record of the write-ahead log: %w", err)
	}
	if err := wal.checkContinuity(); err != nil {
		return nil, err
	}
	sequences, err := wal.listSequences()
	if err != nil {
		return nil, err
	}
	record := wal.record
	wal.syncCounts, wal.lastSequence = SyncCounts{record.DiscardedFrameCount, record.DatabaseSyncCount}, record.FirstFileSequence
	var tailDamage error
	for _, sequence := range sequences {
		wal.files, wal.lastSequence = append(wal.files, &walFile{sequence: sequence}), max(wal.lastSequence, sequence)
		if sequence < record.FirstFileSequence {
			continue
		}
		data, err := wal.readFile(sequence)
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", wal.makePath(sequence), err)
		}
		wal.addFrames(data, sequence)
		wal.files[len(wal.files)-1].isTruncated = isTruncatedInSector(data)
		if damage := findDamagedTail(data, sequence); damage != nil {
			tailDamage = fmt.Errorf("%s: %w", wal.makePath(sequence), damage)
		}
	}
	if record.FrameCount > record.DiscardedFrameCount && !slices.Contains(sequences, record.FirstFileSequence) {
		wal.damage = fmt.Errorf("%s is missing", wal.makePath(record.FirstFileSequence))
	}
	if wal.damage == nil && wal.syncCounts.FrameCount < record.FrameCount {
		wal.damage = fmt.Errorf("%s ends at frame_count=%d (expected at least %d)", config.Directory, wal.syncCounts.FrameCount, record.FrameCount)
	}
	markedCount, err := readSyncMarker(config.FS, config.Directory)
	if err != nil {
		return nil, err
	}
	if wal.damage == nil && record.DatabaseSyncCount < markedCount {
		wal.damage = fmt.Errorf("the log of the database ends at database_sync_count=%d (expected at least %d)", record.DatabaseSyncCount, markedCount)
	}
	if wal.damage = cmp.Or(wal.damage, tailDamage); wal.damage != nil {
		// The syncs of the database before Start must not erase the evidence.
		record.FrameCount = max(record.FrameCount, wal.syncCounts.FrameCount+1)
	}
	return wal, nil
}

// listSequences creates the directory, and returns the sequence numbers of its files in ascending order.
func (wal *WAL) listSequences() (sequences []uint64, err error) {
	fileSystem, directory := wal.config.FS, wal.config.Directory
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	names, err := fileSystem.List(directory)
	for _, name := range names {
		if sequence, err := strconv.ParseUint(name, 10, 64); err == nil {
			sequences = append(sequences, sequence)
		}
	}
	slices.Sort(sequences)
	return sequences, errors.Join(err, files.SyncDirectory(fileSystem, fileSystem.PathDir(directory)))
}

func (wal *WAL) makePath(sequence uint64) string {
	return wal.config.FS.PathJoin(wal.config.Directory, strconv.FormatUint(sequence, 10))
}

func (wal *WAL) readFile(sequence uint64) ([]byte, error) {
	file, err := wal.config.FS.Open(wal.makePath(sequence))
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

func (wal *WAL) addFrames(data []byte, sequence uint64) {
	bodies, damage := parseFile(data, sequence)
	for _, body := range bodies {
		precedingCount, copyCount := readLink(body)
		if precedingCount > wal.syncCounts.FrameCount && damage == nil {
			damage = fmt.Errorf("the frames before a valid one end at frame_count=%d (expected %d)", wal.syncCounts.FrameCount, precedingCount)
		}
		wal.syncCounts.FrameCount += copyCount
	}
	if damage != nil && wal.damage == nil {
		wal.damage = fmt.Errorf("%s: %w", wal.makePath(sequence), damage)
	}
	wal.survivingFrames = append(wal.survivingFrames, bodies...)
}

// GetDamage describes the synced frames that OpenWAL found to be lost, or returns nil. Start erases
// the evidence. The loss of both copies of the frames after the last sync of the database shows only in GetSyncCounts
// if no valid frame follows them, and a torn write can leave the same bytes.
func (wal *WAL) GetDamage() error {
	if faults.IsDisabled(faults.LogDamageCheck) {
		return nil
	}
	return wal.damage
}

// GetSyncCounts returns what the disk holds.
func (wal *WAL) GetSyncCounts() SyncCounts {
	wal.mutex.Lock()
	defer wal.mutex.Unlock()
	return wal.syncCounts
}

// GetAddedFrameCount returns the FrameCount at which all entries added so far are durable.
func (wal *WAL) GetAddedFrameCount() uint64 {
	wal.mutex.Lock()
	defer wal.mutex.Unlock()
	frameCount := wal.syncCounts.FrameCount + frameCopyCount*uint64(min(len(wal.pendingFrame), 1))
	if wal.isFrameInFlight {
		frameCount += frameCopyCount
	}
	return frameCount
}

// Replay passes the surviving entries to visit, in the order in which they were added.
func (wal *WAL) Replay(visit func(WALEntry)) error {
	for _, body := range wal.survivingFrames {
		err := decodeEntries(body, func(entry WALEntry) {
			if entry.RangeID != linkRangeID {
				visit(entry)
			}
		})
		if err != nil {
			return fmt.Errorf("replay %s: %w", wal.config.Directory, err)
		}
	}
	return nil
}

// Start syncs the database, discards the replayed entries and prepares both files.
func (wal *WAL) Start() error {
	record, oldFiles := wal.record, append(wal.files, nil, nil)
	record.FrameCount = max(record.FrameCount, wal.syncCounts.FrameCount)
	record.DiscardedFrameCount, wal.syncCounts.FrameCount = record.FrameCount, record.FrameCount
	record.FirstFileSequence, wal.survivingFrames = wal.allocateSequence(), nil
	wal.marker.path = wal.config.FS.PathJoin(wal.config.Directory, syncMarkerName)
	if err := wal.SyncDatabase(); err != nil {
		return err
	}
	// A restored copy can hold more than two files.
	for _, surplus := range slices.DeleteFunc(oldFiles[2:], func(file *walFile) bool { return file == nil }) {
		if err := wal.config.FS.Remove(wal.makePath(surplus.sequence)); err != nil {
			return err
		}
	}
	active, err := wal.prepareFile(oldFiles[0], record.FirstFileSequence)
	if err != nil {
		return err
	}
	wal.files = []*walFile{active}
	wal.spare, err = wal.prepareFile(oldFiles[1], wal.allocateSequence())
	return err
}

func (wal *WAL) allocateSequence() uint64 {
	wal.lastSequence += 1 + wal.config.Random.Uint64()>>32
	return wal.lastSequence
}

// prepareFile renames oldFile, or creates a file if oldFile is nil or truncated.
func (wal *WAL) prepareFile(oldFile *walFile, sequence uint64) (prepared *walFile, err error) {
	fileSystem, prepared := wal.config.FS, &walFile{sequence: sequence}
	if oldFile != nil && oldFile.isTruncated {
		if err := fileSystem.Remove(wal.makePath(oldFile.sequence)); err != nil {
			return nil, err
		}
		oldFile = nil
	}
	if path := wal.makePath(sequence); oldFile == nil {
		prepared.File, err = fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	} else {
		prepared.File, err = fileSystem.ReuseForWrite(wal.makePath(oldFile.sequence), path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return nil, err
	}
	if err := files.SyncDirectory(fileSystem, wal.config.Directory); err != nil {
		return nil, errors.Join(err, prepared.Close())
	}
	// Without direct I/O the writes pass through the page cache.
	if files.EnableDirect(prepared.File) == nil {
		if information, err := prepared.Stat(); err == nil {
			prepared.isDirect, prepared.overwritableBytes = true, int(information.Size())
		}
	}
	return prepared, nil
}

func (wal *WAL) addEntries(rangeID, replicaID uint64, entries []*raftpb.Entry) {
	wal.mutex.Lock()
	defer wal.mutex.Unlock()
	wal.pendingFrame = appendToFrame(wal.pendingFrame, rangeID, replicaID, entries)
}

// reportSync requires mutex.
func (wal *WAL) reportSync() {
	if wal.config.ObserveSync != nil {
		wal.config.ObserveSync(wal.syncCounts)
	}
}

// SyncPebble is the default of WALConfig.SyncDB.
func SyncPebble(db *pebble.DB) error { return db.LogData(nil, pebble.Sync) }

// SyncDatabase makes everything committed to the database durable, together with the WAL's record.
// Every sync of the database on which a vote or an acknowledgement depends must use it.
func (wal *WAL) SyncDatabase() error {
	syncCount, err := wal.writeRecord()
	if err == nil {
		err = wal.config.SyncDB(wal.config.DB)
	}
	if err == nil {
		err = wal.marker.writeCount(wal.config.FS, syncCount)
	}
	if err != nil {
		return err
	}
	wal.mutex.Lock()
	wal.syncCounts.DatabaseSyncCount = max(wal.syncCounts.DatabaseSyncCount, syncCount)
	wal.reportSync()
	wal.mutex.Unlock()
	return wal.finishSync()
}

func (wal *WAL) finishSync() error {
	if wal.config.AfterSync == nil || faults.IsDisabled(faults.SyncRecordFlush) {
		return nil
	}
	return wal.config.AfterSync()
}

func (wal *WAL) writeRecord() (databaseSyncCount uint64, err error) {
	wal.recordMutex.Lock()
	defer wal.recordMutex.Unlock()
	wal.mutex.Lock()
	wal.record.DatabaseSyncCount++
	wal.record.FrameCount = max(wal.record.FrameCount, wal.syncCounts.FrameCount)
	value, err := wal.record.MarshalVT()
	wal.mutex.Unlock()
	if err != nil {
		return 0, err
	}
	return wal.record.DatabaseSyncCount, wal.config.DB.Set(MakeWALRecordKey(), value, pebble.NoSync)
}

// RecycleFile syncs the database, discards the entries of the retired file and makes it the spare.
// It must be called once per retired file, and may run during Sync.
func (wal *WAL) RecycleFile() error {
	wal.mutex.Lock()
	if len(wal.files) != 2 || wal.spare != nil {
		panic(fmt.Sprintf("RecycleFile without a retired file: file_count=%d (expected 2), has_spare=%t", len(wal.files), wal.spare != nil))
	}
	retired, sequence := wal.files[0], wal.allocateSequence()
	wal.files = wal.files[1:]
	wal.record.FirstFileSequence = wal.files[0].sequence
	wal.record.DiscardedFrameCount += retired.frameCount
	wal.mutex.Unlock()
	if err := wal.SyncDatabase(); err != nil {
		return err
	}
	spare, err := wal.prepareFile(retired, sequence)
	if err == nil && wal.config.IsDiskFull != nil && wal.config.IsDiskFull() {
		spare.trimSpare(files.AlignUp(wal.config.MaxFileBytes))
	}
	wal.mutex.Lock()
	defer wal.mutex.Unlock()
	wal.spare = spare
	return err
}

// trimSpare frees the space that large frames or a late RecycleFile have added. A spare holds only discarded frames, so a failure is harmless.
func (file *walFile) trimSpare(maxBytes int) {
	if information, err := file.Stat(); err == nil && information.Size() > int64(maxBytes) && file.Fd() != vfs.InvalidFd {
		file.overwritableBytes = min(file.overwritableBytes, maxBytes)
		_ = syscall.Ftruncate(int(file.Fd()), int64(maxBytes))
	}
}

// Close releases the files of a started WAL without a sync. SyncDatabase stays usable.
func (wal *WAL) Close() {
	for _, file := range []*walFile{wal.files[len(wal.files)-1], wal.spare} {
		if file != nil {
			_ = file.Close()
		}
	}
}
