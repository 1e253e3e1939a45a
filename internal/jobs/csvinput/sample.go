package csvinput

import (
	"context"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/rowcodec"
)

const (
	sampleChunkBytes = 4 << 10
	// maxSampledTupleBytes lets a sample of wide rows hold enough keys.
	maxSampledTupleBytes = 256
)

// RowSample holds the sort records of some adjacent rows.
type RowSample struct {
	// Records holds the rows, whose tuples lack OmittedBytes together, and then the entries of each index.
	Records      []block.Vector
	OmittedBytes uint64
	// StoredBytes is about what the rows take in their files.
	StoredBytes float64
}

// sampleOutput collects a RowSample.
type sampleOutput struct {
	*RowSample
	suffixBytes int
	// row holds the whole record of the current row.
	row block.Vector
}

// GetRecords implements Output.
func (sample *sampleOutput) GetRecords(targetIndex int) *block.Vector {
	if targetIndex == 0 {
		return &sample.row
	}
	return &sample.Records[targetIndex]
}

// FinishRow implements Output.
func (sample *sampleOutput) FinishRow(int) (isFull bool) {
	record := sample.row.At(0)
	tupleEnd := len(record) - sample.suffixBytes
	omittedBytes := max(tupleEnd-len(rowcodec.GetRecordKey(record))-maxSampledTupleBytes, 0)
	sample.Records[0].Append(append(record[:tupleEnd-omittedBytes], record[tupleEnd:]...))
	sample.OmittedBytes += uint64(omittedBytes)
	sample.row.Reset()
	return false
}

// SampleRows converts the rows from start until they take storedBytes of the files or their records exceed maxBytes.
// It stops at end and at a bad record. In an unseekable file it starts with the first row instead.
func (encoder *Encoder) SampleRows(ctx context.Context, start, end Position, storedBytes float64, maxBytes int) (*RowSample, error) {
	sample := &sampleOutput{RowSample: &RowSample{Records: make([]block.Vector, len(encoder.schema.indexes)+1)}, suffixBytes: encoder.schema.GetSuffixBytes()}
	encoder.chunkBytes = sampleChunkBytes
	layout, err := encoder.getLayout(ctx, start.FileIndex)
	if err == nil {
		if !layout.isSeekable {
			start.Offset = 0
		}
		_, err = encoder.visitRecords(ctx, start, end, func(record []string, isQuoted []bool, line int) error {
			sampledBytes := 0
			for target := range sample.Records {
				sampledBytes += sample.Records[target].GetSizeBytes()
			}
			if sample.StoredBytes >= storedBytes || sampledBytes > maxBytes {
				return errStop
			}
			sizeBytes, err := encoder.encodeRecord(record, isQuoted, line, sample)
			if encoder.flushRecords(sample); sample.row.Len() > 0 {
				sample.FinishRow(sizeBytes)
			}
			for _, field := range record {
				sample.StoredBytes += float64(len(field)+1) / encoder.layout.expansionRatio
			}
			return err
		})
	}
	if isInputError(err) {
		return sample.RowSample, nil
	}
	return sample.RowSample, err
}
