package member

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/rpc"
)

// A peer that reads nothing acknowledges no more data, like one behind a partition.
func TestPeerConnectionEndsWithoutAcknowledgements(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, node.CreateCredentials(directory))
	credentials, err := rpc.LoadCredentials(directory)
	require.NoError(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	member, httpListener := &Member{config: Config{Credentials: credentials}}, rpc.NewChannelListener(listener.Addr())
	go member.acceptConnections(listener, rpc.NewFrameServer(nil), httpListener, nil)
	peer, err := rpc.DialTLS(t.Context(), credentials, listener.Addr().String())
	require.NoError(t, err)
	defer peer.Close()
	connection, err := httpListener.Accept()
	require.NoError(t, err)
	for err = connection.SetWriteDeadline(time.Now().Add(time.Minute)); err == nil; {
		_, err = connection.Write(make([]byte, 1<<16))
	}
	require.ErrorIs(t, err, syscall.ETIMEDOUT)
}
