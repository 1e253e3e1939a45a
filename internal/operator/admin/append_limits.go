package admin

import (
	"fmt"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/ddltext"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/meta/placement"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlparse"
)

// A range counts as limiting from at most half of what one can sustain (journal/sharded-keys.md).
const (
	minLimitedRequestsPerSecond = 12_000
	minLimitedBytesPerSecond    = 16 << 20
)

// AppendLimit is a table or an index whose ascending or descending keys send its inserts to one busy range.
type AppendLimit struct {
	Table string `json:"table"`
	// Index is PRIMARY for the rows.
	Index             string `json:"index"`
	RequestsPerSecond uint64 `json:"requests_per_second"`
	BytesPerSecond    uint64 `json:"bytes_per_second"`
	// Statement replaces the index, or creates an empty copy of the table, with more shards.
	Statement string `json:"statement"`
}

// listAppendLimits omits a keyspace that more shards would not spread over more stores.
func listAppendLimits(tables []catalog.Table, stores []*pb.StoreStatus) []AppendLimit {
	loads, liveStoreCount := map[uint32]*pb.RangeLoad{}, uint32(0)
	for _, store := range stores {
		if !store.Store.IsAlive {
			continue
		}
		liveStoreCount++
		for _, load := range store.Statistics.GetRangeLoads() {
			if load.AppendedBytesPerSecond >= minLimitedBytesPerSecond || load.AppendedBytesPerSecond > 0 && load.RequestsPerSecond >= minLimitedRequestsPerSecond {
				loads[load.AppendedKeyspaceId] = load
			}
		}
	}
	limits, newShardCount := []AppendLimit{}, min(liveStoreCount, keys.MaxShardCount)
	for _, table := range tables {
		primaryKey := &pb.Index{Name: accesspath.PrimaryKeyName, KeyspaceId: table.KeyspaceId, ShardCount: table.ShardCount}
		for _, index := range append([]*pb.Index{primaryKey}, table.Indexes...) {
			if load := loads[index.KeyspaceId]; load != nil && max(index.ShardCount, 1)*placement.ReplicaCount < liveStoreCount && index.ShardCount < newShardCount {
				limits = append(limits, AppendLimit{
					Table: table.GetQualifiedName(), Index: index.Name, RequestsPerSecond: load.RequestsPerSecond, BytesPerSecond: load.AppendedBytesPerSecond,
					Statement: formatReplacement(table.Table, index, newShardCount),
				})
			}
		}
	}
	return limits
}

func formatReplacement(table *pb.Table, index *pb.Index, shardCount uint32) string {
	qualifyName := func(name string) string {
		return sqlparse.QuoteIdentifier(table.Database) + "." + sqlparse.QuoteIdentifier(name)
	}
	if index.KeyspaceId == table.KeyspaceId {
		return fmt.Sprintf("CREATE TABLE %s LIKE %s PARTITION BY KEY () PARTITIONS %d",
			qualifyName(fmt.Sprintf("%.56s_sharded", table.Name)), qualifyName(table.Name), shardCount)
	}
	replacement := index.CloneVT()
	replacement.ShardCount = shardCount
	return fmt.Sprintf("ALTER TABLE %s DROP INDEX %s, ADD %s", qualifyName(table.Name), sqlparse.QuoteIdentifier(index.Name), ddltext.FormatIndex(table, replacement))
}
