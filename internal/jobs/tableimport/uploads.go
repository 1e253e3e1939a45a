package tableimport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/jobs/runcopies"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// An uploaded file is a sequence of blocks, and a block one of frames. A frame is its text and a checksum. Only the last
// frame and the last block of a file are short.
const (
	frameTextBytes = 64 << 10
	checksumBytes  = 4
	frameBytes     = frameTextBytes + checksumBytes
	framesPerBlock = 128
	framesPerRead  = 16

	blockCopyCount    = 2
	uploadParallelism = 8
)

// UploadFile copies source to the stores, and adds it to the job's files. It calls onProgress with the size of each part.
func (submission *Submission) UploadFile(ctx context.Context, name string, source io.Reader, onProgress func(byteCount int)) error {
	if err := submission.createJobKey(ctx, metakv.Put(metakv.MakeRunOwnerKey(submission.JobID), nil)); err != nil {
		return err
	}
	file := &pb.ImportFile{Name: name}
	freeBuffers := make(chan []byte, uploadParallelism+1)
	group, groupContext := concurrency.NewGroup(ctx, submission.meta.Runtime, uploadParallelism)
	var readErr error
	for readErr == nil && groupContext.Err() == nil {
		var data []byte
		if len(freeBuffers) > 0 {
			data = <-freeBuffers
		}
		var textBytes int
		if data, textBytes, readErr = readBlock(data[:0], source); textBytes == 0 {
			continue
		}
		block := &pb.UploadedBlock{File: &pb.FileReference{Name: fmt.Sprintf("input-%d-%d", len(submission.sources), len(file.Blocks)), SizeBytes: uint64(len(data))}}
		file.Blocks, file.SizeBytes = append(file.Blocks, block), file.SizeBytes+uint64(textBytes)
		group.Go(func() error {
			if err := submission.writeBlock(groupContext, block, data); err != nil {
				return err
			}
			onProgress(textBytes)
			freeBuffers <- data
			return nil
		})
	}
	if readErr == io.EOF {
		readErr = nil
	}
	if err := errors.Join(group.Wait(), readErr, ctx.Err()); err != nil {
		return fmt.Errorf("upload %s: %w", name, err)
	}
	submission.sources = append(submission.sources, file)
	return nil
}

// readBlock appends the frames of one block. Only the end of source is io.EOF, and a truncated compressed stream is not.
func readBlock(data []byte, source io.Reader) (_ []byte, textBytes int, err error) {
	for textBytes < framesPerBlock*frameTextBytes && err == nil {
		start := len(data)
		for data = slices.Grow(data, frameBytes); len(data) < start+frameTextBytes && err == nil; {
			var byteCount int
			byteCount, err = source.Read(data[len(data) : start+frameTextBytes])
			data, textBytes = data[:len(data)+byteCount], textBytes+byteCount
		}
		if len(data) > start {
			data = binary.LittleEndian.AppendUint32(data, segment.Checksum(data[start:]))
		}
	}
	return data, textBytes, err
}

