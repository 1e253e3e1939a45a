package tableimport

import (
	"context"
	"errors"
	"fmt"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/csvinput"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	clientClaimPrefix = "import-clients/"
	// clientLeaseTTL is how long a job outlives a client that crashes before it has added all files.
	clientLeaseTTL    = 30 * time.Second
	leaseCloseTimeout = 2 * time.Second
)

var errSubmissionEnded = errors.New("the job has ended, or the client's lease has expired")

// Submission is a job that waits for its files. It is not safe for concurrent use.
type Submission struct {
	JobID   uint64
	meta    *metaclient.Client
	kv      *kvclient.Client
	session *metakv.Session
	claim   *pb.Claim
	sources []*pb.ImportFile
}

// BeginSubmission queues an import into table. The caller adds files, and then calls Finish and Close. It fails with
// catalog.ErrTableNotEmpty or catalog.ErrTableBusy, among others.
func BeginSubmission(ctx context.Context, meta *metaclient.Client, kv *kvclient.Client, table catalog.Table, format csvinput.Format) (_ *Submission, err error) {
	submission := &Submission{meta: meta, kv: kv}
	if err := errors.Join(table.CheckReplaceable(), meta.RequireFeature(ctx, clusterversion.ImportJob)); err != nil {
		return nil, err
	}
	if format.BlankRows == csvinput.BlankRowsKeep {
		if err := meta.RequireFeature(ctx, clusterversion.BlankImportRows); err != nil {
			return nil, err
		}
	}
	if format.BitValues == csvinput.BitValuesBytes {
		if err := meta.RequireFeature(ctx, clusterversion.ImportedBitBytes); err != nil {
			return nil, err
		}
	}
	details, err := csvinput.MakeDetails(table.Table, format)
	if err != nil {
		return nil, err
	}
	if err := table.CheckEmpty(ctx, submission.kv); err != nil {
		return nil, err
	}
	if details.FirstAutoIncrement, err = catalog.New(meta.Runtime, meta.KV, meta).GetAutoIncrement(ctx, table.Table); err != nil {
		return nil, err
	}
	details.FirstAutoIncrement = max(details.FirstAutoIncrement, table.MinAutoIncrement)
	if submission.session, err = metakv.NewSession(ctx, meta.Runtime, meta.KV, clientLeaseTTL); err != nil {
		return nil, err
	}
	claimKey := fmt.Sprintf("%s%016x", clientClaimPrefix, uint64(submission.session.GetLease()))
	claim, err := submission.createKey(ctx, metakv.PutWithLease(claimKey, nil, submission.session.GetLease()))
	if err == nil {
		submission.claim = &pb.Claim{Key: claimKey, FencingToken: claim.CreateRevision}
		details.ClientClaim = submission.claim
		submission.JobID, err = queue.NewClient(meta.Runtime, meta.KV).SubmitJob(ctx, table.Table, &pb.Job{Kind: pb.JobKind_JOB_KIND_IMPORT, Details: &pb.Job_Import{Import: details}})
	}
	if err != nil {
		submission.Close(ctx)
		return nil, err
	}
	return submission, nil
}

// createKey returns the key's entry, which may be older than the call.
func (submission *Submission) createKey(ctx context.Context, put metakv.Operation, conditions ...metakv.Condition) (metakv.Entry, error) {
	if _, err := queue.CommitUntilKnown(ctx, submission.meta.Runtime, submission.meta.KV, append(conditions, metakv.RequireAbsent(put.Key)), put); err != nil {
		return metakv.Entry{}, err
	}
	entry, err := submission.meta.KV.Get(ctx, put.Key)
	if err == nil && !entry.Exists() {
		err = errSubmissionEnded
	}
	return entry, err
}

// createJobKey writes a key that the end of the job deletes, unless the job has ended.
func (submission *Submission) createJobKey(ctx context.Context, put metakv.Operation) error {
	job, err := submission.meta.KV.Get(ctx, queue.MakeJobKey(submission.JobID))
	if err != nil {
		return err
	}
	if !job.Exists() {
		return errSubmissionEnded
	}
	_, err = submission.createKey(ctx, put, metakv.RequireCreatedAt(job.Key, job.CreateRevision))
	return err
}

// AddURL adds the files that the workers find at rawURL. Messages use name instead of the URL, unless it is empty.
func (submission *Submission) AddURL(name, rawURL string) {
	submission.sources = append(submission.sources, &pb.ImportFile{Name: name, Url: rawURL})
}

// Finish starts the job, which then no longer needs this process.
func (submission *Submission) Finish(ctx context.Context) error {
	pages := makePages(submission.JobID, sourceList, submission.sources)
	for _, page := range pages {
		if err := submission.createJobKey(ctx, page); err != nil {
			return err
		}
	}
	return queue.NewClient(submission.meta.Runtime, submission.meta.KV).UpdateJob(ctx, submission.JobID, func(job *pb.Job) error {
		if details := job.GetImport(); details != nil {
			details.ClientClaim, details.SourcePageCount = nil, uint32(len(pages))
		}
		return nil
	})
}

// Close makes the job fail unless Finish has succeeded.
func (submission *Submission) Close(ctx context.Context) {
	closeSession(ctx, submission.meta.Runtime, submission.session)
}

func closeSession(ctx context.Context, runtime concurrency.Runtime, session *metakv.Session) {
	ctx, cancel := runtime.WithTimeout(context.WithoutCancel(ctx), leaseCloseTimeout)
	defer cancel()
	// If this fails, the lease expires.
	_ = session.Close(ctx)
}

// waitForClient returns once the job has changed or the client's claim is checked. The rollback for an ended claim
// cannot overtake Finish, because it is conditional on the job's revision.
func waitForClient(ctx context.Context, driver *owner.Driver) error {
	if _, err := driver.WaitForSnapshot(ctx, func(*queue.Job) bool { return false }); errors.Is(err, owner.ErrConflict) {
		return nil
	} else if err != nil {
		return err
	}
	claim := driver.Job.GetImport().ClientClaim
	entry, err := driver.Metadata.Get(ctx, claim.Key)
	if err != nil {
		return err
	}
	if entry.CreateRevision != claim.FencingToken {
		return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_CANCELLED, "the client of job %d has stopped before it had uploaded its files", driver.JobID)
	}
	return driver.SuperviseClaims(ctx, &owner.Snapshot{})
}
