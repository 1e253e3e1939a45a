// Package statementstats counts the executions of statements by shape on each gateway, and sums them over the cluster.
//
// Invariants:
//   - No literal and no value of a parameter is kept.
//   - A gateway keeps at most setCount * setSize entries, each of a bounded size.
//   - Recording a successful execution of a known entry takes no lock and allocates nothing, unless it has a Trial.
package statementstats

import (
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"rangefill/internal/platform/histogram"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlparse"
)

const (
	setCount, setSize = 256, 16
	// These bound one entry.
	maxTextBytes      = 2048
	maxKeyCount       = 16
	maxErrorCodeCount = 16
	maxCandidateCount = 8

	// MinTrialRowCount is the number of examined rows from which an execution may have a Trial.
	MinTrialRowCount = 200
	// After its first initialTrialCount trials, an entry has one per trialInterval.
	initialTrialCount = 4
	trialInterval     = time.Second
	// These limit the trials of a gateway.
	trialsPerSecond, trialBurstCount = 20, 200
)

// KeyRead is a key that an execution has read. IsOrdered is set if it relied on the key's order.
type KeyRead struct {
	Table     *pb.Table
	Index     *pb.Index
	IsOrdered bool
}

// WriteLister is the plan of a statement.
type WriteLister interface{ ListWrites() []Write }

// Trial is the result of planning an execution again with indexes that do not exist.
type Trial struct {
	RowsExamined uint64
	Candidates   []Candidate
}

// Execution describes one statement, with all of its attempts.
type Execution struct {
	Statement *sqlparse.Statement
	Account   Account
	Database  string
	// Plan is nil if the statement failed before it had one.
	Plan                                     WriteLister
	EndTime                                  time.Time
	Latency                                  time.Duration
	RowsExamined, RowsReturned, RowsAffected uint64
	// ErrorCode is 0 after a success.
	ErrorCode int
	// Trial is nil unless AdmitTrial has returned true.
	Trial *Trial

	keys     [maxKeyCount]KeyRead
	keyCount int
}

// AddKeyRead ignores a repeated key, and all after the first maxKeyCount.
func (execution *Execution) AddKeyRead(key KeyRead) {
	if execution.keyCount < maxKeyCount && !slices.Contains(execution.keys[:execution.keyCount], key) {
		execution.keys[execution.keyCount] = key
		execution.keyCount++
	}
}

func (execution *Execution) computeHash() uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := execution.Statement.Digest
	if execution.Plan != nil {
		hash++
	}
	for _, key := range execution.keys[:execution.keyCount] {
		if hash = hash*multiplier + 2*uint64(key.Index.KeyspaceId); key.IsOrdered {
			hash++
		}
	}
	for _, name := range [...]string{execution.Account.User, execution.Account.Host, execution.Database} {
		hash = xxh3.HashStringSeed(name, hash)
	}
	return hash
}

// entry counts the executions of one Variant.
type entry struct {
	hash                                                   uint64
	lastSeenNanoseconds, nextTrialNanoseconds              atomic.Int64
	totalLatency, maxLatency                               atomic.Int64
	rowsExamined, rowsReturned, rowsAffected, eligibleRows atomic.Uint64
	latencies                                              histogram.CumulativeRecorder

	mutex sync.Mutex
	// variant lacks the counters above. Its Candidates have the rows saved in the trials, which examined trialRows.
	variant               Variant
	trialCount, trialRows uint64
}

// Recorder holds the statistics of one gateway in a set-associative table. It is safe for concurrent use.
type Recorder struct {
	startTime    time.Time
	sets         [setCount][setSize]atomic.Pointer[entry]
	insertMutex  sync.Mutex
	evictedCount atomic.Uint64
	trialLimiter *rate.Limiter
}

// NewRecorder returns an empty recorder.
func NewRecorder() *Recorder {
	return &Recorder{startTime: time.Now(), trialLimiter: rate.NewLimiter(trialsPerSecond, trialBurstCount)}
}

func (recorder *Recorder) findEntry(hash uint64) *entry {
	set := &recorder.sets[hash%setCount]
	for index := range set {
		if current := set[index].Load(); current == nil || current.hash == hash {
			return current
		}
	}
	return nil
}

// insertEntry evicts the entry of a full set that has the least total latency per time since its last execution.
func (recorder *Recorder) insertEntry(created *entry) *entry {
	recorder.insertMutex.Lock()
	defer recorder.insertMutex.Unlock()
	set, victimIndex, minScore := &recorder.sets[created.hash%setCount], 0, math.Inf(1)
	for index := range set {
		current := set[index].Load()
		if current == nil {
			set[index].Store(created)
			return created
		} else if current.hash == created.hash {
			return current
		}
		idleNanoseconds := max(created.lastSeenNanoseconds.Load()-current.lastSeenNanoseconds.Load(), int64(time.Second))
		if score := float64(current.totalLatency.Load()) / float64(idleNanoseconds); score < minScore {
			victimIndex, minScore = index, score
		}
	}
	set[victimIndex].Store(created)
	recorder.evictedCount.Add(1)
	return created
}

