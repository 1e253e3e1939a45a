package sqlexec

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/jobs/queue"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
	"rangefill/internal/sqlengine/sqlerror"
)

// settings are the session variables that every statement reads. They are parsed once per assignment.
type settings struct {
	isAutocommit, isReadOnly      bool
	idleTimeout, executionTimeout time.Duration
	lockTimeout, tableLockTimeout time.Duration
	parserOptions                 ast.ParserOptions
	collation                     sql.CollationID
	resultCharacterSet            sql.CharacterSetID
	clientCharacterSet            string
	// timeZone is nil for UTC.
	timeZone *time.Location
	// selectLimit is sql_select_limit, or negative if that is not set.
	selectLimit          int64
	usesInvisibleIndexes bool
	blockScanMode        string

	checksForeignKeys bool
	isolation         string
	// planVariables is "" until encodePlanVariables.
	planVariables string
	// changedVariables is nil until a statement is forwarded.
	changedVariables []*pb.NamedValue
}

func (session *Session) loadSettings() {
	isEnabled := func(name string) bool {
		value, _ := session.GetSessionVariable(nil, name)
		return value == int8(1) || value == true
	}
	idleTimeout, _ := session.GetSessionVariable(nil, idleTimeoutVariable)
	idleSeconds, _ := idleTimeout.(int64)
	executionTimeout, _ := session.GetSessionVariable(nil, executionTimeoutVariable)
	executionMilliseconds, _ := executionTimeout.(int64)
	session.settings = settings{
		executionTimeout: time.Duration(executionMilliseconds) * time.Millisecond,
		isAutocommit:     isEnabled(sql.AutoCommitSessionVar), isReadOnly: isEnabled(readOnlyVariables[0]),
		idleTimeout: time.Duration(idleSeconds) * time.Second, parserOptions: sql.LoadSqlMode(&sql.Context{Session: session}).ParserOptions(),
		collation: session.engineSession.GetCollation(), resultCharacterSet: session.engineSession.GetCharacterSetResults(),
	}
	zoneName, _ := session.GetSessionVariable(nil, timeZoneVariable)
	session.settings.timeZone, _, _ = scalar.ParseTimeZone(fmt.Sprint(zoneName))
	lockTimeout, _ := session.GetSessionVariable(nil, lockTimeoutVariable)
	lockSeconds, _ := lockTimeout.(int64)
	session.settings.lockTimeout = time.Duration(lockSeconds) * time.Second
	tableLockTimeout, _ := session.GetSessionVariable(nil, "lock_wait_timeout")
	tableLockSeconds, _ := tableLockTimeout.(int64)
	session.settings.tableLockTimeout = time.Duration(tableLockSeconds) * time.Second
	clientCharacterSet, _ := session.GetSessionVariable(nil, "character_set_client")
	session.settings.clientCharacterSet = strings.ToLower(fmt.Sprint(clientCharacterSet))
	optimizerSwitch, _ := session.GetSessionVariable(nil, optimizerSwitchVariable)
	session.settings.usesInvisibleIndexes = optimizerSwitch == invisibleIndexesFlag+"=on"
	blockScanMode, _ := session.GetSessionVariable(nil, blockScanModeVariable)
	session.settings.blockScanMode, _ = blockScanMode.(string)

	session.settings.checksForeignKeys = isEnabled("foreign_key_checks")
	isolation, _ := session.GetSessionVariable(nil, isolationVariables[0])
	session.settings.isolation, _ = isolation.(string)
	selectLimit, _ := session.GetSessionVariable(nil, "sql_select_limit")
	// The engine's default is the greatest 32-bit integer.
	if session.settings.selectLimit, _ = selectLimit.(int64); session.settings.selectLimit >= math.MaxInt32 {
		session.settings.selectLimit = -1
	}
}

