package binlogrecord

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"slices"

	"rangefill/internal/rpc/pb"
)

const spillBufferBytes = 64 << 10

// spillFile is a sequence of versions in a temporary file without a name, which ends with the process.
// A record is its length, its checksum and a pb.RowVersion.
type spillFile struct {
	file   *os.File
	output *bufio.Writer
	buffer []byte
}

const spillHeaderBytes = 8

func createSpillFile() (*spillFile, error) {
	file, err := os.CreateTemp("", "rangefill-binlog-")
	if err != nil {
		return nil, fmt.Errorf("create a temporary file for a large interval of the binlog; set TMPDIR of the workers to a writable directory: %w", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &spillFile{file: file, output: bufio.NewWriterSize(file, spillBufferBytes)}, nil
}

func (spill *spillFile) close() { _ = spill.file.Close() }

func (spill *spillFile) appendVersions(versions []*pb.RowVersion) error {
	for _, version := range versions {
		sizeBytes := version.SizeVT()
		record := slices.Grow(spill.buffer[:0], spillHeaderBytes+sizeBytes)[:spillHeaderBytes+sizeBytes]
		if _, err := version.MarshalToSizedBufferVT(record[spillHeaderBytes:]); err != nil {
			return err
		}
		binary.LittleEndian.PutUint32(record, uint32(sizeBytes))
		binary.LittleEndian.PutUint32(record[4:], crc32.ChecksumIEEE(record[spillHeaderBytes:]))
		if _, err := spill.output.Write(record); err != nil {
			return err
		}
		spill.buffer = record
	}
	spill.buffer = nil
	return spill.output.Flush()
}

// versionSource returns the next version, or nil at the end.
type versionSource func() (*pb.RowVersion, error)

func makeSliceSource(versions []*pb.RowVersion) versionSource {
	return func() (next *pb.RowVersion, _ error) {
		if len(versions) > 0 {
			next, versions = versions[0], versions[1:]
		}
		return next, nil
	}
}

// openSource reads the file from its start.
func (spill *spillFile) openSource() versionSource {
	input := bufio.NewReaderSize(io.NewSectionReader(spill.file, 0, math.MaxInt64), spillBufferBytes)
	var record []byte
	return func() (*pb.RowVersion, error) {
		var header [spillHeaderBytes]byte
		if _, err := io.ReadFull(input, header[:]); errors.Is(err, io.EOF) {
			return nil, nil //nolint:nilnil // The end of a versionSource.
		} else if err != nil {
			return nil, err
		}
		sizeBytes := int(binary.LittleEndian.Uint32(header[:]))
		record = slices.Grow(record[:0], sizeBytes)[:sizeBytes]
		if _, err := io.ReadFull(input, record); err != nil {
			return nil, fmt.Errorf("read size_bytes=%d of a temporary file: %w", sizeBytes, err)
		}
		if actual, expected := crc32.ChecksumIEEE(record), binary.LittleEndian.Uint32(header[4:]); actual != expected {
			return nil, fmt.Errorf("a record of a temporary file has checksum=%08x (expected %08x)", actual, expected)
		}
		version := new(pb.RowVersion)
		return version, version.UnmarshalVT(record)
	}
}
