package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"rangefill/internal/store/files"
)

const (
	// A frame is the output of one sync: the file's sequence number, the length and the checksum of
	// the entries, the entries, and padding for direct I/O.
	frameHeaderLength = 8 + 8 + 4
	// maxRetainedBufferBytes limits the memory that a burst of large entries leaves behind.
	maxRetainedBufferBytes = 1 << 20
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Journal makes the ordinary appends of all logs of a store durable, with one direct write per sync.
// It alternates between two files and overwrites them in place, so that a sync changes no metadata.
// Each use of a file has a new sequence number, which is its name and invalidates its old frames.
// The numbers rise by random steps, because the old frames hold rows, which could imitate a predictable header.
type Journal struct {
	fileSystem vfs.FS
	directory  string
	// maxFileBytes is the size from which the active file is retired, once a spare exists.
	maxFileBytes int

	mutex        sync.Mutex
	pendingFrame []byte
	spare        *journalFile
	retired      []uint64
	lastSequence uint64

	// The remaining fields belong to the caller of Sync.
	active      *journalFile
	unusedFrame []byte
}

type journalFile struct {
	vfs.File
	sequence     uint64
	writtenBytes int
}

// JournalEntry is an entry of the log of one replica.
type JournalEntry struct {
	RangeID, ReplicaID uint64
	Entry              *raftpb.Entry
}

// OpenJournal passes the surviving entries to replay, in the order in which they were added. The
// caller makes them durable elsewhere, and then calls Start.
func OpenJournal(fileSystem vfs.FS, directory string, maxFileBytes int, replay func(JournalEntry)) (*Journal, error) {
	journal := &Journal{fileSystem: fileSystem, directory: directory, maxFileBytes: maxFileBytes}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	names, err := fileSystem.List(directory)
	if err = errors.Join(err, files.SyncDirectory(fileSystem, fileSystem.PathDir(directory))); err != nil {
		return nil, err
	}
	for _, name := range names {
		if sequence, err := strconv.ParseUint(name, 10, 64); err == nil {
			journal.retired = append(journal.retired, sequence)
		}
	}
	slices.Sort(journal.retired)
	for _, sequence := range journal.retired {
		journal.lastSequence = sequence
		if err := journal.replayFile(sequence, replay); err != nil {
			return nil, fmt.Errorf("read %s: %w", journal.makePath(sequence), err)
		}
	}
	return journal, nil
}

func (journal *Journal) makePath(sequence uint64) string {
	return journal.fileSystem.PathJoin(journal.directory, strconv.FormatUint(sequence, 10))
}

// replayFile stops at the first frame that is torn or belongs to an earlier use of the file.
func (journal *Journal) replayFile(sequence uint64, replay func(JournalEntry)) error {
	file, err := journal.fileSystem.Open(journal.makePath(sequence))
	if err != nil {
		return err
	}
	data, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	for len(data) >= frameHeaderLength && binary.BigEndian.Uint64(data) == sequence {
		length, body := binary.BigEndian.Uint64(data[8:]), data[frameHeaderLength:]
		if length > uint64(len(body)) || computeChecksum(sequence, body[:length]) != binary.BigEndian.Uint32(data[16:]) {
			break
		}
		if err := decodeEntries(body[:length], replay); err != nil {
			return err
		}
		data = data[min(files.AlignUp(frameHeaderLength+int(length)), len(data)):]
	}
	return nil
}

func computeChecksum(sequence uint64, body []byte) uint32 {
	return crc32.Update(uint32(sequence), checksumTable, body)
}

func decodeEntries(body []byte, replay func(JournalEntry)) error {
	for len(body) > 0 {
		var fields [5]uint64
		for position := range fields {
			var length int
			if fields[position], length = binary.Uvarint(body); length <= 0 {
				return errors.New("truncated entry header")
			}
			body = body[length:]
		}
		rangeID, replicaID, term, index, dataLength := fields[0], fields[1], fields[2], fields[3], fields[4]
		if dataLength > uint64(len(body)) {
			return fmt.Errorf("entry length=%d (expected at most %d)", dataLength, len(body))
		}
		replay(JournalEntry{rangeID, replicaID, &raftpb.Entry{Term: &term, Index: &index, Data: slices.Clone(body[:dataLength])}})
		body = body[dataLength:]
	}
	return nil
}

func (journal *Journal) addEntries(rangeID, replicaID uint64, entries []*raftpb.Entry) {
	journal.mutex.Lock()
	defer journal.mutex.Unlock()
	frame := journal.pendingFrame
	if len(frame) == 0 {
		frame = append(frame, make([]byte, frameHeaderLength)...)
	}
	for _, entry := range entries {
		for _, field := range [...]uint64{rangeID, replicaID, entry.GetTerm(), entry.GetIndex(), uint64(len(entry.Data))} {
			frame = binary.AppendUvarint(frame, field)
		}
		frame = append(frame, entry.Data...)
	}
	journal.pendingFrame = frame
}

// Start discards the replayed entries and prepares both files.
func (journal *Journal) Start() error {
	if err := journal.RecycleFile(); err != nil {
		return err
	}
	journal.active, journal.spare = journal.spare, nil
	return journal.RecycleFile()
}

// Sync makes the entries added so far durable. One goroutine at a time may call it. If it has
// retired a file, the caller makes every log that has used the journal durable elsewhere, and then
// calls RecycleFile. Until then the active file grows beyond its limit.
func (journal *Journal) Sync() (hasRetiredFile bool, err error) {
	journal.mutex.Lock()
	frame, previous := journal.pendingFrame, journal.active
	journal.pendingFrame, journal.unusedFrame = journal.unusedFrame[:0], nil
	if hasRetiredFile = previous.writtenBytes >= journal.maxFileBytes && journal.spare != nil; hasRetiredFile {
		journal.active, journal.spare = journal.spare, nil
		journal.retired = append(journal.retired, previous.sequence)
	}
	journal.mutex.Unlock()
	if cap(frame) <= maxRetainedBufferBytes {
		journal.unusedFrame = frame
	}
	if hasRetiredFile {
		err = previous.Close()
	}
	if len(frame) == 0 || err != nil {
		return hasRetiredFile, err
	}
	active, body := journal.active, frame[frameHeaderLength:]
	binary.BigEndian.PutUint64(frame, active.sequence)
	binary.BigEndian.PutUint64(frame[8:], uint64(len(body)))
	binary.BigEndian.PutUint32(frame[16:], computeChecksum(active.sequence, body))
	active.writtenBytes += files.AlignUp(len(frame))
	if err := files.WritePadded(active, frame); err != nil {
		return hasRetiredFile, err
	}
	return hasRetiredFile, active.SyncData()
}

// RecycleFile discards the entries of the oldest retired file, if there is one, and makes it the
// spare. It may run during Sync, but not during another RecycleFile.
func (journal *Journal) RecycleFile() (err error) {
	journal.mutex.Lock()
	retired := journal.retired
	journal.retired = retired[min(len(retired), 1):]
	journal.lastSequence += 1 + uint64(rand.Uint32())
	spare := &journalFile{sequence: journal.lastSequence}
	journal.mutex.Unlock()
	if path := journal.makePath(spare.sequence); len(retired) == 0 {
		spare.File, err = journal.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	} else {
		spare.File, err = journal.fileSystem.ReuseForWrite(journal.makePath(retired[0]), path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return err
	}
	if err := files.SyncDirectory(journal.fileSystem, journal.directory); err != nil {
		return errors.Join(err, spare.Close())
	}
	_ = files.EnableDirect(spare.File) // Without it the writes pass through the page cache.
	journal.mutex.Lock()
	defer journal.mutex.Unlock()
	journal.spare = spare
	return nil
}

// Close releases the files without a sync.
func (journal *Journal) Close() {
	for _, file := range []*journalFile{journal.active, journal.spare} {
		if file != nil {
			_ = file.Close()
		}
	}
}
