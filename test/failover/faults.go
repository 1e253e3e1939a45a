package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/tools/workload"
)

// A throttled node runs for throttledRunDuration after each pause of throttledPauseDuration.
const (
	throttledRunDuration   = 50 * time.Millisecond
	throttledPauseDuration = 4 * throttledRunDuration
)

// action injects a fault into one node until faultEnd is closed, and returns once the node serves again.
type action func(ctx context.Context, cluster *cluster, nodeName string, faultEnd <-chan struct{}) error

// target returns the nodes to which an action applies.
type target func(ctx context.Context, cluster *cluster) ([]localcluster.Node, error)

type fault struct {
	name          string
	injectFault   action
	selectVictims target
}

var actions = map[string]action{
	"none": func(_ context.Context, _ *cluster, _ string, faultEnd <-chan struct{}) error {
		<-faultEnd
		return nil
	},
	"kill": func(ctx context.Context, cluster *cluster, nodeName string, faultEnd <-chan struct{}) error {
		err := cluster.KillNode(nodeName)
		<-faultEnd
		return errors.Join(err, cluster.StartNode(ctx, nodeName))
	},
	"stop": func(ctx context.Context, cluster *cluster, nodeName string, faultEnd <-chan struct{}) error {
		err := cluster.StopNode(ctx, nodeName)
		<-faultEnd
		return errors.Join(err, cluster.StartNode(ctx, nodeName))
	},
	"restart": func(ctx context.Context, cluster *cluster, nodeName string, _ <-chan struct{}) error {
		return cluster.RestartNode(ctx, nodeName)
	},
	"freeze": func(_ context.Context, cluster *cluster, nodeName string, faultEnd <-chan struct{}) error {
		err := cluster.PauseNode(nodeName)
		<-faultEnd
		return errors.Join(err, cluster.ResumeNode(nodeName))
	},
	"drop":     dropPackets,
	"throttle": throttleNode,
}

var targets = map[string]target{
	"store": selectInsertLeader,
	"meta": func(ctx context.Context, cluster *cluster) ([]localcluster.Node, error) {
		leader, err := cluster.findNode(ctx, "meta leader", func(status admin.NodeStatus) bool { return status.IsMetaLeader })
		return []localcluster.Node{leader}, err
	},
	"gateway": func(_ context.Context, cluster *cluster) ([]localcluster.Node, error) {
		return []localcluster.Node{cluster.GetNodes(node.RoleGateway)[rand.IntN(zoneCount)]}, nil
	},
	"zone":       selectLeadingZone,
	"owner-zone": moveOwnerToLeadingZone,
	"all":        func(_ context.Context, cluster *cluster) ([]localcluster.Node, error) { return cluster.GetNodes(), nil },
}

func parseFault(name string) (fault, error) {
	actionName, targetName, _ := strings.Cut(name, ":")
	parsed := fault{name, actions[actionName], targets[targetName]}
	if parsed.injectFault == nil || parsed.selectVictims == nil {
		return fault{}, fmt.Errorf("invalid fault %q: expected ACTION:TARGET with one of %v and one of %v", name, slices.Sorted(maps.Keys(actions)), slices.Sorted(maps.Keys(targets)))
	}
	return parsed, nil
}

func throttleNode(_ context.Context, cluster *cluster, nodeName string, faultEnd <-chan struct{}) error {
	for {
		err := cluster.PauseNode(nodeName)
		time.Sleep(throttledPauseDuration)
		if err := errors.Join(err, cluster.ResumeNode(nodeName)); err != nil {
			return err
		}
		select {
		case <-faultEnd:
			return nil
		case <-time.After(throttledRunDuration):
		}
	}
}

// enterNetworkNamespace restarts the program in a new one, so that dropPackets changes no rule of the host. It requires root.
func enterNetworkNamespace() error {
	const variableName = "FAILOVER_HAS_NETWORK_NAMESPACE"
	path, err := exec.LookPath("unshare")
	if err != nil || os.Getenv(variableName) != "" {
		return err
	}
	return syscall.Exec(path, append([]string{path, "--net", "sh", "-c", `ip link set lo up && exec "$@"`, "sh"}, os.Args...), append(os.Environ(), variableName+"=1"))
}

