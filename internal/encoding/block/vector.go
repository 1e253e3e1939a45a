package block

import (
	"bytes"
	"slices"
	"sort"

	"rangefill/internal/platform/simd"
)

const (
	nullFlag = 1 << 31
	// MaxVectorBytes limits the summed length of a vector's values.
	MaxVectorBytes = nullFlag - 1
	// PaddingBytes of capacity follow the last value, so that a short value can be read or written in
	// whole words.
	PaddingBytes    = shortValueBytes
	shortValueBytes = simd.ShortValueBytes
)

// Vector is a sequence of byte strings in one buffer. A nil value is NULL. The zero value is empty.
type Vector struct {
	data  []byte
	count int
	// width is the length of every value while ends is empty.
	width int
	// ends holds each value's end offset, with nullFlag for NULL.
	ends []uint32
}

// Len returns the number of values.
func (vector *Vector) Len() int { return vector.count }

// GetSizeBytes returns the summed length of the values.
func (vector *Vector) GetSizeBytes() int { return len(vector.data) }

// EstimateCount returns how many values of average length fill sizeBytes, and at least 1.
func (vector *Vector) EstimateCount(sizeBytes int) int {
	return sizeBytes*vector.count/max(len(vector.data), 1) + 1
}

// Reset empties the vector and keeps its buffers.
func (vector *Vector) Reset() {
	vector.data, vector.ends, vector.count, vector.width = vector.data[:0], vector.ends[:0], 0, 0
}

// ResetWithCapacity empties the vector, and replaces its buffer unless that holds sizeBytes and not many more.
func (vector *Vector) ResetWithCapacity(sizeBytes int) {
	const maxSpareBytes = 1 << 20
	vector.Reset()
	if spareBytes := cap(vector.data) - sizeBytes - PaddingBytes; spareBytes < 0 || spareBytes > maxSpareBytes {
		vector.data = make([]byte, 0, sizeBytes+sizeBytes/32+PaddingBytes)
	}
}

// At returns the value at index. It is valid until the vector changes.
func (vector *Vector) At(index int) []byte {
	if len(vector.ends) == 0 {
		end := (index + 1) * vector.width
		return vector.data[end-vector.width : end : end]
	}
	end := vector.ends[index]
	if end >= nullFlag {
		return nil
	}
	start := uint32(0)
	if index > 0 {
		start = vector.ends[index-1] &^ nullFlag
	}
	return vector.data[start:end:end]
}

// GetUniform returns the concatenated values, and whether none is NULL and all have the same length.
func (vector *Vector) GetUniform() (data []byte, width int, isUniform bool) {
	return vector.data, vector.width, len(vector.ends) == 0
}

// HasNull reports whether any value is NULL.
func (vector *Vector) HasNull() bool {
	return slices.ContainsFunc(vector.ends, func(end uint32) bool { return end >= nullFlag })
}

// CopyLengths replaces the values with ones of the same lengths as those of source, and returns their uninitialized bytes.
func (vector *Vector) CopyLengths(source *Vector) []byte {
	vector.data, vector.ends, vector.count, vector.width = vector.data[:0], append(vector.ends[:0], source.ends...), source.count, source.width
	return vector.extendData(len(source.data))
}

// Append copies value to the end of the vector.
func (vector *Vector) Append(value []byte) {
	if value != nil {
		copy(vector.ExtendUniform(1, len(value)), value)
		return
	}
	vector.materializeEnds()
	vector.ends = append(vector.ends, uint32(len(vector.data))|nullFlag)
	vector.count++
}

// ExtendUniform appends count values of width bytes each, and returns their uninitialized bytes.
func (vector *Vector) ExtendUniform(count, width int) []byte {
	start := len(vector.data)
	if vector.count == 0 {
		vector.width = width
	} else if count > 0 && (len(vector.ends) > 0 || width != vector.width) {
		vector.materializeEnds()
		for index := 1; index <= count; index++ {
			vector.ends = append(vector.ends, uint32(start+index*width))
		}
	}
	vector.count += count
	return vector.extendData(count * width)
}

