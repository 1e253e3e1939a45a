package binlogrecord

// This file turns versions and schema changes into the transactions of the log.

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/dustin/go-humanize"

	"rangefill/internal/cluster/mysqlevent"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/rpc/pb"
)

// sampledRangeCount ranges give the size of an imported table.
const sampledRangeCount = 64

// tableSet holds the selected tables at the current position of the log.
type tableSet struct {
	filter     tableFilter
	byKeyspace map[uint32]*loggedTable
	// keyspaceIDs are the keys of byKeyspace, ascending, or nil after a change.
	keyspaceIDs []uint32
	encoder     mysqlevent.Encoder
}

type loggedTable struct {
	definition *pb.Table
	// events is made for the first row.
	events *mysqlevent.Table
}

func newTableSet(patterns []string, definitions []*pb.Table) (*tableSet, error) {
	filter, err := parseFilter(patterns)
	if err != nil {
		return nil, makeFailure("%v", err)
	}
	tables := &tableSet{filter: filter, byKeyspace: map[uint32]*loggedTable{}}
	for _, definition := range definitions {
		if filter.hasTable(definition.Database, definition.Name) {
			tables.byKeyspace[definition.KeyspaceId] = &loggedTable{definition: definition}
		}
	}
	return tables, nil
}

func (tables *tableSet) listKeyspaceIDs() []uint32 {
	if tables.keyspaceIDs == nil {
		tables.keyspaceIDs = slices.Sorted(maps.Keys(tables.byKeyspace))
	}
	return tables.keyspaceIDs
}

// applyChange takes a result of tableFilter.selectChange.
func (tables *tableSet) applyChange(change *pb.SchemaChange) {
	for _, difference := range change.Tables {
		delete(tables.byKeyspace, difference.Before.GetKeyspaceId())
	}
	for _, difference := range change.Tables {
		if difference.After != nil {
			tables.byKeyspace[difference.After.KeyspaceId] = &loggedTable{definition: difference.After}
		}
	}
	tables.keyspaceIDs = nil
}

// makeRowChange requires a version of a selected table.
func (tables *tableSet) makeRowChange(version *pb.RowVersion) (_ mysqlevent.RowChange, err error) {
	table := tables.byKeyspace[keys.GetKeyspaceID(version.Key)]
	if table.events == nil {
		if table.events, err = mysqlevent.NewTable(table.definition); err != nil {
			return mysqlevent.RowChange{}, makeFailure("encode the rows of %s.%s: %v", table.definition.Database, table.definition.Name, err)
		}
	}
	return mysqlevent.RowChange{Table: table.events, Key: version.Key, Before: version.Before, After: version.After}, nil
}

func (job *recorder) makeHeader(number, timestamp uint64) mysqlevent.Header {
	return mysqlevent.Header{UUID: [16]byte(job.settings.SourceUuid), Number: number, CommitTime: keys.GetWallTime(timestamp)}
}

// appendCommits appends the transactions up to endTimestamp, under the current definitions.
func (job *recorder) appendCommits(ctx context.Context, endTimestamp uint64) error {
	if endTimestamp <= job.resolvedTimestamp {
		return nil
	}
	stores, err := job.driver.ListStoresBriefly(ctx)
	if err != nil {
		return err
	}
	var storeIDs []uint64
	for _, status := range stores {
		if status.Store.IsAlive && !status.Store.IsReplaced && !status.Store.IsLossAccepted {
			storeIDs = append(storeIDs, status.Store.StoreId)
		}
	}
	sorter := &versionSorter{memoryBytes: job.SortMemoryBytes}
	defer sorter.close()
	if err := job.versions.ReadVersions(ctx, storeIDs, job.tables.listKeyspaceIDs(), job.resolvedTimestamp, endTimestamp, func(versions []*pb.RowVersion) error {
		if sorter.totalBytes > maxIntervalBytes && job.intervalLength > minIntervalLength {
			// A burst has followed a quiet part of the backlog. The next attempt starts with short intervals.
			return fmt.Errorf("%w: an interval of %s has more than %d bytes", owner.ErrConflict, job.intervalLength, uint64(maxIntervalBytes))
		}
		return sorter.addVersions(versions)
	}); err != nil {
		return err
	}
	job.resolvedTimestamp, job.intervalBytes, job.rowCount = endTimestamp, job.intervalBytes+sorter.totalBytes, job.rowCount+sorter.totalCount
	return sorter.visitTransactions(func(transaction *sortedTransaction) error { return job.appendTransaction(ctx, transaction) })
}