// dropPackets affects both directions of the connections that the node has accepted.
func dropPackets(ctx context.Context, cluster *cluster, nodeName string, faultEnd <-chan struct{}) error {
	victim, err := cluster.GetNode(nodeName)
	if err != nil {
		return err
	}
	runNft := func(script string) error {
		if output, err := exec.CommandContext(ctx, "nft", script).CombinedOutput(); err != nil {
			return fmt.Errorf("nft %s: %w: %s", script, err, output)
		}
		return nil
	}
	_, port, _ := net.SplitHostPort(victim.Address)
	if err := runNft(fmt.Sprintf("table inet loss%[1]s { chain input { type filter hook input priority 0; "+
		"tcp sport %[1]s numgen random mod 100 < %[2]d drop; tcp dport %[1]s numgen random mod 100 < %[2]d drop; }; }", port, *dropPercent)); err != nil {
		return err
	}
	<-faultEnd
	return runNft("delete table inet loss" + port)
}

func (cluster *cluster) findNode(ctx context.Context, description string, isSelected func(admin.NodeStatus) bool) (localcluster.Node, error) {
	var status struct{ Nodes []admin.NodeStatus }
	if err := cluster.runCommand(ctx, &status, "cluster", "status"); err != nil {
		return localcluster.Node{}, err
	}
	index := slices.IndexFunc(status.Nodes, isSelected)
	if index < 0 {
		return localcluster.Node{}, fmt.Errorf("the cluster has no %s", description)
	}
	return cluster.GetNode(status.Nodes[index].Name)
}

func selectInsertLeader(ctx context.Context, cluster *cluster) ([]localcluster.Node, error) {
	var ranges []struct{ Leader string }
	if err := cluster.runCommand(ctx, &ranges, "range", "list", "--table", workload.QualifiedTableName); err != nil {
		return nil, err
	}
	leader, err := cluster.GetNode(ranges[len(ranges)-1].Leader)
	return []localcluster.Node{leader}, err
}

func selectLeadingZone(ctx context.Context, cluster *cluster) ([]localcluster.Node, error) {
	leader, leaderError := cluster.findNode(ctx, "meta leader", func(status admin.NodeStatus) bool { return status.IsMetaLeader })
	owner, ownerError := cluster.findNode(ctx, "owner", func(status admin.NodeStatus) bool { return status.IsOwner })
	return slices.DeleteFunc(cluster.GetNodes(), func(member localcluster.Node) bool {
		return member.Zone != leader.Zone && member != owner
	}), errors.Join(leaderError, ownerError)
}

// moveOwnerToLeadingZone returns exactly one zone. The restarts also reset the workers' tolerance of missed heartbeats.
func moveOwnerToLeadingZone(ctx context.Context, cluster *cluster) ([]localcluster.Node, error) {
	leader, err := cluster.findNode(ctx, "meta leader", func(status admin.NodeStatus) bool { return status.IsMetaLeader })
	workers := cluster.GetNodes(node.RoleWorker)
	for _, member := range workers {
		err = errors.Join(err, cluster.StopNode(ctx, member.Name))
	}
	// The first worker to start becomes the owner.
	firstIndex := max(slices.IndexFunc(workers, func(member localcluster.Node) bool { return member.Zone == leader.Zone }), 0)
	for _, member := range slices.Concat(workers[firstIndex:], workers[:firstIndex]) {
		err = errors.Join(err, cluster.StartNode(ctx, member.Name))
	}
	victims, selectionError := selectLeadingZone(ctx, cluster)
	if slices.ContainsFunc(victims, func(member localcluster.Node) bool { return member.Zone != leader.Zone }) {
		err = errors.Join(err, fmt.Errorf("the owner or the meta leader is not in zone %s", leader.Zone))
	}
	return victims, errors.Join(err, selectionError)
}
