package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

var errNotRegular = errors.New("not a regular file; the URL of a directory ends with a slash")

type fileSystem struct{}

func makeFileObject(fileURL string, status *unix.Stat_t) Object {
	return Object{URL: fileURL, SizeBytes: status.Size, Version: strconv.FormatInt(status.Mtim.Nano(), 10), ChangeTime: status.Ctim.Nano()}
}

// StatOpenFile returns the current version of file, without a URL.
func StatOpenFile(file *os.File) (Object, error) {
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return Object{}, &fs.PathError{Op: "stat", Path: file.Name(), Err: err}
	}
	return makeFileObject("", &status), nil
}

func statPath(filePath string) (status unix.Stat_t, err error) {
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Stat(filePath, &status)
	}
	if err != nil {
		return status, &fs.PathError{Op: "stat", Path: filePath, Err: err}
	}
	return status, nil
}

func (fileSystem) statObject(_ context.Context, location *url.URL) (Object, error) {
	status, err := statPath(location.Path)
	if err != nil {
		return Object{}, err
	}
	if status.Mode&unix.S_IFMT != unix.S_IFREG {
		return Object{}, errNotRegular
	}
	return makeFileObject(MakeFileURL(location.Path), &status), nil
}

func (fileSystem) listMatches(_ context.Context, location *url.URL) ([]Object, error) {
	prefix := location.Path[:strings.LastIndexByte(location.Path[:strings.IndexAny(location.Path, `*\`)], '/')+1]
	return appendMatches(nil, prefix, strings.FieldsFunc(location.Path[len(prefix):], func(character rune) bool { return character == '/' }))
}

// appendMatches takes a directory that ends with a slash, and one pattern per level below it. Unlike filepath.Glob, it
// fails for each entry that may be or hold a match and cannot be read.
func appendMatches(objects []Object, directory string, patterns []string) ([]Object, error) {
	names, err := listMatchingNames(directory, patterns[0])
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		filePath := directory + name
		status, err := statPath(filePath)
		switch fileType := status.Mode & unix.S_IFMT; {
		case errors.Is(err, fs.ErrNotExist):
			if target, linkErr := os.Readlink(filePath); linkErr == nil {
				return nil, &fs.PathError{Op: "stat", Path: filePath, Err: fmt.Errorf("the target %s of the symbolic link is missing", target)}
			}
		case err != nil:
			return nil, err
		case fileType == unix.S_IFDIR && len(patterns) > 1:
			if objects, err = appendMatches(objects, filePath+"/", patterns[1:]); err != nil {
				return nil, err
			}
		case fileType == unix.S_IFDIR || len(patterns) > 1:
		case fileType == unix.S_IFREG:
			objects = append(objects, makeFileObject(MakeFileURL(filePath), &status))
		default:
			return nil, &fs.PathError{Op: "stat", Path: filePath, Err: errors.New("not a regular file")}
		}
	}
	return objects, nil
}

// listMatchingNames reads directory only if pattern has a wildcard. Otherwise the name that it returns may not exist.
func listMatchingNames(directory, pattern string) (names []string, err error) {
	if name := patternUnescaper.Replace(pattern); patternEscaper.Replace(name) == pattern {
		return []string{name}, nil
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		// makePattern has escaped all that can make a pattern malformed.
		if isMatch, _ := path.Match(pattern, entry.Name()); isMatch {
			names = append(names, entry.Name())
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func (fileSystem) openRange(_ context.Context, location *url.URL, object Object, offset, length int64) (io.ReadCloser, error) {
	file, err := os.Open(location.Path)
	if err != nil {
		return nil, err
	}
	return &fileReader{file: file, section: io.NewSectionReader(file, offset, length), object: object}, nil
}

type fileReader struct {
	file    *os.File
	section *io.SectionReader
	object  Object
}

// Read checks the version afterwards, because a write sets the file's times before it changes any byte.
func (reader *fileReader) Read(buffer []byte) (int, error) {
	byteCount, readErr := reader.section.Read(buffer)
	current, err := StatOpenFile(reader.file)
	if err != nil {
		return 0, err
	}
	if listed := reader.object; current.SizeBytes != listed.SizeBytes || current.Version != listed.Version || listed.ChangeTime != 0 && current.ChangeTime != listed.ChangeTime {
		return 0, ErrChanged
	}
	return byteCount, readErr
}

func (reader *fileReader) Close() error { return reader.file.Close() }
