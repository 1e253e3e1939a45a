package sortrun

import (
	"bytes"
	"fmt"
	"io"
	"rangefill/internal/platform/threads"
	"slices"

	"rangefill/internal/encoding/block"
)

// batchBytes keeps a batch of keys and its sort records within the L2 cache.
const batchBytes = 768 << 10

// RunBuilder sorts any number of keys into a run. It sorts them in batches that fit the cache, and
// merges the batches at the end, so a key is never accessed at random outside the cache. The zero value
// is empty. Reset keeps all buffers.
type RunBuilder struct {
	// OnSorted, if set, sees the consecutive batches of the sorted keys during EncodeRun.
	OnSorted func(keys *block.Vector)
	// KeepsRawBatches only narrows the batches, and does not encode them. That saves a third of the time, but takes up to
	// twice the memory (journal/index-kinds.md). Set it before Reset.
	KeepsRawBatches bool

	sorter     Sorter
	rawBatches []rawBatch
	narrowed   block.Vector
	// batches holds the full batches, each encoded as a slice without checksums of its keys.
	batches                                    [][]byte
	batchedKeyCount, encodedBytes, memoryBytes int
	rows                                       block.Rows
	encoded                                    []byte
	writer                                     RunWriter
}

// GetKeys returns the vector to which a producer appends keys. It then calls SortFullBatch.
func (builder *RunBuilder) GetKeys() *block.Vector { return builder.sorter.GetKeys() }

// Len returns the number of keys.
func (builder *RunBuilder) Len() int { return builder.batchedKeyCount + builder.sorter.Len() }

// GetMemoryBytes returns about the memory that the full batches take while they become a run.
func (builder *RunBuilder) GetMemoryBytes() int { return builder.memoryBytes }

// EstimateMemoryBytes returns the memory that a RunBuilder needs for keys of the given sizes: their
// batches, their run, and the decoded blocks of the merge.
func EstimateMemoryBytes(keyBytes, encodedBytes int) int { return 2*encodedBytes + keyBytes/8 }

// EstimateRawMemoryBytes is EstimateMemoryBytes under KeepsRawBatches. It allows for offsets and spare capacity.
func EstimateRawMemoryBytes(keyBytes, encodedBytes int) int {
	return keyBytes + keyBytes/8 + encodedBytes
}

// Reset removes all keys.
func (builder *RunBuilder) Reset() {
	builder.sorter.Reset()
	builder.batches, builder.rawBatches = builder.batches[:0], builder.rawBatches[:0]
	builder.batchedKeyCount, builder.encodedBytes, builder.memoryBytes = 0, 0, 0
	if builder.KeepsRawBatches {
		builder.batches = nil
	} else {
		builder.rawBatches = nil
	}
}

// SortFullBatch empties the vector of GetKeys if it holds a full batch.
func (builder *RunBuilder) SortFullBatch() {
	if threads.YieldCore(); builder.sorter.GetMemoryBytes() >= batchBytes {
		builder.finishBatch()
	}
}

func (builder *RunBuilder) finishBatch() {
	sorter := &builder.sorter
	if sorter.Len() == 0 {
		return
	}
	if builder.KeepsRawBatches {
		builder.copyBatch()
	} else {
		builder.encodeBatch()
	}
	builder.batchedKeyCount += sorter.Len()
	sorter.Reset()
}

// copyBatch encodes only one block, to predict the size of the run.
func (builder *RunBuilder) copyBatch() {
	sorter := &builder.sorter
	builder.rawBatches = slices.Grow(builder.rawBatches, 1)[:len(builder.rawBatches)+1]
	batch, sample, unsorted := &builder.rawBatches[len(builder.rawBatches)-1], &builder.rows, &sorter.keys
	if batch.form = chooseNarrowing(unsorted); batch.form.width > 0 {
		converter := makeConversion(batch.form.keepAllBytes(), batch.form)
		builder.narrowed.Reset()
		converter.appendKeys(&builder.narrowed, unsorted, 0, unsorted.Len())
		unsorted = &builder.narrowed
	}
	sorter.order.sortKeys(unsorted)
	batch.keys.ResetWithCapacity(unsorted.GetSizeBytes())
	sorter.order.gatherKeys(&batch.keys, 0, sorter.Len())
	sample.Reset()
	sampled := sorter.order.records[sorter.Len()/2:]
	sample.Keys.AppendSelected(&sorter.keys, sampled[:min(getRowsPerBlock(&sorter.keys), len(sampled))], sorter.order.indexMask)
	builder.encoded = appendBlock(builder.encoded[:0], sample, 0)
	encodedBytes := sorter.keys.GetSizeBytes() * len(builder.encoded) / max(sample.Keys.GetSizeBytes(), len(builder.encoded))
	builder.encodedBytes += encodedBytes
	builder.memoryBytes += EstimateRawMemoryBytes(batch.keys.GetSizeBytes(), encodedBytes)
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
	builder.encodedBytes += len(builder.encoded)
	builder.memoryBytes += EstimateMemoryBytes(sorter.keys.GetSizeBytes(), len(builder.encoded))
}

// EncodeRun returns the keys as a run, overwriting buffer. It resets merger.
func (builder *RunBuilder) EncodeRun(buffer []byte, boundaries [][]byte, merger *Merger) ([]byte, Digest) {
	run, _ := builder.EncodeStripes(buffer, boundaries, len(boundaries)+1, merger, nil)
	return run.Data, run.Digest
}

// EncodeStripes is EncodeRun for stripes of stripeLength partitions. It passes each stripe but the last to onStripe as
// soon as it is complete. The stripes remain valid until the next use of nextBuffer.
func (builder *RunBuilder) EncodeStripes(buffer []byte, boundaries [][]byte, stripeLength int, merger *Merger, onStripe func(Stripe)) (last Stripe, nextBuffer []byte) {
	builder.finishBatch()
	sources, expectedBytes := make([]io.Reader, len(builder.batches)), builder.encodedBytes+(len(boundaries)+1)*SliceOverheadBytes
	for index, batch := range builder.batches {
		sources[index] = bytes.NewReader(batch)
	}
	// Growing by appends would leave several times the run's size as garbage.
	if cap(buffer) < expectedBytes {
		buffer = make([]byte, 0, expectedBytes+expectedBytes/8)
	}
	builder.writer.resetStriped(buffer, boundaries, stripeLength, onStripe)
	var common narrowing
	if merger.Reset(sources); len(builder.rawBatches) > 0 {
		common = builder.rawBatches[0].form
		for index := range builder.rawBatches {
			common = common.includeKeys(builder.rawBatches[index].form)
		}
		defer merger.borrowBatches(builder.rawBatches, common)()
	}
	merged, widening := &builder.rows.Keys, makeConversion(common, common.keepAllBytes())
	if common.width > 0 {
		merged = &builder.narrowed
	}
	for {
		if err := merger.Next(merged, 4*maxBlockRowCount); err == io.EOF {
			if last = builder.writer.Finish(); cap(last.Data) > cap(buffer) {
				buffer = last.Data
			}
			return last, buffer
		} else if err != nil {
			panic(fmt.Sprintf("sortrun: a batch does not decode after encoding: %v", err))
		}
		if common.width > 0 {
			builder.rows.Keys.Reset()
			widening.appendKeys(&builder.rows.Keys, merged, 0, merged.Len())
		}
		builder.writer.AddKeys(&builder.rows.Keys)
		if threads.YieldCore(); builder.OnSorted != nil {
			builder.OnSorted(&builder.rows.Keys)
		}
	}
}
