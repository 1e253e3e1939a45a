// Package files stores the immutable segment and run files of one store.
//
// A small file is a value in Pebble, where concurrent writes share one fsync. A large file is
// written under a temporary name, synced and renamed.
//
// Invariants:
//   - A file is listed only after its size and CRC-32C were verified and it was synced, together
//     with its directory entry. Only a run may skip the sync.
//   - A name never changes its contents.
//   - An open Handle stays readable when its file is deleted.
package files

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// MaxFileBytes limits a segment or a run.
	MaxFileBytes = 1 << 30
	// maxInlineBytes is the size up to which a file is stored in Pebble.
	maxInlineBytes = 32 << 10
	// inlinePrefix is the first byte of the Pebble keys of small files.
	inlinePrefix    = 0x20
	temporaryPrefix = "temporary."
)

var (
	namePattern = regexp.MustCompile(`^[A-Za-z0-9-]{1,128}$`)

	fileCounts = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "rangefill_store_files",
		Help: "Stored segment and run files.",
	}, []string{"kind"})
	fileBytes = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "rangefill_store_file_bytes",
		Help: "Size of the stored segment and run files.",
	}, []string{"kind"})
)

// ID identifies a file. JobID is 0 for a segment and the owning job for a run.
type ID struct {
	JobID uint64
	Name  string
}

// entry describes a stored file. Store.mutex guards the fields from touchTime on.
type entry struct {
	id        ID
	sizeBytes uint64
	checksum  uint32
	// isInPageCache marks a run that was written without a sync. A direct read would first write it to the disk.
	isInPageCache bool
	// isReadSoon marks a synced run that was written through the page cache, and is probably still there.
	isReadSoon bool

	// touchTime is the last time at which a caller may have been about to refer to the file.
	touchTime time.Time
	// idleSweepCount is the number of sweeps since touchTime.
	idleSweepCount int
	wasReferenced  bool
	handle         *Handle
}

func (file *entry) isInline() bool { return file.sizeBytes <= maxInlineBytes }

// formatFileName returns the name on disk, from which Open rebuilds the entry.
func (file *entry) formatFileName() string {
	return fmt.Sprintf("%d.%s.%d.%d", file.id.JobID, file.id.Name, file.sizeBytes, file.checksum)
}

func parseFileName(fileName string) (*entry, error) {
	parts := strings.Split(fileName, ".")
	if len(parts) != 4 {
		return nil, fmt.Errorf("file_name=%q has %d parts (expected 4)", fileName, len(parts))
	}
	jobID, jobError := strconv.ParseUint(parts[0], 10, 64)
	sizeBytes, sizeError := strconv.ParseUint(parts[2], 10, 64)
	checksum, checksumError := strconv.ParseUint(parts[3], 10, 32)
	file := &entry{id: ID{JobID: jobID, Name: parts[1]}, sizeBytes: sizeBytes, checksum: uint32(checksum)}
	return file, errors.Join(jobError, sizeError, checksumError)
}

func (file *entry) makeInlineKey() []byte {
	return append([]byte{inlinePrefix}, file.formatFileName()...)
}

func (file *entry) matchesReference(reference *pb.FileReference) bool {
	return file.sizeBytes == reference.SizeBytes && file.checksum == reference.Checksum
}

func (file *entry) updateLastUse(runtime concurrency.Runtime) {
	file.touchTime, file.idleSweepCount = concurrency.GetMonotonicTime(runtime), 0
}

// Store holds the files. It is safe for concurrent use.
type Store struct {
	// Disk runs the bulk requests. It may be replaced before the first one.
	Disk DiskScheduler
	// RunDeletion paces the deletions of a sweep. It may be replaced before the first one.
	RunDeletion func(deleteFile func() error) error

	runtime        concurrency.Runtime
	database       *pebble.DB
	unwrittenBytes atomic.Uint64
	peakWriteRate  atomic.Uint64
	fileSystem     vfs.FS
	directory      string
	directoryFile  vfs.File

	mutex   sync.Mutex
	entries map[ID]*entry
	// writerCounts and deleting exclude the writes and the deletion of a name from each other.
	writerCounts map[ID]int
	deleting     map[ID]chan struct{}
	cache        handleCache
}

