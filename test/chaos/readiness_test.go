package chaos

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadyStoreAcceptsConnections(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, clusterOptions{rowCount: 1000, rangeCount: 1})
	store := cluster.controllers["store-1"]
	const point = "store.before_listen"
	store.setLaunchTriggers(makeSleepTrigger(point, 3*time.Second))
	store.kill(false)()
	cluster.waitForAllNodes()
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", store.Address)
	require.NoError(t, err)
	require.NoError(t, connection.Close())
	require.Equal(t, 1, store.getPointStatistics()[point].ActionCount)
}
