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

	"rangefill/internal/encoding/rowcodec"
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
	// decomposesSymbols makes a hash match a symbol with its expansion, so that the comparison of the match rejects them.
	decomposesSymbols bool
	// padsSpaces orders control characters under PAD SPACE as MySQL does, and not as an index does.
	padsSpaces bool
}

func (planner *planner) makeSortKey(value sql.Expression, direction string) sortKey {
	key := sortKey{value: value, valueType: value.Type(planner.ctx), isDescending: direction == ast.DescScr}
	if key.collation = scalar.GetTextCollation(key.valueType); scalar.CheckCollation(key.collation) != nil || types.IsTuple(key.valueType) {
		checkError(sqlerror.NewNotSupported("sorting or grouping values of the type %s", key.valueType))
	}
	return key
}

// makeEqualityKeys returns keys that are equal exactly if left = right.
func (planner *planner) makeEqualityKeys(left, right sql.Expression) (leftKey, rightKey sortKey, isHashable bool) {
	if left, right, isHashable = scalar.SplitEquality(requireValue(scalar.NewCall(planner.ctx, "=", left, right))); isHashable {
		leftKey, rightKey = planner.makeSortKey(left, ""), planner.makeSortKey(right, "")
		leftKey.decomposesSymbols, rightKey.decomposesSymbols = true, true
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
	return appendConvertedKeys(ctx, encoded, keys, row, func(_ sql.CollationID, text string) string { return text })
}

func appendConvertedKeys(ctx *sql.Context, encoded []byte, keys []sortKey, row sql.Row, convertText func(sql.CollationID, string) string) (_ []byte, hasNull bool, _ error) {
	for _, key := range keys {
		start := len(encoded)
		value, err := key.value.Eval(ctx, row)
		if value == nil {
			encoded, hasNull = append(encoded, 0), true
		} else if text, isText := value.(string); isText && key.collation != sql.Collation_binary {
			encoded = key.appendText(append(encoded, 1), convertText(key.collation, text))
		} else if err == nil {
			encoded, err = scalar.AppendKey(ctx, append(encoded, 1), value, key.valueType)
		}
		if err == nil && len(encoded) >= minCheckedKeyBytes {
			err = ctx.Err()
		}
		if err != nil {
			return nil, false, err
		}
		for index := start; key.isDescending && index < len(encoded); index++ {
			encoded[index] = ^encoded[index]
		}
	}
	return encoded, hasNull, nil
}

func (key sortKey) appendText(encoded []byte, text string) []byte {
	if key.padsSpaces {
		return scalar.AppendPaddedKey(encoded, key.collation, text)
	}
	if key.decomposesSymbols {
		text = scalar.DecomposeSymbols(key.collation, text)
	}
	return rowcodec.AppendWeights(encoded, key.collation, text)
}

// makeOrderKey returns a key of an ORDER BY.
func (planner *planner) makeOrderKey(value sql.Expression, direction string) sortKey {
	key := planner.makeSortKey(value, direction)
	key.padsSpaces = scalar.IsPadded(key.collation)
	return key
}

// symbolKeys detects groups that differ only in the spelling of a symbol, such as ㎏ and kg, which are
// one group in MySQL. It maps a key with decomposed symbols to the key as written.
type symbolKeys map[string]string

// encodeGroupKey writes the key of row over buffer. The keys of earlierKeys are those of the earlier rows.
func (symbols *symbolKeys) encodeGroupKey(ctx *sql.Context, buffer []byte, keys []sortKey, row sql.Row, earlierKeys map[string]int) ([]byte, error) {
	hasSymbols := false
	key, _, err := appendConvertedKeys(ctx, buffer[:0], keys, row, func(collation sql.CollationID, text string) string {
		hasSymbols = hasSymbols || scalar.DecomposeSymbols(collation, text) != text
		return text
	})
	decomposed := key
	if hasSymbols && err == nil {
		decomposed, _, err = appendConvertedKeys(ctx, nil, keys, row, scalar.DecomposeSymbols)
	}
	written, isRecorded := (*symbols)[string(decomposed)]
	isAmbiguous := isRecorded && written != string(key)
	if hasSymbols && !isRecorded && !bytes.Equal(key, decomposed) {
		if _, isAmbiguous = earlierKeys[string(decomposed)]; *symbols == nil {
			*symbols = symbolKeys{}
		}
		(*symbols)[string(decomposed)] = string(key)
	}
	if isAmbiguous && err == nil {
		err = sqlerror.NewNotSupported("grouping strings that differ only in compatibility or control characters; normalize text to NFKC, or use COLLATE utf8mb4_0900_bin")
	}
	return key, err
}

// needsOrderCheck reports whether the weights of a column order some strings in another way than MySQL.
func (key sortKey) needsOrderCheck() bool {
	return getFieldSlot(key.value) != 0 && scalar.NeedsNormalization(key.collation)
}

// addOrderCheck returns emit, which first rejects two such strings in adjacent rows. Sorting them
// as MySQL does would make the answer depend on whether an index supplies the order.
func (key sortKey) addOrderCheck(ctx *sql.Context, row sql.Row, emit func() error) func() error {
	previous, hasPrevious, isPreviousPlain, keySlot := "", false, false, getFieldSlot(key.value)
	return func() error {
		text, isText := row[keySlot].(string)
		isPlain := scalar.IsPrintableASCII(text)
		if isText && hasPrevious && (!isPlain || !isPreviousPlain) && text != previous {
			keyOrder := bytes.Compare(rowcodec.AppendWeights(nil, key.collation, previous), rowcodec.AppendWeights(nil, key.collation, text))
			if err := scalar.CheckKeyOrder(ctx, key.collation, previous, text, keyOrder); err != nil {
				return err
			}
		}
		previous, hasPrevious, isPreviousPlain = text, isText, isPlain
		return emit()
	}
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
}

func (sort *sort) produceRows(ctx *sql.Context, row sql.Row, emit func() error) error {
	var memory sqlmemory.Reservation
	defer memory.ReleaseAll(ctx)
	for _, key := range sort.keys {
		if key.needsOrderCheck() {
			emit = key.addOrderCheck(ctx, row, emit)
		}
	}
	if sort.driver == nil {
		return sort.sortRows(ctx, row, &memory, emit)
	}
	// A constant condition may keep the driver from running.
	defer func() { sort.driver.nextChoice = nil }()
	choice, err := sort.driver.choosePath(ctx, row)
	switch sort.driver.nextChoice = choice; {
	case err != nil:
		return err
	case choice == nil || !choice.IsOrdered:
		return sort.sortRows(ctx, row, &memory, emit)
	case choice.RowBudget == 0:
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

func (sort *sort) sortRows(ctx *sql.Context, row sql.Row, memory *sqlmemory.Reservation, emit func() error) error {
	var entries []sortEntry
	// cutoff is the key of the last of rowLimit rows, once there are so many.
	var key, cutoff []byte
	position := 0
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
	for index := 0; index < len(entries) && err == nil && (sort.rowLimit == 0 || int64(index) < sort.rowLimit); index++ {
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