func (job *recorder) appendTransaction(ctx context.Context, transaction *sortedTransaction) error {
	return job.writer.AppendTransaction(ctx, transaction.commitTimestamp, func(number uint64, output io.Writer) error {
		var rowError error
		checked := &checkedWriter{Writer: output}
		err := job.tables.encoder.WriteTransaction(checked, job.makeHeader(number, transaction.commitTimestamp), func(yield func(mysqlevent.RowChange) bool) {
			readError := transaction.visitVersions(func(version *pb.RowVersion) bool {
				change, err := job.tables.makeRowChange(version)
				rowError = cmp.Or(rowError, err)
				return err == nil && yield(change)
			})
			rowError = cmp.Or(rowError, readError)
		})
		if err != nil {
			// No later attempt could encode the row either.
			err = makeFailure("%v", err)
		}
		return cmp.Or(rowError, checked.err, err)
	})
}

// checkedWriter keeps the error of its last write.
type checkedWriter struct {
	io.Writer
	err error
}

func (checked *checkedWriter) Write(data []byte) (length int, _ error) {
	length, checked.err = checked.Writer.Write(data)
	return length, checked.err
}

// appendSchemaChange appends the statements of change, and then the rows that it has brought.
func (job *recorder) appendSchemaChange(ctx context.Context, change *pb.SchemaChange, timestamp uint64) error {
	change = job.tables.filter.selectChange(change)
	job.tables.applyChange(change)
	statements, err := mysqlevent.ListStatements(change)
	if err != nil {
		job.writer.AppendGap(timestamp, "a schema change has no form for MySQL: "+err.Error())
		return nil
	}
	for _, statement := range statements {
		if err := job.writer.AppendTransaction(ctx, timestamp, func(number uint64, output io.Writer) error {
			_, err := output.Write(mysqlevent.AppendStatement(nil, job.makeHeader(number, timestamp), statement))
			return err
		}); err != nil {
			return err
		}
	}
	for _, difference := range change.Tables {
		if difference.HasBulkRows {
			if err := job.appendBulkRows(ctx, difference.After, timestamp); err != nil {
				return err
			}
		}
	}
	return nil
}

// appendBulkRows inserts the rows that table has at the current position, which no version has written. Each page is a transaction.
// All commits wait behind them, so a large table is a gap instead.
func (job *recorder) appendBulkRows(ctx context.Context, table *pb.Table, timestamp uint64) error {
	kv, span := job.driver.KV, keys.MakeKeyspaceSpan(table.KeyspaceId)
	for sizeBytes, pageCount := uint64(0), 0; !span.IsEmpty(); pageCount++ {
		// Most tables are new and empty, and need no estimate.
		if pageCount == 1 && sizeBytes > 0 {
			estimate, err := kv.EstimateSize(ctx, span, sampledRangeCount)
			if err != nil {
				return err
			}
			if estimate.SizeBytes > job.MaxBulkBytes {
				sizeBytes = estimate.SizeBytes
			}
		}
		if sizeBytes > job.MaxBulkBytes {
			job.writer.AppendGap(timestamp, fmt.Sprintf("table %s.%s was imported, restored or renamed with more than %s of rows, which the binlog omits",
				table.Database, table.Name, humanize.IBytes(job.MaxBulkBytes)))
			return nil
		}
		pairs, remainingSpan, err := kv.ScanPage(ctx, &pb.ScanRequest{Timestamp: job.resolvedTimestamp, Span: span, ForcedListTimestamp: math.MaxUint64})
		if err != nil {
			return err
		}
		page := &sortedTransaction{commitTimestamp: timestamp}
		for _, pair := range pairs {
			page.versions = append(page.versions, &pb.RowVersion{Key: pair.Key, After: append([]byte{}, pair.Value...)})
			sizeBytes += uint64(len(pair.Key) + len(pair.Value))
		}
		if err := job.appendTransaction(ctx, page); err != nil {
			return err
		}
		span, job.rowCount = remainingSpan, job.rowCount+len(pairs)
	}
	return nil
}
