package sqlexec

// These variables and statements describe the binlog. In the transaction of a dump, the executed position is that of its snapshot.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/google/uuid"

	"rangefill/internal/cluster/binlog"
	"rangefill/internal/cluster/mysqlevent"
	"rangefill/internal/sqlengine/gtid"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

const executedVariable, purgedVariable, sessionLoggingVariable = "gtid_executed", "gtid_purged", "sql_log_bin"

// binlogVariables have the engine's values while the binlog is disabled.
var binlogVariables = []string{
	executedVariable, purgedVariable, sessionLoggingVariable, "log_bin", "gtid_mode", "enforce_gtid_consistency", "server_id", "server_uuid", "binlog_expire_logs_seconds",
}

func listBinlogConstants() []sql.SystemVariable {
	scope := sql.GetMysqlScope(sql.SystemVariableScope_Both)
	makeVariable := func(name, value string) sql.SystemVariable {
		return &sql.MysqlSystemVariable{Name: name, Scope: scope, Type: types.NewSystemStringType(name), Default: value}
	}
	return []sql.SystemVariable{makeVariable("binlog_row_metadata", "FULL"), makeVariable("binlog_row_value_options", "")}
}

// findExecutedPosition returns the position of a dump's snapshot. For any other session it returns one after every
// acknowledged commit, or without mayWait the end of what is recorded.
func (session *Session) findExecutedPosition(ctx *sql.Context, status binlog.Status, mayWait bool) (binlog.Position, error) {
	cluster := session.executor.cluster
	getTimestamp := cluster.GetTimestamp
	if transaction := session.transaction; transaction != nil && transaction.MayBeDump {
		started, err := transaction.Start(ctx)
		getTimestamp = func(context.Context) (uint64, error) { return started.GetMinTimestamp(), nil }
		if err != nil {
			return binlog.Position{}, err
		}
	} else if !mayWait || status.Settings.Failure != "" {
		return status.End, nil
	}
	timestamp, err := getTimestamp(ctx)
	if err != nil {
		return binlog.Position{}, err
	}
	return cluster.Binlog.FindPositionAt(ctx, timestamp)
}

// formatGTIDsBefore returns the set of the transactions that precede position.
func formatGTIDsBefore(status binlog.Status, position binlog.Position) string {
	return gtid.MakePrefix(uuid.UUID(status.Settings.SourceUuid), position.NextNumber-1).String()
}

// readBinlogVariables returns at least the values of names, or nil if the binlog is disabled.
func (session *Session) readBinlogVariables(ctx *sql.Context, mayWait bool, names ...string) (map[string]any, error) {
	reader := session.executor.cluster.Binlog
	settingsContext, cancel := context.WithTimeout(ctx, settingReadTimeout)
	defer cancel()
	settings, err := reader.GetSettings(settingsContext)
	if errors.Is(err, binlog.ErrDisabled) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	source := mysqlevent.UUID(settings.SourceUuid)
	values := map[string]any{
		sessionLoggingVariable: int8(1), "log_bin": int8(1), "gtid_mode": "ON", "enforce_gtid_consistency": "ON", "server_uuid": uuid.UUID(source).String(),
		"server_id": mysqlevent.ComputeServerID(source), "binlog_expire_logs_seconds": int64(settings.GetOptions().GetRetentionSeconds()),
	}
	if !slices.Contains(names, executedVariable) && !slices.Contains(names, purgedVariable) {
		return values, nil
	}
	status, err := reader.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	if values[purgedVariable] = formatGTIDsBefore(status, status.Start); slices.Contains(names, executedVariable) {
		executed, err := session.findExecutedPosition(ctx, status, mayWait)
		if err != nil {
			return nil, err
		}
		values[executedVariable] = formatGTIDsBefore(status, executed)
	}
	return values, nil
}

// bindBinlogVariable replaces one of binlogVariables by its value. No plan with a variable is cached.
func (session *Session) bindBinlogVariable(ctx *sql.Context, bound sql.Expression) (sql.Expression, error) {
	source := bound
	if alias, isAlias := bound.(*expression.Alias); isAlias {
		source = alias.Child
	}
	variable, isSystemVariable := source.(*expression.SystemVar)
	if !isSystemVariable || !slices.Contains(binlogVariables, strings.ToLower(variable.Name)) {
		return bound, nil
	}
	name := strings.ToLower(variable.Name)
	values, err := session.readBinlogVariables(ctx, true, name)
	if values == nil {
		return bound, err
	}
	return expression.NewLiteral(values[name], types.ApproximateTypeFromValue(values[name])), nil
}

// hasBinlogVariable reports whether an expression may read one of binlogVariables.
func hasBinlogVariable(tree ast.SQLNode) bool {
	return sqlparse.ContainsNode(tree, func(node ast.SQLNode) bool {
		name, isName := node.(*ast.ColName)
		return isName && slices.ContainsFunc(binlogVariables, func(variable string) bool { return strings.HasSuffix(name.Name.Lowered(), variable) })
	})
}

