package statementstats

import (
	"slices"
	"time"

	"rangefill/internal/platform/histogram"
)

// Account names the account that has run a statement.
type Account struct{ User, Host string }

// Key is a KeyRead by name.
type Key struct {
	TableID                uint64
	Database, Table, Index string
	KeyspaceID             uint32
	IsOrdered              bool
}

// Write is a table that a statement changes. UpdatedColumns is nil if it inserts or deletes rows.
type Write struct {
	Database, Table string
	UpdatedColumns  []string
}

// Part is a key part of a Candidate.
type Part struct {
	Column       string
	PrefixLength uint32
	IsDescending bool
}

// Candidate is an index that does not exist, and that the planner would have chosen.
type Candidate struct {
	TableID uint64
	Parts   []Part
	// EqualPartCount counts the leading parts whose order does not matter.
	EqualPartCount int
	// NeedsExactParts is set if the statement relies on the order of the primary key after Parts.
	NeedsExactParts bool
	RowsSaved       float64
}

// Counters describe a set of executions.
type Counters struct {
	ExecutionCount, ErrorCount               uint64
	RowsExamined, RowsReturned, RowsAffected uint64
	TotalLatency, MaxLatency                 time.Duration
	Latencies                                histogram.BucketCounts
	// ErrorCounts is keyed by MySQL's error code.
	ErrorCounts         map[int]uint64
	FirstSeen, LastSeen time.Time
}

// Variant is the executions of one shape, by one account in one default database, that have read the same keys.
type Variant struct {
	// ID is the same on all gateways.
	ID, Digest     uint64
	Text, Database string
	Account        Account
	Keys           []Key
	Writes         []Write
	Candidates     []Candidate
	Counters
}

func (counters *Counters) addCounters(other *Counters) {
	if counters.ExecutionCount == 0 || other.FirstSeen.Before(counters.FirstSeen) {
		counters.FirstSeen = other.FirstSeen
	}
	if other.LastSeen.After(counters.LastSeen) {
		counters.LastSeen = other.LastSeen
	}
	counters.ExecutionCount += other.ExecutionCount
	counters.ErrorCount += other.ErrorCount
	counters.RowsExamined += other.RowsExamined
	counters.RowsReturned += other.RowsReturned
	counters.RowsAffected += other.RowsAffected
	counters.TotalLatency += other.TotalLatency
	counters.MaxLatency = max(counters.MaxLatency, other.MaxLatency)
	counters.Latencies, counters.ErrorCounts = addCounts(counters.Latencies, other.Latencies), addCounts(counters.ErrorCounts, other.ErrorCounts)
}

func addCounts[Key comparable](totals, counts map[Key]uint64) map[Key]uint64 {
	if totals == nil {
		totals = map[Key]uint64{}
	}
	for key, count := range counts {
		totals[key] += count
	}
	return totals
}

func (variant *Variant) addCandidates(candidates []Candidate) {
	for _, added := range candidates {
		if index := slices.IndexFunc(variant.Candidates, func(known Candidate) bool {
			return known.TableID == added.TableID && slices.Equal(known.Parts, added.Parts)
		}); index >= 0 {
			variant.Candidates[index].RowsSaved += added.RowsSaved
		} else if len(variant.Candidates) < maxCandidateCount {
			variant.Candidates = append(variant.Candidates, added)
		}
	}
}
