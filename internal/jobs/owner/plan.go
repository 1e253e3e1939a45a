package owner

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/entries"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

const (
	// planLeaseTTL bounds the life of the keyspaces of a plan that a crash leaves unpublished.
	planLeaseTTL      = 20 * time.Second
	leaseCloseTimeout = 2 * time.Second
	// maxPartitionsPerRange keeps a new index range well below the size at which it would be split.
	maxPartitionsPerRange = 4
	// Up to minRangesPerStore ranges per store, each partition has its own, which spreads the ingest.
	minRangesPerStore = 8
)

// planJob samples the table, creates the index keyspaces and publishes delete_only with the plan.
func (driver *driver) planJob(ctx context.Context) error {
	if err := faults.Reach(ctx, "owner.before_plan"); err != nil {
		return err
	}
	table, err := driver.catalog.GetTableByID(ctx, driver.job.TableId)
	if err != nil {
		return err
	}
	if table.IsOffline {
		return errors.Join(driver.setWaitReason(ctx, "the table is offline during a bulk load"), catalog.ErrConflict)
	}
	if err := checkNewIndexes(table, driver.job.Indexes); err != nil {
		return err
	}
	indexes := driver.job.CloneVT().Indexes
	startTime := driver.Runtime.Now()
	var layout *layout
	err = driver.runWithWaitReason(ctx, "sampling the table", func() (err error) {
		if layout, err = driver.chooseLayout(ctx, table.Table, indexes); err != nil {
			return err
		}
		return driver.checkSampleUniqueness(ctx, table.Table, indexes, layout.sample)
	})
	if err != nil {
		return err
	}

	sampleEndTime := driver.Runtime.Now()
	session, err := metakv.NewSession(ctx, driver.Runtime, driver.Metadata, planLeaseTTL)
	if err != nil {
		return err
	}
	// Revoking the lease drops the keyspaces, unless the catalog has adopted them. Nothing waits for it.
	defer driver.Runtime.Go(func() {
		closeContext, cancel := driver.Runtime.WithTimeout(context.WithoutCancel(ctx), leaseCloseTimeout)
		defer cancel()
		_ = session.Close(closeContext)
	})
	var plan *queue.Plan
	err = driver.runWithWaitReason(ctx, "creating the index ranges", func() (err error) {
		plan, err = driver.createKeyspaces(ctx, session.GetLease(), indexes, layout)
		return err
	})
	if err != nil {
		return err
	}
	driver.logger.Info("planned", "row_count", layout.plan.EstimatedRowCount, "slot_count", layout.slotCount, "slot_bytes", layout.plan.ScanSlotBytes,
		"sample_duration", sampleEndTime.Sub(startTime), "range_creation_duration", driver.Runtime.Now().Sub(sampleEndTime))
	pages := driver.makePages(plan)
	lastPage, err := driver.writePages(ctx, pages)
	if err != nil {
		return err
	}
	lastPage = append(lastPage, metakv.Put(metakv.MakeRunOwnerKey(driver.jobID), nil))

	// Another job's schema change does not invalidate the plan.
	var backoff concurrency.Backoff
	for {
		current, err := driver.waitForSingleVersion(ctx)
		if err != nil {
			return err
		}
		if current.KeyspaceId != table.KeyspaceId {
			return catalog.ErrConflict
		}
		if err := checkNewIndexes(current, indexes); err != nil {
			return err
		}
		next := driver.job.CloneVT()
		next.Step, next.Indexes, next.Plan = pb.JobStep_JOB_STEP_PUBLISH_WRITE_ONLY, indexes, layout.plan
		next.Plan.Table, next.Plan.PageCount = current.Table, uint32(len(pages))
		setIndexStates(next, pb.IndexState_INDEX_STATE_DELETE_ONLY)
		queue.AddJobEvent(next, driver.Runtime.Now(), "phase", "planned about %d rows in %d partitions", next.Plan.EstimatedRowCount, len(plan.PartitionKeys))
		if err = driver.publishJob(ctx, current, next, lastPage...); !errors.Is(err, catalog.ErrConflict) {
			return err
		}
		latest, readErr := driver.catalog.GetTableByID(ctx, driver.job.TableId)
		if readErr != nil || latest.Version == current.Version || backoff.Wait(ctx, driver.Runtime) != nil {
			return cmp.Or(readErr, err)
		}
	}
}

func checkNewIndexes(table catalog.Table, indexes []*pb.Index) error {
	for position, index := range indexes {
		hasSameName := func(other *pb.Index) bool { return strings.EqualFold(other.Name, index.Name) }
		if table.FindIndex(index.Name) != nil || slices.ContainsFunc(indexes[:position], hasSameName) {
			return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INDEX_EXISTS, "Duplicate key name '%s'", index.Name)
		}
	}
	if len(table.Indexes)+len(indexes) > pb.MaxIndexCount {
		return pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_TOO_MANY_INDEXES, "Too many keys specified; max %d keys allowed", pb.MaxIndexCount)
	}
	return nil
}

