package sqlexec

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/replication"
	"rangefill/internal/sqlengine/sqlerror"
)

// Replica is what a client reports about itself in COM_REGISTER_SLAVE.
type Replica struct {
	ServerID uint32
	Host     string
	Port     uint16
	uuid     string
}

// requireGlobalPrivilege returns error 1227 unless the account has one of privileges.
func (session *Session) requireGlobalPrivilege(privileges ...sql.PrivilegeType) error {
	for _, privilege := range privileges {
		if session.account.GetPrivileges().Has(privilege) {
			return nil
		}
	}
	return sqlerror.PrivilegeRequired.New("Access denied; you need the %s privilege for this operation", privileges[0])
}

// getReplicaVariable returns the text of the first of the user variables that is set. Each has an old and a new name.
func (session *Session) getReplicaVariable(ctx *sql.Context, names ...string) string {
	for _, name := range names {
		if _, value, _ := session.GetUserVariable(ctx, name); value != nil {
			if data, isBinary := value.([]byte); isBinary {
				return string(data)
			}
			return fmt.Sprint(value)
		}
	}
	return ""
}

// RegisterReplica adds the session to SHOW REPLICAS.
func (session *Session) RegisterReplica(parent context.Context, replica Replica) error {
	return session.runCommand(parent, "", nil, func(ctx *sql.Context) error {
		err := session.requireGlobalPrivilege(sql.PrivilegeType_ReplicationSlave)
		if replica.uuid = session.getReplicaVariable(ctx, "replica_uuid", "slave_uuid"); err == nil {
			session.process.replica.Store(&replica)
		}
		return err
	})
}

// DumpBinlog completes request from the session's variables, and sends the events. It ends if the account loses its privilege.
func (session *Session) DumpBinlog(parent context.Context, request replication.Request, sink replication.Sink) error {
	return session.runCommand(parent, "Binlog Dump", nil, func(ctx *sql.Context) (err error) {
		request.CheckAccess = func() error {
			return cmp.Or(session.checkAccount(ctx, nil), session.requireGlobalPrivilege(sql.PrivilegeType_ReplicationSlave))
		}
		if err := request.CheckAccess(); err != nil {
			return err
		}
		algorithm := session.getReplicaVariable(ctx, "source_binlog_checksum", "master_binlog_checksum")
		if algorithm == "" {
			return sqlerror.FatalBinlogError.New("The events have checksums, so the client must first run SET @source_binlog_checksum = @@global.binlog_checksum")
		}
		nanoseconds, _ := strconv.ParseFloat(session.getReplicaVariable(ctx, "source_heartbeat_period", "master_heartbeat_period"), 64)
		request.ExpectsChecksum = !strings.EqualFold(algorithm, "NONE")
		if nanoseconds > 0 {
			request.HeartbeatPeriod = time.Duration(min(max(nanoseconds, float64(time.Millisecond)), float64(maxIdleTimeout)))
		}
		if request.EndTimestamp, err = session.executor.cluster.GetTimestamp(ctx); err != nil {
			return err
		}
		// The snapshot of an open transaction would hold back garbage collection without limit.
		session.rollBackTransaction()
		return replication.SendEvents(ctx, session.executor.cluster.Binlog, request, sink)
	})
}
