package bulkload

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	// planPrefix holds, under the lease of shard 0, DATABASE/TABLE/block-keyspace and one
	// DATABASE/TABLE/done/SHARD key per finished shard.
	planPrefix     = "bulk-loads/plans/"
	maxParallelism = 24
	// A writer takes blocks of adjacent partitions, whose routes it looks up together. It gets at least minBlocksPerWriter.
	maxBlockLength, minBlocksPerWriter = 256, 4
)

// Partitions describes sorted rows that are divided into len(SplitSuffixes)+1 partitions.
type Partitions struct {
	// SplitSuffixes are the ascending range boundaries, without the keyspace prefix.
	SplitSuffixes [][]byte
	// ShardIndex and ShardCount select every ShardCount-th block of partitions. A ShardCount of 0 means 1.
	ShardIndex, ShardCount int
	// WritePartition adds the partition's rows in key order. Keys start with writer.GetKeyspaceID().
	WritePartition func(ctx context.Context, partitionIndex int, writer *Writer) error
}

// WritePartitions ingests this shard's partitions into a keyspace of the load.
func (load *Load) WritePartitions(ctx context.Context, keyspaceID uint32, partitions Partitions) error {
	// Writers spend part of their time waiting for ingests.
	parallelism := min(2*runtime.GOMAXPROCS(0), maxParallelism)
	partitionCount, shardCount := len(partitions.SplitSuffixes)+1, max(partitions.ShardCount, 1)
	// All shards must compute the same value.
	blockLength := min(max(partitionCount/(shardCount*maxParallelism*minBlocksPerWriter), 1), maxBlockLength)
	var startedCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range parallelism {
		group.Go(func() error {
			writer := load.NewWriter()
			for ctx.Err() == nil {
				firstIndex := (int(startedCount.Add(1)-1)*shardCount + partitions.ShardIndex) * blockLength
				if firstIndex >= partitionCount {
					return writer.Flush(ctx)
				}
				for partitionIndex := firstIndex; partitionIndex < min(firstIndex+blockLength, partitionCount); partitionIndex++ {
					if err := writer.StartSpan(ctx, MakePartitionSpan(keyspaceID, partitions.SplitSuffixes, partitionIndex)); err != nil {
						return err
					}
					if err := partitions.WritePartition(ctx, partitionIndex, writer); err != nil {
						return err
					}
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// CreateTable creates a table without secondary indexes from sorted rows, and its database if that
// is missing. It fails with catalog.ErrTableExists.
//
// With several shards, one process per shard calls it with otherwise equal arguments, in any order.
// Every call returns once the table exists. A shard other than 0 that fails can be run again.
func CreateTable(ctx context.Context, meta *metaclient.Client, definition *pb.Table, partitions Partitions) (catalog.Table, error) {
	if len(definition.Indexes) > 0 {
		return catalog.Table{}, fmt.Errorf("a table created from sorted rows has %d indexes (expected 0)", len(definition.Indexes))
	}
	if shardCount := max(partitions.ShardCount, 1); partitions.ShardIndex < 0 || partitions.ShardIndex >= shardCount {
		return catalog.Table{}, fmt.Errorf("shard_index=%d (expected 0 to %d)", partitions.ShardIndex, shardCount-1)
	}
	load, err := Begin(ctx, meta, kvclient.Connect(meta))
	if err != nil {
		return catalog.Table{}, err
	}
	defer load.Close(ctx)
	name := definition.Database + "." + definition.Name
	if _, err = load.catalog.GetTable(ctx, definition.Database, definition.Name); err == nil {
		return catalog.Table{}, fmt.Errorf("%w: %s", catalog.ErrTableExists, name)
	} else if !errors.Is(err, catalog.ErrTableNotFound) {
		return catalog.Table{}, err
	}
	sharded := &shardedLoad{Load: load, definition: definition.CloneVT(), partitions: partitions, prefix: planPrefix + url.PathEscape(strings.ToLower(name)) + "/"}
	if partitions.ShardCount > 1 {
		sharded.mirror = metakv.NewMirror(concurrency.System, meta.KV, sharded.prefix, nil)
		mirrorContext, cancel := context.WithCancel(ctx)
		defer cancel()
		go sharded.mirror.Run(mirrorContext)
	}
	if partitions.ShardIndex == 0 {
		return sharded.coordinateShards(ctx)
	}
	return sharded.writeShard(ctx)
}

type shardedLoad struct {
	*Load
	definition *pb.Table
	partitions Partitions
	prefix     string
	// mirror follows prefix; nil if there is one shard.
	mirror *metakv.Mirror
}

// getPlanKey differs from that of format 7, whose shards divide the partitions in another way.
func (load *shardedLoad) getPlanKey() string { return load.prefix + "block-keyspace" }

func (load *shardedLoad) coordinateShards(ctx context.Context) (table catalog.Table, err error) {
	definition := load.definition
	err = load.catalog.CreateDatabase(ctx, &pb.Database{Name: definition.Database, Collation: definition.Collation})
	if err != nil && !errors.Is(err, catalog.ErrDatabaseExists) {
		return table, err
	}
	if definition.KeyspaceId, err = load.CreateKeyspace(ctx, load.partitions.SplitSuffixes); err != nil {
		return table, err
	}
	var plan metakv.Entry
	if load.mirror != nil {
		lease := load.session.GetLease()
		if plan, err = load.createKey(ctx, load.getPlanKey(), metakv.EncodeNumber(uint64(definition.KeyspaceId)), lease); err != nil {
			return table, err
		}
		if plan.Lease != lease {
			return table, fmt.Errorf("another load of %s.%s is running, or stopped less than %s ago", definition.Database, definition.Name, leaseTTL)
		}
	}
	if err := load.WritePartitions(ctx, definition.KeyspaceId, load.partitions); err != nil {
		return table, err
	}
	if load.mirror != nil {
		err := load.mirror.WaitUntil(load.session.GetContext(), func(entries map[string]metakv.Entry) bool {
			return entries[plan.Key].CreateRevision == plan.CreateRevision && len(entries) == load.partitions.ShardCount
		})
		if err != nil {
			return table, fmt.Errorf("wait for the other shards: %w", err)
		}
	}
	return load.PublishNewTable(ctx, definition)
}

func (load *shardedLoad) writeShard(ctx context.Context) (table catalog.Table, err error) {
	var plan metakv.Entry
	err = load.mirror.WaitUntil(ctx, func(entries map[string]metakv.Entry) bool {
		plan = entries[load.getPlanKey()]
		return plan.Exists()
	})
	if err != nil {
		return table, fmt.Errorf("wait for shard 0: %w", err)
	}
	keyspaceID, err := metakv.DecodeNumber(plan)
	if err != nil {
		return table, err
	}
	doneKey := load.prefix + "done/" + strconv.Itoa(load.partitions.ShardIndex)
	if !load.mirror.Get(doneKey).Exists() {
		if err := load.WritePartitions(ctx, uint32(keyspaceID), load.partitions); err != nil {
			return table, err
		}
		claim := metakv.RequireCreatedAt(load.options.Claim.Key, load.options.Claim.FencingToken)
		_, err = load.createKey(ctx, doneKey, nil, plan.Lease, claim)
	}
	if err == nil {
		err = load.mirror.WaitUntil(ctx, func(entries map[string]metakv.Entry) bool {
			return entries[plan.Key].CreateRevision != plan.CreateRevision
		})
	}
	// Shard 0 may have published the table and removed the keys before createKey read its own.
	if table, _ = load.catalog.GetTable(ctx, load.definition.Database, load.definition.Name); table.GetKeyspaceId() == uint32(keyspaceID) {
		return table, nil
	}
	return catalog.Table{}, errors.Join(errors.New("the table was not created"), err)
}
