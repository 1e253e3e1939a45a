package sqltable

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"rangefill/internal/gateway/sqlerror"
	"rangefill/internal/rowcodec"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
)

// maxMatchBatchLength is the number of matched rows whose stored tuples are read at once.
const maxMatchBatchLength = 256

// writeNode executes an INSERT, UPDATE or DELETE and computes its result. The engine supplies the matched
// rows and evaluates expressions. Its own operators identify rows by their values, and miscount them.
type writeNode struct {
	sql.Node
	// targets is nil until the first execution of an UPDATE or DELETE.
	targets []*writeTarget
}

var _ sql.ExecBuilderNode = (*writeNode)(nil)

// PlanWrite returns the executable form of an analyzed INSERT, UPDATE or DELETE.
func PlanWrite(ctx *sql.Context, root sql.Node) (sql.Node, error) {
	root, err := CheckAssignments(ctx, root)
	if err == nil {
		root, err = trackInsertIDs(ctx, root)
	}
	return &writeNode{Node: root}, err
}

func (*writeNode) Schema(*sql.Context) sql.Schema { return types.OkResultSchema }
func (write *writeNode) Children() []sql.Node     { return []sql.Node{write.Node} }

func (*writeNode) WithChildren(_ *sql.Context, children ...sql.Node) (sql.Node, error) {
	return &writeNode{Node: children[0]}, nil
}

func (write *writeNode) BuildRowIter(ctx *sql.Context, builder sql.NodeExecBuilder, _ sql.Row) (_ sql.RowIter, err error) {
	var result types.OkResult
	switch node := write.Node.(type) {
	case *plan.InsertInto:
		result, err = executeInsert(ctx, builder, node)
	case *plan.Update:
		result, err = write.executeUpdate(ctx, builder, node)
	case *plan.DeleteFrom:
		result, err = write.executeDelete(ctx, builder, node)
	default:
		err = fmt.Errorf("unexpected plan of a write: type=%T", node)
	}
	ctx.GetLastQueryInfo().RowCount.Store(int64(result.RowsAffected))
	return sql.RowsToRowIter(sql.NewRow(result)), err
}

// countsFoundRows reports whether the client counts the rows that are matched but unchanged as affected.
func countsFoundRows(ctx *sql.Context) bool {
	return ctx.Client().Capabilities&mysql.CapabilityClientFoundRows != 0
}

// consumeRows calls handleRow for each row of node.
func consumeRows(ctx *sql.Context, builder sql.NodeExecBuilder, node sql.Node, handleRow func(sql.Row) error) error {
	rows, err := builder.Build(ctx, node, nil)
	if err != nil {
		return err
	}
	for err == nil {
		var row sql.Row
		if row, err = rows.Next(ctx); err == nil {
			err = cmp.Or(handleRow(row), ctx.Err())
		} else if _, isIgnored := errors.AsType[sql.IgnorableError](err); isIgnored {
			err = ctx.Err()
		}
	}
	if closeErr := rows.Close(ctx); err == io.EOF {
		return closeErr
	}
	return err
}

func (write *writeNode) executeDelete(ctx *sql.Context, builder sql.NodeExecBuilder, node *plan.DeleteFrom) (result types.OkResult, err error) {
	if write.targets == nil {
		var names []string
		for _, target := range node.GetDeleteTargets() {
			transform.InspectWithOpaque(ctx, target, func(_ *sql.Context, current sql.Node) bool {
				named, isLeaf := current.(plan.TableIdNode)
				if isLeaf {
					names = append(names, named.Name())
				}
				return !isLeaf
			})
		}
		if write.targets, err = findTargets(ctx, node.Child, names); err != nil {
			return result, err
		}
	}
	statement, matches := getStatement(ctx), &matchedRows{Node: node.Child, targets: write.targets}
	err = consumeRows(ctx, builder, matches, func(sql.Row) error {
		for index, stored := range matches.current.stored {
			editor := statement.getEditor(write.targets[index].schema)
			if stored.key == nil || editor.byRowKey[string(stored.key)] != nil {
				continue
			}
			fields, err := editor.schema.Codec.SplitTuple(nil, stored.tuple)
			if err == nil {
				_, err = editor.changeRow(ctx, stored.key, fields, nil)
			}
			if err != nil {
				return err
			}
			result.RowsAffected++
		}
		return nil
	})
	return result, err
}

// writeTarget is a reference to a table that a statement changes. Its columns start at offset in the matched rows.
type writeTarget struct {
	schema *Schema
	name   string
	offset int
	// assignedColumns and checks are set for an UPDATE.
	assignedColumns []int
	checks          []*rowcodec.Check
}

