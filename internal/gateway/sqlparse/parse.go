// Package sqlparse parses statements and closes the gaps of the SQL engine's parser.
//
// Invariant: every clause of a statement that Parse returns is either present in the Statement or
// has no effect in MySQL with InnoDB. Clauses that the parser or the engine would drop are rejected.
package sqlparse

import (
	"context"
	"errors"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/gateway/sqlerror"
)

// ErrEmpty is returned for text that holds only comments and white space.
var ErrEmpty = ast.ErrEmpty

// wildcardEscapes keeps the backslash of \_ and \% in a string, as MySQL does. The parser drops it,
// which would turn a literal character of a LIKE pattern into a wildcard.
var wildcardEscapes = strings.NewReplacer(`\\`, `\\`, `\_`, `\\_`, `\%`, `\\%`)

// Statement is one parsed statement.
type Statement struct {
	Text string
	Tree ast.Statement
	// ParserOptions are those with which Text became Tree.
	ParserOptions ast.ParserOptions
	// IsCacheable is set if a plan for the statement depends on no values but those of LimitParameters.
	IsCacheable bool
	// LimitParameters names the parameters in LIMIT and OFFSET.
	LimitParameters []string
	// VisibilityChanges are the ALTER INDEX clauses of an ALTER TABLE, which Tree lacks.
	VisibilityChanges []VisibilityChange
}

// VisibilityChange is ALTER INDEX name VISIBLE or INVISIBLE.
type VisibilityChange struct {
	IndexName   string
	IsInvisible bool
}

// Parse parses the first statement of text and returns the text that follows it.
func Parse(ctx context.Context, text string, options ast.ParserOptions) (statement *Statement, remainder string, err error) {
	text = sql.RemoveSpaceAndDelimiter(text, ';')
	if strings.Contains(text, `\_`) || strings.Contains(text, `\%`) {
		text = wildcardEscapes.Replace(text)
	}
	if err := checkComplexity(ctx, text, options); err != nil {
		return nil, "", err
	}
	tree, end, err := ast.ParseOneWithOptions(ctx, text, options)
	if end <= 0 || end > len(text) {
		end = len(text)
	}
	switch tree.(type) {
	case ast.SelectStatement, *ast.Insert, *ast.Update, *ast.Delete:
		if err == nil {
			statement = &Statement{Text: sql.RemoveSpaceAndDelimiter(text[:end], ';'), Tree: tree, ParserOptions: options}
			return statement, strings.TrimSpace(text[end:]), statement.annotateTree(tree)
		}
	}
	return parseRewritten(ctx, text, options)
}

// parseRewritten handles the statements whose text must be inspected or changed before parsing.
func parseRewritten(ctx context.Context, text string, options ast.ParserOptions) (*Statement, string, error) {
	source, remainder := maskFirstStatement(text)
	statement := &Statement{ParserOptions: options}
	optionCount, err := rewriteSource(source, statement)
	if err == nil && source.text != text {
		err = checkComplexity(ctx, source.text, options)
	}
	if err != nil {
		return nil, "", err
	}
	statement.Text = source.text
	if statement.Tree, err = ast.ParseWithOptions(ctx, statement.Text, options); errors.Is(err, ErrEmpty) {
		return nil, remainder, ErrEmpty
	} else if err != nil {
		return nil, "", sqlerror.Syntax.New("%s", strings.TrimPrefix(err.Error(), "Code: INVALID_ARGUMENT\n"))
	}
	switch tree := statement.Tree.(type) {
	case *ast.Commit, *ast.Rollback:
		if chainPattern.MatchString(source.masked) {
			err = sqlerror.NewNotSupported("AND CHAIN and RELEASE")
		}
	case *ast.DDL:
		err = checkDDL(tree, source)
	case *ast.AlterTable:
		if len(tree.Statements) == 1 && len(tree.Statements[0].ToTables) == 1 {
			statement.Tree = &ast.DDL{Action: ast.RenameStr, FromTables: ast.TableNames{tree.Table}, ToTables: tree.Statements[0].ToTables}
			break
		}
		err = checkAlterTable(tree, optionCount)
	case *ast.Explain:
		if tree.ExplainFormat != "" && !strings.EqualFold(tree.ExplainFormat, ast.TreeStr) {
			return nil, "", sqlerror.NewNotSupported("EXPLAIN FORMAT=%s", tree.ExplainFormat)
		}
		// Without PLAN the engine returns a placeholder row.
		tree.Plan = true
		err = statement.annotateTree(tree.Statement)
	case *ast.Show:
		if tree.ShowTablesOpt != nil && tree.ShowTablesOpt.AsOf != nil {
			err = sqlerror.NewNotSupported("AS OF")
		} else if strings.EqualFold(tree.Type, "index") {
			statement.Tree, err = convertShowIndex(tree)
		}
	default:
		err = statement.annotateTree(tree)
	}
	return statement, remainder, err
}
