package history

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const rowCheckTimeout = time.Minute

// applyStatement is the sequential specification of one row. A statement with an unknown outcome
// never returns, so the search may order it after every read, which models a statement without effect.
func applyStatement(current Version, statement Statement) (isLegal bool, next Version) {
	if statement.Kind == Select {
		return statement.Version == current, current
	}
	isNoOp := current == Absent && (statement.Kind == Update || statement.Kind == Delete) ||
		current != Absent && statement.Kind == Insert
	isLegal = statement.Outcome == Unknown || statement.IsNoOp == isNoOp
	if isNoOp {
		return isLegal, current
	}
	return isLegal, statement.Version
}

func checkLinearizability(history *History) error {
	isRead := map[rowVersion]bool{}
	for _, read := range listReads(history) {
		isRead[read] = true
	}
	statementsByRow := map[int64][]Statement{}
	for _, statement := range history.Statements {
		// An unanswered Select, or an Update whose version nobody read, affects no other result.
		isUnobserved := statement.Kind == Select || statement.Kind == Update && !isRead[rowVersion{statement.RowID, statement.Version}]
		if statement.Outcome == Succeeded || statement.Outcome == Unknown && !isUnobserved {
			statementsByRow[statement.RowID] = append(statementsByRow[statement.RowID], statement)
		}
	}
	for _, rowID := range slices.Sorted(maps.Keys(statementsByRow)) {
		finalRead := Statement{Interval: history.FinalRead, Kind: Select, RowID: rowID, Version: getVersion(history.FinalVersions, rowID), Outcome: Succeeded}
		if err := checkRow(getVersion(history.InitialVersions, rowID), append(statementsByRow[rowID], finalRead)); err != nil {
			return err
		}
	}
	return nil
}

func checkRow(initial Version, statements []Statement) error {
	model := porcupine.Model{
		Init: func() any { return initial },
		Step: func(state, input, _ any) (bool, any) { return applyStatement(state.(Version), input.(Statement)) },
	}
	operations := make([]porcupine.Operation, len(statements))
	for index, statement := range statements {
		effect := statement.getEffectInterval(statement.Outcome)
		operations[index] = porcupine.Operation{Input: statement, Call: int64(effect.Call), Return: int64(effect.Return)}
	}
	switch porcupine.CheckOperationsTimeout(model, operations, rowCheckTimeout) {
	case porcupine.Ok:
		return nil
	case porcupine.Unknown:
		return fmt.Errorf("%w: row_id=%d statement_count=%d", ErrCheckTimeout, statements[0].RowID, len(statements))
	default:
		return fmt.Errorf("%w: row_id=%d statement_count=%d", ErrNotLinearizable, statements[0].RowID, len(statements))
	}
}
