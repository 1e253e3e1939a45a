package sqlexec

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/encoding/keys"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/gateway/accounts"
	"rangefill/internal/gateway/sqltable"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/platform/bulklimit"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlparse"
)

const (
	// snapshotIsolation is MySQL's closest name for the default isolation level.
	snapshotIsolation  = "REPEATABLE-READ"
	readCommitted      = "READ-COMMITTED"
	serializable       = "SERIALIZABLE"
	insertIDVariable   = "last_insert_id"
	settingReadTimeout = 10 * time.Second
	// idleTimeoutVariable has MariaDB's name and unit, seconds.
	idleTimeoutVariable = "idle_transaction_timeout"
	defaultIdleTimeout  = 10 * time.Minute
	maxIdleTimeout      = 24 * time.Hour
	timeZoneVariable    = "time_zone"
)

// The limits of a connection that system variables report.
const (
	MaxPacketBytes            = 4 * keys.MaxValueBytes
	LoginTimeout              = 10 * time.Second
	MaxPreparedStatementCount = 16382
)

// ErrTooManyPreparedStatements is returned at MaxPreparedStatementCount.
var ErrTooManyPreparedStatements = sqlerror.TooManyStatements.New(
	"Can't create more than max_prepared_stmt_count statements on a connection (current value: %d)", MaxPreparedStatementCount)

// Each of these lists the two names of one variable.
var (
	isolationVariables = []string{"transaction_isolation", "tx_isolation"}
	readOnlyVariables  = []string{"transaction_read_only", "tx_read_only"}
)

// findAliases returns nil unless name is a characteristic of transactions.
func findAliases(name string) []string {
	for _, aliases := range [][]string{isolationVariables, readOnlyVariables} {
		if slices.Contains(aliases, strings.ToLower(name)) {
			return aliases
		}
	}
	return nil
}

// fixedVariables change what statements do in MySQL. The engine would accept any value, and ignore it.
var fixedVariables = []string{"completion_type", "insert_id", "sql_auto_is_null", "explicit_defaults_for_timestamp", "sql_require_primary_key", "default_collation_for_utf8mb4"}

var isolationByClause = map[string]string{
	ast.IsolationLevelReadCommitted: readCommitted, ast.IsolationLevelRepeatableRead: snapshotIsolation, ast.IsolationLevelSerializable: serializable,
}

// numberedIsolationLevels has the order of MySQL.
var numberedIsolationLevels = []string{"READ-UNCOMMITTED", readCommitted, snapshotIsolation, serializable}

// convertNumericSetting returns the value that MySQL assigns for a number, where the engine would assign another.
func convertNumericSetting(name string, value any) (any, error) {
	_, isText := value.(string)
	if isText || value == nil {
		return value, nil
	}
	text := fmt.Sprint(value)
	switch name = strings.ToLower(name); {
	case name == insertIDVariable && strings.HasPrefix(text, "-"):
		return uint64(0), nil
	case slices.Contains(isolationVariables, name):
		index, err := strconv.Atoi(text)
		if err != nil || index < 0 || index >= len(numberedIsolationLevels) {
			return nil, sqlerror.WrongVariableValue.New("Variable '%s' can't be set to the value of '%s'", name, text)
		}
		return numberedIsolationLevels[index], nil
	}
	return value, nil
}

var settingType = types.NewSystemUintType("setting", 0, math.MaxInt64)

func (executor *Executor) readSettings(ctx context.Context) (map[string]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, settingReadTimeout)
	defer cancel()
	return executor.jobs.ReadSettings(ctx)
}

