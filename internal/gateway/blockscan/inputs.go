package blockscan

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlmemory"
)

// noField is the field of an expression that is not a column of the table.
const noField = -1

// inputs are the fields of a batch, and copies of the items, that some expressions read.
type inputs struct {
	fields []int
	items  []Item
}

func addSlots(slots map[int]bool, roots ...sql.Expression) {
	for _, root := range roots {
		if column, isColumn := root.(*expression.GetField); isColumn {
			slots[column.Index()] = true
		}
		addSlots(slots, root.Children()...)
	}
}

func (scan *Scan) findInputs(items []Item, roots ...sql.Expression) (found inputs) {
	slots := map[int]bool{}
	addSlots(slots, roots...)
	for _, item := range slices.Backward(items) {
		if slots[item.Slot] {
			addSlots(slots, item.Value)
			found.items = slices.Insert(found.items, 0, Item{item.Slot, scalar.CopyExpression(item.Value)})
		}
	}
	for field, columnIndex := range scan.ColumnIndexes {
		if slots[scan.FirstSlot+columnIndex] {
			found.fields = append(found.fields, field)
		}
	}
	return found
}

func (scan *Scan) listAllFields() (fields []int) {
	for field := range scan.ColumnIndexes {
		fields = append(fields, field)
	}
	return fields
}

func (scan *Scan) getColumn(field int) *rowcodec.Column {
	return scan.Table.Columns[scan.ColumnIndexes[field]]
}

// findField returns the field of a batch that value is, or noField.
func (scan *Scan) findField(value sql.Expression) int {
	if column, isColumn := value.(*expression.GetField); isColumn {
		return slices.Index(scan.ColumnIndexes, column.Index()-scan.FirstSlot)
	}
	return noField
}

// isWord reports whether a field, which may be noField, is a big-endian uint64 in the order in which SQL compares the column's values.
func (scan *Scan) isWord(field int) bool {
	if field == noField {
		return false
	}
	column := scan.getColumn(field)
	return column.GetWidth() == rowcodec.FixedFieldBytes && !types.IsEnum(column.Type) && !types.IsSet(column.Type)
}

// evaluator is a row in which expressions are evaluated.
type evaluator struct {
	scan *Scan
	ctx  *sql.Context
	row  sql.Row
	// documentMemory is that of the JSON values in row.
	documentMemory sqlmemory.Reservation
}

// loadRow sets the slots of loaded to their values for one of rows.
func (evaluator *evaluator) loadRow(loaded *inputs, rows *block.Rows, row int) (err error) {
	scan, documentBytes := evaluator.scan, int64(0)
	for _, field := range loaded.fields {
		column, value := scan.getColumn(field), rows.Fields[field].At(row)
		if column.Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_JSON {
			documentBytes += scalar.EstimateDecodedBytes(value)
			if err := evaluator.documentMemory.SetBytes(evaluator.ctx, documentBytes); err != nil {
				return err
			}
		}
		if evaluator.row[scan.FirstSlot+scan.ColumnIndexes[field]], err = column.DecodeField(value); err != nil {
			return err
		}
	}
	for _, item := range loaded.items {
		if evaluator.row[item.Slot], err = item.Value.Eval(evaluator.ctx, evaluator.row); err != nil {
			return err
		}
	}
	return nil
}
