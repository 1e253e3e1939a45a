package ddl

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

// applyPartitioning shards the primary key of definition, unless partitioning is nil.
func applyPartitioning(definition *pb.Table, partitioning *sqlparse.Partitioning) error {
	switch {
	case partitioning == nil:
		return nil
	case partitioning.PartitionCount == 0:
		return sqlerror.NoPartitions.New("Number of partitions = 0 is not an allowed value")
	case partitioning.PartitionCount > keys.MaxShardCount:
		return sqlerror.TooManyPartitions.New("Too many partitions: %d, expected at most %d", partitioning.PartitionCount, keys.MaxShardCount)
	case partitioning.ColumnNames != nil && !slices.EqualFunc(partitioning.ColumnNames, definition.PrimaryKey, func(name string, part *pb.KeyPart) bool {
		column := definition.Columns[part.ColumnIndex]
		return !column.IsHidden && strings.EqualFold(name, column.Name)
	}):
		return sqlerror.NewNotSupported("PARTITION BY KEY on other columns than those of the primary key; write KEY ()")
	}
	definition.ShardCount = uint32(partitioning.PartitionCount)
	return nil
}

// parseShardAttribute returns the shard count in an index's SECONDARY_ENGINE_ATTRIBUTE. MySQL stores that option for any
// index, so the same statement runs there.
func parseShardAttribute(text []byte) (uint32, error) {
	var members map[string]uint32
	err := json.Unmarshal(text, &members)
	if shardCount := members["shards"]; err == nil && len(members) == 1 && 0 < shardCount && shardCount <= keys.MaxShardCount {
		return shardCount, nil
	}
	return 0, sqlerror.NewNotSupported(`SECONDARY_ENGINE_ATTRIBUTE '%.100s'; expected '{"shards": n}' with n from 1 to %d`, text, keys.MaxShardCount)
}

// checkShardsEnabled refuses a sharded key while a node of the previous release may read it.
func (change *Change) checkShardsEnabled(ctx *sql.Context, definition *pb.Table) error {
	if definition.ShardCount == 0 && !slices.ContainsFunc(definition.Indexes, func(index *pb.Index) bool { return index.ShardCount > 0 }) {
		return nil
	}
	return change.RequireFeature(ctx, clusterversion.ShardedKeys)
}
