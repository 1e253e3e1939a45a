package main

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/rpc"
)

// clientFlags name the cluster of a client command.
type clientFlags struct {
	directory      string
	joinAddresses  []string
	certsDirectory string
}

// clientAction is the body of a client command.
type clientAction func(command *cobra.Command, client *admin.Client, arguments []string) error

// makeClientCommand completes command: it adds the flags that name a cluster, and runs action once
// the cluster answers.
func makeClientCommand(command *cobra.Command, action clientAction) *cobra.Command {
	connectTimeout := command.Flags().Duration("connect-timeout", 15*time.Second, "how long to wait for the meta nodes to answer")
	return makeUncheckedClientCommand(command, func(command *cobra.Command, client *admin.Client, arguments []string) error {
		ctx, cancel := context.WithCancelCause(command.Context())
		defer cancel(nil)
		var problem atomic.Value
		client.Meta.Pool.NotifyIfObsolete(func(cause error) {
			problem.Store(cause.Error() + "; any job that this command has started continues")
			cancel(cause)
		})
		if !isRecoveryCommand(command) {
			client.Meta.RequireConfirmedHistory(func(text string) { problem.Store(text) }, func(cause string) {
				problem.Store(cause)
				cancel(rpc.ErrHistoryReplaced)
			})
		}
		err := client.CheckConnection(ctx, *connectTimeout)
		if err == nil {
			command.SetContext(ctx)
			err = action(command, client, arguments)
		}
		if text, _ := problem.Load().(string); err != nil && text != "" {
			return fmt.Errorf("%s: %w", text, err)
		}
		return err
	})
}

// isRecoveryCommand reports whether an operator needs command while the stores have not confirmed meta's history.
func isRecoveryCommand(command *cobra.Command) bool {
	group := command.Parent().Name()
	return group == "cluster" || group == "range" && (command.Name() == "list" || command.Name() == "recover")
}

// makeUncheckedClientCommand is makeClientCommand for an action that also works while the cluster is down.
func makeUncheckedClientCommand(command *cobra.Command, action clientAction) *cobra.Command {
	var flags clientFlags
	command.Flags().StringVar(&flags.directory, "dir", "", "directory of a local cluster")
	command.Flags().StringSliceVar(&flags.joinAddresses, "join", nil, "`HOST:PORT[,...]` of the meta nodes of any cluster")
	command.Flags().StringVar(&flags.certsDirectory, "certs-dir", "", "directory with the cluster's certificates, for --join")
	if command.Args == nil {
		command.Args = cobra.NoArgs
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		client, err := flags.connectClient()
		if err != nil {
			return err
		}
		defer client.Close()
		return action(command, client, arguments)
	}
	return command
}

func (flags clientFlags) connectClient() (*admin.Client, error) {
	switch {
	case (flags.directory == "") == (len(flags.joinAddresses) == 0):
		return nil, newUsageError("name the cluster with either --dir DIR or --join HOST:PORT --certs-dir DIR")
	case flags.directory != "":
		cluster, err := localcluster.Open(flags.directory)
		if err != nil {
			return nil, err
		}
		return admin.ConnectLocal(cluster)
	case flags.certsDirectory == "":
		return nil, newUsageError("--join requires --certs-dir")
	}
	return admin.Connect(flags.joinAddresses, flags.certsDirectory)
}

// makeLocalCommand completes a command that controls the processes of a local cluster.
func makeLocalCommand(command *cobra.Command, action func(*cobra.Command, *localcluster.Cluster, []string) error) *cobra.Command {
	directory := command.Flags().String("dir", "", "directory of the local cluster")
	requireFlags(command, "dir")
	if command.Args == nil {
		command.Args = cobra.NoArgs
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		cluster, err := localcluster.Open(*directory)
		if err != nil {
			return err
		}
		return action(command, cluster, arguments)
	}
	return command
}
