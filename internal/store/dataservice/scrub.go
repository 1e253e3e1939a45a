package dataservice

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"rangefill/internal/encoding/segment"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/mvcc"
	"rangefill/internal/store/raftlog"
)

const (
	// A pass reads scrubBytesPerSecond. The pause after it is scrubPauseFactor times as long, and at least minScrubPause.
	scrubBytesPerSecond = 16 << 20
	scrubPauseFactor    = 10
	minScrubPause       = 5 * time.Minute
	scrubPollInterval   = 5 * time.Second
	// damageRetryInterval separates the attempts to repair a file that no request reads.
	damageRetryInterval = 90 * time.Second
)

// damagedFileSet holds the segment files that are known to be damaged. It outlasts a restart, since meta
// would otherwise count their replicas as intact until the next scrub.
type damagedFileSet struct {
	db    *pebble.DB
	mutex sync.Mutex
	// retryUptimes holds, by file name, the time of the next attempt at a repair.
	retryUptimes map[string]time.Duration
	// unreadableKeys holds the keys at which the last rebuilds have failed. It belongs to the scrub's goroutine.
	unreadableKeys map[fileOfRange][]byte
}

type fileOfRange struct {
	name    string
	rangeID uint64
}

func makeDamagedFileKey(name string) []byte {
	return append(raftlog.GetDamagedFileKeyRange().Start, name...)
}

func readDamagedFiles(db *pebble.DB) (retryUptimes map[string]time.Duration, _ error) {
	bounds := raftlog.GetDamagedFileKeyRange()
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End})
	if err != nil {
		return nil, err
	}
	retryUptimes = map[string]time.Duration{}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		retryUptimes[string(iterator.Key()[len(bounds.Start):])] = 0
	}
	return retryUptimes, iterator.Close()
}

// addFile is durable with the store's next sync. Pebble ends the process if a write fails.
func (set *damagedFileSet) addFile(name string, retryUptime time.Duration) {
	_ = set.db.Set(makeDamagedFileKey(name), nil, pebble.NoSync)
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.retryUptimes[name] = max(retryUptime, set.retryUptimes[name])
}

func (set *damagedFileSet) removeFile(name string) {
	set.mutex.Lock()
	_, wasDamaged := set.retryUptimes[name]
	delete(set.retryUptimes, name)
	set.mutex.Unlock()
	if wasDamaged {
		_ = set.db.Delete(makeDamagedFileKey(name), pebble.NoSync)
	}
}

func (set *damagedFileSet) containsFile(name string) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	_, isDamaged := set.retryUptimes[name]
	return isDamaged
}

func (set *damagedFileSet) copyRetryUptimes() map[string]time.Duration {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return maps.Clone(set.retryUptimes)
}

func (service *Service) visitSegmentFiles(visit func(*pb.RangeState, *pb.FileReference)) {
	service.ranges.VisitStates(func(state *pb.RangeState, _ bool) {
		for _, part := range state.Segments {
			for _, file := range []*pb.FileReference{part.File, part.PatchFile} {
				if file != nil {
					visit(state, file)
				}
			}
		}
	})
}

func (service *Service) listDamagedRangeIDs() (rangeIDs []uint64) {
	if retryUptimes := service.damagedFiles.copyRetryUptimes(); len(retryUptimes) > 0 {
		service.visitSegmentFiles(func(state *pb.RangeState, file *pb.FileReference) {
			if _, isDamaged := retryUptimes[file.Name]; isDamaged {
				rangeIDs = append(rangeIDs, state.Range.RangeId)
			}
		})
	}
	slices.Sort(rangeIDs)
	return slices.Compact(rangeIDs)
}

// runScrub verifies all segment files in passes, since no request reads those of a follower.
func (service *Service) runScrub(ctx context.Context) {
	var startTime time.Time
	for nextPassUptime := time.Duration(0); concurrency.SleepUntilTick(ctx, service.runtime, scrubPollInterval) == nil; {
		service.retryDamagedFiles(ctx)
		if service.runtime.GetUptime() >= nextPassUptime || service.IsScrubRequested(startTime) {
			startTime = concurrency.GetMonotonicTime(service.runtime)
			pause := max(minScrubPause, scrubPauseFactor*service.scrubFiles(ctx))
			nextPassUptime = service.runtime.GetUptime() + pause
		}
	}
}

