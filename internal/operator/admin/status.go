package admin

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/cluster/gc"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/rowverify"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/rpc/pb"
)

// StatusTimeout bounds GetStatus.
const StatusTimeout = 3500 * time.Millisecond

// Status is the output of `cluster status`.
type Status struct {
	SQLAddresses   []string `json:"sql_addresses"`
	SQLUser        string   `json:"sql_user"`
	JoinAddresses  []string `json:"join_addresses"`
	CertsDirectory string   `json:"certs_directory"`
	RangeCount     uint64   `json:"range_count"`
	// An unavailable range has no quorum of serving replicas. An under-replicated one has, but fewer than three.
	UnavailableRangeCount     uint64 `json:"unavailable_range_count"`
	UnderReplicatedRangeCount uint64 `json:"under_replicated_range_count"`
	// RangeProblems holds the causes that affect the most ranges.
	RangeProblems []RangeProblem `json:"range_problems"`
	Nodes         []NodeStatus   `json:"nodes"`
	// ClusterVersion is 0 if the meta nodes did not answer.
	ClusterVersion clusterversion.Version `json:"cluster_version"`
	// UnverifiedIndexes serve no query.
	UnverifiedIndexes  []UnverifiedIndex   `json:"unverified_indexes"`
	AppendLimits       []AppendLimit       `json:"append_limits"`
	ProtectedSnapshots []ProtectedSnapshot `json:"protected_snapshots"`
	// Binlog is nil unless it is enabled.
	Binlog *BinlogStatus `json:"binlog,omitempty"`
	// UnverifiedTables wait for a verification of their rows, or have failed one.
	UnverifiedTables []UnverifiedTable `json:"unverified_tables"`
	// SuspectTables is empty once the upgrade from format 6 is finalized.
	SuspectTables []SuspectTable `json:"suspect_tables"`
	// MajorityProblem says why schema and account changes wait, or is empty.
	MajorityProblem string `json:"majority_problem,omitempty"`
	// Warning says why the fields that come from the meta nodes are missing, or is empty.
	Warning string `json:"warning,omitempty"`
	// Tables are the descriptors from which the fields above were derived.
	Tables []catalog.Table `json:"-"`
}

// RangeProblem describes the ranges that are unavailable, or under-replicated, for one cause.
type RangeProblem struct {
	IsUnavailable bool   `json:"is_unavailable"`
	RangeCount    uint64 `json:"range_count"`
	// RangeIDs holds the first few.
	RangeIDs []uint64 `json:"range_ids"`
	Cause    string   `json:"cause"`
	Remedy   string   `json:"remedy"`
}

// NodeStatus describes one node.
type NodeStatus struct {
	Name string    `json:"name"`
	Role node.Role `json:"role"`
	Zone string    `json:"zone"`
	// PID is the node's latest process, which may have exited.
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_directory"`
	LogPath       string `json:"log_path,omitempty"`
	Address       string `json:"address"`
	HTTPAddress   string `json:"http_address"`
	Version       string `json:"version"`
	// State is alive, dead, stopped (on request), paused, unresponsive (which includes starting), waiting, draining or lost.
	State        string       `json:"state"`
	IsAlive      bool         `json:"is_alive"`
	IsOwner      bool         `json:"is_owner"`
	IsMetaLeader bool         `json:"is_meta_leader"`
	Store        *StoreStatus `json:"store,omitempty"`
	// Problem says what a waiting node waits for.
	Problem string `json:"problem,omitempty"`
}

// StoreStatus holds a store's latest report.
type StoreStatus struct {
	ID             uint64 `json:"id"`
	ReplicaCount   uint64 `json:"replica_count"`
	LeaderCount    uint64 `json:"leader_count"`
	CapacityBytes  uint64 `json:"capacity_bytes"`
	AvailableBytes uint64 `json:"available_bytes"`
	IsDiskFull     bool   `json:"is_disk_full"`
	IsDiskStalled  bool   `json:"is_disk_stalled"`
	IsDiskSlow     bool   `json:"is_disk_slow"`
	// BuildShare is the share of the last second in which no bulk work waited for LimitingResource.
	LimitingResource          string  `json:"limiting_resource,omitempty"`
	BuildShare                float64 `json:"build_share"`
	ForegroundP99Milliseconds float64 `json:"foreground_p99_ms"`
}

// GetProblem describes what is wrong with the store's disk, or is empty. store may be nil.
func (store *StoreStatus) GetProblem() string {
	switch {
	case store != nil && store.IsDiskStalled:
		return "disk stalled"
	case store != nil && store.IsDiskFull:
		return "disk full"
	case store != nil && store.IsDiskSlow:
		return "disk, CPU or network slow"
	}
	return ""
}

