package pipeline

import (
	"cmp"
	"context"
	"maps"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/locality"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/jobs/sizing"
	"rangefill/internal/rpc/pb"
)

const (
	// planLeaseTTL bounds the life of the keyspaces of a plan that a crash leaves unpublished.
	planLeaseTTL      = 20 * time.Second
	leaseCloseTimeout = 2 * time.Second
	// maxPartitionsPerRange keeps a new range well below the size at which it would be split.
	maxPartitionsPerRange = 4
	// Up to minRangesPerStore ranges per store, each partition has its own, which spreads the ingest.
	minRangesPerStore = 8
)

// Planner divides the jobs of all kinds on one node, so that each space check accounts for the others.
type Planner struct {
	options sizing.Options
	// acceptedPlans holds, by job id, the plans that have passed the space check but may not be in their jobs'
	// records yet. The mirror's mutex guards it.
	acceptedPlans map[uint64]*pb.JobPlan
}

// NewPlanner returns a planner that divides jobs according to options.
func NewPlanner(options sizing.Options) *Planner {
	return &Planner{options: options, acceptedPlans: map[uint64]*pb.JobPlan{}}
}

// ChooseLayout samples the source, and refuses a job for which the stores have no space. It does not use driver.Job.
func (planner *Planner) ChooseLayout(ctx context.Context, driver *owner.Driver, sampler sizing.Sampler) (layout *sizing.Layout, err error) {
	workers, err := driver.WaitForWorkers(ctx)
	if err != nil {
		return nil, err
	}
	stores, err := driver.Cluster.ListStores(ctx)
	if err != nil {
		return nil, err
	}
	// A small sample overestimates the size, so a refusal rests on a large one.
	for _, minSampleRowCount := range []uint64{0, sizing.EstimateSampleRowCount} {
		if layout, err = sizing.ComputeLayout(ctx, sampler, workers, planner.options, minSampleRowCount); err != nil {
			return nil, err
		}
		if err = planner.reserveSpace(driver, layout, stores); err == nil {
			layout.Plan.EstimatedWriteSeconds = layout.EstimateWriteSeconds(stores)
			layout.Plan.StripeCount = planner.chooseStripeCount(layout, stores, workers)
			if layout.NeedsCombine {
				layout.Plan.PartitionsPerSlice = sizing.ChoosePartitionsPerSlice(layout.Plan)
			}
			return layout, nil
		}
	}
	return nil, err
}

// chooseStripeCount returns pb.JobPlan.StripeCount, which is 0 for one stripe, as in an earlier release's plans.
func (planner *Planner) chooseStripeCount(layout *sizing.Layout, stores []*pb.StoreStatus, workers []*pb.WorkerRegistration) uint32 {
	stripeCount := planner.options.StripeCount
	// The only copy of a run stays whole on its worker's host.
	if stripeCount == 0 && (!layout.Plan.HasVolatileRuns || locality.NewTopology(stores, workers).CountSharedHosts() == 0) {
		stripeCount = layout.ChooseStripeCount(stores)
	}
	if stripeCount == 1 {
		return 0
	}
	return uint32(stripeCount)
}

// reserveSpace estimates layout beside the other jobs. If it fits, all later checks account for it.
func (planner *Planner) reserveSpace(driver *owner.Driver, layout *sizing.Layout, stores []*pb.StoreStatus) error {
	driver.Mirror.Lock()
	defer driver.Mirror.Unlock()
	state := driver.Mirror.GetState()
	maps.DeleteFunc(planner.acceptedPlans, func(jobID uint64, _ *pb.JobPlan) bool { return state.GetJob(jobID) == nil })
	for _, job := range state.ListJobs() {
		if job.Record.Id != driver.JobID {
			layout.PendingSpace.AddJob(job, cmp.Or(job.Record.Plan, planner.acceptedPlans[job.Record.Id]))
		}
	}
	err := layout.MakeEstimate(stores, 0).CheckSpace()
	if err == nil {
		planner.acceptedPlans[driver.JobID] = layout.Plan.CloneVT()
	}
	return err
}

// CreateTargets creates one keyspace per element of layout.Sample.Records, with ascending ids, and completes layout.Plan.
// commitPlan must store that plan and the operations in one transaction that also detaches the keyspaces from their
// lease, as publishing a table version with them does. Otherwise they are dropped.
func CreateTargets(ctx context.Context, driver *owner.Driver, layout *sizing.Layout, commitPlan func(plan *queue.Plan, operations []metakv.Operation) error) error {
	return RunWithKeyspaceLease(ctx, driver, func(lease metakv.LeaseID) error { return createTargets(ctx, driver, lease, layout, commitPlan) })
}

