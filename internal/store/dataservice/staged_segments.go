package dataservice

import (
	"context"
	"slices"
	"sync"
	"time"

	"rangefill/internal/rpc/pb"
)

// stagedClaimCheckInterval is the time between the reads of the claim of an unreferenced segment.
const stagedClaimCheckInterval = 10 * time.Second

type stagedSegment struct {
	file  *pb.FileReference
	claim *pb.Claim
	// checkUptime is the time of the upload, or of the last read of claim.
	checkUptime time.Duration
}

// stagedSegments holds the uploaded segments to which no range has referred yet. Their ingest waits for
// the uploads to other replicas, which can take longer than any grace period.
type stagedSegments struct {
	mutex    sync.Mutex
	segments []stagedSegment
}

func (staged *stagedSegments) addSegments(segments ...stagedSegment) {
	staged.mutex.Lock()
	defer staged.mutex.Unlock()
	staged.segments = append(staged.segments, segments...)
}

func (staged *stagedSegments) takeSegments() (segments []stagedSegment) {
	staged.mutex.Lock()
	defer staged.mutex.Unlock()
	segments, staged.segments = staged.segments, nil
	return segments
}

// retainStagedSegments restarts the grace period of each staged segment whose claim has not ended.
func (service *Service) retainStagedSegments(ctx context.Context, referenced map[string]struct{}) {
	ctx, cancel := service.runtime.WithTimeout(ctx, requestTimeout)
	defer cancel()
	segments, uptime := service.staged.takeSegments(), service.runtime.GetUptime()
	segments = slices.DeleteFunc(segments, func(segment stagedSegment) bool {
		_, isReferenced := referenced[segment.file.Name]
		return isReferenced
	})
	for _, segment := range segments {
		if uptime-segment.checkUptime >= stagedClaimCheckInterval {
			claim, err := service.config.Metadata.Get(ctx, segment.claim.Key)
			if err == nil && claim.CreateRevision != segment.claim.FencingToken || !service.files.HasFile(0, segment.file) {
				continue
			}
			segment.checkUptime = uptime
		}
		service.staged.addSegments(segment)
	}
}
