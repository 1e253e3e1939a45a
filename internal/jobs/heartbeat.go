package jobs

import (
	"context"
	"errors"
	"slices"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/takeover"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

// heartbeatPrefix/NAME is attached to a worker's lease. No one watches it. Its value is the number of
// heartbeats that the worker may miss.
const heartbeatPrefix = "worker-heartbeats/"

// failureDetector writes this worker's heartbeats, and revokes the leases that takeover.HeartbeatMonitor selects.
// The owner observes all workers, and the others observe the owner, or all while it is late.
type failureDetector struct {
	NodeConfig
	mirror *queue.Mirror
	lease  metakv.LeaseID
	// missedLimit is published for the observers of this worker.
	missedLimit uint64
	monitor     takeover.HeartbeatMonitor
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
			detector.monitor.ResetCounts()
		}
		var interval time.Duration
		err = detector.mirror.WaitForState(ctx, func(state *queue.State) bool {
			interval = takeover.GetHeartbeatInterval(len(state.ListWorkers()))
			isNeeded := slices.ContainsFunc(state.ListJobs(), func(job *queue.Job) bool { return job.Record.State != pb.JobState_JOB_STATE_PAUSED })
			if !isNeeded {
				detector.monitor.ResetCounts()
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
	prefix := heartbeatPrefix
	detector.mirror.ReadState(func(state *queue.State) {
		// Workers that have failed together with the owner thus need no second timeout under its successor.
		if ownerKey := prefix + string(state.Owner.Value) + "/"; state.Owner.Lease != detector.lease && !detector.monitor.IsLate(ownerKey) {
			prefix = ownerKey
		}
	})
	heartbeats, _, err := detector.Metadata.List(ctx, prefix)
	if err != nil {
		return err
	}
	for _, heartbeat := range detector.monitor.FindSilentWorkers(heartbeats) {
		detector.Logger.Warn("revoking the lease of a silent worker", "key", heartbeat.Key, "missed_heartbeat_limit", string(heartbeat.Value))
		revokeLease(ctx, detector.NodeConfig, heartbeat.Lease)
	}
	return nil
}
