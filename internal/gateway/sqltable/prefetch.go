package sqltable

import (
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/gateway/accesspath"
)

// prefetchDuplicates replaces editor.prefetched. A row that cannot be encoded fails when it is inserted.
func (editor *editor) prefetchDuplicates(ctx *sql.Context, rows []sql.Row) error {
	if err := editor.statement.requireLease(ctx, editor.schema, true); err != nil {
		return err
	}
	type uniqueSearch struct {
		key    *accesspath.Key
		prefix []byte
		found  [][]byte
		isDone bool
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
		for _, key := range editor.schema.duplicateSearchKeys[1:] {
			if prefix, err := getUniquePrefix(ctx, key, rowKey, fields); err != nil {
				return err
			} else if prefix != nil {
				searches = append(searches, &uniqueSearch{key: key, prefix: prefix})
			}
		}
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChecks)
	var tuples [][]byte
	var foundBytes atomic.Int64
	group.Go(func() (err error) {
		tuples, err = readLeadingTuples(groupContext, editor.statement.transaction.started.View, rowKeys)
		return err
	})
	for _, search := range searches {
		group.Go(func() (err error) {
			if foundBytes.Load() > maxBatchBytes {
				return nil
			}
			search.found, err = editor.findStoredRow(groupContext, search.key, search.prefix, func([]byte) bool { return false })
			search.isDone = true
			foundBytes.Add(int64(sumLengths(search.found)))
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
			if fields, err = codec.SplitTuple(nil, rowKeys[position], tuple); err != nil {
				return err
			}
		}
		editor.prefetched[string(rowKeys[position])] = fields
	}
	for _, search := range searches {
		if search.isDone {
			editor.prefetched[string(search.prefix)] = search.found
		}
	}
	return nil
}