// defineVariables changes the engine's system variables, which are global to the process.
func (executor *Executor) defineVariables() error {
	variables := []sql.SystemVariable{&sql.MysqlSystemVariable{
		Name: timeZoneVariable, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Both), Dynamic: true,
		Type: types.NewSystemStringType(timeZoneVariable), Default: "+00:00",
	}, &sql.MysqlSystemVariable{
		Name: "system_time_zone", Scope: sql.GetMysqlScope(sql.SystemVariableScope_Global), Type: types.NewSystemStringType("system_time_zone"), Default: "UTC",
	}, &sql.MysqlSystemVariable{
		Name: idleTimeoutVariable, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Both), Dynamic: true,
		Type: types.NewSystemIntType(idleTimeoutVariable, 1, int64(maxIdleTimeout.Seconds()), false), Default: int64(defaultIdleTimeout.Seconds()),
	}, &sql.MysqlSystemVariable{
		Name: executionTimeoutVariable, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Both), Dynamic: true,
		Type: types.NewSystemIntType(executionTimeoutVariable, 0, math.MaxUint32, false), Default: int64(0),
	}, &sql.MysqlSystemVariable{
		Name: blockScanModeVariable, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Both), Dynamic: true,
		Type: types.NewSystemEnumType(blockScanModeVariable, sqltable.BlockScansAuto, sqltable.BlockScansOff, sqltable.BlockScansEager), Default: sqltable.BlockScansAuto,
	}, &sql.MysqlSystemVariable{
		Name: sqltable.EstimatesVariable, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Both), Dynamic: true,
		Type: types.NewSystemBoolType(sqltable.EstimatesVariable), Default: int8(0),
	}, &sql.MysqlSystemVariable{
		Name: optimizerSwitchVariable, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Both), Dynamic: true,
		Type: types.NewSystemStringType(optimizerSwitchVariable), Default: invisibleIndexesFlag + "=off",
	}}
	for _, setting := range queue.Settings {
		variables = append(variables, &sql.MysqlSystemVariable{
			Name: setting.Name, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Global), Dynamic: true, Type: settingType, Default: setting.Default,
			ValueFunction: func() (any, error) {
				values, err := executor.readSettings(context.Background())
				return values[setting.Name], err
			},
		})
	}
	for _, name := range isolationVariables {
		variables = append(variables, &sql.MysqlSystemVariable{
			Name: name, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Both), Dynamic: true,
			Type: types.NewSystemEnumType(name, snapshotIsolation, readCommitted, serializable), Default: snapshotIsolation,
		})
	}
	// The engine would accept other values for these, and ignore them.
	for name, value := range map[string]int64{"auto_increment_increment": 1, "auto_increment_offset": 1, "sql_safe_updates": 0} {
		variables = append(variables, &sql.MysqlSystemVariable{
			Name: name, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Both), Dynamic: true,
			Type: types.NewSystemIntType(name, value, value, false), Default: value,
		})
	}
	sql.SystemVariables.AddSystemVariables(slices.Concat(variables, listStateVariables(), listBinlogConstants()))
	return assignGlobalDefaults(map[string]any{
		// No path lies under this one. The parser also rejects every clause that names a file.
		"secure_file_priv": os.DevNull, "max_allowed_packet": int64(MaxPacketBytes), "version_comment": "rangefill",
		"connect_timeout": int64(LoginTimeout.Seconds()), "max_prepared_stmt_count": int64(MaxPreparedStatementCount),
		"lower_case_table_names": int64(2), "collation_server": rowcodec.DefaultCollation.Name(), "sql_mode": scalar.DefaultMode,
		"collation_database": rowcodec.DefaultCollation.Name(), "lc_time_names": "en_US", "protocol_version": int64(10),
		"collation_connection": rowcodec.DefaultCollation.Name(),
	})
}

// assignGlobalDefaults sets the global values, and also those that the engine assigns for SET variable = DEFAULT.
func assignGlobalDefaults(values map[string]any) error {
	for name, value := range values {
		if variable, _, exists := sql.SystemVariables.GetGlobal(name); exists {
			variable.SetDefault(value)
		}
	}
	return sql.SystemVariables.AssignValues(values)
}

// executeSet handles the cluster-wide setting and the variables that control transactions.
func (session *Session) executeSet(ctx *sql.Context, statement *sqlparse.Statement, set *ast.Set, bindings Bindings, writer ResultWriter) error {
	statement, nextTransactionVariables := restoreSetClauses(statement, set)
	isReadOnly, isolation := getNextTransactionMode(set)
	isSetTransaction := isReadOnly != nil || isolation != ""
	if session.transaction != nil && (isSetTransaction || nextTransactionVariables != nil) {
		return sqlerror.TransactionInProgress.New("Transaction characteristics can't be changed while a transaction is in progress")
	}
	if isSetTransaction {
		session.nextTransactionIsReadOnly = cmp.Or(isReadOnly, session.nextTransactionIsReadOnly)
		session.nextIsolation = cmp.Or(isolation, session.nextIsolation)
		return session.finishCommand(writer)
	}
	previous, previousNextIsolation, previousNextMode := session.settings, session.nextIsolation, session.nextTransactionIsReadOnly
	var assignments []sql.Expression
	err := session.runInTransaction(ctx, sqltable.StatementKind{IsLocking: true, IsAssignment: true}, discardingWriter{}, func() (types.OkResult, error) {
		session.hasEnabledAutocommit = false
		node, flags, err := session.planStatement(ctx, statement, bindings)
		if err != nil {
			return types.OkResult{}, err
		}
		if setNode, ok := node.(*plan.Set); ok {
			assignments = setNode.Exprs
			if isGlobal, err := session.setGlobal(ctx, setNode); isGlobal {
				return types.OkResult{}, err
			}
		}
		// The engine counts the result of SET as a row.
		foundRowCount := &ctx.GetLastQueryInfo().FoundRows
		defer foundRowCount.Store(foundRowCount.Load())
		return session.runPlan(ctx, node, flags, discardingWriter{})
	})
	session.clearNextTransactionMode(assignments)
	for _, name := range nextTransactionVariables {
		if err == nil {
			err = session.moveToNextTransaction(ctx, name, previous)
		}
	}
	if err == nil {
		err = session.checkSessionLogging(ctx, set)
	}
	if err == nil && session.hasEnabledAutocommit && !session.readLock.isHeld {
		err = session.commitTransaction(ctx)
	}
	if err != nil {
		session.undoAttempt(ctx)
		session.GetLastQueryInfo().RowCount.Store(-1)
		session.nextIsolation, session.nextTransactionIsReadOnly = previousNextIsolation, previousNextMode
		return err
	}
	return session.finishCommand(writer)
}

