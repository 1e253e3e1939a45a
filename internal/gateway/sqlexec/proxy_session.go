package sqlexec

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/cluster/txn/commit"
	"rangefill/internal/gateway/forwarding"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlparse"
)

const (
	maxIdleProxySessionCount = 1024
	maxProxyStatementCount   = 64
)

// proxySession runs the statements that other gateways forward, with the account and the settings of
// their clients. It checks privileges as any session does.
type proxySession struct {
	*Session
	clientSettings *pb.SessionSettings
	// statements holds prepared statements by text, so that their plans are reused.
	statements map[string]*sqlparse.Statement
}

type proxySessionPool struct {
	mutex sync.Mutex
	// idle ends with the most recently used session. The process list does not show these.
	idle         []*proxySession
	createdCount uint32
}

// ExecuteForwarded runs a statement that another gateway has forwarded.
func (executor *Executor) ExecuteForwarded(ctx context.Context, request *pb.ForwardRequest, proposeResponse forwarding.Proposer) *pb.ForwardResponse {
	if !request.NeedsApproval {
		// Delete with clusterversion.Oldest.
		proposeResponse = nil
	}
	response, err := executor.tryForwarded(ctx, request, proposeResponse)
	switch {
	case errors.Is(err, ErrOutcomeUnknown), faults.Reach(ctx, "gateway.before_forward_response") != nil:
		return &pb.ForwardResponse{Outcome: pb.ForwardOutcome_FORWARD_OUTCOME_UNKNOWN}
	case err != nil:
		slog.Debug("a forwarded statement failed", "error", err)
		return &pb.ForwardResponse{Outcome: pb.ForwardOutcome_FORWARD_OUTCOME_FAILED}
	}
	return response
}

func (executor *Executor) tryForwarded(ctx context.Context, request *pb.ForwardRequest, proposeResponse forwarding.Proposer) (*pb.ForwardResponse, error) {
	if len(request.RowKey) == 0 {
		return nil, errors.New("the request has no row_key")
	}
	session, err := executor.takeProxySession(request.Settings)
	if err != nil {
		return nil, err
	}
	defer executor.returnProxySession(session)
	statement, bindings, err := session.parseStatement(ctx, request)
	if err != nil {
		return nil, err
	}
	session.setLastQueryInfo(request.LastQueryInfo)
	session.forwarding.firstPlan = &txn.RetryPlan{RowKeys: [][]byte{request.RowKey}, IsGroupable: true}
	session.forwarding.proposeResponse, session.forwarding.waitedDuration = proposeResponse, time.Duration(request.WaitedMilliseconds)*time.Millisecond
	defer func() { session.forwarding.proposeResponse = nil }()
	var writer okWriter
	if err := session.Execute(ctx, statement, bindings, &writer); err != nil {
		return nil, err
	}
	return session.makeForwardResponse(writer.result), nil
}

// makeApprover returns nil unless another gateway must approve the commit of the attempt that has returned result.
func (session *Session) makeApprover(result types.OkResult) commit.Approver {
	proposeResponse := session.forwarding.proposeResponse
	if proposeResponse == nil {
		return nil
	}
	response := session.makeForwardResponse(result)
	return func(id *pb.CommitID) func(context.Context) error {
		if response.Commit != nil {
			response = response.CloneVT()
		}
		response.Commit = id
		return proposeResponse(response)
	}
}

func (session *Session) makeForwardResponse(result types.OkResult) *pb.ForwardResponse {
	response := &pb.ForwardResponse{
		Outcome: pb.ForwardOutcome_FORWARD_OUTCOME_SUCCEEDED, AffectedRowCount: result.RowsAffected, InsertId: result.InsertID,
		LastQueryInfo: session.encodeLastQueryInfo(), IsHot: session.executor.cluster.Transactions.GetHotRows().IsHot(session.forwarding.firstPlan.RowKeys[0]),
	}
	if result.Info != nil {
		response.Info = result.Info.String()
	}
	for _, warning := range session.Warnings() {
		response.Warnings = append(response.Warnings, &pb.SQLWarning{Level: warning.Level, Code: int64(warning.Code), Message: []byte(warning.Message)})
	}
	return response
}

