package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
)

func TestNodeIsStoppedOnlyIfItsLatestProcessWas(t *testing.T) {
	status := Status{Nodes: []NodeStatus{{Name: "local", PID: 1, State: "dead"}, {Name: "crashed-at-restart", PID: 5, State: "dead"}}}
	status.addRecords([]node.Record{
		{Name: "local", PID: 1, IsStopped: true},
		{Name: "crashed-at-restart", PID: 2, IsStopped: true},
		{Name: "remote", PID: 3, IsStopped: true},
		{Name: "killed", PID: 4},
	})
	for name, expectedState := range map[string]string{"local": "stopped", "crashed-at-restart": "dead", "remote": "stopped", "killed": "dead"} {
		require.Equal(t, expectedState, status.FindNode(name).State, name)
	}
}
