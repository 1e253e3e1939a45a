package block

import "rangefill/internal/platform/simd"

// moveShortValue copies shortValueBytes in two moves, which cost less than a call.
func moveShortValue(target, source *[shortValueBytes]byte) {
	*(*[16]byte)(target[:16]) = *(*[16]byte)(source[:16])
	*(*[16]byte)(target[16:]) = *(*[16]byte)(source[16:])
}

// getShortValue may extend into the capacity of data.
func getShortValue(data []byte, offset int) *[shortValueBytes]byte {
	return (*[shortValueBytes]byte)(data[offset : offset+shortValueBytes : offset+shortValueBytes])
}

// copyPadded copies length bytes, and may overwrite and read shortValueBytes more.
func copyPadded(output []byte, to int, data []byte, from, length int) {
	for offset := 0; offset < length; offset += shortValueBytes {
		moveShortValue(getShortValue(output, to+offset), getShortValue(data, from+offset))
	}
}

//go:noinline
func copySelected(output, data []byte, selectors []uint64, indexMask uint64, width int) {
	if simd.TryCopySelected(output, data, selectors, indexMask, width) {
		return
	} else if 0 < width && width <= shortValueBytes {
		copyShortSelected(output, data, selectors, indexMask, width)
		return
	}
	for position, selector := range selectors {
		copyPadded(output, position*width, data, int(selector&indexMask)*width, width)
	}
}

//go:noinline
func copyShortSelected(output, data []byte, selectors []uint64, indexMask uint64, width int) {
	position := 0
	for _, selector := range selectors {
		moveShortValue(getShortValue(output, position), getShortValue(data, int(selector&indexMask)*width))
		position += width
	}
}

// copyVariableSelected copies the values that end at sourceEnds to output, from start up to ends.
//
//go:noinline
func copyVariableSelected(output []byte, start int, ends []uint32, data []byte, sourceEnds []uint32, selectors []uint64, indexMask uint64) {
	for position, end := range ends[:len(selectors)] {
		length := int(end) - start
		copyPadded(output, start, data, int(sourceEnds[selectors[position]&indexMask])-length, length)
		start = int(end)
	}
}
