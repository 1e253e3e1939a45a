package importer

import (
	"context"
	"fmt"
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// generateValues sets the generated columns of the current row. ordinal starts at 1.
func (worker *sortWorker) generateValues(ordinal int64) (err error) {
	fields := worker.converter.fields
	for _, index := range worker.converter.layout.generatedColumns {
		column, value := worker.input.codec.Columns[index], uint64(ordinal)
		if column.Descriptor.IsAutoIncrement {
			value += min(max(worker.input.firstAutoIncrement, 1)-1, math.MaxUint64-value)
		}
		if fields[index], err = column.AppendField(context.Background(), nil, value); err != nil {
			return fmt.Errorf("generate column %s: %w", column.Descriptor.Name, err)
		}
	}
	return nil
}

// recordAutoIncrement raises nextAutoIncrement above the value of the current row.
func (worker *sortWorker) recordAutoIncrement() error {
	for index, column := range worker.input.codec.Columns {
		if !column.Descriptor.IsAutoIncrement {
			continue
		}
		decoded, err := column.DecodeField(worker.converter.fields[index])
		converted, inRange, _ := types.Uint64.Convert(context.Background(), decoded)
		value, _ := converted.(uint64)
		if inRange != sql.InRange {
			value = 0
		} else if value == 0 && err == nil && !worker.input.options.KeepsZeroIDs {
			return fmt.Errorf("the AUTO_INCREMENT column %s is 0, for which INSERT generates a value; omit the column to generate all values, or pass --keep-zero-ids", column.Descriptor.Name)
		}
		worker.nextAutoIncrement = max(worker.nextAutoIncrement, value, value+1)
		return err
	}
	return nil
}
