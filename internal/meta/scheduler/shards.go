package scheduler

import (
	"bytes"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/meta/directory"
)

// getShardEnd returns the end of the shard in which a range starts, or nil if its keyspace has no shards.
func (planner *planner) getShardEnd(entry *directory.Entry) []byte {
	shardCount := planner.shardCounts[entry.GetKeyspaceID()]
	if shardCount == 0 {
		return nil
	}
	return keys.MakeShardSpan(entry.GetKeyspaceID(), keys.FindShard(entry.GetRange().Span.StartKey, shardCount), shardCount).EndKey
}

// isLastOfShard reports whether a range receives the ascending inserts of a shard.
func (planner *planner) isLastOfShard(entry *directory.Entry) bool {
	shardEnd := planner.getShardEnd(entry)
	return shardEnd != nil && bytes.Compare(entry.GetRange().Span.EndKey, shardEnd) >= 0
}

// planShardSplit restores a boundary between two shards that an operator's merge or a recovery has removed.
func (planner *planner) planShardSplit(entry *directory.Entry) *operation {
	if shardEnd := planner.getShardEnd(entry); shardEnd != nil && entry.GetRange().Span.ContainsKey(shardEnd) {
		return &operation{reason: reasonSplitShard, splitKey: shardEnd, storeID: entry.Report.Route.LeaderStoreId}
	}
	return nil
}

// planKeyspaceBalancing balances the last ranges of the shards by themselves. Among the many others, they could all be on one store.
func (planner *planner) planKeyspaceBalancing(entries []*directory.Entry) {
	if planner.shardCounts[entries[0].GetKeyspaceID()] > 0 {
		byIsLast := map[bool][]*directory.Entry{}
		for _, entry := range entries {
			isLast := planner.isLastOfShard(entry)
			byIsLast[isLast] = append(byIsLast[isLast], entry)
		}
		planner.isPlanningLastRanges = true
		planner.planKeyspace(byIsLast[true], planner.planBalancing)
		planner.isPlanningLastRanges, entries = false, byIsLast[false]
	}
	planner.planKeyspace(entries, planner.planBalancing)
}
