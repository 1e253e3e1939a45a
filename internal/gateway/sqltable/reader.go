package sqltable

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/cluster/txn/isolation"
	"rangefill/internal/encoding/keycodec"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
)

// A batch of row lookups starts small, because a LIMIT may need few rows, and then doubles.
const (
	firstBatchSize = 32
	maxBatchSize   = 1024
)

const maxConcurrentScans = 32

// unlimitedPageRowCount is about the number of rows whose CPU time equals that of a round trip.
const unlimitedPageRowCount = 256

var (
	readKeyCount = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "rangefill_gateway_keys_read_total", Help: "Rows and index entries that statements have read.",
	}, []string{"kind"})
	readRowCount   = readKeyCount.WithLabelValues("row")
	readEntryCount = readKeyCount.WithLabelValues("entry")
)

// Reader returns the rows of an access path.
type Reader struct {
	statement *Statement
	table     *Table
	view      txn.View
	// record is nil unless the commit validates the reads.
	record      *isolation.ReadRecord
	path        *accesspath.Path
	options     ReadOptions
	isLocking   bool
	lockOptions txn.LockOptions
	prefetched  *prefetchedReads
	// mayMatch, unless nil, is false for a row that a locking read need not lock.
	mayMatch func(values sql.Row) bool
	// recordsSnapshotRows is set while the transaction needs the keys of the rows that a plain read returns.
	recordsSnapshotRows bool

	// spans have not been started; scans have, and the first of them is being returned.
	spans         []*pb.Span
	scans         []*spanScan
	scanBatchSize int
	// lastSpan and lastRead are those of the last started scan.
	lastSpan *pb.Span
	lastRead *isolation.SpanRead

	// rowKeys are the rest of the current batch of row lookups. tuples belong to the first of them.
	rowKeys, tuples [][]byte
	batchSize       int
	fields          [][]byte
	virtualColumns  rowcodec.VirtualColumns

	// scanBytes and tupleBytes are the sizes of the current batches.
	scanBytes, tupleBytes int
	// pageBytes is the size of the largest page of a scan so far, times the number of merged scans.
	pageBytes int
}

// ReadOptions describes how a statement uses a Reader.
type ReadOptions struct {
	ColumnIndexes []int
	// MayStopEarly is set if the statement may need few rows although its path has no limit.
	MayStopEarly bool
	// IsWriteTarget is set if the statement updates or deletes the rows that match.
	IsWriteTarget bool
	// Condition, unless nil, tells the validation of a write or a locking read which rows it may ignore.
	Condition Condition
	// IgnoresGaps is set if a write need not exclude other inserts of matching rows.
	IgnoresGaps bool
	// IsOnlyRead is set if the statement reads no other table.
	IsOnlyRead bool
	// ChargeMemory, unless nil, receives the bytes of the batches and of the next row before ReadRow decodes that.
	ChargeMemory func(byteCount int64) error
}

// StoredRow is a row as the transaction holds it. A write takes old keys, old entries and unassigned
// columns from these bytes, never from decoded values.
type StoredRow struct{ key, tuple []byte }

// NewReader returns a reader of a path that was planned for options.ColumnIndexes.
func (table *Table) NewReader(ctx context.Context, choice *Choice, options ReadOptions) (*Reader, error) {
	statement := table.session.GetStatement()
	statement.transaction.cluster.usage.markRead(choice.Key.Descriptor.KeyspaceId)
	return newReader(ctx, statement, table, choice, options)
}

func newReader(ctx context.Context, statement *Statement, table *Table, path *Choice, options ReadOptions) (*Reader, error) {
	if err := statement.requireLease(ctx, table.schema, table.isLocking); err != nil {
		return nil, err
	}
	if path.Key.Encoder != nil {
		if err := statement.checkWrittenValues(ctx, table.schema); err != nil {
			return nil, err
		}
	}
	view, err := statement.getKeyView(ctx, table, path.Key)
	if err != nil {
		return nil, err
	}
	reader := &Reader{
		statement: statement, table: table, path: path.Path, spans: path.Spans, batchSize: firstBatchSize,
		view: view, record: statement.getReadRecord(table, path.Path, options),
		options: options, fields: make([][]byte, len(table.schema.columnIndexes)), prefetched: cmp.Or(path.probed, table.getPrefetched(statement)),
		virtualColumns: rowcodec.SelectVirtualColumns(table.schema.Codec, options.ColumnIndexes),
	}
	if reader.record != nil && len(path.Spans) > 0 && !table.lockOptions.IsNonblocking {
		isShared := !options.IsWriteTarget && (!table.isLocking || table.lockOptions.IsShared)
		if err := statement.transaction.started.LockIfStarved(ctx, reader.record, path.Spans[0], isShared); err != nil {
			return nil, statement.recordError(err)
		}
	}
	if table.isLocking || statement.sharesReadRows(table) {
		reader.startLockingRead()
	}
	if transaction := statement.transaction; !transaction.isAutocommit && transaction.Isolation == RepeatableRead && reader.view == transaction.started.GetSnapshot() {
		if err := reader.startSnapshotRead(ctx); err != nil {
			return nil, statement.recordError(err)
		}
	}
	if path.RowLimit > 0 {
		reader.batchSize = int(min(path.RowLimit, maxBatchSize))
	}
	return reader, nil
}

