package query

// Stored rows, keys and dumps have the values of generated columns, CHECK constraints and key expressions in UTC. MySQL computes
// them in the zone of the session. Outside UTC, a query therefore computes a virtual column again, and a write compares both values.

import (
	"reflect"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
)

// zonedColumn is a generated column whose value may depend on the zone.
type zonedColumn struct {
	descriptor *pb.Column
	// local computes the value in the zone of the session.
	local *item
}

// bindZonedColumns returns them in the order of their computation. It returns nil in UTC.
func (binder *binder) bindZonedColumns(table *source) (columns []zonedColumn) {
	if scalar.GetTimeZone(binder.ctx) == nil || table.table == nil {
		return nil
	}
	descriptor := table.table.GetSchema().Descriptor
	zonedNames := scalar.ListZonedColumns(descriptor)
	for index, current := range descriptor.Columns {
		if slices.Contains(zonedNames, current.Name) {
			value := binder.bindGeneratedValue(scalar.WithLocalSettings(binder.ctx), table, index)
			columns = append(columns, zonedColumn{current, &item{value: value, output: table.columns[index]}})
		}
	}
	return columns
}

func (binder *binder) bindGeneratedValue(ctx *sql.Context, table *source, index int) sql.Expression {
	schema := table.table.GetSchema()
	value := requireValue(binder.bindDefinition(ctx, &target{source: table}, schema.Descriptor.Columns[index].GenerationExpression))
	return requireValue(scalar.NewAssignment(ctx, value, schema.Columns.Schema[index].Name, schema.Columns.Schema[index].Type))
}

// planZonedTable returns false unless consumer reads a virtual column of member that it must compute in the zone of the session.
func (planner *planner) planZonedTable(member *source, consumer request) (_ subplan, isZoned bool) {
	var items []*item
	var computed sql.ColSet
	for _, current := range slices.Backward(member.zonedColumns) {
		if output := current.local.output.slot; current.descriptor.IsVirtual && consumer.needed.Contains(output) {
			items, consumer.needed = slices.Insert(items, 0, current.local), consumer.needed.Union(findSlots(current.local.value))
			computed.Add(output)
		}
	}
	if items == nil {
		return subplan{}, false
	}
	var remaining []*predicate
	remaining, consumer.conjuncts = partitionSlice(consumer.conjuncts, func(conjunct *predicate) bool { return conjunct.slots.Intersects(computed) })
	consumer.needed, consumer.rowLimit = consumer.needed.Difference(computed), 0
	return subplan{operator: planner.planFilter(&projection{planner.planSource(member, consumer).operator, items}, remaining)}, true
}

// computeVirtualColumns gives the virtual columns of table in row their values in the zone of the session.
func (table *source) computeVirtualColumns(ctx *sql.Context, row sql.Row) (err error) {
	for _, current := range table.zonedColumns {
		if current.descriptor.IsVirtual && err == nil {
			row[current.local.output.slot], err = current.local.value.Eval(ctx, row)
		}
	}
	return err
}

// zoneCheck is a constraint that fails with error 1235 for a row on which an expression has another value in UTC than in the zone of the session.
type zoneCheck struct {
	// Tuple has the columns that the check reads.
	expression.Tuple
	definition scalar.ZonedDefinition
	// Each list computes the zoned columns that the expression reads, and then the expression.
	local, universal []assignment
}

func (check *zoneCheck) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	var values [2]any
	for index, assignments := range [][]assignment{check.local, check.universal} {
		scratch := slices.Clone(row)
		if err := applyAssignments(ctx, assignments, scratch); err != nil {
			return nil, err
		}
		if values[index] = scratch[0]; check.definition.IsCheck {
			// A false local value violates the constraint.
			if values[index] = scratch[0] == nil || sql.IsTrue(scratch[0]); values[0] == false {
				return false, nil
			}
		} else if check.definition.IsInstantKey {
			// The zone decides only whether the key equals its constant, which is its value for a row of NULLs.
			clear(scratch)
			if err := applyAssignments(ctx, assignments, scratch); err != nil {
				return nil, err
			}
			values[index] = reflect.DeepEqual(values[index], scratch[0])
		}
	}
	if !reflect.DeepEqual(values[0], values[1]) {
		return nil, sqlerror.NewNotSupported("this row under time_zone=%s, because %s has another value for it than in UTC, in which it is stored; SET time_zone = '+00:00' or use a DATETIME column",
			requireValue(ctx.GetSessionVariable(ctx, "time_zone")), check.definition.Description)
	}
	return true, nil
}

// bindZoneChecks follows bindChecks. isAssigned reports whether the statement may change the column at an index.
func (binder *binder) bindZoneChecks(changed *target, isAssigned func(index int) bool) {
	if scalar.GetTimeZone(binder.ctx) == nil {
		return
	}
	descriptor := changed.table.GetSchema().Descriptor
	var added []constraint
	for _, definition := range scalar.ListZonedDefinitions(descriptor) {
		check, inputs := binder.bindZoneCheck(changed, definition)
		for index, current := range changed.columns {
			if inputs.Contains(current.slot) && (isAssigned(index) || descriptor.Columns[index].OnUpdateExpression != "") {
				added = append(added, constraint{definition.Name, check})
				break
			}
		}
	}
	changed.checks = append(added, changed.checks...)
}

// bindZoneCheck also returns the slots on which the value of definition depends.
func (binder *binder) bindZoneCheck(changed *target, definition scalar.ZonedDefinition) (check *zoneCheck, inputs sql.ColSet) {
	bindAssignments := func(ctx *sql.Context) []assignment {
		value := scalar.RemoveLocalTime(requireValue(binder.bindDefinition(ctx, changed, definition.Text)))
		if definition.IsCheck {
			value = requireValue(scalar.NewCondition(ctx, value))
		}
		// Slot 0 is otherwise unused.
		assignments := []assignment{{value: value}}
		inputs = findSlots(value)
		for index, current := range slices.Backward(changed.table.GetSchema().Descriptor.Columns) {
			if output := changed.columns[index].slot; current.IsGenerated() && inputs.Contains(output) {
				assignments = slices.Insert(assignments, 0, assignment{slot: output, value: binder.bindGeneratedValue(ctx, changed.source, index)})
				inputs.UnionWith(findSlots(assignments[0].value))
			}
		}
		return assignments
	}
	check = &zoneCheck{local: bindAssignments(scalar.WithLocalSettings(binder.ctx)), universal: bindAssignments(scalar.WithDefaultSettings(binder.ctx)), definition: definition}
	for _, current := range changed.columns {
		if inputs.Contains(current.slot) {
			check.Tuple = append(check.Tuple, current.makeField())
		}
	}
	return check, inputs
}