// moveToNextTransaction applies the new value of a variable to one transaction, and restores its previous one.
func (session *Session) moveToNextTransaction(ctx *sql.Context, name string, previous settings) error {
	assigned := session.settings
	if slices.Contains(isolationVariables, name) {
		err := session.SetSessionVariable(ctx, name, previous.isolation)
		session.nextIsolation = assigned.isolation
		return err
	}
	err := session.SetSessionVariable(ctx, name, previous.isReadOnly)
	session.nextTransactionIsReadOnly = &assigned.isReadOnly
	return err
}

// clearNextTransactionMode lets the assignment of a session variable override an earlier SET TRANSACTION.
func (session *Session) clearNextTransactionMode(assignments []sql.Expression) {
	for _, assignment := range assignments {
		var name string
		if field, ok := assignment.(*expression.SetField); ok {
			if variable, ok := field.LeftChild.(*expression.SystemVar); ok {
				name = strings.ToLower(variable.Name)
			}
		}
		if slices.Contains(isolationVariables, name) {
			session.nextIsolation = ""
		} else if slices.Contains(readOnlyVariables, name) {
			session.nextTransactionIsReadOnly = nil
		}
	}
}

// getNextTransactionMode recognizes SET TRANSACTION without a scope, which the engine would apply to
// the whole session. It returns the zero value for a characteristic that set does not name.
func getNextTransactionMode(set *ast.Set) (isReadOnly *bool, isolation string) {
	for _, assignment := range set.Exprs {
		value, isLiteral := assignment.Expr.(*ast.SQLVal)
		if !isLiteral || assignment.Scope != ast.SetScope_None || !assignment.Name.Name.EqualString(ast.TransactionStr) {
			return nil, ""
		}
		switch string(value.Val) {
		case ast.TxReadOnly, ast.TxReadWrite:
			isReadOnly = new(string(value.Val) == ast.TxReadOnly)
		case ast.IsolationLevelRepeatableRead, ast.IsolationLevelReadCommitted, ast.IsolationLevelSerializable:
			isolation = isolationByClause[string(value.Val)]
		default:
			return nil, ""
		}
	}
	return isReadOnly, isolation
}

// setGlobal executes a SET that assigns a global variable. The engine would change only this
// gateway, and without a privilege check.
func (session *Session) setGlobal(ctx *sql.Context, set *plan.Set) (isGlobal bool, err error) {
	for _, assignment := range set.Exprs {
		field, ok := assignment.(*expression.SetField)
		if !ok {
			continue
		}
		variable, ok := field.LeftChild.(*expression.SystemVar)
		if !ok || variable.Scope.IsSessionOnly() {
			continue
		}
		if err := accounts.RequireSuper(ctx); err != nil {
			return true, err
		}
		setting := queue.FindSetting(variable.Name)
		if setting == nil {
			return true, sqlerror.NewNotSupported("SET GLOBAL %s; the only global settings are %s and those that start with %s", variable.Name, queue.RowLimitSetting, bulklimit.SettingPrefix)
		}
		if len(set.Exprs) > 1 {
			return true, sqlerror.NewNotSupported("SET GLOBAL together with other assignments")
		}
		value, err := field.RightChild.Eval(ctx, nil)
		if err != nil {
			return true, err
		}
		number, inRange, err := settingType.Convert(ctx, value)
		if err != nil || inRange != sql.InRange || !setting.IsValid(number.(uint64)) {
			return true, sqlerror.WrongVariableValue.New("Variable '%s' can't be set to the value of '%v'; expected %s", variable.Name, value, setting.DescribeValues())
		}
		return true, session.executor.jobs.WriteSetting(ctx, setting.Name, number.(uint64))
	}
	return false, nil
}
