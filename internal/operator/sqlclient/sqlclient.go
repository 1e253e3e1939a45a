// Package sqlclient opens MySQL connections to a cluster's gateways.
//
// Invariant: a new connection goes to the next gateway in turn and skips gateways that do not answer.
package sqlclient

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/go-sql-driver/mysql"

	"rangefill/internal/cluster/node"
	"rangefill/internal/rpc"
)

const connectTimeout = 3 * time.Second

// Open returns a connection pool that logs in as root over TLS with the credentials in
// certsDirectory. Each adjustment may change the driver's configuration.
func Open(addresses []string, certsDirectory string, adjustments ...func(*mysql.Config)) (*sql.DB, error) {
	if len(addresses) == 0 {
		return nil, errors.New("the cluster has no gateway; start one with `rangefill gateway` or `rangefill cluster add-node --role gateway`")
	}
	password, err := node.ReadRootPassword(certsDirectory)
	if err != nil {
		return nil, err
	}
	credentials, err := rpc.LoadCredentials(certsDirectory)
	if err != nil {
		return nil, err
	}
	failover := &failoverConnector{addresses: addresses}
	for _, address := range addresses {
		config := mysql.NewConfig()
		config.Collation = "utf8mb4_0900_ai_ci"
		config.Net, config.Addr, config.User, config.Passwd = "tcp", address, node.RootUser, password
		config.TLS = credentials.MakeTLSConfig()
		config.Logger = &mysql.NopLogger{}
		for _, adjust := range adjustments {
			adjust(config)
		}
		connector, err := mysql.NewConnector(config)
		if err != nil {
			return nil, err
		}
		failover.connectors = append(failover.connectors, connector)
	}
	return sql.OpenDB(failover), nil
}

// GetErrorNumber returns the MySQL error number of err, or 0 if the server did not send err. In that
// case the outcome of the statement is unknown.
func GetErrorNumber(err error) uint16 {
	if serverError, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return serverError.Number
	}
	return 0
}

type failoverConnector struct {
	addresses  []string
	connectors []driver.Connector
	nextIndex  atomic.Uint64
}

func (failover *failoverConnector) Driver() driver.Driver { return mysql.MySQLDriver{} }

func (failover *failoverConnector) Connect(ctx context.Context) (driver.Conn, error) {
	firstIndex := failover.nextIndex.Add(1) - 1
	var failures []error
	for offset := range uint64(len(failover.connectors)) {
		index := (firstIndex + offset) % uint64(len(failover.connectors))
		connectContext, cancel := context.WithTimeout(ctx, connectTimeout)
		connection, err := failover.connectors[index].Connect(connectContext)
		cancel()
		if err == nil {
			return connection, nil
		}
		failures = append(failures, fmt.Errorf("connect to the gateway at %s: %w", failover.addresses[index], err))
	}
	return nil, errors.Join(failures...)
}
