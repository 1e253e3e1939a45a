package simulation

import (
	"bytes"
	"context"
	"strings"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

func (world *world) getEntry(key string) metakv.Entry {
	return mustSucceed(world.metadata.Get(context.Background(), key))
}

func (world *world) isClaimLive(claim *pb.Claim) bool {
	return world.getEntry(claim.Key).CreateRevision == claim.FencingToken
}

// commit applies a transaction to etcd and checks its effect on the queue.
func (world *world) commit(conditions []metakv.Condition, operations []metakv.Operation) (metakv.CommitResult, error) {
	type subtaskWrite struct {
		key             string
		previous, claim metakv.Entry
		value           []byte
	}
	if world.cancellingRound != nil {
		world.cancellingRound.cancelBeforePublication(operations)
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
		// The event log holds real times.
		if strings.HasPrefix(operation.Key, "events/") {
			continue
		}
		world.traceHash = (world.traceHash ^ uint64(world.now) ^ hashText(operation.Key) ^ hashText(string(operation.Value))) * 0x100000001b3
		if operation.IsDelete {
			continue
		}
		if operation.Key == metakv.OwnerKey {
			world.recordOwner(string(operation.Value))
		}
		if strings.HasPrefix(operation.Key, "job-history/") {
			world.checkFinalRecord(decodeMessage(operation.Value, &pb.Job{}))
		}
	}
	for _, current := range subtaskWrites {
		if current.previous.Exists() {
			world.checkSubtaskWrite(decodeMessage(current.previous.Value, &pb.Subtask{}), decodeMessage(current.value, &pb.Subtask{}), current.claim)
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
			world.statistics.SubtaskSplitCount++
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

// checkRequest checks what a worker sends to a store.
func (world *world) checkRequest(request any) {
	switch request := request.(type) {
	case *pb.ScanBlocksRequest:
		world.countConfirmedSpans(request)
		if request.JobId != 0 {
			world.checkScanRequest(request)
		}
	case *pb.PutFileRequest:
		if request.JobId != 0 {
			world.checkFileRequest(request)
		}
	case *pb.IngestRequest:
		if strings.HasPrefix(request.Claim.Key, "backfill/") {
			world.checkIngestRequest(request)
		}
	}
}

func (world *world) countResponse(response any) {
	if bulk, isBulk := response.(*pb.BulkResponse); isBulk {
		for _, result := range bulk.Results {
			world.countResponse(result)
		}
	}
	if rejected, hasError := response.(interface{ GetError() *pb.Error }); hasError {
		switch rejected.GetError().GetCode() {
		case pb.ErrorCode_ERROR_CODE_STALE_EPOCH:
			world.statistics.StaleEpochCount++
		case pb.ErrorCode_ERROR_CODE_STALE_TOKEN:
			world.statistics.StaleTokenCount++
		default:
		}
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
	if request.Kind == pb.FileKind_FILE_KIND_RUN && (world.config.RunsRewrites || world.config.AddsForeignKeys) {
		limit *= rewrittenKeyspaceCount
	} else if request.Kind == pb.FileKind_FILE_KIND_RUN {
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
	subtask := decodeMessage(world.getEntry(strings.Replace(request.Claim.Key, "/claims/", "/subtasks/", 1)).Value, &pb.Subtask{})
	for _, ingest := range request.Ingests {
		if bytes.Compare(ingest.Segment.Span.StartKey, subtask.NextKey) < 0 {
			world.reportViolation("G4: subtask %d ingests below its checkpoint", subtask.Id)
		}
	}
}

// checkFinalRecord checks G4 and G5 at the moment a job ends, and puts G2 to the test.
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
	if job.Counters.RescannedRowCount > 0 && !world.mayLoseRuns {
		world.reportViolation("G4: job %d scanned %d rows again, although no store failed", job.Id, job.Counters.RescannedRowCount)
	}
	if job.State == pb.JobState_JOB_STATE_SUCCEEDED {
		world.statistics.PublicCount++
		if world.drawFault(world.config.PublicationPowerLossProbability) {
			world.cutPowerOfAllStores()
		}
		return
	}
	world.statistics.RollbackCount++
	switch kind := job.Failure.GetKind(); {
	case job.Kind == pb.JobKind_JOB_KIND_TABLE_CHANGE: // rewriteTable knows the reasons.
	case job.Kind == pb.JobKind_JOB_KIND_IMPORT: // importRound knows the reasons.
	case kind == pb.FailureKind_FAILURE_KIND_CANCELLED && world.config.ControlWeight > 0:
	case kind == pb.FailureKind_FAILURE_KIND_DUPLICATE_KEY && world.mayHaveDuplicateCodes:
		world.statistics.DuplicateKeyCount++
	case kind == pb.FailureKind_FAILURE_KIND_INSUFFICIENT_SPACE && world.wasDiskFull:
	case kind == pb.FailureKind_FAILURE_KIND_TABLE_CHANGED && world.isTableDropped:
	default:
		world.reportViolation("G5: job %d rolled back without a reason: %v", job.Id, job.Failure)
	}
}
