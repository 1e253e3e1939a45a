package query

// A trial asks the planner whether it would have read an index that does not exist. It follows a run, while the
// parameters still have their values, and takes the index's number of rows from the filters of that run.

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/gateway/statementstats"
	"rangefill/internal/rpc/pb"
)

// A candidate must save minSavedRowCount rows, and minSavedShare of those that its table reference has examined.
const (
	minSavedRowCount = 100
	minSavedShare    = 0.8
)

// keyTrial finds the best hypothetical key for one tableAccess.
type keyTrial struct {
	planner *planner
	access  *tableAccess
	// query is that of access without the outer row.
	query accesspath.Query
	// examinedCount includes the rows of the access's hash table.
	examinedCount float64
	columns       []trialColumn
	best          statementstats.Candidate
}

// ListCandidates returns at most one index for each table reference. It must precede ClearUsage.
func (plan *Plan) ListCandidates(ctx *sql.Context) (candidates []statementstats.Candidate, err error) {
	defer recoverBindError(&err)
	plan.planner.ctx = ctx
	bestCandidates := map[*source]statementstats.Candidate{}
	for access := plan.planner.lastAccess; access != nil; access = access.previous {
		trial := keyTrial{planner: plan.planner, access: access, query: access.query, examinedCount: float64(access.usage.examinedCount)}
		if access.uncorrelated != nil {
			trial.examinedCount += float64(access.uncorrelated.usage.examinedCount)
		}
		if trial.query.Row = nil; trial.examinedCount < minSavedRowCount {
			continue
		}
		if order := access.usage.extremumOrder; order != nil {
			trial.query.Order, trial.query.RowLimit = order, 1
		}
		trial.columns = listTrialColumns(ctx, access, &trial.query)
		trial.tryConstantKeys(ctx)
		trial.tryLookupKeys(ctx)
		trial.tryOtherJoinOrders(ctx)
		if trial.best.RowsSaved > bestCandidates[access.member].RowsSaved {
			bestCandidates[access.member] = trial.best
		}
	}
	for _, candidate := range bestCandidates {
		candidates = append(candidates, candidate)
	}
	return candidates, nil
}

// isImprovement reports whether a key from which the access would have read rowCount rows is the best so far.
func (trial *keyTrial) isImprovement(rowCount float64) bool {
	return trial.examinedCount-rowCount > max(trial.best.RowsSaved, minSavedRowCount, minSavedShare*trial.examinedCount)
}

func (trial *keyTrial) acceptKey(key *accesspath.Key, equalPartCount int, rowCount float64) {
	table := trial.access.table.GetSchema().Descriptor
	trial.best = statementstats.Candidate{TableID: table.TableId, EqualPartCount: equalPartCount, RowsSaved: trial.examinedCount - rowCount}
	for _, part := range key.Descriptor.Parts {
		trial.best.Parts = append(trial.best.Parts, statementstats.Part{Column: table.Columns[part.ColumnIndex].Name, PrefixLength: part.PrefixLength, IsDescending: part.IsDescending})
	}
}

// tryConstantKeys tries the columns that equal constants, followed by a column with a range, by the order, or by nothing.
func (trial *keyTrial) tryConstantKeys(ctx *sql.Context) {
	access, usage := trial.access, trial.access.usage
	if usage.path == nil || access.isHashing {
		return
	}
	matchCount, runCount := float64(usage.matchCount), float64(usage.runCount)
	if len(access.conjuncts) == 0 {
		matchCount = trial.examinedCount
	}
	// A limit may have ended the run before the end of its path.
	scale := 1.0
	if usage.path.RowLimit > 0 {
		scale = max(access.table.EstimatePathRowCount(ctx, usage.path)*runCount/trial.examinedCount, 1)
	}
	equalParts := selectParts(trial.columns, func(column trialColumn) bool { return column.restriction == accesspath.RestrictedToPoints })
	for _, suffix := range append(listRangeSuffixes(trial.columns), makeOrderSuffix(access, trial.query.Order, equalParts), nil) {
		declaredSuffix := removePrimaryKeySuffix(access.table.GetSchema().Descriptor, suffix)
		key := trial.makeKey(equalParts, declaredSuffix)
		if key == nil {
			continue
		}
		path := accesspath.ListPaths(ctx, &trial.query, []*accesspath.Key{key})[0]
		served, residual := trial.partitionConjuncts(path.GetRestrictedParts(), false)
		pathRowCount := matchCount
		if len(residual) > 0 {
			pathRowCount = max(trial.examinedCount*estimatePassedShare(served), matchCount)
		}
		readCount := pathRowCount * scale
		if path.RowLimit > 0 && matchCount > 0 {
			readCount = min(readCount, runCount*float64(path.RowLimit)*pathRowCount/matchCount)
		}
		if readCount = max(readCount, runCount); trial.isImprovement(readCount) && includesRestrictions(path.GetRestrictedParts(), access) &&
			access.table.WouldChoosePath(ctx, &trial.query, path, pathRowCount*scale/runCount) {
			trial.acceptKey(key, len(equalParts), readCount)
			trial.best.NeedsExactParts = len(declaredSuffix) < len(suffix)
		}
	}
}

// makeKey returns nil if there can be no such index.
func (trial *keyTrial) makeKey(equalParts, suffix []*pb.KeyPart) *accesspath.Key {
	if parts := slices.Concat(equalParts, suffix); 0 < len(parts) && len(parts) <= maxTrialPartCount {
		return trial.access.table.MakeHypotheticalKey(parts...)
	}
	return nil
}

// partitionConjuncts returns the conjuncts that restrict one of parts, and the others.
func (trial *keyTrial) partitionConjuncts(parts []*rowcodec.KeyPart, isLookup bool) (served, residual []*predicate) {
	return partitionSlice(trial.access.conjuncts, func(conjunct *predicate) bool {
		return slices.ContainsFunc(trial.columns, func(column trialColumn) bool {
			return hasColumn(parts, column.part) && (slices.Contains(column.constantConjuncts, conjunct) || isLookup && column.lookupConjunct == conjunct)
		})
	})
}

func hasColumn(parts []*rowcodec.KeyPart, expected *rowcodec.KeyPart) bool {
	return !expected.IsExpression() && slices.ContainsFunc(parts, func(part *rowcodec.KeyPart) bool {
		return part.Descriptor.ColumnIndex == expected.Descriptor.ColumnIndex
	})
}

// includesRestrictions reports whether parts exclude every row that access, which may be nil, has not examined.
// Otherwise its filter says nothing about the number of rows that they allow.
func includesRestrictions(parts []*rowcodec.KeyPart, access *tableAccess) bool {
	return access == nil || access.usage.path == nil ||
		!slices.ContainsFunc(access.usage.path.GetRestrictedParts(), func(part *rowcodec.KeyPart) bool { return !hasColumn(parts, part) })
}

// estimatePassedShare assumes that conjuncts are independent, and that one more row would have passed each.
func estimatePassedShare(conjuncts []*predicate) float64 {
	share := 1.0
	for _, conjunct := range conjuncts {
		share *= float64(conjunct.passedCount+1) / float64(conjunct.testedCount+1)
	}
	return share
}
