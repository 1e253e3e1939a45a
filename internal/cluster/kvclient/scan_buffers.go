package kvclient

import (
	"google.golang.org/protobuf/encoding/protowire"

	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

// The numbers of ScanBlocksResponse.chunks and ScanChunk.blocks.
const chunksFieldNumber, blocksFieldNumber = 1, 3

// pooledScanResponse decodes the blocks of each chunk into one pooled buffer, at whose start the first
// block lies. The generated code would allocate every block, which is most of a worker's garbage.
type pooledScanResponse struct{ *pb.ScanBlocksResponse }

// UnmarshalVT replaces the generated method.
func (response *pooledScanResponse) UnmarshalVT(data []byte) error {
	return splitMessage(data, chunksFieldNumber, response.ScanBlocksResponse.UnmarshalVT, func(encodedChunk []byte) error {
		chunk := new(pb.ScanChunk)
		response.Chunks = append(response.Chunks, chunk)
		var unused []byte
		return splitMessage(encodedChunk, blocksFieldNumber, chunk.UnmarshalVT, func(encodedBlock []byte) error {
			if len(chunk.Blocks) == 0 {
				unused = rpc.AcquireBuffer(len(encodedChunk))[:0]
			}
			rowBlock := &pb.RowBlock{Data: unused}
			err := rowBlock.UnmarshalVT(encodedBlock)
			chunk.Blocks, unused = append(chunk.Blocks, rowBlock), rowBlock.Data[len(rowBlock.Data):]
			return err
		})
	})
}

// releaseBlocks invalidates the blocks of a chunk.
func releaseBlocks(chunk *pb.ScanChunk) {
	if len(chunk.Blocks) > 0 {
		rpc.ReleaseBuffer(chunk.Blocks[0].Data)
	}
	chunk.Blocks = nil
}

// splitMessage passes the elements of one repeated field to decodeElement, and each other field to decodeField.
func splitMessage(data []byte, repeatedNumber protowire.Number, decodeField, decodeElement func([]byte) error) (err error) {
	for len(data) > 0 && err == nil {
		number, wireType, length := protowire.ConsumeField(data)
		if length < 0 {
			return protowire.ParseError(length)
		}
		if number == repeatedNumber && wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(data)
			element, _ := protowire.ConsumeBytes(data[tagLength:])
			err = decodeElement(element)
		} else {
			err = decodeField(data[:length])
		}
		data = data[length:]
	}
	return err
}
