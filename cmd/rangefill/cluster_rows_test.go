package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVerifyRowsPrintsJSON(t *testing.T) {
	cluster := startRecoveryCluster(t)
	require.JSONEq(t, `{"table": "d.items", "violation_count": 0, "violations": []}`, cluster.run("cluster", "verify-rows", "d.items", "--json"))
}
