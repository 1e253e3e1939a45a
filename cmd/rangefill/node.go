package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"rangefill/internal/cluster/node"
)

// makeNodeCommand completes the command of a role with the flags that all roles share.
func makeNodeCommand(command *cobra.Command, defaultListenAddress string, runRole func(context.Context, *node.Environment) error) *cobra.Command {
	config := node.Config{Role: node.Role(command.Name())}
	flags := command.Flags()
	flags.StringVar(&config.Name, "name", "", "unique name of the node (default: derived from the role and the address)")
	flags.StringVar(&config.Zone, "zone", "", "failure domain; the replicas of a range are spread over zones")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "directory of the node's data")
	flags.StringVar(&config.ListenAddress, "listen", defaultListenAddress, "`HOST:PORT` to listen on")
	flags.StringVar(&config.AdvertiseAddress, "advertise", "", "`HOST:PORT` at which other machines reach --listen (default: --listen)")
	flags.StringVar(&config.HTTPListenAddress, "http-listen", "", "`HOST:PORT` of the health check, metrics and dashboard (default: a free port on the host of --listen)")
	flags.StringSliceVar(&config.JoinAddresses, "join", nil, "`HOST:PORT[,...]` of the meta nodes")
	flags.StringVar(&config.CertsDirectory, "certs-dir", "", "directory from 'rangefill certs create'")
	flags.DurationVar(&config.LeaseTTL, "lease-ttl", node.DefaultLeaseTTL, "lifetime of claims, the owner's election and schema leases")
	flags.Var(logLevelValue{&config.LogLevel}, "log-level", "debug, info, warn or error")
	requireFlags(command, "join", "certs-dir")
	if config.Role == node.RoleMeta || config.Role == node.RoleStore {
		requireFlags(command, "data-dir")
		flags.StringVar(&config.SyncRecordDirectory, "sync-record-dir", "", "directory on a second device that is never restored, which proves --data-dir current after a power loss")
	}
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx := command.Context()
		if err := checkSyncRecordDirectory(config.SyncRecordDirectory, config.DataDirectory); err != nil {
			return err
		}
		environment, err := node.Start(ctx, config)
		if err != nil {
			return err
		}
		defer environment.Close()
		if config.Role == node.RoleGateway || config.Role == node.RoleWorker {
			environment.Meta.RequireConfirmedHistory(environment.ReportProblem, func(cause string) {
				environment.Logger.Warn("restarting", "cause", cause)
				environment.Logger.Error("cannot restart", "error", node.RestartProcess(environment.ListMissingJoinFlags()...))
				os.Exit(exitFailure)
			})
		}
		environment.RecordRemoval(false)
		if err := runRole(ctx, environment); errors.Is(err, node.ErrRemoved) {
			environment.RecordRemoval(true)
			// Any other exit status would make a service manager start the node again.
			environment.Logger.Warn(node.ErrRemoved.Error())
		} else if errors.Is(err, node.ErrMustRestart) && ctx.Err() == nil {
			environment.Logger.Warn("restarting", "cause", err)
			return errors.Join(err, node.RestartProcess())
		} else if err != nil && (ctx.Err() == nil || !errors.Is(err, context.Canceled)) {
			return err
		}
		environment.Logger.Info("stopped")
		return nil
	}
	return command
}

// checkSyncRecordDirectory accepts an empty recordDirectory.
func checkSyncRecordDirectory(recordDirectory, dataDirectory string) error {
	if recordDirectory == "" {
		return nil
	}
	ancestor, err := filepath.Abs(recordDirectory)
	if err == nil {
		ancestor, err = filepath.EvalSymlinks(ancestor)
	}
	// A missing directory probably means that its device is not mounted.
	if err != nil || unix.Access(ancestor+"/.", unix.W_OK) != nil {
		return newUsageError("--sync-record-dir=%s is not a writable directory", recordDirectory)
	}
	// A data directory that does not exist yet contains nothing.
	for dataInfo, _ := os.Stat(dataDirectory); ancestor != "/"; ancestor = filepath.Dir(ancestor) {
		if ancestorInfo, _ := os.Stat(ancestor); os.SameFile(ancestorInfo, dataInfo) {
			return newUsageError("--sync-record-dir=%s is inside --data-dir=%s, so a restored copy would count as current; use a second device", recordDirectory, dataDirectory)
		}
	}
	return nil
}
