package importer

import (
	"bytes"
	"compress/gzip"
	"context"
	"database/sql"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/node"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/platform/objectstore"
	"rangefill/internal/platform/objectstore/s3test"
)

// notesCluster has the table d.notes.
type notesCluster struct {
	meta     *metaclient.Client
	database *sql.DB
}

func startNotesCluster(t *testing.T, environment []string) notesCluster {
	cluster := clustertest.Start(t, localcluster.Config{
		MetaCount: 1, Environment: environment, Flags: map[node.Role][]string{node.RoleWorker: {"--subtask-rows=4000", "--checkpoint-rows=1500", "--merge-width=12"}},
	})
	return notesCluster{clustertest.ConnectMeta(t, cluster), clustertest.OpenDatabase(t, cluster)}
}

func (cluster notesCluster) executeStatements(t *testing.T, statements ...string) {
	for _, statement := range statements {
		_, err := cluster.database.ExecContext(t.Context(), statement)
		require.NoError(t, err, statement)
	}
}

func (cluster notesCluster) createTable(t *testing.T) catalog.Table {
	cluster.executeStatements(t, "DROP DATABASE IF EXISTS d", "CREATE DATABASE d",
		"CREATE TABLE d.notes (id INT AUTO_INCREMENT PRIMARY KEY, code INT UNIQUE, body LONGTEXT) PARTITION BY KEY () PARTITIONS 4")
	table, err := catalog.New(cluster.meta.Runtime, cluster.meta.KV, cluster.meta).GetTable(t.Context(), "d", "notes")
	require.NoError(t, err)
	return table
}

func (cluster notesCluster) queryChecksum(t *testing.T) (checksum int64) {
	require.NoError(t, cluster.database.QueryRowContext(t.Context(), "SELECT COALESCE(SUM(CRC32(CONCAT(id, ' ', code)) ^ CRC32(body)), 0) FROM d.notes").Scan(&checksum))
	return checksum
}

func (cluster notesCluster) requireImport(t *testing.T, expectedChecksum int64, sources ...string) {
	_, err := Import(t.Context(), cluster.meta, cluster.createTable(t), sources, Options{})
	require.NoError(t, err)
	require.Equal(t, expectedChecksum, cluster.queryChecksum(t))
}

func (cluster notesCluster) requireFailure(t *testing.T, errorPattern string, sources ...string) {
	_, err := Import(t.Context(), cluster.meta, cluster.createTable(t), sources, Options{})
	require.Error(t, err)
	require.Regexp(t, errorPattern, err.Error())
	require.Zero(t, cluster.queryChecksum(t))
}

const notesPerFile = 10_000

// makeNotes returns a file in which each row takes two lines, the second of which resembles a row.
func makeNotes(firstID, rowCount, paddingBytes int) (contents []byte, checksum int64) {
	contents = []byte("code,body\n")
	for id := firstID; id < firstID+rowCount; id++ {
		code, body := id*7919%1_000_003, fmt.Sprintf("%s\n%d,x", strings.Repeat("p", paddingBytes), id)
		contents = fmt.Appendf(contents, "%d,\"%s\"\n", code, body)
		checksum += int64(crc32.ChecksumIEEE(fmt.Append(nil, id, code)) ^ crc32.ChecksumIEEE([]byte(body)))
	}
	return contents, checksum
}

// writeNotes writes a plain file of several upload blocks, and two compressed ones.
func writeNotes(t *testing.T, directory string) (paths []string, checksum int64) {
	require.NoError(t, os.MkdirAll(directory, 0o700))
	for index, name := range []string{"a.csv", "b.csv.gz", "c.csv.zst"} {
		contents, fileChecksum := makeNotes(1+index*notesPerFile, notesPerFile, []int{900, 90, 9}[index])
		switch filepath.Ext(name) {
		case ".gz":
			var compressed bytes.Buffer
			writer, _ := gzip.NewWriterLevel(&compressed, gzip.NoCompression)
			_, _ = writer.Write(contents)
			require.NoError(t, writer.Close())
			contents = compressed.Bytes()
		case ".zst":
			contents = zstd.EncodeTo(nil, contents)
		}
		paths, checksum = append(paths, filepath.Join(directory, name)), checksum+fileChecksum
		require.NoError(t, os.WriteFile(paths[index], contents, 0o600))
	}
	return paths, checksum
}

func TestImportFromS3(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, checksum := writeNotes(t, filepath.Join(directory, "exports", "notes"))
	cluster := startNotesCluster(t, s3test.StartServer(t, directory))
	cluster.requireImport(t, checksum, "s3://exports/notes/")
	cluster.requireFailure(t, "cannot list s3://exports/other.csv: file does not exist", "s3://exports/other.csv")
}

