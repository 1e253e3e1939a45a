package pipeline

import (
	"bytes"
	"context"
	"slices"
	"time"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/locality"
	"rangefill/internal/jobs/owner"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	locationParallelism = 16
	locationTimeout     = 10 * time.Second
)

func readTopology(ctx context.Context, driver *owner.Driver) (*locality.Topology, error) {
	workers, err := driver.WaitForWorkers(ctx)
	if err != nil {
		return nil, err
	}
	stores, err := driver.Cluster.ListStores(ctx)
	return locality.NewTopology(stores, workers), err
}

// locateRanges returns the ranges of the adjacent spans, strictly ascending. It affects only speed, so it omits those that it cannot look up.
func locateRanges(ctx context.Context, driver *owner.Driver, topology *locality.Topology, spans []*pb.Span) []locality.RangeLocation {
	ctx, cancel := driver.Runtime.WithTimeout(ctx, locationTimeout)
	defer cancel()
	regions := slices.Collect(slices.Chunk(spans, (len(spans)-1)/locationParallelism+1))
	results, lookups := make([][]locality.RangeLocation, len(regions)), concurrency.NewWaitGroup(driver.Runtime)
	for index, region := range regions {
		lookups.Go(func() {
			_ = driver.KV.VisitRoutes(ctx, &pb.Span{StartKey: region[0].StartKey, EndKey: region[len(region)-1].EndKey}, func(route *pb.RangeRoute) {
				results[index] = append(results[index], locality.RangeLocation{StartKey: route.Range.Span.StartKey, Hosts: topology.ListSharedHosts(route)})
			})
		})
	}
	lookups.Wait()
	var ranges []locality.RangeLocation
	for _, result := range results {
		for _, location := range result {
			if len(ranges) == 0 || bytes.Compare(ranges[len(ranges)-1].StartKey, location.StartKey) < 0 {
				ranges = append(ranges, location)
			}
		}
	}
	return ranges
}

// makeIngestSubtasks gives each subtask to a worker beside a replica of its first range, so that one copy of its file crosses no network.
func makeIngestSubtasks(ctx context.Context, driver *owner.Driver) ([]*pb.Subtask, error) {
	topology, err := readTopology(ctx, driver)
	if err != nil {
		return nil, err
	}
	keyspaceIDs := driver.Plan.ListKeyspaceIDs()
	subtasks := MakeTargetSubtasks(driver, pb.SubtaskKind_SUBTASK_KIND_INGEST, keyspaceIDs)
	if topology.CountSharedHosts() == 0 {
		return subtasks, nil
	}
	var ranges []locality.RangeLocation
	for _, keyspaceID := range keyspaceIDs {
		ranges = append(ranges, locateRanges(ctx, driver, topology, []*pb.Span{keys.MakeKeyspaceSpan(keyspaceID)})...)
	}
	assigner := topology.NewAssigner(driver.Job.Plan, pb.SubtaskKind_SUBTASK_KIND_INGEST)
	for _, subtask := range subtasks {
		_, hosts := locality.FindRange(ranges, subtask.Span.StartKey)
		subtask.PreferredWorker = assigner.AssignSubtask(hosts...)
	}
	return subtasks, nil
}
