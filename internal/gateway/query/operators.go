package query

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlmemory"
)

// operator produces rows. It writes only its own slots of the statement's row.
type operator interface {
	// produceRows calls emit after it has written each row, and returns the first error, also that of emit.
	produceRows(ctx *sql.Context, row sql.Row, emit func() error) error
	// describePlan returns the operator's line of EXPLAIN, or "" if it does nothing, and its inputs.
	describePlan(ctx *sql.Context) (string, []operator)
}

// stopSignal is the error with which a consumer ends its input early. Its address identifies the consumer.
type stopSignal struct{ _ byte }

func (*stopSignal) Error() string { return "the consumer needs no more rows" }

// produceWhile runs input until consume returns false.
func produceWhile(ctx *sql.Context, input operator, row sql.Row, consume func() (bool, error)) error {
	stop := &stopSignal{}
	err := input.produceRows(ctx, row, func() error {
		needsMore, err := consume()
		if err == nil && !needsMore {
			return stop
		}
		return err
	})
	if errors.Is(err, stop) {
		return nil
	}
	return err
}

// slotList is the slots that an operator keeps of a row.
type slotList []slot

func makeSlotList(slots sql.ColSet) (list slotList) {
	slots.ForEach(func(current slot) { list = append(list, current) })
	return list
}

func (list slotList) saveRow(row sql.Row) sql.Row {
	saved := make(sql.Row, len(list))
	for index, current := range list {
		saved[index] = row[current]
	}
	return saved
}

// keepRow is saveRow within the statement's memory budget.
func (list slotList) keepRow(ctx *sql.Context, row sql.Row, memory *sqlmemory.Reservation, keyLength int) (sql.Row, error) {
	saved := list.saveRow(row)
	return saved, memory.AddBytes(ctx, sqlmemory.EstimateRowBytes(saved)+int64(keyLength))
}

func (list slotList) restoreRow(row, saved sql.Row) {
	for index, current := range list {
		row[current] = saved[index]
	}
}

func (list slotList) clearRow(row sql.Row) {
	for _, current := range list {
		row[current] = nil
	}
}

