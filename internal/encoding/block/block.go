// Package block encodes batches of rows by column. It is the one format of segment files, scan
// responses and sorted runs.
//
// A block is uvarint(row count), uvarint(column count) and the columns, the keys first. A column is
// uvarint(payload length), a CRC-32C of the row count and the payload, and the payload.
//
// Invariants:
//   - A field depends at most on the keys, so a projection copies columns without decoding, checksums included.
//   - Decoding arbitrary bytes returns rows or ErrCorrupt; it never panics.
package block

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"
)

// MaxRowCount limits the rows of one block.
const MaxRowCount = 1 << 20

// ErrCorrupt is wrapped by every decoding error.
var ErrCorrupt = errors.New("corrupt block")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Column is one encoded column. A nil Payload marks a column that is stored elsewhere.
type Column struct {
	Checksum uint32
	Payload  []byte
}

// Layout is a block divided into its still encoded columns. Columns[0] holds the keys.
type Layout struct {
	RowCount int
	Columns  []Column
}

// Parse replaces the layout with that of data, which the columns then alias.
func (layout *Layout) Parse(data []byte) error {
	input := cursor{data: data}
	layout.RowCount = input.readCount(MaxRowCount)
	columnCount := input.readCount(len(data))
	layout.Columns = layout.Columns[:0]
	for range columnCount {
		var column Column
		if length := input.readCount(len(data)); length > 0 {
			if framed := input.readBytes(4 + length); framed != nil {
				column = Column{Checksum: binary.LittleEndian.Uint32(framed), Payload: framed[4:]}
			}
		}
		layout.Columns = append(layout.Columns, column)
	}
	if !input.isComplete() || columnCount == 0 {
		return fmt.Errorf("%w: %d columns do not fill %d bytes", ErrCorrupt, columnCount, len(data))
	}
	return nil
}

// Append appends the block to destination.
func (layout *Layout) Append(destination []byte) []byte {
	destination = appendHeader(destination, layout.RowCount, len(layout.Columns))
	for _, column := range layout.Columns {
		destination = appendColumn(destination, column)
	}
	return destination
}

// VerifyColumn checks that a column is present and matches its checksum.
func (layout *Layout) VerifyColumn(index int) error {
	column := layout.Columns[index]
	if actual := computeChecksum(layout.RowCount, column.Payload); column.Payload == nil || actual != column.Checksum {
		return fmt.Errorf("%w: column %d has checksum %08x, expected %08x", ErrCorrupt, index, actual, column.Checksum)
	}
	return nil
}

// DecodeColumn replaces the contents of vector with one column.
func (layout *Layout) DecodeColumn(vector *Vector, index int) error {
	vector.Reset()
	return layout.appendColumnValues(vector, index)
}

func (layout *Layout) appendColumnValues(vector *Vector, index int) error {
	if err := layout.VerifyColumn(index); err != nil {
		return err
	}
	codec := codecPool.Get().(*columnCodec)
	defer codecPool.Put(codec)
	input := cursor{data: codec.decompressPayload(layout.Columns[index].Payload)}
	if index == 0 || len(input.data) == 0 || input.data[0] != encodingKeyUUID {
		codec.decodeColumn(vector, &input, layout.RowCount)
	} else {
		input.readBytes(1)
		if err := layout.appendKeyUUIDs(vector, &codec.nonNull, &input); err != nil {
			return err
		}
	}
	if !input.isComplete() {
		return fmt.Errorf("%w: column %d does not hold %d values", ErrCorrupt, index, layout.RowCount)
	}
	return nil
}

func computeChecksum(rowCount int, payload []byte) uint32 {
	return crc32.Update(uint32(rowCount), castagnoliTable, payload)
}

func appendHeader(destination []byte, rowCount, columnCount int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(destination, uint64(rowCount)), uint64(columnCount))
}

func appendColumn(destination []byte, column Column) []byte {
	destination = binary.AppendUvarint(destination, uint64(len(column.Payload)))
	if len(column.Payload) == 0 {
		return destination
	}
	return append(binary.LittleEndian.AppendUint32(destination, column.Checksum), column.Payload...)
}

