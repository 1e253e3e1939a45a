package pb

import "encoding/binary"

// PointerBytes is the length of a pointer within a file: a little-endian 4-byte offset, 4 other bytes
// and a 4-byte length. An entry of a run's manifest starts with one.
const PointerBytes = 12

// FollowPointer returns the extent that follows, in a ReadFiles response, one that starts with data.
// The length is 0 if there is none. It lowers remainingBytes, which starts at max_followed_bytes.
func FollowPointer(data []byte, remainingBytes *uint64) (offset, length uint64) {
	if len(data) < PointerBytes {
		return 0, 0
	}
	if length = uint64(binary.LittleEndian.Uint32(data[8:])); length > *remainingBytes {
		return 0, 0
	}
	*remainingBytes -= length
	return uint64(binary.LittleEndian.Uint32(data)), length
}
