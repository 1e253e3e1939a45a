package tableimport

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/csvinput"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/objectstore"
	"rangefill/internal/rpc/pb"
)

const (
	// A job has two lists: the client's sources, and the files in which the owner has expanded their URLs.
	sourceList, fileList = "sources", "files"
	maxPageBytes         = 128 << 10
	maxBlocksPerMessage  = 1024
	listingParallelism   = 32

	minPieceBytes = 256 << 10
	maxPieceCount = 8192
)

func makePageKey(jobID uint64, listName string, pageIndex int) string {
	return fmt.Sprintf("%s%s/%d", queue.MakeInputPrefix(jobID), listName, pageIndex)
}

func makePages(jobID uint64, listName string, files []*pb.ImportFile) (pages []metakv.Operation) {
	var page []byte
	addMessage := func(file *pb.ImportFile) {
		if len(page) >= maxPageBytes {
			pages, page = append(pages, metakv.Put(makePageKey(jobID, listName, len(pages)), page)), nil
		}
		// Concatenated messages decode as one with all repeated elements.
		page = append(page, queue.Encode(&pb.ImportFileList{Files: []*pb.ImportFile{file}})...)
	}
	for _, file := range files {
		addMessage(&pb.ImportFile{Name: file.Name, Url: file.Url, SizeBytes: file.SizeBytes, Version: file.Version, ChangeTime: file.ChangeTime})
		for blocks := range slices.Chunk(file.Blocks, maxBlocksPerMessage) {
			addMessage(&pb.ImportFile{Blocks: blocks, IsContinuation: true})
		}
	}
	return append(pages, metakv.Put(makePageKey(jobID, listName, len(pages)), page))
}

func readPages(ctx context.Context, metadata metakv.Store, jobID uint64, listName string, pageCount uint32) (files []*pb.ImportFile, err error) {
	for pageIndex := range int(pageCount) {
		entry, err := metadata.Get(ctx, makePageKey(jobID, listName, pageIndex))
		page := &pb.ImportFileList{}
		if err = cmp.Or(err, page.UnmarshalVT(entry.Value)); err != nil {
			return nil, err
		}
		if !entry.Exists() {
			return nil, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INTERNAL, "page %d of the %s of job %d is missing", pageIndex, listName, jobID)
		}
		for _, file := range page.Files {
			if file.IsContinuation {
				files[len(files)-1].Blocks = append(files[len(files)-1].Blocks, file.Blocks...)
			} else {
				files = append(files, file)
			}
		}
	}
	return files, nil
}

func makeInputFailure(format string, arguments ...any) error {
	return &pb.JobFailure{Kind: pb.FailureKind_FAILURE_KIND_INVALID_INPUT, Message: strings.ToValidUTF8(fmt.Sprintf(format, arguments...), "?")}
}

