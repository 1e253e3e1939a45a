package scalar

import (
	"fmt"
	"hash/crc32"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

var statementTime = time.Date(2024, 1, 31, 12, 34, 56, 750_000_000, time.UTC)

type testSession struct {
	sql.Session
	isStrict bool
}

func (session *testSession) IsWritingWithoutIgnore() bool { return session.isStrict }

func newTestContext(isStrict bool) *sql.Context {
	ctx := requireResult(NewDefaultContext())
	ctx.Session = &testSession{ctx.Session, isStrict}
	ctx.SetQueryTime(statementTime)
	return requireResult(ctx, ctx.SetSessionVariable(ctx, "sql_mode", DefaultMode))
}

func parseExpression(t testing.TB, text string) ast.Expr {
	statement, err := ast.Parse("SELECT " + text)
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return statement.(*ast.Select).SelectExprs[0].(*ast.AliasedExpr).Expr
}

func resolveNothing(ast.Expr) (sql.Expression, error) { return nil, nil }

func readLines(t testing.TB, path string) (lines []string) {
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return slices.DeleteFunc(strings.Split(string(content), "\n"), func(line string) bool { return line == "" || line[0] == '#' })
}

// operandForm is how a value reaches an expression.
type operandForm int

const (
	asLiteral operandForm = iota
	asColumn
	// asComputed is a function of a column, which MySQL compares by other rules than the column.
	asComputed
	asParameter
)

// pairedForms are the combinations in which two operands are tried.
var pairedForms = [][2]operandForm{
	{asColumn, asColumn}, {asColumn, asLiteral}, {asLiteral, asColumn}, {asLiteral, asLiteral}, {asComputed, asLiteral}, {asColumn, asParameter},
}

type testOperand struct {
	form operandForm
	// literal is SQL for the value. A column has been assigned it.
	literal, columnName, columnType string
}

func (input testOperand) String() string {
	return [...]string{"", "column " + input.columnType + " ", "computed " + input.columnType + " ", "parameter "}[input.form] + input.literal
}

// readEdgeValues returns the operands of each kind.
func readEdgeValues(t testing.TB) (operands [len(kindNames)][]testOperand) {
	for lineIndex, line := range readLines(t, "testdata/values.txt") {
		fields := strings.Split(line, "\t")
		group, columnType, literalForm := kind(slices.Index(kindNames[:], fields[0])), fields[1], fields[2]
		for valueIndex, value := range strings.Split(fields[3], ";") {
			columnName := fmt.Sprintf("value_%d_%d", lineIndex, valueIndex)
			if columnType != "-" {
				operands[group] = append(operands[group], testOperand{asColumn, value, columnName, columnType})
			}
			if literalForm != "-" {
				operands[group] = append(operands[group], testOperand{literal: fmt.Sprintf(literalForm, value)})
			}
			if literalForm != "-" && columnType != "-" {
				operands[group] = append(operands[group], testOperand{asComputed, value, columnName, columnType})
			}
			if literalForm != "-" && (group == kindSigned || group == kindDouble || group == kindText) {
				operands[group] = append(operands[group], testOperand{form: asParameter, literal: value})
			}
		}
	}
	return operands
}

func (input testOperand) getParameterValue() any {
	if number, err := strconv.ParseInt(input.literal, 10, 64); err == nil {
		return number
	}
	if number, err := strconv.ParseFloat(input.literal, 64); err == nil {
		return number
	}
	return strings.Trim(input.literal, "'")
}

// template is one expression of the matrix.
type template struct {
	name string
	// text has @1, @2 and so on for the operands.
	text    string
	samples [][]testOperand
	// isFixed is set for an operand that takes only its samples.
	isFixed []bool
	// columnType is set for an assignment.
	columnType              string
	isStrict, isApproximate bool
}

var (
	alternativesPattern = regexp.MustCompile(`\{\{(.*?)\}\}`)
	operandPattern      = regexp.MustCompile(`\[\[(.*?)\]\]`)
)

func expandAlternatives(line string) (lines []string) {
	match := alternativesPattern.FindStringSubmatchIndex(line)
	if match == nil {
		return []string{line}
	}
	for alternative := range strings.SplitSeq(line[match[2]:match[3]], ";") {
		lines = append(lines, expandAlternatives(line[:match[0]]+alternative+line[match[1]:])...)
	}
	return lines
}

func readTemplates(t testing.TB) (templates []*template) {
	for _, line := range readLines(t, "testdata/templates.txt") {
		for _, name := range expandAlternatives(line) {
			parsed := &template{name: name}
			parsed.text, parsed.isApproximate = strings.CutPrefix(name, "approximate ")
			if verb, rest, _ := strings.Cut(name, " "); verb == "assign" || verb == "ignore" {
				parsed.columnType, parsed.text, _ = strings.Cut(rest, ": ")
				parsed.isStrict = verb == "assign"
			}
			parsed.text = operandPattern.ReplaceAllStringFunc(parsed.text, func(match string) string {
				list, isFixed := strings.CutPrefix(match[2:len(match)-2], "=")
				var samples []testOperand
				for literal := range strings.FieldsFuncSeq(list, func(character rune) bool { return character == ';' }) {
					samples = append(samples, testOperand{literal: literal})
				}
				parsed.samples, parsed.isFixed = append(parsed.samples, samples), append(parsed.isFixed, isFixed)
				return fmt.Sprint("@", len(parsed.samples))
			})
			templates = append(templates, parsed)
		}
	}
	return templates
}

// matrixCase holds the combinations of operands, or cells, that have the same kinds.
type matrixCase struct {
	name  string
	cells [][]testOperand
}

const samplesCaseName = "samples"

func combineOperands(choices [][]testOperand) (cells [][]testOperand) {
	if len(choices) == 0 {
		return [][]testOperand{nil}
	}
	for _, rest := range combineOperands(choices[1:]) {
		for _, first := range choices[0] {
			cells = append(cells, append([]testOperand{first}, rest...))
		}
	}
	return cells
}

// takesParameters reports whether MySQL treats a parameter like a literal. Elsewhere it infers the parameter's type from the context.
func (current *template) takesParameters() bool {
	return current.columnType != "" || regexp.MustCompile(`^@1 (=|<|>=|<=>|LIKE) @2$`).MatchString(current.text)
}

func (current *template) listCases(edgeValues *[len(kindNames)][]testOperand) (cases []matrixCase) {
	takesParameters := current.takesParameters()
	addCase := func(name string, choices ...[]testOperand) {
		cases = append(cases, matrixCase{name, slices.DeleteFunc(combineOperands(choices), func(cell []testOperand) bool {
			return !takesParameters && slices.ContainsFunc(cell, func(input testOperand) bool { return input.form == asParameter }) ||
				len(cell) == 2 && !slices.Contains(pairedForms, [2]operandForm{cell[0].form, cell[1].form})
		})})
	}
	if len(current.samples) == 0 || current.samples[0] != nil {
		addCase(samplesCaseName, current.samples...)
	}
	for first := kindNull; first <= kindJSON; first++ {
		if len(current.samples) == 2 && current.samples[0] == nil {
			for second := kindNull; second <= kindJSON; second++ {
				addCase(first.String()+","+second.String(), edgeValues[first], edgeValues[second])
			}
			continue
		}
		for varied, isFixed := range current.isFixed {
			choices := make([][]testOperand, len(current.samples))
			for index, samples := range current.samples {
				choices[index] = samples[:min(len(samples), 1)]
			}
			if choices[varied] = edgeValues[first]; !isFixed {
				addCase(fmt.Sprintf("%d:%s", varied+1, first), choices...)
			}
		}
	}
	return cases
}

// outcome is what a client sees of one cell.
type outcome struct {
	kind       kind
	text       string
	hasWarning bool
	errorCode  int
}

// makeOutcome gives floating-point numbers one spelling, because the driver parses them.
func (current *template) makeOutcome(group kind, text string) outcome {
	if group == kindFloat || group == kindDouble {
		text = strconv.FormatFloat(parseDouble(text)+0, 'e', selectValue(group == kindFloat, 5, selectValue(current.isApproximate, 11, -1)), 64)
	}
	if len(text) > 1000 {
		text = fmt.Sprintf("%d bytes with checksum %x", len(text), crc32.ChecksumIEEE([]byte(text)))
	}
	// A client cannot tell these apart by their values.
	switch group {
	case kindUnsigned, kindYear:
		group = kindSigned
	case kindEnum, kindSet:
		group = kindText
	}
	return outcome{kind: group, text: text}
}

// localEvaluator evaluates the cells of one template with this package, whatever accepted.txt lists.
type localEvaluator struct {
	*template
	t        testing.TB
	ctx      *sql.Context
	tree     ast.Expr
	row      sql.Row
	operands map[testOperand]sql.Expression
	// signatures lists those that binding has asked for.
	signatures []signature
}

func newLocalEvaluator(t testing.TB, current *template) *localEvaluator {
	return &localEvaluator{template: current, t: t, ctx: newTestContext(current.isStrict), tree: parseExpression(t, current.text), operands: map[testOperand]sql.Expression{}}
}

// testParameter hides the value of a literal from binding, as a cached plan does.
type testParameter struct{ *expression.Literal }

func requireResult[Result any](result Result, err error) Result {
	if err != nil {
		panic(err)
	}
	return result
}

func (local *localEvaluator) bindOperand(input testOperand) sql.Expression {
	if bound := local.operands[input]; bound != nil {
		return bound
	}
	unchecked := binder{local.ctx, func(signature) bool { return true }}
	bound := requireResult(unchecked.bindTree(parseExpression(local.t, input.literal), resolveNothing))
	switch input.form {
	case asParameter:
		bound = testParameter{expression.NewLiteral(input.getParameterValue(), bound.Type(local.ctx))}
	case asColumn, asComputed:
		columnType := parseTestType(input.columnType)
		local.row = append(local.row, requireResult(requireResult(unchecked.bindAssignment(bound, input.columnName, columnType)).Eval(local.ctx, nil)))
		if bound = expression.NewGetField(len(local.row)-1, columnType, input.columnName, true); input.form == asComputed {
			bound = requireResult(unchecked.bindNamed("coalesce", []sql.Expression{bound}))
		}
	}
	local.operands[input] = bound
	return bound
}

func (local *localEvaluator) recordSignature(candidate signature) bool {
	if !slices.Contains(local.signatures, candidate) {
		local.signatures = append(local.signatures, candidate)
	}
	return true
}

func (local *localEvaluator) evaluateCell(cell []testOperand) outcome {
	recorder := binder{local.ctx, local.recordSignature}
	root, err := recorder.bindTree(local.tree, func(node ast.Expr) (sql.Expression, error) {
		if name, isOperand := node.(*ast.ColName); isOperand {
			return local.bindOperand(cell[name.Name.String()[1]-'1']), nil
		}
		return nil, nil
	})
	if err == nil && local.columnType != "" {
		root, err = recorder.bindAssignment(root, "target", parseTestType(local.columnType))
	}
	var value any
	local.ctx.ClearWarnings()
	if function, isAggregate := root.(*Aggregate); isAggregate {
		buffer := requireResult(function.NewBuffer(local.ctx))
		if err = buffer.Update(local.ctx, local.row); err == nil {
			value, err = buffer.Eval(local.ctx)
		}
	} else if err == nil {
		value, err = NewBranchRounded(root).Eval(local.ctx, local.row)
	}
	if err != nil {
		return outcome{errorCode: sql.CastSQLError(err).Num}
	}
	result := outcome{kind: kindNull}
	if value != nil {
		formatted, err := FormatResult(local.ctx, root.Type(local.ctx), nil, value)
		if err != nil {
			return outcome{errorCode: sql.CastSQLError(err).Num, text: err.Error()}
		}
		resultKind, text := describeType(root.Type(local.ctx)).kind, formatted.ToString()
		// The driver parses MySQL's text of a YEAR as an integer.
		if resultKind == kindYear && text == "0000" {
			text = "0"
		}
		result = local.makeOutcome(resultKind, text)
	}
	result.hasWarning = len(local.ctx.Warnings()) > 0
	return result
}

func (actual outcome) String() string {
	if actual.errorCode != 0 {
		return fmt.Sprint("error ", actual.errorCode, actual.text)
	}
	return actual.kind.String() + " " + strconv.Quote(actual.text) + selectValue(actual.hasWarning, " warning", "")
}

var textTypePattern = regexp.MustCompile(`^((VAR)?CHAR|TINYTEXT|ENUM|SET)(\(.*\))?$`)

// parseTestType supplies MySQL's default collation, which is not the engine's.
func parseTestType(definition string) sql.Type {
	return requireResult(ParseColumnType(textTypePattern.ReplaceAllString(definition, "$0 COLLATE "+defaultCollation.Name())))
}
