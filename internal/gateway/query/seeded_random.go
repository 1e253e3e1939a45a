package query

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
)

// checkSeededRandom schedules the items with RAND(seed), and rejects that call where MySQL draws another count of numbers. It evaluates conjuncts in their written order, and an alias again for HAVING.
func checkSeededRandom(ctx *sql.Context, block *block) {
	isSeeded := func(conjunct *predicate) bool { return scalar.HasSeededRandom(ctx, conjunct.Expression) }
	for _, conjuncts := range [][]*predicate{block.from.conjuncts, block.having} {
		if index := slices.IndexFunc(conjuncts, isSeeded); 0 <= index && index < len(conjuncts)-1 {
			checkError(sqlerror.NewNotSupported("RAND with a seed before another condition; write it last"))
		}
	}
	if len(block.names.tables) > 1 && hasSeededCondition(ctx, &block.from) {
		checkError(sqlerror.NewNotSupported("RAND with a seed in a condition of a join; use CRC32 of a seed and a key"))
	}
	seeded, _ := partitionSlice(block.items, func(selected *item) bool { return selected.value != nil && scalar.HasSeededRandom(ctx, selected.value) })
	if len(seeded) == 0 {
		return
	} else if len(block.having)+len(block.windows)+len(block.groupKeys) > 0 || block.isDistinct {
		checkError(sqlerror.NewNotSupported("RAND with a seed in the select list of a query with DISTINCT, GROUP BY, HAVING or a window; use a derived table with a LIMIT"))
	}
	// MySQL then computes the whole select list before it sorts.
	sortsByRandom := slices.ContainsFunc(block.order, func(key sortKey) bool {
		return scalar.IsVolatile(ctx, key.value) || slices.ContainsFunc(block.items, func(selected *item) bool {
			return selected.value != nil && selected.output.slot == getFieldSlot(key.value) && scalar.IsVolatile(ctx, selected.value)
		})
	})
	for index := 0; index < len(seeded) && sortsByRandom; index++ {
		block.scheduleItem(seeded[index], beforeSorting)
	}
}

// checkMergedSeededRandom takes a derived table that MySQL merges into its query, which then draws a number for each reference to a column.
func checkMergedSeededRandom(ctx *sql.Context, body *block) {
	if hasSeededCondition(ctx, &body.from) || slices.ContainsFunc(body.items, func(selected *item) bool { return selected.value != nil && scalar.HasSeededRandom(ctx, selected.value) }) {
		checkError(sqlerror.NewNotSupported("RAND with a seed in a derived table or a view that MySQL merges into its query; add a LIMIT to it"))
	}
}

func hasSeededCondition(ctx *sql.Context, group *joinGroup) bool {
	return slices.ContainsFunc(group.conjuncts, func(conjunct *predicate) bool { return scalar.HasSeededRandom(ctx, conjunct.Expression) }) ||
		slices.ContainsFunc(group.sources, func(member *source) bool { return member.group != nil && hasSeededCondition(ctx, member.group) })
}
