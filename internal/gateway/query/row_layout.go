package query

import (
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"rangefill/internal/sqlengine/sqlerror"
)

// slot is an index into the one row that all operators of a statement share. Slot 0 is unused.
type slot = sql.ColumnId

// column is a named slot.
type column struct {
	*sql.Column
	slot slot
	// fieldName is the name without any alias, by which package accesspath recognizes a key part.
	fieldName string
}

func (column *column) makeField() sql.Expression {
	return expression.NewGetFieldWithTable(int(column.slot), 0, column.Type, column.DatabaseSource, column.Source, column.fieldName, column.Nullable)
}

// rowLayout allocates the slots of a statement, and records the properties of their values that a type does not express.
type rowLayout struct {
	// ctx is that of the current call of Bind or of a method of Plan.
	ctx       *sql.Context
	slotCount int
	// unorderedSlots hold an ENUM or a SET from MIN, MAX or a window, whose order depends on MySQL's plan.
	unorderedSlots sql.ColSet
	// notNullSlots hold a computed value that MySQL may declare as NOT NULL.
	notNullSlots sql.ColSet
	// quotients are the slots that hold the result of a division, which MySQL keeps with more digits than its type has.
	quotients sql.ColSet
	// unroundedSlots hold an aggregate of quotients with those digits.
	unroundedSlots sql.ColSet
	// integerRanges bounds the computed integer slots, for GetReportedColumns.
	integerRanges map[slot]integerRange
}

func (layout *rowLayout) addColumn(description sql.Column) *column {
	if layout.slotCount++; layout.slotCount >= math.MaxUint16 {
		checkError(sqlerror.TooManyColumns.New("Too many columns: the tables and expressions of a statement may have %d", math.MaxUint16-1))
	}
	return &column{&description, slot(layout.slotCount), description.Name}
}

func (layout *rowLayout) addColumnFor(name string, value sql.Expression) *column {
	added := layout.addColumn(sql.Column{Name: name, Type: value.Type(layout.ctx), Nullable: value.IsNullable(layout.ctx)})
	layout.recordIntegerRange(added, value)
	if layout.unorderedSlots.Contains(getFieldSlot(value)) {
		layout.unorderedSlots.Add(added.slot)
	}
	if !layout.isDeclaredNullable(value) {
		layout.notNullSlots.Add(added.slot)
	}
	if layout.isQuotient(value) {
		layout.quotients.Add(added.slot)
	}
	return added
}
