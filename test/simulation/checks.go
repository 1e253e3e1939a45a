package simulation

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"rangefill/internal/backfill/queue"
	"rangefill/internal/keys"
	"rangefill/internal/metakv"
	"rangefill/internal/rpc/pb"
)

func (world *world) reportViolation(format string, arguments ...any) {
	if world.violation == nil {
		world.violation = fmt.Errorf("at %s: %s", world.now, fmt.Sprintf(format, arguments...))
	}
}

func (world *world) getEntry(key string) metakv.Entry {
	return mustSucceed(world.metadata.Get(context.Background(), key))
}

func decodeRecord[Record queue.Record](data []byte, record Record) Record {
	if err := record.UnmarshalVT(data); err != nil {
		panic(err)
	}
	return record
}

// checkIndexes checks G1, and with it G3 and G5: every public index equals the table at timestamp.
func (world *world) checkIndexes(table *pb.Table, timestamp uint64) {
	if timestamp < world.safePoint {
		return
	}
	for _, index := range table.Indexes {
		if index.State != pb.IndexState_INDEX_STATE_PUBLIC {
			continue
		}
		world.statistics.ComparisonCount++
		var expected, actual [][]byte
		for _, row := range world.readSpan(keys.MakeKeyspaceSpan(table.KeyspaceId), timestamp) {
			expected = append(expected, world.makeEntry(index, row))
		}
		slices.SortFunc(expected, bytes.Compare)
		for _, entry := range world.readSpan(keys.MakeKeyspaceSpan(index.KeyspaceId), timestamp) {
			actual = append(actual, entry.key)
		}
		for position := range max(len(expected), len(actual)) {
			switch {
			case position == len(expected) || (position < len(actual) && bytes.Compare(actual[position], expected[position]) < 0):
				world.reportViolation("G1: index %s has the extra entry %q", index.Name, actual[position])
				return
			case position == len(actual) || !bytes.Equal(actual[position], expected[position]):
				world.reportViolation("G1: index %s lacks the entry %q", index.Name, expected[position])
				return
			}
		}
		if index.IsUnique && world.hasDuplicateCodes(timestamp) {
			world.reportViolation("G1: the unique index %s is public with duplicates", index.Name)
		}
	}
}

// commit applies a transaction to etcd and checks its effect on the queue.
func (world *world) commit(conditions []metakv.Condition, operations []metakv.Operation) (metakv.CommitResult, error) {
	type subtaskWrite struct {
		key             string
		previous, claim metakv.Entry
		value           []byte
	}
	var subtaskWrites []subtaskWrite
	for _, operation := range operations {
		if !operation.IsDelete && strings.Contains(operation.Key, "/subtasks/") {
			subtaskWrites = append(subtaskWrites, subtaskWrite{
				key: operation.Key, value: operation.Value,
				previous: world.getEntry(operation.Key), claim: world.getEntry(strings.Replace(operation.Key, "/subtasks/", "/claims/", 1)),
			})
		}
	}
	result, err := world.metadata.Commit(context.Background(), conditions, operations...)
	if err != nil || !result.IsApplied {
		if err != nil && err != metakv.ErrLeaseNotFound {
			world.reportViolation("etcd refuses a transaction: %v", err)
		}
		return result, err
	}
	for _, operation := range operations {
		world.traceHash = (world.traceHash ^ uint64(world.now) ^ hashText(operation.Key) ^ hashText(string(operation.Value))) * 0x100000001b3
		if operation.IsDelete {
			continue
		}
		if operation.Key == metakv.OwnerKey {
			world.recordOwner(string(operation.Value))
		}
		if strings.HasPrefix(operation.Key, "job-history/") {
			world.checkFinalRecord(decodeRecord(operation.Value, &pb.Job{}))
		}
	}
	for _, current := range subtaskWrites {
		if current.previous.Exists() {
			world.checkSubtaskWrite(decodeRecord(current.previous.Value, &pb.Subtask{}), decodeRecord(current.value, &pb.Subtask{}), current.claim)
		}
	}
	return result, nil
}

func hashText(text string) uint64 {
	hash := uint64(0xcbf29ce484222325)
	for index := range len(text) {
		hash = (hash ^ uint64(text[index])) * 0x100000001b3
	}
	return hash
}

func (world *world) recordOwner(name string) {
	world.statistics.ElectionCount++
	if count := len(world.owners); count >= 2 && world.owners[count-1] != name && world.owners[count-2] == name {
		world.statistics.OwnerReturnCount++
	}
	world.owners = append(world.owners, name)
}

// checkSubtaskWrite checks G3 and G4: checkpoints are kept, bounded and made under a live claim.
func (world *world) checkSubtaskWrite(previous, next *pb.Subtask, claim metakv.Entry) {
	if previous.WriteId == 0 && next.WriteId == 0 {
		// No worker has committed anything, and a new owner may rewrite an unfinished plan.
		return
	}
	if bytes.Compare(next.NextKey, previous.NextKey) < 0 {
		world.reportViolation("G4: subtask %d lost a checkpoint", next.Id)
	}
	if next.WriteId == previous.WriteId {
		if !bytes.Equal(next.Span.EndKey, previous.Span.EndKey) {
			world.statistics.SplitCount++
		}
		return
	}
	if !claim.Exists() {
		world.reportViolation("G3: subtask %d has a checkpoint without a claim", next.Id)
	}
	countRows := func(counters *pb.JobCounters) uint64 {
		return counters.ScannedRowCount + counters.RescannedRowCount + counters.IngestedEntryCount + counters.ValidatedEntryCount
	}
	// A validation reads one entry beyond its checkpoint.
	if rowCount := countRows(next.Counters) - countRows(previous.Counters); rowCount > world.config.Sizing.CheckpointRowLimit+1 {
		world.reportViolation("G4: a checkpoint of subtask %d has %d rows", next.Id, rowCount)
	}
	world.statistics.CheckpointCount++
	if next.Kind == pb.SubtaskKind_SUBTASK_KIND_COMBINE {
		world.statistics.CombineCheckpointCount++
	}
	if next.IsRescan {
		world.statistics.RescanCheckpointCount++
	}
}

