package block

import (
	"bytes"
	"slices"
	"sort"
)

const (
	nullFlag = 1 << 31
	// MaxVectorBytes limits the summed length of a vector's values.
	MaxVectorBytes = nullFlag - 1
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

// Grow reserves room for byteCount more bytes of values.
func (vector *Vector) Grow(byteCount int) {
	vector.data = slices.Grow(vector.data, byteCount)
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

// GetUniform returns the concatenated values if none is NULL and all have the same length.
func (vector *Vector) GetUniform() (data []byte, width int, isUniform bool) {
	return vector.data, vector.width, len(vector.ends) == 0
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
	end := start + count*width
	if end > cap(vector.data) || vector.data == nil {
		if end > MaxVectorBytes {
			panic("block: vector exceeds MaxVectorBytes")
		}
		// A non-nil buffer keeps an empty value distinct from NULL.
		vector.data = append(make([]byte, 0, max(end, 2*cap(vector.data))), vector.data...)
	}
	if vector.count == 0 {
		vector.width = width
	} else if count > 0 && (len(vector.ends) > 0 || width != vector.width) {
		vector.materializeEnds()
		for index := 1; index <= count; index++ {
			vector.ends = append(vector.ends, uint32(start+index*width))
		}
	}
	vector.data = vector.data[:end]
	vector.count += count
	return vector.data[start:]
}

func (vector *Vector) materializeEnds() {
	for index := len(vector.ends); index < vector.count; index++ {
		vector.ends = append(vector.ends, uint32((index+1)*vector.width))
	}
}

// AppendRange appends the values [from, to) of another vector.
func (vector *Vector) AppendRange(source *Vector, from, to int) {
	if data, width, isUniform := source.GetUniform(); isUniform {
		copy(vector.ExtendUniform(to-from, width), data[from*width:to*width])
		return
	}
	for index := from; index < to; index++ {
		vector.Append(source.At(index))
	}
}

// Search returns the index of the first value that is at least key, in a sorted vector, and whether
// that value equals key.
func (vector *Vector) Search(key []byte) (index int, isFound bool) {
	return sort.Find(vector.count, func(index int) int { return bytes.Compare(key, vector.At(index)) })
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
