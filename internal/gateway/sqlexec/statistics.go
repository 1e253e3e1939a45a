package sqlexec

import (
	"context"
	"errors"
	"log/slog"
	"runtime/debug"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"rangefill/internal/gateway/query"
	"rangefill/internal/gateway/statementstats"
	"rangefill/internal/sqlengine/sqlparse"
)

// trialTimeout bounds the delay of a statement. It ends before the planner would replace a missing estimate with a guess.
const trialTimeout = 400 * time.Millisecond

func (executor *Executor) collectStatistics(ctx context.Context) (*statementstats.Report, error) {
	if executor.StatisticsCollector == nil {
		return executor.Statistics.MakeReport(), nil
	}
	return executor.StatisticsCollector.CollectReport(ctx)
}

// executionMeter describes a session's running statement for the statistics. Its Statement is nil if that is not counted.
type executionMeter struct {
	statementstats.Execution
}

// startExecution ignores a forwarded statement, which its sender counts.
func (meter *executionMeter) startExecution(session *Session, statement *sqlparse.Statement) {
	if statement.Digest != 0 && session.forwarding.firstPlan == nil {
		// The account of a process never changes.
		description := &session.process.description
		meter.Statement, meter.Account, meter.Database = statement, statementstats.Account{User: description.User, Host: description.Host}, session.GetCurrentDatabase()
		meter.Latency = session.process.admissionDelay
	}
}

// addAttempt follows each run of a plan.
func (meter *executionMeter) addAttempt(ctx *sql.Context, session *Session, plan *query.Plan) {
	defer plan.ClearUsage()
	if meter.Statement == nil {
		return
	}
	earlierRowCount := meter.RowsExamined
	meter.Plan = plan
	if plan.AddUsage(&meter.Execution); meter.Trial == nil && session.executor.Statistics.AdmitTrial(&meter.Execution) {
		meter.Trial = &statementstats.Trial{RowsExamined: meter.RowsExamined - earlierRowCount, Candidates: runTrial(ctx, session, plan)}
	}
}

// silentSession discards warnings.
type silentSession struct{ *Session }

func (silentSession) Warn(*sql.Warning) {}

// runTrial affects neither the outcome nor the warnings of the statement.
func runTrial(ctx *sql.Context, session *Session, plan *query.Plan) []statementstats.Candidate {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("the trial of hypothetical indexes panicked", "panic", cause, "stack", string(debug.Stack()))
		}
	}()
	// A statement that has timed out may need an index most.
	limited, cancel := context.WithTimeout(context.WithoutCancel(ctx), trialTimeout)
	defer cancel()
	trialContext := ctx.WithContext(limited)
	trialContext.Session = silentSession{session}
	candidates, err := plan.ListCandidates(trialContext)
	if err != nil || limited.Err() != nil {
		return nil
	}
	return candidates
}

// finishExecution follows the end of the session's process.
func (meter *executionMeter) finishExecution(session *Session, err error) {
	if meter.Statement != nil {
		meter.EndTime, meter.Latency = session.process.description.StartedAt, meter.Latency+session.process.lastDuration
		if err != nil {
			meter.ErrorCode = getErrorCode(err)
		} else {
			meter.RowsAffected = uint64(max(session.GetLastQueryInfo().RowCount.Load(), 0))
		}
		session.executor.Statistics.RecordExecution(&meter.Execution)
	}
	*meter = executionMeter{}
}

// getErrorCode returns the code that the client sees. After an unknown outcome, it loses the connection.
func getErrorCode(err error) int {
	if sqlError, isSQLError := errors.AsType[*mysql.SQLError](err); isSQLError {
		return sqlError.Num
	}
	return mysql.CRServerLost
}
