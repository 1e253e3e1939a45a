package indexverify

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/txn"
	"rangefill/internal/cluster/verify"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// workerCheckInterval is the period in which a client checks that a worker is left to run its job.
	workerCheckInterval = time.Second
	cancelTimeout       = 5 * time.Second
	// localSpanRowCount keeps one read in the calling process far below slotIdleTimeout.
	localSpanRowCount = 1 << 20
)

var errNoWorker = errors.New("no worker can run a verification")

// ErrIndexNotFound means that the table has no public index with the name.
var ErrIndexNotFound = errors.New("public index not found")

// MismatchKind classifies a Mismatch.
type MismatchKind string

// The kinds of mismatches.
const (
	// Missing is a row without its entry.
	Missing MismatchKind = "missing"
	// Extra is an entry without a row.
	Extra MismatchKind = "extra"
	// Stale is an entry whose row has other values.
	Stale MismatchKind = "stale"
	// Duplicate is an entry of a unique index with the same value as another.
	Duplicate MismatchKind = "duplicate"
)

// Mismatch names one wrong or absent entry.
type Mismatch struct {
	Kind MismatchKind `json:"kind"`
	// Entry has the indexed values and the primary key.
	Entry string `json:"entry"`
	// Key is the entry's key in hexadecimal.
	Key string `json:"key"`
}

// IndexReport is the result of CheckIndex.
type IndexReport struct {
	Table      string `json:"table"`
	Index      string `json:"index"`
	Timestamp  uint64 `json:"timestamp"`
	RowCount   uint64 `json:"row_count"`
	EntryCount uint64 `json:"entry_count"`
	// EntryBytes is the summed length of the entries, uncompressed.
	EntryBytes uint64 `json:"entry_bytes"`
	IsVerified bool   `json:"is_verified"`
	// Mismatches are all there are, unless IsTruncated.
	Mismatches  []Mismatch `json:"mismatches"`
	IsTruncated bool       `json:"is_truncated"`
	// WarningCount counts the rows whose indexed value is truncated or causes another warning. WarningEntries names the first.
	WarningCount   uint64   `json:"warning_count"`
	WarningEntries []string `json:"warning_entries"`
	// JobID is 0 if the calling process made the comparison.
	JobID uint64 `json:"job_id"`
}

// CheckIndex is CheckAndMarkIndex for the current version of a table.
func CheckIndex(ctx context.Context, meta *metaclient.Client, database, tableName, indexName string) (*IndexReport, error) {
	table, err := catalog.New(concurrency.System, meta.KV, meta).GetTable(ctx, database, tableName)
	if err != nil {
		return nil, err
	}
	return CheckAndMarkIndex(ctx, meta, table, indexName)
}

func findPublicIndex(table catalog.Table, indexName string) (*pb.Index, error) {
	index := table.FindIndex(indexName)
	if index.GetState() != pb.IndexState_INDEX_STATE_PUBLIC {
		return nil, fmt.Errorf("%w: %s on %s", ErrIndexNotFound, indexName, table.GetQualifiedName())
	}
	return index, nil
}

// CheckAndMarkIndex compares a public index with its table, and records in the catalog whether queries may read it.
// A mismatch is part of the report, not an error. It fails during a long outage.
//
// The comparison is a job, which continues if ctx ends. If no worker can run one, the calling process does the work.
func CheckAndMarkIndex(ctx context.Context, meta *metaclient.Client, table catalog.Table, indexName string) (*IndexReport, error) {
	return checkIndexInSlot(ctx, meta, table, indexName, nil)
}