func TestImportJob(t *testing.T) {
	t.Parallel()
	cluster, directory := startNotesCluster(t, nil), t.TempDir()
	paths, checksum := writeNotes(t, directory)
	t.Run("upload", func(t *testing.T) { cluster.requireImport(t, checksum, paths...) })
	t.Run("pattern", func(t *testing.T) { cluster.requireImport(t, checksum, objectstore.MakeFileURL(directory)+"/*.csv*") })
	t.Run("no row", func(t *testing.T) { cluster.requireImport(t, 0, writeFiles(t, "code,body\n")...) })
	t.Run("largest rows", func(t *testing.T) {
		contents, checksum := makeNotes(1, 3, keys.MaxValueBytes-30)
		cluster.requireImport(t, checksum, objectstore.MakeFileURL(writeFiles(t, string(contents))[0]))
	})
	t.Run("repeated row in another run", func(t *testing.T) {
		cluster.executeStatements(t, "CREATE DATABASE e", "CREATE TABLE e.items (id INT PRIMARY KEY, body TEXT, KEY (body(4)))")
		table, err := catalog.New(cluster.meta.Runtime, cluster.meta.KV, cluster.meta).GetTable(t.Context(), "e", "items")
		require.NoError(t, err)
		var contents []byte
		for position := range 5001 {
			contents = fmt.Appendf(contents, "%d,a\n", position%5000)
		}
		_, err = Import(t.Context(), cluster.meta, table, writeFiles(t, string(contents)), Options{})
		require.ErrorContains(t, err, "line 5001: duplicate primary key 0, also in")
	})
	t.Run("bad input", func(t *testing.T) {
		notes, _ := makeNotes(1, notesPerFile, 90)
		oversized, _ := makeNotes(1, 1, keys.MaxValueBytes)
		for contents, errorPattern := range map[string]string{
			string(notes) + "x,a\n" + strings.Repeat("y,a\n", 1<<18): `0.csv, line 20002, column 1 \(code\)`,
			string(notes) + "7919,a\n":                               `0.csv, line 20002: Duplicate entry '7919' .* also in .*0.csv, line 2$`,
			"id,code\n" + strings.Repeat("1,\n", 1<<18):              `duplicate primary key 1, also`,
			string(oversized):                                        "0.csv, line 2: .*16777216",
			"":                                                       "0.csv: the file is empty",
			string(zstd.EncodeTo(nil, notes)[:9000]):                 "0.csv: unexpected EOF",
		} {
			cluster.requireFailure(t, errorPattern, writeFiles(t, contents)...)
		}
	})
	for expectedError, interfere := range map[string]func(t *testing.T, path string, interrupt func()){
		"the file has changed": func(t *testing.T, path string, _ func()) {
			contents, _ := makeNotes(1, notesPerFile, 90)
			require.NoError(t, os.WriteFile(path, bytes.ToUpper(contents), 0o600))
		},
		"table is not empty":            func(t *testing.T, _ string, _ func()) { cluster.executeStatements(t, "INSERT INTO d.notes VALUES ()") },
		"the schema of d.notes changed": func(t *testing.T, _ string, _ func()) { cluster.executeStatements(t, "DROP INDEX code ON d.notes") },
		"context canceled":              func(_ *testing.T, _ string, interrupt func()) { interrupt() },
		"was cancelled": func(t *testing.T, _ string, _ func()) {
			require.NoError(t, admin.NewClient(cluster.meta, nil, "").MarkAllIndexesUnverified(t.Context()))
		},
	} {
		t.Run(expectedError, func(t *testing.T) {
			contents, _ := makeNotes(1, notesPerFile, 90)
			table, paths, progress, result := cluster.createTable(t), writeFiles(t, string(contents)), new(Progress), make(chan error)
			cluster.executeStatements(t, "SET GLOBAL index_build_max_rows_per_second = 20")
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			go func() {
				_, err := Import(ctx, cluster.meta, table, paths, Options{IsFileSystemShared: true, Progress: progress})
				result <- err
			}()
			jobs := queue.NewClient(cluster.meta.Runtime, cluster.meta.KV)
			require.Eventually(t, func() bool {
				status, err := jobs.GetStatus(ctx, progress.JobID.Load())
				return err == nil && status.Phase == "scan"
			}, time.Minute, 10*time.Millisecond)
			interfere(t, paths[0], interrupt)
			if ctx.Err() == nil {
				cluster.executeStatements(t, "SET GLOBAL index_build_max_rows_per_second = 0")
			}
			require.ErrorContains(t, <-result, expectedError)
			require.Error(t, jobs.Wait(t.Context(), progress.JobID.Load()))
			require.Zero(t, cluster.queryChecksum(t))
		})
	}
}
