package chaos

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/faults"
)

// The stores hold each import at its first file. One client is killed there, during its upload; the other import
// loses all stores and the meta leader.
func TestImportIsAtomicUnderFaults(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	const rowCount = 300_000
	cluster := startCluster(t, clusterOptions{rowCount: 1000, rangeCount: 1})
	contents := []byte("id,email\n")
	for position := range rowCount {
		contents = fmt.Appendf(contents, "%d,%s%d\n", position*7919%rowCount, emailPrefixes[position%len(emailPrefixes)], position)
	}
	csvPath := filepath.Join(t.TempDir(), "customers.csv")
	require.NoError(t, os.WriteFile(csvPath, contents, 0o600))
	cluster.executeAll(cluster.openSession(0, false), "CREATE TABLE shop.customers (id INT PRIMARY KEY, email VARCHAR(40), UNIQUE KEY by_email (email))")
	var output bytes.Buffer
	startImport := func(path string) *exec.Cmd {
		wait := cluster.armTrigger(faults.Trigger{Point: "dataservice.put_file_synced", Action: faults.ActionPause}, cluster.getControllers(node.RoleStore)...)
		command := cluster.makeCommand(cluster.makeStepContext(), "import", "--table", "shop.customers", path)
		command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(contents), &output, &output
		require.NoError(t, command.Start())
		wait()
		return command
	}
	requireContents := func(expected string) {
		lines, err := cluster.openSession(1, false).QueryLines(cluster.makeStepContext(), "SELECT COUNT(*), COALESCE(SUM(id), 0) FROM shop.customers")
		require.NoError(t, err)
		require.Equal(t, []string{expected}, lines)
	}

	keyspaces, _, err := cluster.client.Meta.KV.List(cluster.makeStepContext(), metakv.KeyspacePrefix)
	require.NoError(t, err)
	command := startImport("/dev/stdin")
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	killTime := time.Now()
	cluster.setTriggers(node.RoleStore)
	requireContents("0|0")
	cluster.waitUntil("the partial data is dropped", func(ctx context.Context) error {
		remaining, _, err := cluster.client.Meta.KV.List(ctx, metakv.KeyspacePrefix)
		return expectTrue(err == nil && len(remaining) == len(keyspaces), "keyspace_count=%d, expected %d: error=%v", len(remaining), len(keyspaces), err)
	})
	cluster.checkNoResidue()
	requireContents("0|0")
	t.Logf("the partial data was dropped after %s", time.Since(killTime))

	command = startImport(csvPath)
	restart := cutPower(append(cluster.getControllers(node.RoleStore), cluster.waitForNode("meta has a leader", cluster.findMetaLeader)))
	cluster.sleep(5 * time.Second)
	restart()
	require.NoError(t, command.Wait(), "%s", &output)
	requireContents(fmt.Sprintf("%d|%d", rowCount, rowCount*(rowCount-1)/2))
	require.Equal(t, 1, cluster.checkReplicas("shop.customers").IndexCount)
}