// ReadRow sets the requested columns of values, which is indexed by column, or returns io.EOF. The
// stored row has no tuple if the path is a covering index.
func (reader *Reader) ReadRow(ctx context.Context, values sql.Row) (stored StoredRow, err error) {
	for isReturned := false; !isReturned && err == nil; {
		if stored, err = reader.decodeNextRow(ctx, values); err != nil || !reader.table.skipsLockedRows {
			break
		}
		isReturned, err = reader.tryLockRow(ctx, stored.key, values)
	}
	if err == nil && reader.isLocking && (reader.mayMatch == nil || reader.mayMatch(values)) {
		rowKey := slices.Clone(stored.key)
		reader.statement.addLockedRow(rowKey, reader.lockOptions)
		reader.recordLookedUpRow(rowKey, values)
	}
	return stored, err
}

func (reader *Reader) decodeNextRow(ctx context.Context, values sql.Row) (stored StoredRow, err error) {
	if stored.key, stored.tuple, err = reader.readFields(ctx); err != nil {
		if err == io.EOF {
			reader.recordCompleteRead()
		}
		return stored, reader.statement.recordError(err)
	}
	if err := reader.statement.checkReadRow(ctx, reader.table.schema, stored); err != nil {
		return stored, reader.statement.recordError(err)
	}
	reader.record.CountRow()
	reader.recordSnapshotRow(stored.key)
	// A row that the statement keeps must not keep its whole page.
	if reader.options.IsWriteTarget {
		stored = StoredRow{slices.Clone(stored.key), slices.Clone(stored.tuple)}
	}
	decodedBytes := int64(0)
	for _, index := range reader.options.ColumnIndexes {
		if reader.table.schema.Codec.Columns[index].Descriptor.Kind == pb.ColumnKind_COLUMN_KIND_JSON {
			decodedBytes += scalar.EstimateDecodedBytes(reader.fields[index])
		}
	}
	if reader.options.ChargeMemory != nil {
		if err := reader.options.ChargeMemory(int64(reader.GetBatchBytes()) + decodedBytes); err != nil {
			return stored, err
		}
	}
	for _, index := range reader.options.ColumnIndexes {
		if values[index], err = reader.table.schema.Codec.Columns[index].DecodeField(reader.fields[index]); err != nil {
			break
		}
	}
	return stored, err
}

// GetBatchBytes returns the memory that the reader holds.
func (reader *Reader) GetBatchBytes() int {
	return max(reader.scanBytes, reader.pageBytes) + reader.tupleBytes
}

// readFields loads the next row into fields. For an entry, it returns the row key only if the reader needs it.
func (reader *Reader) readFields(ctx context.Context) (rowKey, tuple []byte, err error) {
	switch encoder := reader.path.Key.Encoder; {
	case reader.path.IsRowKeyList || !reader.path.IsCovering:
		rowKey, tuple, err = reader.lookUpNextRow(ctx)
	case encoder == nil:
		rowKey, tuple, err = reader.scanNextKey(ctx)
	default:
		entry, _, err := reader.scanNextKey(ctx)
		if err == nil && (reader.isLocking || reader.recordsSnapshotRows) {
			rowKey, err = encoder.AppendRowKey(nil, entry)
		}
		if err != nil {
			return nil, nil, err
		}
		return rowKey, nil, encoder.DecodeEntry(reader.fields, entry)
	}
	if err != nil {
		return nil, nil, err
	}
	readRowCount.Inc()
	if len(reader.options.ColumnIndexes) > 0 {
		reader.fields, err = reader.table.schema.Codec.SplitColumns(reader.fields, rowKey, tuple, reader.virtualColumns)
	}
	return rowKey, tuple, err
}

