package sortrun

import (
	"bytes"
	"fmt"
	"io"

	"rangefill/internal/encoding/block"
)

// batchBytes keeps a batch of keys and its sort records within the L2 cache.
const batchBytes = 768 << 10

// RunBuilder sorts any number of keys into a run. It sorts and encodes them in batches that fit the
// cache, and merges the batches at the end. A key therefore takes only its encoded size in memory, and
// is never accessed at random outside the cache. The zero value is empty. Reset keeps all buffers.
type RunBuilder struct {
	// OnSorted, if set, sees the consecutive batches of the sorted keys during EncodeRun.
	OnSorted func(keys *block.Vector)

	sorter Sorter
	// batches holds the full batches, each encoded as a slice without checksums of its keys.
	batches                      [][]byte
	encodedKeyCount, memoryBytes int
	rows                         block.Rows
	encoded                      []byte
	writer                       RunWriter
}

// GetKeys returns the vector to which a producer appends keys. It then calls EncodeFullBatch.
func (builder *RunBuilder) GetKeys() *block.Vector { return builder.sorter.GetKeys() }

// Len returns the number of keys.
func (builder *RunBuilder) Len() int { return builder.encodedKeyCount + builder.sorter.Len() }

// GetMemoryBytes returns about the memory that the full batches take while they become a run.
func (builder *RunBuilder) GetMemoryBytes() int { return builder.memoryBytes }

// EstimateMemoryBytes returns the memory that a RunBuilder needs for keys of the given sizes: their
// batches, their run, and the decoded blocks of the merge.
func EstimateMemoryBytes(keyBytes, encodedBytes int) int { return 2*encodedBytes + keyBytes/8 }

// Reset removes all keys.
func (builder *RunBuilder) Reset() {
	builder.sorter.Reset()
	builder.batches, builder.encodedKeyCount, builder.memoryBytes = builder.batches[:0], 0, 0
}

// EncodeFullBatch empties the vector of GetKeys if it holds a full batch.
func (builder *RunBuilder) EncodeFullBatch() {
	if builder.sorter.GetMemoryBytes() >= batchBytes {
		builder.encodeBatch()
	}
}

func (builder *RunBuilder) encodeBatch() {
	sorter := &builder.sorter
	sorter.order.sortKeys(&sorter.keys)
	builder.encoded = builder.encoded[:0]
	for from, rowCount := 0, getRowsPerBlock(&sorter.keys); from < sorter.Len(); from += rowCount {
		builder.rows.Reset()
		sorter.order.gatherKeys(&builder.rows.Keys, from, min(from+rowCount, sorter.Len()))
		builder.encoded = appendBlock(builder.encoded, &builder.rows, 0)
	}
	var reused []byte
	if count := len(builder.batches); count < cap(builder.batches) {
		reused = builder.batches[:count+1][count][:0]
	}
	builder.batches = append(builder.batches, append(reused, builder.encoded...))
	builder.encodedKeyCount += sorter.Len()
	builder.memoryBytes += EstimateMemoryBytes(sorter.keys.GetSizeBytes(), len(builder.encoded))
	sorter.Reset()
}

// EncodeRun returns the keys as a run, overwriting buffer. It resets merger.
func (builder *RunBuilder) EncodeRun(buffer []byte, boundaries [][]byte, merger *Merger) ([]byte, Digest) {
	builder.encodeBatch()
	sources, expectedBytes := make([]io.Reader, len(builder.batches)), (len(boundaries)+1)*SliceOverheadBytes
	for index, batch := range builder.batches {
		sources[index] = bytes.NewReader(batch)
		expectedBytes += len(batch)
	}
	// Growing by appends would leave several times the run's size as garbage.
	if cap(buffer) < expectedBytes {
		buffer = make([]byte, 0, expectedBytes+expectedBytes/8)
	}
	builder.writer.Reset(buffer, boundaries)
	merger.Reset(sources)
	for {
		if err := merger.Next(&builder.rows.Keys, 4*maxBlockRowCount); err == io.EOF {
			return builder.writer.Finish()
		} else if err != nil {
			panic(fmt.Sprintf("sortrun: a batch does not decode after encoding: %v", err))
		}
		builder.writer.AddKeys(&builder.rows.Keys)
		if builder.OnSorted != nil {
			builder.OnSorted(&builder.rows.Keys)
		}
	}
}
