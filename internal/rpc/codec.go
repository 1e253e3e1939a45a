package rpc

import (
	"bytes"
	"math/bits"
	"slices"
	"sync"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
)

// generatedMessage is a message with vtprotobuf's reflection-free methods.
type generatedMessage interface {
	Message
	UnmarshalVT(data []byte) error
}

// codec encodes generated messages into pooled buffers, and others (etcd's) with gRPC's codec.
// Decoding merges into the message, so a caller that passes the same message to RecvMsg again reuses
// the capacity of its bytes fields, and must clear the fields that it does not retain.
type codec struct{}

var fallbackCodec = encoding.GetCodecV2(proto.Name)

func (codec) Name() string { return proto.Name }

func (codec) Marshal(value any) (mem.BufferSlice, error) {
	message, isGenerated := value.(generatedMessage)
	if !isGenerated {
		return fallbackCodec.Marshal(value)
	}
	size := message.SizeVT()
	var buffer mem.Buffer
	if mem.IsBelowBufferPoolingThreshold(size) {
		buffer = make(mem.SliceBuffer, size)
	} else {
		buffer = mem.NewBuffer(buffers.Get(size), buffers)
	}
	if _, err := message.MarshalToSizedBufferVT(buffer.ReadOnlyData()); err != nil {
		buffer.Free()
		return nil, err
	}
	return mem.BufferSlice{buffer}, nil
}

func (codec) Unmarshal(data mem.BufferSlice, value any) error {
	message, isGenerated := value.(generatedMessage)
	if !isGenerated {
		return fallbackCodec.Unmarshal(data, value)
	}
	if carrier, isCarrier := value.(dataCarrier); isCarrier && len(data) > 1 && decodeOnlyData(data, carrier) {
		return nil
	}
	buffer := data.MaterializeToBuffer(buffers)
	defer buffer.Free()
	return message.UnmarshalVT(buffer.ReadOnlyData())
}

// dataCarrier is a message that mostly consists of one large bytes field.
type dataCarrier interface {
	LocateData() (number protowire.Number, field *[]byte)
}

// decodeOnlyData saves one copy of a message that has only its data field. It reports false for any other.
func decodeOnlyData(frames mem.BufferSlice, carrier dataCarrier) bool {
	number, field := carrier.LocateData()
	first, hasTag := bytes.CutPrefix(frames[0].ReadOnlyData(), protowire.AppendTag(nil, number, protowire.BytesType))
	length, lengthBytes := protowire.ConsumeVarint(first)
	if !hasTag || lengthBytes < 0 || length != uint64(len(first)-lengthBytes+frames[1:].Len()) {
		return false
	}
	*field = slices.Grow((*field)[:0], int(length))[:length]
	frames[1:].CopyTo((*field)[copy(*field, first[lengthBytes:]):])
	return true
}

// bufferPool has one size class per power of two. Unlike gRPC's default pool it does not zero a
// buffer, because every user overwrites it.
type bufferPool [bits.UintSize]sync.Pool

var buffers = new(bufferPool)

// AcquireBuffer returns length uninitialized bytes from the pool of message buffers.
func AcquireBuffer(length int) []byte { return *buffers.Get(length) }

// ReleaseBuffer gives the whole capacity of buffer to the pool.
func ReleaseBuffer(buffer []byte) { buffers.Put(&buffer) }

func (pool *bufferPool) Get(length int) *[]byte {
	sizeClass := bits.Len(uint(max(length, 1) - 1))
	buffer, isPooled := pool[sizeClass].Get().(*[]byte)
	if !isPooled {
		buffer = new(make([]byte, 1<<sizeClass))
	}
	*buffer = (*buffer)[:length]
	return buffer
}

func (pool *bufferPool) Put(buffer *[]byte) {
	if cap(*buffer) > 0 {
		pool[bits.Len(uint(cap(*buffer)))-1].Put(buffer)
	}
}
