// Package history records what SQL clients send and receive, and checks the record against the
// product's guarantees. It shares no logic with the product beyond codecs and RPC stubs.
//
// Invariants of a recorded history:
//   - Every write stores a Version that no other write stores, so a read identifies its writer.
//   - A row is accessed either by autocommit statements or by transactions, never by both.
//   - A transaction reads a row before it writes it, so the reads give each row's version order.
//   - All times come from one monotonic clock, the recorder's.
package history

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"time"
)

// Version identifies the contents of a row. The workload stores it in amount_cents.
type Version int64

const (
	// Absent is the version of a row that does not exist.
	Absent Version = -1
	// Corrupt is read from a row whose columns do not belong to one version.
	Corrupt Version = -2
)

// Outcome is what a client learned about a request.
type Outcome string

// The outcomes of a request.
const (
	Succeeded Outcome = "succeeded"
	// Failed means an SQL error, or a transaction that never sent COMMIT: nothing was committed.
	Failed Outcome = "failed"
	// Unknown means that the connection closed or timed out: the request may commit at any later time.
	Unknown Outcome = "unknown"
)

// Interval holds the times, since the recording started, at which a request was sent and answered.
type Interval struct {
	Call   time.Duration `json:"call"`
	Return time.Duration `json:"return"`
}

// getEffectInterval returns the interval within which a request with this outcome took effect.
func (interval Interval) getEffectInterval(outcome Outcome) Interval {
	if outcome == Unknown {
		interval.Return = math.MaxInt64
	}
	return interval
}

// StatementKind is the verb of an autocommit statement.
type StatementKind string

// The kinds of Statement.
const (
	Select  StatementKind = "select"
	Insert  StatementKind = "insert"
	Update  StatementKind = "update"
	Replace StatementKind = "replace"
	Delete  StatementKind = "delete"
)

// Statement is an autocommit statement on one row.
type Statement struct {
	Interval
	Kind  StatementKind `json:"kind"`
	RowID int64         `json:"row_id"`
	// Version is the version that a Select returned or that a write stores; Absent for a Delete.
	Version Version `json:"version"`
	// IsNoOp is set for an Update or Delete of no row, and for an Insert rejected as a duplicate.
	IsNoOp  bool    `json:"is_no_op,omitempty"`
	Outcome Outcome `json:"outcome"`
	Error   string  `json:"error,omitempty"`
}

// Access is one read or write within a transaction.
type Access struct {
	RowID   int64   `json:"row_id"`
	Version Version `json:"version"`
	IsWrite bool    `json:"is_write,omitempty"`
}

// Transaction is a multi-statement transaction, from BEGIN to the reply to COMMIT.
type Transaction struct {
	Interval
	Accesses []Access `json:"accesses"`
	Outcome  Outcome  `json:"outcome"`
	Error    string   `json:"error,omitempty"`
}

// QueryComparison holds the sorted results of one query under different hints in one snapshot.
type QueryComparison struct {
	Interval
	Query string `json:"query"`
	// Results is keyed by hint. The empty hint leaves the choice to the planner.
	Results map[string][]string `json:"results"`
}

// ProbeError is an SQL error that an index probe has received.
type ProbeError struct {
	Interval
	Index   string `json:"index"`
	Number  uint16 `json:"number"`
	Message string `json:"message"`
}

// IndexEventKind says what a client observed about an index.
type IndexEventKind string

// The kinds of IndexEvent.
const (
	// IndexExposed means that a plan or SHOW INDEX named the index, or that a hint was accepted.
	IndexExposed IndexEventKind = "exposed"
	// IndexNotYetPublic means that the job queue held no public job for the index.
	IndexNotYetPublic IndexEventKind = "not_yet_public"
	// IndexDropped means that DROP INDEX succeeded.
	IndexDropped IndexEventKind = "dropped"
)

// IndexEvent is an observation of an index. A history never reuses an index name.
type IndexEvent struct {
	Interval
	Kind   IndexEventKind `json:"kind"`
	Index  string         `json:"index"`
	Detail string         `json:"detail,omitempty"`
}

// History is the complete record of one run.
type History struct {
	// InitialVersions and FinalVersions are read before the first and after the last request. A row
	// that is missing from them is Absent.
	InitialVersions map[int64]Version `json:"initial_versions"`
	FinalVersions   map[int64]Version `json:"final_versions"`
	// FinalRead is the interval in which FinalVersions was read, in one snapshot.
	FinalRead Interval `json:"final_read"`
	// InitialDigest and FinalDigest summarize the rows that the workload never writes.
	InitialDigest string            `json:"initial_digest"`
	FinalDigest   string            `json:"final_digest"`
	Statements    []Statement       `json:"statements"`
	Transactions  []Transaction     `json:"transactions"`
	Comparisons   []QueryComparison `json:"comparisons"`
	IndexEvents   []IndexEvent      `json:"index_events"`
	ProbeErrors   []ProbeError      `json:"probe_errors"`
}

func getVersion(versions map[int64]Version, rowID int64) Version {
	if version, exists := versions[rowID]; exists {
		return version
	}
	return Absent
}

// Summarize counts the requests by outcome.
func (history *History) Summarize() string {
	statementCounts, transactionCounts, hintedCount := map[Outcome]int{}, map[Outcome]int{}, 0
	for _, statement := range history.Statements {
		statementCounts[statement.Outcome]++
	}
	for _, transaction := range history.Transactions {
		transactionCounts[transaction.Outcome]++
	}
	for _, comparison := range history.Comparisons {
		if len(comparison.Results) > 2 {
			hintedCount++
		}
	}
	return fmt.Sprintf("statements=%v transactions=%v comparisons=%d comparisons_through_index=%d probe_errors=%d",
		statementCounts, transactionCounts, len(history.Comparisons), hintedCount, len(history.ProbeErrors))
}

// WriteFile saves the history as JSON.
func (history *History) WriteFile(path string) error {
	data, err := json.Marshal(history)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

// ReadFile loads the result of WriteFile.
func ReadFile(path string) (*History, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	history := new(History)
	if err := json.Unmarshal(data, history); err != nil {
		return nil, fmt.Errorf("decode history %s: %w", path, err)
	}
	return history, nil
}
