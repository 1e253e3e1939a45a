package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"rangefill/internal/block"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/segment"
)

const (
	// A sample takes about sampleRowsPerBlock rows from each block that it reads, and more if it
	// would otherwise read over 1/sampleBlockDivisor of a segment's blocks.
	sampleRowsPerBlock  = 8
	sampleBlockDivisor  = 16
	minSampleBlockLimit = 4
	// splitResolution is the number of candidate keys per part of a split.
	splitResolution = 16
)

// Size is an amount of data.
type Size struct {
	RowCount, SizeBytes uint64
}

// measureSegment counts rows exactly. It decodes at most two blocks.
func (engine *Engine) measureSegment(part *pb.Segment) (size Size, err error) {
	err = engine.useFile(part.File, func(reader *segment.Reader) error {
		rows := rowsPool.Get().(*block.Rows)
		defer rowsPool.Put(rows)
		first, end := reader.FindBlocks(part.Span)
		rowCount, sizeBytes := reader.MeasureBlocks(first, end)
		for index := first; index < end; index = max(index+1, end-1) {
			if info := reader.GetBlock(index); !isBlockWithin(info, part.Span) {
				if err := decodeBlock(reader, index, true, rows); err != nil {
					return err
				}
				firstRow, endRow := findRows(&rows.Keys, part.Span)
				excludedCount := int64(info.RowCount - (endRow - firstRow))
				rowCount -= excludedCount
				sizeBytes -= int64(info.Length) * excludedCount / int64(info.RowCount)
			}
		}
		size = Size{RowCount: uint64(rowCount), SizeBytes: uint64(sizeBytes)}
		return nil
	})
	return size, err
}

func (engine *Engine) measureBase(state *pb.RangeState, span *pb.Span) (total Size, err error) {
	for _, part := range listVisibleSegments(state, span, math.MaxUint64) {
		size, err := engine.measureSegment(part)
		if err != nil {
			return total, err
		}
		total.RowCount += size.RowCount
		total.SizeBytes += size.SizeBytes
	}
	return total, nil
}

// EstimateSpan returns the rows and the stored bytes in span without reading delta, which it
// assumes to be distributed like base.
func (engine *Engine) EstimateSpan(state *pb.RangeState, span *pb.Span) (Size, error) {
	size, err := engine.measureBase(state, span)
	statistics := state.DeltaStatistics
	if err != nil || statistics.GetVersionCount() == 0 {
		return size, err
	}
	share := 1.0
	if !span.ContainsSpan(state.Range.Span) {
		whole, err := engine.measureBase(state, state.Range.Span)
		if err != nil {
			return size, err
		}
		share = float64(size.RowCount+1) / float64(whole.RowCount+1)
	}
	size.RowCount = uint64(max(float64(size.RowCount)+share*float64(statistics.RowCountChange), 0))
	size.SizeBytes += uint64(share * float64(statistics.SizeBytes))
	return size, nil
}

// maxCountedRowCount is the most rows of delta that CountSpan reads.
const maxCountedRowCount = 4096

// CountSpan is EstimateSpan, but it counts the rows that delta has in a part of the range, if they are few.
func (engine *Engine) CountSpan(view View, span *pb.Span) (Size, error) {
	size, err := engine.EstimateSpan(view.State, span)
	addedCount := uint64(max(view.State.DeltaStatistics.GetRowCountChange(), 0))
	if err != nil || addedCount == 0 || span.ContainsSpan(view.State.Range.Span) {
		return size, err
	}
	cursor, err := openDeltaCursor(view.Reader, span, math.MaxUint64, false)
	if err != nil {
		return size, err
	}
	defer cursor.close()
	var count uint64
	for visitedCount := 0; cursor.isValid && visitedCount < maxCountedRowCount; cursor.next() {
		if visitedCount++; cursor.record.operation == pb.Operation_OPERATION_PUT {
			count++
		}
	}
	base, err := engine.measureBase(view.State, span)
	if counted := base.RowCount + min(count, addedCount); !cursor.isValid || counted > size.RowCount {
		size.RowCount = counted
	}
	return size, cmp.Or(err, cursor.err)
}

// Sampler accumulates a sample of projected rows.
type Sampler struct {
	Rows         block.Rows
	FieldIndexes []uint32
	Random       *rand.Rand
	// OnRow is called after each row is added, and may reset Rows.
	OnRow     func()
	projector projector
	// delta is nil if the range has no versions.
	delta *keyCursor
}

