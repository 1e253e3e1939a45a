package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/rpc/pb"
)

func TestAppendLimitsNameTheKeyAndItsReplacement(t *testing.T) {
	tables := []catalog.Table{{Table: &pb.Table{Database: "d", Name: "t", KeyspaceId: 1, Columns: []*pb.Column{{Name: "c"}}, Indexes: []*pb.Index{
		{Name: "busy", KeyspaceId: 2, Parts: []*pb.KeyPart{{}}}, {Name: "quiet", KeyspaceId: 3}, {Name: "spread", KeyspaceId: 4, ShardCount: 2},
	}}}}
	var stores []*pb.StoreStatus
	for index, rates := range [][2]uint64{{600, minLimitedBytesPerSecond}, {minLimitedRequestsPerSecond, 1}, {600, 1}, {minLimitedRequestsPerSecond, 1}} {
		load := &pb.RangeLoad{AppendedKeyspaceId: uint32(index + 1), RequestsPerSecond: rates[0], AppendedBytesPerSecond: rates[1]}
		stores = append(stores, &pb.StoreStatus{Store: &pb.StoreAddress{IsAlive: true}, Statistics: &pb.StoreStatistics{RangeLoads: []*pb.RangeLoad{load}}})
	}
	require.Equal(t, []AppendLimit{
		{"d.t", "PRIMARY", 600, minLimitedBytesPerSecond, "CREATE TABLE `d`.`t_sharded` LIKE `d`.`t` PARTITION BY KEY () PARTITIONS 4"},
		{"d.t", "busy", minLimitedRequestsPerSecond, 1, "ALTER TABLE `d`.`t` DROP INDEX `busy`, ADD KEY `busy` (`c`) /*!80021 SECONDARY_ENGINE_ATTRIBUTE '{\"shards\": 4}' */"},
	}, listAppendLimits(tables, stores))
	require.Empty(t, listAppendLimits(tables, stores[:3]), "three stores receive every insert with any number of shards")
}
