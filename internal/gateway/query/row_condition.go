package query

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/transform"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/zeebo/xxh3"

	"rangefill/internal/sqlengine/scalar"
)

// ignoreGaps marks the tables in which a new row could only add rows to the block's result. A write then
// concludes nothing from a row's absence, and a join may have scanned far more of them than it needs.
func (block *block) ignoreGaps() {
	for _, member := range block.from.sources {
		member.ignoresGaps = block.isSelectProjectJoin()
	}
}

// maxProbedHashCount probes of a hash table stand for all keys.
const maxProbedHashCount = 1 << 20

// readsOneTable ignores the target of an INSERT.
func (planner *planner) readsOneTable() bool {
	_, isInsert := planner.syntax.(*ast.Insert)
	return len(planner.subqueries) == 0 && (len(planner.tables) == 1 || isInsert && len(planner.tables) == 2)
}

// copiedConjuncts are conjuncts on one table with the values that their parameters had in one statement.
type copiedConjuncts struct {
	ctx        *sql.Context
	conditions []sql.Expression
	// description is empty if a conjunct was omitted, because its value may change or depends on another table.
	description string
}

// copyConjuncts returns a function that completes the copy, which most transactions never need.
func (access *tableAccess) copyConjuncts() func() copiedConjuncts {
	var readSlots sql.ColSet
	for _, index := range access.query.ColumnIndexes {
		readSlots.Add(access.member.columns[index].slot)
	}
	var conditions []sql.Expression
	// A cached plan replaces the values of its parameters.
	values := map[*scalar.Parameter]scalar.Parameter{}
	for _, conjunct := range access.conjuncts {
		if !conjunct.hasSubquery && conjunct.slots.SubsetOf(readSlots) {
			conditions = append(conditions, conjunct.Expression)
			copyParameters(values, conjunct.Expression)
		}
	}
	conjunctCount := len(access.conjuncts)
	return sync.OnceValue(func() (copied copiedConjuncts) {
		// An expression caches its constants by process id, and no statement has this one.
		ctx, texts := sql.NewContext(context.Background(), sql.WithPid(math.MaxUint64)), []string{}
		for _, condition := range conditions {
			withLiterals := replaceParameters(ctx, condition, func(parameter *scalar.Parameter) sql.Expression { return values[parameter].Literal })
			if withLiterals != nil && scalar.IsDeterministic(ctx, withLiterals) {
				withValues := replaceParameters(ctx, condition, func(parameter *scalar.Parameter) sql.Expression { return new(values[parameter]) })
				copied.conditions, texts = append(copied.conditions, withValues), append(texts, withLiterals.String())
			}
		}
		if copied.ctx = ctx; len(texts) == conjunctCount {
			copied.description = fmt.Sprintf("%q", texts)
		}
		return copied
	})
}

// CopyDescription implements sqltable.Condition.
func (access *tableAccess) CopyDescription() func() string {
	getConjuncts := access.copyConjuncts()
	return func() string { return getConjuncts().description }
}

// CopyCondition implements sqltable.Condition. A row in a hash table also needs a key that the statement has probed.
func (access *tableAccess) CopyCondition() func(sql.Row) bool {
	var storedKeys []sortKey
	var probedHashes map[uint64]struct{}
	if lookup := access.hashedBy; lookup != nil && len(lookup.storedKeys) > 0 && !slices.ContainsFunc(lookup.storedKeys, isComputedKey) {
		lookup.probedHashes = map[uint64]struct{}{}
		storedKeys, probedHashes = lookup.storedKeys, lookup.probedHashes
	} else if !slices.ContainsFunc(access.conjuncts, func(conjunct *predicate) bool { return conjunct.slots.SubsetOf(access.member.slots) }) {
		return nil
	}
	getConjuncts, firstSlot := access.copyConjuncts(), int(access.member.columns[0].slot)
	return func(columns sql.Row) bool {
		copied, row := getConjuncts(), append(make(sql.Row, firstSlot, firstSlot+len(columns)), columns...)
		if storedKeys != nil && len(probedHashes) < maxProbedHashCount {
			key, _, err := appendKeys(copied.ctx, nil, storedKeys, row)
			if _, isProbed := probedHashes[xxh3.Hash(key)]; !isProbed && err == nil {
				return false
			}
		}
		return !slices.ContainsFunc(copied.conditions, func(condition sql.Expression) bool {
			result, err := sql.EvaluateCondition(copied.ctx, condition, row)
			return err == nil && result != true
		})
	}
}

func isComputedKey(key sortKey) bool { return getFieldSlot(key.value) == 0 }

func copyParameters(values map[*scalar.Parameter]scalar.Parameter, root sql.Expression) {
	if parameter, isParameter := root.(*scalar.Parameter); isParameter {
		values[parameter] = *parameter
	}
	for _, child := range root.Children() {
		copyParameters(values, child)
	}
}

// replaceParameters returns nil if root cannot be rebuilt.
func replaceParameters(ctx *sql.Context, root sql.Expression, getReplacement func(*scalar.Parameter) sql.Expression) sql.Expression {
	replaced, _, err := transform.Expr(ctx, root, func(_ *sql.Context, node sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if parameter, isParameter := node.(*scalar.Parameter); isParameter {
			return getReplacement(parameter), transform.NewTree, nil
		}
		return node, transform.SameTree, nil
	})
	if err != nil {
		return nil
	}
	return replaced
}
