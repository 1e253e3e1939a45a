package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoreEchoesToItsSuccessorsOnOtherLinks(t *testing.T) {
	require.Equal(t, []string{"c:1", "a:1", "a:2"}, selectEchoedPeers("b:1", []string{"a:3", "c:1", "b:2", "a:2", "a:1"}))
	require.Empty(t, selectEchoedPeers("b:1", []string{"b:2"}))
	require.Equal(t, []string{"127.0.0.1:1"}, selectEchoedPeers("127.0.0.1:2", []string{"127.0.0.1:1"}), "a loopback address shares no link")
}
