// Package owner elects one worker to advance jobs step by step and to supervise their subtasks.
// A Kind decides what the steps are.
//
// Invariants:
//   - Every write is conditional on the election key and on the revision of the job or run record that the
//     decision was based on, and it rewrites that record. A stale decision therefore has no effect.
//   - The owner keeps no state that the queue lacks, except timers that affect only progress.
//   - A schema version and the job step that it completes commit in one transaction.
//   - The owner is not on the data path: claims and checkpoints continue without one.
package owner

import (
	"context"
	"log/slog"
	"slices"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/takeover"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// Cluster is the part of the meta leader that the owner needs.
type Cluster interface {
	catalog.Cluster
	// ListStores may be slightly out of date.
	ListStores(ctx context.Context) ([]*pb.StoreStatus, error)
}

// Kind is the owner's part of a kind of job. Its methods are called until the job is finished, with the newest
// record each time. ctx ends with the term, and when the job is paused, resumed or cancelled.
type Kind interface {
	// AdvanceJob performs driver.Job.Step or a part of it. A *pb.JobFailure starts the rollback, and other errors are retried.
	AdvanceJob(ctx context.Context, driver *Driver) error
	// RollBackJob undoes some or all of the job, and finally finishes it as rolled back. Every error is retried.
	RollBackJob(ctx context.Context, driver *Driver) error
}

// Config holds the dependencies and settings of an owner candidate.
type Config struct {
	Name     string
	Runtime  concurrency.Runtime
	Metadata metakv.Store
	Mirror   *queue.Mirror
	KV       *kvclient.Client
	Cluster  Cluster
	Logger   *slog.Logger
	Kinds    map[pb.JobKind]Kind
	// ListStoresBriefly is a cached metaclient.Client.ListStoresBriefly, for a kind that needs the stores all the time.
	ListStoresBriefly func(ctx context.Context) ([]*pb.StoreStatus, error)
	// Services run for the duration of each term.
	Services []func(ctx context.Context, term *Term)
}

// Term is one uninterrupted ownership.
type Term struct {
	Config
	Catalog *catalog.Catalog
	// Claim is the election, with which the owner fences its requests to stores.
	Claim *pb.Claim
	// drivers is guarded by the mirror's mutex.
	drivers []*Driver
}

// Run campaigns under lease, and acts as the owner while elected, until ctx ends. The ownership ends
// when the caller revokes the lease.
func Run(ctx context.Context, config Config, lease metakv.LeaseID) error {
	for reachability := new(takeover.ReachabilityMonitor); ; {
		var election metakv.Entry
		var revision int64
		err := config.Mirror.WaitForState(ctx, func(state *queue.State) bool {
			election, revision = state.Owner, state.Revision
			return !election.Exists() || election.Lease == lease
		})
		if err != nil {
			return err
		}
		if election.Exists() {
			config.Logger.Info("elected as the owner of jobs", "term", election.CreateRevision)
			isOwnerGauge.Set(1)
			current := &Term{
				Config: config, Catalog: catalog.New(config.Runtime, config.Metadata, config.Cluster),
				Claim: &pb.Claim{Key: metakv.OwnerKey, FencingToken: election.CreateRevision},
			}
			hasResigned := current.driveJobs(ctx, reachability)
			isOwnerGauge.Set(0)
			if hasResigned {
				_ = concurrency.Sleep(ctx, config.Runtime, takeover.CampaignDelay)
			}
			if ctx.Err() != nil {
				return ctx.Err()
			}
			continue
		}
		_, err = queue.CommitUntilKnown(ctx, config.Runtime, config.Metadata,
			[]metakv.Condition{metakv.RequireAbsent(metakv.OwnerKey)}, metakv.PutWithLease(metakv.OwnerKey, []byte(config.Name), lease))
		if err != nil {
			return err
		}
		// The mirror shows who won. The timeout covers an election that began and ended unseen.
		waitContext, cancel := config.Runtime.WithTimeout(ctx, SupervisionInterval)
		_ = config.Mirror.WaitForState(waitContext, func(state *queue.State) bool { return state.Revision > revision })
		cancel()
	}
}

// driveJobs runs one driver per active job until the term ends.
func (term *Term) driveJobs(ctx context.Context, reachability *takeover.ReachabilityMonitor) (hasResigned bool) {
	ctx, cancel := context.WithCancel(ctx)
	group, _ := concurrency.NewGroup(ctx, term.Runtime, 0)
	for _, runService := range term.Services {
		group.Go(func() error { runService(ctx, term); return nil })
	}
	group.Go(func() error { hasResigned = term.resignIfStoreIsUnreachable(ctx, reachability); return nil })
	for isElected := true; isElected; {
		var started []*Driver
		err := term.Mirror.WaitForState(ctx, func(state *queue.State) bool {
			if isElected = state.Owner.CreateRevision == term.Claim.FencingToken; isElected {
				started = term.reconcileDrivers(state)
			}
			return !isElected || len(started) > 0
		})
		if err != nil {
			break
		}
		for _, current := range started {
			group.Go(func() error { current.runJob(ctx); return nil })
		}
	}
	cancel()
	_ = group.Wait()
	return hasResigned
}

// reconcileDrivers interrupts the steps that a control has made obsolete, and returns a driver for
// each new job.
func (term *Term) reconcileDrivers(state *queue.State) (started []*Driver) {
	term.drivers = slices.DeleteFunc(term.drivers, func(current *Driver) bool {
		job := state.GetJob(current.JobID)
		if current.cancelStep != nil && (job == nil || getEffectiveState(job.Record) != current.stepState) {
			current.cancelStep()
		}
		return job == nil
	})
	for _, job := range state.ListJobs() {
		if !slices.ContainsFunc(term.drivers, func(current *Driver) bool { return current.JobID == job.Record.Id }) {
			started = append(started, &Driver{Term: term, JobID: job.Record.Id, Logger: term.Logger.With("job_id", job.Record.Id)})
		}
	}
	term.drivers = append(term.drivers, started...)
	return started
}

// getEffectiveState treats a queued job as running: the owner's first write starts it.
func getEffectiveState(job *pb.Job) pb.JobState {
	if job.State == pb.JobState_JOB_STATE_QUEUED {
		return pb.JobState_JOB_STATE_RUNNING
	}
	return job.State
}
