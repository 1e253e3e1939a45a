package query

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/encoding/keycodec"
	"rangefill/internal/sqlengine/collation"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"
)

// minCheckedKeyBytes is the length of a key from which its encoding checks for cancellation.
const minCheckedKeyBytes = 16 << 10

// sortKey is a value by which rows are sorted, grouped or hashed.
type sortKey struct {
	value        sql.Expression
	valueType    sql.Type
	collation    sql.CollationID
	isDescending bool
}

func makeSortKey(ctx *sql.Context, value sql.Expression, direction string) sortKey {
	key := sortKey{value: value, valueType: value.Type(ctx), isDescending: direction == ast.DescScr}
	if key.collation = scalar.GetTextCollation(key.valueType); scalar.CheckCollation(key.collation) != nil || types.IsTuple(key.valueType) {
		checkError(sqlerror.NewNotSupported("sorting or grouping values of the type %s", key.valueType))
	}
	return key
}

// makeEqualityKeys returns keys that are equal exactly if equality, a bound comparison, is true.
func makeEqualityKeys(ctx *sql.Context, equality sql.Expression) (leftKey, rightKey sortKey, isHashable bool) {
	left, right, isHashable := scalar.SplitEquality(equality)
	if isHashable {
		leftKey, rightKey = makeSortKey(ctx, left, ""), makeSortKey(ctx, right, "")
	}
	return leftKey, rightKey, isHashable
}

func (key sortKey) String() string {
	if key.isDescending {
		return key.value.String() + " DESC"
	}
	return key.value.String()
}

func findKeySlots(keys []sortKey) (slots sql.ColSet) {
	for _, key := range keys {
		slots.UnionWith(findSlots(key.value))
	}
	return slots
}

// appendKeys appends bytes that compare as the keys of row do. NULL is the least value.
func appendKeys(ctx *sql.Context, encoded []byte, keys []sortKey, row sql.Row) (_ []byte, hasNull bool, _ error) {
	for index := range keys {
		value, err := keys[index].value.Eval(ctx, row)
		if hasNull = hasNull || value == nil; err == nil {
			encoded, err = keys[index].appendValue(ctx, encoded, value)
		}
		if err != nil {
			return nil, false, err
		}
	}
	return encoded, hasNull, nil
}

func (key *sortKey) appendValue(ctx *sql.Context, encoded []byte, value any) (_ []byte, err error) {
	start := len(encoded)
	if value == nil {
		encoded = append(encoded, 0)
	} else if text, isText := value.(string); isText && key.collation != sql.Collation_binary {
		encoded = keycodec.AppendWeights(append(encoded, 1), collation.ID(key.collation), text)
	} else {
		encoded, err = scalar.AppendKey(ctx, append(encoded, 1), value, key.valueType)
	}
	if err == nil && len(encoded) >= minCheckedKeyBytes {
		err = ctx.Err()
	}
	for index := start; key.isDescending && index < len(encoded); index++ {
		encoded[index] = ^encoded[index]
	}
	return encoded, err
}

type sortEntry struct {
	key []byte
	row sql.Row
	// position makes the sort stable.
	position int
}

func sortEntries(entries []sortEntry) {
	slices.SortFunc(entries, func(left, right sortEntry) int {
		return cmp.Or(bytes.Compare(left.key, right.key), left.position-right.position)
	})
}

// sort is ORDER BY. It passes its input through if driver reads a key in that order.
type sort struct {
	input operator
	keys  []sortKey
	live  slotList
	// rowLimit is the number of rows that are needed, or 0 for all.
	rowLimit int64
	driver   *tableAccess
	pipeline *scanPipeline
}

func (sort *sort) produceRows(ctx *sql.Context, row sql.Row, emit func() error) error {
	var memory sqlmemory.Reservation
	defer memory.ReleaseAll(ctx)
	if sort.driver == nil {
		return sort.sortRows(ctx, row, &memory, emit)
	}
	// A constant condition may keep the driver from running.
	defer func() { sort.driver.nextChoice = nil }()
	sort.driver.query.AcceptsInexactOrder = sort.rowLimit > 0
	choice, err := sort.driver.choosePath(ctx, row)
	sort.driver.query.AcceptsInexactOrder = false
	switch sort.driver.nextChoice = choice; {
	case err != nil:
		return err
	case choice == nil || !choice.IsOrdered:
		return sort.sortRows(ctx, row, &memory, emit)
	case choice.IsOrderInexact:
		return sort.sortFirstRows(ctx, row, &memory, emit)
	case !choice.FollowsSpanOrder():
		sort.pipeline.setReducer(sort.makeReducer(ctx))
		defer sort.pipeline.clearReducer()
	}
	if choice.RowBudget == 0 {
		return sort.input.produceRows(ctx, row, emit)
	}
	// The path is cheap only if the filters accept enough of its first rows, which no estimate can tell.
	var rows []sql.Row
	err = produceWhile(ctx, sort.input, row, func() (bool, error) {
		saved, err := sort.live.keepRow(ctx, row, &memory, 0)
		rows = append(rows, saved)
		return int64(len(rows)) < sort.rowLimit, err
	})
	if errors.Is(err, errBudgetExceeded) {
		return sort.sortRows(ctx, row, &memory, emit)
	} else if err != nil {
		return err
	}
	return sort.live.emitRows(ctx, row, rows, emit)
}