// scrubFiles uses a random order, so that a store that restarts often omits no file for ever.
func (service *Service) scrubFiles(ctx context.Context) (pacedDuration time.Duration) {
	startTime, nextRetryUptime := concurrency.GetMonotonicTime(service.runtime), time.Duration(0)
	var pending []*pb.FileReference
	isListed := map[string]bool{}
	service.visitSegmentFiles(func(_ *pb.RangeState, file *pb.FileReference) {
		if !isListed[file.Name] {
			pending, isListed[file.Name] = append(pending, file), true
		}
	})
	for _, index := range rand.New(service.runtime).Perm(len(pending)) {
		service.scrubFile(ctx, pending[index])
		delay := max(time.Duration(pending[index].SizeBytes)*time.Second/scrubBytesPerSecond, 5*time.Millisecond)
		pacedDuration += delay
		if concurrency.Sleep(ctx, service.runtime, delay) != nil {
			return pacedDuration
		}
		if service.runtime.GetUptime() >= nextRetryUptime {
			service.retryDamagedFiles(ctx)
			nextRetryUptime = service.runtime.GetUptime() + scrubPollInterval
		}
	}
	service.scrubStartTime.Store(&startTime)
	return pacedDuration
}

// RequestScrub ends the pause of each scrub whose last pass started more than maxAge ago.
func (service *Service) RequestScrub(maxAge time.Duration) {
	service.minScrubStartTime.Store(new(concurrency.GetMonotonicTime(service.runtime).Add(-maxAge)))
}

// IsScrubRequested reports whether RequestScrub requires a later pass than the one at lastStartTime.
func (service *Service) IsScrubRequested(lastStartTime time.Time) bool {
	minStartTime := service.minScrubStartTime.Load()
	return minStartTime != nil && lastStartTime.Before(*minStartTime)
}

// GetScrubStartTime returns the start of the last complete pass over the segment files, or nil.
func (service *Service) GetScrubStartTime() *time.Time {
	return service.scrubStartTime.Load()
}

// listRepairRequests returns one request per replica that uses a file.
func (service *Service) listRepairRequests(name string) (requests []repairRequest) {
	service.visitSegmentFiles(func(state *pb.RangeState, file *pb.FileReference) {
		if file.Name == name {
			requests = append(requests, makeRepairRequest(state, &mvcc.DamagedFileError{File: file}))
		}
	})
	return slices.CompactFunc(requests, func(left, right repairRequest) bool { return left.rangeID == right.rangeID })
}

func (service *Service) retryDamagedFiles(ctx context.Context) {
	retryUptimes := service.damagedFiles.copyRetryUptimes()
	previousKeys := service.damagedFiles.unreadableKeys
	service.damagedFiles.unreadableKeys = map[fileOfRange][]byte{}
	for _, name := range slices.Sorted(maps.Keys(retryUptimes)) {
		isRebuilt := false
		for _, request := range service.listRepairRequests(name) {
			target := fileOfRange{name, request.rangeID}
			if err := service.rebuildSegments(ctx, request, previousKeys[target]); err != nil {
				if unreadable, isUnreadable := errors.AsType[*mvcc.UnreadableRowsError](err); isUnreadable {
					service.damagedFiles.unreadableKeys[target] = unreadable.StartKey
				}
				service.logWarning("rebuild of a damaged segment failed", err)
			} else {
				service.config.Logger.Warn("rebuilt a damaged segment from the rows of its replicas", "name", name, "range_id", request.rangeID)
				service.ranges.ReportRebuild(request.rangeID)
				isRebuilt = true
			}
		}
		if !isRebuilt && service.runtime.GetUptime() < retryUptimes[name] {
			continue
		}
		if requests := service.listRepairRequests(name); len(requests) > 0 {
			service.scrubFile(ctx, requests[0].file)
		} else {
			service.damagedFiles.removeFile(name)
		}
	}
}

func (service *Service) scrubFile(ctx context.Context, file *pb.FileReference) {
	// A copy of each file would cause most of the store's garbage collections.
	if service.files.IsIntactOnDisk(file) {
		service.damagedFiles.removeFile(file.Name)
		return
	}
	switch data, err := service.files.ReadStoredBytes(file); {
	case err != nil:
		service.logWarning("scrub of a segment file failed", err)
	case segment.Checksum(data) == file.Checksum:
		service.damagedFiles.removeFile(file.Name)
	default:
		// A file that the sweep has deleted has no request.
		for _, request := range service.listRepairRequests(file.Name) {
			if service.repairFile(ctx, request) {
				break
			}
		}
	}
}
