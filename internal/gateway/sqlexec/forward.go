package sqlexec

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/cluster/txn"
	"rangefill/internal/gateway/forwarding"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlparse"
)

const (
	// maxForwardedBytes keeps a request far below the transport's limit.
	maxForwardedBytes = 32 << 20
	// minLockTimeout is the minimum of innodb_lock_wait_timeout. It remains after any number of abandoned homes, which may have waited for no lock.
	minLockTimeout = time.Second
)

var (
	errNotForwarded = errors.New("the statement was not forwarded")
	// errFailedRemotely is followed by a local attempt, which finds the error that the client is to see.
	// The home gateway may also have failed because its copy of the accounts or the catalog lags.
	errFailedRemotely = errors.New("the statement failed on the home gateway of its row")
)

// Router is implemented by forwarding.Router.
type Router interface {
	Forward(ctx context.Context, rowKey []byte, makeRequest func() *pb.ForwardRequest) *pb.ForwardResponse
}

// EnableForwarding makes the retries of autocommit writes run on the home gateway of their row. It
// must be called before the first session is created.
func (executor *Executor) EnableForwarding(router Router) { executor.router = router }

// forwardingState is the part of a session that serves forwarding.
type forwardingState struct {
	// statement and bindings are those being executed.
	statement *sqlparse.Statement
	bindings  Bindings
	// firstPlan is set while the session runs another gateway's statement, which is not forwarded again.
	firstPlan *txn.RetryPlan
	// proposeResponse is set if that gateway must approve the commit.
	proposeResponse forwarding.Proposer
	// waitedDuration is the time that the statement has spent at abandoned homes.
	waitedDuration time.Duration
}

// getLockTimeout returns the rest of innodb_lock_wait_timeout.
func (session *Session) getLockTimeout() time.Duration {
	return max(session.settings.lockTimeout-session.forwarding.waitedDuration, min(session.settings.lockTimeout, minLockTimeout))
}

// forwardRetry runs the retry of the current statement on the home gateway of the row that caused
// it, or returns errNotForwarded.
func (session *Session) forwardRetry(ctx *sql.Context, plan *txn.RetryPlan) (types.OkResult, error) {
	if plan == nil || !plan.IsGroupable || session.executor.router == nil || session.forwarding.firstPlan != nil || session.tableLocks != nil || session.namedLocks.HasLease() {
		return types.OkResult{}, errNotForwarded
	}
	hotRows, startTime := session.executor.cluster.Transactions.GetHotRows(), time.Now()
	response := session.executor.router.Forward(ctx, plan.RowKeys[0], func() *pb.ForwardRequest {
		request := session.makeForwardRequest(plan)
		if request != nil {
			request.WaitedMilliseconds = uint64((session.forwarding.waitedDuration + time.Since(startTime)).Milliseconds())
			// The home may not commit, and respond, until the other gateways stop making their own attempts.
			hotRows.SetHot(plan.RowKeys[0], true)
		}
		return request
	})
	switch {
	case response == nil || response.Outcome == pb.ForwardOutcome_FORWARD_OUTCOME_ABANDONED:
		session.forwarding.waitedDuration += time.Since(startTime)
		return types.OkResult{}, errNotForwarded
	case response.Outcome == pb.ForwardOutcome_FORWARD_OUTCOME_FAILED:
		return types.OkResult{}, errFailedRemotely
	case response.Outcome != pb.ForwardOutcome_FORWARD_OUTCOME_SUCCEEDED:
		return types.OkResult{}, fmt.Errorf("%w: the statement was forwarded to the home gateway of key %x", ErrOutcomeUnknown, plan.RowKeys[0])
	}
	hotRows.SetHot(plan.RowKeys[0], response.IsHot)
	session.setLastQueryInfo(response.LastQueryInfo)
	for _, warning := range response.Warnings {
		session.Warn(&sql.Warning{Level: warning.Level, Code: int(warning.Code), Message: string(warning.Message)})
	}
	result := types.OkResult{RowsAffected: response.AffectedRowCount, InsertID: response.InsertId}
	if response.Info != "" {
		result.Info = resultInfo(response.Info)
	}
	return result, nil
}

type resultInfo string

func (info resultInfo) String() string { return string(info) }

// makeForwardRequest returns nil if the statement must run on this gateway.
func (session *Session) makeForwardRequest(plan *txn.RetryPlan) *pb.ForwardRequest {
	state, client := &session.forwarding, session.Client()
	// A statement of PREPARE keeps the syntax of an earlier sql_mode and an earlier collation, and the home uses the current ones.
	if state.statement.ParserOptions != session.GetParserOptions() || session.GetCollation() != session.engineSession.GetCollation() {
		return nil
	}
	if !state.statement.IsForwardable() || session.settings.changedVariables == nil && !session.computeChangedVariables() {
		return nil
	}
	text, bindings := state.statement.Text, state.bindings
	if state.statement.IsTemplate {
		// The home would take the literals for parameters, which have other type rules.
		text, bindings = session.lastText, nil
	}
	request := &pb.ForwardRequest{
		Text: []byte(text), IsPrepared: bindings != nil, LastQueryInfo: session.encodeLastQueryInfo(),
		RowKey: plan.RowKeys[0],
		Settings: &pb.SessionSettings{
			User: client.User, Host: client.Address, Capabilities: client.Capabilities,
			Database: session.GetCurrentDatabase(), Variables: session.settings.changedVariables,
		},
	}
	for name, binding := range bindings {
		value, isEncoded := encodeParameter(binding)
		if !isEncoded {
			return nil
		}
		request.Parameters = append(request.Parameters, &pb.NamedValue{Name: name, Value: value})
	}
	if request.SizeVT() > maxForwardedBytes {
		return nil
	}
	return request
}