func decodeBindings(request *pb.ForwardRequest) (bindings Bindings, err error) {
	if request.IsPrepared {
		bindings = make(Bindings, len(request.Parameters))
		for _, parameter := range request.Parameters {
			value, valueType, err := decodeValue(parameter.Value)
			if err != nil {
				return nil, fmt.Errorf("parameter %s: %w", parameter.Name, err)
			}
			bindings[parameter.Name] = expression.NewLiteral(value, valueType)
		}
	}
	return bindings, nil
}

func (session *proxySession) parseStatement(ctx context.Context, request *pb.ForwardRequest) (*sqlparse.Statement, Bindings, error) {
	parseText := session.Parse
	if request.IsPrepared {
		parseText = session.parsePrepared
	}
	statement, bindings, remainder, err := parseText(ctx, string(request.Text))
	if err != nil {
		return nil, nil, err
	}
	// Any other statement could change the session, which the next client would inherit.
	if remainder != "" || !statement.IsForwardable() {
		return nil, nil, fmt.Errorf("the statement %.80q cannot be forwarded", request.Text)
	}
	if request.IsPrepared {
		bindings, err = decodeBindings(request)
	}
	return statement, bindings, err
}

// parsePrepared is Parse for a prepared statement, so it returns no bindings.
func (session *proxySession) parsePrepared(ctx context.Context, text string) (*sqlparse.Statement, Bindings, string, error) {
	if statement := session.statements[text]; statement != nil {
		return statement, nil, "", nil
	}
	statement, remainder, err := sqlparse.Parse(ctx, text, session.GetParserOptions())
	if err == nil && remainder == "" && len(text) <= maxCachedTextBytes {
		if len(session.statements) >= maxProxyStatementCount {
			clear(session.statements)
		}
		session.statements[text] = statement
	}
	return statement, nil, remainder, err
}

func (executor *Executor) takeProxySession(settings *pb.SessionSettings) (*proxySession, error) {
	pool := &executor.proxySessions
	pool.mutex.Lock()
	for position, session := range slices.Backward(pool.idle) {
		if session.clientSettings.EqualVT(settings) {
			pool.idle = slices.Delete(pool.idle, position, position+1)
			pool.mutex.Unlock()
			session.process = executor.processList.addProcess(session.ID(), session.Client())
			return session, nil
		}
	}
	// The ids of client connections ascend from 1.
	connectionID := math.MaxUint32 - pool.createdCount%math.MaxInt32
	pool.createdCount++
	pool.mutex.Unlock()

	client := sql.Client{User: settings.GetUser(), Address: settings.GetHost(), Capabilities: settings.GetCapabilities()}
	session := executor.NewSession(connectionID, client, sql.Services{})
	session.SetCurrentDatabase(settings.GetDatabase())
	ctx := sql.NewContext(context.Background(), sql.WithSession(session))
	for _, variable := range settings.GetVariables() {
		value, _, err := decodeValue(variable.Value)
		if err == nil {
			err = session.SetSessionVariable(ctx, variable.Name, value)
		}
		if err != nil {
			session.Close()
			return nil, fmt.Errorf("variable %s: %w", variable.Name, err)
		}
	}
	return &proxySession{Session: session, clientSettings: settings, statements: map[string]*sqlparse.Statement{}}, nil
}

func (executor *Executor) returnProxySession(session *proxySession) {
	session.releaseResources()
	pool := &executor.proxySessions
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if pool.idle = append(pool.idle, session); len(pool.idle) > maxIdleProxySessionCount {
		pool.idle = slices.Delete(pool.idle, 0, 1)
	}
}

// okWriter keeps the result of a write, which has no rows.
type okWriter struct {
	discardingWriter
	result types.OkResult
}

func (writer *okWriter) WriteOK(result types.OkResult) error {
	writer.result = result
	return nil
}
