package admin

import (
	"fmt"
	"slices"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
)

// fieldUsage counts what the rows of an export store, since they hold no definition that could confirm the operator's.
type fieldUsage struct {
	rowCount uint64
	// valueCounts holds the number of rows whose field is not NULL, by field index.
	valueCounts []uint64
}

// addRow leaves the error of a corrupt tuple to formatInsert.
func (usage *fieldUsage) addRow(tuple []byte) {
	fields, _ := keys.SplitTuple(nil, tuple)
	usage.rowCount++
	for fieldIndex, field := range fields[:min(len(fields), len(usage.valueCounts))] {
		if field != nil {
			usage.valueCounts[fieldIndex]++
		}
	}
}

// listWarnings describes the exported values that depend on a history of table which may differ from the lost one's.
func (usage *fieldUsage) listWarnings(table *pb.Table) (warnings []string) {
	droppedCounts := slices.Clone(usage.valueCounts)
	for columnIndex, column := range table.Columns {
		fieldIndex := table.GetFieldIndex(columnIndex)
		droppedCounts[fieldIndex] = 0
		if missingCount := usage.rowCount - usage.valueCounts[fieldIndex]; column.MissingValue != nil && missingCount > 0 {
			warnings = append(warnings, fmt.Sprintf("%d rows store no value of column %s, and get the one that its ADD COLUMN has computed in this table, which for CURRENT_TIMESTAMP is not the original",
				missingCount, column.Name))
		}
	}
	// A rewrite closes the gap of a dropped field, so its rows end earlier.
	if lastIndex := len(usage.valueCounts) - 1; usage.valueCounts[lastIndex] == 0 && slices.Max(droppedCounts) > 0 {
		warnings = append(warnings, "the rows have values in the field of a dropped column and none in the last field; if the lost table was rewritten after its DROP COLUMN, "+
			"the exported columns are shifted, so run ALTER TABLE ... FORCE at that point and export again")
	}
	return warnings
}
