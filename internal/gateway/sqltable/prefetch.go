package sqltable

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/gateway/accesspath"
)

// A batch of prefetchingRows ends at either limit.
const (
	maxPrefetchRowCount = 256
	maxPrefetchBytes    = 4 << 20
)

// PrefetchingSource is the source of an operator that makes a lookup for each row: a lookup join, or
// an INSERT that searches for duplicates. It reads rows ahead, so that the lookups share their round trips.
type PrefetchingSource struct {
	sql.Node
	// batchSize is that of the first batch; later ones grow.
	batchSize int
	// prefetch is called with each batch of at least two rows, before any of them is returned.
	prefetch func(ctx *sql.Context, rows []sql.Row) error
}

// AddPrefetching returns insert with a PrefetchingSource, or nil if it needs none.
func AddPrefetching(ctx *sql.Context, insert *plan.InsertInto) sql.Node {
	statement := getStatement(ctx)
	if _, isPrefetching := insert.Source.(*PrefetchingSource); isPrefetching || !statement.HandlesDuplicates {
		return nil
	}
	destination, _ := plan.GetInsertable(insert.Destination)
	table, isStored := sql.GetUnderlyingTable(destination).(*Table)
	if !isStored {
		return nil
	}
	return insert.WithSource(&PrefetchingSource{insert.Source, maxPrefetchRowCount, statement.getEditor(table.schema).prefetchDuplicates})
}

// Children implements sql.Node.
func (source *PrefetchingSource) Children() []sql.Node { return []sql.Node{source.Node} }

// WrapRows is given the rows of the source's child.
func (source *PrefetchingSource) WrapRows(rows sql.RowIter) sql.RowIter {
	return &prefetchingRows{RowIter: rows, source: *source}
}

type prefetchingRows struct {
	sql.RowIter
	source PrefetchingSource
	// pending is followed by err, if that is not nil. failedRow belongs to err.
	pending   []sql.Row
	failedRow sql.Row
	err       error
}

func (rows *prefetchingRows) Next(ctx *sql.Context) (sql.Row, error) {
	if len(rows.pending) == 0 && rows.err == nil {
		if err := rows.readBatch(ctx); err != nil {
			return nil, getStatement(ctx).recordError(err)
		}
	}
	if len(rows.pending) == 0 {
		// INSERT IGNORE continues after an error.
		err := rows.err
		rows.err = nil
		return rows.failedRow, err
	}
	row := rows.pending[0]
	rows.pending = rows.pending[1:]
	return row, nil
}

func (rows *prefetchingRows) readBatch(ctx *sql.Context) error {
	for sizeBytes := 0; len(rows.pending) < rows.source.batchSize && sizeBytes < maxPrefetchBytes; {
		row, err := rows.RowIter.Next(ctx)
		if err != nil {
			rows.failedRow, rows.err = row, err
			break
		}
		rows.pending = append(rows.pending, slices.Clone(row))
		for _, value := range row {
			text, _ := value.(string)
			data, _ := value.([]byte)
			sizeBytes += len(text) + len(data)
		}
	}
	rows.source.batchSize = min(8*rows.source.batchSize, maxPrefetchRowCount)
	if len(rows.pending) < 2 {
		return nil
	}
	return rows.source.prefetch(ctx, rows.pending)
}

// prefetchDuplicates replaces editor.prefetched. A row that cannot be encoded is left to the engine.
func (editor *editor) prefetchDuplicates(ctx *sql.Context, rows []sql.Row) error {
	if err := editor.statement.requireLease(ctx, editor.schema, true); err != nil {
		return err
	}
	type uniqueSearch struct {
		key    *accesspath.Key
		prefix []byte
		found  [][]byte
	}
	var rowKeys [][]byte
	var searches []*uniqueSearch
	codec := editor.schema.Codec
	for _, row := range rows {
		if len(row) != len(codec.Columns) {
			continue
		}
		if last := len(row) - 1; editor.schema.hasRowID {
			row = append(row[:last:last], uint64(0))
		}
		fields, err := codec.EncodeFields(ctx, row)
		if err != nil {
			continue
		}
		rowKey, err := codec.AppendRowKey(nil, fields)
		if err != nil {
			continue
		}
		if !editor.schema.hasRowID {
			rowKeys = append(rowKeys, rowKey)
		}
		for _, key := range editor.schema.publicKeys[1:] {
			if prefix := getUniquePrefix(key, rowKey, fields); prefix != nil {
				searches = append(searches, &uniqueSearch{key: key, prefix: prefix})
			}
		}
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChecks)
	var tuples [][]byte
	group.Go(func() (err error) {
		tuples, err = editor.statement.transaction.started.BatchGet(groupContext, rowKeys)
		return err
	})
	for _, search := range searches {
		group.Go(func() (err error) {
			search.found, err = editor.findStoredRow(groupContext, search.key, search.prefix, func([]byte) bool { return false })
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	editor.prefetched = make(map[string][][]byte, len(rowKeys)+len(searches))
	for position, tuple := range tuples {
		var fields [][]byte
		if tuple != nil {
			var err error
			if fields, err = codec.SplitTuple(nil, tuple); err != nil {
				return err
			}
		}
		editor.prefetched[string(rowKeys[position])] = fields
	}
	for _, search := range searches {
		editor.prefetched[string(search.prefix)] = search.found
	}
	return nil
}
