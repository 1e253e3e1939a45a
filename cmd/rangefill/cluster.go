package main

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/node"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/meta/events"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/localcluster"
)

func newClusterCommand() *cobra.Command {
	return newParentCommand("cluster", "Start, inspect and change a cluster",
		newClusterStartCommand(), newClusterStatusCommand(), newClusterEventsCommand(), newClusterStopCommand(), newAddNodeCommand(),
		newRemoveNodeCommand(), newRestartNodeCommand(), newStopNodeCommand(), newRollingRestartCommand(), newUpgradeCommand(), newWaitUntilStoppableCommand(),
		newAcceptOldDiskCommand(), newAcceptOldMetaCommand(), newVerifyRowsCommand(), newDeleteOrphanedDataCommand(),
		newExportKeyspaceCommand(), newConfirmDiskCommand(), newRecoverMetaCommand(), newFinalizeUpgradeCommand())
}

// addClusterSizeFlags adds the flags that describe a local cluster, with the values in config as defaults.
func addClusterSizeFlags(command *cobra.Command, config *localcluster.Config) {
	flags := command.Flags()
	flags.IntVar(&config.StoreCount, "stores", config.StoreCount, "number of stores, at least 3")
	flags.IntVar(&config.WorkerCount, "workers", config.WorkerCount, "number of workers")
	flags.IntVar(&config.GatewayCount, "gateways", config.GatewayCount, "number of gateways")
	flags.IntVar(&config.ZoneCount, "zones", config.ZoneCount, "number of zones over which the nodes are spread")
	flags.DurationVar(&config.LeaseTTL, "lease-ttl", config.LeaseTTL, "lifetime of claims, the owner's election and schema leases")
	command.PreRunE = func(*cobra.Command, []string) error {
		for _, name := range []string{"stores", "workers", "gateways"} {
			if count, _ := flags.GetInt(name); count == 0 && flags.Changed(name) {
				return fmt.Errorf("--%s must be at least 1", name)
			}
		}
		if flags.Changed("lease-ttl") && config.LeaseTTL < time.Second {
			return fmt.Errorf("--lease-ttl=%s must be at least 1s", config.LeaseTTL)
		}
		return nil
	}
}

func newClusterStartCommand() *cobra.Command {
	var config localcluster.Config
	command := &cobra.Command{
		Use:   "start --dir DIR",
		Short: "Start a cluster on this machine",
		Long: fmt.Sprintf(`Start one process per node on loopback ports, and return once SQL is served.

A new cluster has %d meta nodes and, by default, %d stores, %d workers, %d gateway and a lease TTL of %s.
On an existing directory, start the nodes that are not running; a higher count adds nodes.
Nodes inherit the environment, so RANGEFILL_MEMORY_BYTES=2GiB sets the workers' --memory-bytes.`,
			localcluster.DefaultMetaCount, localcluster.DefaultStoreCount, localcluster.DefaultWorkerCount, localcluster.DefaultGatewayCount, node.DefaultLeaseTTL),
		Example: `  rangefill cluster start --dir /tmp/shop
  rangefill cluster start --dir /tmp/shop --stores 6 --workers 4 --gateways 2 --zones 3`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := localcluster.Start(command.Context(), config)
			if err != nil {
				return err
			}
			client, err := admin.ConnectLocal(cluster)
			if err != nil {
				return err
			}
			defer client.Close()
			return reportClusterStatus(command, client, nil)
		},
	}
	command.Flags().StringVar(&config.Directory, "dir", "", "directory for the data, logs and certificates")
	requireFlags(command, "dir")
	addClusterSizeFlags(command, &config)
	return addJSONFlag(command)
}

func newClusterStatusCommand() *cobra.Command {
	return addJSONFlag(makeUncheckedClientCommand(&cobra.Command{
		Use:   "status",
		Short: "Show the nodes and how to connect",
		Long:  "Show the nodes, the ranges that are unavailable or under-replicated, and how to connect.",
		Example: `  rangefill cluster status --dir /tmp/shop
  rangefill cluster status --join 10.0.0.1:7400 --certs-dir certs --json`,
	}, reportClusterStatus))
}

func reportClusterStatus(command *cobra.Command, client *admin.Client, _ []string) error {
	status, err := client.GetStatus(command.Context())
	if err != nil {
		return err
	}
	return printReport(command, status, func(output io.Writer) { printClusterStatus(output, status) })
}

