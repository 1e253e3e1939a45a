package block

import "encoding/binary"

// cursor reads untrusted bytes. After the first failure every read returns a zero value.
type cursor struct {
	data      []byte
	hasFailed bool
}

func (input *cursor) markFailed() {
	input.data, input.hasFailed = nil, true
}

// isComplete reports whether all reads succeeded and consumed all bytes.
func (input *cursor) isComplete() bool {
	return !input.hasFailed && len(input.data) == 0
}

func (input *cursor) readUvarint() uint64 {
	value, length := binary.Uvarint(input.data)
	if length <= 0 {
		input.markFailed()
		return 0
	}
	input.data = input.data[length:]
	return value
}

func (input *cursor) readVarint() int64 {
	value := input.readUvarint()
	return int64(value>>1) ^ -int64(value&1)
}

func (input *cursor) readUint32() uint32 {
	if data := input.readBytes(4); data != nil {
		return binary.LittleEndian.Uint32(data)
	}
	return 0
}

// readCount reads a uvarint that must not exceed limit.
func (input *cursor) readCount(limit int) int {
	value := input.readUvarint()
	if limit < 0 || value > uint64(limit) {
		input.markFailed()
		return 0
	}
	return int(value)
}

// readBytes returns nil on failure.
func (input *cursor) readBytes(length int) []byte {
	if length > len(input.data) {
		input.markFailed()
		return nil
	}
	result := input.data[:length]
	input.data = input.data[length:]
	return result
}
