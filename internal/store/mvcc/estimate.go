package mvcc

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/rangestate"
)

// splitResolution is the number of candidate keys per part of a split.
const splitResolution = 16

// Size is an amount of data.
type Size struct {
	RowCount, SizeBytes uint64
}

// measureFile counts the rows of a possibly nil file within span exactly. It decodes at most two blocks.
// rowCountChange is the span's share of that of a patch file.
func (engine *Engine) measureFile(file *pb.FileReference, span *pb.Span) (size Size, rowCountChange int64, err error) {
	if file == nil {
		return size, 0, nil
	}
	err = engine.useFile(file, func(reader *segment.Reader) error {
		cursor := reader.OpenCursor()
		defer cursor.Close()
		first, end := reader.FindBlocks(span)
		rowCount, sizeBytes := reader.MeasureBlocks(first, end)
		for index := first; index < end; index = max(index+1, end-1) {
			if info := reader.GetBlock(index); !isBlockWithin(info, span) {
				keys, err := cursor.ReadKeys(index)
				if err != nil {
					return err
				}
				firstRow, endRow := segment.FindRows(keys, span)
				excludedCount := int64(info.RowCount - (endRow - firstRow))
				rowCount -= excludedCount
				sizeBytes -= int64(info.Length) * excludedCount / int64(info.RowCount)
			}
		}
		fileRowCount, _ := reader.MeasureBlocks(0, reader.GetBlockCount())
		size, rowCountChange = Size{RowCount: uint64(rowCount), SizeBytes: uint64(sizeBytes)}, reader.RowCountChange*rowCount/max(fileRowCount, 1)
		return nil
	})
	return size, rowCountChange, err
}

// measureSegment measures the part of a segment within span.
func (engine *Engine) measureSegment(part *pb.Segment, span *pb.Span) (Size, error) {
	isWhole := span.ContainsSpan(part.Span)
	if cached, isCached := engine.segmentSizes.Get(part); isCached && isWhole {
		return cached.(Size), nil
	}
	size, _, err := engine.measureFile(part.File, span.Intersect(part.Span))
	patches, rowCountChange, patchError := engine.measureFile(part.PatchFile, span.Intersect(part.Span))
	size = Size{RowCount: uint64(max(int64(size.RowCount)+rowCountChange, 0)), SizeBytes: size.SizeBytes + patches.SizeBytes}
	if err = cmp.Or(err, patchError); err == nil && isWhole {
		engine.segmentSizes.Add(part, size)
	}
	return size, err
}

func (engine *Engine) measureBase(state *pb.RangeState, span *pb.Span) (total Size, err error) {
	for _, part := range rangestate.FindSegments(state, span) {
		size, err := engine.measureSegment(part, span)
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

// CountSpan is EstimateSpan for a part of the range, in which delta may be distributed otherwise than
// base. It counts the keys of delta, or if they are many, takes their share of its files in database.
func (engine *Engine) CountSpan(database *pebble.DB, view View, span *pb.Span) (Size, error) {
	size, err := engine.EstimateSpan(view.State, span)
	statistics := view.State.DeltaStatistics
	if err != nil || statistics.GetVersionCount() == 0 || span.ContainsSpan(view.State.Range.Span) {
		return size, err
	}
	cursor, err := openDeltaCursor(view, span, math.MaxUint64, false)
	if err != nil {
		return size, err
	}
	defer cursor.close()
	addedCount, maxAddedCount := 0.0, math.Inf(1)
	for visitedCount := 0; cursor.isValid && visitedCount < maxCountedRowCount; cursor.next() {
		// Deletions are not subtracted: a scan pays for them too, and their keys may never have been in base.
		if visitedCount++; cursor.record.operation != pb.Operation_OPERATION_PUT {
			continue
		}
		// A row may replace one in base. An index entry, which has no value, does not.
		if addedCount++; len(cursor.record.value) > 0 {
			maxAddedCount = float64(max(statistics.RowCountChange, 0))
		}
	}
	if cursor.isValid {
		addedCount *= max(measureDeltaShare(database, span, view.State.Range.Span)*float64(statistics.VersionCount)/maxCountedRowCount, 1)
	}
	base, err := engine.measureBase(view.State, span)
	if counted := base.RowCount + uint64(min(addedCount, maxAddedCount)); !cursor.isValid || counted > size.RowCount {
		size.RowCount = counted
	}
	return size, cmp.Or(err, cursor.err)
}

// measureDeltaShare returns the share of part in the flushed bytes of whole, or 0 if that is unknown.
func measureDeltaShare(database *pebble.DB, part, whole *pb.Span) float64 {
	measureSpan := func(span *pb.Span) float64 {
		byteCount, _ := database.EstimateDiskUsage(appendBound(nil, versionPrefix, span.StartKey), appendBound(nil, versionPrefix, span.EndKey))
		return float64(byteCount)
	}
	return measureSpan(part) / max(measureSpan(whole), 1)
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

// listDeltaCandidates returns one key per stepBytes of delta. It counts all versions, as DeltaStatistics.SizeBytes does.
// A key whose own versions reach stepBytes is always returned.
func listDeltaCandidates(view View, stepBytes float64) (candidates []weightedKey, err error) {
	iterator, err := openIterator(view.Reader, versionPrefix, view.State.Range.Span)
	if err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(err, iterator.Close()) }()
	var key, nextKey []byte
	var version record
	for isValid := iterator.First(); isValid; {
		key = appendLogicalKey(key[:0], iterator.Key())
		keyBytes := 0.0
		for ; isValid; isValid = iterator.Next() {
			if nextKey = appendLogicalKey(nextKey[:0], iterator.Key()); !bytes.Equal(nextKey, key) {
				break
			}
			if err := version.readValue(iterator); err != nil {
				return nil, err
			}
			keyBytes += float64(version.estimateSize(key))
		}
		if len(candidates) == 0 || max(candidates[len(candidates)-1].sizeBytes, keyBytes) >= stepBytes {
			candidates = append(candidates, weightedKey{key: bytes.Clone(key)})
		}
		candidates[len(candidates)-1].sizeBytes += keyBytes
	}
	return candidates, iterator.Error()
}

// appendBaseCandidates decodes only the blocks that are cut by span or larger than stepBytes.
func appendBaseCandidates(candidates []weightedKey, reader *segment.Reader, span *pb.Span, stepBytes float64) ([]weightedKey, error) {
	cursor := reader.OpenCursor()
	defer cursor.Close()
	first, end := reader.FindBlocks(span)
	for index := first; index < end; index++ {
		info := reader.GetBlock(index)
		if isBlockWithin(info, span) && float64(info.Length) <= stepBytes {
			candidates = append(candidates, weightedKey{key: info.FirstKey, sizeBytes: float64(info.Length)})
			continue
		}
		keys, err := cursor.ReadKeys(index)
		if err != nil {
			return nil, err
		}
		rowBytes := float64(info.Length) / float64(info.RowCount)
		stepRowCount := max(int(stepBytes/rowBytes), 1)
		for row, endRow := segment.FindRows(keys, span); row < endRow; row += stepRowCount {
			candidates = append(candidates, weightedKey{
				key: bytes.Clone(keys.At(row)), sizeBytes: rowBytes * float64(min(stepRowCount, endRow-row)),
			})
		}
	}
	return candidates, nil
}
