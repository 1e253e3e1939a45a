package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"rangefill/internal/cluster/clusterversion"
)

const (
	// LockFileName is the file in a data directory that its running node keeps locked.
	LockFileName  = "node.lock"
	stampFileName = "node.json"
	// minFormatVersion is the oldest version that migrateDirectory accepts.
	minFormatVersion = 2
)

// ErrLocked means that another process holds a lock file.
var ErrLocked = errors.New("locked by another process")

// stamp identifies the contents of a data directory.
type stamp struct {
	// FormatVersion is the newest cluster version whose data the directory may hold.
	FormatVersion clusterversion.Version `json:"format_version"`
	Role          Role                   `json:"role"`
	Name          string                 `json:"name"`
	// AdoptedVersion is the cluster version below which the node refuses peers.
	AdoptedVersion clusterversion.Version `json:"adopted_version,omitempty"`
}

// LockFile takes an exclusive lock on path, which lasts until the file is closed or the process
// exits. It returns ErrLocked without waiting if the lock is held.
func LockFile(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, ErrLocked
		}
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return file, nil
}

// WriteFileAtomically durably replaces the file at path with one that only its owner can read.
func WriteFileAtomically(path string, contents []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(contents)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// openDataDirectory creates, locks and stamps config.DataDirectory, and sets config.Name if it is empty.
func openDataDirectory(config *Config) (*os.File, error) {
	if err := os.MkdirAll(config.DataDirectory, 0o700); err != nil {
		return nil, fmt.Errorf("create --data-dir: %w", err)
	}
	lock, err := LockFile(filepath.Join(config.DataDirectory, LockFileName))
	if errors.Is(err, ErrLocked) {
		return nil, fmt.Errorf("data directory %s is in use by another process; stop that node or choose another --data-dir", config.DataDirectory)
	}
	if err != nil {
		return nil, err
	}
	if err := checkStamp(config); err != nil {
		lock.Close()
		return nil, err
	}
	return lock, nil
}

func checkStamp(config *Config) error {
	path := filepath.Join(config.DataDirectory, stampFileName)
	existing, err := readStamp(path)
	if errors.Is(err, fs.ErrNotExist) {
		if config.Name == "" {
			config.Name = config.generateName()
		}
		// A new node can receive data before it has learned the cluster version.
		return writeStamp(path, stamp{FormatVersion: clusterversion.Current, Role: config.Role, Name: config.Name})
	}
	if err != nil {
		return err
	}
	switch {
	case existing.FormatVersion > clusterversion.Current:
		return fmt.Errorf("data directory %s has format_version=%d, but this binary supports at most %d; run a newer rangefill",
			config.DataDirectory, existing.FormatVersion, clusterversion.Current)
	case existing.FormatVersion < minFormatVersion:
		return fmt.Errorf("data directory %s has format_version=%d (expected at least %d), which this binary cannot convert; dump the tables with the older rangefill and load them into a new cluster",
			config.DataDirectory, existing.FormatVersion, minFormatVersion)
	case existing.Role != config.Role || (config.Name != "" && config.Name != existing.Name):
		return fmt.Errorf("data directory %s belongs to the %s node %q; use that role and --name, or another --data-dir",
			config.DataDirectory, existing.Role, existing.Name)
	}
	config.Name = existing.Name
	return migrateDirectory(path, existing)
}

func readStamp(path string) (value stamp, err error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	if err := json.Unmarshal(contents, &value); err != nil {
		return value, fmt.Errorf("%s is corrupt; move the data directory aside to rejoin with a new copy of the data: %w", path, err)
	}
	return value, nil
}

// RequiresFullStop reports whether dataDirectory is from before clusterversion.Oldest, so that no older node can run beside this binary's.
func RequiresFullStop(dataDirectory string) bool {
	existing, err := readStamp(filepath.Join(dataDirectory, stampFileName))
	return err == nil && existing.FormatVersion < clusterversion.Oldest
}

func writeStamp(path string, value stamp) error {
	contents, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return WriteFileAtomically(path, append(contents, '\n'))
}

// migrateDirectory converts a directory from before clusterversion.Oldest before its role opens it. Every record and file of those
// versions is valid in the current one, so the conversion is the atomic replacement of the stamp, which keeps all older
// binaries out of the directory and off the node's connections. A crash leaves a complete directory of either version.
func migrateDirectory(stampPath string, existing stamp) error {
	if existing.FormatVersion >= clusterversion.Oldest {
		return nil
	}
	slog.Info("converting the data directory", "directory", filepath.Dir(stampPath), "old_format_version", existing.FormatVersion, "format_version", clusterversion.Current)
	existing.FormatVersion, existing.AdoptedVersion = clusterversion.Current, clusterversion.Current
	return writeStamp(stampPath, existing)
}
