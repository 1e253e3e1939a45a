package node

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/rpc"
)

func TestRestartKeepsDiscoveredMetaAddresses(t *testing.T) {
	directory, originalArguments := t.TempDir(), os.Args
	t.Cleanup(func() { os.Args = originalArguments })
	require.NoError(t, CreateCredentials(directory))
	credentials, err := rpc.LoadCredentials(directory)
	require.NoError(t, err)
	// Nothing can listen on port 0.
	client, err := metaclient.Connect([]string{"127.0.0.1:0"}, credentials)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	client.PreferMember("127.0.0.2:0")
	environment := &Environment{Meta: client}
	flags := environment.ListMissingJoinFlags()
	require.Equal(t, []string{"--join=127.0.0.1:0", "--join=127.0.0.2:0"}, flags)
	os.Args = slices.Concat(os.Args, flags)
	require.Empty(t, environment.ListMissingJoinFlags())
}
