// Package rowverify names the rows that violate the definition of their table. An accepted loss can bring such
// rows back, and bugs of earlier releases could write them.
//
// Invariants:
//   - It changes no row and no definition, and no statement depends on its records.
//   - A slice of a table is read at a timestamp of its own, and counts only if the table's definition has not changed meanwhile.
//   - A record is replaced only if it is unchanged since before the slice, so a new request is never lost.
package rowverify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/verify"
	"rangefill/internal/encoding/block"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/jobs/schemachange"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlparse"
)

const (
	sliceDuration = 5 * time.Second
	// maxSliceViolationCount ends a slice early, which bounds its memory.
	maxSliceViolationCount = 10_000
)

var errTableChanged = errors.New("the table has changed during the scan")

// cursor is the position of a verification. Pass 0 checks the columns and CHECK constraints, and pass i foreign key i-1.
type cursor struct {
	// KeyspaceID and SwitchTimestamp identify the definition under which the earlier slices were read.
	KeyspaceID      uint32 `json:"keyspace_id"`
	SwitchTimestamp uint64 `json:"switch_timestamp"`
	PassIndex       int    `json:"pass_index"`
	// NextKey is nil at the start of a pass.
	NextKey []byte `json:"next_key"`
}

func (position cursor) matchesTable(table catalog.Table) bool {
	return position.KeyspaceID == table.KeyspaceId && position.SwitchTimestamp == table.SwitchTimestamp
}

type verifier struct {
	meta   *metaclient.Client
	kv     *kvclient.Client
	tables *catalog.Catalog
}

func newVerifier(meta *metaclient.Client) *verifier {
	return &verifier{meta: meta, kv: kvclient.Connect(meta), tables: catalog.New(concurrency.System, meta.KV, meta)}
}

// verifySlice returns the successor of a pending record, and the violations that it adds.
func (verifier *verifier) verifySlice(ctx context.Context, tableID uint64, record Record) (_ Record, violations []string, _ error) {
	table, err := verifier.tables.GetTableByID(ctx, tableID)
	if err != nil {
		return record, nil, err
	}
	if !record.Cursor.matchesTable(table) || record.Cursor.PassIndex > len(table.ForeignKeys) {
		record = Record{IsPending: true, Cursor: cursor{KeyspaceID: table.KeyspaceId, SwitchTimestamp: table.SwitchTimestamp}}
	}
	codec, err := rowcodec.NewTable(table.Table)
	if err != nil {
		return record, nil, err
	}
	span := keys.MakeKeyspaceSpan(table.KeyspaceId)
	if record.Cursor.NextKey != nil {
		span.StartKey = record.Cursor.NextKey
	}
	if record.Cursor.PassIndex == 0 {
		record.Cursor.NextKey, violations, err = verifier.validateRows(ctx, codec, span, record.Cursor.NextKey == nil)
	} else {
		record.Cursor.NextKey, violations, err = verifier.findOrphan(ctx, codec, span, table.ForeignKeys[record.Cursor.PassIndex-1])
	}
	if current, readErr := verifier.tables.GetTableByID(ctx, tableID); readErr != nil {
		return record, nil, readErr
	} else if !record.Cursor.matchesTable(current) || len(violations) > 0 && current.Version != table.Version {
		return record, nil, errTableChanged
	} else if err != nil {
		return record, nil, err
	}
	if record.addViolations(violations); bytes.Equal(record.Cursor.NextKey, span.EndKey) {
		record.Cursor.PassIndex, record.Cursor.NextKey = record.Cursor.PassIndex+1, nil
		record.IsPending = record.Cursor.PassIndex <= len(table.ForeignKeys)
	}
	return record, violations, nil
}

// scanSlice fails during an outage of one of keyspaceIDs, so that the other tables are verified meanwhile.
func (verifier *verifier) scanSlice(ctx context.Context, keyspaceIDs []uint32, scan func(context.Context) error) error {
	if err := verify.CheckQuorums(ctx, verifier.meta, keyspaceIDs...); err != nil {
		return err
	}
	return verify.RunWhileAvailable(ctx, verifier.meta, keyspaceIDs, scan)
}

func (verifier *verifier) validateRows(ctx context.Context, table *rowcodec.Table, span *pb.Span, isFirstSlice bool) (nextKey []byte, violations []string, err error) {
	validator, err := table.NewRowValidator()
	if err != nil {
		return nil, nil, err
	}
	for _, cause := range validator.UncheckedConstraints {
		if isFirstSlice {
			violations = append(violations, fmt.Sprintf("cannot check %.300v", cause))
		}
	}
	options := kvclient.ScanOptions{Span: span, FieldIndexes: validator.GetFieldIndexes(), Duration: sliceDuration}
	if options.Timestamp, err = verifier.kv.GetTimestamp(ctx); err != nil {
		return nil, nil, err
	}
	var rows block.Rows
	err = verifier.scanSlice(ctx, []uint32{table.Descriptor.KeyspaceId}, func(ctx context.Context) (err error) {
		nextKey, err = verifier.kv.ScanBlocks(ctx, options, func(chunk *pb.ScanChunk) (err error) {
			for position := 0; position < len(chunk.Blocks) && err == nil; position++ {
				if err = entries.DecodeRowBlock(&rows, chunk.Blocks[position]); err == nil {
					err = validator.ValidateRows(&rows, func(row string, violation error) {
						violations = append(violations, fmt.Sprintf("row %.200s: %.300v", row, violation))
					})
				}
			}
			if err == nil && len(violations) >= maxSliceViolationCount {
				return kvclient.ErrStopScan
			}
			return err
		})
		return err
	})
	// ScanBlocks has delivered exactly the rows before nextKey.
	if pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT && !bytes.Equal(nextKey, span.StartKey) {
		err = nil
	}
	return nextKey, violations, err
}

