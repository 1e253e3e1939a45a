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
)

// execution is a statement with values, both as text and for a prepared statement.
type execution struct {
	text, preparedText string
	arguments          []any
	// opaqueText is text with each condition inside COALESCE, which hides it from MySQL's optimizer.
	opaqueText, opaquePreparedText string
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
	markReplacer := strings.NewReplacer("⟦", "COALESCE(", "⟧", ")")
	bound.opaqueText, bound.opaquePreparedText = markReplacer.Replace(bound.text), markReplacer.Replace(bound.preparedText)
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

// The forms in which a value is compared.
const (
	exactForm = iota
	// foldedForm omits the spelling of a string that stands for several equal ones.
	foldedForm
	// unpaddedForm also omits the trailing zeros of a DECIMAL, in a query that has IF or CASE.
	unpaddedForm
	formCount
)

type rowForms [formCount][]string

// answer is the rows of a query, or those of the tables after a write.
type answer struct {
	rows             rowForms
	affectedRowCount int64
	err              error
}

func (answer answer) describeDifference(other answer) string {
	if answer.err != nil {
		return fmt.Sprintf("%.200q", answer.err.Error())
	}
	form, start := unpaddedForm, 0
	for form > exactForm && slices.Equal(answer.rows[form], other.rows[form]) {
		form--
	}
	rows, otherRows := answer.rows[form], other.rows[form]
	for start < min(len(rows), len(otherRows)) && rows[start] == otherRows[start] {
		start++
	}
	return fmt.Sprintf("affected=%d rows=%d, from row %d: %.120q", answer.affectedRowCount, len(rows), start, rows[start:min(start+2, len(rows))])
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
			var rows rowForms
			rows, result.err = runner.readRows(runner.session.QueryContext(ctx, "SELECT * FROM "+runner.writtenTables[index]+" ORDER BY id"))
			for form := range rows {
				result.rows[form] = append(result.rows[form], rows[form]...)
			}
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

// explainDifference runs a statement on MySQL again, and returns the reason for which isExpected accepts the answer, or "".
func explainDifference(ctx context.Context, runner runner, current execution, isExpected func(answer) bool) outcome {
	// An error of these statements recurs in the next answer.
	setSwitches := func(switches string) {
		_, _ = runner.session.ExecContext(ctx, "ROLLBACK")
		_, _ = runner.session.ExecContext(ctx, "SET optimizer_switch = '"+switches+"'")
	}
	defer setSwitches("default")
	agreesUnder := func(switches string, variant execution) bool {
		setSwitches(switches)
		runner.prepared = nil
		defer runner.closeStatement()
		return isExpected(runner.getAnswer(ctx, variant))
	}
	// MySQL gives a parameter the type that it had in an earlier execution.
	if runner.isPrepared && agreesUnder("default", current) {
		return staleReferenceType
	}
	const simple = "default,semijoin=off,materialization=off,derived_condition_pushdown=off,block_nested_loop=off"
	opaque := execution{text: current.opaqueText, preparedText: current.opaquePreparedText, arguments: current.arguments}
	for _, switches := range []string{simple, simple + ",derived_merge=off", "default"} {
		if agreesUnder(switches, current) || agreesUnder(switches, opaque) {
			return otherReferencePlan
		}
	}
	return ""
}

func (runner *runner) readRows(rows *sql.Rows, err error) (lines rowForms, _ error) {
	if err != nil {
		return lines, err
	}
	defer rows.Close()
	columns, err := rows.ColumnTypes()
	values, pointers := make([]sql.NullString, len(columns)), make([]any, len(columns))
	for index := range values {
		pointers[index] = &values[index]
	}
	for err == nil && rows.Next() {
		err = rows.Scan(pointers...)
		var texts rowForms
		for index, value := range values {
			for form, text := range runner.formatValue(value, index, columns[index].DatabaseTypeName()) {
				texts[form] = append(texts[form], text)
			}
		}
		for form := range lines {
			lines[form] = append(lines[form], strings.Join(texts[form], "|"))
		}
	}
	for form := 0; form < formCount && !runner.isOrdered; form++ {
		slices.Sort(lines[form])
	}
	return lines, cmp.Or(err, rows.Err())
}

var accentRemover = strings.NewReplacer("\x01", "", "\u0301", "", "\u0308", "", "ß", "ss")

func (runner *runner) formatValue(value sql.NullString, columnIndex int, typeName string) [formCount]string {
	switch text := value.String; {
	case !value.Valid:
		return [...]string{`\N`, `\N`, `\N`}
	case typeName == "DECIMAL" && strings.Contains(text, ".") && (strings.Contains(runner.text, "IF(") || strings.Contains(runner.text, "CASE ")):
		return [...]string{text, text, strings.TrimSuffix(strings.TrimRight(text, "0"), ".")}
	case slices.Contains(runner.representativeIndexes, columnIndex) && runner.writtenTables == nil:
		// A write may have copied a zero byte, which has no weight, from a binary string into text.
		if strings.HasSuffix(typeName, "CHAR") || strings.HasSuffix(typeName, "TEXT") {
			text = strings.ReplaceAll(text, "\x00", "")
		}
		text = strings.TrimRight(accentRemover.Replace(strings.ToLower(norm.NFKD.String(text))), " ")
		return [...]string{value.String, text, text}
	default:
		return [...]string{text, text, text}
	}
}
