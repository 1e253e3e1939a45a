package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/localcluster/clustertest"
)

// Each release reads and changes what the other has created under cluster version 7.
func TestFeaturesOfPreviousReleaseSurviveGoingBack(t *testing.T) {
	t.Parallel()
	previous := startVersion(t, "", clustertest.BuildPreviousRelease(t))
	current := startVersion(t, previous.Directory, clustertest.BuildBinary(t))
	previous.requireSuccess(t, "workload init --rows 60")
	runSQL := func(cluster versionedCluster, round int, statements string) string {
		command := cluster.makeCommand(t, "sql")
		command.Stdin = strings.NewReader(strings.ReplaceAll(statements, "features", fmt.Sprint("features_", round)))
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	queries := strings.ReplaceAll(readFile(t, "testdata", "format_6_queries.sql"), "\n", ";\n")
	const changes = `USE features; UPDATE parents SET code = UPPER(code); INSERT INTO computed (id) SELECT MAX(id) + 1 FROM computed; DELETE FROM computed WHERE id > 2;
		UPDATE parents SET code = LOWER(code); ALTER TABLE altered ADD extra INT; ALTER TABLE altered DROP extra, FORCE`
	backupURL, csvPath := "file://"+t.TempDir(), filepath.Join(t.TempDir(), "rows.csv")
	require.NoError(t, os.WriteFile(csvPath, []byte("1\n2\n"), 0o600))
	var expectedAnswers string
	for round, cluster := range []versionedCluster{previous, current, previous} {
		if round > 0 {
			current.requireSuccess(t, "cluster upgrade --binary "+cluster.binaryPath)
			cluster.requireSuccess(t, fmt.Sprintf("backup restore --from %s --table features_%[2]d.imported --as features_%[2]d.restored", backupURL, round-1))
			require.Equal(t, "COUNT(*)\n2\n", runSQL(cluster, round-1, "SELECT COUNT(*) FROM features.restored"))
			runSQL(cluster, round-1, changes)
			require.Equal(t, expectedAnswers, runSQL(cluster, round-1, queries), "round=%d", round)
		}
		if round < 2 {
			runSQL(cluster, round, readFile(t, "testdata", "format_6_schema.sql")+"CREATE TABLE imported (id INT PRIMARY KEY)")
			cluster.requireSuccess(t, fmt.Sprintf("import --table features_%d.imported %s", round, csvPath))
			cluster.requireSuccess(t, "backup create --to "+backupURL)
			expectedAnswers = runSQL(cluster, round, queries)
		}
	}
	require.Contains(t, previous.requireSuccess(t, "cluster status --json"), `"cluster_version": 7`)
	previous.requireSuccess(t, "range check")
}
