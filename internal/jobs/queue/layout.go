// Package queue is the durable state of jobs in etcd: their records, plans, subtasks, claims and
// runs. Client submits, controls and reports jobs; Mirror gives the owner and the workers a
// consistent, watched copy.
//
// Invariants:
//   - Every write of a job record is conditional on the record's previous revision, so a delayed or
//     repeated write never applies twice.
//   - A claim is a key under its worker's lease, and its create revision is the fencing token.
//   - A subtask's next_key advances only in a transaction that is conditional on the live claim.
//   - Only a running job has claims: the transaction that leaves that state deletes them.
//   - The runs of a job never overlap.
//   - One transaction deletes all keys of a job and writes its final record to the history.
package queue

import (
	"fmt"
	"slices"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc/pb"
)

// RowLimitSetting names the cluster-wide limit on rows per second and phase. 0 = no limit.
const RowLimitSetting = "index_build_max_rows_per_second"

// The etcd layout. A Mirror watches rootPrefix, which includes metakv.OwnerKey. A status query
// reads only statusPrefix and historyPrefix.
const (
	rootPrefix   = metakv.JobQueuePrefix
	lastJobIDKey = rootPrefix + "last-job-id"
	workerPrefix = rootPrefix + "workers/"
	// statusPrefix/JOB/{job, subtasks/ID, claims/ID}
	statusPrefix = rootPrefix + "status/"
	// dataPrefix/JOB/{pages/INDEX, runs/NAME, obsolete/NAME}
	dataPrefix = rootPrefix + "data/"
	// partsPrefix/JOB/SUBTASK/NAME holds the output of a subtask, such as an unfinished combine. No one watches it.
	partsPrefix = "combined-parts/"
	// inputPrefix/JOB/ holds the part of a submission that is too large for its record. No one watches it.
	inputPrefix   = "job-inputs/"
	historyPrefix = "job-history/"
	rowLimitKey   = metakv.SettingPrefix + RowLimitSetting
)

const (
	maxJobEventCount     = 200
	maxSubtaskEventCount = 4
	// historyLength is the number of later jobs after which a final record is deleted.
	historyLength = 1000
)

func makeStatusPrefix(jobID uint64) string { return fmt.Sprintf("%s%010d/", statusPrefix, jobID) }
func makeDataPrefix(jobID uint64) string   { return fmt.Sprintf("%s%010d/", dataPrefix, jobID) }
func makeHistoryKey(jobID uint64) string   { return fmt.Sprintf("%s%010d", historyPrefix, jobID) }

// MakeJobKey returns the key of an active job's record.
func MakeJobKey(jobID uint64) string { return makeStatusPrefix(jobID) + "job" }

// MakeSubtaskKey returns the key of a subtask's record.
func MakeSubtaskKey(jobID, subtaskID uint64) string {
	return fmt.Sprintf("%ssubtasks/%d", makeStatusPrefix(jobID), subtaskID)
}

// MakeClaimKey returns the key of a subtask's claim. Its value is the worker's name.
func MakeClaimKey(jobID, subtaskID uint64) string {
	return fmt.Sprintf("%sclaims/%d", makeStatusPrefix(jobID), subtaskID)
}

// MakePageKey returns the key of a page of a job's plan.
func MakePageKey(jobID uint64, pageIndex uint32) string {
	return fmt.Sprintf("%spages/%d", makeDataPrefix(jobID), pageIndex)
}

// MakeRunKey returns the key of a committed run.
func MakeRunKey(jobID uint64, name string) string { return makeDataPrefix(jobID) + "runs/" + name }

// MakeObsoleteKey returns the key of a pb.Run that lists files for the owner to delete.
func MakeObsoleteKey(jobID uint64, name string) string {
	return makeDataPrefix(jobID) + "obsolete/" + name
}

// MakeJobPartsPrefix returns the common prefix of MakePartsPrefix for all subtasks of a job.
func MakeJobPartsPrefix(jobID uint64) string { return fmt.Sprintf("%s%010d/", partsPrefix, jobID) }

// MakePartsPrefix returns the prefix of the pb.RunPart records that a combine subtask has committed.
func MakePartsPrefix(jobID, subtaskID uint64) string {
	return fmt.Sprintf("%s%d/", MakeJobPartsPrefix(jobID), subtaskID)
}

// MakeResultKey returns the key, under MakePartsPrefix, of a result that is too large for a subtask's watched record.
func MakeResultKey(jobID, subtaskID uint64) string {
	return MakePartsPrefix(jobID, subtaskID) + "result"
}

// MakeHoldKey returns the key with which a job keeps a snapshot from garbage collection.
func MakeHoldKey(jobID uint64) string { return fmt.Sprintf("%sjob-%d", metakv.ReaderHoldPrefix, jobID) }

// MakeInputPrefix returns the prefix of keys that a job's kind names, and that end with the job.
func MakeInputPrefix(jobID uint64) string { return fmt.Sprintf("%s%010d/", inputPrefix, jobID) }

