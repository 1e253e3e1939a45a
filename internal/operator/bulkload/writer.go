package bulkload

import (
	"context"
	"fmt"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
)

const (
	maxFileBytes = 16 << 20
	// A writer sends its finished files once they reach either limit.
	maxPendingBytes     = 4 << 20
	maxPendingFileCount = 512
)

// Writer cuts sorted rows into segment files and ingests them. It is not safe for concurrent use.
type Writer struct {
	load *Load
	// span is the part of the current span that no finished file covers.
	span    *pb.Span
	segment segment.Writer
	fields  [][]byte

	pendingFiles []kvclient.SegmentFile
	pendingData  []byte
}

// NewWriter returns a writer for the load's keyspaces.
func (load *Load) NewWriter() *Writer { return &Writer{load: load} }

// StartSpan ends the current span and starts one that no other writer of the load covers. It should
// lie within one range.
func (writer *Writer) StartSpan(ctx context.Context, span *pb.Span) error {
	if err := writer.finishSpan(ctx); err != nil {
		return err
	}
	writer.span = span
	return nil
}

// GetKeyspaceID returns the keyspace of the current span, with which every key must start.
func (writer *Writer) GetKeyspaceID() uint32 { return keys.GetKeyspaceID(writer.span.StartKey) }

// AddRow copies a row, or an index entry if it has no fields. Keys must ascend within the span.
func (writer *Writer) AddRow(ctx context.Context, key []byte, fields [][]byte) error {
	if !writer.span.ContainsKey(key) {
		return fmt.Errorf("key %x is out of order or outside its partition (expected in %s)", key, writer.span.FormatHex())
	}
	if err := writer.segment.Add(key, fields); err != nil {
		return err
	}
	if writer.segment.GetSizeBytes() < maxFileBytes {
		return nil
	}
	return writer.finishFile(ctx, keys.MakeSuccessor(key))
}

// AddRows is AddRow for each of rows.
func (writer *Writer) AddRows(ctx context.Context, rows *block.Rows) error {
	for row := range rows.Len() {
		writer.fields = writer.fields[:0]
		for index := range rows.Fields {
			writer.fields = append(writer.fields, rows.Fields[index].At(row))
		}
		if err := writer.AddRow(ctx, rows.Keys.At(row), writer.fields); err != nil {
			return err
		}
	}
	return nil
}

// Flush ends the current span and returns once all rows are ingested.
func (writer *Writer) Flush(ctx context.Context) error {
	if err := writer.finishSpan(ctx); err != nil {
		return err
	}
	return writer.ingestPendingFiles(ctx)
}

func (writer *Writer) finishSpan(ctx context.Context) error {
	if writer.span.IsEmpty() {
		return nil
	}
	return writer.finishFile(ctx, writer.span.EndKey)
}

// finishFile assigns the rows added so far to the keys up to endKey.
func (writer *Writer) finishFile(ctx context.Context, endKey []byte) error {
	file := kvclient.SegmentFile{Span: &pb.Span{StartKey: writer.span.StartKey, EndKey: endKey}, RowCount: uint64(writer.segment.GetRowCount())}
	writer.span = &pb.Span{StartKey: endKey, EndKey: writer.span.EndKey}
	defer writer.segment.Reset()
	if file.RowCount > 0 {
		writer.segment.OmitsGroupFields = !writer.load.kv.Gate.IsEnabled(clusterversion.GroupFields)
		file.Data = writer.segment.Finish()
	}
	if len(writer.pendingData)+len(file.Data) >= maxPendingBytes || len(writer.pendingFiles)+1 >= maxPendingFileCount {
		writer.pendingFiles = append(writer.pendingFiles, file)
		return writer.ingestPendingFiles(ctx)
	}
	offset := len(writer.pendingData)
	writer.pendingData = append(writer.pendingData, file.Data...)
	file.Data = writer.pendingData[offset:]
	writer.pendingFiles = append(writer.pendingFiles, file)
	return nil
}

func (writer *Writer) ingestPendingFiles(ctx context.Context) error {
	err := writer.load.kv.IngestFiles(ctx, writer.load.options, writer.pendingFiles...)
	writer.pendingFiles, writer.pendingData = writer.pendingFiles[:0], writer.pendingData[:0]
	return err
}
