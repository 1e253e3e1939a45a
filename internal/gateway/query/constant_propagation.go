package query

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql/expression"

	"rangefill/internal/sqlengine/scalar"
)

// propagateConstants adds b = value for the conjuncts a = b and a = value, transitively, so that a join can start at
// either table. A value is anything that is constant while the group runs. Every result row satisfies all
// conjuncts of a group, so the added ones change no result; those of an outer join's ON belong to a nested group.
// It changes the slice group.conjuncts, but no predicate.
func (group *joinGroup) propagateConstants() {
	if len(group.sources) < 2 {
		return
	}
	type equality struct {
		conjunctIndex int
		from, to      *expression.GetField
	}
	ownSlots, equalities, constants := group.getSlots(), map[slot][]equality{}, map[slot]*predicate{}
	var pending []slot
	for index, conjunct := range group.conjuncts {
		if left, right := scalar.SplitColumnEquality(conjunct.Expression); left != nil && conjunct.slots.SubsetOf(ownSlots) {
			equalities[left.Id()] = append(equalities[left.Id()], equality{index, left, right})
			equalities[right.Id()] = append(equalities[right.Id()], equality{index, right, left})
		} else if own, _ := conjunct.splitEquality(ownSlots); getFieldSlot(own) != 0 && !conjunct.isVolatile && !conjunct.hasSubquery {
			constants[getFieldSlot(own)], pending = conjunct, append(pending, getFieldSlot(own))
		}
	}
	for ; len(pending) > 0; pending = pending[1:] {
		for _, current := range equalities[pending[0]] {
			substituted := scalar.SubstituteColumn(constants[pending[0]].Expression, current.from, current.to)
			if substituted == nil {
				continue
			}
			if target := current.to.Id(); constants[target] == nil {
				constants[target] = &predicate{Expression: substituted, slots: findSlots(substituted), operands: substituted.Children(), isEquality: true, isPropagated: true}
				group.conjuncts, pending = append(group.conjuncts, constants[target]), append(pending, target)
			}
			// An outer column has no value while the order of the join is estimated.
			if constants[pending[0]].slots.SubsetOf(ownSlots) && constants[current.to.Id()].slots.SubsetOf(ownSlots) {
				redundant := *group.conjuncts[current.conjunctIndex]
				redundant.hasConstantColumns, group.conjuncts[current.conjunctIndex] = true, &redundant
			}
		}
		delete(equalities, pending[0])
	}
}

func hasPropagatedConstant(conjuncts []*predicate) bool {
	return slices.ContainsFunc(conjuncts, func(conjunct *predicate) bool { return conjunct.isPropagated })
}
