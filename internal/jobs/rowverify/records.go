package rowverify

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
)

const (
	// recordPrefix holds one Record as JSON, by table id, for each table that waits for a verification or has failed one.
	recordPrefix = "row-verifications/"
	// maxStoredViolationCount bounds a record.
	maxStoredViolationCount = 5
	pollInterval            = time.Second
)

// Record is the state of one table's verification.
type Record struct {
	IsPending      bool   `json:"is_pending"`
	Cursor         cursor `json:"cursor"`
	ViolationCount int    `json:"violation_count"`
	// Violations holds the first few.
	Violations []string `json:"violations"`
}

func (record *Record) addViolations(violations []string) {
	record.ViolationCount += len(violations)
	record.Violations = slices.Concat(record.Violations, violations[:min(len(violations), max(maxStoredViolationCount-len(record.Violations), 0))])
}

func makeRecordKey(tableID uint64) string { return recordPrefix + strconv.FormatUint(tableID, 10) }

// decodeRecord takes a value that does not decode for a new request.
func decodeRecord(entry metakv.Entry) (tableID uint64, record Record) {
	tableID, _ = strconv.ParseUint(strings.TrimPrefix(entry.Key, recordPrefix), 10, 64) // No table has the id 0.
	if json.Unmarshal(entry.Value, &record) != nil {
		record = Record{IsPending: true}
	}
	return tableID, record
}

// makeOperation deletes the record of a table that has passed.
func (record Record) makeOperation(tableID uint64) metakv.Operation {
	if !record.IsPending && record.ViolationCount == 0 {
		return metakv.Delete(makeRecordKey(tableID))
	}
	value, _ := json.Marshal(record) // A Record always encodes.
	return metakv.Put(makeRecordKey(tableID), value)
}

// ListRecords returns the records by table id. It may include dropped tables.
func ListRecords(ctx context.Context, store metakv.Store) (map[uint64]Record, error) {
	entries, _, err := store.List(ctx, recordPrefix)
	recordsByID := map[uint64]Record{}
	for _, entry := range entries {
		tableID, record := decodeRecord(entry)
		recordsByID[tableID] = record
	}
	return recordsByID, err
}

// RequestAllTables makes the workers verify every table from its first row.
func RequestAllTables(ctx context.Context, meta *metaclient.Client) error {
	tables, err := catalog.New(concurrency.System, meta.KV, meta).ListTables(ctx, "")
	if err != nil {
		return fmt.Errorf("list the tables whose rows to verify: %w", err)
	}
	var tableIDs []uint64
	for _, table := range tables {
		tableIDs = append(tableIDs, table.TableId)
	}
	return RequestTables(ctx, meta.KV, tableIDs)
}

// RequestTables makes the workers verify some tables from their first rows.
func RequestTables(ctx context.Context, store metakv.Store, tableIDs []uint64) error {
	var operations []metakv.Operation
	for _, tableID := range tableIDs {
		operations = append(operations, Record{IsPending: true}.makeOperation(tableID))
	}
	for batch := range slices.Chunk(operations, metakv.MaxOperationCount) {
		if _, err := store.Commit(ctx, nil, batch...); err != nil {
			return fmt.Errorf("request the verification of the rows: %w", err)
		}
	}
	return nil
}

// RunPendingVerifications verifies one slice of each pending table in turn, while isOwner. It returns the error of ctx.
func RunPendingVerifications(ctx context.Context, meta *metaclient.Client, isOwner func() bool, logger *slog.Logger) error {
	mirror := metakv.NewMirror(concurrency.System, meta.KV, recordPrefix, nil)
	go mirror.Run(ctx)
	verifier, hasFailedByKey := newVerifier(meta), map[string]bool{}
	for hasAdvanced := false; hasAdvanced || concurrency.Sleep(ctx, concurrency.System, pollInterval) == nil; {
		hasAdvanced = false
		entries, _ := mirror.List()
		for _, entry := range entries {
			tableID, record := decodeRecord(entry)
			if !record.IsPending || !isOwner() {
				continue
			}
			err := verifier.advanceRecord(ctx, tableID, logger)
			if err != nil && ctx.Err() == nil && !hasFailedByKey[entry.Key] {
				logger.Warn("the verification of a table's rows will be repeated", "table_id", tableID, "error", err)
			}
			hasFailedByKey[entry.Key], hasAdvanced = err != nil, hasAdvanced || err == nil
		}
	}
	return ctx.Err()
}

func (verifier *verifier) advanceRecord(ctx context.Context, tableID uint64, logger *slog.Logger) error {
	entry, err := verifier.meta.KV.Get(ctx, makeRecordKey(tableID))
	_, record := decodeRecord(entry)
	if err != nil || !entry.Exists() || !record.IsPending {
		return err
	}
	record, violations, err := verifier.verifySlice(ctx, tableID, record)
	if errors.Is(err, catalog.ErrTableNotFound) {
		record = Record{}
	} else if err != nil {
		return err
	}
	if len(violations) > 0 {
		logger.Error("rows violate the definition of their table; `rangefill cluster status` names it", "table_id", tableID, "violation_count", len(violations))
	}
	return verifier.replaceRecord(ctx, entry, record.makeOperation(tableID))
}

// replaceRecord has no effect if the key of previous has changed.
func (verifier *verifier) replaceRecord(ctx context.Context, previous metakv.Entry, operation metakv.Operation) error {
	_, err := verifier.meta.KV.Commit(ctx, []metakv.Condition{metakv.RequireModifiedAt(operation.Key, previous.ModRevision)}, operation)
	return err
}

// VerifyTable reads a table in the calling process, passes each violation to onViolation, and stores the result.
// A change of the definition restarts it, so a violation can be passed twice.
func VerifyTable(ctx context.Context, meta *metaclient.Client, tableID uint64, onViolation func(string)) (violationCount int, err error) {
	entry, err := meta.KV.Get(ctx, makeRecordKey(tableID))
	verifier, record := newVerifier(meta), Record{IsPending: true}
	for record.IsPending && err == nil {
		next, violations, sliceErr := verifier.verifySlice(ctx, tableID, record)
		if !errors.Is(sliceErr, errTableChanged) {
			record, err = next, sliceErr
		}
		for _, violation := range violations {
			onViolation(violation)
		}
	}
	if err != nil {
		return 0, err
	}
	return record.ViolationCount, verifier.replaceRecord(ctx, entry, record.makeOperation(tableID))
}
