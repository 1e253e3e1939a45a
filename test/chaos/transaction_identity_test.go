package chaos

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/platform/faults"
)

const lostPartMessage = "part of a transaction is lost"

// An insert fails before it has a start timestamp, while its gateway's newest timestamp is that of an open transaction.
// A reader on that gateway then meets the transaction's secondary lock before its primary key is committed.
func TestEarlyFailureRollsBackNoOtherCommit(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	const point, roundCount = "txn.before_commit_primary", 5
	cluster := startCluster(t, clusterOptions{rowCount: 12_000, rangeCount: 12})
	gateway := cluster.controllers["gateway-1"]
	writer, inserter, reader := cluster.openSession(0, false), cluster.openSession(0, false), cluster.openSession(0, false)
	cluster.executeAll(inserter, "CREATE TABLE shop.audits (id INT PRIMARY KEY)", "INSERT INTO shop.audits VALUES (0)")
	// A round has no effect if the gateway takes a timestamp in the background between its first two statements.
	for round := 1; round <= roundCount; round++ {
		gateway.setTriggers(faults.Trigger{Point: point, Action: faults.ActionError})
		cluster.executeAll(writer, "BEGIN", fmt.Sprintf("UPDATE shop.orders SET customer_id = %d WHERE id IN (100, 11000)", -round))
		_, err := inserter.Execute(cluster.makeStepContext(), fmt.Sprintf("INSERT INTO shop.audits VALUES (%d)", round))
		require.Error(t, err)

		gateway.setTriggers(faults.Trigger{Point: point, Action: faults.ActionPause})
		previousCount, commitResult := gateway.getPointStatistics()[point].ActionCount, make(chan error, 1)
		cluster.background.Go(func() {
			_, err := writer.Execute(cluster.ctx, "COMMIT")
			commitResult <- err
		})
		cluster.waitUntil("the commit has locked its secondary keys", func(context.Context) error {
			return expectTrue(gateway.getPointStatistics()[point].ActionCount > previousCount, "it has not")
		})
		readEnded := make(chan struct{})
		cluster.background.Go(func() {
			defer close(readEnded)
			_, _ = reader.QueryLines(cluster.ctx, "SELECT customer_id FROM shop.orders WHERE id BETWEEN 11000 AND 11001")
		})
		select {
		case <-readEnded:
		case <-time.After(time.Second):
		}
		gateway.setTriggers()
		require.NoError(t, <-commitResult)
		<-readEnded
		lines, err := reader.QueryLines(cluster.makeStepContext(), "SELECT customer_id FROM shop.orders WHERE id IN (100, 11000)")
		require.NoError(t, err)
		require.Equal(t, []string{fmt.Sprint(-round), fmt.Sprint(-round)}, lines, lostPartMessage)
	}
	cluster.checkCluster(0)
}