// RunWithKeyspaceLease calls run with a lease for new keyspaces, which are dropped afterwards unless run has detached them.
func RunWithKeyspaceLease(ctx context.Context, driver *owner.Driver, run func(metakv.LeaseID) error) error {
	session, err := metakv.NewSession(ctx, driver.Runtime, driver.Metadata, planLeaseTTL)
	if err != nil {
		return err
	}
	// Nothing waits for the revocation of the lease.
	defer driver.Runtime.Go(func() {
		closeContext, cancel := driver.Runtime.WithTimeout(context.WithoutCancel(ctx), leaseCloseTimeout)
		defer cancel()
		_ = session.Close(closeContext)
	})
	return run(session.GetLease())
}

// DetachKeyspaces returns the transaction that ends the leases of new keyspaces. Their tombstones stay, so deleting their records drops them.
func DetachKeyspaces(ctx context.Context, driver *owner.Driver, keyspaceIDs ...uint32) (conditions []metakv.Condition, operations []metakv.Operation, err error) {
	for _, keyspaceID := range keyspaceIDs {
		record, err := driver.Metadata.Get(ctx, metakv.MakeKeyspaceKey(keyspaceID))
		if err != nil || !record.Exists() {
			return nil, nil, cmp.Or(err, owner.ErrConflict)
		}
		conditions, operations = append(conditions, metakv.RequireModifiedAt(record.Key, record.ModRevision)), append(operations, metakv.Put(record.Key, nil))
	}
	return conditions, operations, nil
}

func createTargets(ctx context.Context, driver *owner.Driver, lease metakv.LeaseID, layout *sizing.Layout, commitPlan func(*queue.Plan, []metakv.Operation) error) error {
	startTime := driver.Runtime.Now()
	var plan *queue.Plan
	err := driver.RunWithWaitReason(ctx, "creating the ranges", func() (err error) {
		plan, err = createKeyspaces(ctx, driver, lease, layout)
		return err
	})
	if err != nil {
		return err
	}
	driver.Logger.Info("planned", "row_count", layout.Plan.EstimatedRowCount, "slot_count", layout.SlotCount, "slot_bytes", layout.Plan.ScanSlotBytes,
		"index_bytes", layout.Plan.EstimatedIndexBytes, "write_seconds", layout.Plan.EstimatedWriteSeconds,
		"partition_count", len(plan.PartitionKeys), "range_creation_duration", driver.Runtime.Now().Sub(startTime))
	pages := plan.MakePages(driver.JobID)
	lastPage, err := driver.WritePages(ctx, pages)
	if err != nil {
		return err
	}
	layout.Plan.PageCount = uint32(len(pages))
	if targetCount := len(layout.PartitionSuffixes); targetCount != len(driver.Job.Indexes) {
		layout.Plan.TargetCount = uint32(targetCount)
	}
	return commitPlan(plan, append(lastPage, metakv.Put(metakv.MakeRunOwnerKey(driver.JobID), nil)))
}

func createKeyspaces(ctx context.Context, driver *owner.Driver, lease metakv.LeaseID, layout *sizing.Layout) (*queue.Plan, error) {
	stores, err := driver.Cluster.ListStores(ctx)
	if err != nil {
		return nil, err
	}
	plan := &queue.Plan{ScanKeys: layout.ScanKeys}
	for targetIndex, suffixes := range layout.PartitionSuffixes {
		partitionsPerRange := min(max((len(suffixes)+1)/(minRangesPerStore*max(len(stores), 1)), 1), maxPartitionsPerRange)
		var splitSuffixes [][]byte
		for suffix := partitionsPerRange - 1; suffix < len(suffixes); suffix += partitionsPerRange {
			splitSuffixes = append(splitSuffixes, suffixes[suffix])
		}
		if shardCounts := layout.Sample.ShardCounts; shardCounts != nil {
			splitSuffixes = keys.AddShardBoundaries(splitSuffixes, shardCounts[targetIndex])
		}
		keyspaceID, err := driver.Cluster.CreateKeyspace(ctx, lease, splitSuffixes, false)
		if err != nil {
			return nil, err
		}
		// Keyspace ids ascend, so the partition keys do too.
		plan.PartitionKeys = append(plan.PartitionKeys, keys.AppendPrefix(nil, keyspaceID))
		for _, suffix := range suffixes {
			plan.PartitionKeys = append(plan.PartitionKeys, append(keys.AppendPrefix(nil, keyspaceID), suffix...))
		}
	}
	if hasTraffic(stores) && len(plan.PartitionKeys) > len(layout.PartitionSuffixes) {
		electLeaders(ctx, driver, plan.ListKeyspaceIDs())
	}
	return plan, nil
}