// checkScanRequest checks G4: a store never serves more than one checkpoint at once.
func (world *world) checkScanRequest(request *pb.ScanBlocksRequest) {
	if request.RowLimit == 0 || request.RowLimit > world.config.Sizing.CheckpointRowLimit {
		world.reportViolation("G4: a scan has row_limit=%d", request.RowLimit)
	}
}

// checkFileRequest checks G4: a store never receives more than one checkpoint at once.
func (world *world) checkFileRequest(request *pb.PutFileRequest) {
	limit := world.config.Sizing.CheckpointRowLimit
	if request.Kind == pb.FileKind_FILE_KIND_RUN {
		limit *= maxIndexesPerJob
	}
	if request.RowCount > limit {
		world.reportViolation("G4: file %s has %d entries (expected at most %d)", request.File.Name, request.RowCount, limit)
	}
}

// checkIngestRequest checks G4: the holder of a claim never repeats committed work.
func (world *world) checkIngestRequest(request *pb.IngestRequest) {
	if !world.isClaimLive(request.Claim) {
		return
	}
	subtask := decodeRecord(world.getEntry(strings.Replace(request.Claim.Key, "/claims/", "/subtasks/", 1)).Value, &pb.Subtask{})
	for _, ingest := range request.Ingests {
		if bytes.Compare(ingest.Segment.Span.StartKey, subtask.NextKey) < 0 {
			world.reportViolation("G4: subtask %d ingests below its checkpoint", subtask.Id)
		}
	}
}

// checkFinalRecord checks G2 and G5 at the moment a job ends.
func (world *world) checkFinalRecord(job *pb.Job) {
	if job.IsDrop || world.finishedJobIDs[job.Id] {
		return
	}
	world.finishedJobIDs[job.Id] = true
	for _, event := range job.Events {
		if event.Kind == "revocation" {
			world.statistics.RevocationCount++
		}
	}
	if job.Counters.RescannedRowCount > 0 && world.config.StoreFaultWeight == 0 {
		world.reportViolation("G4: job %d scanned %d rows again, although no store failed", job.Id, job.Counters.RescannedRowCount)
	}
	if job.State == pb.JobState_JOB_STATE_PUBLIC {
		world.statistics.PublicCount++
		for _, index := range job.Indexes {
			for _, current := range world.keyspaces[index.KeyspaceId-1].ranges {
				if !current.state.IsSealed {
					world.reportViolation("G2: job %d is public, but range %d is not sealed", job.Id, current.state.Range.RangeId)
				}
			}
		}
		return
	}
	world.statistics.RollbackCount++
	switch kind := job.Failure.GetKind(); {
	case kind == pb.FailureKind_FAILURE_KIND_CANCELLED && world.config.ControlWeight > 0:
	case kind == pb.FailureKind_FAILURE_KIND_DUPLICATE_KEY && world.hasHadDuplicateCodes:
		world.statistics.DuplicateKeyCount++
	case kind == pb.FailureKind_FAILURE_KIND_TABLE_CHANGED && world.isTableDropped:
	default:
		world.reportViolation("G5: job %d rolled back without a reason: %v", job.Id, job.Failure)
	}
}

// checkFinalState checks that exactly the indexes that clients were told about exist, and nothing else.
func (world *world) checkFinalState(table *pb.Table) {
	var names []string
	keyspaceKeys := []string{metakv.MakeKeyspaceKey(world.table.KeyspaceId)}
	for _, index := range table.GetIndexes() {
		if index.State != pb.IndexState_INDEX_STATE_PUBLIC {
			world.reportViolation("G5: index %s remains in state %s", index.Name, index.State)
		}
		names, keyspaceKeys = append(names, index.Name), append(keyspaceKeys, metakv.MakeKeyspaceKey(index.KeyspaceId))
	}
	slices.Sort(names)
	slices.Sort(world.publicIndexNames)
	if table != nil {
		if !slices.Equal(names, world.publicIndexNames) {
			world.reportViolation("G5: the table has the indexes %v, but clients were told %v", names, world.publicIndexNames)
		}
		timestamp := world.issueTimestamp()
		world.waitForLocks(&pb.Span{StartKey: []byte{0}, EndKey: []byte{0xff}}, timestamp)
		world.checkIndexes(table, timestamp)
	}
	for _, prefix := range []string{"backfill/status/", "backfill/data/", metakv.RunOwnerPrefix, metakv.KeyspacePrefix} {
		entries, _, _ := world.metadata.List(context.Background(), prefix)
		for _, entry := range entries {
			// A keyspace under a lease is dropped with it.
			if entry.Lease == 0 && !slices.Contains(keyspaceKeys, entry.Key) {
				world.reportViolation("G5: key %q remains after all jobs have ended", entry.Key)
			}
		}
	}
}
