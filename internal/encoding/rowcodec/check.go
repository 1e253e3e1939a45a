package rowcodec

import (
	"fmt"
	"slices"

	"rangefill/internal/rpc/pb"
)

// Check is a CHECK constraint, for rows that do not pass through the SQL engine. It is safe for
// concurrent use.
type Check struct {
	name, text string
	violation  *compiledExpression
	result     *Column
}

// CompileChecks returns the table's enforced constraints. They may use the functions of an index expression.
func (table *Table) CompileChecks() ([]*Check, error) {
	var checks []*Check
	for _, descriptor := range table.Descriptor.Checks {
		if !descriptor.IsEnforced {
			continue
		}
		violation, result, err := compileExpression(table, "IF(("+descriptor.Expression+") IS FALSE, 1, NULL)", pb.CurrentKeyEncoding)
		if err != nil {
			return nil, fmt.Errorf("CHECK constraint %s: %w", descriptor.Name, err)
		}
		violation.isStrict = true
		checks = append(checks, &Check{name: descriptor.Name, text: descriptor.Expression, violation: violation, result: result})
	}
	return checks, nil
}

// CompileGeneratedChecks returns the results of CompileChecks that read a generated column.
func (table *Table) CompileGeneratedChecks() ([]*Check, error) {
	if len(table.generated) == 0 {
		return nil, nil
	}
	checks, err := table.CompileChecks()
	return slices.DeleteFunc(checks, func(check *Check) bool {
		return !slices.ContainsFunc(check.violation.columnIndexes, func(columnIndex uint32) bool { return table.Descriptor.Columns[columnIndex].IsGenerated() })
	}), err
}

// CheckRow fails if the constraint is false or warns for fields, which is indexed by column. NULL passes.
func (check *Check) CheckRow(fields [][]byte) error {
	violation, err := check.violation.evaluateRow(evaluationLimits{}, fields, check.result)
	if err != nil {
		return fmt.Errorf("CHECK constraint %s: %w", check.name, err)
	}
	if violation != nil {
		return &CheckViolationError{Name: check.name, Expression: check.text}
	}
	return nil
}

// CheckViolationError reports a constraint that is false for a row.
type CheckViolationError struct{ Name, Expression string }

func (err *CheckViolationError) Error() string {
	return fmt.Sprintf("the row violates CHECK constraint %s: %s", err.Name, err.Expression)
}
