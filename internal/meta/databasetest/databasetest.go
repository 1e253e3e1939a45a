// Package databasetest creates and damages etcd databases for tests.
package databasetest

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
)

// OpenDatabase creates an empty database at path, and closes it at the end of the test.
func OpenDatabase(t *testing.T) (path string, database backend.Backend, store mvcc.WatchableKV) {
	path = filepath.Join(t.TempDir(), "db")
	database = backend.NewDefaultBackend(zap.NewNop(), path)
	t.Cleanup(func() { _ = database.Close() })
	store = mvcc.New(zap.NewNop(), database, &lease.FakeLessor{}, mvcc.StoreConfig{})
	t.Cleanup(func() { _ = store.Close() })
	return path, database, store
}

// CopyDatabase returns the path of a closed copy of the database at sourcePath.
func CopyDatabase(t *testing.T, sourcePath string) string {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Dir(sourcePath))))
	return filepath.Join(directory, filepath.Base(sourcePath))
}

// ReplaceBytes overwrites each match of the regular expression oldText with newText.
func ReplaceBytes(t *testing.T, path, oldText, newText string) {
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	matches := regexp.MustCompile(oldText).FindAllIndex(contents, -1)
	require.NotEmpty(t, matches)
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	for _, match := range matches {
		// During the search, a running member can reuse a free page that had a match.
		current := make([]byte, match[1]-match[0])
		if _, err = file.ReadAt(current, int64(match[0])); bytes.Equal(current, contents[match[0]:match[1]]) {
			_, err = file.WriteAt([]byte(newText), int64(match[0]))
		}
		require.NoError(t, err)
	}
}

// ChangePageHeaders changes the header of each page of bbolt that contains text.
func ChangePageHeaders(t *testing.T, path, text string, changeHeader func(header []byte)) {
	const headerBytes = 16
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	for offset := 0; offset < len(contents); offset += os.Getpagesize() {
		if page := contents[offset:][:os.Getpagesize()]; bytes.Contains(page, []byte(text)) {
			changeHeader(page[:headerBytes])
			_, err = file.WriteAt(page[:headerBytes], int64(offset))
			require.NoError(t, err)
		}
	}
}
