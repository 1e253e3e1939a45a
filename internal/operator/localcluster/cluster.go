// Package localcluster runs a cluster on this machine, with one process per node.
//
// A cluster directory holds cluster.json (the nodes and their ports), certs/, data/NAME/,
// logs/NAME.log and run/NAME.pid.
//
// Invariants:
//   - A node keeps its name and its loopback ports for the life of the directory.
//   - A node's process holds the lock on its pid file until it exits. A pid is signalled only while
//     that lock is held, so a reused pid is never signalled.
//   - Only the holder of cluster.lock changes cluster.json.
package localcluster

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/go-sql-driver/mysql"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/sqlclient"
)

// The defaults and limits of Config.
const (
	DefaultMetaCount    = 3
	DefaultStoreCount   = 3
	DefaultWorkerCount  = 2
	DefaultGatewayCount = 1
	MaxNodeCount        = 1000
	minStoreCount       = 3
)

// Config describes a cluster. In an existing directory a count above the current one adds nodes,
// and a zero value keeps the recorded setting.
type Config struct {
	Directory string
	// BinaryPath is the rangefill binary. Empty = this process's executable.
	BinaryPath                                       string
	MetaCount, StoreCount, WorkerCount, GatewayCount int
	// ZoneCount spreads the nodes of each role over zone-1 to zone-N. 0 = no zones.
	ZoneCount int
	// HostCount spreads the stores and the workers over the addresses 127.0.0.1 to 127.0.0.N, which count as machines. 0 = 1.
	HostCount int
	LeaseTTL  time.Duration
	// Flags are appended to the command line of every node of a role.
	Flags map[node.Role][]string
	// Environment holds NAME=VALUE entries that nodes get in addition to this process's environment.
	Environment []string
	// CoreCount is the number of cores that the nodes are sized for. 0 = all available cores.
	CoreCount int
	// IsAttached makes the nodes exit when this process does (on Linux).
	IsAttached bool
}

// Node is one member of a local cluster.
type Node struct {
	// Name is the role and a number from 1, such as "store-2".
	Name string    `json:"name"`
	Role node.Role `json:"role"`
	Zone string    `json:"zone"`
	// Address is the SQL address of a gateway and the gRPC address of the other roles.
	Address       string `json:"address"`
	HTTPAddress   string `json:"http_address"`
	DataDirectory string `json:"-"`
	LogPath       string `json:"-"`
}

// Cluster controls the processes of a cluster directory. It is safe for concurrent use.
type Cluster struct {
	// Directory and CertsDirectory are absolute.
	Directory      string
	CertsDirectory string

	binaryPath  string
	environment []string
	isAttached  bool

	mutex    sync.Mutex
	manifest manifest
}

func newCluster(config Config) (*Cluster, error) {
	if config.Directory == "" {
		return nil, errors.New("the cluster directory is empty")
	}
	directory, err := filepath.Abs(config.Directory)
	if err != nil {
		return nil, err
	}
	if config.BinaryPath == "" {
		if config.BinaryPath, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	return &Cluster{
		Directory: directory, CertsDirectory: filepath.Join(directory, "certs"),
		binaryPath: config.BinaryPath, environment: config.Environment, isAttached: config.IsAttached,
	}, nil
}

// Open returns the existing cluster in directory without starting anything.
func Open(directory string) (*Cluster, error) {
	cluster, err := newCluster(Config{Directory: directory})
	if err != nil {
		return nil, err
	}
	cluster.manifest, err = cluster.readManifest()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no cluster; create one with `rangefill cluster start --dir %s`", directory, directory)
	}
	return cluster, err
}

// Start creates the cluster if necessary, starts the nodes that are not running, and returns once
// SQL is served. If it fails, it ends the processes that it started, unless the error is
// ErrNeedsOperator: the commands that resolve such a problem need them.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	cluster, err := newCluster(config)
	if err != nil {
		return nil, err
	}
	if err := cluster.configureNodes(ctx, config); err != nil {
		return nil, err
	}
	stoppedNodes := slices.DeleteFunc(cluster.GetNodes(), func(member Node) bool { return cluster.GetPID(member.Name) != 0 })
	if err := cluster.StartAll(ctx); errors.Is(err, ErrNeedsOperator) {
		return nil, err
	} else if err != nil {
		return nil, errors.Join(err, cluster.killNodes(stoppedNodes))
	}
	return cluster, nil
}

func (cluster *Cluster) configureNodes(ctx context.Context, config Config) error {
	for _, name := range []string{"data", "logs", "run"} {
		if err := os.MkdirAll(filepath.Join(cluster.Directory, name), 0o700); err != nil {
			return err
		}
	}
	return cluster.updateManifest(ctx, func(manifest *manifest) error { return cluster.applyConfig(manifest, config) })
}

