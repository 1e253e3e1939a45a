package differential

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"rangefill/internal/operator/sqlclient"
)

// execution is a statement with values, both as text and for a prepared statement.
type execution struct {
	text, preparedText string
	arguments          []any
	// opaqueText is text with each condition inside COALESCE, which hides it from MySQL's optimizer.
	opaqueText string
}

func (schema *schema) bindParameters(generated statement) (bound execution) {
	for index, piece := range strings.Split(generated.text, "«") {
		if index > 0 {
			number, rest, _ := strings.Cut(piece, "»")
			position, _ := strconv.Atoi(number)
			literal := schema.pickFrom(generated.parameters[position])
			bound.text, bound.preparedText, piece = bound.text+literal, bound.preparedText+"?", rest
			bound.arguments = append(bound.arguments, parseLiteral(literal))
		}
		bound.text, bound.preparedText = bound.text+piece, bound.preparedText+piece
	}
	bound.opaqueText = strings.NewReplacer("⟦", "COALESCE(", "⟧", ")").Replace(bound.text)
	markRemover := strings.NewReplacer("⟦", "", "⟧", "")
	bound.text, bound.preparedText = markRemover.Replace(bound.text), markRemover.Replace(bound.preparedText)
	return bound
}

// parseLiteral returns a decimal as a string, as drivers send it.
func parseLiteral(literal string) any {
	if signed, err := strconv.ParseInt(literal, 10, 64); err == nil {
		return signed
	} else if unsigned, err := strconv.ParseUint(literal, 10, 64); err == nil {
		return unsigned
	} else if double, err := strconv.ParseFloat(literal, 64); err == nil && strings.Contains(literal, "e") {
		return double
	} else if literal == "NULL" {
		return nil
	}
	return strings.ReplaceAll(strings.Trim(literal, "'"), `\0`, "\x00")
}

// answer is the rows of a query, or those of the tables after a write.
type answer struct {
	rows             []string
	affectedRowCount int64
	err              error
}

func (answer answer) isEqual(other answer) bool {
	return answer.err == nil && other.err == nil && answer.affectedRowCount == other.affectedRowCount && slices.Equal(answer.rows, other.rows)
}

func (answer answer) describeDifference(other answer) string {
	if answer.err != nil {
		return fmt.Sprintf("%.200q", answer.err.Error())
	}
	start := 0
	for start < min(len(answer.rows), len(other.rows)) && answer.rows[start] == other.rows[start] {
		start++
	}
	return fmt.Sprintf("affected=%d rows=%d, from row %d: %.120q", answer.affectedRowCount, len(answer.rows), start, answer.rows[start:min(start+2, len(answer.rows))])
}

type outcome string

const (
	equalAnswers outcome = "equal"
	equalErrors  outcome = "error on all three"
	rejected     outcome = "rejected"
	// SQL does not specify for which rows an expression is evaluated, and so whether a value causes an error.
	avoidedError        outcome = "only MySQL evaluates a failing value"
	errorChangedByIndex outcome = "only one plan evaluates a failing value"
	// MySQL gives the cluster's answer with fewer optimizations, or with literals for the parameters.
	inconsistentReference outcome = "MySQL disagrees with itself"
	failedReference       outcome = "MySQL fails in a temporary table"
	// That ends all running seeds.
	crashedReference outcome = "MySQL crashes"

	wrongAnswer    outcome = "WRONG"
	changedByIndex outcome = "CHANGED BY AN INDEX"
	crashed        outcome = "CRASHED"
)

// valueErrorNumbers are the errors that a value causes, not the statement.
var valueErrorNumbers = []uint16{1242, 1292, 1300, 1365, 1441, 1525, 1690, 3141, 3146, 3156, 3854}

var storageErrorNumbers = []uint16{1022, 1030}

func compareAnswers(reference, plain, indexed answer) outcome {
	isValueError := func(err error) bool { return slices.Contains(valueErrorNumbers, sqlclient.GetErrorNumber(err)) }
	for _, err := range []error{plain.err, indexed.err} {
		if err != nil && (sqlclient.GetErrorNumber(err) == 0 || strings.Contains(err.Error(), "internal error")) {
			return crashed
		}
	}
	switch err := cmp.Or(plain.err, indexed.err); {
	case plain.err != nil && indexed.err != nil && reference.err != nil:
		return equalErrors
	case plain.err != nil && indexed.err != nil:
		return rejected
	case isValueError(err) || sqlclient.GetErrorNumber(err) == 1235:
		return errorChangedByIndex
	case !plain.isEqual(indexed):
		return changedByIndex
	case reference.err != nil && sqlclient.GetErrorNumber(reference.err) == 0:
		return crashedReference
	case plain.isEqual(reference):
		return equalAnswers
	case isValueError(reference.err):
		return avoidedError
	case slices.Contains(storageErrorNumbers, sqlclient.GetErrorNumber(reference.err)):
		return failedReference
	}
	return wrongAnswer
}

