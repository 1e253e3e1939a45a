package sqlexec

// sql.NewBaseSession copies every system and status variable, which would be most of a connection's memory.
// A session instead holds only what differs from a new one. See journal/overload.md.

import (
	"cmp"
	"maps"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/encoding/rowcodec"
)

// sessionDefaults is the immutable state of a new session. It is the same on all gateways, because SET GLOBAL changes no session variable.
type sessionDefaults struct {
	prototype *sql.BaseSession
	// definitions and values are indexed by lowercase variable name.
	definitions map[string]sql.SystemVarValue
	values      map[string]any
}

func newSessionDefaults() *sessionDefaults {
	prototype := sql.NewBaseSessionWithClientServer("", sql.Client{}, 0)
	_ = rowcodec.SetLiteralCollation(&sql.Context{Session: prototype}) // The variable and its value are constants.
	return &sessionDefaults{prototype, sql.SystemVariables.NewSessionMap(), prototype.GetAllSessionVariables()}
}

// engineSession implements sql.Session.
type engineSession struct {
	// BaseSession is a shallow copy of the prototype, so every method that writes to one of its maps must be overridden.
	sql.BaseSession
	defaults *sessionDefaults
	// assignedVariables overrides defaults.values.
	assignedVariables map[string]any
	userVariables     sql.SessionUserVariables
	lastQueryInfo     sql.LastQueryInfo
	// hasEnabledAutocommit is set when autocommit changes from 0 to 1, which commits also if the same SET reverts it.
	hasEnabledAutocommit bool
	// private holds the remaining maps, and is nil until the engine writes to one.
	private *sql.BaseSession
}

func newEngineSession(defaults *sessionDefaults, connectionID uint32, client sql.Client) *engineSession {
	session := &engineSession{BaseSession: *defaults.prototype, defaults: defaults, assignedVariables: map[string]any{}, userVariables: sql.NewUserVars()}
	session.SetConnectionId(connectionID)
	session.SetClient(client)
	session.SetIndexRegistry(sql.NewIndexRegistry())
	session.SetViewRegistry(sql.NewViewRegistry())
	initial := defaults.prototype.GetLastQueryInfo()
	session.lastQueryInfo.RowCount.Store(initial.RowCount.Load())
	session.lastQueryInfo.FoundRows.Store(initial.FoundRows.Load())
	session.lastQueryInfo.LastInsertUUID.Store("")
	return session
}

func (session *engineSession) GetSessionVariable(_ *sql.Context, name string) (any, error) {
	name = strings.ToLower(name)
	if value, isAssigned := session.assignedVariables[name]; isAssigned {
		return value, nil
	}
	if value, exists := session.defaults.values[name]; exists {
		return value, nil
	}
	return nil, sql.ErrUnknownSystemVariable.New(name)
}

func (session *engineSession) GetAllSessionVariables() map[string]any {
	values := maps.Clone(session.defaults.values)
	maps.Copy(values, session.assignedVariables)
	return values
}

func (session *engineSession) SetSessionVariable(ctx *sql.Context, name string, value any) error {
	name = strings.ToLower(name)
	variable := session.defaults.definitions[name].Var
	if variable == nil {
		return sql.ErrUnknownSystemVariable.New(name)
	}
	if variable.IsReadOnly() {
		return sql.ErrSystemVariableReadOnly.New(name)
	}
	converted, err := variable.SetValue(ctx, value, false)
	if setType, isSet := variable.GetType().(sql.SetType); isSet && err == nil {
		if bits, isMask := converted.Val.(uint64); isMask {
			converted.Val, err = setType.BitsToString(bits)
		}
	}
	if err == nil {
		session.assignedVariables[strings.Clone(name)] = converted.Val
	}
	return err
}

func (session *engineSession) InitSessionVariable(_ *sql.Context, name string, _ any) error {
	return sql.ErrSystemVariableReinitialized.New(name)
}

func (session *engineSession) InitSessionVariableDefault(_ *sql.Context, name string, _ any) error {
	return sql.ErrSystemVariableReinitialized.New(name)
}

