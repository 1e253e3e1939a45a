// Package importer is the client of an import job. It names or uploads the files, and waits for the outcome.
//
// Invariant: it reports success exactly if the table has got the rows, also when it is interrupted.
package importer

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/jobs/csvinput"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/tableimport"
	"rangefill/internal/platform/objectstore"
	"rangefill/internal/rpc/pb"
)

// Options configures an import. The zero value detects the format.
type Options struct {
	csvinput.Format
	// IsFileSystemShared means that the workers see the files of this process, so that only pipes are uploaded.
	IsFileSystemShared bool
	// Progress, if set, is updated while the import runs.
	Progress *Progress
}

// Progress may be read at any time.
type Progress struct {
	// JobID is 0 until the job is queued.
	JobID         atomic.Uint64
	IsUploading   atomic.Bool
	UploadedBytes atomic.Int64
}

// Import loads paths and URLs into table and returns the number of rows. It fails with a *pb.JobFailure,
// catalog.ErrTableNotEmpty or catalog.ErrTableBusy, among others. The end of ctx cancels the job.
func Import(ctx context.Context, meta *metaclient.Client, table catalog.Table, sources []string, options Options) (rowCount int64, err error) {
	options.Progress = cmp.Or(options.Progress, new(Progress))
	for _, source := range sources {
		if objectstore.IsURL(source) {
			err = objectstore.ValidateURL(source)
		} else {
			_, err = os.Stat(source)
		}
		if err != nil {
			return 0, err
		}
	}
	submission, err := tableimport.BeginSubmission(ctx, meta, kvclient.Connect(meta), table, options.Format)
	if err != nil {
		return 0, err
	}
	options.Progress.JobID.Store(submission.JobID)
	jobs := queue.NewClient(meta.Runtime, meta.KV)
	_, err = runJob(ctx, jobs, submission, sources, options)
	final, err := jobs.ConcludeJob(ctx, submission.JobID, err, catalog.New(meta.Runtime, meta.KV, meta).PersistOnMajority)
	return int64(final.GetCounters().GetScannedRowCount()), err
}

// runJob returns the job's final record. A rollback of the job ends the upload.
func runJob(ctx context.Context, jobs *queue.Client, submission *tableimport.Submission, sources []string, options Options) (*pb.Job, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// Nothing waits for this goroutine, because a read of a terminal or a pipe cannot be interrupted.
	go func() {
		defer submission.Close(ctx)
		if err := addSources(ctx, submission, sources, options); err != nil {
			cancel(err)
		}
	}()
	final, err := jobs.WaitForFinalRecord(ctx, submission.JobID)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return final, nil
}

func addSources(ctx context.Context, submission *tableimport.Submission, sources []string, options Options) error {
	for _, source := range sources {
		if objectstore.IsURL(source) {
			submission.AddURL("", source)
		} else if err := addPath(ctx, submission, source, options); err != nil {
			return err
		}
	}
	options.Progress.IsUploading.Store(false)
	return submission.Finish(ctx)
}

func addPath(ctx context.Context, submission *tableimport.Submission, path string, options Options) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	opened, err := file.Stat()
	if err != nil {
		return err
	}
	if realPath, isFound := findRealPath(path, opened); isFound && options.IsFileSystemShared {
		submission.AddURL(path, objectstore.MakeFileURL(realPath))
		return nil
	}
	options.Progress.IsUploading.Store(true)
	upload := func(source io.Reader) error {
		// Workers can divide only the decompressed text at will.
		text, err := csvinput.DecompressStream(bufio.NewReader(source))
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		return submission.UploadFile(ctx, path, text, func(byteCount int) { options.Progress.UploadedBytes.Add(int64(byteCount)) })
	}
	if !opened.Mode().IsRegular() {
		return upload(file)
	}
	return readOneVersion(file, upload)
}

// readOneVersion fails if a regular file changes while consume reads it to its end. A change need not update the file's
// times, so it also reads the file again.
func readOneVersion(file *os.File, consume func(io.Reader) error) error {
	openedVersion, statErr := objectstore.StatOpenFile(file)
	startOffset, err := file.Seek(0, io.SeekCurrent)
	if err = cmp.Or(statErr, err); err != nil {
		return err
	}
	consumed, current := crc32.NewIEEE(), crc32.NewIEEE()
	if err := consume(io.TeeReader(file, consumed)); err != nil {
		return err
	}
	if _, err := io.Copy(current, io.NewSectionReader(file, startOffset, math.MaxInt64-startOffset)); err != nil {
		return err
	}
	currentVersion, err := objectstore.StatOpenFile(file)
	if err == nil && (currentVersion != openedVersion || current.Sum32() != consumed.Sum32()) {
		return fmt.Errorf("%s has changed during its upload", file.Name())
	}
	return err
}

// findRealPath returns a path of the opened regular file that other processes can use, which /dev/stdin is not.
func findRealPath(path string, opened os.FileInfo) (realPath string, isFound bool) {
	realPath, err := filepath.EvalSymlinks(path)
	if err == nil {
		realPath, err = filepath.Abs(realPath)
	}
	if err != nil || !opened.Mode().IsRegular() || strings.HasPrefix(realPath, "/dev/fd/") {
		return "", false
	}
	found, err := os.Stat(realPath)
	return realPath, err == nil && os.SameFile(opened, found)
}