// findOrphan ends its pass at the first row without a parent, and gives a query for the others.
func (verifier *verifier) findOrphan(ctx context.Context, table *rowcodec.Table, span *pb.Span, key *pb.ForeignKey) (nextKey []byte, violations []string, err error) {
	keyspaceIDs, err := verifier.listCheckedKeyspaces(ctx, table, key)
	if err == nil {
		err = verifier.scanSlice(ctx, keyspaceIDs, func(ctx context.Context) (err error) {
			nextKey, err = verifier.checkParents(ctx, table, span, key)
			return err
		})
	}
	if failure, _ := errors.AsType[*pb.JobFailure](err); failure.GetKind() == pb.FailureKind_FAILURE_KIND_INVALID_ROW {
		return span.EndKey, []string{fmt.Sprintf("foreign key %s: %s; list its orphans with %s", key.Name, failure.Message, makeOrphanQuery(table.Descriptor, key))}, nil
	}
	return nextKey, nil, err
}

// listCheckedKeyspaces fails if the parent's key is an index that may lack entries.
func (verifier *verifier) listCheckedKeyspaces(ctx context.Context, table *rowcodec.Table, key *pb.ForeignKey) ([]uint32, error) {
	keyspaceIDs := []uint32{table.Descriptor.KeyspaceId}
	parent, err := verifier.tables.GetTable(ctx, key.Parent.Database, key.Parent.Name)
	if errors.Is(err, catalog.ErrTableNotFound) {
		return keyspaceIDs, nil // checkParents reports it.
	} else if err != nil {
		return nil, err
	}
	codec, err := rowcodec.NewTable(parent.Table)
	if err != nil {
		return nil, err
	}
	keyspaceIDs = append(keyspaceIDs, parent.KeyspaceId)
	lookup := codec.FindLookup(key.ParentColumnNames, true)
	if lookup == nil || lookup.Index == nil {
		return keyspaceIDs, nil
	}
	switch mark := parent.FindUnverifiedIndex(lookup.Index); {
	case mark == nil:
		return append(keyspaceIDs, lookup.Index.KeyspaceId), nil
	case mark.IsMismatched:
		return nil, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INVALID_ROW, "cannot be checked, because index %s of its parent is mismatched", lookup.Index.Name)
	}
	return nil, fmt.Errorf("foreign key %s needs index %s of %s, which waits for its verification", key.Name, lookup.Index.Name, parent.GetQualifiedName())
}

func (verifier *verifier) checkParents(ctx context.Context, table *rowcodec.Table, span *pb.Span, key *pb.ForeignKey) (nextKey []byte, err error) {
	validator, err := schemachange.NewForeignKeyValidator(ctx, verifier.meta.KV, verifier.kv, table, table, []*pb.ForeignKey{key})
	if err != nil {
		return nil, err
	}
	var columnIndexes []uint32
	for _, name := range key.ColumnNames {
		columnIndexes = append(columnIndexes, uint32(table.Descriptor.FindColumn(name)))
	}
	projection, columns, deadline := table.NewProjection(columnIndexes), make([]*block.Vector, len(table.Columns)), time.Now().Add(sliceDuration)
	options := kvclient.ScanOptions{Span: span, FieldIndexes: projection.FieldIndexes, Duration: sliceDuration}
	nextKey, _, err = validator.ScanRows(ctx, verifier.kv, options, new(block.Rows), func() bool { return time.Now().After(deadline) }, func(stored *block.Rows) error {
		rows, err := projection.DecodeColumns(stored)
		if err != nil {
			return schemachange.MakeRowFailure(err)
		}
		for position, columnIndex := range columnIndexes {
			columns[columnIndex] = &rows.Fields[position]
		}
		return validator.CheckRows(ctx, &rows.Keys, columns)
	})
	return nextKey, err
}

func makeOrphanQuery(table *pb.Table, key *pb.ForeignKey) string {
	var notNulls, equalities []string
	for position, name := range key.ColumnNames {
		notNulls = append(notNulls, fmt.Sprintf("c.%s IS NOT NULL", sqlparse.QuoteIdentifier(name)))
		equalities = append(equalities, fmt.Sprintf("p.%s = c.%s", sqlparse.QuoteIdentifier(key.ParentColumnNames[position]), sqlparse.QuoteIdentifier(name)))
	}
	return fmt.Sprintf("SELECT * FROM %s.%s c WHERE %s AND NOT EXISTS (SELECT 1 FROM %s.%s p WHERE %s)",
		sqlparse.QuoteIdentifier(table.Database), sqlparse.QuoteIdentifier(table.Name), strings.Join(notNulls, " AND "),
		sqlparse.QuoteIdentifier(key.Parent.Database), sqlparse.QuoteIdentifier(key.Parent.Name), strings.Join(equalities, " AND "))
}