// drawCount rounds expectedCount up or down at random, without bias.
func (sampler *Sampler) drawCount(expectedCount float64) int {
	return int(expectedCount + sampler.Random.Float64())
}

// SampleSpan adds each row of span to the sample with about the given probability. Base rows come
// from evenly spaced blocks, and are replaced by their newest versions in delta.
func (engine *Engine) SampleSpan(view View, span *pb.Span, probability float64, sampler *Sampler) (err error) {
	if sampler.delta = nil; view.State.DeltaStatistics.GetVersionCount() > 0 {
		if sampler.delta, err = openKeyCursor(view.Reader); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, sampler.delta.close()) }()
	}
	for _, part := range listVisibleSegments(view.State, span, math.MaxUint64) {
		err := engine.useFile(part.File, func(reader *segment.Reader) error {
			return sampler.sampleSegment(reader, part.Span, probability)
		})
		if err != nil {
			return err
		}
	}
	addedRowCount := view.State.DeltaStatistics.GetRowCountChange()
	if count := sampler.drawCount(probability * float64(addedRowCount)); count > 0 {
		return sampler.sampleDelta(view, span, count)
	}
	return nil
}

func (sampler *Sampler) sampleSegment(reader *segment.Reader, span *pb.Span, probability float64) error {
	first, end := reader.FindBlocks(span)
	rowCount, _ := reader.MeasureBlocks(first, end)
	count := sampler.drawCount(probability * float64(rowCount))
	if count == 0 {
		return nil
	}
	blockLimit := max((end-first)/sampleBlockDivisor, minSampleBlockLimit)
	blockCount := min((count+sampleRowsPerBlock-1)/sampleRowsPerBlock, blockLimit, end-first)
	if probability >= 1 {
		blockCount = end - first
	}
	rows := rowsPool.Get().(*block.Rows)
	defer rowsPool.Put(rows)
	for stratum := range blockCount {
		stratumFirst, stratumEnd := first+(end-first)*stratum/blockCount, first+(end-first)*(stratum+1)/blockCount
		stratumRowCount, _ := reader.MeasureBlocks(stratumFirst, stratumEnd)
		index := stratumFirst + sampler.Random.IntN(stratumEnd-stratumFirst)
		err := reader.ReadProjectedBlocks(index, index+1, sampler.FieldIndexes, func(_ int, encoded []byte) error {
			return block.Decode(rows, encoded)
		})
		if err != nil {
			return err
		}
		if err := sampler.sampleBlock(rows, span, sampler.drawCount(float64(count)*float64(stratumRowCount)/float64(rowCount))); err != nil {
			return err
		}
	}
	return nil
}

// sampleBlock draws count evenly spaced rows and keeps those within span.
func (sampler *Sampler) sampleBlock(rows *block.Rows, span *pb.Span, count int) error {
	if count = min(count, rows.Len()); count == 0 {
		return nil
	}
	offset := sampler.Random.IntN(rows.Len())
	var fields [][]byte
	for draw := range count {
		row := (draw*rows.Len() + offset) / count
		switch key := rows.Keys.At(row); {
		case !span.ContainsKey(key):
		case !sampler.seekChange(key):
			fields = appendFields(fields[:0], rows, row)
			sampler.Rows.AppendRow(key, fields)
			sampler.OnRow()
		case sampler.delta.record.operation == pb.Operation_OPERATION_PUT:
			if _, err := sampler.projector.appendRow(&sampler.Rows, key, sampler.delta.record.value, sampler.FieldIndexes); err != nil {
				return err
			}
			sampler.OnRow()
		}
	}
	return nil
}

// seekChange moves delta to the newest record that writes or deletes key.
func (sampler *Sampler) seekChange(key []byte) bool {
	for isValid := sampler.delta != nil && sampler.delta.seek(key, math.MaxUint64); isValid; isValid = sampler.delta.next() {
		if operation := sampler.delta.record.operation; operation == pb.Operation_OPERATION_PUT || operation == pb.Operation_OPERATION_DELETE {
			return true
		}
	}
	return false
}

