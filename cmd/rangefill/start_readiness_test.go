package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStartFailsIfRunningStoresRefuseMeta(t *testing.T) {
	cluster := startRecoveryCluster(t)
	restoreMeta := cluster.copyRunningMeta()
	cluster.run("sql", "-e", "CREATE TABLE d.later (id INT PRIMARY KEY)")
	restoreMeta()
	require.Contains(t, cluster.runFailing("cluster", "start"), "old")
}