// Open lists the files in directory and in database, and deletes incomplete ones.
func Open(runtime concurrency.Runtime, database *pebble.DB, fileSystem vfs.FS, directory string) (*Store, error) {
	store := &Store{
		Disk:         unscheduledDisk{},
		RunDeletion:  func(deleteFile func() error) error { return deleteFile() },
		runtime:      runtime,
		database:     database,
		fileSystem:   fileSystem,
		directory:    directory,
		entries:      map[ID]*entry{},
		writerCounts: map[ID]int{},
		deleting:     map[ID]chan struct{}{},
	}
	if err := errors.Join(store.loadInlineFiles(), store.loadDirectory()); err != nil {
		return nil, fmt.Errorf("open files in directory=%s: %w", directory, errors.Join(err, store.Close()))
	}
	return store, nil
}

func (store *Store) loadDirectory() error {
	if err := store.fileSystem.MkdirAll(store.directory, 0o700); err != nil {
		return err
	}
	err := SyncDirectory(store.fileSystem, store.fileSystem.PathDir(store.directory))
	if err != nil {
		return err
	}
	if store.directoryFile, err = store.fileSystem.OpenDir(store.directory); err != nil {
		return err
	}
	fileNames, err := store.fileSystem.List(store.directory)
	if err != nil {
		return err
	}
	for _, fileName := range fileNames {
		if strings.HasPrefix(fileName, temporaryPrefix) {
			err = store.fileSystem.Remove(store.makePath(fileName))
		} else {
			err = store.loadEntry(fileName)
		}
		if err != nil {
			return err
		}
	}
	// The previous process may have ended between a rename and its sync.
	return store.directoryFile.Sync()
}

func (store *Store) loadInlineFiles() error {
	iterator, err := store.database.NewIter(&pebble.IterOptions{LowerBound: []byte{inlinePrefix}, UpperBound: []byte{inlinePrefix + 1}})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		err = store.loadEntry(string(iterator.Key()[1:]))
	}
	return errors.Join(err, iterator.Close())
}

func (store *Store) loadEntry(fileName string) error {
	file, err := parseFileName(fileName)
	if err != nil {
		return err
	}
	store.setEntry(file.id, file)
	return nil
}

// setEntry lists file under id, or removes id if file is nil. The caller holds the mutex.
func (store *Store) setEntry(id ID, file *entry) {
	kind := "segment"
	if id.JobID != 0 {
		kind = "run"
	}
	if previous := store.entries[id]; previous != nil {
		delete(store.entries, id)
		fileCounts.WithLabelValues(kind).Dec()
		fileBytes.WithLabelValues(kind).Sub(float64(previous.sizeBytes))
	}
	if file != nil {
		file.updateLastUse(store.runtime)
		store.entries[id] = file
		fileCounts.WithLabelValues(kind).Inc()
		fileBytes.WithLabelValues(kind).Add(float64(file.sizeBytes))
	}
}

func (store *Store) makePath(fileName string) string {
	return store.fileSystem.PathJoin(store.directory, fileName)
}

// EmptyCache closes the cached handles that are not in use.
func (store *Store) EmptyCache() {
	store.mutex.Lock()
	evicted := store.cache.evictToCapacity(0)
	store.mutex.Unlock()
	closeHandles(evicted)
}

// Close closes the cached handles. No call may be in progress.
func (store *Store) Close() error {
	store.EmptyCache()
	if store.directoryFile == nil {
		return nil
	}
	return store.directoryFile.Close()
}

// HasFile reports whether the file is stored, and protects it from the next sweeps.
func (store *Store) HasFile(jobID uint64, reference *pb.FileReference) bool {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	file := store.entries[ID{JobID: jobID, Name: reference.GetName()}]
	if file == nil || !file.matchesReference(reference) {
		return false
	}
	file.updateLastUse(store.runtime)
	return true
}

// CheckReference returns ERROR_CODE_INVALID_REQUEST unless reference has a valid name and size.
func CheckReference(reference *pb.FileReference) *pb.Error {
	if !namePattern.MatchString(reference.GetName()) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "file name=%.200q (expected %s)", reference.GetName(), namePattern)
	}
	if reference.SizeBytes > MaxFileBytes {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_REQUEST, "file name=%s: size_bytes=%d (expected <= %d)",
			reference.Name, reference.SizeBytes, MaxFileBytes)
	}
	return nil
}