var (
	codecPool  = sync.Pool{New: func() any { return new(columnCodec) }}
	layoutPool = sync.Pool{New: func() any { return new(Layout) }}
)

// Encode appends a block of at most MaxRowCount rows to destination.
func Encode(destination []byte, rows *Rows) []byte {
	return encodeBlock(destination, rows, encodeOptions{})
}

// EncodeSorted is Encode for sorted keys that are stored for long. It takes more time for fewer bytes.
func EncodeSorted(destination []byte, rows *Rows) []byte {
	return encodeBlock(destination, rows, encodeOptions{allowsKeyGaps: true})
}

// EncodeCompressed is EncodeSorted, and compresses the fields whose lengths vary or that repeat a UUID of the key.
func EncodeCompressed(destination []byte, rows *Rows) []byte {
	return encodeBlock(destination, rows, encodeOptions{allowsKeyGaps: true, compressesFields: true})
}

type encodeOptions struct{ allowsKeyGaps, compressesFields bool }

func encodeBlock(destination []byte, rows *Rows, options encodeOptions) []byte {
	if rows.Len() > MaxRowCount {
		panic(fmt.Sprintf("block: row count %d exceeds %d", rows.Len(), MaxRowCount))
	}
	codec := codecPool.Get().(*columnCodec)
	defer codecPool.Put(codec)
	destination = appendHeader(destination, rows.Len(), 1+len(rows.Fields))
	appendVector := func(vector *Vector) {
		codec.frame.allowsGaps = options.allowsKeyGaps && vector == &rows.Keys
		isCompressible := options.compressesFields && vector != &rows.Keys
		if !isCompressible || !codec.encodeKeyUUIDs(vector, &rows.Keys) {
			codec.payload = codec.encodeColumn(codec.payload[:0], vector)
		}
		if isCompressible && len(vector.ends) > 0 {
			codec.compressPayload(rows.Len())
		}
		destination = appendColumn(destination, Column{computeChecksum(rows.Len(), codec.payload), codec.payload})
	}
	appendVector(&rows.Keys)
	for index := range rows.Fields {
		appendVector(&rows.Fields[index])
	}
	return destination
}

// MakeNullColumn returns a column of rowCount NULL values.
func MakeNullColumn(rowCount int) Column {
	var values Vector
	for range rowCount {
		values.Append(nil)
	}
	_, column := AppendColumnPayload(nil, &values)
	return column
}

// AppendColumnPayload encodes a field's values at the end of buffer, which the column aliases.
func AppendColumnPayload(buffer []byte, values *Vector) ([]byte, Column) {
	codec := codecPool.Get().(*columnCodec)
	defer codecPool.Put(codec)
	codec.frame.allowsGaps = false
	extended := codec.encodeColumn(buffer, values)
	payload := extended[len(buffer):]
	return extended, Column{computeChecksum(values.Len(), payload), payload}
}

// Decode replaces the contents of rows with the block's. The result does not alias data.
func Decode(rows *Rows, data []byte) error {
	return useLayout(data, func(layout *Layout) error {
		rows.Reset()
		err := layout.DecodeColumn(&rows.Keys, 0)
		for index := 1; index < len(layout.Columns) && err == nil; index++ {
			err = layout.DecodeColumn(rows.addField(), index)
		}
		return err
	})
}

// DecodeKeys replaces the contents of vector with the block's keys.
func DecodeKeys(vector *Vector, data []byte) error {
	vector.Reset()
	return AppendKeys(vector, data)
}

// AppendKeys appends the block's keys to vector. After an error, vector must be reset.
func AppendKeys(vector *Vector, data []byte) error {
	return useLayout(data, func(layout *Layout) error { return layout.appendColumnValues(vector, 0) })
}

func useLayout(data []byte, use func(*Layout) error) error {
	layout := layoutPool.Get().(*Layout)
	defer layoutPool.Put(layout)
	if err := layout.Parse(data); err != nil {
		return err
	}
	return use(layout)
}