func printClusterStatus(output io.Writer, status *admin.Status) {
	var gateway *admin.NodeStatus
	printRow(output, "NAME", "STATE", "ZONE", "PID", "ADDRESS", "HTTP", "DETAILS")
	for _, member := range status.Nodes {
		printRow(output, member.Name, member.State, member.Zone, member.PID, member.Address, member.HTTPAddress, formatNodeDetails(member))
		if gateway == nil && member.Role == node.RoleGateway && member.IsAlive {
			gateway = &member
		}
	}
	for _, member := range status.Nodes {
		if member.Problem != "" {
			fmt.Fprintf(output, "\n%s cannot serve: %s\n", escapeText(member.Name), escapeText(member.Problem))
		}
	}
	if status.MajorityProblem != "" {
		fmt.Fprintf(output, "\nWaiting: %s\n", escapeText(status.MajorityProblem))
	}
	for _, problem := range status.RangeProblems {
		printRangeProblem(output, problem)
	}
	printUnverifiedIndexes(output, status.UnverifiedIndexes)
	printUnverifiedTables(output, status.UnverifiedTables)
	printSuspectTables(output, status.SuspectTables, false)
	if status.Binlog != nil {
		fmt.Fprintf(output, "\nBinlog: %s\n", escapeText(status.Binlog.FormatSummary()))
	}
	for _, snapshot := range status.ProtectedSnapshots {
		fmt.Fprintf(output, "\nProtected snapshot: job %d keeps all row versions since %s until it ends\n", snapshot.JobID, snapshot.SnapshotTime.Format(time.RFC3339))
	}
	for _, limit := range status.AppendLimits {
		printAppendLimit(output, limit)
	}
	if status.ClusterVersion != 0 && status.ClusterVersion < clusterversion.Current {
		fmt.Fprintf(output, "\nThe upgrade is not finalized: cluster_version=%d, so the features of version %d are disabled\n"+
			"  Next step: once every node runs this binary, run `rangefill cluster finalize-upgrade`\n", status.ClusterVersion, clusterversion.Current)
	}
	if status.Warning != "" {
		fmt.Fprintf(output, "\nWarning: %s\n", status.Warning)
		return
	}
	passwordPath := filepath.Join(status.CertsDirectory, node.RootPasswordFileName)
	fmt.Fprintf(output, "\nRanges:\t%s (%s unavailable, %s under-replicated)\n",
		formatCount(status.RangeCount), formatCount(status.UnavailableRangeCount), formatCount(status.UnderReplicatedRangeCount))
	if gateway != nil {
		host, port, _ := net.SplitHostPort(gateway.Address)
		fmt.Fprintf(output, "SQL:\tmysql -h %s -P %s -u %s -p\"$(cat %s)\"\n", host, port, status.SQLUser, passwordPath)
		fmt.Fprintf(output, "Dashboard:\thttp://%s/ (the same user and password)\n", gateway.HTTPAddress)
	}
}

func printAppendLimit(output io.Writer, limit admin.AppendLimit) {
	lastStep := ""
	if limit.Index == accesspath.PrimaryKeyName {
		lastStep = "; then stop the writes, copy the rows and rename the tables"
	}
	fmt.Fprintf(output, "\nAppend-limited: one range of %s %s receives %s requests/s with ascending or descending keys\n  Next step: %s%s\n",
		escapeText(limit.Table), escapeText(limit.Index), formatCount(limit.RequestsPerSecond), escapeText(limit.Statement), lastStep)
}

func printUnverifiedIndexes(output io.Writer, indexes []admin.UnverifiedIndex) {
	var pendingNames, mismatchedNames []string
	for _, index := range indexes {
		if name := escapeText(index.Table + " " + index.Index); index.IsMismatched {
			mismatchedNames = append(mismatchedNames, name)
		} else {
			pendingNames = append(pendingNames, name)
		}
	}
	if len(mismatchedNames) > 0 {
		fmt.Fprintf(output, "\nMISMATCHED indexes, which no query reads: %s\n  Next step: drop each and create it again; `rangefill index verify` names the entries\n",
			strings.Join(mismatchedNames, ", "))
	}
	if len(pendingNames) > 0 {
		fmt.Fprintf(output, "\nUnverified indexes, which no query reads yet: %s, such as %s\n  Next step: wait for the verification, which needs a worker and all ranges of the table and the index\n",
			formatCount(len(pendingNames)), pendingNames[0])
	}
}

func printRangeProblem(output io.Writer, problem admin.RangeProblem) {
	label, rangeIDs := "Under-replicated", strings.Trim(fmt.Sprint(problem.RangeIDs), "[]")
	if problem.IsUnavailable {
		label = "UNAVAILABLE"
	}
	if problem.RangeCount > uint64(len(problem.RangeIDs)) && rangeIDs != "" {
		rangeIDs += " ..."
	}
	fmt.Fprintf(output, "\n%s: %s ranges (ids: %s)\n  Cause: %s\n  Next step: %s\n",
		label, formatCount(problem.RangeCount), cmp.Or(rangeIDs, "unknown"), escapeText(problem.Cause), escapeText(problem.Remedy))
}

func formatNodeDetails(member admin.NodeStatus) string {
	switch store := member.Store; {
	case member.IsMetaLeader:
		return "leader"
	case member.IsOwner:
		return "owner"
	case store == nil || store.CapacityBytes == 0:
		return "-"
	case store.GetProblem() != "":
		return store.GetProblem()
	default:
		return fmt.Sprintf("%s replicas, %s leaders, %s free", formatCount(store.ReplicaCount), formatCount(store.LeaderCount), humanize.IBytes(store.AvailableBytes))
	}
}

func newClusterEventsCommand() *cobra.Command {
	return addJSONFlag(makeClientCommand(&cobra.Command{
		Use:     "events",
		Short:   "List the latest node failures, restarts and outages",
		Example: "  rangefill cluster events --dir /tmp/shop",
	}, func(command *cobra.Command, client *admin.Client, _ []string) error {
		list, err := events.ListEvents(command.Context(), client.Meta.KV)
		if err != nil {
			return err
		}
		return printReport(command, list, func(output io.Writer) {
			printRow(output, "TIME", "KIND", "EVENT")
			for _, event := range list {
				printRow(output, event.Time.Format(time.RFC3339), event.Kind, event.Message)
			}
		})
	}))
}

func newClusterStopCommand() *cobra.Command {
	return makeLocalCommand(&cobra.Command{
		Use:     "stop --dir DIR",
		Short:   "Stop a local cluster's processes and keep its data",
		Example: "  rangefill cluster stop --dir /tmp/shop",
	}, func(command *cobra.Command, cluster *localcluster.Cluster, _ []string) error {
		return cluster.Stop(command.Context())
	})
}
