package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"

	"github.com/minio/minio-go/v7"
)

// PutObject creates or replaces an object atomically and durably. New files and directories are private to their owner.
func PutObject(ctx context.Context, rawURL string, data []byte) error {
	store, location, err := parseURL(rawURL)
	if err != nil {
		return err
	}
	return store.putObject(ctx, location, data, true)
}

// CreateObject is PutObject for an object that must not be replaced. It fails with fs.ErrExist, also if a repeated request finds
// its own result. Only a store with hard links or conditional writes decides between concurrent calls.
func CreateObject(ctx context.Context, rawURL string, data []byte) error {
	store, location, err := parseURL(rawURL)
	if err != nil {
		return err
	}
	if _, err := store.statObject(ctx, location); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fs.ErrExist)
	}
	return store.putObject(ctx, location, data, false)
}

// DeleteObject succeeds also if the object does not exist.
func DeleteObject(ctx context.Context, rawURL string) error {
	store, location, err := parseURL(rawURL)
	if err == nil {
		err = store.deleteObject(ctx, location)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (fileSystem) putObject(_ context.Context, location *url.URL, data []byte, mayReplace bool) error {
	directory := filepath.Dir(location.Path)
	if err := createDirectory(directory); err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, "*.partial")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = moveFile(file.Name(), location.Path, mayReplace)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return syncDirectory(directory)
}

func moveFile(sourcePath, targetPath string, mayReplace bool) error {
	if !mayReplace {
		// Any other error may mean that the file system has no hard links.
		if err := os.Link(sourcePath, targetPath); errors.Is(err, fs.ErrExist) {
			return err
		} else if err == nil {
			return os.Remove(sourcePath)
		}
	}
	return os.Rename(sourcePath, targetPath)
}

// createDirectory is os.MkdirAll, and syncs each new entry.
func createDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := createDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (fileSystem) deleteObject(_ context.Context, location *url.URL) error {
	return os.Remove(location.Path)
}

func (service s3Service) putObject(ctx context.Context, location *url.URL, data []byte, mayReplace bool) error {
	client, err := getS3Client()
	if err != nil {
		return err
	}
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	if !mayReplace {
		options.SetMatchETagExcept("*")
	}
	_, err = client.Client.PutObject(ctx, location.Host, location.Path[1:], bytes.NewReader(data), int64(len(data)), options)
	switch response := minio.ToErrorResponse(err); {
	case mayReplace:
	case response.StatusCode == http.StatusPreconditionFailed:
		return fs.ErrExist
	case response.Code == "NotImplemented":
		return service.putObject(ctx, location, data, true)
	}
	return convertS3Error(err)
}

func (s3Service) deleteObject(ctx context.Context, location *url.URL) error {
	client, err := getS3Client()
	if err != nil {
		return err
	}
	return convertS3Error(client.RemoveObject(ctx, location.Host, location.Path[1:], minio.RemoveObjectOptions{}))
}
