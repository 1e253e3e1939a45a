package mvcc

import (
	"bytes"

	"rangefill/internal/block"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/segment"
)

// ExportSegment returns a segment file with the rows of part's file that are within its span.
func (engine *Engine) ExportSegment(part *pb.Segment) ([]byte, error) {
	var writer segment.Writer
	var rows block.Rows
	var fields [][]byte
	err := engine.useFile(part.File, func(reader *segment.Reader) error {
		first, end := reader.FindBlocks(part.Span)
		return reader.ReadBlocks(first, end, func(index int, encoded []byte) error {
			if info := reader.GetBlock(index); isBlockWithin(info, part.Span) {
				return writer.AddBlock(info, encoded)
			}
			if err := block.Decode(&rows, encoded); err != nil {
				return err
			}
			for row, endRow := findRows(&rows.Keys, part.Span); row < endRow; row++ {
				fields = appendFields(fields[:0], &rows, row)
				if err := writer.Add(rows.Keys.At(row), fields); err != nil {
					return err
				}
			}
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	return writer.Finish(), nil
}

func appendFields(fields [][]byte, rows *block.Rows, row int) [][]byte {
	for index := range rows.Fields {
		fields = append(fields, rows.Fields[index].At(row))
	}
	return fields
}

// ImportSegment verifies every checksum of a segment file and syncs it.
func (engine *Engine) ImportSegment(data []byte) (*pb.FileReference, error) {
	reader, err := segment.Open(bytes.NewReader(data), int64(len(data)))
	if err == nil {
		err = reader.ReadBlocks(0, reader.GetBlockCount(), func(int, []byte) error { return nil })
	}
	if err != nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_FILE_CORRUPT, "imported segment of size_bytes=%d: %v", len(data), err)
	}
	return engine.files.WriteSegment(data)
}
