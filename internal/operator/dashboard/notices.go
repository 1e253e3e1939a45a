package dashboard

import (
	"fmt"
	"strings"

	"rangefill/internal/cluster/catalog"
	"rangefill/internal/jobs/queue"
	"rangefill/internal/operator/admin"
	"rangefill/internal/rpc/pb"
)

const (
	// maxListedNameCount bounds the names in one notice.
	maxListedNameCount = 10
	// maxNormalBinlogLagSeconds covers a change of owner.
	maxNormalBinlogLagSeconds = 10
)

// notice is a finding about tables or indexes.
type notice struct {
	// Class is the CSS class of Summary: bad, warning or muted.
	Class   string `json:"class"`
	Summary string `json:"summary"`
	Details string `json:"details,omitempty"`
}

// listDataProblems returns what `cluster status` reports about tables and indexes, most severe first.
func listDataProblems(status admin.Status) (problems []notice) {
	var mismatchedIndexes, pendingIndexes, invalidTables, pendingTables, suspectTables []string
	for _, index := range status.UnverifiedIndexes {
		if name := index.Table + " " + index.Index; index.IsMismatched {
			mismatchedIndexes = append(mismatchedIndexes, name)
		} else {
			pendingIndexes = append(pendingIndexes, name)
		}
	}
	for _, table := range status.UnverifiedTables {
		if table.ViolationCount > 0 {
			invalidTables = append(invalidTables, table.Table)
		} else if table.IsPending {
			pendingTables = append(pendingTables, table.Table)
		}
	}
	for _, table := range status.SuspectTables {
		if table.IsAltered {
			suspectTables = append(suspectTables, table.Table)
		}
	}
	addProblem := func(class, description string, names []string, remedy string) {
		if len(names) == 0 {
			return
		}
		listedNames := strings.Join(names[:min(len(names), maxListedNameCount)], ", ")
		if len(names) > maxListedNameCount {
			listedNames += " and others"
		}
		problems = append(problems, notice{class, fmt.Sprint(len(names), " ", description), listedNames + ". Remedy: " + remedy})
	}
	addProblem("bad", "indexes are mismatched", mismatchedIndexes, "no query reads them; drop each and create it again")
	addProblem("bad", "tables have invalid rows", invalidTables, "`rangefill cluster verify-rows` lists the rows")
	addProblem("warning", "indexes are unverified", pendingIndexes, "no query reads them yet; wait for the verification")
	addProblem("warning", "tables are unverified", pendingTables, "wait for the verification of their rows")
	addProblem("warning", "tables may have been damaged by an earlier release", suspectTables, "see `rangefill cluster status`")
	if status.MajorityProblem != "" {
		problems = append(problems, notice{"warning", "schema and account changes are waiting", status.MajorityProblem})
	}
	if binlog := status.Binlog; binlog != nil && binlog.State == admin.BinlogFailed {
		problems = append(problems, notice{"bad", "the binlog has failed", binlog.FormatSummary()})
	} else if binlog != nil && binlog.LagSeconds > maxNormalBinlogLagSeconds {
		problems = append(problems, notice{"warning", "the binlog is behind", binlog.FormatSummary()})
	}
	return problems
}

// currentIndex is an index in the current version of its table.
type currentIndex struct {
	table catalog.Table
	index *pb.Index
}

func mapIndexesByKeyspace(tables []catalog.Table) map[uint32]currentIndex {
	indexes := map[uint32]currentIndex{}
	for _, table := range tables {
		for _, index := range table.Indexes {
			indexes[index.KeyspaceId] = currentIndex{table, index}
		}
	}
	return indexes
}

// listIndexChanges compares the indexes of a finished build with the catalog.
func listIndexChanges(build *queue.JobStatus, indexes map[uint32]currentIndex) (changes []notice) {
	for position, keyspaceID := range build.IndexKeyspaceIDs {
		name := build.Indexes[position]
		current, exists := indexes[keyspaceID]
		if !exists {
			changes = append(changes, notice{Class: "muted", Summary: "dropped or rebuilt since: " + name})
			continue
		}
		switch mark := current.table.FindUnverifiedIndex(current.index); {
		case mark.GetIsMismatched():
			changes = append(changes, notice{Class: "bad", Summary: "mismatched: " + name})
		case mark != nil:
			changes = append(changes, notice{Class: "warning", Summary: "unverified: " + name})
		case current.index.Name != name || current.table.GetQualifiedName() != build.Table:
			changes = append(changes, notice{Class: "muted", Summary: fmt.Sprintf("%s is now %s on %s", name, current.index.Name, current.table.GetQualifiedName())})
		}
	}
	return changes
}
