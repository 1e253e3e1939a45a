// Package owner elects one worker to plan index builds, change their schema states, supervise their
// subtasks, and finish or roll them back.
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

// Config holds the dependencies and settings of an owner candidate.
type Config struct {
	Name     string
	Runtime  concurrency.Runtime
	Metadata metakv.Store
	Mirror   *queue.Mirror
	KV       *kvclient.Client
	Cluster  Cluster
	Logger   *slog.Logger
	Sizing   Sizing
}

// term is one uninterrupted ownership.
type term struct {
	Config
	catalog *catalog.Catalog
	claim   *pb.Claim
	// drivers is guarded by the mirror's mutex.
	drivers []*driver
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
			config.Logger.Info("elected as the owner of index builds", "term", election.CreateRevision)
			isOwnerGauge.Set(1)
			current := &term{
				Config: config, catalog: catalog.New(config.Runtime, config.Metadata, config.Cluster),
				claim: &pb.Claim{Key: metakv.OwnerKey, FencingToken: election.CreateRevision},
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
		waitContext, cancel := config.Runtime.WithTimeout(ctx, supervisionInterval)
		_ = config.Mirror.WaitForState(waitContext, func(state *queue.State) bool { return state.Revision > revision })
		cancel()
	}
}

// driveJobs runs one driver per active job until the term ends.
func (term *term) driveJobs(ctx context.Context, reachability *takeover.ReachabilityMonitor) (hasResigned bool) {
	ctx, cancel := context.WithCancel(ctx)
	group, _ := concurrency.NewGroup(ctx, term.Runtime, 0)
	group.Go(func() error { term.repairRuns(ctx); return nil })
	group.Go(func() error { hasResigned = term.resignIfStoreIsUnreachable(ctx, reachability); return nil })
	for isElected := true; isElected; {
		var started []*driver
		err := term.Mirror.WaitForState(ctx, func(state *queue.State) bool {
			if isElected = state.Owner.CreateRevision == term.claim.FencingToken; isElected {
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
func (term *term) reconcileDrivers(state *queue.State) (started []*driver) {
	term.drivers = slices.DeleteFunc(term.drivers, func(current *driver) bool {
		job := state.GetJob(current.jobID)
		if current.cancelStep != nil && (job == nil || getEffectiveState(job.Record) != current.stepState) {
			current.cancelStep()
		}
		return job == nil
	})
	for _, job := range state.ListJobs() {
		if !slices.ContainsFunc(term.drivers, func(current *driver) bool { return current.jobID == job.Record.Id }) {
			started = append(started, &driver{term: term, jobID: job.Record.Id, logger: term.Logger.With("job_id", job.Record.Id)})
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
