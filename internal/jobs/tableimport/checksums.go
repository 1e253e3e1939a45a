package tableimport

// A local file can change and keep its size and times: through a shared mapping, or behind the attribute cache of a network
// file system. The survey therefore takes checksums of all of it, and every later read that yields rows compares them.

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"rangefill/internal/platform/objectstore"
	"rangefill/internal/rpc/pb"
)

const (
	// A read holds one block, and returns none of its bytes before it has checked all.
	checksumBlockBytes = 256 << 10
	// maxChecksumCount limits the checksums of a job, apart from one per file. Above it, an extent has several blocks.
	maxChecksumCount = 1 << 16
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// extent is a byte range of a local file with one checksum.
type extent struct {
	file                   objectFile
	startOffset, endOffset int64
}

func isLocalFile(record *pb.ImportFile) bool { return record.ChangeTime != 0 }

// listExtents returns the extents of all local files in order. All but the last of a file have extentBytes.
func listExtents(records []*pb.ImportFile) (extents []extent, extentBytes int64) {
	var totalBytes int64
	for _, record := range records {
		totalBytes += int64(record.SizeBytes)
	}
	extentBytes = (totalBytes/maxChecksumCount/checksumBlockBytes + 1) * checksumBlockBytes
	for _, record := range records {
		for offset := int64(0); offset < int64(record.SizeBytes) && isLocalFile(record); offset += extentBytes {
			extents = append(extents, extent{objectFile{record}, offset, min(offset+extentBytes, int64(record.SizeBytes))})
		}
	}
	return extents, extentBytes
}

// readChecksums returns the CRC-32C from the start of the extent to the end of each of its blocks. buffer holds a block.
func (extent extent) readChecksums(ctx context.Context, buffer []byte) (checksums []uint32, err error) {
	body, err := extent.file.openRange(ctx, extent.startOffset, extent.endOffset-extent.startOffset)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	var checksum uint32
	for offset := extent.startOffset; offset < extent.endOffset && ctx.Err() == nil; offset += checksumBlockBytes {
		block := buffer[:min(checksumBlockBytes, extent.endOffset-offset)]
		if err := extent.file.readBlock(body, block); err != nil {
			return nil, err
		}
		checksum = crc32.Update(checksum, castagnoliTable, block)
		checksums = append(checksums, checksum)
	}
	return checksums, ctx.Err()
}

func (file objectFile) readBlock(body io.Reader, block []byte) error {
	_, err := io.ReadFull(body, block)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return file.convertError(objectstore.ErrChanged)
	}
	return err
}

// checkedFile is a local file with the checksums of its extents. It is safe for concurrent use.
type checkedFile struct {
	objectFile
	extentBytes int64
	checksums   []uint32
	// blockChecksums holds, by index, readChecksums of the extents that have several blocks and have matched once.
	blockChecksums sync.Map
}

// useChecksums makes all reads of local files compare the results of the survey. It precedes the first read.
func (input *jobInput) useChecksums(checksums []uint32) error {
	if len(checksums) != len(input.extents) {
		return fmt.Errorf("the survey has checksum_count=%d (expected %d)", len(checksums), len(input.extents))
	}
	for index, record := range input.records {
		if isLocalFile(record) && len(checksums) > 0 {
			extentCount := (int64(record.SizeBytes) + input.extentBytes - 1) / input.extentBytes
			file := &checkedFile{objectFile: objectFile{record}, extentBytes: input.extentBytes, checksums: checksums[:extentCount]}
			input.Files[index].OpenRange, checksums = file.openRange, checksums[extentCount:]
		}
	}
	return nil
}

// getChecksums returns the CRC-32C of an extent up to the block at offset, and including it. It overwrites buffer.
func (file *checkedFile) getChecksums(ctx context.Context, offset int64, buffer []byte) (before, after uint32, err error) {
	extentIndex, blockIndex := offset/file.extentBytes, offset%file.extentBytes/checksumBlockBytes
	startOffset := extentIndex * file.extentBytes
	endOffset := min(startOffset+file.extentBytes, int64(file.SizeBytes))
	if endOffset-startOffset <= checksumBlockBytes {
		return 0, file.checksums[extentIndex], nil
	}
	cached, _ := file.blockChecksums.Load(extentIndex)
	checksums, isCached := cached.([]uint32)
	if !isCached {
		if checksums, err = (extent{file.objectFile, startOffset, endOffset}).readChecksums(ctx, buffer); err != nil {
			return 0, 0, err
		}
		if checksums[len(checksums)-1] != file.checksums[extentIndex] {
			return 0, 0, file.convertError(objectstore.ErrChanged)
		}
		file.blockChecksums.Store(extentIndex, checksums)
	}
	if blockIndex > 0 {
		before = checksums[blockIndex-1]
	}
	return before, checksums[blockIndex], nil
}

func (file *checkedFile) openRange(ctx context.Context, offset, length int64) (io.ReadCloser, error) {
	blockOffset := offset - offset%checksumBlockBytes
	body, err := file.objectFile.openRange(ctx, blockOffset, int64(file.SizeBytes)-blockOffset)
	if err != nil {
		return nil, err
	}
	buffer := make([]byte, min(checksumBlockBytes, file.SizeBytes))
	return &checkedBody{ReadCloser: body, ctx: ctx, file: file, offset: offset, endOffset: offset + length, buffer: buffer}, nil
}

// checkedBody must not be read after an error.
type checkedBody struct {
	io.ReadCloser
	ctx  context.Context
	file *checkedFile
	// offset is the start of unread, which has been checked.
	offset, endOffset int64
	buffer, unread    []byte
}

func (body *checkedBody) Read(destination []byte) (int, error) {
	if body.offset == body.endOffset {
		return 0, io.EOF
	}
	if len(body.unread) == 0 {
		if err := body.readNextBlock(); err != nil {
			return 0, err
		}
	}
	byteCount := copy(destination, body.unread)
	body.offset, body.unread = body.offset+int64(byteCount), body.unread[byteCount:]
	return byteCount, nil
}

func (body *checkedBody) readNextBlock() error {
	file, blockOffset := body.file, body.offset-body.offset%checksumBlockBytes
	before, after, err := file.getChecksums(body.ctx, blockOffset, body.buffer)
	if err != nil {
		return err
	}
	block := body.buffer[:min(checksumBlockBytes, int64(file.SizeBytes)-blockOffset)]
	if err := file.readBlock(body.ReadCloser, block); err != nil {
		return err
	}
	if crc32.Update(before, castagnoliTable, block) != after {
		return file.convertError(objectstore.ErrChanged)
	}
	body.unread = block[body.offset-blockOffset : min(int64(len(block)), body.endOffset-blockOffset)]
	return nil
}