// takeSpan returns the next span in reading order, or nil.
func (reader *Reader) takeSpan() (span *pb.Span) {
	switch last := len(reader.spans) - 1; {
	case last < 0:
	case reader.path.IsReverse:
		span, reader.spans = reader.spans[last], reader.spans[:last]
	default:
		span, reader.spans = reader.spans[0], reader.spans[1:]
	}
	return span
}

// spanScan is an iterator and the pair at which it stands. key is nil at the end.
type spanScan struct {
	// iterator is nil if the span's remaining pairs are in prefetched.
	iterator   *txn.Iterator
	prefetched []keyValue
	span       *pb.Span
	read       *isolation.SpanRead
	key, value []byte
	isReturned bool
}

func (scan *spanScan) fetchNextRow(ctx context.Context) (err error) {
	switch scan.isReturned = false; {
	case scan.iterator != nil:
		scan.key, scan.value, err = scan.iterator.Next(ctx)
	case len(scan.prefetched) > 0:
		scan.key, scan.value, scan.prefetched = scan.prefetched[0].key, scan.prefetched[0].value, scan.prefetched[1:]
	default:
		scan.key = nil
	}
	scan.read.AdvanceTo(scan.key)
	return err
}

// startScans reads the first page of the next spans at once, such as those of an IN list. The
// number of spans doubles with each call, so that a LIMIT wastes at most half of the reads.
func (reader *Reader) startScans(ctx context.Context) error {
	reader.scanBatchSize = min(max(2*reader.scanBatchSize, 1), maxConcurrentScans, countFittingReads(reader.scanBatchSize, reader.scanBytes))
	reader.scanBytes = 0
	options := reader.statement.makeScanOptions(ctx, reader.table.schema, reader.path.Key, reader.options.ColumnIndexes)
	options.IsReverse, options.FirstPageRowCount, options.CheckPage = reader.path.IsReverse, reader.getFirstPageRowCount(), reader.checkIndexRead
	if reader.path.NeedsMerge() {
		options.MaxGrownPageBytes = maxMergedPageBytes / int(reader.path.Key.Keyspace.ShardCount)
	}
	for len(reader.spans) > 0 && (len(reader.scans) < reader.scanBatchSize || reader.mustStartNextShard()) {
		span := reader.takeSpan()
		pairs, isPrefetched := reader.prefetched.findPairs(span)
		if reader.path.IsReverse {
			pairs = slices.Clone(pairs)
			slices.Reverse(pairs)
		}
		scan := &spanScan{prefetched: pairs, span: span, read: reader.record.AddSpan(span, options.IsReverse, options.IsKeysOnly)}
		if reader.lastSpan != nil && reader.path.HaveSameValues(reader.lastSpan, span) {
			scan.read.JoinGap(reader.lastRead)
		}
		reader.lastSpan, reader.lastRead = span, scan.read
		if !isPrefetched {
			scan.iterator = reader.view.Scan(span, options)
		}
		reader.scans = append(reader.scans, scan)
	}
	if len(reader.scans) == 1 {
		return reader.scans[0].fetchNextRow(ctx)
	}
	var group errgroup.Group
	for _, scan := range reader.scans {
		group.Go(func() error { return scan.fetchNextRow(ctx) })
	}
	err := group.Wait()
	for _, scan := range reader.scans {
		if scan.iterator != nil {
			reader.scanBytes += len(scan.value) + scan.iterator.GetUnreadBytes()
		}
	}
	if reader.path.NeedsMerge() {
		slices.SortFunc(reader.scans, reader.compareScans)
	}
	return err
}

// getFirstPageRowCount returns 0 for the default, which is small.
func (reader *Reader) getFirstPageRowCount() int {
	if limit := reader.path.RowLimit; limit > 0 && reader.path.NeedsMerge() {
		// Few shards hold more than twice their share of the rows, or than two blocks.
		return int(min(limit, 2*(min(limit, maxBatchSize)/int64(reader.path.Key.Keyspace.ShardCount)+keycodec.ShardBlockLength)+1))
	}
	if reader.path.RowLimit == 0 && !reader.options.MayStopEarly && len(reader.path.Spans) == 1 {
		return unlimitedPageRowCount
	}
	return int(min(reader.path.RowLimit, maxBatchSize))
}

