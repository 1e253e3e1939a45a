package indexverify

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// MaxMismatchCount limits the mismatches that a report names.
const MaxMismatchCount = 100

// comparison is one verification of a public index, against a version of its table that was read before the snapshot was taken.
type comparison struct {
	kv      *kvclient.Client
	table   *pb.Table
	index   *pb.Index
	encoder *rowcodec.IndexEncoder
}

// spanDigest is the result of one subtask.
type spanDigest struct {
	*pb.EntryDigest
	span *pb.Span
}

// newComparison takes the index of any version of the table. It uses that of table, whose columns may have other positions.
func newComparison(kv *kvclient.Client, table *pb.Table, submitted *pb.Index) (*comparison, error) {
	position := slices.IndexFunc(table.Indexes, submitted.HasSameKeyspace)
	if position < 0 {
		return nil, makeDroppedFailure(submitted)
	}
	index := table.Indexes[position]
	encoder, err := rowcodec.NewIndexEncoder(table, index)
	if err != nil {
		return nil, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INTERNAL, "index %q: %v", index.Name, err)
	}
	return &comparison{kv: kv, table: table, index: index, encoder: encoder}, nil
}

func (comparison *comparison) listKeyspaceIDs() []uint32 {
	return []uint32{comparison.table.KeyspaceId, comparison.index.KeyspaceId}
}

func (comparison *comparison) isTableSpan(span *pb.Span) bool {
	return keys.GetKeyspaceID(span.StartKey) == comparison.table.KeyspaceId
}

