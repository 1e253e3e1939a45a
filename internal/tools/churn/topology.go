package churn

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// catalogInterval is short, because an index may be built within seconds.
	catalogInterval = 100 * time.Millisecond
	// A keyspace is listed again after minListInterval plus listIntervalPerRange for each range.
	minListInterval      = 500 * time.Millisecond
	listIntervalPerRange = 100 * time.Microsecond
)

// keyspace is an immutable listing of one keyspace, except for excessRangeCount.
type keyspace struct {
	id      uint32
	isIndex bool
	// startKeys are the start keys of this shard's ranges.
	startKeys         [][]byte
	initialRangeCount int
	nextListTime      time.Time
	// excessRangeCount is the listed count minus initialRangeCount, plus this process's later changes.
	excessRangeCount atomic.Int64
}

// topology follows the catalog and the directory.
type topology struct {
	meta      *metaclient.Client
	catalog   *catalog.Catalog
	options   Options
	keyspaces atomic.Pointer[[]*keyspace]
}

func newTopology(meta *metaclient.Client, options Options) *topology {
	topology := &topology{meta: meta, catalog: catalog.New(concurrency.System, meta.KV, meta), options: options}
	topology.keyspaces.Store(new([]*keyspace))
	return topology
}

func (topology *topology) refreshPeriodically(ctx context.Context) {
	for concurrency.Sleep(ctx, concurrency.System, catalogInterval) == nil {
		topology.refreshState(ctx)
	}
}

// refreshState keeps the previous state of whatever it cannot read.
func (topology *topology) refreshState(ctx context.Context) {
	tables, err := topology.catalog.ListTables(ctx, "")
	if err != nil {
		return
	}
	previous := map[uint32]*keyspace{}
	for _, listed := range *topology.keyspaces.Load() {
		previous[listed.id] = listed
	}
	var keyspaces []*keyspace
	for _, table := range tables {
		keyspaces = append(keyspaces, topology.listKeyspace(ctx, table.KeyspaceId, false, previous[table.KeyspaceId]))
		for _, index := range slices.Concat(table.Indexes, table.ListNewKeys()) {
			keyspaces = append(keyspaces, topology.listKeyspace(ctx, index.KeyspaceId, true, previous[index.KeyspaceId]))
		}
	}
	for _, keyspaceID := range topology.listImportKeyspaces(ctx) {
		keyspaces = append(keyspaces, topology.listKeyspace(ctx, keyspaceID, true, previous[keyspaceID]))
	}
	keyspaces = slices.DeleteFunc(keyspaces, func(listed *keyspace) bool { return listed == nil })
	topology.keyspaces.Store(&keyspaces)
}

// listImportKeyspaces returns the keyspaces that running imports fill, to which no table refers yet.
func (topology *topology) listImportKeyspaces(ctx context.Context) (keyspaceIDs []uint32) {
	runOwners, _, _ := topology.meta.KV.List(ctx, metakv.RunOwnerPrefix)
	for _, runOwner := range runOwners {
		jobID, _ := strconv.ParseUint(strings.TrimPrefix(runOwner.Key, metakv.RunOwnerPrefix), 10, 64)
		job := &pb.Job{}
		if entry, err := topology.meta.KV.Get(ctx, queue.MakeJobKey(jobID)); err == nil && job.UnmarshalVT(entry.Value) == nil {
			keyspaceIDs = append(keyspaceIDs, job.GetImport().GetKeyspaceIds()...)
		}
	}
	return keyspaceIDs
}

func (topology *topology) listKeyspace(ctx context.Context, id uint32, isIndex bool, previous *keyspace) *keyspace {
	if previous != nil && time.Now().Before(previous.nextListTime) {
		return previous
	}
	reports, err := topology.meta.ListRanges(ctx, keys.MakeKeyspaceSpan(id))
	if err != nil || len(reports) == 0 {
		return previous
	}
	listed := &keyspace{
		id: id, isIndex: isIndex, initialRangeCount: len(reports),
		nextListTime: time.Now().Add(minListInterval + time.Duration(len(reports))*listIntervalPerRange),
	}
	if previous != nil {
		listed.initialRangeCount = previous.initialRangeCount
	}
	listed.excessRangeCount.Store(int64(len(reports) - listed.initialRangeCount))
	shardIndex, shardCount := topology.options.ShardIndex, topology.options.ShardCount
	for _, report := range reports[len(reports)*shardIndex/shardCount : len(reports)*(shardIndex+1)/shardCount] {
		listed.startKeys = append(listed.startKeys, report.Route.Range.Span.StartKey)
	}
	return listed
}

// chooseRange returns the start key of a uniformly chosen range of an index or a table, or of the
// other class if there is none. It returns nil if there are no ranges.
func (topology *topology) chooseRange(random *rand.Rand, isIndex bool) (*keyspace, []byte) {
	keyspaces := *topology.keyspaces.Load()
	for _, isIndex := range []bool{isIndex, !isIndex} {
		var chosen *keyspace
		rangeCount := 0
		for _, listed := range keyspaces {
			if listed.isIndex != isIndex || len(listed.startKeys) == 0 {
				continue
			}
			if rangeCount += len(listed.startKeys); random.IntN(rangeCount) < len(listed.startKeys) {
				chosen = listed
			}
		}
		if chosen != nil {
			return chosen, chosen.startKeys[random.IntN(len(chosen.startKeys))]
		}
	}
	return nil, nil
}
