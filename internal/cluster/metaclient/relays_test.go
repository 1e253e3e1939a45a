package metaclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

func TestMetaNodeReachesStoreThroughOtherMetaNodes(t *testing.T) {
	client := &Client{members: rpc.NewFailover(nil, []string{"meta:1", "meta:2", "meta:3"})}
	client.stores.startOnce.Do(func() {
		client.stores.list.Store(&StoreList{Version: 1, Stores: []*pb.StoreAddress{{Address: "store:1", IsAlive: true}, {Address: "store:2", IsAlive: true}}})
	})
	require.Equal(t, []string{"store:2"}, client.listPeers("store:1"))
	client.SetMemberAddress("meta:1")
	require.Equal(t, []string{"meta:2", "meta:3", "store:2"}, client.listPeers("store:1"))
	require.Empty(t, client.listPeers("unknown:1"))
}
