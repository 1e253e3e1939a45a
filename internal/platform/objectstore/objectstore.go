// Package objectstore lists, reads and writes the files that file:// and s3:// URLs name.
//
// Invariants:
//   - A read returns bytes of the listed version of an object, or fails with ErrChanged.
//   - S3 credentials come only from the process's environment and AWS profile. No URL, Object or error holds them.
package objectstore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// ErrChanged means that an object differs from its listed version.
var ErrChanged = errors.New("the file has changed since it was listed")

// Object is one version of a file.
type Object struct {
	URL       string
	SizeBytes int64
	// Version is an ETag or a modification time.
	Version string
	// ChangeTime is the status change time of a local file in Unix nanoseconds, which a writer cannot restore. 0 = not compared.
	ChangeTime int64
}

// backend implements one URL scheme.
type backend interface {
	statObject(ctx context.Context, location *url.URL) (Object, error)
	// listMatches returns the objects whose paths match the pattern in location.Path.
	listMatches(ctx context.Context, location *url.URL) ([]Object, error)
	openRange(ctx context.Context, location *url.URL, object Object, offset, length int64) (io.ReadCloser, error)
	// putObject fails with fs.ErrExist if the object exists and mayReplace is false.
	putObject(ctx context.Context, location *url.URL, data []byte, mayReplace bool) error
	deleteObject(ctx context.Context, location *url.URL) error
}

// IsURL distinguishes a URL of any scheme from a path.
func IsURL(text string) bool {
	scheme, _, hasScheme := strings.Cut(text, "://")
	return hasScheme && !strings.ContainsAny(scheme, "/.")
}

// MakeFileURL returns the URL of an absolute path.
func MakeFileURL(absolutePath string) string {
	return (&url.URL{Scheme: "file", Path: absolutePath}).String()
}

// ValidateURL checks the syntax of a URL. Its error does not repeat the URL, which may hold a secret.
func ValidateURL(rawURL string) error {
	_, _, err := parseURL(rawURL)
	return err
}

func parseURL(rawURL string) (backend, *url.URL, error) {
	location, err := url.Parse(rawURL)
	switch {
	case err != nil:
	case location.User != nil || strings.ContainsAny(rawURL, "?#"):
		return nil, nil, errors.New("a URL must have no user, query or fragment; S3 credentials come from the environment, and a name spells ? as %3F and # as %23")
	case location.Scheme == "file" && location.Host == "" && path.IsAbs(location.Path):
		return fileSystem{}, location, nil
	case location.Scheme == "s3" && location.Host != "" && location.Port() == "" && location.Path != "":
		if s3utils.CheckValidBucketName(location.Host) != nil {
			return nil, nil, errors.New("invalid bucket name (expected 3 to 63 letters, digits, dots or hyphens; * matches only in a key)")
		}
		return s3Service{}, location, nil
	}
	return nil, nil, errors.New("invalid URL (expected file:///PATH or s3://BUCKET/KEY, with % spelled as %25)")
}

// ListObjects returns the object that rawURL names. If it ends with a slash or has a *, the result holds the files
// of that directory or pattern, ordered by URL. It fails with fs.ErrNotExist if there is none.
func ListObjects(ctx context.Context, rawURL string) ([]Object, error) {
	store, location, err := parseURL(rawURL)
	if err != nil {
		return nil, err
	}
	if !strings.HasSuffix(location.Path, "/") && !strings.Contains(rawURL, "*") {
		object, err := store.statObject(ctx, location)
		if err != nil {
			return nil, err
		}
		return []Object{object}, nil
	}
	location.Path = makePattern(location)
	objects, err := store.listMatches(ctx, location)
	if err == nil && len(objects) == 0 {
		return nil, fs.ErrNotExist
	}
	slices.SortFunc(objects, func(left, right Object) int { return strings.Compare(left.URL, right.URL) })
	return objects, err
}

var (
	patternEscaper   = strings.NewReplacer(`\`, `\\`, "?", `\?`, "[", `\[`, "*", `\*`)
	patternUnescaper = strings.NewReplacer(`\\`, `\`, `\?`, "?", `\[`, "[", `\*`, "*")
)

// makePattern returns a pattern for path.Match in which a * of the URL is a wildcard, and %2A is not.
func makePattern(location *url.URL) string {
	parts := strings.Split(cmp.Or(location.RawPath, location.EscapedPath()), "*")
	for index, part := range parts {
		literal, _ := url.PathUnescape(part) // url.Parse has checked it.
		parts[index] = patternEscaper.Replace(literal)
	}
	if strings.HasSuffix(location.Path, "/") {
		parts = append(parts, "")
	}
	return strings.Join(parts, "*")
}

// OpenRange reads length bytes, at least 1, from offset. They must lie within the object.
func OpenRange(ctx context.Context, object Object, offset, length int64) (io.ReadCloser, error) {
	store, location, err := parseURL(object.URL)
	if err != nil {
		return nil, err
	}
	return store.openRange(ctx, location, object, offset, length)
}

// IsPermanent reports whether a repetition of the failed read would fail too.
func IsPermanent(err error) bool {
	return errors.Is(err, ErrChanged) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission)
}
