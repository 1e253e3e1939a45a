package sqltable

// Release 22dcf4d computed a value for some expressions that now fail. A restore evaluates them under the current rules.

import (
	"cmp"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

// OldClauseChecker fails a dump for a row that a CHECK or an index expression of 22dcf4d would reject in the restore.
type OldClauseChecker struct {
	codec *rowcodec.Table
	// positions has the position of each stored column in a dumped row, or -1.
	positions []int
	validator *rowcodec.RowValidator
	encoders  []*rowcodec.IndexEncoder
}

// NewOldClauseChecker returns nil unless columns are all those of a table with such a clause.
func (statement *Statement) NewOldClauseChecker(columns sql.Schema) *OldClauseChecker {
	leased := statement.transaction.findTable(columns[0].DatabaseSource, columns[0].Source)
	if leased == nil {
		return nil
	}
	codec := leased.schema.Codec
	checker := &OldClauseChecker{codec: codec}
	for _, key := range leased.schema.publicKeys[1:] {
		if key.Descriptor.Encoding != pb.KeyEncoding_KEY_ENCODING_V1 || !key.Encoder.HasExpression() {
			continue
		}
		restored := key.Descriptor.CloneVT()
		restored.Encoding = pb.CurrentKeyEncoding
		// SHOW CREATE TABLE omits a clause that does not compile.
		if encoder, err := codec.NewIndexEncoder(restored); err == nil {
			checker.encoders = append(checker.encoders, encoder)
		}
	}
	if codec.Descriptor.PrimaryKeyEncoding == pb.KeyEncoding_KEY_ENCODING_V1 && slices.ContainsFunc(codec.Descriptor.Checks, (*pb.Check).GetIsEnforced) {
		checker.validator, _ = codec.NewRowValidator() // It is nil after an error, which no CHECK causes.
	}
	if checker.validator == nil && len(checker.encoders) == 0 {
		return nil
	}
	for _, column := range codec.Descriptor.Columns {
		position := columns.IndexOf(column.Name, codec.Descriptor.Name)
		if position < 0 && !column.IsHidden && !column.IsGenerated() {
			return nil
		}
		checker.positions = append(checker.positions, position)
	}
	return checker
}

// CheckRow accepts every row if checker is nil.
func (checker *OldClauseChecker) CheckRow(ctx *sql.Context, row sql.Row) error {
	if checker == nil {
		return nil
	}
	values := make([]any, len(checker.positions))
	for columnIndex, position := range checker.positions {
		if checker.codec.Columns[columnIndex].Descriptor.IsHidden {
			values[columnIndex] = uint64(0)
		} else if position >= 0 {
			values[columnIndex] = row[position]
		}
	}
	fields, encodeErr := checker.codec.EncodeFields(ctx, values)
	var rowKey []byte
	if encodeErr == nil {
		rowKey, encodeErr = checker.codec.AppendRowKey(nil, fields)
	}
	if encodeErr != nil {
		// The query is no dump of the table: an alias has the name of a column.
		return ctx.Err()
	}
	if checker.validator != nil {
		if err := checker.validator.CheckConstraints(fields); err != nil {
			return checker.describeError(ctx, "a CHECK constraint", fields, err)
		}
	}
	for _, encoder := range checker.encoders {
		if _, err := encoder.WithContext(ctx).AppendEntry(nil, rowKey, fields); err != nil {
			return checker.describeError(ctx, "index "+encoder.Descriptor.Name, fields, err)
		}
	}
	return nil
}

func (checker *OldClauseChecker) describeError(ctx *sql.Context, clause string, fields [][]byte, cause error) error {
	if wrapped, isWrapped := errors.AsType[*mysql.SQLError](cause); isWrapped {
		cause = wrapped
	}
	row := checker.codec.FormatPrimaryKey(fields)
	if checker.codec.PrimaryKey[0].Column.Descriptor.IsHidden {
		row = checker.codec.Columns[0].FormatField(fields[0]) + ", ..."
	}
	code, message := rowcodec.DescribeError(cause)
	return cmp.Or(ctx.Err(), code.New("The dump of table %s would not restore, because %s of an earlier release now rejects the row '%.64s'; drop that, change the row, or use rangefill backup: %.200s",
		checker.codec.Descriptor.Name, clause, row, message))
}
