package block

import "math/bits"

// removeRepeats copies the values that differ from their predecessor to residuals, and sets their bits in changes.
//
//go:noinline
func (codec *frameCodec) removeRepeats(values []uint64, changes *[frameLength / 8]byte) (count uint) {
	previous := ^values[0]
	for index, value := range values {
		isChanged := uint(min(value^previous, 1))
		codec.residuals[count%frameLength] = value
		changes[uint(index)%frameLength/8] |= byte(isChanged << (index & 7))
		count, previous = count+isChanged, value
	}
	return count
}

//go:noinline
func (codec *frameCodec) readRepeats(values []uint64, input *cursor, base uint64, width uint) {
	var changes [frameLength / 8]byte
	copy(changes[:], input.readBytes((len(values)+7)/8))
	count := 0
	for _, flags := range changes {
		count += bits.OnesCount8(flags)
	}
	if changes[0]&1 == 0 {
		input.markFailed()
	}
	codec.readResiduals(codec.residuals[:count], input, base, width)
	position := ^uint(0)
	for index := range values {
		position += uint(changes[uint(index)%frameLength/8]) >> (index & 7) & 1
		values[index] = codec.residuals[position%frameLength]
	}
}