// getTextVariable returns "" for NULL.
func (session *engineSession) getTextVariable(name string) string {
	value, _ := session.GetSessionVariable(nil, name)
	text, _ := value.(string)
	return text
}

// parseCharacterSet returns sql.CharacterSet_Unspecified if the variable is NULL.
func (session *engineSession) parseCharacterSet(variableName string) sql.CharacterSetID {
	characterSet, _ := sql.ParseCharacterSet(session.getTextVariable(variableName)) // The assignment has validated the name.
	return characterSet
}

func (session *engineSession) GetCharacterSet() sql.CharacterSetID {
	return session.parseCharacterSet("character_set_connection")
}

func (session *engineSession) GetCharacterSetResults() sql.CharacterSetID {
	return session.parseCharacterSet("character_set_results")
}

func (session *engineSession) GetCollation() sql.CollationID {
	collation, _ := sql.ParseCollation("", session.getTextVariable("collation_connection"), false) // The assignment has validated the name.
	return collation
}

func (session *engineSession) SetUserVariable(ctx *sql.Context, name string, value any, valueType sql.Type) error {
	return session.userVariables.SetUserVariable(ctx, name, value, valueType)
}

func (session *engineSession) GetUserVariable(ctx *sql.Context, name string) (sql.Type, any, error) {
	return session.userVariables.GetUserVariable(ctx, name)
}

func (session *engineSession) GetLastQueryInfo() *sql.LastQueryInfo { return &session.lastQueryInfo }

func (session *engineSession) getReadableMaps() *sql.BaseSession {
	return cmp.Or(session.private, session.defaults.prototype)
}

func (session *engineSession) getWritableMaps() *sql.BaseSession {
	if session.private == nil {
		session.private = sql.NewBaseSessionWithClientServer("", session.Client(), session.ID())
	}
	return session.private
}

func (session *engineSession) GetStatusVariable(ctx *sql.Context, name string) (any, error) {
	return session.getReadableMaps().GetStatusVariable(ctx, name)
}

func (session *engineSession) GetAllStatusVariables(ctx *sql.Context) map[string]sql.StatusVarValue {
	return session.getReadableMaps().GetAllStatusVariables(ctx)
}

func (session *engineSession) SetStatusVariable(ctx *sql.Context, name string, value any) error {
	return session.getWritableMaps().SetStatusVariable(ctx, name, value)
}

func (session *engineSession) IncrementStatusVariable(ctx *sql.Context, name string, increment int) {
	session.getWritableMaps().IncrementStatusVariable(ctx, name, increment)
}

func (session *engineSession) GetStoredProcParam(name string) *sql.StoredProcParam {
	return session.getReadableMaps().GetStoredProcParam(name)
}

func (session *engineSession) NewStoredProcParam(name string, parameter *sql.StoredProcParam) *sql.StoredProcParam {
	return session.getWritableMaps().NewStoredProcParam(name, parameter)
}

func (session *engineSession) SetStoredProcParam(name string, value any) error {
	return session.getWritableMaps().SetStoredProcParam(name, value)
}

func (session *engineSession) IterLocks(visitLock func(name string) error) error {
	return session.getReadableMaps().IterLocks(visitLock)
}

func (session *engineSession) AddLock(name string) error {
	return session.getWritableMaps().AddLock(name)
}

func (session *engineSession) DelLock(name string) error {
	return session.getWritableMaps().DelLock(name)
}

func (session *engineSession) GetPreparedQuery(text string) (ast.Statement, bool) {
	return session.getReadableMaps().GetPreparedQuery(text)
}

func (session *engineSession) PrepareQuery(text string, tree ast.Statement) {
	session.getWritableMaps().PrepareQuery(text, tree)
}

func (session *engineSession) UnprepareQuery(text string) {
	session.getWritableMaps().UnprepareQuery(text)
}

func (session *engineSession) GetCachedQuery(text string) (ast.Statement, bool) {
	return session.getReadableMaps().GetCachedQuery(text)
}

func (session *engineSession) CacheQuery(text string, tree ast.Statement) {
	session.getWritableMaps().CacheQuery(text, tree)
}
