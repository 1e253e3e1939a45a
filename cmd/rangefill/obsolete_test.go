package main

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/rpc"
)

// A server that accepts only the next release's protocol takes the address of meta while a command waits for its job.
func TestCommandEndsOnceLaterUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1})
	credentials, err := rpc.LoadCredentials(cluster.CertsDirectory)
	require.NoError(t, err)
	require.NoError(t, credentials.RefuseProtocolsBelow(rpc.ProtocolVersion+1))
	server := rpc.NewServer(credentials)
	defer server.Stop()
	meta := cluster.GetNodes("meta")[0]
	command := makeClientCommand(&cobra.Command{Use: "wait"}, func(command *cobra.Command, client *admin.Client, _ []string) error {
		require.NoError(t, cluster.KillNode(meta.Name))
		listener, err := net.Listen("tcp", meta.Address)
		require.NoError(t, err)
		go func() { _ = server.Serve(listener) }()
		_, err = client.Jobs.WaitForFinalRecord(command.Context(), 1)
		require.NotErrorIs(t, context.Cause(command.Context()), context.DeadlineExceeded)
		_, err = client.Jobs.ConcludeJob(command.Context(), 1, err, nil)
		return err
	})
	root := &cobra.Command{Use: "root"}
	root.AddCommand(command)
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetArgs([]string{"wait", "--join", meta.Address, "--certs-dir", cluster.CertsDirectory})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.ErrorContains(t, root.ExecuteContext(ctx), "incompatible rangefill versions")
}
