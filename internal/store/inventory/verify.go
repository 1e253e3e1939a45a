package inventory

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
)

// ErrMismatch means that a file of the database is missing, damaged or from another point in time.
var ErrMismatch = errors.New("the files of the database do not match their inventory")

// VerifyAndTrack checks the database in directory without changing it, and changes options so that
// Pebble keeps the inventory current. options.Lock must be held. A database without an inventory is
// accepted unless it has trackedKey, which the caller writes to every database that it has opened this way.
func VerifyAndTrack(directory string, options *pebble.Options, trackedKey []byte) error {
	tracker := &tracker{FS: options.FS, directory: directory}
	names, err := tracker.List(directory)
	if err != nil {
		return err
	}
	description, err := pebble.Peek(directory, options.FS)
	if err != nil {
		return err
	}
	for _, name := range names {
		expected, isInventory := parseInventory(name)
		if !isInventory {
			continue
		}
		if tracker.name != "" {
			return fmt.Errorf("%w: both %s and %s exist", ErrMismatch, tracker.name, name)
		}
		tracker.name, tracker.activeLog.number, tracker.manifest = name, expected.activeLogNumber, expected.manifest
		if err := errors.Join(tracker.verifyLogs(expected, names), tracker.verifyManifest(expected.manifest, description.ManifestFilename)); err != nil {
			return err
		}
	}
	if tracker.name == "" && description.Exists {
		if err := verifyUntracked(directory, options, trackedKey); err != nil {
			return err
		}
		tracker.manifest.number, _ = parseManifestName(tracker.PathBase(description.ManifestFilename))
	}
	options.FS = tracker
	options.AddEventListener(pebble.EventListener{ManifestCreated: tracker.switchManifest})
	return nil
}

func (tracker *tracker) readDigest(name string, number uint64, maxBytes int64) (digest, error) {
	actual := digest{number: number}
	file, err := tracker.Open(tracker.PathJoin(tracker.directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return actual, fmt.Errorf("%w: %s is missing", ErrMismatch, name)
	}
	if err != nil {
		return actual, err
	}
	_, err = io.Copy(&actual, io.LimitReader(file, maxBytes))
	return actual, errors.Join(err, file.Close())
}

// verifyLogs also loads closedLogs. It ignores empty logs: a crash can keep a new log and lose the
// rename of the inventory, and a closed log has at least a trailer.
func (tracker *tracker) verifyLogs(expected inventory, names []string) error {
	for _, name := range names {
		number, isLog := parseLogName(name)
		if !isLog || number < expected.firstLogNumber || number == expected.activeLogNumber || expected.activeLogNumber == 0 {
			continue
		}
		switch actual, err := tracker.readDigest(name, number, math.MaxInt64); {
		case err != nil:
			return err
		case actual.sizeBytes == 0:
		case number > expected.activeLogNumber:
			return fmt.Errorf("%w: %s is newer than active_log_number=%d", ErrMismatch, name, expected.activeLogNumber)
		default:
			tracker.closedLogs = append(tracker.closedLogs, actual)
		}
	}
	slices.SortFunc(tracker.closedLogs, func(left, right digest) int { return cmp.Compare(left.number, right.number) })
	if checksum := combineChecksums(tracker.closedLogs); checksum != expected.closedLogsChecksum {
		return fmt.Errorf("%w: a log with a number in [%d, %d) is missing or damaged: checksum=%08x (expected %08x)",
			ErrMismatch, expected.firstLogNumber, expected.activeLogNumber, checksum, expected.closedLogsChecksum)
	}
	return nil
}

func (tracker *tracker) verifyManifest(expected digest, currentPath string) error {
	currentNumber, _ := parseManifestName(tracker.PathBase(currentPath))
	if currentNumber < expected.number {
		return fmt.Errorf("%w: the marker names manifest_number=%d (expected at least %d)", ErrMismatch, currentNumber, expected.number)
	}
	name := fmt.Sprintf("%s%06d", manifestPrefix, expected.number)
	actual, err := tracker.readDigest(name, expected.number, expected.sizeBytes)
	switch {
	case err != nil:
		return err
	case actual != expected:
		return fmt.Errorf("%w: %s has size_bytes=%d and checksum=%08x (expected %d and %08x)",
			ErrMismatch, name, actual.sizeBytes, actual.checksum, expected.sizeBytes, expected.checksum)
	case currentNumber == expected.number:
		return nil
	}
	// The first record of a newer manifest repeats all of its predecessor.
	file, err := tracker.Open(currentPath)
	if err != nil {
		return err
	}
	firstRecord, err := record.NewReader(file, 0).Next()
	if err == nil {
		_, err = io.Copy(io.Discard, firstRecord)
	}
	if err != nil {
		err = fmt.Errorf("%w: read the first record of %s: %w", ErrMismatch, currentPath, err)
	}
	return errors.Join(err, file.Close())
}

func verifyUntracked(directory string, options *pebble.Options, trackedKey []byte) (err error) {
	options = options.Clone()
	options.ReadOnly = true
	database, err := pebble.Open(directory, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	_, closer, err := database.Get(trackedKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	return errors.Join(fmt.Errorf("%w: the inventory file is missing", ErrMismatch), closer.Close())
}
