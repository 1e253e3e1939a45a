package history

import (
	"errors"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// The reference leaves each write with an unknown outcome open forever, and searches all orders.
func TestLinearizabilityCheckMatchesPorcupine(t *testing.T) {
	const rowID, firstVersion, endTime = 1, Version(100), 100
	reference := porcupine.Model{
		Init: func() any { return Absent },
		Step: func(state, input, _ any) (bool, any) {
			statement := input.(Statement)
			isLegal, next := applyStatement(state.(Version), &statement)
			return isLegal || statement.Outcome == Unknown, next
		},
	}
	verdictCounts := map[bool]int{}
	rapid.Check(t, func(t *rapid.T) {
		for range 100 {
			history, versions := &History{FinalRead: Interval{Call: endTime, Return: endTime + 1}}, []Version{Absent}
			for index := range rapid.IntRange(1, 9).Draw(t, "statement count") {
				statement := Statement{Kind: rapid.SampledFrom(statementMix).Draw(t, "kind"), RowID: rowID, Version: firstVersion + Version(index), Outcome: Succeeded}
				statement.Call = time.Duration(4*index + rapid.IntRange(0, 8).Draw(t, "delay"))
				statement.Return = statement.Call + time.Duration(rapid.IntRange(1, 20).Draw(t, "duration"))
				switch statement.Kind {
				case Select:
					statement.Version = rapid.SampledFrom(versions).Draw(t, "read version")
				case Delete:
					statement.Version = Absent
				default:
					versions = append(versions, statement.Version)
				}
				if statement.Kind != Select && rapid.Bool().Draw(t, "is unknown") {
					statement.Outcome = Unknown
				} else if statement.Kind != Select && statement.Kind != Replace {
					statement.IsNoOp = rapid.Bool().Draw(t, "is no-op")
				}
				history.Statements = append(history.Statements, statement)
			}
			finalVersion := rapid.SampledFrom(versions).Draw(t, "final version")
			history.FinalVersions = map[int64]Version{rowID: finalVersion}
			operations := []porcupine.Operation{{Input: Statement{Kind: Select, Version: finalVersion, Outcome: Succeeded}, Call: endTime, Return: endTime + 1}}
			for _, statement := range history.Statements {
				effect := statement.getEffectInterval(statement.Outcome)
				operations = append(operations, porcupine.Operation{Input: statement, Call: int64(effect.Call), Return: int64(effect.Return)})
			}
			isLegal := porcupine.CheckOperations(reference, operations)
			verdictCounts[isLegal]++
			require.Equal(t, !isLegal, errors.Is(checkLinearizability(history), ErrNotLinearizable), "%+v", history)
		}
	})
	require.Greater(t, min(verdictCounts[true], verdictCounts[false]), 1000)
}
