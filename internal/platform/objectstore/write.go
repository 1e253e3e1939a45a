package objectstore

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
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
	return store.putObject(ctx, location, data)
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

func (fileSystem) putObject(_ context.Context, location *url.URL, data []byte) error {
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
		err = os.Rename(file.Name(), location.Path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return syncDirectory(directory)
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

func (s3Service) putObject(ctx context.Context, location *url.URL, data []byte) error {
	client, err := getS3Client()
	if err != nil {
		return err
	}
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	_, err = client.Client.PutObject(ctx, location.Host, location.Path[1:], bytes.NewReader(data), int64(len(data)), options)
	return convertS3Error(err)
}

func (s3Service) deleteObject(ctx context.Context, location *url.URL) error {
	client, err := getS3Client()
	if err != nil {
		return err
	}
	return convertS3Error(client.RemoveObject(ctx, location.Host, location.Path[1:], minio.RemoveObjectOptions{}))
}
