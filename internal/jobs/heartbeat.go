package jobs

import (
	"context"
	"errors"
	"slices"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// heartbeatPrefix/NAME is attached to a worker's lease. No one watches it. Its value is the number of
	// heartbeats that the worker may miss.
	heartbeatPrefix = "worker-heartbeats/"
	// The interval grows with the number of workers, which bounds the write rate in etcd.
	minHeartbeatInterval       = 200 * time.Millisecond
	heartbeatIntervalPerWorker = 10 * time.Millisecond
	minMissedHeartbeatLimit    = 5
	// toleranceDuration is the life of a lease after which a worker's earlier losses are forgotten.
	toleranceDuration = 10 * time.Minute
)

// failureDetector ends the lease of a dead or paused worker before it expires, once this worker
// runs out of work. The owner observes all workers, and the others observe the owner.
//
// A revocation is as safe as an expiry. Silence is counted in the observer's own heartbeats, so an outage
// of etcd or a pause of the observer suspects no one. See journal/early-takeover.md.
type failureDetector struct {
	NodeConfig
	mirror *queue.Mirror
	lease  metakv.LeaseID
	// missedLimit is published for the observers of this worker.
	missedLimit uint64
	observed    map[string]observedHeartbeat
}

type observedHeartbeat struct {
	modRevision int64
	missedCount uint64
}

// run returns when ctx or the lease ends.
func (detector *failureDetector) run(ctx context.Context) error {
	heartbeat := metakv.PutWithLease(heartbeatPrefix+detector.Registration.Name+"/", metakv.EncodeNumber(detector.missedLimit), detector.lease)
	for {
		_, err := detector.Metadata.Commit(ctx, nil, heartbeat)
		if errors.Is(err, metakv.ErrLeaseNotFound) {
			return err
		}
		if err != nil || detector.inspectPeers(ctx) != nil {
			detector.observed = nil
		}
		var interval time.Duration
		err = detector.mirror.WaitForState(ctx, func(state *queue.State) bool {
			interval = max(time.Duration(len(state.ListWorkers()))*heartbeatIntervalPerWorker, minHeartbeatInterval)
			isNeeded := slices.ContainsFunc(state.ListJobs(), func(job *queue.Job) bool { return job.Record.State != pb.JobState_JOB_STATE_PAUSED })
			if !isNeeded {
				detector.observed = nil
			}
			return isNeeded
		})
		if err != nil {
			return err
		}
		if err := concurrency.Sleep(ctx, detector.Runtime, interval); err != nil {
			return err
		}
	}
}

func (detector *failureDetector) inspectPeers(ctx context.Context) error {
	prefix, isIdle := heartbeatPrefix, true
	detector.mirror.ReadState(func(state *queue.State) {
		if state.Owner.Lease != detector.lease {
			prefix += string(state.Owner.Value) + "/"
		}
		isIdle = !slices.ContainsFunc(state.ListJobs(), detector.hasMoreWork)
	})
	heartbeats, _, err := detector.Metadata.List(ctx, prefix)
	if err != nil {
		return err
	}
	observed := map[string]observedHeartbeat{}
	for _, heartbeat := range heartbeats {
		current := observedHeartbeat{modRevision: heartbeat.ModRevision}
		if previous := detector.observed[heartbeat.Key]; previous.modRevision == current.modRevision {
			current.missedCount = previous.missedCount + 1
		}
		observed[heartbeat.Key] = current
		if limit, err := metakv.DecodeNumber(heartbeat); err == nil && isIdle && current.missedCount >= limit {
			detector.Logger.Warn("revoking the lease of a silent worker", "key", heartbeat.Key, "missed_heartbeat_count", current.missedCount)
			revokeLease(ctx, detector.NodeConfig, heartbeat.Lease)
		}
	}
	detector.observed = observed
	return nil
}

// hasMoreWork reports whether this worker holds a claim in the job, and another subtask of that kind is pending.
func (detector *failureDetector) hasMoreWork(job *queue.Job) bool {
	subtasks := job.GetSubtasks()
	position := slices.IndexFunc(subtasks, func(subtask queue.Subtask) bool { return subtask.Lease == detector.lease })
	return position >= 0 && slices.ContainsFunc(subtasks, func(subtask queue.Subtask) bool {
		return subtask.IsPending() && subtask.Kind == subtasks[position].Kind
	})
}
