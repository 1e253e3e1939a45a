package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/operator/advisor"
	"rangefill/internal/operator/dashboard/browsertest"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
)

func TestIndexAdvice(t *testing.T) {
	const (
		traffic = `USE shop; SELECT id AS ` + "`<img>`" + ` FROM orders WHERE customer_id = 7; SELECT * FROM orders WHERE customer_id = 8 ORDER BY created_at LIMIT 3;
			SELECT * FROM orders WHERE amount_cents = 987654321; UPDATE orders SET customer_id = customer_id + 1 WHERE id < 5; SELECT * FROM items WHERE a = 1`
		firstProposal = "CREATE INDEX `idx_customer_id_created_at` ON `shop`.`orders` (`customer_id`, `created_at`)"
	)
	cluster := clustertest.Start(t, localcluster.Config{WorkerCount: 1, GatewayCount: 2})
	runner, gateways := newLocalRunner(t, cluster), cluster.GetNodes(node.RoleGateway)
	renderPage := func(t *testing.T, gateway localcluster.Node, path string) string {
		page := browsertest.FindBrowser(t).RenderPage("http://root:" + readRootPassword(t, cluster) + "@" + gateway.HTTPAddress + path)
		require.NotContains(t, page, "<img")
		require.NotContains(t, page, "987654321")
		return page
	}
	runner.run("workload", "init", "--rows", "20000")
	runner.run("sql", "-e", `CREATE TABLE shop.items (id INT PRIMARY KEY, serial INT AUTO_INCREMENT, order_id BIGINT, a INT, b INT, c INT,
		KEY (serial), UNIQUE (c), KEY (order_id), FOREIGN KEY (order_id) REFERENCES shop.orders (id), KEY by_a (a), KEY by_a_b (a, b), KEY by_b (b)); `+traffic)

	advice := runForJSON[advisor.Advice](runner, "index", "advise")
	require.Empty(t, advice.Warnings)
	require.Len(t, advice.Proposals, 2)
	first, second := advice.Proposals[0], advice.Proposals[1]
	require.Equal(t, firstProposal, first.Statement)
	require.Len(t, first.Statements, 2)
	require.InEpsilon(t, 40_000, first.RowsSaved, 0.05)
	require.Positive(t, first.Build.IndexBytes)
	require.Positive(t, first.EntryWritesPerSecond)
	require.Equal(t, []string{"amount_cents"}, second.Columns)
	require.Zero(t, second.EntryWritesPerSecond)
	require.Equal(t, []advisor.Removal{{Statement: "DROP INDEX `by_a` ON `shop`.`items`", Table: "shop.items", Index: "by_a", ReplacedBy: "by_a_b"}}, advice.Redundant)
	require.Len(t, advice.Unused, 1)
	require.Equal(t, "by_b", advice.Unused[0].Index)
	require.True(t, advice.Unused[0].UnusedSince.After(advice.ObservedSince), "the index is newer than the gateways")

	t.Run("advice in a browser", func(t *testing.T) {
		page := renderPage(t, gateways[0], "/")
		for _, expected := range []string{firstProposal, "by_a_b begins with", "no read since", "SELECT id AS `&lt;img&gt;` FROM orders WHERE customer_id = ?", "shop.orders.PRIMARY"} {
			require.Contains(t, page, expected)
		}
	})

	runner.run("sql", "-e", first.Statement)
	jobID := runForJSON[queue.JobStatus](runner, "job", "show").ID
	require.Contains(t, runner.run("index", "advise"), "\n-- DROP INDEX `by_b`")
	runner.run("sql", "-e", runner.run("index", "advise", "--unused-for", "1ms")+traffic)
	advice = runForJSON[advisor.Advice](runner, "index", "advise")
	require.Empty(t, advice.Proposals)
	require.Empty(t, append(advice.Redundant, advice.Unused...))

	t.Run("finished build in a browser", func(t *testing.T) {
		require.Regexp(t, `<td[^>]*>1 → 1</td><td[^>]*>20K → 3</td>(<td[^>]*>[^<]*</td>){2}<td[^>]*><code>SELECT \* FROM orders WHERE customer_id`, renderPage(t, gateways[1], fmt.Sprint("/#job-", jobID)))
	})

	require.NoError(t, cluster.KillNode(gateways[1].Name))
	require.Contains(t, runner.run("index", "advise"), "Warning: gateway-2 did not answer")
	require.Contains(t, runner.run("sql", "-e", "SELECT COUNT(*) FROM rangefill.statements; SHOW WARNINGS"), "gateway-2 did not answer")
}