func (cluster *Cluster) applyConfig(manifest *manifest, config Config) error {
	counts := map[node.Role]int{
		node.RoleMeta: config.MetaCount, node.RoleStore: config.StoreCount,
		node.RoleWorker: config.WorkerCount, node.RoleGateway: config.GatewayCount,
	}
	if len(manifest.Nodes) == 0 {
		counts[node.RoleMeta] = cmp.Or(config.MetaCount, DefaultMetaCount)
		counts[node.RoleStore] = cmp.Or(config.StoreCount, DefaultStoreCount)
		counts[node.RoleWorker] = cmp.Or(config.WorkerCount, DefaultWorkerCount)
		counts[node.RoleGateway] = cmp.Or(config.GatewayCount, DefaultGatewayCount)
		if counts[node.RoleStore] < minStoreCount {
			return fmt.Errorf("a cluster needs at least %d stores, one for each replica; got %d", minStoreCount, config.StoreCount)
		}
		if err := node.CreateCredentials(cluster.CertsDirectory); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	manifest.LeaseTTL = cmp.Or(config.LeaseTTL, manifest.LeaseTTL, node.DefaultLeaseTTL)
	manifest.ZoneCount = cmp.Or(config.ZoneCount, manifest.ZoneCount)
	manifest.HostCount = cmp.Or(config.HostCount, manifest.HostCount)
	manifest.CoreCount = cmp.Or(config.CoreCount, manifest.CoreCount)
	if config.Flags != nil {
		manifest.Flags = config.Flags
	}
	for _, role := range node.Roles {
		if _, err := cluster.appendNodes(manifest, role, "", counts[role]-len(manifest.getNodes(role))); err != nil {
			return err
		}
	}
	return nil
}

// AddNode adds and starts a node. An empty zone selects the next of the cluster's zones.
func (cluster *Cluster) AddNode(ctx context.Context, role node.Role, zone string) (Node, error) {
	var added []Node
	err := cluster.updateManifest(ctx, func(manifest *manifest) (err error) {
		added, err = cluster.appendNodes(manifest, role, zone, 1)
		return err
	})
	if err != nil {
		return Node{}, err
	}
	return added[0], cluster.StartNode(ctx, added[0].Name)
}

// RemoveNode stops a node that the caller has drained or declared lost, and leaves it out of the
// cluster until ReinstateNode. Its data stays, because a lost store may hold a range's last copy.
func (cluster *Cluster) RemoveNode(ctx context.Context, name string) error {
	if err := cluster.StopNode(ctx, name); err != nil {
		return err
	}
	return cluster.updateManifest(ctx, func(manifest *manifest) error {
		moveNode(name, &manifest.Nodes, &manifest.RemovedNodes)
		return nil
	})
}

// ReinstateNode makes a removed node a stopped member again. It has no effect on any other name.
func (cluster *Cluster) ReinstateNode(ctx context.Context, name string) error {
	return cluster.updateManifest(ctx, func(manifest *manifest) error {
		if !slices.ContainsFunc(manifest.RemovedNodes, func(member Node) bool { return member.Name == name }) {
			return nil
		}
		moveNode(name, &manifest.RemovedNodes, &manifest.Nodes)
		return node.RequestRejoin(filepath.Join(cluster.Directory, "data", name))
	})
}

func moveNode(name string, source, destination *[]Node) {
	if index := slices.IndexFunc(*source, func(member Node) bool { return member.Name == name }); index >= 0 {
		*destination = append(*destination, (*source)[index])
		*source = slices.Delete(*source, index, index+1)
	}
}

func (cluster *Cluster) getManifest() manifest {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	return cluster.manifest
}

// GetNodes returns the nodes with one of the roles, or all nodes if there is none, oldest first.
func (cluster *Cluster) GetNodes(roles ...node.Role) []Node {
	return cluster.getManifest().getNodes(roles...)
}

// GetNode returns the node with the name.
func (cluster *Cluster) GetNode(name string) (Node, error) {
	for _, member := range cluster.getManifest().Nodes {
		if member.Name == name {
			return member, nil
		}
	}
	return Node{}, fmt.Errorf("the cluster in %s has no node %q; `rangefill cluster status` lists the nodes", cluster.Directory, name)
}

// GetAddresses returns the addresses of a role: the join addresses for meta, the SQL addresses for gateway.
func (cluster *Cluster) GetAddresses(role node.Role) []string {
	var addresses []string
	for _, member := range cluster.GetNodes(role) {
		addresses = append(addresses, member.Address)
	}
	return addresses
}

// OpenDatabase returns a pool of root connections to all gateways. For one gateway, use sqlclient.Open.
func (cluster *Cluster) OpenDatabase(adjustments ...func(*mysql.Config)) (*sql.DB, error) {
	return sqlclient.Open(cluster.GetAddresses(node.RoleGateway), cluster.CertsDirectory, adjustments...)
}
