package query

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/sqlengine/sqlerror"
)

// checkGrouping enforces ONLY_FULL_GROUP_BY, without which a result depends on the order in which
// rows are read, and so on the indexes.
func checkGrouping(ctx *sql.Context, block *block) {
	if !block.isGrouped() && (!block.isDistinct || len(block.order) == 0) || !sql.LoadSqlMode(ctx).OnlyFullGroupBy() {
		return
	}
	determined := closeDependencies(block.keySlots, block.from.appendDependencies(nil, sql.ColSet{}))
	for _, use := range block.ungrouped {
		switch {
		case block.isDistinct && use.clause == orderClause && len(block.order) > 0 &&
			!slices.ContainsFunc(block.items, func(selected *item) bool { return selected.output.slot == use.slot }):
			checkError(sqlerror.OrderNotSelected.New("ORDER BY references the column '%s.%s', which is not in the SELECT list; this is incompatible with DISTINCT",
				use.Source, use.Name))
		case !block.isGrouped() || determined.Contains(use.slot):
		case len(block.groupKeys) > 0:
			checkError(sqlerror.UngroupedColumn.New("The %s contains the nonaggregated column '%s.%s', which is not functionally dependent on columns in GROUP BY; "+
				"this is incompatible with sql_mode=only_full_group_by", use.clause, use.Source, use.Name))
		case use.clause != orderClause:
			checkError(sqlerror.MixedAggregation.New("In an aggregated query without GROUP BY, the %s contains the nonaggregated column '%s.%s'; "+
				"this is incompatible with sql_mode=only_full_group_by", use.clause, use.Source, use.Name))
		}
	}
	for _, key := range block.order {
		if slots := findSlots(key.value); block.isDistinct && slices.ContainsFunc(block.aggregates, func(call *aggregate) bool { return slots.Contains(call.output.slot) }) {
			checkError(sqlerror.OrderNotSelected.New("ORDER BY contains an aggregate function that is not in the SELECT list; this is incompatible with DISTINCT"))
		}
	}
}

// maySelectUniqueKey reports whether the columns in the select list, or the constants in WHERE, determine all columns of FROM.
func (block *block) maySelectUniqueKey() bool {
	var selectedSlots sql.ColSet
	for _, selected := range block.items {
		selectedSlots.Add(selected.output.slot)
	}
	return block.from.getSlots().SubsetOf(closeDependencies(selectedSlots, block.from.appendDependencies(nil, sql.ColSet{})))
}

// dependency states that rows with equal values in the slots from have equal values in the slots to.
type dependency struct{ from, to sql.ColSet }

func closeDependencies(determined sql.ColSet, dependencies []dependency) sql.ColSet {
	for count := -1; count != determined.Len(); {
		count = determined.Len()
		for _, current := range dependencies {
			if current.from.SubsetOf(determined) {
				determined = determined.Union(current.to)
			}
		}
	}
	return determined
}

// appendDependencies derives dependencies from keys and equalities. For the inner side of an outer
// join, outerSlots are those that decide whether a row has a match.
func (group *joinGroup) appendDependencies(dependencies []dependency, outerSlots sql.ColSet) []dependency {
	slots, notNullSlots := group.getSlots(), sql.ColSet{}
	for _, conjunct := range group.conjuncts {
		for index, operand := range conjunct.operands {
			target, other := getFieldSlot(operand), conjunct.operands[1-index]
			from := findSlots(other).Intersection(slots.Union(outerSlots))
			if notNullSlots.Add(target); conjunct.isEquality && !conjunct.isVolatile && slots.Contains(target) && (from.Empty() || getFieldSlot(other) != 0) {
				dependencies = append(dependencies, dependency{from.Union(outerSlots), sql.NewColSet(target)})
			}
		}
	}
	for _, member := range group.sources {
		switch {
		case member.group != nil:
			dependencies = member.group.appendDependencies(dependencies, member.dependencies.Intersection(slots).Union(outerSlots))
		case member.derived != nil:
			if inner, isBlock := member.derived.body.(*block); isBlock {
				dependencies = inner.appendDependencies(dependencies, member.slots, member.dependencies.Intersection(slots).Union(outerSlots))
			}
		case member.table != nil:
			for _, columnIndexes := range member.table.GetUniqueColumnIndexes() {
				var key sql.ColSet
				for _, index := range columnIndexes {
					if current := member.columns[index].slot; !member.table.GetSchema().Descriptor.Columns[index].IsNullable || notNullSlots.Contains(current) {
						key.Add(current)
					}
				}
				if key.Len() == len(columnIndexes) {
					dependencies = append(dependencies, dependency{key, member.slots})
				}
			}
		}
	}
	return dependencies
}

func (block *block) appendDependencies(dependencies []dependency, outputSlots, outerSlots sql.ColSet) []dependency {
	// keySlots has slot 0 for a key that is not selected.
	if block.isGrouped() && !block.keySlots.Contains(0) {
		dependencies = append(dependencies, dependency{block.keySlots.Union(outerSlots), outputSlots})
	}
	for _, selected := range block.items {
		if selected.roundedSlot != 0 {
			dependencies = append(dependencies, dependency{sql.NewColSet(selected.roundedSlot), sql.NewColSet(selected.output.slot)})
		}
		if selected.value != nil && (block.isSelectProjectJoin() || !findSlots(selected.value).Empty()) {
			dependencies = append(dependencies, dependency{findSlots(selected.value).Union(outerSlots), sql.NewColSet(selected.output.slot)})
		}
	}
	return block.from.appendDependencies(dependencies, outerSlots)
}
