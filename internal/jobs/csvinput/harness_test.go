package csvinput

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/encoding/block"
	"rangefill/internal/jobs/sortrun"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

func makeInput(table *pb.Table, format Format, contents ...string) (*Input, *Schema, error) {
	details, err := MakeDetails(table, format)
	if err != nil {
		return nil, nil, err
	}
	var files []File
	for index, text := range contents {
		files = append(files, File{Name: fmt.Sprintf("%d.csv", index), SizeBytes: int64(len(text)), OpenRange: func(_ context.Context, offset, length int64) (io.ReadCloser, error) {
			return io.NopCloser(strings.NewReader(text[offset : offset+length])), nil
		}})
	}
	input, err := NewInput(concurrency.System, details, files)
	if err != nil {
		return nil, nil, err
	}
	schema, err := NewSchema(input.codec.Descriptor)
	return input, schema, err
}

// sortingOutput implements Output, and is full after every checkpointRowCount rows.
type sortingOutput struct {
	sortrun.Sorter
	rowCount, checkpointRowCount int
}

func (output *sortingOutput) GetRecords(int) *block.Vector { return output.GetKeys() }

func (output *sortingOutput) FinishRow(int) bool {
	output.rowCount++
	return output.rowCount%output.checkpointRowCount == 0
}

// division describes how importDivided cuts its work.
type division struct {
	pieceBytes                     int64
	chunkBytes, checkpointRowCount int
}

func findCountedBoundaries(t testing.TB, input *Input, parts division) []Boundary {
	reader := input.NewReader()
	defer reader.Close()
	reader.chunkBytes = parts.chunkBytes
	var surveys []*pb.PieceSurvey
	for _, piece := range input.ListPieces(parts.pieceBytes) {
		survey, err := reader.SurveyPiece(t.Context(), piece, piece)
		require.NoError(t, err)
		if surveys = append(surveys, survey); len(surveys)%3 == 0 {
			reader.Close()
		}
	}
	reader.Close()
	boundaries := input.FindBoundaries(parts.pieceBytes, surveys)
	for index := range len(boundaries) - 2 {
		rowCount, err := reader.CountGeneratedRows(t.Context(), boundaries[index].Position, boundaries[index+1].Position)
		require.NoError(t, err)
		boundaries[index+1].GeneratedRowCount = boundaries[index].GeneratedRowCount + int64(rowCount)
	}
	return boundaries
}

// importDivided follows the steps of a job without a cluster. It reads the spans last to first, and
// replaces its encoder after every second checkpoint. It returns the rows with '|' between their values.
func importDivided(t testing.TB, input *Input, schema *Schema, parts division) (rows []string, err error) {
	boundaries, output := findCountedBoundaries(t, input, parts), &sortingOutput{checkpointRowCount: parts.checkpointRowCount}
	var findings *pb.ImportFindings
	for index := len(boundaries) - 2; index >= 0; index-- {
		for position, end := boundaries[index].Position, boundaries[index+1].Position; position != end; {
			encoder := input.NewEncoder(schema)
			encoder.chunkBytes = parts.chunkBytes
			for checkpointCount := 0; checkpointCount < 2 && position != end; checkpointCount++ {
				reached, err := encoder.EncodeRows(t.Context(), position, end, output)
				if err != nil {
					return nil, err
				}
				require.Less(t, position.EncodeKey(), reached.EncodeKey())
				require.LessOrEqual(t, reached.EncodeKey(), end.EncodeKey())
				position = reached
			}
			findings = MergeFindings(findings, encoder.GetFindings())
			encoder.Close()
		}
	}
	if err := input.CheckFindings(findings); err != nil {
		return nil, err
	}
	checker := input.NewDuplicateChecker(schema)
	output.VisitSorted(func(sorted *block.Vector) {
		checker.AddRecords(sorted)
		for index := 0; index < sorted.Len() && schema.IsRow(sorted.At(index)); index++ {
			var record block.Vector
			var row block.Rows
			record.Append(sorted.At(index))
			require.NoError(t, schema.DecodeRows(&row, &record))
			var fields [][]byte
			var values []string
			for column := range row.Fields {
				fields = append(fields, row.Fields[column].At(0))
				values = append(values, input.codec.Columns[column].FormatField(fields[column]))
			}
			expectedKey, err := input.codec.AppendRowKey(nil, fields)
			require.NoError(t, err)
			require.Equal(t, expectedKey, row.Keys.At(0))
			rows = append(rows, strings.Join(values, "|"))
		}
	})
	return rows, checker.CheckRecords(t.Context())
}

// importRows also checks that a fine division of the work changes neither the rows nor the error.
func importRows(t testing.TB, table *pb.Table, format Format, contents ...string) ([]string, error) {
	input, schema, err := makeInput(table, format, contents...)
	if err != nil {
		return nil, err
	}
	rows, err := importDivided(t, input, schema, division{1 << 30, defaultChunkBytes, 1 << 30})
	scale := int(input.GetSizeBytes()/500 + 1)
	dividedRows, dividedErr := importDivided(t, input, schema, division{int64(7 * scale), 3 * scale, 1})
	require.Equal(t, fmt.Sprint(err), fmt.Sprint(dividedErr))
	require.Equal(t, rows, dividedRows)
	return rows, err
}
