package chaos

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/faults"
	"rangefill/test/history"
)

// The stores receive the commit, but the gateway receives no reply until it has answered the client.
// It must neither report an SQL error nor repeat the statement.
func TestUnknownCommitOutcomeClosesConnection(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	const update = "UPDATE shop.orders SET amount_cents = amount_cents + 1 WHERE id IN (1, 90000)"
	for name, statements := range map[string][]string{"autocommit": {update}, "transaction": {"BEGIN", update, "COMMIT"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, clusterOptions{})
			gateway, session, observer := cluster.controllers["gateway-2"], cluster.openSession(1, false), cluster.openSession(0, false)
			cluster.executeAll(observer, "UPDATE shop.orders SET amount_cents = 0 WHERE id IN (1, 90000)")
			cluster.executeAll(session, statements[:len(statements)-1]...)
			wait := cluster.armTrigger(faults.Trigger{Point: "txn.before_commit_primary", Action: faults.ActionPause, MaxCount: 1}, gateway)
			answer := make(chan error, 1)
			cluster.background.Go(func() {
				_, err := session.Execute(cluster.ctx, statements[len(statements)-1])
				answer <- err
			})
			wait()
			heal := blockTraffic(cluster.getControllers(node.RoleStore), []*nodeController{gateway})
			gateway.setTriggers()
			cluster.waitUntil("the gateway answers", func(context.Context) error { return expectTrue(len(answer) > 0, "the statement is running") })
			err := <-answer
			require.Error(t, err)
			require.Zero(t, history.GetErrorNumber(err), "expected a closed connection: error=%v", err)
			heal()
			amounts, err := observer.QueryLines(cluster.makeStepContext(), "SELECT amount_cents FROM shop.orders WHERE id IN (1, 90000)")
			require.NoError(t, err)
			require.Contains(t, [][]string{{"0", "0"}, {"1", "1"}}, amounts)
			t.Logf("amounts=%v", amounts)
		})
	}
}