// emitRows stops if the statement has been killed, which only a read of the stores would notice otherwise.
func (list slotList) emitRows(ctx *sql.Context, row sql.Row, rows []sql.Row, emit func() error) error {
	for _, saved := range rows {
		list.restoreRow(row, saved)
		if err := emit(); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func formatList[Element any](elements []Element, separator string) string {
	texts := make([]string, len(elements))
	for index, element := range elements {
		texts[index] = fmt.Sprint(element)
	}
	return strings.Join(texts, separator)
}

// singleRow is the input of a SELECT without FROM.
type singleRow struct{}

func (singleRow) produceRows(_ *sql.Context, _ sql.Row, emit func() error) error { return emit() }

func (singleRow) describePlan(*sql.Context) (string, []operator) { return "SingleRow", nil }

type filter struct {
	input     operator
	conjuncts []*predicate
	// access is nil unless it is the input. It may have applied some of the conjuncts.
	access *tableAccess
}

func makeFilter(input operator, conjuncts []*predicate) operator {
	if len(conjuncts) == 0 {
		return input
	}
	expensive, cheap := partitionSlice(conjuncts, func(conjunct *predicate) bool { return conjunct.hasSubquery })
	return &filter{input: input, conjuncts: slices.Concat(cheap, expensive)}
}

func (filter *filter) produceRows(ctx *sql.Context, row sql.Row, emit func() error) error {
	return filter.input.produceRows(ctx, row, func() error {
		conjuncts := filter.conjuncts
		if filter.access != nil {
			conjuncts = filter.access.untestedConjuncts
		}
		for _, conjunct := range conjuncts {
			conjunct.testedCount++
			if isTrue, err := scalar.EvaluateCondition(ctx, conjunct.Expression, row); !isTrue || err != nil {
				return err
			}
			conjunct.passedCount++
		}
		if filter.access != nil {
			filter.access.usage.matchCount++
		}
		return emit()
	})
}

func (filter *filter) describePlan(*sql.Context) (string, []operator) {
	return "Filter " + formatList(filter.conjuncts, " AND "), []operator{filter.input}
}

type projection struct {
	input operator
	items []*item
}

func (projection *projection) produceRows(ctx *sql.Context, row sql.Row, emit func() error) error {
	return projection.input.produceRows(ctx, row, func() (err error) {
		for _, selected := range projection.items {
			if row[selected.output.slot], err = selected.value.Eval(ctx, row); err != nil {
				return err
			}
		}
		return emit()
	})
}

func (selected *item) String() string { return selected.value.String() }

func (projection *projection) describePlan(*sql.Context) (string, []operator) {
	return "Project " + formatList(projection.items, ", "), []operator{projection.input}
}

type limit struct {
	input         operator
	offset, count int64
	// countsRows makes the operator read all rows, for FOUND_ROWS().
	countsRows bool
	// skippedCount is that of the last run.
	skippedCount int64
}

func (limit *limit) produceRows(ctx *sql.Context, row sql.Row, emit func() error) error {
	if limit.count == 0 && !limit.countsRows {
		return nil
	}
	var rowCount int64
	err := produceWhile(ctx, limit.input, row, func() (_ bool, err error) {
		if rowCount++; rowCount > limit.offset && rowCount <= limit.offset+limit.count {
			err = emit()
		}
		return limit.countsRows || rowCount < limit.offset+limit.count, err
	})
	if limit.skippedCount = min(rowCount, limit.offset); limit.countsRows {
		ctx.GetLastQueryInfo().FoundRows.Store(rowCount)
	}
	return err
}

func (limit *limit) describePlan(*sql.Context) (string, []operator) {
	return fmt.Sprintf("Limit %d, offset %d", limit.count, limit.offset), []operator{limit.input}
}

// keySet is the keys of the rows that an operator has seen.
type keySet struct {
	counts map[string]int
	buffer []byte
	memory sqlmemory.Reservation
}

// addCount adds change to the count of the row's key, but not below 0, and returns the former count.
func (set *keySet) addCount(ctx *sql.Context, keys []sortKey, row sql.Row, change int) (count int, err error) {
	if set.buffer, _, err = appendKeys(ctx, set.buffer[:0], keys, row); err != nil {
		return 0, err
	}
	count, isKnown := set.counts[string(set.buffer)]
	if count+change < 0 {
		return count, nil
	}
	if set.counts == nil {
		set.counts = map[string]int{}
	}
	if set.counts[string(set.buffer)] = count + change; !isKnown {
		err = set.memory.AddBytes(ctx, sqlmemory.EntryBytes+int64(len(set.buffer)))
	}
	return count, err
}

// omitDuplicates returns a function that calls emit for the first row with each key.
func (set *keySet) omitDuplicates(ctx *sql.Context, keys []sortKey, row sql.Row, emit func() error) func() error {
	return func() error {
		if count, err := set.addCount(ctx, keys, row, 1); count > 0 || err != nil {
			return err
		}
		return emit()
	}
}

type distinct struct {
	input operator
	keys  []sortKey
	// grouping, unless nil, has the same result and can run inside a block scan.
	grouping *grouping
}

func (distinct *distinct) produceRows(ctx *sql.Context, row sql.Row, emit func() error) error {
	if distinct.grouping != nil {
		return distinct.grouping.produceRows(ctx, row, emit)
	}
	var seen keySet
	defer seen.memory.ReleaseAll(ctx)
	return distinct.input.produceRows(ctx, row, seen.omitDuplicates(ctx, distinct.keys, row, emit))
}

func (distinct *distinct) describePlan(*sql.Context) (string, []operator) {
	return "Distinct", []operator{distinct.input}
}

// engineScan reads a table that the SQL engine implements.
type engineScan struct {
	name      string
	openRows  func(*sql.Context) (sql.RowIter, error)
	firstSlot slot
	filter    listingFilter
}

func (scan *engineScan) produceRows(ctx *sql.Context, row sql.Row, emit func() error) error {
	filter := scan.filter
	filter.ctx, filter.row = ctx, make(sql.Row, max(filter.databaseSlot, filter.nameSlot)+1)
	ctx = sqltable.WithListingFilter(ctx, filter)
	rows, err := scan.openRows(ctx)
	if err != nil {
		return err
	}
	for err == nil {
		var next sql.Row
		if next, err = rows.Next(ctx); err == nil {
			copy(row[scan.firstSlot:], next)
			err = emit()
		}
	}
	if closeError := rows.Close(ctx); errors.Is(err, io.EOF) {
		return closeError
	}
	return err
}

func (scan *engineScan) describePlan(*sql.Context) (string, []operator) {
	return "Table " + scan.name, nil
}
