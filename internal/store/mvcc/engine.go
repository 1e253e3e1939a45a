// Package mvcc holds the versions and locks of all ranges of a store.
//
// A range's data is its base (immutable segment files, listed in its pb.RangeState) and its delta
// (versions in Pebble). A read merges both: the newest version at or below its timestamp wins, and
// base wins a tie. A version that is a patch supplies only its fields, and the read continues below it.
//
// A lock is stored among its key's versions, at its start timestamp, so one seek finds the lock or
// the visible version. No Pebble key is reused by another transaction, so a hot key accumulates no
// tombstones that a seek must pass.
//
// Invariants:
//   - A key has at most one lock, and it is newer than all versions of that key.
//   - Every lock has a marker. A rollback or extension marker stays until the safe point passes it.
//   - Commands are idempotent, also when a duplicate is delayed past the end of its transaction.
//   - Garbage collection is local to a replica. It changes no read at or above the safe point and
//     the outcome of no command.
//   - A record and its groups are written, and deleted, in one batch.
package mvcc

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
	lru "github.com/hashicorp/golang-lru"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/encoding/segment"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/emptyspans"
	"rangefill/internal/store/files"
	"rangefill/internal/store/recentwrites"
)

const (
	// maxLockCount limits the locks in one response.
	maxLockCount = 256
	// maxCachedSizeCount covers 512 GiB of full segments, in about 16 MiB.
	maxCachedSizeCount = 32 << 10
)

// CommitFinder returns the commit timestamp of the transaction that has locked key, or 0 if it knows none.
type CommitFinder func(key []byte, startTimestamp uint64) uint64

// View is a consistent state and delta of one range.
type View struct {
	State  *pb.RangeState
	Reader pebble.Reader
	// FindCommit, if set, lets a read treat a committed lock as the version that it will become.
	FindCommit CommitFinder
	// AdmitLargeResponse, if set, is called before each row that takes the response of Get above 1 MiB. Its error ends the Get.
	AdmitLargeResponse func() error
	// RecentWrites, if set, spares ScanVersions a pass over delta. Index is that of the view's last Raft entry.
	RecentWrites *recentwrites.Log
	// EmptySpans, if set, is the cache of the view's replica. It needs Index too.
	EmptySpans *emptyspans.Cache
	Index      uint64
	// IsCacheOnly makes Get fail with segment.ErrNotCached instead of waiting for a block of base.
	IsCacheOnly bool
	// IncludesShares makes the conflict timestamp of Get exceed the share markers too.
	IncludesShares bool
}

// Engine reads and writes ranges. It is safe for concurrent use.
type Engine struct {
	// Gate selects the format of new segment files. NewEngine sets the current version.
	Gate *clusterversion.Gate
	// runCursors maps a *pebble.Batch to its *keyCursor; see BeginRun.
	runCursors sync.Map
	files      *files.Store
	// segmentSizes maps a *pb.Segment to its Size, so that the report of a changed range opens no file.
	segmentSizes *lru.Cache
	// appendFilters maps a range id to its *appendFilter, which starts after minFilteredInsertCount inserts.
	appendFilters          *lru.Cache
	minFilteredInsertCount int
	// MinCompactedVersionCount is the number of old versions from which a range of small rows is compacted.
	MinCompactedVersionCount uint64
	// MinEmptySpanCost is the number of dead keys and iterator steps between two rows from which Scan caches that gap.
	MinEmptySpanCost int
	// segmentBytes is the size at which a compaction starts a new segment.
	segmentBytes uint64
	// A segment is rewritten once its patches replace 1/rewriteDivisor of its bytes. That bounds both
	// its dead space and the bytes written per byte changed.
	rewriteDivisor uint64
	// maxDeletionCount bounds the batch of one rewrite, during which the range applies nothing.
	maxDeletionCount int
	// A patch that follows maxPatchChainLength others is stored as a whole row, which bounds the work of a read.
	maxPatchChainLength int
}

// NewEngine returns an engine that keeps segments in fileStore.
func NewEngine(fileStore *files.Store) *Engine {
	segmentSizes, _ := lru.New(maxCachedSizeCount) // It fails only for a capacity below 1.
	appendFilters, _ := lru.New(maxAppendFilterCount)
	return &Engine{
		Gate:  clusterversion.NewGate(clusterversion.Current),
		files: fileStore, segmentSizes: segmentSizes, appendFilters: appendFilters, minFilteredInsertCount: 4096,
		MinCompactedVersionCount: 256, MinEmptySpanCost: 128, segmentBytes: 16 << 20, rewriteDivisor: 10, maxDeletionCount: 1024, maxPatchChainLength: 16,
	}
}

func (engine *Engine) finishFile(writer *segment.Writer) []byte {
	writer.OmitsGroupFields = !engine.Gate.IsEnabled(clusterversion.GroupFields)
	return writer.Finish()
}

// GetPhysicalSpans returns the Pebble key spans of the markers, records and groups in span.
func (*Engine) GetPhysicalSpans(span *pb.Span) (physicalSpans []pebble.KeyRange) {
	for prefix := byte(markerPrefix); prefix < endPrefix; prefix++ {
		physicalSpans = append(physicalSpans, makePhysicalSpan(prefix, span))
	}
	return physicalSpans
}

// GetDeltaSpan returns the Pebble key span of the delta of all ranges.
func GetDeltaSpan() pebble.KeyRange {
	return pebble.KeyRange{Start: []byte{markerPrefix}, End: []byte{endPrefix}}
}