// writeBlock gives up only when the claim has ended or too few stores have space.
func (submission *Submission) writeBlock(ctx context.Context, block *pb.UploadedBlock, data []byte) error {
	block.File.Checksum = segment.Checksum(data)
	placement := runcopies.Placement{Seed: block.File.Name, FailureCounts: map[uint64]int{}, IsSuspect: submission.kv.IsStoreSuspect}
	for backoff := (concurrency.Backoff{}); ; {
		response, err := submission.meta.ListStores(ctx)
		if err != nil {
			return err
		}
		stores := slices.DeleteFunc(response.Stores, func(store *pb.StoreStatus) bool { return store.Store.IsLost })
		copyCount := min(blockCopyCount, max(len(stores), 1))
		for _, storeID := range placement.ChooseStores(stores, block.StoreIds, copyCount-len(block.StoreIds)) {
			err := submission.kv.PutFile(ctx, storeID, &pb.PutFileRequest{
				File: block.File, Kind: pb.FileKind_FILE_KIND_RUN, JobId: submission.JobID, Claim: submission.claim, Data: data, IsReadSoon: len(block.StoreIds) == 0,
			})
			switch code := pb.GetErrorCode(err); {
			case err == nil:
				block.StoreIds = append(block.StoreIds, storeID)
			case code == pb.ErrorCode_ERROR_CODE_STALE_TOKEN, code == pb.ErrorCode_ERROR_CODE_INVALID_REQUEST,
				code == pb.ErrorCode_ERROR_CODE_DISK_FULL && placement.FailureCounts[storeID] > 0:
				return err
			default:
				placement.FailureCounts[storeID]++
			}
		}
		if len(block.StoreIds) >= copyCount {
			return nil
		}
		if err := backoff.Wait(ctx, submission.meta.Runtime); err != nil {
			return err
		}
	}
}

// uploadedFile reads the result of UploadFile.
type uploadedFile struct {
	cluster
	jobID  uint64
	record *pb.ImportFile
}

// openRange fails the job if no copy can return, and otherwise leaves the retries to the engine.
func (file uploadedFile) openRange(ctx context.Context, offset, length int64) (io.ReadCloser, error) {
	stores, err := file.stores.ListStores(ctx)
	if err != nil {
		return nil, err
	}
	frameIndex, skippedBytes := uint64(offset/frameTextBytes), offset%frameTextBytes
	block := file.record.Blocks[frameIndex/framesPerBlock]
	extent := &pb.FileExtent{Name: block.File.Name, Offset: frameIndex % framesPerBlock * frameBytes}
	frameCount := min(uint64(skippedBytes+length-1)/frameTextBytes+1, framesPerRead)
	extent.Length = min(frameCount*frameBytes, block.File.SizeBytes-extent.Offset)
	storeIDs := slices.DeleteFunc(slices.Clone(block.StoreIds), func(storeID uint64) bool {
		return !slices.ContainsFunc(stores, func(status *pb.StoreStatus) bool { return status.Store.StoreId == storeID && !status.Store.IsLost })
	})
	if len(storeIDs) > 0 && file.kv.IsStoreSuspect(storeIDs[0]) {
		slices.Reverse(storeIDs)
	}
	failure := makeInputFailure("the stores %v have lost the uploaded copies of %s; repeat the import", block.StoreIds, file.record.Name)
	for _, storeID := range storeIDs {
		text, err := file.readFrames(ctx, storeID, extent)
		if err == nil {
			return io.NopCloser(io.NewSectionReader(bytes.NewReader(text), skippedBytes, length)), nil
		}
		if code := pb.GetErrorCode(err); code != pb.ErrorCode_ERROR_CODE_FILE_NOT_FOUND && code != pb.ErrorCode_ERROR_CODE_FILE_CORRUPT {
			failure = err
		}
	}
	return nil, failure
}

func (file uploadedFile) readFrames(ctx context.Context, storeID uint64, extent *pb.FileExtent) ([]byte, error) {
	data := make([]byte, extent.Length)
	unfilled, text := data, data[:0]
	err := file.kv.ReadFiles(ctx, storeID, &pb.ReadFilesRequest{Kind: pb.FileKind_FILE_KIND_RUN, JobId: file.jobID, Extents: []*pb.FileExtent{extent}}, func() (next []byte) {
		next, unfilled = unfilled, nil
		return next
	})
	if err != nil {
		return nil, err
	}
	for frame := range slices.Chunk(data, frameBytes) {
		frameText := frame[:len(frame)-checksumBytes]
		if segment.Checksum(frameText) != binary.LittleEndian.Uint32(frame[len(frameText):]) {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_FILE_CORRUPT, "file name=%s on store_id=%d fails its checksum", extent.Name, storeID)
		}
		text = append(text, frameText...)
	}
	return text, nil
}
