package objectstore

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
)

var errNotRegular = errors.New("not a regular file; the URL of a directory ends with a slash")

type fileSystem struct{}

func getFileVersion(information fs.FileInfo) string {
	return strconv.FormatInt(information.ModTime().UnixNano(), 10)
}

func (fileSystem) statObject(_ context.Context, location *url.URL) (Object, error) {
	information, err := os.Stat(location.Path)
	if err != nil {
		return Object{}, err
	}
	if !information.Mode().IsRegular() {
		return Object{}, errNotRegular
	}
	return Object{URL: MakeFileURL(location.Path), SizeBytes: information.Size(), Version: getFileVersion(information)}, nil
}

func (files fileSystem) listMatches(ctx context.Context, location *url.URL) (objects []Object, err error) {
	paths, err := filepath.Glob(location.Path)
	for _, path := range paths {
		object, err := files.statObject(ctx, &url.URL{Path: path})
		if err == nil {
			objects = append(objects, object)
		} else if !errors.Is(err, errNotRegular) {
			return nil, err
		}
	}
	return objects, err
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

// Read checks the version afterwards, because a write sets the modification time before it changes any byte.
func (reader *fileReader) Read(buffer []byte) (int, error) {
	byteCount, readErr := reader.section.Read(buffer)
	information, err := reader.file.Stat()
	if err != nil {
		return 0, err
	}
	if information.Size() != reader.object.SizeBytes || getFileVersion(information) != reader.object.Version {
		return 0, ErrChanged
	}
	return byteCount, readErr
}

func (reader *fileReader) Close() error { return reader.file.Close() }
