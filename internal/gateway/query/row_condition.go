package query

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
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

// probedKeys are the keys that a statement has looked up in a hash table. It is nil unless a commit validates that table's input.
type probedKeys struct {
	storedKeys []sortKey
	// matchesNull is set for IN, whose results depend on any stored NULL.
	matchesNull bool
	// hashes is nil for all keys.
	hashes map[uint64]struct{}
}

func (probes *probedKeys) addKey(key []byte) {
	if probes == nil || probes.hashes == nil {
		return
	}
	if probes.hashes[xxh3.Hash(key)] = struct{}{}; len(probes.hashes) == maxProbedHashCount {
		probes.addAllKeys()
	}
}

func (probes *probedKeys) addAllKeys() {
	if probes != nil {
		probes.hashes = nil
	}
}

func (probes *probedKeys) mayFindRow(ctx *sql.Context, row sql.Row) bool {
	if probes == nil || probes.hashes == nil {
		return true
	}
	key, hasNull, err := appendKeys(ctx, nil, probes.storedKeys, row)
	_, isProbed := probes.hashes[xxh3.Hash(key)]
	return isProbed || hasNull && probes.matchesNull || err != nil
}

// recordProbes returns nil unless the access fills a hash table whose keys are its columns.
func (access *tableAccess) recordProbes() *probedKeys {
	startRecording := func(probes **probedKeys, storedKeys []sortKey, matchesNull bool) *probedKeys {
		isComputed := func(key sortKey) bool { return !access.member.slots.Contains(getFieldSlot(key.value)) }
		if *probes == nil && len(storedKeys) > 0 && !slices.ContainsFunc(storedKeys, isComputed) {
			*probes = &probedKeys{storedKeys: storedKeys, matchesNull: matchesNull, hashes: map[uint64]struct{}{}}
		}
		return *probes
	}
	switch list := access.member.listedBy; {
	case access.hashedBy != nil:
		return startRecording(&access.hashedBy.probes, access.hashedBy.storedKeys, false)
	case list != nil && !list.isMerged:
		return startRecording(&list.probes, list.storedKeys, true)
	default:
		return nil
	}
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
	// A cached plan replaces the values of its parameters, and another session may run it during the commit.
	values := map[*scalar.Parameter]scalar.Parameter{}
	for _, conjunct := range access.conjuncts {
		if !conjunct.hasSubquery && conjunct.slots.SubsetOf(readSlots) {
			conditions = append(conditions, conjunct.Expression)
			copyParameters(values, conjunct.Expression)
		}
	}
	conjunctCount := len(access.conjuncts)
	mode, _ := access.planner.ctx.GetSessionVariable(access.planner.ctx, "sql_mode")
	return sync.OnceValue(func() (copied copiedConjuncts) {
		// An expression caches its constants by process id, and no statement has this one.
		ctx, texts := sql.NewContext(context.Background(), sql.WithPid(math.MaxUint64)), []string{}
		if err := ctx.SetSessionVariable(ctx, "sql_mode", mode); err != nil {
			return copiedConjuncts{ctx: ctx}
		}
		for _, condition := range conditions {
			withLiterals := scalar.ReplaceParameters(condition, func(parameter *scalar.Parameter) sql.Expression { return values[parameter].Literal })
			if withLiterals != nil && scalar.IsDeterministic(ctx, withLiterals) {
				withValues := scalar.ReplaceParameters(condition, func(parameter *scalar.Parameter) sql.Expression { return new(values[parameter]) })
				copied.conditions, texts = append(copied.conditions, withValues), append(texts, withLiterals.String())
			}
		}
		if copied.ctx = ctx; len(texts) == conjunctCount {
			copied.description = fmt.Sprintf("%q %v", texts, mode)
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
	return access.makeRowTest(access.recordProbes())
}

// CopyFilter implements sqltable.Condition.
func (access *tableAccess) CopyFilter() func(sql.Row) bool { return access.makeRowTest(nil) }

func (access *tableAccess) makeRowTest(probes *probedKeys) func(sql.Row) bool {
	if probes == nil && !slices.ContainsFunc(access.conjuncts, func(conjunct *predicate) bool { return conjunct.slots.SubsetOf(access.member.slots) }) {
		return nil
	}
	getConjuncts, firstSlot := access.copyConjuncts(), int(access.member.columns[0].slot)
	return func(columns sql.Row) bool {
		copied, row := getConjuncts(), append(make(sql.Row, firstSlot, firstSlot+len(columns)), columns...)
		return probes.mayFindRow(copied.ctx, row) && !slices.ContainsFunc(copied.conditions, func(condition sql.Expression) bool {
			result, err := sql.EvaluateCondition(copied.ctx, condition, row)
			return err == nil && result != true
		})
	}
}

func copyParameters(values map[*scalar.Parameter]scalar.Parameter, root sql.Expression) {
	if parameter, isParameter := root.(*scalar.Parameter); isParameter {
		values[parameter] = *parameter
	}
	for _, child := range root.Children() {
		copyParameters(values, child)
	}
}