// correctBinlogVariables edits the rows of SHOW VARIABLES. It warns if the cluster does not answer, so that the other variables are still listed.
func correctBinlogVariables(ctx *sql.Context, rows []sql.Row) {
	var names []string
	for _, row := range rows {
		if name := row[0].(string); slices.Contains(binlogVariables, name) {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return
	}
	readContext, cancel := context.WithTimeout(ctx, settingReadTimeout)
	defer cancel()
	values, err := ctx.Session.(*Session).readBinlogVariables(ctx.WithContext(readContext), false, names...)
	if err != nil {
		ctx.Warn(int(sqlerror.FatalBinlogError), "Cannot read the variables of the binlog: %v", err)
	}
	for _, row := range rows {
		if name := row[0].(string); slices.Contains(names, name) && (values != nil || err != nil) {
			if row[1] = values[name]; row[1] == int8(1) {
				row[1] = "ON"
			}
		}
	}
}

// checkSessionLogging follows a SET. It rejects sql_log_bin=0 while the binlog is enabled, which has every write.
func (session *Session) checkSessionLogging(ctx *sql.Context, set *ast.Set) error {
	if session.assignedVariables[sessionLoggingVariable] != int8(0) || !slices.ContainsFunc(set.Exprs, func(assignment *ast.SetVarExpr) bool {
		return strings.HasSuffix(assignment.Name.Name.Lowered(), sessionLoggingVariable)
	}) {
		return nil
	}
	values, err := session.readBinlogVariables(ctx, false)
	if values != nil {
		return sqlerror.NewNotSupported("%s=0, because the binlog has every write; dump with --set-gtid-purged=OFF", sessionLoggingVariable)
	}
	return err
}

// binlogListing is a kind of SHOW.
type binlogListing struct {
	columns   sql.Schema
	privilege sql.PrivilegeType
	listRows  func(*Session, *sql.Context) ([]sql.Row, error)
}

// makeListingColumns takes names, of which those that end with # are numbers.
func makeListingColumns(names ...string) (columns sql.Schema) {
	for _, name := range names {
		column := &sql.Column{Name: name, Type: types.LongText}
		if numberName, isNumber := strings.CutSuffix(name, "#"); isNumber {
			column.Name, column.Type = numberName, types.Uint64
		}
		columns = append(columns, column)
	}
	return columns
}

var sourceListing = binlogListing{
	makeListingColumns("Replica_IO_State", "Source_Host", "Source_Port#", "Replica_IO_Running", "Replica_SQL_Running", "Seconds_Behind_Source#"),
	sql.PrivilegeType_ReplicationClient, func(*Session, *sql.Context) ([]sql.Row, error) { return nil, nil },
}

// binlogListings is indexed by the lowercase type of a SHOW. A cluster is never a replica.
var binlogListings = map[string]binlogListing{
	"binary log status": {
		makeListingColumns("File", "Position#", "Binlog_Do_DB", "Binlog_Ignore_DB", "Executed_Gtid_Set"), sql.PrivilegeType_ReplicationClient, (*Session).listBinlogStatus,
	},
	"binary logs":    {makeListingColumns("Log_name", "File_size#", "Encrypted"), sql.PrivilegeType_ReplicationClient, (*Session).listBinlogFiles},
	"replicas":       {makeListingColumns("Server_Id#", "Host", "Port#", "Source_Id#", "Replica_UUID"), sql.PrivilegeType_ReplicationSlave, (*Session).listReplicas},
	"replica status": sourceListing, "slave status": sourceListing,
}

func findBinlogListing(tree ast.Statement) (listing binlogListing, isFound bool) {
	if show, isShow := tree.(*ast.Show); isShow {
		listing, isFound = binlogListings[strings.ToLower(show.Type)]
	}
	return listing, isFound
}

func (session *Session) runBinlogListing(ctx *sql.Context, listing binlogListing, writer ResultWriter) error {
	if err := session.requireGlobalPrivilege(listing.privilege, sql.PrivilegeType_Super); err != nil {
		return err
	}
	rows, err := listing.listRows(session, ctx)
	if err != nil {
		return err
	}
	writer.StartRows(ctx, listing.columns)
	for _, row := range rows {
		err = cmp.Or(err, writer.WriteRow(ctx, row))
	}
	return err
}

func (session *Session) listBinlogStatus(ctx *sql.Context) ([]sql.Row, error) {
	status, err := session.executor.cluster.Binlog.GetStatus(ctx)
	if errors.Is(err, binlog.ErrDisabled) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	position, err := session.findExecutedPosition(ctx, status, true)
	if err != nil {
		return nil, err
	}
	return []sql.Row{{binlog.FormatFileName(position.FileIndex), position.Offset, "", "", formatGTIDsBefore(status, position)}}, nil
}

func (session *Session) listBinlogFiles(ctx *sql.Context) (rows []sql.Row, _ error) {
	files, err := session.executor.cluster.Binlog.ListFiles(ctx)
	if errors.Is(err, binlog.ErrDisabled) {
		return nil, sqlerror.NoBinaryLogging.New("%v", err)
	}
	for _, file := range files {
		rows = append(rows, sql.Row{binlog.FormatFileName(file.FileIndex), file.SizeBytes, "No"})
	}
	return rows, err
}

// listReplicas returns those of this gateway.
func (session *Session) listReplicas(ctx *sql.Context) (rows []sql.Row, _ error) {
	values, err := session.readBinlogVariables(ctx, false)
	sourceID, _ := values["server_id"].(uint32)
	for _, value := range session.executor.processList.processes.Range {
		if replica := value.(*process).replica.Load(); replica != nil {
			rows = append(rows, sql.Row{uint64(replica.ServerID), replica.Host, uint64(replica.Port), uint64(sourceID), replica.uuid})
		}
	}
	slices.SortFunc(rows, func(left, right sql.Row) int { return cmp.Compare(left[0].(uint64), right[0].(uint64)) })
	return rows, err
}