// MakeScanGroupKey returns the key of a pb.ScanGroup.
func MakeScanGroupKey(jobID uint64, groupIndex uint32) string {
	return fmt.Sprintf("%sscan-groups/%d", MakeInputPrefix(jobID), groupIndex)
}

// MakeWorkerKey returns the key of a worker's registration.
func MakeWorkerKey(name string) string { return workerPrefix + name }

// Record is a message that the queue stores.
type Record interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT(data []byte) error
}

// Encode returns the stored form of record.
func Encode(record Record) []byte {
	data, err := record.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", record, err))
	}
	return data
}

func decodeRecord(entry metakv.Entry, record Record) error {
	if err := record.UnmarshalVT(entry.Value); err != nil {
		return fmt.Errorf("decode key %q: %w", entry.Key, err)
	}
	return nil
}

// MakeJobOperations returns the operations that store job. The caller makes them conditional on the
// revision of the previous record.
func MakeJobOperations(job *pb.Job) []metakv.Operation {
	if job.IsFinished() {
		operations := []metakv.Operation{
			metakv.Put(makeHistoryKey(job.Id), encodeJob(job)),
			metakv.DeletePrefix(makeStatusPrefix(job.Id)),
			metakv.DeletePrefix(makeDataPrefix(job.Id)),
			metakv.DeletePrefix(MakeJobPartsPrefix(job.Id)),
			metakv.DeletePrefix(MakeInputPrefix(job.Id)),
			metakv.Delete(metakv.MakeRunOwnerKey(job.Id)),
			metakv.Delete(MakeHoldKey(job.Id)),
			metakv.Delete(metakv.MakeProtectionKey(job.Id)),
		}
		if job.Id > historyLength {
			operations = append(operations, metakv.Delete(makeHistoryKey(job.Id-historyLength)))
		}
		return operations
	}
	operations := []metakv.Operation{metakv.Put(MakeJobKey(job.Id), encodeJob(job))}
	if job.State != pb.JobState_JOB_STATE_RUNNING {
		operations = append(operations, metakv.DeletePrefix(makeStatusPrefix(job.Id)+"claims/"))
	}
	return operations
}

// PutNewSubtask completes a subtask that has only its kind and its spans, and returns the operation that stores it.
func PutNewSubtask(jobID, subtaskID uint64, subtask *pb.Subtask) metakv.Operation {
	subtask.Id, subtask.NextKey, subtask.Counters = subtaskID, subtask.Span.StartKey, &pb.JobCounters{}
	return metakv.Put(MakeSubtaskKey(jobID, subtaskID), Encode(subtask))
}

// AddJobEvent appends to the job's bounded timeline.
func AddJobEvent(job *pb.Job, now time.Time, kind, format string, arguments ...any) {
	job.Events = appendEvent(job.Events, maxJobEventCount/2, now, kind, fmt.Sprintf(format, arguments...))
}

// AddSubtaskEvent appends to the subtask's bounded timeline.
func AddSubtaskEvent(subtask *pb.Subtask, now time.Time, kind, format string, arguments ...any) {
	subtask.Events = appendEvent(subtask.Events, maxSubtaskEventCount, now, kind, fmt.Sprintf(format, arguments...))
}

func appendEvent(events []*pb.JobEvent, limit int, now time.Time, kind, message string) []*pb.JobEvent {
	return append(trimEvents(events, limit-1), &pb.JobEvent{UnixMilliseconds: now.UnixMilli(), Kind: kind, Message: message})
}

// trimEvents removes the oldest events beyond limit, those of claims first.
func trimEvents(events []*pb.JobEvent, limit int) []*pb.JobEvent {
	excessCount := len(events) - limit
	events = slices.DeleteFunc(events, func(event *pb.JobEvent) bool {
		if excessCount <= 0 || event.Kind != ClaimEventKind {
			return false
		}
		excessCount--
		return true
	})
	return events[max(excessCount, 0):]
}

// StartRollback moves a job that is not finished to rolling_back, unless it is irreversible. It keeps an earlier cause.
func StartRollback(job *pb.Job, now time.Time, failure *pb.JobFailure) {
	if job.State == pb.JobState_JOB_STATE_ROLLING_BACK || job.IsIrreversible {
		return
	}
	job.State, job.Failure = pb.JobState_JOB_STATE_ROLLING_BACK, failure
	job.IsPausedByFullDisk, job.WaitReason = false, ""
	AddJobEvent(job, now, "rollback", "%s", failure.Message)
}

// ResumeJob moves a paused job back to queued or running.
func ResumeJob(job *pb.Job, now time.Time, reason string) {
	job.State = pb.JobState_JOB_STATE_RUNNING
	if job.OwnerTerm == 0 {
		job.State = pb.JobState_JOB_STATE_QUEUED
	}
	job.IsPausedByFullDisk, job.WaitReason = false, ""
	AddJobEvent(job, now, resumeEventKind, "%s", reason)
}