// sortFirstRows serves a path whose order is inexact. Any rowLimit rows bound the result, and the first
// ones of the path do so closely. A second run of the input reads only the rows up to that bound.
func (sort *sort) sortFirstRows(ctx *sql.Context, row sql.Row, memory *sqlmemory.Reservation, emit func() error) error {
	var lastKey []byte
	lastValues, rowCount := make([]any, len(sort.keys)), int64(0)
	err := produceWhile(ctx, sort.input, row, func() (bool, error) {
		key, _, err := appendKeys(ctx, nil, sort.keys, row)
		for index := 0; index < len(sort.keys) && err == nil && bytes.Compare(key, lastKey) >= 0; index++ {
			lastKey = key
			lastValues[index], err = sort.keys[index].value.Eval(ctx, row)
		}
		rowCount++
		return rowCount < sort.rowLimit, err
	})
	if err == nil && rowCount == sort.rowLimit {
		sort.driver.query.LastValues = lastValues
		var entries []sortEntry
		entries, err = sort.collectEntries(ctx, row, memory)
		// A volatile filter may accept other rows in the second run.
		if sort.driver.query.LastValues = nil; err == nil && int64(len(entries)) == rowCount && bytes.Compare(entries[rowCount-1].key, lastKey) <= 0 {
			return sort.emitEntries(row, entries, emit)
		}
	}
	if err != nil && !errors.Is(err, errBudgetExceeded) {
		return err
	}
	return sort.sortRows(ctx, row, memory, emit)
}

func (sort *sort) sortRows(ctx *sql.Context, row sql.Row, memory *sqlmemory.Reservation, emit func() error) error {
	entries, err := sort.collectEntries(ctx, row, memory)
	if err != nil {
		return err
	}
	return sort.emitEntries(row, entries, emit)
}

// collectEntries runs the input, and returns the needed rows in order.
func (sort *sort) collectEntries(ctx *sql.Context, row sql.Row, memory *sqlmemory.Reservation) ([]sortEntry, error) {
	var entries []sortEntry
	// cutoff is the key of the last of rowLimit rows, once there are so many.
	var key, cutoff []byte
	position := 0
	sort.pipeline.setReducer(sort.makeReducer(ctx))
	defer sort.pipeline.clearReducer()
	err := sort.input.produceRows(ctx, row, func() (err error) {
		if key, _, err = appendKeys(ctx, key[:0], sort.keys, row); err != nil || cutoff != nil && bytes.Compare(key, cutoff) >= 0 {
			return err
		}
		entry := sortEntry{bytes.Clone(key), sort.live.saveRow(row), position}
		if position++; cutoff == nil {
			err = memory.AddBytes(ctx, sqlmemory.EstimateRowBytes(entry.row)+int64(len(key)))
		}
		if entries = append(entries, entry); sort.rowLimit > 0 && int64(len(entries)/2) >= sort.rowLimit {
			sortEntries(entries)
			entries = entries[:sort.rowLimit]
			cutoff = entries[sort.rowLimit-1].key
		}
		return err
	})
	if err == nil {
		sortEntries(entries)
	}
	if sort.rowLimit > 0 {
		entries = entries[:min(int64(len(entries)), sort.rowLimit)]
	}
	return entries, err
}

func (sort *sort) emitEntries(row sql.Row, entries []sortEntry, emit func() error) (err error) {
	for index := 0; index < len(entries) && err == nil; index++ {
		sort.live.restoreRow(row, entries[index].row)
		err = emit()
	}
	return err
}

func (sort *sort) describePlan(ctx *sql.Context) (string, []operator) {
	text := "Sort " + formatList(sort.keys, ", ")
	if sort.rowLimit > 0 {
		text += fmt.Sprintf(", first %d rows", sort.rowLimit)
	}
	if sort.driver != nil && sort.driver.describeChoice(ctx).IsOrdered {
		text = ""
	}
	return text, []operator{sort.input}
}