// listFiles replaces each URL by the current versions of its files.
func listFiles(ctx context.Context, runtime concurrency.Runtime, workerName string, sources []*pb.ImportFile) ([]*pb.ImportFile, error) {
	filesBySource := make([][]*pb.ImportFile, len(sources))
	group, groupContext := concurrency.NewGroup(ctx, runtime, listingParallelism)
	for index, source := range sources {
		if source.Url == "" {
			filesBySource[index] = []*pb.ImportFile{source}
			continue
		}
		group.Go(func() error {
			var objects []objectstore.Object
			err := objectstore.RetryWhileUnavailable(groupContext, runtime, func() (err error) {
				objects, err = objectstore.ListObjects(groupContext, source.Url)
				return err
			})
			if err != nil {
				return makeInputFailure("%s cannot list %s: %v", workerName, source.Url, err)
			}
			for _, object := range objects {
				filesBySource[index] = append(filesBySource[index], &pb.ImportFile{
					Name: source.Name, Url: object.URL, SizeBytes: uint64(object.SizeBytes), Version: object.Version, ChangeTime: object.ChangeTime,
				})
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil || ctx.Err() != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	files := slices.Concat(filesBySource...)
	if len(files) > csvinput.MaxFileCount {
		return nil, makeInputFailure("file_count=%d (expected at most %d)", len(files), csvinput.MaxFileCount)
	}
	return files, nil
}

// jobInput is the files of a job, and the pieces in which they are surveyed.
type jobInput struct {
	*csvinput.Input
	pieceBytes int64
	pieces     []csvinput.Piece
	records    []*pb.ImportFile
	// extents is empty unless the job has checksums.
	extents     []extent
	extentBytes int64
}

// cluster is what the owner and a worker both need to read a job's files.
type cluster struct {
	runtime  concurrency.Runtime
	metadata metakv.Store
	mirror   *queue.Mirror
	kv       *kvclient.Client
	stores   worker.StoreLister
}

func newJobInput(job *pb.Job, records []*pb.ImportFile, cluster cluster) (*jobInput, error) {
	files := make([]csvinput.File, len(records))
	for index, record := range records {
		files[index] = csvinput.File{Name: cmp.Or(record.Name, record.Url), SizeBytes: int64(record.SizeBytes), OpenRange: objectFile{record}.openRange}
		if record.Url == "" {
			files[index].OpenRange = uploadedFile{cluster, job.Id, record}.openRange
		}
	}
	input, err := csvinput.NewInput(cluster.runtime, job.GetImport(), files)
	if err != nil {
		return nil, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INTERNAL, "table %s: %v", job.TableName, err)
	}
	pieceBytes := max(input.GetSizeBytes()/maxPieceCount, minPieceBytes)
	result := &jobInput{Input: input, pieceBytes: pieceBytes, pieces: input.ListPieces(pieceBytes), records: records}
	if job.GetImport().HasChecksums {
		result.extents, result.extentBytes = listExtents(records)
	}
	return result, nil
}

// getInput returns an input that compares no checksums. It serves the survey and the sample, on which no stored value depends.
func (kind *Kind) getInput(ctx context.Context, job *pb.Job, cluster cluster) (*jobInput, error) {
	kind.initialization.Do(func() { kind.largeRowSlots = concurrency.NewSemaphore(cluster.runtime, 1) })
	return kind.inputs.GetValue(ctx, cluster.runtime, cluster.mirror, job.Id, func() (*jobInput, error) {
		records, err := readPages(ctx, cluster.metadata, job.Id, fileList, job.GetImport().FilePageCount)
		if err != nil {
			return nil, err
		}
		return newJobInput(job, records, cluster)
	})
}

// getCheckedInput requires that the mirror shows the whole survey. It shares no detected layout with unchecked.
func (kind *Kind) getCheckedInput(ctx context.Context, job *pb.Job, cluster cluster, unchecked *jobInput) (*jobInput, error) {
	if len(unchecked.extents) == 0 {
		return unchecked, nil
	}
	return kind.checkedInputs.GetValue(ctx, cluster.runtime, cluster.mirror, job.Id, func() (*jobInput, error) {
		surveys, isActive := copySubtasks(cluster.mirror, job.Id, pb.SubtaskKind_SUBTASK_KIND_SURVEY)
		if !isActive {
			return nil, worker.ErrClaimEnded
		}
		var checksums []uint32
		for _, survey := range surveys {
			checksums = append(checksums, survey.Record.ImportResult.GetChecksums()...)
		}
		input, err := newJobInput(job, unchecked.records, cluster)
		if err != nil {
			return nil, err
		}
		return input, input.useChecksums(checksums)
	})
}

// objectFile is a file with a URL.
type objectFile struct{ *pb.ImportFile }

func (file objectFile) openRange(ctx context.Context, offset, length int64) (io.ReadCloser, error) {
	body, err := objectstore.OpenRange(ctx, objectstore.Object{URL: file.Url, SizeBytes: int64(file.SizeBytes), Version: file.Version, ChangeTime: file.ChangeTime}, offset, length)
	if err != nil {
		return nil, file.convertError(err)
	}
	return objectBody{body, ctx, file}, nil
}

func (file objectFile) convertError(err error) error {
	if objectstore.IsPermanent(err) {
		return makeInputFailure("a worker cannot read %s: %v", cmp.Or(file.Name, file.Url), err)
	}
	return err
}

// objectBody shows the owner that a claim is transferring data.
type objectBody struct {
	io.ReadCloser
	ctx  context.Context
	file objectFile
}

func (body objectBody) Read(buffer []byte) (int, error) {
	byteCount, err := body.ReadCloser.Read(buffer)
	if byteCount > 0 {
		kvclient.CountTransfer(body.ctx)
	}
	return byteCount, body.file.convertError(err)
}
