package csvinput

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

// maxErrorRunes limits a stored message, in which the SQL engine may repeat a whole value.
const maxErrorRunes = 2000

// Output receives the sort records of rows.
type Output interface {
	// GetRecords returns the vector for the rows if targetIndex is 0, and otherwise for the entries of index targetIndex-1.
	GetRecords(targetIndex int) *block.Vector
	// FinishRow follows each row, whose fields have sizeBytes. Its records may come a few hundred rows later.
	FinishRow(sizeBytes int) (isFull bool)
}

// Encoder converts the rows that its Reader finds. It is not safe for concurrent use.
type Encoder struct {
	*Reader
	schema    *Schema
	converter *rowConverter
	// findings lacks the evidence of converter.
	findings *pb.ImportFindings
	batch    rowBatch
}

// NewEncoder returns an encoder, which the caller must Close.
func (input *Input) NewEncoder(schema *Schema) *Encoder {
	encoder := &Encoder{Reader: input.NewReader(), schema: schema, converter: &rowConverter{}, findings: &pb.ImportFindings{}}
	encoder.batch.rows.Fields = make([]block.Vector, len(schema.codec.Columns))
	return encoder
}

// GetFindings summarizes all rows so far.
func (encoder *Encoder) GetFindings() *pb.ImportFindings {
	return MergeFindings(encoder.findings, &pb.ImportFindings{
		Evidence: encoder.converter.evidence.encodeValues(), HeaderlessLocation: encoder.headerlessLocation, ReorderedHeaderLocation: encoder.reorderedHeaderLocation,
	})
}

// EncodeRows adds the rows from start to reached, which is end unless output is full. At a bad record it skips the
// remainder of the span and succeeds: only the findings of all earlier spans tell whether that record is the first.
func (encoder *Encoder) EncodeRows(ctx context.Context, start, end Position, output Output) (reached Position, err error) {
	isFull := false
	reached, err = encoder.visitRecords(ctx, start, end, func(record []string, isQuoted []bool, line int) error {
		if isFull {
			return errStop
		}
		sizeBytes, err := encoder.encodeRecord(record, isQuoted, line, output)
		isFull = err == nil && output.FinishRow(sizeBytes) || encoder.findings.Error != ""
		return err
	})
	encoder.flushRecords(output)
	if inputErr, isInputError := errors.AsType[*InputError](err); isInputError {
		encoder.recordError(makeLocation(reached.FileIndex, inputErr.Line), inputErr)
	}
	if encoder.findings.Error != "" {
		return end, nil
	}
	return reached, err
}

func (encoder *Encoder) recordError(location uint64, inputErr *InputError) {
	encoder.findings = MergeFindings(encoder.findings, &pb.ImportFindings{Error: fmt.Sprintf("%.*s", maxErrorRunes, inputErr), ErrorLocation: location})
}

func (encoder *Encoder) flushRecords(output Output) {
	if location, err := encoder.batch.flushRecords(encoder.schema, output); err != nil {
		path, line := encoder.input.splitLocation(location)
		encoder.recordError(location, &InputError{Path: path, Line: line, Err: err})
	}
}

func (encoder *Encoder) encodeRecord(record []string, isQuoted []bool, line int, output Output) (sizeBytes int, err error) {
	if encoder.converter.layout != encoder.layout {
		encoder.findings = encoder.GetFindings()
		encoder.converter = newRowConverter(encoder.schema.codec, encoder.layout)
	}
	converter := encoder.converter
	converter.location = makeLocation(encoder.position.FileIndex, line)
	if inputErr := converter.convertRecord(record, isQuoted); inputErr != nil {
		return 0, inputErr
	}
	if err := encoder.generateValues(); err != nil {
		return 0, err
	}
	if err := encoder.recordAutoIncrement(); err != nil {
		return 0, err
	}
	if err := encoder.schema.codec.GenerateColumns(converter.fields, nil); err != nil {
		return 0, err
	}
	for _, check := range encoder.schema.checks {
		if err := check.CheckRow(converter.fields); err != nil {
			return 0, err
		}
	}
	sizeBytes, err = encoder.batch.addRow(encoder.schema, converter)
	if encoder.findings.MaxRowBytes = max(encoder.findings.MaxRowBytes, uint64(sizeBytes)); encoder.batch.isFull() {
		encoder.flushRecords(output)
	}
	return sizeBytes, err
}

// generateValues sets the generated columns of the current row from its position.
func (encoder *Encoder) generateValues() error {
	for _, index := range encoder.layout.generatedColumns {
		column, value := encoder.schema.codec.Columns[index], uint64(encoder.position.GeneratedRowCount+1)
		if column.Descriptor.IsAutoIncrement {
			value += min(max(encoder.input.details.FirstAutoIncrement, 1)-1, math.MaxUint64-value)
		}
		field, err := column.AppendField(context.Background(), encoder.converter.fields[index][:0], value)
		if err != nil {
			return fmt.Errorf("generate column %s: %w", column.Descriptor.Name, err)
		}
		encoder.converter.setField(index, field)
	}
	return nil
}

// recordAutoIncrement raises the findings' NextAutoIncrement above the value of the current row.
func (encoder *Encoder) recordAutoIncrement() error {
	index := encoder.schema.autoIncrementColumn
	if index < 0 {
		return nil
	}
	column, field := encoder.schema.codec.Columns[index], encoder.converter.fields[index]
	if column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_INTEGER && field != nil && rowcodec.DecodeInteger(field) > 0 {
		encoder.findings.NextAutoIncrement = max(encoder.findings.NextAutoIncrement, uint64(rowcodec.DecodeInteger(field))+1)
		return nil
	}
	decoded, err := column.DecodeField(field)
	converted, inRange, _ := types.Uint64.Convert(context.Background(), decoded)
	value, _ := converted.(uint64)
	if inRange != sql.InRange {
		value = 0
	} else if value == 0 && err == nil && !encoder.layout.KeepsZeroIDs {
		return fmt.Errorf("the AUTO_INCREMENT column %s is 0, for which INSERT generates a value; omit the column to generate all values, or pass --keep-zero-ids", column.Descriptor.Name)
	}
	encoder.findings.NextAutoIncrement = max(encoder.findings.NextAutoIncrement, value, value+1)
	return err
}