// extendData appends byteCount uninitialized bytes to data and returns them.
func (vector *Vector) extendData(byteCount int) []byte {
	start := len(vector.data)
	end := start + byteCount
	if end+PaddingBytes > cap(vector.data) {
		if end > MaxVectorBytes {
			panic("block: vector exceeds MaxVectorBytes")
		}
		// A non-nil buffer keeps an empty value distinct from NULL.
		vector.data = append(make([]byte, 0, max(end+PaddingBytes, 2*cap(vector.data))), vector.data...)
	}
	vector.data = vector.data[:end]
	return vector.data[start:]
}

// extendEnds returns the ends of count new values, which the caller sets before it calls finishEnds.
func (vector *Vector) extendEnds(count int) []uint32 {
	vector.materializeEnds()
	vector.ends = slices.Grow(vector.ends, count)[:vector.count+count]
	return vector.ends[vector.count:]
}

// finishEnds counts the new values. If they are the only ones and have one length, it drops ends.
func (vector *Vector) finishEnds(count int) {
	if vector.count += count; vector.count == count && count > 0 && areEvenlySpaced(0, vector.ends) {
		vector.ends, vector.width = vector.ends[:0], int(vector.ends[0])
	}
}

// areEvenlySpaced reports whether the values from start to ends, at least one, have one length and none is NULL.
func areEvenlySpaced(start uint32, ends []uint32) bool {
	width := ends[0] - start
	for _, end := range ends {
		if start += width; end != start || end >= nullFlag {
			return false
		}
	}
	return true
}

func (vector *Vector) materializeEnds() {
	for index := len(vector.ends); index < vector.count; index++ {
		vector.ends = append(vector.ends, uint32((index+1)*vector.width))
	}
}

// AppendRange appends the values [from, to) of another vector.
func (vector *Vector) AppendRange(source *Vector, from, to int) {
	if from == to {
		return
	}
	start, end := source.getStart(from), source.getStart(to)
	if len(source.ends) == 0 || areEvenlySpaced(uint32(start), source.ends[from:to]) {
		copy(vector.ExtendUniform(to-from, source.getStart(from+1)-start), source.data[start:end])
		return
	}
	previousBytes := len(vector.data)
	copy(vector.extendData(end-start), source.data[start:end])
	ends, distance := vector.extendEnds(to-from), uint32(previousBytes-start)
	for index, end := range source.ends[from:to] {
		ends[index] = end + distance
	}
	vector.count += to - from
}

// AppendSelected appends the values of source, none of them NULL, at the indexes selector&indexMask.
func (vector *Vector) AppendSelected(source *Vector, selectors []uint64, indexMask uint64) {
	data, width, isUniform := source.GetUniform()
	if isUniform {
		copySelected(vector.ExtendUniform(len(selectors), width), data, selectors, indexMask, width)
		return
	}
	start := len(vector.data)
	ends, end := vector.extendEnds(len(selectors)), uint32(start)
	// The capacity that earlier calls have left usually suffices, and saves a pass over the lengths.
	if spare := vector.data[start:max(cap(vector.data)-PaddingBytes, start)]; len(spare) > 0 && simd.TryCopyVariable(spare, ends, start, data, source.ends, selectors, indexMask) {
		vector.data = vector.data[:ends[len(ends)-1]]
		vector.finishEnds(len(selectors))
		return
	}
	for position, selector := range selectors {
		index := int(selector & indexMask)
		end += source.ends[index] - uint32(source.getStart(index))
		ends[position] = end
	}
	vector.extendData(int(end) - start)
	copyVariableSelected(vector.data, start, ends, data, source.ends, selectors, indexMask)
	vector.finishEnds(len(selectors))
}

// FindDisorder returns the first index whose value is not above its predecessor, or 0 if there is none.
func (vector *Vector) FindDisorder() int {
	index := 1
	if len(vector.ends) == 0 && vector.count > 1 {
		index = simd.CountAscending(vector.data, vector.width)
	} else if vector.count > 1 {
		index = simd.CountVariableAscending(vector.data, vector.ends)
	}
	for ; index < vector.count; index++ {
		if bytes.Compare(vector.At(index-1), vector.At(index)) >= 0 {
			return index
		}
	}
	return 0
}