// sampleDelta draws count rows by reservoir sampling.
func (sampler *Sampler) sampleDelta(view View, span *pb.Span, count int) error {
	cursor, err := openDeltaCursor(view.Reader, span, math.MaxUint64, false)
	if err != nil {
		return err
	}
	defer cursor.close()
	var reservoir []*pb.KeyValue
	for rowCount := 0; cursor.isValid; cursor.next() {
		if cursor.record.operation != pb.Operation_OPERATION_PUT {
			continue
		}
		slot := len(reservoir)
		if rowCount++; slot < count {
			reservoir = append(reservoir, &pb.KeyValue{})
		} else if slot = sampler.Random.IntN(rowCount); slot >= count {
			continue
		}
		pair := reservoir[slot]
		pair.Key, pair.Value = append(pair.Key[:0], cursor.key...), append(pair.Value[:0], cursor.record.value...)
	}
	for _, pair := range reservoir {
		if _, err := sampler.projector.appendRow(&sampler.Rows, pair.Key, pair.Value, sampler.FieldIndexes); err != nil {
			return err
		}
		sampler.OnRow()
	}
	return cursor.err
}

// weightedKey stands for sizeBytes of data from key on.
type weightedKey struct {
	key       []byte
	sizeBytes float64
}

// ChooseSplitKeys returns at most count ascending keys, above the range's start, that divide its
// bytes evenly.
func (engine *Engine) ChooseSplitKeys(view View, count int) ([][]byte, error) {
	span := view.State.Range.Span
	size, err := engine.EstimateSpan(view.State, span)
	if err != nil {
		return nil, err
	}
	stepBytes := float64(size.SizeBytes) / float64((count+1)*splitResolution)
	candidates, err := listDeltaCandidates(view, stepBytes)
	for _, part := range listVisibleSegments(view.State, span, math.MaxUint64) {
		if err != nil {
			break
		}
		err = engine.useFile(part.File, func(reader *segment.Reader) (err error) {
			candidates, err = appendBaseCandidates(candidates, reader, part.Span, stepBytes)
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	slices.SortFunc(candidates, func(left, right weightedKey) int { return bytes.Compare(left.key, right.key) })
	totalBytes := 0.0
	for _, candidate := range candidates {
		totalBytes += candidate.sizeBytes
	}
	var splitKeys [][]byte
	previousKey, precedingBytes := span.StartKey, 0.0
	for index, candidate := range candidates {
		targetBytes := totalBytes * float64(len(splitKeys)+1) / float64(count+1)
		isDue := precedingBytes+candidate.sizeBytes/2 >= targetBytes || len(candidates)-index <= count-len(splitKeys)
		if index > 0 && isDue && len(splitKeys) < count && bytes.Compare(candidate.key, previousKey) > 0 {
			previousKey = bytes.Clone(candidate.key)
			splitKeys = append(splitKeys, previousKey)
		}
		precedingBytes += candidate.sizeBytes
	}
	return splitKeys, nil
}

// listDeltaCandidates returns one key per stepBytes of delta.
func listDeltaCandidates(view View, stepBytes float64) (candidates []weightedKey, err error) {
	cursor, err := openDeltaCursor(view.Reader, view.State.Range.Span, math.MaxUint64, false)
	if err != nil {
		return nil, err
	}
	defer cursor.close()
	for ; cursor.isValid; cursor.next() {
		if len(candidates) == 0 || candidates[len(candidates)-1].sizeBytes >= stepBytes {
			candidates = append(candidates, weightedKey{key: bytes.Clone(cursor.key)})
		}
		candidates[len(candidates)-1].sizeBytes += float64(estimateVersionSize(cursor.key, cursor.record.value))
	}
	return candidates, cursor.err
}

// appendBaseCandidates decodes only the blocks that are cut by span or larger than stepBytes.
func appendBaseCandidates(candidates []weightedKey, reader *segment.Reader, span *pb.Span, stepBytes float64) ([]weightedKey, error) {
	var rows block.Rows
	first, end := reader.FindBlocks(span)
	for index := first; index < end; index++ {
		info := reader.GetBlock(index)
		if isBlockWithin(info, span) && float64(info.Length) <= stepBytes {
			candidates = append(candidates, weightedKey{key: info.FirstKey, sizeBytes: float64(info.Length)})
			continue
		}
		if err := decodeBlock(reader, index, true, &rows); err != nil {
			return nil, err
		}
		rowBytes := float64(info.Length) / float64(info.RowCount)
		stepRowCount := max(int(stepBytes/rowBytes), 1)
		for row, endRow := findRows(&rows.Keys, span); row < endRow; row += stepRowCount {
			candidates = append(candidates, weightedKey{
				key: bytes.Clone(rows.Keys.At(row)), sizeBytes: rowBytes * float64(min(stepRowCount, endRow-row)),
			})
		}
	}
	return candidates, nil
}
