// Package backupformat reads and writes the files of backups, which docs/backup.md specifies. It needs no cluster.
//
// Invariants:
//   - A backup exists once its manifest does. Only the extents that a manifest names belong to it.
//   - Every byte that a read returns has passed a checksum, and an error about a file names it.
//   - A later release reads every format that an earlier one has written.
package backupformat

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"strings"
	"time"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/objectstore"
	"rangefill/internal/rpc/pb"
)

const (
	// manifestHeader ends with the version of the format.
	manifestHeader = "rangefill backup 1\n"
	manifestSuffix = ".manifest"
	markerSuffix   = ".started"
	nameTimeLayout = "20060102T150405.000Z"
)

var (
	// ErrDamaged means that a file is truncated or fails a checksum.
	ErrDamaged = errors.New("the file is damaged")
	// ErrUnknownFormat means that a later release has written a backup.
	ErrUnknownFormat = errors.New("the backup needs a later release of rangefill")
)

// Collection is the backups under one URL.
type Collection struct{ URL string }

// ValidateURL does not repeat the URL in its error, because it may hold a secret.
func (collection Collection) ValidateURL() error {
	if strings.Contains(collection.URL, "*") {
		return errors.New("the URL of backups must name one directory; spell * as %2A")
	}
	return objectstore.ValidateURL(collection.MakeURL(""))
}

// MakeURL returns the URL of a relative path.
func (collection Collection) MakeURL(filePath string) string {
	return strings.TrimSuffix(collection.URL, "/") + "/" + filePath
}

// HasSameURL ignores the spelling of escape sequences and repeated slashes.
func (collection Collection) HasSameURL(other Collection) bool {
	left, leftErr := url.Parse(collection.MakeURL(""))
	right, rightErr := url.Parse(other.MakeURL(""))
	return leftErr == nil && rightErr == nil && left.Scheme == right.Scheme && left.Host == right.Host && path.Clean(left.Path) == path.Clean(right.Path)
}

// MakeName returns the name of a backup that starts at timestamp. Names are ordered by time.
func MakeName(timestamp uint64, randomID uint32) string {
	return fmt.Sprintf("%s-%08x", keys.GetWallTime(timestamp).UTC().Format(nameTimeLayout), randomID)
}

// ParseName returns the timestamp of a result of MakeName, or 0 for any other name.
func ParseName(name string) uint64 {
	timeText, _, _ := strings.Cut(name, "-")
	startTime, err := time.Parse(nameTimeLayout, timeText)
	if err != nil {
		return 0
	}
	return keys.MakeTimestamp(startTime)
}

// MakeMarkerPath returns the path of the file that shows an unfinished backup to other clusters.
func MakeMarkerPath(name string) string { return name + markerSuffix }

// ListMarkedNames returns the names that have a marker, in no order.
func (collection Collection) ListMarkedNames(ctx context.Context) (names []string, err error) {
	sizesByPath, err := collection.ListFiles(ctx, MakeMarkerPath("*"))
	for filePath := range sizesByPath {
		names = append(names, strings.TrimSuffix(filePath, markerSuffix))
	}
	return names, err
}

// MakeManifestPath returns the path of a backup's manifest. Its data files are in the directory name.
func MakeManifestPath(name string) string { return name + manifestSuffix }

// IsPermanent reports whether a repetition of a failed operation on a file would fail too.
func IsPermanent(err error) bool {
	return objectstore.IsPermanent(err) || errors.Is(err, ErrDamaged) || errors.Is(err, ErrUnknownFormat) || errors.As(err, new(*fs.PathError))
}

// ListFiles returns the sizes of the files that match pattern, by their paths. Only the last part of pattern may have a *.
func (collection Collection) ListFiles(ctx context.Context, pattern string) (map[string]uint64, error) {
	objects, err := objectstore.ListObjects(ctx, collection.MakeURL(pattern))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list %s: %w", collection.MakeURL(pattern), err)
	}
	sizesByPath := map[string]uint64{}
	for _, object := range objects {
		sizesByPath[path.Join(path.Dir(pattern), path.Base(object.URL))] = uint64(object.SizeBytes)
	}
	return sizesByPath, nil
}

// ListNames returns the names of the backups, oldest first. It fails with fs.ErrNotExist if there is none.
func (collection Collection) ListNames(ctx context.Context) (names []string, err error) {
	objects, err := objectstore.ListObjects(ctx, collection.MakeURL("*"+manifestSuffix))
	if err != nil {
		return nil, fmt.Errorf("found no backup at %s: %w", collection.MakeURL("*"+manifestSuffix), err)
	}
	for _, object := range objects {
		names = append(names, strings.TrimSuffix(path.Base(object.URL), manifestSuffix))
	}
	return names, nil
}

