package query

import (
	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/gateway/statementstats"
)

// accessUsage describes the runs of a tableAccess since ClearUsage.
type accessUsage struct {
	// path is that of the last run that has read a key, or nil.
	path *accesspath.Path
	// matchCount counts the rows that have passed the filter, if there is one.
	runCount, examinedCount, matchCount int64
	// extremumOrder is set if only the first row in that order was needed, for MIN or MAX.
	extremumOrder sql.SortConditions
}

// AddUsage adds the rows and the keys that the plan has read since ClearUsage to execution.
func (plan *Plan) AddUsage(execution *statementstats.Execution) {
	for access := plan.planner.lastAccess; access != nil; access = access.previous {
		if path := access.usage.path; path != nil {
			execution.RowsExamined += uint64(access.usage.examinedCount)
			execution.AddKeyRead(statementstats.KeyRead{Table: access.table.GetSchema().Descriptor, Index: path.Key.Descriptor, IsOrdered: path.IsOrdered})
		}
	}
}

// ClearUsage prepares a cached plan for its next execution.
func (plan *Plan) ClearUsage() {
	for access := plan.planner.lastAccess; access != nil; access = access.previous {
		access.usage = accessUsage{}
		for _, conjunct := range access.conjuncts {
			conjunct.testedCount, conjunct.passedCount = 0, 0
		}
	}
}

// ListWrites implements statementstats.WriteLister.
func (plan *Plan) ListWrites() (writes []statementstats.Write) {
	var targets []*target
	isUpdate := false
	switch write := plan.write.(type) {
	case *insertion:
		targets = []*target{write.target}
	case deletion:
		targets = write
	case *update:
		targets, isUpdate = write.targets, true
	}
	for _, changed := range targets {
		write := statementstats.Write{Database: changed.table.Database(), Table: changed.table.Name()}
		for index := 0; isUpdate && index < len(changed.assigned.Indexes); index++ {
			write.UpdatedColumns = append(write.UpdatedColumns, changed.table.GetSchema().Descriptor.Columns[changed.assigned.Indexes[index]].Name)
		}
		writes = append(writes, write)
	}
	return writes
}