// computeChangedVariables returns false if a variable cannot be encoded.
func (session *Session) computeChangedVariables() bool {
	current, defaults := session.assignedVariables, session.defaults.values
	changed := []*pb.NamedValue{}
	for _, name := range slices.Sorted(maps.Keys(current)) {
		if current[name] == defaults[name] {
			continue
		}
		value, isEncoded := encodeValue(current[name])
		if !isEncoded {
			return false
		}
		changed = append(changed, &pb.NamedValue{Name: name, Value: value})
	}
	session.settings.changedVariables = changed
	return true
}

func (session *Session) encodeLastQueryInfo() *pb.LastQueryInfo {
	info := session.GetLastQueryInfo()
	insertUUID, _ := info.LastInsertUUID.Load().(string)
	return &pb.LastQueryInfo{RowCount: info.RowCount.Load(), FoundRowCount: info.FoundRows.Load(), InsertId: info.LastInsertId.Load(), InsertUuid: insertUUID}
}

func (session *Session) setLastQueryInfo(encoded *pb.LastQueryInfo) {
	info := session.GetLastQueryInfo()
	info.RowCount.Store(encoded.GetRowCount())
	info.FoundRows.Store(encoded.GetFoundRowCount())
	info.LastInsertId.Store(encoded.GetInsertId())
	info.LastInsertUUID.Store(encoded.GetInsertUuid())
}

func encodeValue(value any) (_ *pb.SQLValue, isEncoded bool) {
	encoded := &pb.SQLValue{}
	switch value := value.(type) {
	case nil:
	case int8:
		encoded.Value = &pb.SQLValue_Signed{Signed: int64(value)}
	case int64:
		encoded.Value = &pb.SQLValue_Signed{Signed: value}
	case uint64:
		encoded.Value = &pb.SQLValue_Unsigned{Unsigned: value}
	case float64:
		encoded.Value = &pb.SQLValue_Real{Real: value}
	case *apd.Decimal:
		encoded.Value = &pb.SQLValue_Decimal{Decimal: value.String()}
	case string:
		encoded.Value = &pb.SQLValue_Text{Text: []byte(value)}
	default:
		return nil, false
	}
	return encoded, true
}

// decodeValue returns a value with the type that it has as a parameter.
func decodeValue(encoded *pb.SQLValue) (any, sql.Type, error) {
	switch value := encoded.GetValue().(type) {
	case *pb.SQLValue_Signed:
		return value.Signed, types.Int64, nil
	case *pb.SQLValue_Unsigned:
		return value.Unsigned, types.Uint64, nil
	case *pb.SQLValue_Real:
		return value.Real, types.Float64, nil
	case *pb.SQLValue_Decimal:
		number, _, err := apd.NewFromString(value.Decimal)
		return number, types.InternalDecimalType, err
	case *pb.SQLValue_Text:
		if !getCollationIDs()[encoded.CollationId] {
			return nil, nil, fmt.Errorf("unknown collation_id=%d", encoded.CollationId)
		}
		return string(value.Text), types.CreateLongText(sql.CollationID(encoded.CollationId)), nil
	}
	return nil, types.Null, nil
}

// getCollationIDs returns the ids for which the engine does not panic. A variable's value has none.
var getCollationIDs = sync.OnceValue(func() map[uint32]bool {
	collationIDs, collations := map[uint32]bool{uint32(sql.Collation_Unspecified): true}, sql.NewCollationsIterator()
	for collation, isValid := collations.Next(); isValid; collation, isValid = collations.Next() {
		collationIDs[uint32(collation.ID)] = true
	}
	return collationIDs
})

// encodeParameter accepts a literal whose type decodeValue restores.
func encodeParameter(binding sql.Expression) (_ *pb.SQLValue, isEncoded bool) {
	literal, isLiteral := binding.(*expression.Literal)
	if !isLiteral {
		return nil, false
	}
	encoded, isEncoded := encodeValue(literal.Value())
	if !isEncoded {
		return nil, false
	}
	if collated, isText := literal.Type(nil).(sql.TypeWithCollation); isText {
		encoded.CollationId = uint32(collated.Collation())
	}
	_, decodedType, err := decodeValue(encoded)
	return encoded, err == nil && decodedType.Equals(literal.Type(nil))
}
