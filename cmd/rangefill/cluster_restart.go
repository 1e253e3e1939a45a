package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/platform/concurrency"
)

const registrationTimeout = time.Minute

func newRollingRestartCommand() *cobra.Command {
	return makeLocalCommand(&cobra.Command{
		Use:     "rolling-restart --dir DIR",
		Short:   "Restart every node of a local cluster with this binary, one at a time",
		Long:    "Start the stopped nodes of a local cluster, and then restart every node with this binary.\nEach waits until every range and the meta nodes have a quorum without it.",
		Example: "  rangefill cluster rolling-restart --dir /tmp/shop",
	}, func(command *cobra.Command, cluster *localcluster.Cluster, _ []string) error {
		if err := cluster.StartAll(command.Context()); err != nil {
			return err
		}
		return restartNodes(command, cluster, cluster.GetNodes())
	})
}

func newUpgradeCommand() *cobra.Command {
	var binaryPath, zone string
	command := makeLocalCommand(&cobra.Command{
		Use:   "upgrade --dir DIR --binary PATH",
		Short: "Restart the nodes of a local cluster with another binary, one at a time",
		Long: `Restart the nodes of a running local cluster with another binary, one at a time, stopped nodes first.
Each waits until every range and the meta nodes have a quorum without it.
Until 'rangefill cluster finalize-upgrade', the same command goes back to the previous release.`,
		Example: "  rangefill cluster upgrade --dir /tmp/shop --binary bin/rangefill --zone zone-1",
		PreRunE: func(*cobra.Command, []string) error {
			if binaryPath == "" {
				return errors.New("--binary is required")
			}
			return nil
		},
	}, func(command *cobra.Command, cluster *localcluster.Cluster, _ []string) error {
		var stoppedNodes, runningNodes []localcluster.Node
		for _, member := range cluster.GetNodes() {
			switch {
			case node.RequiresFullStop(member.DataDirectory):
				return fmt.Errorf("no node was restarted: the data of %s is older than cluster_version=%d; run `rangefill cluster stop`, "+
					"and then `rangefill cluster start` with the new binary", member.Name, clusterversion.Oldest)
			case zone != "" && member.Zone != zone:
			case cluster.GetPID(member.Name) == 0:
				stoppedNodes = append(stoppedNodes, member)
			default:
				runningNodes = append(runningNodes, member)
			}
		}
		members := slices.Concat(stoppedNodes, runningNodes)
		if len(members) == 0 {
			return fmt.Errorf("no node is in --zone=%q; `rangefill cluster status` lists the zones", zone)
		}
		upgraded, err := cluster.SelectBinary(command.Context(), binaryPath)
		if err != nil {
			return fmt.Errorf("no node was restarted: %w", err)
		}
		return restartNodes(command, upgraded, members)
	})
	command.Flags().StringVar(&binaryPath, "binary", "", "the rangefill binary that the nodes will run")
	command.Flags().StringVar(&zone, "zone", "", "restart only the nodes of this zone")
	return command
}

// restartNodes returns at the first failure, so that at most one more node is down than before.
func restartNodes(command *cobra.Command, cluster *localcluster.Cluster, members []localcluster.Node) error {
	client, err := admin.ConnectLocal(cluster)
	if err != nil {
		return err
	}
	defer client.Close()
	for _, member := range members {
		if cluster.GetPID(member.Name) != 0 {
			if err := waitUntilStoppable(command, client, member.Name); err != nil {
				return err
			}
		}
		if err := cluster.RestartNode(command.Context(), member.Name); err != nil {
			return err
		}
		if err := waitForRegistration(command.Context(), client, member.Name, cluster.GetPID(member.Name)); err != nil {
			return err
		}
		if err := reportStartedNode(command, cluster, member); err != nil {
			return err
		}
	}
	return nil
}

// waitForRegistration is needed because a node registers after it is ready, and finalize-upgrade reads its record.
func waitForRegistration(ctx context.Context, client *admin.Client, name string, pid int) error {
	ctx, cancel := context.WithTimeout(ctx, registrationTimeout)
	defer cancel()
	var backoff concurrency.Backoff
	for {
		records, listError := node.ListRecords(ctx, client.Meta.KV)
		if slices.ContainsFunc(records, func(record node.Record) bool { return record.Name == name && record.PID == pid }) {
			return nil
		}
		if err := backoff.Wait(ctx, concurrency.System); err != nil {
			return fmt.Errorf("wait for the registration of %s, pid=%d: %w", name, pid, errors.Join(err, listError))
		}
	}
}