// SetSessionVariable implements sql.Session.
func (session *Session) SetSessionVariable(ctx *sql.Context, name string, value any) error {
	// Under SET NAMES binary, every string is bytes.
	if data, isBinary := value.([]byte); isBinary {
		value = string(data)
	}
	if strings.EqualFold(name, identityVariable) {
		name = insertIDVariable
	}
	value, err := convertNumericSetting(name, value)
	if err = cmp.Or(err, scalar.CheckSetting(name, value)); err != nil {
		return err
	}
	if strings.EqualFold(name, timeZoneVariable) {
		_, spelling, err := scalar.ParseTimeZone(fmt.Sprint(value))
		if value = spelling; err != nil {
			return err
		}
	}
	if strings.EqualFold(name, optimizerSwitchVariable) {
		isOn, err := parseOptimizerSwitch(fmt.Sprint(value), session.settings.usesInvisibleIndexes)
		if value = invisibleIndexesFlag + "=off"; err != nil {
			return err
		} else if isOn {
			value = invisibleIndexesFlag + "=on"
		}
	}
	session.logSystemVariable(ctx, name)
	defer session.loadSettings()
	// Plans depend on variables such as sql_mode. Connection pools set autocommit for each transaction.
	if !strings.EqualFold(name, sql.AutoCommitSessionVar) {
		session.releasePlans()
	}
	if aliases := findAliases(name); aliases != nil {
		return cmp.Or(session.engineSession.SetSessionVariable(ctx, aliases[0], value), session.engineSession.SetSessionVariable(ctx, aliases[1], value))
	}
	if err := session.engineSession.SetSessionVariable(ctx, name, value); err != nil {
		return err
	}
	// The engine has normalized the value. After an error, the undo log restores the variable.
	name = strings.ToLower(name)
	if stored, _ := session.engineSession.GetSessionVariable(ctx, name); slices.Contains(fixedVariables, name) && stored != session.defaults.values[name] {
		return sqlerror.NewNotSupported("%s=%v; keep its default", name, value)
	} else if insertID, isInteger := stored.(uint64); isInteger && name == insertIDVariable {
		session.GetLastQueryInfo().LastInsertId.Store(int64(insertID))
	} else if name == sql.AutoCommitSessionVar && stored == int8(1) && !session.settings.isAutocommit {
		session.hasEnabledAutocommit = true
	} else if name == "sql_mode" {
		// value can be a bit mask.
		return scalar.CheckSetting(name, stored)
	}
	return nil
}

// GetSessionVariable implements sql.Session.
func (session *Session) GetSessionVariable(ctx *sql.Context, name string) (any, error) {
	// The session's own copy of a global setting is only its default.
	if setting := queue.FindSetting(name); setting != nil {
		values, err := session.executor.jobs.ReadSettings(ctx)
		return values[setting.Name], err
	}
	if computeValue := computedVariables[strings.ToLower(name)]; computeValue != nil {
		return computeValue(session, ctx), nil
	}
	return session.engineSession.GetSessionVariable(ctx, name)
}

// IsWritingWithoutIgnore implements scalar.WritingSession.
func (session *Session) IsWritingWithoutIgnore() bool {
	statement := session.GetStatement()
	return statement != nil && statement.IsWrite && !statement.IsIgnoring
}

// IsAutocommit returns the value of the autocommit variable.
func (session *Session) IsAutocommit() bool { return session.settings.isAutocommit }

// GetIdleTimeout returns how long the client may leave a transaction open without a statement.
func (session *Session) GetIdleTimeout() time.Duration { return session.settings.idleTimeout }

// GetParserOptions returns the options that the session's sql_mode implies.
func (session *Session) GetParserOptions() ast.ParserOptions { return session.settings.parserOptions }

// GetCollation implements sql.Session.
func (session *Session) GetCollation() sql.CollationID { return session.settings.collation }

// GetCharacterSetResults implements sql.Session.
func (session *Session) GetCharacterSetResults() sql.CharacterSetID {
	return session.settings.resultCharacterSet
}

const (
	lockTimeoutVariable     = "innodb_lock_wait_timeout"
	optimizerSwitchVariable = "optimizer_switch"
	blockScanModeVariable   = "block_scan_mode"
	invisibleIndexesFlag    = "use_invisible_indexes"
)

// parseOptimizerSwitch returns the value that flags give to invisibleIndexesFlag. MySQL's other flags
// select among its own algorithms, so they have no effect.
func parseOptimizerSwitch(flags string, isOn bool) (bool, error) {
	for flag := range strings.SplitSeq(strings.ToLower(flags), ",") {
		name, value, _ := strings.Cut(flag, "=")
		if flag != "default" && value != "on" && value != "off" && value != "default" {
			return false, sqlerror.WrongVariableValue.New("Variable '%s' can't be set to the value of '%s'", optimizerSwitchVariable, flag)
		}
		if flag == "default" || name == invisibleIndexesFlag {
			isOn = value == "on"
		}
	}
	return isOn, nil
}

// GetBlockScanMode implements sqltable.Session.
func (session *Session) GetBlockScanMode() string { return session.settings.blockScanMode }

// UsesInvisibleIndexes implements sqltable.Session.
func (session *Session) UsesInvisibleIndexes() bool { return session.settings.usesInvisibleIndexes }

// GetTimeZone implements scalar.ZonedSession.
func (session *Session) GetTimeZone() *time.Location { return session.settings.timeZone }

// ChecksForeignKeys implements sqltable.Session.
func (session *Session) ChecksForeignKeys() bool { return session.settings.checksForeignKeys }
