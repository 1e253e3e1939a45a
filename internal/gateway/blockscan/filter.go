package blockscan

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"rangefill/internal/sqlengine/scalar"
)

// A worker caches the results of conditions on one column for maxCachedResultCount values of up to maxCachedValueBytes.
const (
	maxCachedResultCount = 4096
	maxCachedValueBytes  = 64
)

// selector is a worker's copy of a condition.
type selector interface {
	// selectRows returns those of candidates, which are ascending rows of the worker's batch, for which the
	// condition is true. It does not change candidates. The result is valid until the next call.
	selectRows(current *worker, candidates []int32) ([]int32, error)
}

func (worker *worker) newSelector(condition sql.Expression) selector {
	scan := worker.scan
	test := rowTest{condition, scan.findInputs(nil, condition)}
	if fields := test.inputs.fields; len(fields) == 1 && scan.isWord(fields[0]) && scalar.IsStepFunction(condition) {
		return &stepSelector{rowTest: test}
	} else if difference, results := scalar.SplitFixedPointComparison(worker.ctx, condition); difference != nil {
		return &arithmeticSelector{rowSelector{rowTest: test}, arithmetic{FixedPoint: difference, fields: fields}, [3]int{toInteger(results[0]), toInteger(results[1]), toInteger(results[2])}}
	} else if len(fields) == 1 {
		return &rowSelector{rowTest: test, results: map[string]bool{}}
	}
	if countConnectives(condition) > maxConnectiveCount {
		return &rowSelector{rowTest: test}
	}
	switch node := condition.(type) {
	case *expression.And:
		return conjunction{worker.newSelector(node.LeftChild), worker.newSelector(node.RightChild)}
	case *expression.Or:
		return &disjunction{left: worker.newSelector(node.LeftChild), right: worker.newSelector(node.RightChild)}
	}
	return &rowSelector{rowTest: test}
}

// maxConnectiveCount limits a condition whose operands get selectors of their own. Each has buffers, and examines its subtree.
const maxConnectiveCount = 256

func countConnectives(condition sql.Expression) int {
	switch node := condition.(type) {
	case *expression.And:
		return 1 + countConnectives(node.LeftChild) + countConnectives(node.RightChild)
	case *expression.Or:
		return 1 + countConnectives(node.LeftChild) + countConnectives(node.RightChild)
	}
	return 0
}

type conjunction []selector

func (operands conjunction) selectRows(current *worker, candidates []int32) (_ []int32, err error) {
	for index := 0; index < len(operands) && len(candidates) > 0 && err == nil; index++ {
		candidates, err = operands[index].selectRows(current, candidates)
	}
	return candidates, err
}

type disjunction struct {
	left, right         selector
	rejected, selection []int32
}

func (operands *disjunction) selectRows(current *worker, candidates []int32) ([]int32, error) {
	rejected := candidates
	for _, operand := range []selector{operands.left, operands.right} {
		selection, err := operand.selectRows(current, rejected)
		if err != nil {
			return nil, err
		}
		operands.rejected = subtractRows(operands.rejected, rejected, selection)
		rejected = operands.rejected
	}
	operands.selection = subtractRows(operands.selection, candidates, rejected)
	return operands.selection, nil
}

// subtractRows returns the rows that are not in their subsequence excluded. It overwrites buffer, which may be rows.
func subtractRows(buffer, rows, excluded []int32) []int32 {
	buffer = slices.Grow(buffer[:0], len(rows))[:len(rows)]
	index, excludedCount := 0, 0
	for ; excludedCount < len(excluded); index++ {
		row := rows[index]
		buffer[index-excludedCount] = row
		excludedCount += toInteger(row == excluded[excludedCount])
	}
	return append(buffer[:index-excludedCount], rows[index:]...)
}

func toInteger(value bool) int {
	if value {
		return 1
	}
	return 0
}

// rowTest evaluates a condition for one row.
type rowTest struct {
	condition sql.Expression
	inputs    inputs
}

func (test *rowTest) testRow(current *worker, row int32) (bool, error) {
	if err := cmp.Or(current.ctx.Err(), current.loadRow(&test.inputs, current.batch, int(row))); err != nil {
		return false, err
	}
	return scalar.EvaluateCondition(current.ctx, test.condition, current.row)
}

// rowSelector serves any condition.
type rowSelector struct {
	rowTest
	selection []int32
	// results is indexed by the only field. It is nil if there are several, or once misses exceed hits by twice its capacity.
	results         map[string]bool
	excessMissCount int
}

func (selector *rowSelector) selectRows(current *worker, candidates []int32) ([]int32, error) {
	selection, testRow := slices.Grow(selector.selection[:0], len(candidates)), selector.testRow
	if selector.excessMissCount > 2*maxCachedResultCount {
		current.cachedResultCount, selector.results = current.cachedResultCount-len(selector.results), nil
	} else if selector.results != nil {
		testRow = selector.testRowWithCache
	}
	for _, row := range candidates {
		if isSelected, err := testRow(current, row); err != nil {
			return nil, err
		} else if isSelected {
			selection = append(selection, row)
		}
	}
	selector.selection = selection
	return selection, nil
}

func (selector *rowSelector) testRowWithCache(current *worker, row int32) (bool, error) {
	value := current.batch.Fields[selector.inputs.fields[0]].At(int(row))
	if value == nil || len(value) > maxCachedValueBytes {
		return selector.testRow(current, row)
	}
	if result, isCached := selector.results[string(value)]; isCached {
		selector.excessMissCount--
		return result, nil
	}
	warningCount := len(current.warnings.Warnings)
	result, err := selector.testRow(current, row)
	if selector.excessMissCount++; err == nil && len(current.warnings.Warnings) == warningCount && current.cachedResultCount < maxCachedResultCount {
		selector.results[string(value)] = result
		current.cachedResultCount++
	}
	return result, err
}
