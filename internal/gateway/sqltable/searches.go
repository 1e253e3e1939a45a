package sqltable

// The condition of a write or a locking read may find a row that the snapshot shows under another primary key. See txn.Transaction.RecordSearch.

import (
	"bytes"
	"context"
	"slices"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
)

// maxSearchedSpanCount and maxSearchedBytes limit the spans of a search. Beyond them, it covers the whole table.
const maxSearchedSpanCount, maxSearchedBytes = 256, 16 << 10

// search has the spans that one statement has read for condition. They reflect the variables, subqueries and joins that a copy of condition omits.
type search struct {
	condition Condition
	schema    *Schema
	key       *accesspath.Key
	spans     []*pb.Span
	sizeBytes int
	// coversTable is set if spans is incomplete.
	coversTable bool
}

// recordSearch is called for a new reader of the latest commits. A unique value cannot follow a moved row without a trace, for which the commit looks in any case.
func (reader *Reader) recordSearch() {
	statement, schema := reader.statement, reader.table.schema
	transaction, condition := statement.transaction, reader.options.Condition
	if !transaction.started.HasSnapshot() || condition == nil || reader.table.IsPast() || reader.isSingleLookup() {
		return
	}
	index := slices.IndexFunc(statement.searches, func(existing *search) bool { return existing.condition == condition })
	if index < 0 {
		added := &search{condition: condition, schema: schema, key: reader.path.Key}
		mayMatch := transaction.makeTupleTest(schema, reader.options.ColumnIndexes, selectValue(reader.path.IsRowKeyList, condition.CopyFilter, condition.CopyCondition)())
		transaction.started.RecordSearch(schema.Descriptor.KeyspaceId, mayMatch, added.mayContainRow)
		index, statement.searches = len(statement.searches), append(statement.searches, added)
	}
	if reader.usesPrimaryKey() {
		statement.searches[index].addSpans(reader.path)
	}
}

// usesPrimaryKey reports whether the statement writes the rows of the reader, or can pass their primary keys on.
func (reader *Reader) usesPrimaryKey() bool {
	return reader.options.IsWriteTarget || slices.ContainsFunc(reader.table.schema.primaryKey.Parts, func(part *rowcodec.KeyPart) bool {
		return slices.Contains(reader.options.ColumnIndexes, int(part.Descriptor.ColumnIndex))
	})
}

func (search *search) addSpans(path *accesspath.Path) {
	for _, span := range path.Spans {
		search.sizeBytes += len(span.StartKey) + len(span.EndKey)
		if search.coversTable || path.Key != search.key || len(search.spans) == maxSearchedSpanCount || search.sizeBytes > maxSearchedBytes {
			search.coversTable, search.spans = true, nil
			return
		}
		search.spans = append(search.spans, &pb.Span{StartKey: bytes.Clone(span.StartKey), EndKey: bytes.Clone(span.EndKey)})
	}
}

// mayContainRow is false only if the key or the index entry of tuple is in none of the spans.
func (search *search) mayContainRow(tuple []byte) bool {
	fields, err := search.schema.Codec.SplitTuple(nil, nil, tuple)
	if err != nil || search.coversTable {
		return true
	}
	key, err := search.schema.Codec.AppendRowKey(nil, fields)
	if err == nil && search.key.Encoder != nil {
		key, err = search.key.Encoder.WithContext(context.Background()).AppendEntry(nil, key, fields)
	}
	return err != nil || slices.ContainsFunc(search.spans, func(span *pb.Span) bool {
		return bytes.Compare(span.StartKey, key) <= 0 && (len(span.EndKey) == 0 || bytes.Compare(key, span.EndKey) < 0)
	})
}