func checkIndexInSlot(ctx context.Context, meta *metaclient.Client, table catalog.Table, indexName string, slot *verificationSlot) (*IndexReport, error) {
	index, err := findPublicIndex(table, indexName)
	if err != nil {
		return nil, err
	}
	comparison, err := newComparison(kvclient.Connect(meta), table.Table, index)
	if err != nil {
		return nil, err
	}
	var result *pb.VerificationResult
	var job *pb.Job
	err = verify.RunWhileAvailable(ctx, meta, comparison.listKeyspaceIDs(), func(ctx context.Context) (err error) {
		job, err = runJob(ctx, meta, table.Table, index)
		if result = job.GetVerificationResult(); errors.Is(err, errNoWorker) {
			result, err = comparison.runLocally(ctx, meta, slot)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	report := &IndexReport{
		Table: table.GetQualifiedName(), Index: index.Name, JobID: job.GetId(), Timestamp: result.Timestamp,
		RowCount: result.RowCount, EntryCount: result.EntryCount, EntryBytes: result.EntryBytes,
		IsVerified: result.IsVerified, Mismatches: []Mismatch{}, IsTruncated: result.IsTruncated,
		WarningCount: result.WarningCount, WarningEntries: []string{},
	}
	for _, entry := range result.WarningEntries {
		report.WarningEntries = append(report.WarningEntries, comparison.formatEntry(entry))
	}
	for _, mismatch := range result.Mismatches {
		report.Mismatches = append(report.Mismatches,
			Mismatch{Kind: MismatchKind(mismatch.Kind), Entry: comparison.formatEntry(mismatch.Entry), Key: hex.EncodeToString(mismatch.Entry)})
	}
	return report, nil
}

// runJob returns the final record of a successful verification job.
func runJob(ctx context.Context, meta *metaclient.Client, table *pb.Table, index *pb.Index) (*pb.Job, error) {
	client := queue.NewClient(concurrency.System, meta.KV)
	if err := requireWorker(ctx, client); err != nil {
		return nil, err
	}
	// Delete with clusterversion.Oldest.
	if err := meta.RequireFeature(ctx, clusterversion.VerificationJobs); err != nil {
		return nil, errors.Join(errNoWorker, err)
	}
	jobID, err := client.SubmitJob(ctx, table, &pb.Job{Kind: pb.JobKind_JOB_KIND_INDEX_VERIFY, Indexes: []*pb.Index{index}})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for concurrency.Sleep(ctx, concurrency.System, workerCheckInterval) == nil {
			if err := requireWorker(ctx, client); errors.Is(err, errNoWorker) {
				cancel(err)
			}
		}
	}()
	job, err := client.WaitForFinalRecord(ctx, jobID)
	if cause := context.Cause(ctx); err != nil && (errors.Is(cause, errNoWorker) || errors.Is(cause, verify.ErrLongOutage)) {
		cancelContext, stop := context.WithTimeout(context.WithoutCancel(ctx), cancelTimeout)
		defer stop()
		// If this fails, the job only repeats work.
		_ = client.Cancel(cancelContext, jobID)
		return nil, cause
	}
	if job.GetFailure() != nil {
		return nil, job.Failure
	}
	return job, err
}

func requireWorker(ctx context.Context, client *queue.Client) error {
	workers, err := client.ListWorkers(ctx)
	if err == nil && len(workers) == 0 {
		return errNoWorker
	}
	return err
}

// runLocally performs all passes in this process, without checkpoints.
func (comparison *comparison) runLocally(ctx context.Context, meta *metaclient.Client, slot *verificationSlot) (result *pb.VerificationResult, err error) {
	err = verify.WithSnapshot(ctx, meta, comparison.kv, func(snapshot *txn.Transaction) error {
		subtasks, _, err := comparison.planSubtasks(ctx, 1, sizing.Options{SubtaskRowCount: localSpanRowCount})
		for pass := makeFirstPass(snapshot.GetStartTimestamp()); err == nil && result == nil; {
			var mutex sync.Mutex
			digests, renewSlot := make([]spanDigest, len(subtasks)), slot.makeResponseHandler(ctx, len(subtasks))
			group, groupContext := concurrency.NewGroup(ctx, concurrency.System, runtime.GOMAXPROCS(0))
			for position, subtask := range subtasks {
				digests[position] = spanDigest{newDigest(pass), subtask.Span}
				group.Go(func() error {
					_, err := comparison.digestSpan(groupContext, pass, digests[position].EntryDigest, kvclient.ScanOptions{Span: subtask.Span})
					mutex.Lock()
					defer mutex.Unlock()
					renewSlot()
					return err
				})
			}
			if err = group.Wait(); err == nil {
				pass, result, err = comparison.finishPass(ctx, pass, digests)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return result, comparison.recordResult(ctx, catalog.New(concurrency.System, meta.KV, meta), result)
}