// SumHashes returns a checksum of the values, none of them NULL, that does not depend on their order.
func (vector *Vector) SumHashes() uint64 {
	if len(vector.ends) == 0 {
		return simd.SumUniformHashes(vector.data, vector.width, vector.count)
	}
	return simd.SumHashes(vector.data, vector.ends)
}

// GetPaddedData returns the concatenated values and, unless there are none, PaddingBytes arbitrary bytes.
func (vector *Vector) GetPaddedData() []byte { return vector.data[:cap(vector.data)] }

// AppendOffsets appends the start of every value in the concatenation, and the end of the last.
func (vector *Vector) AppendOffsets(offsets []uint32) []uint32 {
	offsets = append(slices.Grow(offsets, vector.count+1), 0)
	for _, end := range vector.ends {
		offsets = append(offsets, end&^nullFlag)
	}
	for index := len(vector.ends); index < vector.count; index++ {
		offsets = append(offsets, uint32((index+1)*vector.width))
	}
	return offsets
}

// Search returns the index of the first value that is at least key, in a sorted vector, and whether
// that value equals key.
func (vector *Vector) Search(key []byte) (index int, isFound bool) {
	return sort.Find(vector.count, func(index int) int { return bytes.Compare(key, vector.At(index)) })
}

// FindAbove returns the index of the first value above bound in a sorted vector. It is at least from, and
// the search is fastest if it is near.
func (vector *Vector) FindAbove(from int, bound []byte) int {
	const linearCount = 48
	step := 1
	if len(vector.ends) == 0 && vector.width == len(bound) {
		if count, isCounted := simd.TryCountAtMost(vector.getBytes(from, vector.count), bound, min(linearCount, vector.count-from)); isCounted && count < linearCount {
			return from + count
		} else if isCounted {
			from, step = from+count, linearCount
		}
	}
	isAbove := func(index int) bool { return bytes.Compare(vector.At(index), bound) > 0 }
	for from+step <= vector.count && !isAbove(from+step-1) {
		from, step = from+step, 2*step
	}
	return from + sort.Search(min(step-1, vector.count-from), func(offset int) bool { return isAbove(from + offset) })
}

// PrefetchValues starts to load those of the values [from, to) that exist into the cache.
func (vector *Vector) PrefetchValues(from, to int) { simd.Prefetch(vector.getBytes(from, to)) }

func (vector *Vector) getBytes(from, to int) []byte {
	return vector.data[vector.getStart(from):vector.getStart(min(to, vector.count))]
}

// RemovePrefix deletes the first count values.
func (vector *Vector) RemovePrefix(count int) {
	start := vector.getStart(count)
	vector.data, vector.count = vector.data[:copy(vector.data, vector.data[start:])], vector.count-count
	if len(vector.ends) > 0 {
		for index, end := range vector.ends[count:] {
			vector.ends[index] = end - uint32(start)
		}
		vector.ends = vector.ends[:vector.count]
	}
}

// removeValues deletes the values at the ascending indexes, in place.
func (vector *Vector) removeValues(indexes []uint32) {
	keptCount, keptBytes := int(indexes[0]), vector.getStart(int(indexes[0]))
	for position, removed := range indexes {
		from, to := int(removed)+1, vector.count
		if position+1 < len(indexes) {
			to = int(indexes[position+1])
		}
		start, end := vector.getStart(from), vector.getStart(to)
		copy(vector.data[keptBytes:], vector.data[start:end])
		if len(vector.ends) > 0 {
			for index := from; index < to; index++ {
				vector.ends[keptCount+index-from] = vector.ends[index] - uint32(start-keptBytes)
			}
		}
		keptCount += to - from
		keptBytes += end - start
	}
	vector.data, vector.count = vector.data[:keptBytes], keptCount
	vector.ends = vector.ends[:min(keptCount, len(vector.ends))]
}

// getStart returns the offset of the value at index, which may equal Len.
func (vector *Vector) getStart(index int) int {
	if len(vector.ends) == 0 || index == 0 {
		return index * vector.width
	}
	return int(vector.ends[index-1] &^ nullFlag)
}
