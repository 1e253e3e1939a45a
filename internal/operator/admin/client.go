// Package admin is what the commands, the benchmarks and the dashboard know about a cluster: its
// clients, its status, and operations on nodes and ranges.
//
// Invariant: GetStatus returns within StatusTimeout, whichever nodes are dead or paused.
package admin

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-sql-driver/mysql"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/cluster/node"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/sqlclient"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
)

// Client bundles the clients of one cluster. It is safe for concurrent use.
type Client struct {
	// Local is nil unless the cluster was named by its directory.
	Local          *localcluster.Cluster
	CertsDirectory string
	Meta           *metaclient.Client
	Catalog        *catalog.Catalog
	Jobs           *queue.Client

	joinAddresses []string
	// kv is created by getKV.
	kv     *kvclient.Client
	kvOnce sync.Once
}

// NewClient wraps a meta client. Close closes it.
func NewClient(meta *metaclient.Client, joinAddresses []string, certsDirectory string) *Client {
	return &Client{
		CertsDirectory: certsDirectory, Meta: meta, Catalog: catalog.New(concurrency.System, meta.KV, meta),
		Jobs: queue.NewClient(concurrency.System, meta.KV), joinAddresses: joinAddresses,
	}
}

// Connect returns a client of the cluster with a meta node at one of joinAddresses. It does not block.
func Connect(joinAddresses []string, certsDirectory string) (*Client, error) {
	credentials, err := rpc.LoadCredentials(certsDirectory)
	if err != nil {
		return nil, err
	}
	meta, err := metaclient.Connect(joinAddresses, credentials)
	if err != nil {
		return nil, err
	}
	return NewClient(meta, joinAddresses, certsDirectory), nil
}

// ConnectLocal returns a client of a local cluster. It does not block.
func ConnectLocal(cluster *localcluster.Cluster) (*Client, error) {
	client, err := Connect(getLocalAddresses(cluster, node.RoleMeta), cluster.CertsDirectory)
	if err != nil {
		return nil, err
	}
	client.Local = cluster
	return client, nil
}

// getLocalAddresses lists running nodes first, so that no client waits for a paused one.
func getLocalAddresses(cluster *localcluster.Cluster, role node.Role) []string {
	var running, others []string
	for _, member := range cluster.GetNodes(role) {
		if cluster.GetProcessState(member.Name) == localcluster.Running {
			running = append(running, member.Address)
		} else {
			others = append(others, member.Address)
		}
	}
	return append(running, others...)
}

func (client *Client) getKV() *kvclient.Client {
	client.kvOnce.Do(func() { client.kv = kvclient.Connect(client.Meta) })
	return client.kv
}

// Close closes all connections.
func (client *Client) Close() { client.Meta.Close() }

// checkMetaProcesses spares a stopped local cluster the wait for a timeout.
func (client *Client) checkMetaProcesses() error {
	if client.Local != nil && !slices.ContainsFunc(client.Local.GetNodes(node.RoleMeta), func(member localcluster.Node) bool {
		return client.Local.GetPID(member.Name) != 0
	}) {
		return fmt.Errorf("no meta node is running; start the cluster with `rangefill cluster start --dir %s`", client.Local.Directory)
	}
	return nil
}

// CheckConnection returns an error that names the remedy if the meta nodes do not answer within timeout.
func (client *Client) CheckConnection(ctx context.Context, timeout time.Duration) error {
	if err := client.checkMetaProcesses(); err != nil {
		return err
	}
	requestContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if _, err := client.Meta.GetTimestamp(requestContext); err != nil {
		return client.explainConnectionError(ctx, err)
	}
	return client.Meta.LoadVersion(requestContext)
}

// GetSQLAddresses returns the addresses of the gateways, live ones first.
func (client *Client) GetSQLAddresses(ctx context.Context) ([]string, error) {
	if client.Local != nil {
		return getLocalAddresses(client.Local, node.RoleGateway), nil
	}
	records, err := node.ListRecords(ctx, client.Meta.KV)
	var alive, others []string
	for _, record := range records {
		if record.Role == node.RoleGateway && record.IsAlive {
			alive = append(alive, record.Address)
		} else if record.Role == node.RoleGateway {
			others = append(others, record.Address)
		}
	}
	return append(alive, others...), err
}

// OpenDatabase returns a pool of root connections to the gateways.
func (client *Client) OpenDatabase(ctx context.Context, adjustments ...func(*mysql.Config)) (*sql.DB, error) {
	addresses, err := client.GetSQLAddresses(ctx)
	if err != nil {
		return nil, err
	}
	return sqlclient.Open(addresses, client.CertsDirectory, adjustments...)
}

// GetTable returns the table named DATABASE.TABLE.
func (client *Client) GetTable(ctx context.Context, qualifiedName string) (catalog.Table, error) {
	databaseName, tableName, isQualified := strings.Cut(qualifiedName, ".")
	if !isQualified {
		return catalog.Table{}, fmt.Errorf("table name %q must have the form DATABASE.TABLE", qualifiedName)
	}
	table, err := client.Catalog.GetTable(ctx, databaseName, tableName)
	if errors.Is(err, catalog.ErrTableNotFound) || errors.Is(err, catalog.ErrDatabaseNotFound) {
		return table, fmt.Errorf("%w; SHOW DATABASES and SHOW TABLES in `rangefill sql` list the names", err)
	}
	return table, err
}

// PersistChanges returns once the live stores would refuse a copy of meta that lacks an earlier write.
func (client *Client) PersistChanges(ctx context.Context) error {
	_, revision, err := client.Meta.KV.List(ctx, metakv.KeyspaceCounterKey)
	if err != nil {
		return err
	}
	return client.Catalog.PersistRevision(ctx, revision)
}
