package sqlexec

// These system variables report state that the engine's map of variables does not hold.

import (
	"math"
	"slices"

	"rangefill/internal/cluster/txn/locks"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

const (
	// identityVariable is another name of insertIDVariable.
	identityVariable     = "identity"
	warningCountVariable = "warning_count"
	errorCountVariable   = "error_count"
	timestampVariable    = "timestamp"
)

var computedVariables = map[string]func(*Session, *sql.Context) any{
	insertIDVariable:     getInsertID,
	identityVariable:     getInsertID,
	warningCountVariable: func(session *Session, _ *sql.Context) any { return session.previousDiagnostics.warningCount },
	errorCountVariable:   func(session *Session, _ *sql.Context) any { return session.previousDiagnostics.errorCount },
	timestampVariable:    func(_ *Session, ctx *sql.Context) any { return float64(ctx.QueryTime().UnixMicro()) / 1e6 },
	"pseudo_thread_id":   func(session *Session, _ *sql.Context) any { return int64(session.ID()) },
}

func getInsertID(session *Session, _ *sql.Context) any {
	return uint64(session.GetLastQueryInfo().LastInsertId.Load())
}

// diagnosticCounts describes the conditions of one statement. warningCount includes errors and notes.
type diagnosticCounts struct{ warningCount, errorCount uint64 }

// resetDiagnostics starts the diagnostics of a statement, and saves the counts of the previous one.
func (session *Session) resetDiagnostics() {
	session.previousDiagnostics = diagnosticCounts{}
	for _, warning := range session.engineSession.Warnings() {
		if session.previousDiagnostics.warningCount++; warning.Level == "Error" {
			session.previousDiagnostics.errorCount++
		}
	}
	session.ClearWarnings()
}

// Warnings implements sql.Session with the oldest warning first, as MySQL lists them.
func (session *Session) Warnings() []*sql.Warning {
	warnings := session.engineSession.Warnings()
	slices.Reverse(warnings)
	return warnings
}

// listStateVariables returns the definitions that the engine lacks, or has with another type.
func listStateVariables() []sql.SystemVariable {
	sessionScope, globalScope := sql.GetMysqlScope(sql.SystemVariableScope_Session), sql.GetMysqlScope(sql.SystemVariableScope_Global)
	variables := []sql.SystemVariable{&sql.MysqlSystemVariable{
		Name: timestampVariable, Scope: sessionScope, Dynamic: true,
		Type: types.NewSystemDoubleType(timestampVariable, 0, math.MaxFloat64), Default: float64(0),
	}, &sql.MysqlSystemVariable{
		Name: lockTimeoutVariable, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Both), Dynamic: true,
		Type: types.NewSystemIntType(lockTimeoutVariable, 1, 1<<30, false), Default: int64(locks.DefaultTimeout.Seconds()),
	}, &sql.MysqlSystemVariable{
		Name: "innodb_read_only", Scope: globalScope, Type: types.NewSystemBoolType("innodb_read_only"), Default: int8(0),
	}}
	for _, name := range []string{warningCountVariable, errorCountVariable} {
		variables = append(variables, &sql.MysqlSystemVariable{Name: name, Scope: sessionScope, Type: types.NewSystemUintType(name, 0, math.MaxUint64), Default: uint64(0)})
	}
	for _, name := range []string{insertIDVariable, identityVariable} {
		variables = append(variables, &sql.MysqlSystemVariable{Name: name, Scope: sessionScope, Dynamic: true, Type: types.NewSystemUintType(name, 0, math.MaxUint64), Default: uint64(0)})
	}
	return variables
}