// scanNextKey returns the next pair of the spans, or io.EOF.
func (reader *Reader) scanNextKey(ctx context.Context) (key, value []byte, err error) {
	for err == nil {
		switch {
		case len(reader.scans) == 0 && len(reader.spans) == 0:
			return nil, nil, io.EOF
		case len(reader.scans) == 0:
			err = reader.startScans(ctx)
		case reader.scans[0].isReturned:
			if err = reader.scans[0].fetchNextRow(ctx); reader.path.NeedsMerge() {
				reader.reorderFirstScan()
			}
		case reader.scans[0].key == nil:
			reader.scans[0], reader.scans = nil, reader.scans[1:]
		default:
			if reader.path.Key.Encoder != nil {
				readEntryCount.Inc()
				reader.recordUniqueEntry(reader.scans[0])
			}
			if scan := reader.scans[0]; scan.iterator != nil {
				pageCount := selectValue(reader.path.NeedsMerge(), min(len(reader.scans), int(reader.path.Key.Keyspace.ShardCount)), 1)
				reader.pageBytes = max(reader.pageBytes, len(scan.value)+pageCount*scan.iterator.GetUnreadBytes())
			}
			reader.scans[0].isReturned = true
			return reader.scans[0].key, reader.scans[0].value, nil
		}
	}
	return nil, nil, err
}

// lookUpNextRow returns the next existing row that the path or its index entries name, or io.EOF.
func (reader *Reader) lookUpNextRow(ctx context.Context) (rowKey, tuple []byte, err error) {
	for tuple == nil {
		if len(reader.tuples) == 0 {
			if err := reader.fetchBatch(ctx); err != nil {
				return nil, nil, err
			}
		}
		rowKey, tuple = reader.rowKeys[0], reader.tuples[0]
		reader.rowKeys, reader.tuples = reader.rowKeys[1:], reader.tuples[1:]
		if tuple == nil {
			reader.recordSnapshotRow(rowKey)
		}
		if tuple == nil && !reader.path.IsRowKeyList {
			return nil, nil, fmt.Errorf("index %s has an entry for the missing row %s; run `rangefill index verify`",
				reader.path.Key.Descriptor.Name, reader.table.schema.Codec.FormatRowKey(rowKey))
		}
	}
	return rowKey, tuple, nil
}

func (reader *Reader) fetchBatch(ctx context.Context) (err error) {
	lockedCount := len(reader.rowKeys)
	for len(reader.rowKeys) < reader.batchSize {
		rowKey, err := reader.getNextRowKey(ctx)
		if err == io.EOF && len(reader.rowKeys) > 0 {
			break
		}
		if err != nil {
			return err
		}
		reader.rowKeys = append(reader.rowKeys, rowKey)
		reader.record.AddRowKeys(rowKey)
	}
	rowKeys := reader.rowKeys[:min(len(reader.rowKeys), reader.batchSize)]
	reader.batchSize = min(2*reader.batchSize, maxBatchSize)
	if reader.tuples = reader.prefetched.findTuples(rowKeys); reader.tuples != nil {
		return nil
	}
	if reader.path.IsRowKeyList && (reader.isLocking || reader.options.IsWriteTarget) && !reader.table.skipsLockedRows && lockedCount < len(rowKeys) {
		err = reader.statement.lockRows(ctx, rowKeys[lockedCount:], reader.lockOptions)
	}
	if err == nil {
		reader.tuples, err = readLeadingTuples(ctx, reader.view, rowKeys)
	}
	if err == nil {
		err = reader.checkIndexRead(ctx)
	}
	reader.tupleBytes = sumLengths(reader.tuples)
	reader.batchSize = min(reader.batchSize, countFittingReads(len(reader.tuples), reader.tupleBytes))
	if len(reader.tuples) < len(rowKeys) {
		reader.batchSize = min(reader.batchSize, max(2*len(reader.tuples), 1))
	}
	return err
}

func (reader *Reader) getNextRowKey(ctx context.Context) ([]byte, error) {
	if reader.path.IsRowKeyList {
		if span := reader.takeSpan(); span != nil {
			return span.StartKey, nil
		}
		return nil, io.EOF
	}
	entry, _, err := reader.scanNextKey(ctx)
	if err != nil {
		return nil, err
	}
	return reader.path.Key.Encoder.AppendRowKey(nil, entry)
}