func newEntry(hash uint64, execution *Execution) *entry {
	created := &entry{hash: hash, variant: Variant{
		ID: hash, Digest: execution.Statement.Digest, Text: truncateText(execution.Statement.FormatShape()),
		Account: execution.Account, Database: strings.Clone(execution.Database), Counters: Counters{FirstSeen: execution.EndTime, ErrorCounts: map[int]uint64{}},
	}}
	created.lastSeenNanoseconds.Store(execution.EndTime.UnixNano())
	for _, key := range execution.keys[:execution.keyCount] {
		created.variant.Keys = append(created.variant.Keys, Key{key.Table.TableId, key.Table.Database, key.Table.Name, key.Index.Name, key.Index.KeyspaceId, key.IsOrdered})
	}
	if execution.Plan != nil {
		created.variant.Writes = execution.Plan.ListWrites()
	}
	return created
}

// truncateText keeps both ends, because the conditions of a query follow its select list.
func truncateText(text string) string {
	const separator = " ... "
	if keptBytes := (maxTextBytes - len(separator)) / 2; len(text) > maxTextBytes {
		text = text[:keptBytes] + separator + text[len(text)-keptBytes:]
	}
	return strings.ToValidUTF8(text, "")
}

// AdmitTrial reports whether the caller should set the Trial of execution, whose keys and examined rows are known.
func (recorder *Recorder) AdmitTrial(execution *Execution) bool {
	if execution.RowsExamined < MinTrialRowCount {
		return false
	}
	known, now := recorder.findEntry(execution.computeHash()), time.Now()
	return (known == nil || now.UnixNano() >= known.nextTrialNanoseconds.Load()) && recorder.trialLimiter.AllowN(now, 1)
}

// RecordExecution keeps no reference to execution.
func (recorder *Recorder) RecordExecution(execution *Execution) {
	hash := execution.computeHash()
	target := recorder.findEntry(hash)
	if target == nil {
		target = recorder.insertEntry(newEntry(hash, execution))
	}
	target.lastSeenNanoseconds.Store(execution.EndTime.UnixNano())
	target.totalLatency.Add(int64(execution.Latency))
	for known := target.maxLatency.Load(); known < int64(execution.Latency); known = target.maxLatency.Load() {
		target.maxLatency.CompareAndSwap(known, int64(execution.Latency))
	}
	addCount(&target.rowsExamined, execution.RowsExamined)
	addCount(&target.rowsReturned, execution.RowsReturned)
	addCount(&target.rowsAffected, execution.RowsAffected)
	if execution.RowsExamined >= MinTrialRowCount {
		target.eligibleRows.Add(execution.RowsExamined)
	}
	target.latencies.RecordLatency(execution.Latency)
	if execution.ErrorCode != 0 || execution.Trial != nil {
		target.recordDetails(execution)
	}
}

func addCount(counter *atomic.Uint64, count uint64) {
	if count > 0 {
		counter.Add(count)
	}
}

func (target *entry) recordDetails(execution *Execution) {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	if counts, code := target.variant.ErrorCounts, execution.ErrorCode; code != 0 {
		if target.variant.ErrorCount++; counts[code] > 0 || len(counts) < maxErrorCodeCount {
			counts[code]++
		}
	}
	if trial := execution.Trial; trial != nil {
		target.variant.addCandidates(trial.Candidates)
		if target.trialCount, target.trialRows = target.trialCount+1, target.trialRows+trial.RowsExamined; target.trialCount >= initialTrialCount {
			target.nextTrialNanoseconds.Store(execution.EndTime.Add(trialInterval).UnixNano())
		}
	}
}

// copyVariant extrapolates the rows saved from the trials to all executions that could have had one.
func (target *entry) copyVariant() *Variant {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	variant := target.variant
	variant.ErrorCounts, variant.Candidates, variant.Latencies = maps.Clone(variant.ErrorCounts), slices.Clone(variant.Candidates), target.latencies.GetCounts()
	variant.TotalLatency, variant.MaxLatency = time.Duration(target.totalLatency.Load()), time.Duration(target.maxLatency.Load())
	variant.RowsExamined, variant.RowsReturned, variant.RowsAffected = target.rowsExamined.Load(), target.rowsReturned.Load(), target.rowsAffected.Load()
	variant.LastSeen = time.Unix(0, target.lastSeenNanoseconds.Load())
	for _, count := range variant.Latencies {
		variant.ExecutionCount += count
	}
	for index := range variant.Candidates {
		variant.Candidates[index].RowsSaved *= float64(target.eligibleRows.Load()) / float64(max(target.trialRows, 1))
	}
	return &variant
}

// MakeReport returns the statistics of this gateway.
func (recorder *Recorder) MakeReport() *Report {
	report := &Report{ObservedSince: recorder.startTime, EvictedCount: recorder.evictedCount.Load()}
	for index := range setCount * setSize {
		if current := recorder.sets[index/setSize][index%setSize].Load(); current != nil {
			if variant := current.copyVariant(); variant.ExecutionCount > 0 {
				report.Variants = append(report.Variants, variant)
			}
		}
	}
	return report
}