// metaView is what the meta nodes know. Parts are missing if they did not answer.
type metaView struct {
	records     []node.Record
	members     []metaclient.Member
	stores      *pb.ListStoresResponse
	ownerName   string
	tables      []catalog.Table
	version     clusterversion.Version
	protections []*pb.Protection
	rowRecords  map[uint64]rowverify.Record
}

func (client *Client) readMetaView(ctx context.Context) (view metaView, err error) {
	if err := client.checkMetaProcesses(); err != nil {
		return view, err
	}
	requestContext, cancel := context.WithTimeout(ctx, StatusTimeout-probeTimeout)
	defer cancel()
	var group errgroup.Group
	group.Go(func() (err error) {
		view.records, err = node.ListRecords(requestContext, client.Meta.KV)
		return err
	})
	group.Go(func() (err error) {
		view.members, err = client.Meta.ListMembers(requestContext)
		return err
	})
	group.Go(func() (err error) {
		view.stores, err = client.Meta.ListStores(requestContext)
		return err
	})
	group.Go(func() error {
		owner, err := client.Meta.KV.Get(requestContext, metakv.OwnerKey)
		view.ownerName = string(owner.Value)
		return err
	})
	group.Go(func() (err error) {
		view.tables, err = client.Catalog.ListTables(requestContext, "")
		return err
	})
	group.Go(func() (err error) {
		view.protections, _, err = gc.ListProtections(requestContext, client.Meta.KV)
		return err
	})
	group.Go(func() (err error) {
		view.version, err = clusterversion.ReadVersion(requestContext, client.Meta.KV)
		return err
	})
	group.Go(func() (err error) {
		view.rowRecords, err = rowverify.ListRecords(requestContext, client.Meta.KV)
		return err
	})
	if err := group.Wait(); err != nil {
		return view, client.explainConnectionError(ctx, err)
	}
	return view, nil
}

// GetStatus describes the cluster as far as it is known. It fails only if no node is known.
func (client *Client) GetStatus(ctx context.Context) (*Status, error) {
	status := &Status{SQLAddresses: []string{}, SQLUser: node.RootUser, CertsDirectory: client.CertsDirectory}
	var probing sync.WaitGroup
	if client.Local != nil {
		members := client.Local.GetNodes()
		status.Nodes = make([]NodeStatus, len(members))
		for index, member := range members {
			probing.Go(func() { status.Nodes[index] = probeLocalNode(ctx, client.Local, member) })
		}
	}
	probing.Go(func() {
		requestContext, cancel := context.WithTimeout(ctx, StatusTimeout-probeTimeout)
		defer cancel()
		if client.checkMetaProcesses() != nil {
			return
		}
		if binlog, err := client.GetBinlogStatus(requestContext); err == nil && binlog.State != BinlogDisabled {
			status.Binlog = binlog
		}
	})
	view, err := client.readMetaView(ctx)
	probing.Wait()
	status.addRecords(appendUnreadyStores(view.records, view.stores))
	if err != nil {
		if len(status.Nodes) == 0 {
			return nil, err
		}
		status.Warning = err.Error()
	}
	// The length comes before the name, so that store-10 follows store-9.
	slices.SortFunc(status.Nodes, func(left, right NodeStatus) int {
		return cmp.Or(slices.Index(node.Roles, left.Role)-slices.Index(node.Roles, right.Role), len(left.Name)-len(right.Name), cmp.Compare(left.Name, right.Name))
	})
	status.RangeCount, status.MajorityProblem = view.stores.GetRangeCount(), view.stores.GetMajorityProblem()
	status.ClusterVersion, status.UnverifiedIndexes = view.version, listUnverifiedIndexes(view.tables)
	status.UnverifiedTables, status.SuspectTables = listUnverifiedTables(view.tables, view.rowRecords), listSuspectTables(view.tables, view.version)
	status.Tables, status.AppendLimits = view.tables, listAppendLimits(view.tables, view.stores.GetStores())
	status.ProtectedSnapshots = listProtectedSnapshots(view.protections)
	status.addRangeHealth(view.stores.GetHealth())
	for index := range status.Nodes {
		member := &status.Nodes[index]
		member.addMetaView(view)
		switch member.Role {
		case node.RoleGateway:
			status.SQLAddresses = append(status.SQLAddresses, member.Address)
		case node.RoleMeta:
			status.JoinAddresses = append(status.JoinAddresses, member.Address)
		}
	}
	return status, nil
}