// runner runs the executions of one statement in one session.
type runner struct {
	statement
	session    *sql.Conn
	isPrepared bool
	prepared   *sql.Stmt
}

func (runner *runner) closeStatement() {
	if runner.prepared != nil {
		_ = runner.prepared.Close()
	}
}

// getAnswer leaves the transaction of a write open.
func (runner *runner) getAnswer(ctx context.Context, current execution) (result answer) {
	if runner.isPrepared && runner.prepared == nil {
		if runner.prepared, result.err = runner.session.PrepareContext(ctx, current.preparedText); result.err != nil {
			return result
		}
	}
	switch {
	case runner.writtenTables != nil:
		result.affectedRowCount, result.err = runner.writeRows(ctx, current)
		for index := 0; index < len(runner.writtenTables) && result.err == nil; index++ {
			var rows []string
			rows, result.err = runner.readRows(runner.session.QueryContext(ctx, "SELECT * FROM "+runner.writtenTables[index]+" ORDER BY id"))
			result.rows = append(result.rows, rows...)
		}
	case runner.isPrepared:
		result.rows, result.err = runner.readRows(runner.prepared.QueryContext(ctx, current.arguments...))
	default:
		result.rows, result.err = runner.readRows(runner.session.QueryContext(ctx, current.text))
	}
	return result
}

func (runner *runner) writeRows(ctx context.Context, current execution) (affectedRowCount int64, _ error) {
	result, err := runner.session.ExecContext(ctx, "BEGIN")
	if err == nil && runner.isPrepared {
		result, err = runner.prepared.ExecContext(ctx, current.arguments...)
	} else if err == nil {
		result, err = runner.session.ExecContext(ctx, current.text)
	}
	if err != nil {
		return 0, err
	}
	return result.RowsAffected()
}

// getOtherAnswers runs a statement on MySQL as text, with and without its optimizer's transformations. It first
// prepares it again, because MySQL gives a NULL parameter the type that it had in the previous execution.
func getOtherAnswers(ctx context.Context, runner runner, current execution) (answers []answer) {
	const simple = "default,semijoin=off,materialization=off,derived_condition_pushdown=off,block_nested_loop=off"
	if runner.prepared = nil; runner.isPrepared {
		_, _ = runner.session.ExecContext(ctx, "ROLLBACK")
		answers = append(answers, runner.getAnswer(ctx, current))
		runner.closeStatement()
	}
	runner.isPrepared = false
	for _, switches := range []string{simple, simple + ",derived_merge=off", "default"} {
		for _, text := range []string{current.text, current.opaqueText} {
			// An error recurs in the answer.
			_, _ = runner.session.ExecContext(ctx, "ROLLBACK")
			_, _ = runner.session.ExecContext(ctx, "SET optimizer_switch = '"+switches+"'")
			answers = append(answers, runner.getAnswer(ctx, execution{text: text}))
		}
	}
	return answers
}

func (runner *runner) readRows(rows *sql.Rows, err error) (lines []string, _ error) {
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	columns, err := rows.ColumnTypes()
	values, pointers := make([]sql.NullString, len(columns)), make([]any, len(columns))
	for index := range values {
		pointers[index] = &values[index]
	}
	for err == nil && rows.Next() {
		err = rows.Scan(pointers...)
		texts := make([]string, len(values))
		for index, value := range values {
			texts[index] = runner.formatValue(value, columns[index].DatabaseTypeName())
		}
		lines = append(lines, strings.Join(texts, "|"))
	}
	if !runner.isOrdered {
		slices.Sort(lines)
	}
	return lines, cmp.Or(err, rows.Err())
}

var accentRemover = strings.NewReplacer("\x01", "", "\u0301", "", "\u0308", "", "ß", "ss")

// formatValue omits what depends on MySQL's plan: the trailing zeros of a decimal, the sign of zero,
// and which of several equal strings stands for all.
func (runner *runner) formatValue(value sql.NullString, typeName string) string {
	switch text := value.String; {
	case !value.Valid:
		return "NULL"
	case typeName == "DECIMAL" && strings.Contains(text, "."):
		return strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
	case (typeName == "DOUBLE" || typeName == "FLOAT") && text == "-0":
		return "0"
	case runner.hasRepresentatives && runner.writtenTables == nil:
		// A write may have copied a zero byte, which has no weight, from a binary string into text.
		if strings.HasSuffix(typeName, "CHAR") || strings.HasSuffix(typeName, "TEXT") {
			text = strings.ReplaceAll(text, "\x00", "")
		}
		return strings.TrimRight(accentRemover.Replace(strings.ToLower(norm.NFKD.String(text))), " ")
	default:
		return text
	}
}
