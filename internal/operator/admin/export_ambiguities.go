package admin

import (
	"errors"
	"fmt"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// ErrAmbiguousExport means that the rows would have other values under a history of the lost table that they fit as well.
var ErrAmbiguousExport = errors.New("the exported values may be wrong")

// checkAmbiguities compares the rows of scanRows with table, since they hold no definition that could confirm the operator's.
func checkAmbiguities(table *pb.Table, scanRows func(visit func(*pb.KeyValue) error) error) error {
	isDropped := slices.Repeat([]bool{true}, table.CountFields())
	var addedNames []string
	var isReordered bool
	for columnIndex, column := range table.Columns {
		isReordered = isReordered || columnIndex > 0 && table.GetFieldIndex(columnIndex) < table.GetFieldIndex(columnIndex-1)
		if isDropped[table.GetFieldIndex(columnIndex)] = false; column.MissingValue != nil {
			addedNames = append(addedNames, column.Name)
		}
	}
	firstDroppedIndex := slices.Index(isDropped, true)
	if firstDroppedIndex < 0 && addedNames == nil && !isReordered {
		return nil
	}
	var hasRows bool
	// usedFieldCount includes the last field that any row stores.
	var usedFieldCount int
	err := scanRows(func(pair *pb.KeyValue) error {
		fields, err := keys.SplitTuple(nil, pair.Value)
		for fieldIndex, field := range fields {
			if field != nil {
				usedFieldCount = max(usedFieldCount, fieldIndex+1)
			}
		}
		hasRows = true
		return err
	})
	var ambiguities []error
	// A rewrite closes the gap of a dropped field, so its rows end earlier.
	if firstDroppedIndex >= 0 && firstDroppedIndex < usedFieldCount && usedFieldCount < len(isDropped) {
		ambiguities = append(ambiguities, errors.New("no row has a value in the last field; if the lost table was rewritten, truncated or imported after its DROP COLUMN, "+
			"the columns are shifted, so run ALTER TABLE ... FORCE at that point"))
	}
	if hasRows && isReordered {
		ambiguities = append(ambiguities, errors.New("the fields have another order than the columns; if the lost table was rewritten, truncated or imported "+
			"after a column was added or moved, the columns are exchanged, so run ALTER TABLE ... FORCE at that point"))
	}
	if hasRows && addedNames != nil {
		ambiguities = append(ambiguities, fmt.Errorf("columns %q were added with a default, whose value stands for older rows and for NULL; "+
			"it is wrong if it depends on the time, as CURRENT_TIMESTAMP does, or if the lost table was rewritten, truncated or imported afterwards", addedNames))
	}
	if err != nil || ambiguities == nil {
		return err
	}
	return fmt.Errorf("%w: %w", ErrAmbiguousExport, errors.Join(ambiguities...))
}
