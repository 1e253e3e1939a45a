package kvclient

// A store with a slow disk or link should get only the bulk work that no other store can do. See journal/resource-limits.md.

import (
	"slices"
	"time"

	"rangefill/internal/rpc/pb"
)

const (
	// slowStoreInterval is how long bulk work avoids a store after it was slow.
	slowStoreInterval = 5 * time.Second
	// A scan's stream is slow if it has waited minSlowScanDuration, and slowScanFactor times as long per row as those of the other stores.
	minSlowScanDuration = 200 * time.Millisecond
	slowScanFactor      = 4
	// The speed of a job's scans covers the last one or two scanSpeedWindow.
	scanSpeedWindow = 2 * time.Second
)

// scanSample is the time for which streams have waited for rows.
type scanSample struct {
	rowCount uint64
	duration time.Duration
}

func (sample scanSample) add(other scanSample) scanSample {
	return scanSample{sample.rowCount + other.rowCount, sample.duration + other.duration}
}

// scanSpeeds holds the samples of one window. Those of different jobs do not compare, since they read other columns.
type scanSpeeds struct {
	byJob      map[uint64]scanSample
	byJobStore map[[2]uint64]scanSample
}

// MarkStoreSlow makes bulk work prefer other stores for some time.
func (client *Client) MarkStoreSlow(storeID uint64) {
	client.health.mutex.Lock()
	defer client.health.mutex.Unlock()
	client.health.slowEndUptimes[storeID] = client.runtime.GetUptime() + slowStoreInterval
}

func (health *storeHealth) isSlowLocked(storeID uint64) bool {
	endUptime, wasSlow := health.slowEndUptimes[storeID]
	return wasSlow && health.runtime.GetUptime() < endUptime
}

// IsStoreSuspectOrSlow reports whether bulk work that another store can do should avoid this one.
func (client *Client) IsStoreSuspectOrSlow(storeID uint64) bool {
	client.health.mutex.Lock()
	isSlow := client.health.isSlowLocked(storeID)
	client.health.mutex.Unlock()
	return isSlow || client.IsStoreSuspect(storeID)
}

// recordScan adds a sample, and returns the recent ones of the job's other stores.
func (health *storeHealth) recordScan(jobID, storeID uint64, sample scanSample) (others scanSample) {
	health.mutex.Lock()
	defer health.mutex.Unlock()
	if uptime := health.runtime.GetUptime(); health.scanSpeeds[0].byJob == nil || uptime >= health.scanWindowEndUptime {
		health.scanSpeeds = [2]scanSpeeds{{map[uint64]scanSample{}, map[[2]uint64]scanSample{}}, health.scanSpeeds[0]}
		health.scanWindowEndUptime = uptime + scanSpeedWindow
	}
	current, key := health.scanSpeeds[0], [2]uint64{jobID, storeID}
	current.byJob[jobID], current.byJobStore[key] = current.byJob[jobID].add(sample), current.byJobStore[key].add(sample)
	for _, speeds := range health.scanSpeeds {
		all, own := speeds.byJob[jobID], speeds.byJobStore[key]
		others = others.add(scanSample{all.rowCount - own.rowCount, all.duration - own.duration})
	}
	return others
}

// leaveSlowStore wraps the handler of a scan's responses. After a response, it ends a stream that is much slower than those of
// the job's other stores, if the remaining ranges have a faster replica. The retry resumes there.
func (client *Client) leaveSlowStore(jobID uint64, batch Batch, onResponse func(*pb.ScanBlocksResponse) error) func(*pb.ScanBlocksResponse) error {
	if jobID == 0 {
		return onResponse
	}
	var stream scanSample
	waitStartUptime := client.runtime.GetUptime()
	hasFasterReplica := func(piece *Piece) bool {
		return !piece.Span.IsEmpty() && slices.ContainsFunc(piece.Range.Replicas, func(replica *pb.Replica) bool {
			return replica.Role != pb.ReplicaRole_REPLICA_ROLE_LEARNER && !client.IsStoreSuspectOrSlow(replica.StoreId)
		})
	}
	return func(response *pb.ScanBlocksResponse) error {
		sample := scanSample{duration: client.runtime.GetUptime() - waitStartUptime}
		for _, chunk := range response.Chunks {
			sample.rowCount += chunk.RowCount
		}
		others := client.health.recordScan(jobID, batch.StoreID, sample)
		if err := onResponse(response); err != nil {
			return err
		}
		waitStartUptime = client.runtime.GetUptime()
		if stream = stream.add(sample); stream.duration < minSlowScanDuration || stream.rowCount == 0 {
			return nil
		}
		isSlow := float64(stream.duration)*float64(others.rowCount) > slowScanFactor*float64(others.duration)*float64(stream.rowCount)
		if stream = (scanSample{}); !isSlow {
			return nil
		}
		if client.MarkStoreSlow(batch.StoreID); slices.ContainsFunc(batch.Pieces, hasFasterReplica) {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "store_id=%d scans more slowly than the others", batch.StoreID)
		}
		return nil
	}
}
