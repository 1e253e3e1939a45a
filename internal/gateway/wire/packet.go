// Package wire encodes and decodes the server side of the MySQL protocol. It knows no session and
// starts no goroutine. journal/wire-protocol.md says why it replaces the SQL engine's server.
//
// Invariants:
//   - Memory for a packet is allocated only after the caller has admitted its length.
//   - Output is buffered until Flush, so a reply takes one system call and can be withdrawn before.
package wire

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"

	"rangefill/internal/sqlengine/sqlerror"
)

const (
	// maxFrameBytes is the payload of a frame that another frame of the same packet follows.
	maxFrameBytes = 1<<24 - 1
	// MaxRetainedBytes is the largest buffer that a connection keeps between commands.
	MaxRetainedBytes = 32 << 10
)

// ErrMalformed is returned for a packet that is truncated or has an invalid field.
var ErrMalformed = sqlerror.MalformedPacket.New("Malformed communication packet")

// Conn is one client's stream of packets. It is not safe for concurrent use.
type Conn struct {
	// Capabilities are the flags that both sides support.
	Capabilities uint32

	stream        net.Conn
	reader        *bufio.Reader
	sequence      uint8
	header        [4]byte
	input, output []byte
	// salt is the nonce of the latest authentication request.
	salt []byte
	// plugin is the authentication method of the last login.
	plugin string
}

// NewConn returns a connection on which the caller runs ReadLogin first.
func NewConn(socket net.Conn) *Conn { return &Conn{stream: socket, reader: bufio.NewReader(socket)} }

// ReadCommand returns the first packet of a command, which is valid until the next read or
// FinishReply. admitLength receives the packet's length so far before each frame. If it fails, its
// error is returned as refusal, and the packet is discarded so that the client can read a reply.
func (conn *Conn) ReadCommand(admitLength func(packetBytes int) error) (packet []byte, refusal, err error) {
	conn.sequence, conn.input = 0, conn.input[:0]
	for frameBytes := maxFrameBytes; frameBytes == maxFrameBytes && err == nil; {
		if frameBytes, err = conn.readHeader(); err != nil {
			break
		}
		if refusal == nil {
			refusal = admitLength(len(conn.input) + frameBytes)
		}
		if refusal == nil {
			err = conn.readFrame(frameBytes)
		} else {
			conn.input = nil
			_, err = conn.reader.Discard(frameBytes)
		}
	}
	return conn.input, refusal, err
}

func (conn *Conn) readHeader() (frameBytes int, err error) {
	if _, err := io.ReadFull(conn.reader, conn.header[:]); err != nil {
		return 0, err
	}
	if conn.header[3] != conn.sequence {
		return 0, fmt.Errorf("packet has sequence_id=%d, expected %d", conn.header[3], conn.sequence)
	}
	conn.sequence++
	return int(binary.LittleEndian.Uint32(conn.header[:]) & maxFrameBytes), nil
}

func (conn *Conn) readFrame(frameBytes int) error {
	offset := len(conn.input)
	conn.input = slices.Grow(conn.input, frameBytes)[:offset+frameBytes]
	_, err := io.ReadFull(conn.reader, conn.input[offset:])
	return err
}

// WritePacket buffers a copy of payload.
func (conn *Conn) WritePacket(payload []byte) {
	for frameBytes := maxFrameBytes; frameBytes == maxFrameBytes; payload = payload[frameBytes:] {
		frameBytes = min(len(payload), maxFrameBytes)
		conn.output = binary.LittleEndian.AppendUint32(conn.output, uint32(frameBytes)|uint32(conn.sequence)<<24)
		conn.output = append(conn.output, payload[:frameBytes]...)
		conn.sequence++
	}
}

// Position is the end of the buffered output at some time. Flush invalidates it.
type Position struct {
	// Offset is the number of buffered bytes.
	Offset   int
	sequence uint8
}

// GetPosition returns the end of the buffered output.
func (conn *Conn) GetPosition() Position { return Position{len(conn.output), conn.sequence} }

// TruncateOutput discards the packets that were written after position.
func (conn *Conn) TruncateOutput(position Position) {
	conn.output, conn.sequence = conn.output[:position.Offset], position.sequence
}

// Flush sends the buffered output.
func (conn *Conn) Flush() (err error) {
	if len(conn.output) > 0 {
		_, err = conn.stream.Write(conn.output)
		conn.output = conn.output[:0]
	}
	return err
}

// FinishReply sends the buffered output and frees large buffers.
func (conn *Conn) FinishReply() error {
	err := conn.Flush()
	if cap(conn.input) > MaxRetainedBytes {
		conn.input = nil
	}
	if cap(conn.output) > MaxRetainedBytes {
		conn.output = nil
	}
	return err
}

// Decoder reads the fields of a packet. After the packet's end, reads return zero values and set Err.
type Decoder struct {
	// Remainder is the unread part of the packet.
	Remainder []byte
	Err       error
}

// ReadBytes returns a slice of the packet.
func (decoder *Decoder) ReadBytes(length uint64) (field []byte) {
	if length > uint64(len(decoder.Remainder)) {
		decoder.Remainder, decoder.Err = nil, ErrMalformed
		return nil
	}
	field, decoder.Remainder = decoder.Remainder[:length], decoder.Remainder[length:]
	return field
}

// ReadInteger reads an unsigned little-endian integer of length bytes.
func (decoder *Decoder) ReadInteger(length uint64) (value uint64) {
	for index, digit := range decoder.ReadBytes(length) {
		value |= uint64(digit) << (8 * index)
	}
	return value
}

func (decoder *Decoder) readLengthPrefixed() []byte {
	length := decoder.ReadInteger(1)
	if length >= 0xfc && length <= 0xfe {
		length = decoder.ReadInteger([]uint64{2, 3, 8}[length-0xfc])
	}
	return decoder.ReadBytes(length)
}

// ReadNullTerminated reads a string that ends with a zero byte or with the packet.
func (decoder *Decoder) ReadNullTerminated() string {
	field, remainder, _ := bytes.Cut(decoder.Remainder, []byte{0})
	decoder.Remainder = remainder
	return string(field)
}

func appendInteger(payload []byte, value uint64, length int) []byte {
	return binary.LittleEndian.AppendUint64(payload, value)[:len(payload)+length]
}

func appendLength(payload []byte, length uint64) []byte {
	switch {
	case length < 0xfb:
		return append(payload, byte(length))
	case length < 1<<16:
		return appendInteger(append(payload, 0xfc), length, 2)
	case length < 1<<24:
		return appendInteger(append(payload, 0xfd), length, 3)
	}
	return appendInteger(append(payload, 0xfe), length, 8)
}

func appendLengthPrefixed[Text string | []byte](payload []byte, text Text) []byte {
	return append(appendLength(payload, uint64(len(text))), text...)
}
