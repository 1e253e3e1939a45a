package kvclient

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"rangefill/internal/rpc/pb"
)

// The numbers of KVResponse.pairs, KeyValue.key and KeyValue.value.
const pairsField, keyField, valueField = 4, 1, 2

// maxSlabPairCount is the most pairs that share one allocation.
const maxSlabPairCount = 256

// decodeResponse is UnmarshalVT without its three allocations for each pair. The pairs share one copy of frame.
func decodeResponse(frame []byte) (*pb.KVResponse, error) {
	response := new(pb.KVResponse)
	var slab []pb.KeyValue
	for isCopied := false; len(frame) > 0; {
		number, wireType, length := protowire.ConsumeField(frame)
		if length < 0 {
			return nil, protowire.ParseError(length)
		}
		var err error
		if number != pairsField || wireType != protowire.BytesType {
			err = response.UnmarshalVT(frame[:length])
		} else {
			if !isCopied {
				frame, isCopied = bytes.Clone(frame), true
			}
			if len(slab) == 0 {
				slab = make([]pb.KeyValue, min(len(frame)/length, maxSlabPairCount))
			}
			err = decodePair(&slab[0], getFieldContent(frame))
			response.Pairs, slab = append(response.Pairs, &slab[0]), slab[1:]
		}
		if err != nil {
			return nil, err
		}
		frame = frame[length:]
	}
	return response, nil
}

func decodePair(pair *pb.KeyValue, encoded []byte) error {
	for len(encoded) > 0 {
		switch number, wireType, length := protowire.ConsumeField(encoded); {
		case length < 0:
			return protowire.ParseError(length)
		case number == keyField && wireType == protowire.BytesType:
			pair.Key, encoded = getFieldContent(encoded), encoded[length:]
		case number == valueField && wireType == protowire.BytesType:
			pair.Value, encoded = getFieldContent(encoded), encoded[length:]
		default:
			return pair.UnmarshalVT(encoded)
		}
	}
	return nil
}

// getFieldContent returns the content of the valid, length-delimited field at the start of data.
func getFieldContent(data []byte) []byte {
	_, _, tagLength := protowire.ConsumeTag(data)
	content, _ := protowire.ConsumeBytes(data[tagLength:])
	return content[:len(content):len(content)]
}
