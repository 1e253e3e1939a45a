package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A store repeats only its recent reports to a meta leader that has inherited its directory.
func TestCreatedRangeIsReportedBeforeItsFirstRequest(t *testing.T) {
	cluster := startCluster(t, 3, func(*Config) {})
	cluster.createRanges([]int{10}, 1, 2, 3)
	for _, storeID := range cluster.listStoreIDs() {
		reports, _ := cluster.getProcess(storeID).manager.CollectReports(10)
		require.Len(t, reports, 2)
	}
}
