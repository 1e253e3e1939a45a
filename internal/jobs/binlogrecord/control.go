package binlogrecord

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"rangefill/internal/cluster/binlog"
	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// The defaults and the limits of pb.BinlogOptions.
const (
	DefaultRetention = 24 * time.Hour
	DefaultMaxLag    = 24 * time.Hour
	minRetention     = time.Second
	// minMaxLag outlasts a change of owner and several checkpoints.
	minMaxLag   = 10 * time.Second
	maxDuration = 366 * 24 * time.Hour
)

// Controller enables and disables the binlog. Its methods can be repeated after an interruption.
type Controller struct {
	runtime  concurrency.Runtime
	metadata metakv.Store
	catalog  *catalog.Catalog
	jobs     *queue.Client
}

// NewController returns a Controller.
func NewController(runtime concurrency.Runtime, metadata metakv.Store, cluster catalog.Cluster) *Controller {
	return &Controller{runtime: runtime, metadata: metadata, catalog: catalog.New(runtime, metadata, cluster), jobs: queue.NewClient(runtime, metadata)}
}

// Options are the arguments of Enable. A zero value keeps the setting of an existing log, and otherwise selects the default.
type Options struct {
	Retention, MaxLag time.Duration
	TablePatterns     []string
}

// Validate returns an error that names the flag of `binlog enable`.
func (options Options) Validate() error {
	if options.Retention != 0 && (options.Retention < minRetention || options.Retention > maxDuration) {
		return fmt.Errorf("--retention=%s (expected from %s to %s)", options.Retention, minRetention, maxDuration)
	}
	if options.MaxLag != 0 && (options.MaxLag < minMaxLag || options.MaxLag > maxDuration) {
		return fmt.Errorf("--max-lag=%s (expected from %s to %s)", options.MaxLag, minMaxLag, maxDuration)
	}
	_, err := parseFilter(options.TablePatterns)
	return err
}

// applyTo completes options from current, which may be nil.
func (options Options) applyTo(current *pb.BinlogOptions) *pb.BinlogOptions {
	next := &pb.BinlogOptions{
		RetentionSeconds: cmp.Or(uint64(options.Retention/time.Second), current.GetRetentionSeconds(), uint64(DefaultRetention/time.Second)),
		MaxLagSeconds:    cmp.Or(uint64(options.MaxLag/time.Second), current.GetMaxLagSeconds(), uint64(DefaultMaxLag/time.Second)),
		TablePatterns:    slices.Compact(slices.Sorted(slices.Values(options.TablePatterns))),
	}
	if len(next.TablePatterns) == 0 {
		next.TablePatterns = current.GetTablePatterns()
	}
	return next
}

// Enable returns once the log exists, and has every later commit. It changes the durations of a log that is being recorded,
// and replaces one that has failed.
func (controller *Controller) Enable(ctx context.Context, options Options) (*pb.BinlogSettings, error) {
	if err := cmp.Or(options.Validate(), controller.catalog.RequireFeature(ctx, clusterversion.Binlog)); err != nil {
		return nil, err
	}
	hasSubmitted := false
	for backoff := (concurrency.Backoff{Limit: 50 * time.Millisecond}); ; {
		settings, err := binlog.ReadSettings(ctx, controller.metadata)
		if err != nil {
			return nil, err
		}
		if settings.JobId != 0 && settings.KeyspaceId == 0 && settings.Failure == "" {
			// accept-old-meta ends a job without its rollback.
			job, err := controller.jobs.GetStatus(ctx, settings.JobId)
			if err != nil {
				return nil, err
			}
			settings.Failure = job.Error
		}
		next := options.applyTo(settings.Options)
		switch {
		case hasSubmitted && (settings.JobId == 0 || settings.Failure != ""):
			return nil, errors.New("the binlog has not started: " + cmp.Or(settings.Failure, "another command has disabled it"))
		case settings.JobId == 0 || settings.Failure != "":
			hasSubmitted, err = controller.submitJob(ctx, settings, next)
		case !slices.Equal(next.TablePatterns, settings.Options.TablePatterns):
			return nil, fmt.Errorf("the binlog is enabled with --tables=%q; to change that, disable it first, after which its consumers need a new dump", settings.Options.TablePatterns)
		case !next.EqualVT(settings.Options):
			settings.Options = next
			_, err = queue.CommitUntilKnown(ctx, controller.runtime, controller.metadata, []metakv.Condition{settings.IsUnchanged}, binlog.PutSettings(settings.BinlogSettings))
		case settings.KeyspaceId != 0:
			return settings.BinlogSettings, controller.catalog.PersistOnMajority(ctx)
		default:
			err = backoff.Wait(ctx, controller.runtime)
		}
		if err != nil {
			return nil, err
		}
	}
}

