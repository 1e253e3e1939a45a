package sqlexec

// The status variables of this gateway. Only those that are counted are listed.

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// statusCounter is an index of statusCounts and statusCounterNames.
type statusCounter int

const (
	questionCounter statusCounter = iota
	slowQueryCounter
	selectCounter
	insertCounter
	replaceCounter
	updateCounter
	deleteCounter
	beginCounter
	commitCounter
	rollbackCounter
	statusCounterCount
)

var statusCounterNames = [statusCounterCount]string{
	"Questions", "Slow_queries", "Com_select", "Com_insert", "Com_replace", "Com_update", "Com_delete", "Com_begin", "Com_commit", "Com_rollback",
}

// statusCounts belongs to one session, so that statements do not contend for it.
type statusCounts [statusCounterCount]atomic.Uint64

func (counts *statusCounts) addCounts(added *statusCounts) {
	for counter := range counts {
		counts[counter].Add(added[counter].Load())
	}
}

func (counts *statusCounts) countStatement(tree ast.Statement) {
	counts[questionCounter].Add(1)
	switch tree := tree.(type) {
	case ast.SelectStatement:
		counts[selectCounter].Add(1)
	case *ast.Insert:
		if tree.Action == ast.ReplaceStr {
			counts[replaceCounter].Add(1)
		} else {
			counts[insertCounter].Add(1)
		}
	case *ast.Update:
		counts[updateCounter].Add(1)
	case *ast.Delete:
		counts[deleteCounter].Add(1)
	case *ast.Begin:
		counts[beginCounter].Add(1)
	case *ast.Commit:
		counts[commitCounter].Add(1)
	case *ast.Rollback:
		counts[rollbackCounter].Add(1)
	}
}

// CountConnection records that the gateway has accepted a connection.
func (executor *Executor) CountConnection() { executor.processList.connectionCount.Add(1) }

// getGlobalStatus omits the statements that other gateways have forwarded.
func (list *processList) getGlobalStatus() map[string]any {
	var totals statusCounts
	var connectedCount, runningCount uint64
	list.removalMutex.Lock()
	defer list.removalMutex.Unlock()
	totals.addCounts(&list.removedCounts)
	for _, value := range list.processes.Range {
		current := value.(*process)
		current.mutex.Lock()
		if current.peer != (Peer{}) {
			totals.addCounts(&current.counts)
			if connectedCount++; current.description.Command == sql.ProcessCommandQuery {
				runningCount++
			}
		}
		current.mutex.Unlock()
	}
	status := map[string]any{
		"Uptime": uint64(time.Since(list.startTime).Seconds()), "Connections": list.connectionCount.Load(), "Queries": totals[questionCounter].Load(),
		"Threads_connected": connectedCount, "Threads_running": runningCount, "Ssl_cipher": "",
	}
	totals.writeStatus(status)
	return status
}

func (counts *statusCounts) writeStatus(status map[string]any) {
	for counter, name := range statusCounterNames {
		status[name] = counts[counter].Load()
	}
}

// readStatus returns the values of SHOW STATUS by name.
func (executor *Executor) readStatus(ctx *sql.Context, isGlobal bool) map[string]any {
	status := executor.processList.getGlobalStatus()
	if value, isFound := executor.processList.processes.Load(ctx.ID()); isFound && !isGlobal {
		own := value.(*process)
		own.counts.writeStatus(status)
		status["Ssl_cipher"] = own.peer.CipherSuite
	}
	return status
}

// FormatStatistics returns the reply to COM_STATISTICS.
func (executor *Executor) FormatStatistics() string {
	status := executor.processList.getGlobalStatus()
	return fmt.Sprintf("Uptime: %d  Threads: %d  Questions: %d  Slow queries: %d  Queries per second avg: %.3f", status["Uptime"], status["Threads_connected"],
		status["Questions"], status["Slow_queries"], float64(status["Questions"].(uint64))/time.Since(executor.processList.startTime).Seconds())
}
