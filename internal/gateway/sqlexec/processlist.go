package sqlexec

import (
	"cmp"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/accounts"
	"rangefill/internal/sqlengine/sqlerror"
	"rangefill/internal/sqlengine/sqlmemory"
)

// slowQueryDuration is the value of long_query_time, which cannot be changed.
const slowQueryDuration = 10 * time.Second

// forwardedHost is the Host of a session that runs the statements of another gateway's clients.
const forwardedHost = "another gateway"

// processList serves SHOW PROCESSLIST and KILL. It replaces the engine's list, in which every
// statement takes one global mutex twice and creates a context.
type processList struct {
	budget *sqlmemory.Budget
	// processes maps a connection id to its *process.
	processes sync.Map

	startTime       time.Time
	connectionCount atomic.Uint64
	// removalMutex moves the counts of a process to removedCounts together with its removal.
	removalMutex  sync.Mutex
	removedCounts statusCounts
}

// Peer describes the connection of a client.
type Peer struct {
	// Address is HOST:PORT. CipherSuite is "" without TLS.
	Address, CipherSuite string
}

// SetPeer precedes the first statement of a client's session.
func (session *Session) SetPeer(peer Peer) {
	session.ClientHost, _, _ = net.SplitHostPort(peer.Address)
	session.process.mutex.Lock()
	defer session.process.mutex.Unlock()
	session.process.peer = peer
}

// process is one session's entry in the list.
type process struct {
	isAwaitingBuild atomic.Bool
	// replica is nil unless the client has registered as one.
	replica atomic.Pointer[Replica]
	// memory is that of the running statement, and sessionMemory that of user variables and the statements of PREPARE.
	memory, sessionMemory sqlmemory.Account
	// transactionMemory is that of the open transaction's writes.
	transactionMemory sqlmemory.Account
	// admissionDelay is how long the next statement has waited, and lastDuration how long the last one has run. Only the session accesses them.
	admissionDelay, lastDuration time.Duration
	counts                       statusCounts

	mutex sync.Mutex
	// description has the host of the account.
	description sql.Process
	// peer is zero in a session that runs forwarded statements.
	peer Peer
	// ctx derives from parent, and serves consecutive statements until one is killed.
	parent, ctx context.Context
	cancel      context.CancelCauseFunc
}

func (list *processList) addProcess(connectionID uint32, client sql.Client) *process {
	added := &process{cancel: func(error) {}, description: sql.Process{
		Connection: connectionID, Command: sql.ProcessCommandSleep, Host: client.Address, User: client.User, StartedAt: time.Now(),
	}}
	added.memory.Budget, added.sessionMemory.Budget, added.transactionMemory.Budget = list.budget, list.budget, list.budget
	list.processes.Store(connectionID, added)
	return added
}

func (list *processList) removeProcess(removed *process) {
	list.removalMutex.Lock()
	if list.processes.CompareAndDelete(removed.description.Connection, removed) && removed.peer != (Peer{}) {
		list.removedCounts.addCounts(&removed.counts)
	}
	list.removalMutex.Unlock()
	removed.sessionMemory.ReleaseAll()
	removed.cancel(nil)
}

// visibleProcesses is the process list of one session: without PROCESS, it has only the sessions of
// the same account.
type visibleProcesses struct {
	sql.EmptyProcessList
	session *Session
}

// Processes implements sql.ProcessList.
func (view visibleProcesses) Processes() (descriptions []sql.Process) {
	account := view.session.account
	for _, value := range view.session.executor.processList.processes.Range {
		if current := value.(*process); current.belongsTo(account) || account.GetPrivileges().Has(sql.PrivilegeType_Process) {
			current.mutex.Lock()
			description := current.description
			description.Host = cmp.Or(current.peer.Address, forwardedHost)
			descriptions = append(descriptions, description)
			current.mutex.Unlock()
		}
	}
	return descriptions
}

// Kill implements sql.ProcessList. authorizeKill has allowed it.
func (view visibleProcesses) Kill(connectionID uint32) {
	view.session.executor.InterruptStatement(connectionID, sqlerror.ErrKilled)
}

// IsAwaitingBuild reports whether a connection only waits for a job or for the stores' syncs, which continue without it.
func (executor *Executor) IsAwaitingBuild(connectionID uint32) bool {
	target, exists := executor.processList.processes.Load(connectionID)
	return exists && target.(*process).isAwaitingBuild.Load()
}

// belongsTo reads only fields that never change.
func (current *process) belongsTo(account *accounts.Account) bool {
	return current.description.User == account.User.User && current.description.Host == account.Host
}

func (session *Session) authorizeKill(connectionID uint32) error {
	target, exists := session.executor.processList.processes.Load(connectionID)
	if !exists {
		return sqlerror.UnknownConnection.New("Unknown thread id: %d; KILL reaches only the connections of its own gateway", connectionID)
	}
	if !target.(*process).belongsTo(session.account) && !session.account.GetPrivileges().Has(sql.PrivilegeType_Super) {
		return sqlerror.KillDenied.New("You are not owner of thread %d", connectionID)
	}
	return nil
}

// beginStatement returns a context that Kill cancels until endStatement.
func (current *process) beginStatement(parent context.Context, text string) context.Context {
	current.mutex.Lock()
	defer current.mutex.Unlock()
	if current.parent != parent || current.ctx.Err() != nil {
		current.cancel(nil)
		current.parent = parent
		current.ctx, current.cancel = context.WithCancelCause(parent)
	}
	current.description.Command, current.description.Query, current.description.StartedAt = sql.ProcessCommandQuery, text, time.Now()
	return current.ctx
}

func (current *process) endStatement(ctx *sql.Context) {
	current.memory.ReleaseAll()
	current.mutex.Lock()
	defer current.mutex.Unlock()
	description, endTime := &current.description, time.Now()
	if current.lastDuration = endTime.Sub(description.StartedAt); current.lastDuration > slowQueryDuration {
		current.counts[slowQueryCounter].Add(1)
	}
	description.Command, description.Query, description.StartedAt, description.Database = sql.ProcessCommandSleep, "", endTime, ctx.GetCurrentDatabase()
}

// InterruptStatement cancels a connection's running statement, if any. It fails with cause if that is an SQL error.
func (executor *Executor) InterruptStatement(connectionID uint32, cause error) {
	if value, isFound := executor.processList.processes.Load(connectionID); isFound {
		current := value.(*process)
		current.mutex.Lock()
		defer current.mutex.Unlock()
		if current.description.Command == sql.ProcessCommandQuery {
			current.cancel(cause)
		}
	}
}

// GetStatementMemoryBytes returns the accounted memory of a connection's running statement.
func (executor *Executor) GetStatementMemoryBytes(connectionID uint32) int64 {
	if value, isFound := executor.processList.processes.Load(connectionID); isFound {
		return value.(*process).memory.GetUsedBytes()
	}
	return 0
}
