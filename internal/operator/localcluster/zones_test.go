package localcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
)

func TestReplacementJoinsZoneOfRemovedNode(t *testing.T) {
	cluster, current := &Cluster{Directory: t.TempDir()}, &manifest{LastNumbers: map[node.Role]int{node.RoleMeta: 3}}
	current.ZoneCount = 3
	current.Nodes = []Node{{Role: node.RoleMeta, Zone: "zone-1"}, {Role: node.RoleStore, Zone: "zone-2"}, {Role: node.RoleMeta, Zone: "zone-3"}}
	added, err := cluster.appendNodes(current, node.RoleMeta, "", 2)
	require.NoError(t, err)
	require.Equal(t, []string{"zone-2", "zone-1"}, []string{added[0].Zone, added[1].Zone})
}
