package catalog

import (
	"context"
	"maps"
	"slices"

	"rangefill/internal/cluster/metakv"
)

// WatchShardCounts calls onChange, at first and after each change of a table, with a new map from the id of each
// sharded keyspace to its shard count. It returns when ctx ends.
func (catalog *Catalog) WatchShardCounts(ctx context.Context, onChange func(shardCounts map[uint32]uint32)) {
	shardCounts, keyspaceIDsByTable := map[uint32]uint32{}, map[string][]uint32{}
	metakv.NewMirror(catalog.runtime, catalog.store, tablePrefix, func(changes []metakv.Entry) {
		for _, entry := range changes {
			for _, keyspaceID := range keyspaceIDsByTable[entry.Key] {
				delete(shardCounts, keyspaceID)
			}
			delete(keyspaceIDsByTable, entry.Key)
			addKeyspace := func(keyspaceID, shardCount uint32) {
				if shardCount > 0 {
					shardCounts[keyspaceID], keyspaceIDsByTable[entry.Key] = shardCount, append(keyspaceIDsByTable[entry.Key], keyspaceID)
				}
			}
			if table, err := decodeTable(entry); err == nil {
				addKeyspace(table.KeyspaceId, table.ShardCount)
				for _, index := range slices.Concat(table.Indexes, table.ListNewKeys()) {
					addKeyspace(index.KeyspaceId, index.ShardCount)
				}
			}
		}
		onChange(maps.Clone(shardCounts))
	}).Run(ctx)
}
