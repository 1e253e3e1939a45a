package csvinput

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

// The frames of a source. The second ends within a row.
var sourceFrames = []string{"id,note\n1,a\n", "2,\"b\nc\"\n3,lo", "ng\n4,d\n", "5,e\n"}

const sourceRowCount = 5

// encodeSource returns the file for each codec, and the offsets at which its frames end.
func encodeSource(t *testing.T) (filesByCodec map[string][]byte, frameEndsByCodec map[string][]int) {
	filesByCodec, frameEndsByCodec = map[string][]byte{"UTF-16": []byte("\xff\xfe")}, map[string][]int{}
	for _, frame := range sourceFrames {
		var member bytes.Buffer
		writer := gzip.NewWriter(&member)
		_, _ = writer.Write([]byte(frame))
		require.NoError(t, writer.Close())
		wideText, err := unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().Bytes([]byte(frame))
		require.NoError(t, err)
		compressed := zstd.EncodeTo(nil, []byte(frame))
		for codec, data := range map[string][]byte{
			"plain": []byte(frame), "UTF-16": wideText, "gzip": member.Bytes(), "zstd": compressed,
			"pzstd": slices.Concat([]byte("\x50\x2a\x4d\x18\x04\x00\x00\x00size"), compressed),
		} {
			filesByCodec[codec] = append(filesByCodec[codec], data...)
			frameEndsByCodec[codec] = append(frameEndsByCodec[codec], len(filesByCodec[codec]))
		}
	}
	return filesByCodec, frameEndsByCodec
}

// readSource returns the error of a request, which a job repeats, apart from one about the file's contents.
func readSource(t *testing.T, input *Input, schema *Schema) (rowCount int, requestErr, inputErr error) {
	encoder, output := input.NewEncoder(schema), &sortingOutput{checkpointRowCount: 1 << 30}
	defer encoder.Close()
	encoder.chunkBytes = 8
	_, requestErr = encoder.EncodeRows(t.Context(), Position{}, input.GetEnd(), output)
	return output.rowCount, requestErr, input.CheckFindings(encoder.GetFindings())
}

// Each response that covers one offset breaks there, for each offset, codec and error, before and after the layout is known.
func TestBrokenResponseIsNeverTheEndOfInput(t *testing.T) {
	filesByCodec, _ := encodeSource(t)
	for codec, data := range filesByCodec {
		input, schema, err := makeInput(makeTable(t, "id int", "note text"), Format{}, string(data))
		require.NoError(t, err)
		intactOpen := input.Files[0].OpenRange
		for breakOffset := range int64(len(data)) {
			for _, cause := range []error{io.EOF, io.ErrUnexpectedEOF, fmt.Errorf("GET: %w", io.EOF), os.ErrDeadlineExceeded} {
				for _, failsToOpen := range []bool{false, true} {
					description := fmt.Sprintf("codec=%s break_offset=%d cause=%v fails_to_open=%t", codec, breakOffset, cause, failsToOpen)
					brokenOpen := func(ctx context.Context, offset, length int64) (io.ReadCloser, error) {
						if offset > breakOffset || offset+length <= breakOffset {
							return intactOpen(ctx, offset, length)
						} else if offset == breakOffset && failsToOpen {
							return nil, cause
						}
						return io.NopCloser(io.MultiReader(bytes.NewReader(data[offset:breakOffset]), iotest.ErrReader(cause))), nil
					}
					input.layouts[0] = nil
					for round := range 2 {
						input.Files[0].OpenRange = brokenOpen
						rowCount, requestErr, inputErr := readSource(t, input, schema)
						require.NoError(t, inputErr, description)
						// The second read of a plain file skips its header.
						if requestErr == nil {
							require.Equal(t, []int{1, sourceRowCount}, []int{round, rowCount}, description)
						}
						input.Files[0].OpenRange = intactOpen
						rowCount, requestErr, inputErr = readSource(t, input, schema)
						require.Equal(t, []any{sourceRowCount, nil, nil}, []any{rowCount, requestErr, inputErr}, description)
					}
				}
			}
		}
	}
}

// A file that ends between two frames is a valid one.
func TestFileTruncatedWithinFrameIsRejected(t *testing.T) {
	filesByCodec, frameEndsByCodec := encodeSource(t)
	for _, codec := range []string{"gzip", "zstd"} {
		for length := range len(filesByCodec[codec]) {
			if slices.Contains(frameEndsByCodec[codec], length) {
				continue
			}
			input, schema, err := makeInput(makeTable(t, "id int", "note text"), Format{}, string(filesByCodec[codec][:length]))
			require.NoError(t, err)
			_, requestErr, inputErr := readSource(t, input, schema)
			require.NoError(t, requestErr)
			require.Error(t, inputErr, "codec=%s length=%d frame_ends=%v", codec, length, frameEndsByCodec[codec])
		}
	}
}
