package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplicaWithApplyLagReceivesNoLeadership(t *testing.T) {
	for name, isBusy := range map[reason]bool{reasonBalanceLeader: false, reasonSpreadLoad: true} {
		t.Run(string(name), func(t *testing.T) {
			model := newModel(3, 1)
			statistics := model.stores[2].Statistics
			for range 30 {
				report := model.addRange(1, 1, 2, 3)
				statistics.ApplyLagRangeIds = append(statistics.ApplyLagRangeIds, report.Route.Range.RangeId)
				if isBusy {
					model.reportLoad(report, minSplitRate/2, nil)
				}
			}
			model.applyUntilConverged(t)
			require.Positive(t, model.directory.GetLoads()[2].LeaderCount)
			require.Zero(t, model.directory.GetLoads()[3].LeaderCount)
			statistics.ApplyLagRangeIds = nil
			model.applyUntilConverged(t)
			require.Positive(t, model.directory.GetLoads()[3].LeaderCount)
		})
	}
}