func (status *Status) addRangeHealth(health *pb.RangeHealth) {
	status.UnavailableRangeCount, status.UnderReplicatedRangeCount = health.GetUnavailableRangeCount(), health.GetUnderReplicatedRangeCount()
	status.RangeProblems = []RangeProblem{}
	for _, problem := range health.GetProblems() {
		status.RangeProblems = append(status.RangeProblems, RangeProblem{
			IsUnavailable: problem.IsUnavailable, RangeCount: problem.RangeCount, RangeIDs: problem.RangeIds, Cause: problem.Cause, Remedy: problem.Remedy,
		})
	}
}

func probeLocalNode(ctx context.Context, cluster *localcluster.Cluster, member localcluster.Node) NodeStatus {
	status := NodeStatus{
		Name: member.Name, Role: member.Role, Zone: member.Zone, PID: cluster.GetLatestPID(member.Name), DataDirectory: member.DataDirectory,
		LogPath: member.LogPath, Address: member.Address, HTTPAddress: member.HTTPAddress,
	}
	state := cluster.GetProcessState(member.Name)
	var health node.Health
	if state == localcluster.Running {
		health = cluster.GetHealth(ctx, member)
	}
	switch {
	case state == localcluster.Exited:
		status.State = "dead"
	case state == localcluster.Paused:
		status.State = "paused"
	case health.IsReady:
		status.State, status.IsAlive = "alive", true
	case health.Problem != "":
		status.State, status.Problem = "waiting", health.Problem
	default:
		status.State = "unresponsive"
	}
	return status
}

// addRecords adds the registered nodes that are not local.
func (status *Status) addRecords(records []node.Record) {
	for _, record := range records {
		if member := status.FindNode(record.Name); member != nil {
			member.Version = record.Version
			if member.State == "dead" && record.IsStopped && record.PID == member.PID {
				member.State = "stopped"
			}
			continue
		}
		member := NodeStatus{
			Name: record.Name, Role: record.Role, Zone: record.Zone, PID: record.PID, DataDirectory: record.DataDirectory,
			Address: record.Address, HTTPAddress: record.HTTPAddress, Version: record.Version, State: "dead",
		}
		if record.IsAlive {
			member.State, member.IsAlive = "alive", true
		} else if record.IsStopped {
			member.State = "stopped"
		}
		status.Nodes = append(status.Nodes, member)
	}
}

// FindNode returns the node with the name, or nil.
func (status *Status) FindNode(name string) *NodeStatus {
	if index := slices.IndexFunc(status.Nodes, func(member NodeStatus) bool { return member.Name == name }); index >= 0 {
		return &status.Nodes[index]
	}
	return nil
}

func (member *NodeStatus) addMetaView(view metaView) {
	member.IsOwner = member.Name == view.ownerName
	member.IsMetaLeader = member.IsAlive && slices.ContainsFunc(view.members, func(other metaclient.Member) bool {
		return other.IsLeader && other.Name == member.Name
	})
	// A node that rejoined with an empty disk has several store ids.
	var store *pb.StoreStatus
	for _, candidate := range view.stores.GetStores() {
		if candidate.Store.Name == member.Name && !candidate.Store.IsReplaced {
			store = candidate
		}
	}
	if store == nil {
		return
	}
	statistics := store.Statistics
	member.Store = &StoreStatus{
		ID: store.Store.StoreId, ReplicaCount: statistics.GetReplicaCount(), LeaderCount: statistics.GetLeaderCount(),
		CapacityBytes: statistics.GetCapacityBytes(), AvailableBytes: statistics.GetAvailableBytes(),
		IsDiskFull: statistics.GetIsDiskFull(), IsDiskStalled: statistics.GetIsDiskStalled(), IsDiskSlow: statistics.GetIsDiskSlow(),
		BuildShare: statistics.GetBuildShare(), LimitingResource: statistics.GetLimitingResource(), ForegroundP99Milliseconds: float64(statistics.GetForegroundP99Microseconds()) / 1000,
	}
	switch {
	case store.Refusal != "":
		member.State, member.IsAlive, member.Problem = "waiting", false, store.Refusal
	case (member.State == "dead" || member.State == "stopped") && member.LogPath == "" && store.Store.IsAlive && len(statistics.GetRecoveringRangeIds()) > 0:
		// A node enters the node registry only once it is ready.
		member.State, member.Problem = "waiting", "some replicas cannot vote until they have heard from other stores"
	case store.Store.IsLost:
		member.State = "lost"
	case member.IsAlive && !store.Store.IsAlive:
		member.State, member.IsAlive, member.Problem = "waiting", false, "its heartbeats do not reach the meta leader"
	case store.Store.IsDraining && member.IsAlive:
		member.State = "draining"
	}
}