// planSubtasks divides the table and the index among slotCount slots each, and estimates the table's rows.
func (comparison *comparison) planSubtasks(ctx context.Context, slotCount uint64, options sizing.Options) (_ []*pb.Subtask, rowCount uint64, _ error) {
	var subtasks [2][]*pb.Subtask
	var rowCounts [2]uint64
	group, ctx := concurrency.NewGroup(ctx, comparison.kv.GetRuntime(), 0)
	for side, keyspaceID := range comparison.listKeyspaceIDs() {
		group.Go(func() error {
			cutKeys, rowCount, err := sizing.DivideKeyspace(ctx, comparison.kv, keyspaceID, slotCount, options)
			subtasks[side], rowCounts[side] = owner.MakeSubtasks(pb.SubtaskKind_SUBTASK_KIND_VALIDATE, keys.MakeKeyspaceSpan(keyspaceID), cutKeys, 1), rowCount
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(subtasks[:]...), rowCounts[0], err
}

// finishPass takes the digests that tile the table and the index, and returns either the next pass or the result.
func (comparison *comparison) finishPass(ctx context.Context, pass *pb.VerificationPass, digests []spanDigest) (*pb.VerificationPass, *pb.VerificationResult, error) {
	expected, actual := newDigest(pass), newDigest(pass)
	slices.SortFunc(digests, func(left, right spanDigest) int { return bytes.Compare(left.span.StartKey, right.span.StartKey) })
	for _, digest := range digests {
		switch {
		case digest.IsSnapshotLost:
			return nil, nil, pb.NewError(pb.ErrorCode_ERROR_CODE_BELOW_SAFE_POINT, "timestamp=%d", pass.Timestamp)
		case comparison.isTableSpan(digest.span):
			comparison.appendDigest(expected, digest.EntryDigest)
		default:
			comparison.appendDigest(actual, digest.EntryDigest)
		}
	}
	if len(pass.ListedHashes) == 0 {
		if next := chooseNextPass(pass, expected, actual); next != nil {
			return next, nil, nil
		}
	}
	// Only the first pass decides. The others name what it has found.
	areSidesEqual := pass.CellCount == firstCellCount && expected.EntryCount == actual.EntryCount
	result := &pb.VerificationResult{
		Timestamp: pass.Timestamp, RowCount: expected.EntryCount, EntryCount: actual.EntryCount, EntryBytes: actual.SizeBytes,
		IsVerified: areSidesEqual && len(actual.DuplicateEntries) == 0, WarningCount: expected.WarningCount, WarningEntries: expected.WarningEntries,
	}
	isListComplete := areSidesEqual || len(pass.ListedHashes) > 0 && !pass.IsTruncated
	result.IsTruncated = !isListComplete || expected.IsTruncated || actual.IsTruncated
	result.MayLackEntries = !isListComplete || len(expected.ListedEntries) > 0
	err := comparison.classifyEntries(ctx, result, expected.ListedEntries, actual.ListedEntries)
	for _, entry := range actual.DuplicateEntries {
		addMismatch(result, Duplicate, entry)
	}
	return nil, result, err
}

// appendDigest extends total by the digest of the next span.
func (comparison *comparison) appendDigest(total, next *pb.EntryDigest) {
	total.EntryCount, total.SizeBytes, total.IsTruncated = total.EntryCount+next.EntryCount, total.SizeBytes+next.SizeBytes, total.IsTruncated || next.IsTruncated
	addSketch(total, next, 1)
	addWarnings(total, next.WarningCount, next.WarningEntries...)
	total.ListedEntries = append(total.ListedEntries, next.ListedEntries...)
	if len(next.FirstEntry) == 0 {
		return
	}
	if isDuplicate(comparison.encoder, total.LastEntry, next.FirstEntry) {
		total.DuplicateEntries = append(total.DuplicateEntries, next.FirstEntry)
	}
	total.DuplicateEntries, total.LastEntry = append(total.DuplicateEntries, next.DuplicateEntries...), next.LastEntry
}

// classifyEntries reports the entries that only the table implies, and those that only the index has.
func (comparison *comparison) classifyEntries(ctx context.Context, result *pb.VerificationResult, missingEntries, extraEntries [][]byte) error {
	staleRowKeys := map[string]bool{}
	for _, entry := range extraEntries {
		kind := Extra
		// A malformed entry refers to no row.
		if rowKey, err := comparison.encoder.AppendRowKey(nil, entry); err == nil && len(result.Mismatches) < MaxMismatchCount {
			options := kvclient.ScanOptions{Span: &pb.Span{StartKey: rowKey, EndKey: keys.MakeSuccessor(rowKey)}, Timestamp: result.Timestamp}
			_, err := comparison.kv.ScanBlocks(ctx, options, func(chunk *pb.ScanChunk) error {
				if chunk.RowCount > 0 {
					kind, staleRowKeys[string(rowKey)] = Stale, true
				}
				return nil
			})
			if err != nil {
				return err
			}
		}
		addMismatch(result, kind, entry)
	}
	slices.SortFunc(missingEntries, bytes.Compare)
	for _, entry := range missingEntries {
		if rowKey, err := comparison.encoder.AppendRowKey(nil, entry); err != nil || !staleRowKeys[string(rowKey)] {
			addMismatch(result, Missing, entry)
		}
	}
	return nil
}

// formatEntry also takes the key of a row without a valid entry.
func (comparison *comparison) formatEntry(entry []byte) string {
	if table, err := rowcodec.NewTable(comparison.table); err == nil && bytes.HasPrefix(entry, keys.AppendPrefix(nil, comparison.table.KeyspaceId)) {
		return fmt.Sprintf("(invalid values) -> primary key (%s)", table.FormatRowKey(entry))
	}
	return comparison.encoder.FormatEntry(entry)
}

func addMismatch(result *pb.VerificationResult, kind MismatchKind, entry []byte) {
	if len(result.Mismatches) == MaxMismatchCount || result.SizeVT()+len(entry) > maxListedBytes {
		result.IsTruncated = true
		return
	}
	result.Mismatches = append(result.Mismatches, &pb.IndexMismatch{Kind: string(kind), Entry: entry})
}

// getTableOfPublicIndex returns the current version of a table, or a *pb.JobFailure unless index is public in it.
func getTableOfPublicIndex(ctx context.Context, tables *catalog.Catalog, tableID uint64, index *pb.Index) (catalog.Table, error) {
	table, err := tables.GetTableByID(ctx, tableID)
	if err == nil && !slices.ContainsFunc(table.Indexes, func(current *pb.Index) bool {
		return current.KeyspaceId == index.KeyspaceId && current.State == pb.IndexState_INDEX_STATE_PUBLIC
	}) {
		err = makeDroppedFailure(index)
	}
	return table, err
}

func makeDroppedFailure(index *pb.Index) error {
	return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INDEX_NOT_FOUND, "index %q was dropped or replaced during its verification", index.Name)
}

// recordResult stores in the catalog whether queries may read the index. Repeating it has no effect.
func (comparison *comparison) recordResult(ctx context.Context, tables *catalog.Catalog, result *pb.VerificationResult) error {
	// An index is public only once, so it is public at a timestamp between two reads that show it so.
	if _, err := getTableOfPublicIndex(ctx, tables, comparison.table.TableId, comparison.index); err != nil {
		return err
	}
	var failure *pb.UnverifiedIndex
	if !result.IsVerified {
		failure = &pb.UnverifiedIndex{IsMismatched: true, MayLackEntries: result.MayLackEntries}
	} else if comparison.table.FindUnverifiedIndex(comparison.index) == nil {
		return nil
	}
	return tables.RecordVerification(ctx, catalog.Table{Table: comparison.table}, comparison.index.KeyspaceId, result.Timestamp, failure)
}
