package main

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/localcluster"
)

func reportStartedNode(command *cobra.Command, cluster *localcluster.Cluster, member localcluster.Node) error {
	report := struct {
		localcluster.Node
		PID int `json:"pid"`
	}{member, cluster.GetPID(member.Name)}
	return printReport(command, report, func(output io.Writer) {
		fmt.Fprintf(output, "%s is running at %s (pid %d).\n", member.Name, member.Address, report.PID)
	})
}

func newAddNodeCommand() *cobra.Command {
	var role, zone string
	command := makeLocalCommand(&cobra.Command{
		Use:     "add-node --dir DIR --role ROLE",
		Short:   "Add a node to a local cluster",
		Long:    "Add a node to a local cluster. On other machines, run 'rangefill ROLE --join ...' instead.",
		Example: "  rangefill cluster add-node --dir /tmp/shop --role store",
		PreRunE: func(*cobra.Command, []string) error {
			if !slices.Contains(node.Roles, node.Role(role)) {
				return fmt.Errorf("--role=%q must be one of %q", role, node.Roles)
			}
			return nil
		},
	}, func(command *cobra.Command, cluster *localcluster.Cluster, _ []string) error {
		member, err := cluster.AddNode(command.Context(), node.Role(role), zone)
		if err != nil {
			return err
		}
		return reportStartedNode(command, cluster, member)
	})
	command.Flags().StringVar(&role, "role", "", "meta, store, worker or gateway")
	command.Flags().StringVar(&zone, "zone", "", "zone of the node (default: the one with the fewest nodes of the role)")
	return addJSONFlag(command)
}

func newRemoveNodeCommand() *cobra.Command {
	return makeClientCommand(&cobra.Command{
		Use:   "remove-node NAME",
		Short: "Drain a live node, or remove a dead one for good",
		Long: `Remove a node from the cluster.

A live store is drained: the command returns once its replicas have moved. A dead store is
removed for good, with any write that only it holds, and its replicas are rebuilt in the background.
That is refused if a range has no live quorum without it. NAME@ID gives up only one earlier disk of
a store, as 'rangefill cluster status' names it. A meta node leaves the quorum.
A removed store or meta node exits with status 0, also at every later start, until the file 'rejoin'
is created in its data directory. That directory is kept.`,
		Example: "  rangefill cluster remove-node --dir /tmp/shop store-4",
		Args:    cobra.ExactArgs(1),
	}, func(command *cobra.Command, client *admin.Client, arguments []string) error {
		name := arguments[0]
		err := client.RemoveNode(command.Context(), name, func(replicaCount uint64) {
			command.PrintErrf("Draining %s: %s replicas left.\n", name, formatCount(replicaCount))
		}, func() {
			command.PrintErrf("Giving up any write that only %s holds. %s %s\n", name, partialTransactionWarning, verificationAdvice)
		})
		if err != nil {
			return err
		}
		directory := "Its data directory"
		if strings.Contains(name, "@") {
			directory = "That disk's data, which a running node moves to `retired*`,"
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Removed %s. %s can be deleted once `rangefill range check` passes.\n", name, directory)
		return err
	})
}

func newRestartNodeCommand() *cobra.Command {
	return addJSONFlag(makeLocalCommand(&cobra.Command{
		Use:     "restart-node --dir DIR NAME",
		Short:   "Start a local node again from whatever its data directory holds",
		Long:    "Start a local node again from whatever its data directory holds.\nA running node is first stopped gracefully. A removed node joins again.",
		Example: "  rangefill cluster restart-node --dir /tmp/shop store-2",
		Args:    cobra.ExactArgs(1),
	}, func(command *cobra.Command, cluster *localcluster.Cluster, arguments []string) error {
		if err := cluster.ReinstateNode(command.Context(), arguments[0]); err != nil {
			return err
		}
		member, err := cluster.GetNode(arguments[0])
		if err != nil {
			return err
		}
		if err := cluster.RestartNode(command.Context(), member.Name); err != nil {
			return err
		}
		return reportStartedNode(command, cluster, member)
	}))
}

func newStopNodeCommand() *cobra.Command {
	return makeLocalCommand(&cobra.Command{
		Use:     "stop-node --dir DIR NAME",
		Short:   "Stop a local node gracefully",
		Long:    "Stop a local node with SIGTERM. It hands over its leaders, claims and ownership first.",
		Example: "  rangefill cluster stop-node --dir /tmp/shop worker-1",
		Args:    cobra.ExactArgs(1),
	}, func(command *cobra.Command, cluster *localcluster.Cluster, arguments []string) error {
		return cluster.StopNode(command.Context(), arguments[0])
	})
}

func waitUntilStoppable(command *cobra.Command, client *admin.Client, name string) error {
	return client.WaitUntilStoppable(command.Context(), name, func(reason string) {
		command.PrintErrf("Waiting to stop %s: %s. `rangefill cluster status` names the cause.\n", name, reason)
	})
}

func newWaitUntilStoppableCommand() *cobra.Command {
	return makeClientCommand(&cobra.Command{
		Use:     "wait-until-stoppable NAME",
		Short:   "Wait until no range and no meta quorum needs a node",
		Example: "  rangefill cluster wait-until-stoppable store-2 && systemctl restart rangefill@store",
		Args:    cobra.ExactArgs(1),
	}, func(command *cobra.Command, client *admin.Client, arguments []string) error {
		return waitUntilStoppable(command, client, arguments[0])
	})
}
