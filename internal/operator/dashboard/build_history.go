package dashboard

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/jobs/queue"
)

const (
	maxStoredPointCount = 120
	// storedBuildCount is the number of later jobs after which a history is deleted.
	storedBuildCount = 1000
	// baselineDuration is how long before its build a history starts.
	baselineDuration = time.Minute
	// storeTimeout is how long after the end of a build gateways try to complete its history.
	storeTimeout = 4 * unviewedInterval
)

func makeHistoryKey(jobID uint64) string { return fmt.Sprintf("dashboard/builds/%010d", jobID) }

// getEndTime returns the time of the status for an unfinished job.
func getEndTime(job *queue.JobStatus) time.Time {
	return job.CreatedAt.Add(time.Duration(job.ElapsedSeconds * float64(time.Second)))
}

func readBuildHistory(ctx context.Context, store metakv.Store, jobID uint64) (points []point, revision int64, err error) {
	entry, err := store.Get(ctx, makeHistoryKey(jobID))
	if err == nil && entry.Exists() {
		err = json.Unmarshal(entry.Value, &points)
	}
	return points, entry.ModRevision, err
}

// storeBuildHistory appends the observed points that follow the stored ones, up to the first after the end of
// job. Several gateways call it; one that finds a recent point and adds no outage or stall, or loses the race, writes nothing.
func storeBuildHistory(ctx context.Context, store metakv.Store, job *queue.JobStatus, observed []point) error {
	points, revision, err := readBuildHistory(ctx, store, job.ID)
	if err != nil {
		return err
	}
	storedMilliseconds := job.CreatedAt.Add(-baselineDuration).UnixMilli()
	if len(points) > 0 {
		storedMilliseconds = points[len(points)-1].UnixMilliseconds
	}
	lastMilliseconds := storedMilliseconds
	hasNewOutage := false
	for _, next := range observed {
		// A gateway without a viewer samples rarely, and may have stored this interval without its outage.
		if index := slices.IndexFunc(points, func(stored point) bool {
			return stored.UnixMilliseconds >= next.UnixMilliseconds && stored.UnixMilliseconds-int64(1000*stored.Seconds) < next.UnixMilliseconds
		}); index >= 0 {
			merged := points[index]
			merged.IsOutage = merged.IsOutage || next.IsOutage
			merged.StalledCount = max(merged.StalledCount, next.StalledCount)
			merged.LongestStallMilliseconds = max(merged.LongestStallMilliseconds, next.LongestStallMilliseconds)
			hasNewOutage, points[index] = hasNewOutage || merged != points[index], merged
		}
		if next.UnixMilliseconds > lastMilliseconds && (!job.IsFinished() || lastMilliseconds < getEndTime(job).UnixMilli()) {
			points, lastMilliseconds = append(points, next), next.UnixMilliseconds
		}
	}
	if added := lastMilliseconds - storedMilliseconds; !hasNewOutage && (added == 0 || !job.IsFinished() && added < unviewedInterval.Milliseconds()) {
		return nil
	}
	encoded, _ := json.Marshal(downsamplePoints(points)) // A point has no NaN.
	operations := []metakv.Operation{metakv.Put(makeHistoryKey(job.ID), encoded)}
	if job.ID > storedBuildCount {
		operations = append(operations, metakv.Delete(makeHistoryKey(job.ID-storedBuildCount)))
	}
	_, err = store.Commit(ctx, []metakv.Condition{metakv.RequireModifiedAt(makeHistoryKey(job.ID), revision)}, operations...)
	return err
}

// downsamplePoints merges the shortest pair of adjacent points until maxStoredPointCount remain.
func downsamplePoints(points []point) []point {
	for len(points) > maxStoredPointCount {
		shortestIndex := 0
		for index := range len(points) - 1 {
			if points[index].Seconds+points[index+1].Seconds < points[shortestIndex].Seconds+points[shortestIndex+1].Seconds {
				shortestIndex = index
			}
		}
		points = slices.Replace(points, shortestIndex, shortestIndex+2, mergePoints(points[shortestIndex], points[shortestIndex+1]))
	}
	return points
}

// mergePoints keeps the mean of each rate and the maximum of each latency.
func mergePoints(first, second point) point {
	seconds := first.Seconds + second.Seconds
	getMean := func(left, right float64) float64 { return (left*first.Seconds + right*second.Seconds) / seconds }
	return point{
		UnixMilliseconds: second.UnixMilliseconds, Seconds: seconds, IsOutage: first.IsOutage || second.IsOutage,
		ScanRowsPerSecond: getMean(first.ScanRowsPerSecond, second.ScanRowsPerSecond), IngestRowsPerSecond: getMean(first.IngestRowsPerSecond, second.IngestRowsPerSecond),
		StatementsPerSecond: getMean(first.StatementsPerSecond, second.StatementsPerSecond), ErrorsPerSecond: getMean(first.ErrorsPerSecond, second.ErrorsPerSecond),
		ReadP99Milliseconds: max(first.ReadP99Milliseconds, second.ReadP99Milliseconds), WriteP99Milliseconds: max(first.WriteP99Milliseconds, second.WriteP99Milliseconds),
		StalledCount: max(first.StalledCount, second.StalledCount), LongestStallMilliseconds: max(first.LongestStallMilliseconds, second.LongestStallMilliseconds),
	}
}
