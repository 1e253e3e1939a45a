package sqlplan

import (
	"bytes"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/gateway/sqlmemory"
	"rangefill/internal/rowcodec"
	"rangefill/internal/sqlengine/scalar"
)

const noLimit = math.MaxInt64

// sortedRows is a stable sort that returns at most limit rows. It computes the keys of a row once,
// where the engine computes them, and the weights of text, for each comparison.
type sortedRows struct {
	sql.RowIter
	conditions sql.SortConditions
	limit      int64

	keyTypes []sql.Type
	entries  []sortEntry
	memory   sqlmemory.Reservation
	// err is the first error of a comparison.
	err error
}

type sortEntry struct {
	row  sql.Row
	keys []any
}

// weightString is a key that is compared as bytes.
type weightString []byte

// GetByteCount serves sqlmemory.EstimateRowBytes.
func (weights weightString) GetByteCount() int { return cap(weights) }

func (builder operatorBuilder) buildTopRows(ctx *sql.Context, node *plan.TopN, outerRow sql.Row) (sql.RowIter, error) {
	limit, err := iters.GetInt64Value(ctx, node.Limit)
	if err != nil || node.CalcFoundRows || limit <= 0 {
		return nil, err
	}
	rows, err := builder.engine.Build(ctx, node.Child, outerRow)
	return &sortedRows{RowIter: rows, conditions: node.SortConditions, limit: limit}, err
}

func (rows *sortedRows) Next(ctx *sql.Context) (sql.Row, error) {
	if rows.keyTypes == nil {
		if err := rows.readEntries(ctx); err != nil {
			return nil, err
		}
	}
	if len(rows.entries) == 0 {
		return nil, io.EOF
	}
	row := rows.entries[0].row
	rows.entries = rows.entries[1:]
	return row, nil
}

func (rows *sortedRows) Close(ctx *sql.Context) error {
	rows.memory.ReleaseAll(ctx)
	return rows.RowIter.Close(ctx)
}

func (rows *sortedRows) readEntries(ctx *sql.Context) error {
	rows.keyTypes = make([]sql.Type, len(rows.conditions))
	for index, condition := range rows.conditions {
		rows.keyTypes[index] = condition.Expr.Type(ctx)
	}
	// cutoff holds the keys of the last of limit rows, once there are so many.
	var keys, cutoff []any
	for rows.err == nil {
		row, err := rows.RowIter.Next(ctx)
		if errors.Is(err, io.EOF) {
			rows.sortEntries(ctx)
			break
		}
		if err == nil {
			keys, err = rows.appendKeys(ctx, keys[:0], row)
		}
		if err != nil {
			return err
		}
		if cutoff != nil && rows.compareKeys(ctx, keys, cutoff) >= 0 {
			continue
		}
		if int64(len(rows.entries)) < rows.limit {
			if err := rows.memory.AddBytes(ctx, sqlmemory.EstimateRowBytes(row)+sqlmemory.EstimateRowBytes(keys)); err != nil {
				return err
			}
		}
		if rows.entries = append(rows.entries, sortEntry{row, slices.Clone(keys)}); int64(len(rows.entries)/2) >= rows.limit {
			rows.sortEntries(ctx)
			cutoff = rows.entries[rows.limit-1].keys
		}
	}
	return rows.err
}

func (rows *sortedRows) appendKeys(ctx *sql.Context, keys []any, row sql.Row) ([]any, error) {
	for index, condition := range rows.conditions {
		operand := removeNormalization(condition.Expr)
		key, err := operand.Eval(ctx, row)
		if _, isNormalized := condition.Expr.(*accesspath.Normalized); isNormalized && key != nil && err == nil {
			if _, isText := key.(string); !isText {
				key, _, err = rows.keyTypes[index].Promote().Convert(ctx, key)
			}
			text, _ := key.(string)
			collation := scalar.GetTextCollation(rows.keyTypes[index])
			if collation.Sorter() == nil {
				return nil, sql.ErrCollationNotYetImplementedTemp.New(collation.Name())
			}
			key = weightString(rowcodec.AppendWeights(nil, collation, text))
		}
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

func (rows *sortedRows) sortEntries(ctx *sql.Context) {
	slices.SortStableFunc(rows.entries, func(left, right sortEntry) int { return rows.compareKeys(ctx, left.keys, right.keys) })
	rows.entries = rows.entries[:min(int64(len(rows.entries)), rows.limit)]
}

// compareKeys orders NULL first, as MySQL does.
func (rows *sortedRows) compareKeys(ctx *sql.Context, leftKeys, rightKeys []any) (order int) {
	for index := 0; index < len(leftKeys) && order == 0 && rows.err == nil; index++ {
		left, right := leftKeys[index], rightKeys[index]
		if rows.conditions[index].Order == sql.Descending {
			left, right = right, left
		}
		switch leftWeights, isWeighted := left.(weightString); {
		case left == nil && right == nil:
		case left == nil:
			order = -1
		case right == nil:
			order = 1
		case isWeighted:
			order = bytes.Compare(leftWeights, right.(weightString))
		default:
			order, rows.err = rows.keyTypes[index].Compare(ctx, left, right)
		}
	}
	return order
}