// ResolveName returns name, or that of the newest backup if it is empty.
func (collection Collection) ResolveName(ctx context.Context, name string) (string, error) {
	if name != "" {
		return name, nil
	}
	names, err := collection.ListNames(ctx)
	if err != nil {
		return "", err
	}
	return names[len(names)-1], nil
}

// WriteFile is atomic and durable.
func (collection Collection) WriteFile(ctx context.Context, filePath string, data []byte) error {
	return collection.nameFile(filePath, objectstore.PutObject(ctx, collection.MakeURL(filePath), data))
}

func (collection Collection) nameFile(filePath string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", collection.MakeURL(filePath), err)
	}
	return nil
}

// readFile reads sizeBytes from offset, or the whole file if sizeBytes is 0.
func (collection Collection) readFile(ctx context.Context, filePath string, offset, sizeBytes uint64) ([]byte, error) {
	if !fs.ValidPath(filePath) || strings.ContainsAny(filePath, "*%?#") {
		return nil, fmt.Errorf("invalid name: %w", fs.ErrNotExist)
	}
	objects, err := objectstore.ListObjects(ctx, collection.MakeURL(filePath))
	if err != nil {
		return nil, err
	}
	fileBytes := uint64(objects[0].SizeBytes)
	if sizeBytes == 0 {
		sizeBytes = max(fileBytes, 1)
	}
	if sizeBytes > fileBytes || offset > fileBytes-sizeBytes {
		return nil, fmt.Errorf("%w: it is truncated to %d bytes (expected at least %d)", ErrDamaged, fileBytes, offset+sizeBytes)
	}
	// The checksums decide, so a change of the file's mode or links must not fail the read.
	objects[0].ChangeTime = 0
	return readRange(ctx, objects[0], int64(offset), make([]byte, sizeBytes))
}

// readRange fills data. It resumes a response that breaks or stalls, until maxReadFailureCount have brought no byte.
func readRange(ctx context.Context, object objectstore.Object, offset int64, data []byte) ([]byte, error) {
	const maxReadFailureCount = 3
	for filledBytes, failureCount := 0, 0; ; {
		body, err := objectstore.OpenRange(ctx, object, offset+int64(filledBytes), int64(len(data)-filledBytes))
		if err != nil {
			return nil, err
		}
		byteCount, err := io.ReadFull(body, data[filledBytes:])
		body.Close()
		if filledBytes += byteCount; byteCount == 0 {
			failureCount++
		}
		if !errors.Is(err, objectstore.ErrUnavailable) || failureCount == maxReadFailureCount {
			return data, err
		}
	}
}

// WriteManifest never replaces a file, but fails with fs.ErrExist.
func (collection Collection) WriteManifest(ctx context.Context, filePath string, manifest *pb.BackupManifest) error {
	message, err := manifest.MarshalVT()
	if err != nil {
		return err
	}
	data := append([]byte(manifestHeader), message...)
	checksum := sha256.Sum256(data)
	return collection.nameFile(filePath, objectstore.CreateObject(ctx, collection.MakeURL(filePath), append(data, checksum[:]...)))
}

// ReadManifest fails with fs.ErrNotExist, ErrDamaged or ErrUnknownFormat, among others.
func (collection Collection) ReadManifest(ctx context.Context, filePath string) (*pb.BackupManifest, error) {
	manifest := new(pb.BackupManifest)
	data, err := collection.readFile(ctx, filePath, 0, 0)
	if err == nil {
		err = decodeManifest(manifest, data)
	}
	if err != nil {
		return nil, collection.nameFile(filePath, err)
	}
	return manifest, nil
}

func decodeManifest(manifest *pb.BackupManifest, data []byte) error {
	contents := data[:max(len(data)-sha256.Size, 0)]
	if checksum := sha256.Sum256(contents); !bytes.Equal(checksum[:], data[len(contents):]) {
		return fmt.Errorf("%w: it does not match its SHA-256", ErrDamaged)
	}
	message, isKnown := bytes.CutPrefix(contents, []byte(manifestHeader))
	if !isKnown {
		return fmt.Errorf("%w: header=%.20q (expected %q)", ErrUnknownFormat, contents, manifestHeader)
	}
	if err := manifest.UnmarshalVT(message); err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return nil
}
