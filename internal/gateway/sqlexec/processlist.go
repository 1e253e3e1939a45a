package sqlexec

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
)

// slowQueryDuration is the value of long_query_time, which cannot be changed.
const slowQueryDuration = 10 * time.Second

// ErrKilled is the context.Cause of a statement that KILL QUERY or KILL CONNECTION has interrupted.
// After a disconnection or a shutdown the cause is context.Canceled.
var ErrKilled = errors.New("the statement was killed")

// processList serves SHOW PROCESSLIST and KILL. It replaces the engine's list, in which every
// statement takes one global mutex twice and creates a context.
type processList struct {
	sql.EmptyProcessList
	// processes maps a connection id to its *process.
	processes sync.Map
}

// process is one session's entry in the list.
type process struct {
	mutex       sync.Mutex
	description sql.Process
	// ctx derives from parent, and serves consecutive statements until one is killed.
	parent, ctx context.Context
	cancel      context.CancelCauseFunc
}

func (list *processList) addProcess(connectionID uint32, client sql.Client) *process {
	added := &process{cancel: func(error) {}, description: sql.Process{
		Connection: connectionID, Command: sql.ProcessCommandSleep, Host: client.Address, User: client.User, StartedAt: time.Now(),
	}}
	list.processes.Store(connectionID, added)
	sql.StatusVariables.IncrementGlobal("Threads_connected", 1)
	return added
}

func (list *processList) removeProcess(removed *process) {
	if list.processes.CompareAndDelete(removed.description.Connection, removed) {
		sql.StatusVariables.IncrementGlobal("Threads_connected", -1)
	}
	removed.cancel(nil)
}

// Processes implements sql.ProcessList.
func (list *processList) Processes() (descriptions []sql.Process) {
	for _, value := range list.processes.Range {
		current := value.(*process)
		current.mutex.Lock()
		descriptions = append(descriptions, current.description)
		current.mutex.Unlock()
	}
	return descriptions
}

// Kill implements sql.ProcessList. It has no effect on a session between statements.
func (list *processList) Kill(connectionID uint32) { list.interruptStatement(connectionID, ErrKilled) }

func (list *processList) interruptStatement(connectionID uint32, cause error) {
	if value, isFound := list.processes.Load(connectionID); isFound {
		current := value.(*process)
		current.mutex.Lock()
		defer current.mutex.Unlock()
		if current.description.Command == sql.ProcessCommandQuery {
			current.cancel(cause)
		}
	}
}

// beginStatement returns a context that Kill cancels until endStatement.
func (current *process) beginStatement(parent context.Context, text string) context.Context {
	sql.StatusVariables.IncrementGlobal("Threads_running", 1)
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
	sql.StatusVariables.IncrementGlobal("Threads_running", -1)
	current.mutex.Lock()
	defer current.mutex.Unlock()
	description, endTime := &current.description, time.Now()
	if endTime.Sub(description.StartedAt) > slowQueryDuration {
		sql.IncrementStatusVariable(ctx, "Slow_queries", 1)
	}
	description.Command, description.Query, description.StartedAt, description.Database = sql.ProcessCommandSleep, "", endTime, ctx.GetCurrentDatabase()
}

// InterruptStatement is KILL QUERY, except that an index build continues.
func (executor *Executor) InterruptStatement(connectionID uint32) {
	executor.processList.interruptStatement(connectionID, nil)
}
