package localcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
)

func TestStoresDivideTheCoresOfALargeHost(t *testing.T) {
	members := []Node{
		{Name: "store1", Role: node.RoleStore}, {Name: "store2", Role: node.RoleStore},
		{Name: "worker1", Role: node.RoleWorker}, {Name: "worker2", Role: node.RoleWorker},
	}
	wholeHost, cores := manifest{Nodes: members}, []int{2, 3, 4, 8, 9, 10, 11}
	require.Equal(t, cores[:3], wholeHost.selectCores(members[0], cores))
	require.Equal(t, cores[3:], wholeHost.selectCores(members[1], cores))
	require.Equal(t, cores, wholeHost.selectCores(members[2], cores))
	require.Equal(t, cores[:5], wholeHost.selectCores(members[0], cores[:5]))
	require.Equal(t, cores, manifest{Nodes: members, CoreCount: 4}.selectCores(members[0], cores))
}
