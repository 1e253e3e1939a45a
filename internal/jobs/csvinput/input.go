// Package csvinput converts any span of a set of CSV and TSV files into the sort records of a table and its indexes.
//
// Invariants:
//   - A value is stored as written or rejected; an ambiguous spelling is never guessed.
//   - Adjacent spans yield every row exactly once, with the same records wherever and whenever they are read.
//   - Of several bad values, the merged findings name the first.
package csvinput

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// A location is a file index and a line in one integer.
const (
	lineBitCount = 44
	// MaxFileCount limits the files of an Input.
	MaxFileCount = 1 << (64 - lineBitCount)
)

// File is an input file, whose contents must not change.
type File struct {
	Name      string
	SizeBytes int64
	// OpenRange reads 1 to length bytes from offset. Its errors reach the caller unchanged.
	OpenRange func(ctx context.Context, offset, length int64) (io.ReadCloser, error)
}

// Input is the files of one import. It is safe for concurrent use.
type Input struct {
	Files   []File
	details *pb.ImportDetails
	format  Format
	codec   *rowcodec.Table
	// layouts[i] is nil until it is read. layoutMutexes[i mod their count] guards it.
	layouts       []*layout
	layoutMutexes [256]concurrency.Mutex
}

// MakeDetails returns the settings of an import into table, or an error if no file can be imported with them.
func MakeDetails(table *pb.Table, format Format) (*pb.ImportDetails, error) {
	if err := format.Validate(); err != nil {
		return nil, err
	}
	encodedFormat, err := json.Marshal(format)
	if err != nil {
		return nil, err
	}
	details := &pb.ImportDetails{Table: table, Format: encodedFormat}
	input, err := NewInput(concurrency.System, details, nil)
	if err != nil {
		return nil, err
	}
	for _, column := range input.codec.Columns {
		result := &pb.ImportDefault{}
		if result.Field, err = evaluateDefault(column); err != nil {
			result.Error = err.Error()
		}
		details.Defaults = append(details.Defaults, result)
	}
	_, err = NewSchema(input.codec.Descriptor)
	return details, err
}

// NewInput takes a result of MakeDetails. It reads no file.
func NewInput(runtime concurrency.Runtime, details *pb.ImportDetails, files []File) (input *Input, err error) {
	input = &Input{Files: files, details: details, layouts: make([]*layout, len(files))}
	for index := range min(len(files), len(input.layoutMutexes)) {
		input.layoutMutexes[index] = concurrency.NewMutex(runtime)
	}
	if input.codec, err = rowcodec.NewTable(catalog.CopyWithCurrentEncodings(details.Table)); err != nil {
		return nil, err
	}
	return input, json.Unmarshal(details.Format, &input.format)
}

// Position divides the input. The rows that end at or before it precede it.
//
// In a file that can be read from any offset, it is the start of a record. In any other, Offset is arbitrary and
// LineCount is unused. An Offset of 0 is the start of the file.
type Position struct {
	FileIndex int64
	// Offset and LineCount measure the file's preceding text, after decompression and decoding.
	Offset, LineCount int64
	// GeneratedRowCount is the number of preceding rows, in all files, that have a generated value.
	GeneratedRowCount int64
}

// GetEnd returns the position after the last row.
func (input *Input) GetEnd() Position { return Position{FileIndex: int64(len(input.Files))} }

// EncodeKey returns a key that is ordered like the position.
func (position Position) EncodeKey() []byte {
	key, _ := binary.Append(nil, binary.BigEndian, position) // The type has a fixed size.
	return key
}

// DecodePosition reverses EncodeKey.
func DecodePosition(key []byte) (position Position, err error) {
	_, err = binary.Decode(key, binary.BigEndian, &position)
	return position, err
}

func makeLocation(fileIndex int64, line int) uint64 {
	return uint64(fileIndex)<<lineBitCount | uint64(line)
}

func (input *Input) splitLocation(location uint64) (path string, line int) {
	return input.Files[location>>lineBitCount].Name, int(location & (1<<lineBitCount - 1))
}

// InputError locates a problem in a file.
type InputError struct {
	Path string
	// Line and FieldNumber start at 1; 0 if the problem concerns no single one.
	Line, FieldNumber int
	ColumnName        string
	Err               error
}

func (err *InputError) Error() string {
	location := err.Path
	if err.Line > 0 {
		location += fmt.Sprintf(", line %d", err.Line)
	}
	if err.FieldNumber > 0 {
		location += fmt.Sprintf(", column %d", err.FieldNumber)
	}
	if err.ColumnName != "" {
		location += fmt.Sprintf(" (%s)", err.ColumnName)
	}
	return location + ": " + err.Err.Error()
}

// Unwrap returns the cause.
func (err *InputError) Unwrap() error { return err.Err }