func (target *writeTarget) selectValues(row sql.Row) sql.Row {
	return row[target.offset:][:len(target.schema.columnIndexes)]
}

// findTargets returns one target for each of the distinct names, which are tables or aliases in source.
func findTargets(ctx *sql.Context, source sql.Node, names []string) (targets []*writeTarget, err error) {
	columns := source.Schema(ctx)
	transform.InspectWithOpaque(ctx, source, func(_ *sql.Context, node sql.Node) bool {
		named, isLeaf := node.(plan.TableIdNode)
		isName := func(name string) bool { return strings.EqualFold(name, named.Name()) }
		if !isLeaf || !slices.ContainsFunc(names, isName) {
			return !isLeaf
		}
		names = slices.DeleteFunc(names, isName)
		if _, isEmpty := node.(*plan.EmptyTable); isEmpty {
			return false
		}
		updatable, _ := plan.GetUpdatable(node)
		table, isStored := updatable.(*Table)
		// Without a join, the columns may have the table's name and not its alias.
		offset := max(slices.IndexFunc(columns, func(column *sql.Column) bool { return isName(column.Source) }), 0)
		if !isStored || offset+len(table.schema.columnIndexes) > len(columns) {
			err = sqlerror.NewNotSupported("changing the rows of %s in this statement", named.Name())
			return false
		}
		targets = append(targets, &writeTarget{schema: table.schema, name: named.Name(), offset: offset})
		return false
	})
	return targets, err
}

// matchedRows is the source of an UPDATE or DELETE, and its iterator. It pairs each row with the stored row of each target.
type matchedRows struct {
	sql.Node
	targets []*writeTarget
	source  sql.RowIter
	// current is the row that Next returned last. pending is followed by err.
	current matchedRow
	pending []matchedRow
	err     error
}

type matchedRow struct {
	values sql.Row
	stored []storedRow
}

func (matches *matchedRows) Children() []sql.Node { return []sql.Node{matches.Node} }

func (matches *matchedRows) BuildRowIter(ctx *sql.Context, builder sql.NodeExecBuilder, _ sql.Row) (_ sql.RowIter, err error) {
	matches.source, err = builder.Build(ctx, matches.Node, nil)
	return matches, err
}

func (matches *matchedRows) Close(ctx *sql.Context) error { return matches.source.Close(ctx) }

func (matches *matchedRows) Next(ctx *sql.Context) (sql.Row, error) {
	if len(matches.pending) == 0 && matches.err == nil {
		if err := matches.readBatch(ctx); err != nil {
			return nil, getStatement(ctx).recordError(err)
		}
	}
	if len(matches.pending) == 0 {
		return nil, matches.err
	}
	matches.current, matches.pending = matches.pending[0], matches.pending[1:]
	return matches.current.values, nil
}

// readBatch reads one row, or more if a tuple has to be read again.
func (matches *matchedRows) readBatch(ctx *sql.Context) (err error) {
	statement := getStatement(ctx)
	var unreadRows []*storedRow
	var unreadKeys [][]byte
	for len(matches.pending) == 0 || len(unreadRows) > 0 && len(matches.pending) < maxMatchBatchLength {
		var matched matchedRow
		if matched.values, matches.err = matches.source.Next(ctx); matches.err != nil {
			break
		}
		if len(matches.targets) == 0 {
			return sqlerror.NewNotSupported("changing the rows of a derived table")
		}
		matched.stored = make([]storedRow, len(matches.targets))
		for index, target := range matches.targets {
			stored := &matched.stored[index]
			if *stored, err = statement.reads.identifyRow(ctx, target.schema, target.selectValues(matched.values)); err != nil {
				return err
			}
			if stored.key != nil && stored.tuple == nil {
				unreadRows, unreadKeys = append(unreadRows, stored), append(unreadKeys, stored.key)
			}
		}
		if len(unreadRows) > 0 {
			matched.values = slices.Clone(matched.values)
		}
		matches.pending = append(matches.pending, matched)
	}
	if len(unreadRows) == 0 {
		return nil
	}
	tuples, err := statement.transaction.started.BatchGet(ctx, unreadKeys)
	for index, tuple := range tuples {
		if unreadRows[index].tuple = tuple; tuple == nil {
			return fmt.Errorf("the matched row with key=%x does not exist; run `rangefill index verify`", unreadKeys[index])
		}
	}
	return err
}
