package gateway_test

import (
	"fmt"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/platform/concurrency"
)

// testValueBeyondMarginAdvancesPosition requires a position after each write of a counter that the previous one's margin does not cover.
func testValueBeyondMarginAdvancesPosition(fixture *fixture) {
	fixture.execute("CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY)")
	meta := clustertest.ConnectMeta(fixture, fixture.cluster)
	table, err := catalog.New(concurrency.System, meta.KV, meta).GetTable(fixture.Context(), fixture.database, "t")
	require.NoError(fixture, err)
	for exponent := 20; exponent < 40; exponent++ {
		fixture.execute(fmt.Sprintf("INSERT INTO t VALUES (%d)", uint64(1)<<exponent))
		periods, _, err := meta.KV.List(fixture.Context(), "meta/history/")
		require.NoError(fixture, err)
		var positionRevision int64
		for _, period := range periods {
			positionRevision = max(positionRevision, period.ModRevision)
		}
		counter, err := meta.KV.Get(fixture.Context(), catalog.MakeSequenceKey(table.Table, 0))
		require.NoError(fixture, err)
		require.Greater(fixture, positionRevision, counter.ModRevision, "counter=%s", counter.Value)
	}
}
