// Package sqlparse parses statements and closes the gaps of the SQL engine's parser.
//
// Invariant: every clause of a statement that Parse returns is either present in the Statement or
// has no effect in MySQL with InnoDB. Clauses that the parser or the engine would drop are rejected.
package sqlparse

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
)

// ErrEmpty is returned for text that holds only comments and white space.
var ErrEmpty = ast.ErrEmpty

// Statement is one parsed statement.
type Statement struct {
	Text string
	Tree ast.Statement
	// ParserOptions are those with which Text became Tree.
	ParserOptions ast.ParserOptions
	// Digest identifies the shape of a query, a write or a COMMIT, and is 0 for other statements.
	Digest uint64
	// writtenText is the statement before any rewrite, if it has a Digest.
	writtenText string
	// IsCacheable is set if a plan for the statement depends on no values but those of LimitParameters.
	IsCacheable bool
	// IsLocking is set if any query in the statement has FOR UPDATE or FOR SHARE.
	IsLocking bool
	// IsTemplate is set if the parameters are the literals that Parameterize has replaced.
	IsTemplate bool
	// IsDumpQuery is set for the SELECT with which mysqldump and mariadb-dump read rows.
	IsDumpQuery bool
	// LimitParameters names the parameters in LIMIT and OFFSET.
	LimitParameters []string
	// VisibilityChanges are the ALTER INDEX clauses of an ALTER TABLE, which Tree lacks.
	VisibilityChanges []VisibilityChange
	Alteration        Alteration
	// UnlocksAccount is set for ALTER USER ... ACCOUNT UNLOCK, whose clause Tree lacks.
	UnlocksAccount bool
	// These are AND CHAIN and RELEASE of a COMMIT or ROLLBACK, which Tree lacks.
	ChainsTransaction, ReleasesConnection bool
	// Partitioning is nil unless a CREATE TABLE or an ALTER TABLE has that clause, which Text and Tree lack.
	Partitioning *Partitioning
	// TableCopy is nil except for CREATE TABLE ... SELECT.
	TableCopy *TableCopy
	// ColumnsWithoutDefault names the nullable columns of a CREATE TABLE that lack even the default NULL, which no syntax expresses.
	ColumnsWithoutDefault []string
	// View is nil except for CREATE VIEW and ALTER VIEW, whose Tree is an empty *ast.DDL.
	View          *ViewDefinition
	isForwardable bool
	// accessMode is the result of extractAccessMode.
	accessMode string
	// spellingSource is nil unless parseWithOtherSpellings has edited it to produce Text.
	spellingSource *source
}

// VisibilityChange is ALTER INDEX name VISIBLE or INVISIBLE.
type VisibilityChange struct {
	IndexName   string
	IsInvisible bool
}

// Parse parses the first statement of text and returns the text that follows it.
func Parse(ctx context.Context, text string, options ast.ParserOptions) (statement *Statement, remainder string, err error) {
	text = sql.RemoveSpaceAndDelimiter(text, ';')
	firstText := text
	if len(text) > maxTreeDepth {
		// A check of the remainder for each statement would take quadratic time.
		first, _ := scanToSemicolon(text, options, false)
		firstText = first.text
	}
	complexityError := checkComplexity(ctx, firstText, options)
	if complexityError != nil && !errors.Is(complexityError, errInvalidToken) {
		return nil, "", complexityError
	}
	source, remainder := scanFirstStatement(text, options)
	statement = &Statement{ParserOptions: options, IsDumpQuery: strings.HasPrefix(text, "SELECT /*!40001 SQL_NO_CACHE */")}
	if source.definesView() && complexityError == nil {
		statement.Text, statement.Tree = source.text, &ast.DDL{Action: ast.CreateStr}
		statement.View, err = parseViewDefinition(source, options)
		return statement, remainder, err
	}
	if source.hasArrayCast() {
		return nil, "", errArrayCast
	}
	optionCount, err := rewriteSource(ctx, source, statement)
	if statement.Text = strings.TrimSpace(source.applyEdits()); err == nil && len(source.edits) > 0 {
		err = checkComplexity(ctx, statement.Text, options)
	} else if err == nil {
		err = complexityError
	}
	if err != nil {
		return nil, "", err
	}
	if statement.Tree, err = parseWithOtherSpellings(ctx, statement); errors.Is(err, ErrEmpty) {
		return nil, remainder, ErrEmpty
	} else if err != nil {
		if statement.Tree = parseAliasedDelete(ctx, statement); statement.Tree == nil {
			return nil, "", convertSyntaxError(source, err)
		}
	}
	if err := cmp.Or(checkDroppedSyntax(statement.Tree, source), markQuotedColumns(statement.Tree, source)); err != nil {
		return nil, "", err
	}
	switch statement.Tree.(type) {
	case ast.SelectStatement, *ast.Insert, *ast.Update, *ast.Delete, *ast.Commit:
		statement.Digest, statement.writtenText = source.computeDigest(), source.text
	}
	switch tree := statement.Tree.(type) {
	case *ast.Insert, *ast.Update, *ast.Delete:
		statement.isForwardable = !source.usesConnectionState()
		err = statement.annotateTree(tree)
	case *ast.Begin:
		tree.TransactionCharacteristic = cmp.Or(statement.accessMode, tree.TransactionCharacteristic)
	case *ast.DDL:
		if statement.TableCopy == nil {
			err = checkDDL(tree, source)
		}
	case *ast.AlterTable:
		if len(tree.Statements) == 1 && len(tree.Statements[0].ToTables) == 1 {
			statement.Tree = &ast.DDL{Action: ast.RenameStr, FromTables: ast.TableNames{tree.Table}, ToTables: tree.Statements[0].ToTables}
			break
		}
		err = checkAlterTable(statement, tree, optionCount)
	case *ast.Explain:
		if tree.ExplainFormat = strings.ToUpper(tree.ExplainFormat); tree.ExplainFormat != "" && tree.ExplainFormat != "TREE" && tree.ExplainFormat != "JSON" {
			return nil, "", sqlerror.NewNotSupported("EXPLAIN FORMAT=%s; use TREE or JSON", tree.ExplainFormat)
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