// submitJob removes the log of previous, if there is one, and queues the job of a new one.
func (controller *Controller) submitJob(ctx context.Context, previous binlog.Settings, options *pb.BinlogOptions) (isSubmitted bool, _ error) {
	job := &pb.Job{Kind: pb.JobKind_JOB_KIND_BINLOG}
	conditions, operations, err := controller.jobs.PrepareSubmission(ctx, nil, job)
	if err != nil {
		return false, err
	}
	next := &pb.BinlogSettings{SourceUuid: previous.SourceUuid, OriginTimestamp: previous.OriginTimestamp, JobId: job.Id, Options: options}
	if next.SourceUuid == nil {
		// A random UUID, of version 4.
		next.SourceUuid = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, controller.runtime.Uint64()&^0xf000|0x4000), controller.runtime.Uint64()>>2|1<<63)
		// An old copy of meta may have forgotten a log. Its consumers must find that this one lacks earlier transactions.
		if next.OriginTimestamp, err = metakv.ReadLossTimestamp(ctx, controller.metadata); err != nil {
			return false, err
		}
	}
	result, err := queue.CommitUntilKnown(ctx, controller.runtime, controller.metadata, append(conditions, previous.IsUnchanged), slices.Concat(operations, replaceLog(previous, next))...)
	if err != nil || previous.JobId == 0 {
		return result.IsApplied, err
	}
	return result.IsApplied, controller.finishJob(ctx, previous.JobId, previous.Failure)
}

// replaceLog returns the operations that store next, and release all that the log of previous holds.
func replaceLog(previous binlog.Settings, next *pb.BinlogSettings) []metakv.Operation {
	operations := []metakv.Operation{binlog.PutSettings(next), catalog.ReleaseSchemaChanges(), metakv.Delete(metakv.MakeProtectionKey(previous.JobId))}
	if previous.KeyspaceId != 0 {
		operations = append(operations, metakv.DropKeyspace(previous.KeyspaceId)...)
	}
	return operations
}

// Disable deletes the log and ends its job. It needs no worker and no range.
func (controller *Controller) Disable(ctx context.Context) (wasEnabled bool, _ error) {
	var jobID uint64
	for {
		settings, err := binlog.ReadSettings(ctx, controller.metadata)
		if err != nil {
			return false, err
		}
		if settings.JobId == 0 {
			break
		}
		next := &pb.BinlogSettings{SourceUuid: settings.SourceUuid, OriginTimestamp: settings.OriginTimestamp}
		if _, err := queue.CommitUntilKnown(ctx, controller.runtime, controller.metadata, []metakv.Condition{settings.IsUnchanged}, replaceLog(settings, next)...); err != nil {
			return false, err
		}
		jobID = settings.JobId
	}
	if jobID == 0 {
		return false, nil
	}
	if err := controller.finishJob(ctx, jobID, ""); err != nil {
		return true, err
	}
	return true, controller.catalog.PersistOnMajority(ctx)
}

// finishJob ends the job of a log that is disabled or, if failure is set, has failed. Only a running job would end by itself.
func (controller *Controller) finishJob(ctx context.Context, jobID uint64, failure string) error {
	err := controller.jobs.UpdateJob(ctx, jobID, func(job *pb.Job) error {
		if job.IsFinished() || job.Failure != nil {
			return nil
		}
		job.State, job.WaitReason, job.FinishedUnixMilliseconds = pb.JobState_JOB_STATE_SUCCEEDED, "", controller.runtime.Now().UnixMilli()
		if failure != "" {
			job.State, job.Failure = pb.JobState_JOB_STATE_ROLLED_BACK, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_BINLOG, "%s", failure)
		}
		return nil
	})
	if errors.Is(err, queue.ErrJobNotFound) {
		return nil
	}
	return err
}