// checkSampleUniqueness ends a build that is bound to fail before it rejects any write.
func (driver *driver) checkSampleUniqueness(ctx context.Context, table *pb.Table, indexes []*pb.Index, sample *tableSample) error {
	for position := range indexes {
		encoder, err := entries.NewEncoder(ctx, table, indexes[position:position+1])
		if err != nil {
			return err
		}
		finder := encoder.NewDuplicateFinder()
		finder.AddEntries(sample.entries[position])
		if err := finder.ConfirmDuplicates(ctx, driver.KV); err != nil {
			return err
		}
	}
	return nil
}

// chooseLayout samples the table, and refuses a build for which the stores have no space.
func (driver *driver) chooseLayout(ctx context.Context, table *pb.Table, indexes []*pb.Index) (*layout, error) {
	var workers []*pb.WorkerRegistration
	err := driver.Mirror.WaitForState(ctx, func(state *queue.State) bool {
		workers = state.ListWorkers()
		return len(workers) > 0
	})
	if err != nil {
		return nil, err
	}
	stores, err := driver.Cluster.ListStores(ctx)
	if err != nil {
		return nil, err
	}
	// A small sample overestimates the size, so a refusal rests on a large one.
	var estimate *Estimate
	for _, minSampleRowCount := range []uint64{0, estimateSampleRowCount} {
		layout, err := computeLayout(ctx, driver.KV, table, indexes, workers, driver.Sizing, minSampleRowCount)
		if err != nil {
			return nil, err
		}
		if estimate = driver.reserveSpace(layout, stores); estimate.HasEnoughSpace {
			layout.storeCount = len(stores)
			return layout, nil
		}
	}
	return nil, pb.NewJobFailure(pb.FailureKind_FAILURE_KIND_INSUFFICIENT_SPACE,
		"the build needs about %d bytes (%d per index replica and %d of temporary runs), but the stores have room for %d, outside their reserves and "+
			"the %d bytes that other builds have yet to write, with the replicas spread over stores and zones; free space or add stores",
		estimate.RequiredBytes, estimate.IndexBytes, estimate.TemporaryBytes, estimate.assignedBytes, estimate.OtherBuildBytes)
}

// reserveSpace estimates layout beside the other builds. If it fits, all later checks account for it.
func (driver *driver) reserveSpace(layout *layout, stores []*pb.StoreStatus) *Estimate {
	driver.Mirror.Lock()
	defer driver.Mirror.Unlock()
	for _, other := range driver.drivers {
		if job := driver.Mirror.GetState().GetJob(other.jobID); job != nil && other != driver {
			layout.pendingSpace.AddJob(job, cmp.Or(job.Record.Plan, other.acceptedPlan))
		}
	}
	estimate := layout.makeEstimate(stores, 0)
	if estimate.HasEnoughSpace {
		driver.acceptedPlan = layout.plan.CloneVT()
	}
	return estimate
}

// createKeyspaces creates the ranges of each index, and sets the indexes' keyspace ids.
func (driver *driver) createKeyspaces(ctx context.Context, lease metakv.LeaseID, indexes []*pb.Index, layout *layout) (*queue.Plan, error) {
	plan := &queue.Plan{ScanKeys: layout.scanKeys}
	for position, index := range indexes {
		suffixes := layout.partitionSuffixes[position]
		partitionsPerRange := min(max((len(suffixes)+1)/(minRangesPerStore*max(layout.storeCount, 1)), 1), maxPartitionsPerRange)
		var splitSuffixes [][]byte
		for suffix := partitionsPerRange - 1; suffix < len(suffixes); suffix += partitionsPerRange {
			splitSuffixes = append(splitSuffixes, suffixes[suffix])
		}
		var err error
		if index.KeyspaceId, err = driver.Cluster.CreateKeyspace(ctx, lease, splitSuffixes, false); err != nil {
			return nil, err
		}
		// Keyspace ids ascend, so the partition keys do too.
		plan.PartitionKeys = append(plan.PartitionKeys, keys.AppendPrefix(nil, index.KeyspaceId))
		for _, suffix := range suffixes {
			plan.PartitionKeys = append(plan.PartitionKeys, append(keys.AppendPrefix(nil, index.KeyspaceId), suffix...))
		}
	}
	return plan, nil
}

func (driver *driver) makePages(plan *queue.Plan) (operations []metakv.Operation) {
	partitionKeys, scanKeys := plan.PartitionKeys, plan.ScanKeys
	takeKeys := func(remaining *[][]byte) (taken [][]byte) {
		count := 0
		for sizeBytes := 0; count < len(*remaining) && sizeBytes < maxPageBytes/4; count++ {
			sizeBytes += len((*remaining)[count])
		}
		taken, *remaining = (*remaining)[:count], (*remaining)[count:]
		return taken
	}
	for len(partitionKeys)+len(scanKeys) > 0 {
		page := &pb.PlanPage{PartitionKeys: takeKeys(&partitionKeys), ScanKeys: takeKeys(&scanKeys)}
		operations = append(operations, metakv.Put(queue.MakePageKey(driver.jobID, uint32(len(operations))), queue.Encode(page)))
	}
	return operations
}
