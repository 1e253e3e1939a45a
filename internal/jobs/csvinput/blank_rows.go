package csvinput

import (
	"cmp"
	"errors"
	"slices"
)

// The values of Format.BlankRows.
const (
	BlankRowsKeep = "keep"
	blankRowsSkip = "skip"
)

// isBlankRowKept decides about a record whose fields are all blank. A spreadsheet writes one for an unused row, and a database
// for a row of empty strings or NULLs, each with or without quotes. It is therefore ambiguous if the table can store it.
func (reader *Reader) isBlankRowKept(record []string, isQuoted []bool) (bool, error) {
	lacksDelimiters := len(record) == 1 && slices.Contains(reader.layout.columnIndexes, ignoredField)
	if len(record) < reader.layout.requiredFieldCount || lacksDelimiters || reader.layout.BlankRows == blankRowsSkip {
		return false, nil
	}
	if reader.layout.BlankRows == BlankRowsKeep {
		return true, nil
	}
	if reader.blankConverter == nil {
		decided := *reader.layout
		decided.NullText = cmp.Or(decided.NullText, new(defaultNullText))
		reader.blankConverter = newRowConverter(reader.input.codec, &decided)
	}
	if reader.blankConverter.convertRecord(record, isQuoted) != nil {
		return false, nil
	}
	return false, errors.New("the line is blank and is also a valid row; pass --blank-rows keep or --blank-rows skip")
}
