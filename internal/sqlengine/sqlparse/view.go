package sqlparse

// The parser lacks ALTER VIEW, lowercases the name of a view and does not keep the text of its query.

import (
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
)

// ViewDefinition is CREATE [OR REPLACE] VIEW or ALTER VIEW. An omitted clause is empty.
type ViewDefinition struct {
	Name                     ast.TableName
	MayReplace, IsAlteration bool
	// Algorithm and Security are in uppercase.
	Algorithm, Security string
	// HasDefiner is also set for CURRENT_USER, which leaves DefinerUser empty.
	HasDefiner               bool
	DefinerUser, DefinerHost string
	ColumnNames              []string
	// Query has no comments, and is written for the default parser options.
	Query            string
	CallsCurrentUser bool
}

func (source *source) definesView() bool {
	const clauses = "VIEW|ALGORITHM|DEFINER|SQL"
	return (source.matchesAt(0, "CREATE|ALTER", clauses) || source.matchesAt(0, "CREATE", "OR", "REPLACE", clauses)) && source.countMatches("VIEW") > 0
}

// tokenReader consumes the tokens of a source in order.
type tokenReader struct {
	*source
	index int
	// err is the first syntax error.
	err error
}

// acceptTokens consumes the next tokens if they match patterns.
func (reader *tokenReader) acceptTokens(patterns ...string) bool {
	isMatched := reader.matchesAt(reader.index, patterns...)
	if isMatched {
		reader.index += len(patterns)
	}
	return isMatched
}

func (reader *tokenReader) requireSyntax(isValid bool) {
	if !isValid && reader.err == nil {
		reader.err = sqlerror.Syntax.New("syntax error near '%.80s'", reader.getToken(reader.index))
	}
}

// readName consumes a word or a quoted text.
func (reader *tokenReader) readName() string {
	text := reader.getToken(reader.index)
	reader.requireSyntax(len(text) > 1 || text != "" && isWordCharacter(text[0]))
	reader.index++
	return reader.getName(reader.index - 1)
}

// readOption returns the uppercase last token of patterns, or "" if the next tokens do not match.
func (reader *tokenReader) readOption(patterns ...string) string {
	if !reader.acceptTokens(patterns...) {
		return ""
	}
	return strings.ToUpper(reader.getToken(reader.index - 1))
}

func parseViewDefinition(source *source, options ast.ParserOptions) (*ViewDefinition, error) {
	reader := &tokenReader{source: source, index: 1}
	view := &ViewDefinition{IsAlteration: source.matchesAt(0, "ALTER")}
	view.MayReplace = view.IsAlteration || reader.acceptTokens("OR", "REPLACE")
	view.Algorithm = reader.readOption("ALGORITHM", "=", "UNDEFINED|MERGE|TEMPTABLE")
	if view.HasDefiner = reader.acceptTokens("DEFINER", "="); view.HasDefiner && reader.acceptTokens("CURRENT_USER") {
		reader.acceptTokens("(", ")")
	} else if view.HasDefiner {
		if view.DefinerUser, view.DefinerHost = reader.readName(), "%"; reader.acceptTokens("@") {
			view.DefinerHost = reader.readName()
		}
	}
	view.Security = reader.readOption("SQL", "SECURITY", "DEFINER|INVOKER")
	reader.requireSyntax(reader.acceptTokens("VIEW"))
	if view.Name.Name = ast.NewTableIdent(reader.readName()); reader.acceptTokens(".") {
		view.Name = ast.TableName{DbQualifier: view.Name.Name, Name: ast.NewTableIdent(reader.readName())}
	}
	for separator := "("; reader.acceptTokens(separator); separator = "," {
		view.ColumnNames = append(view.ColumnNames, reader.readName())
	}
	reader.requireSyntax((view.ColumnNames == nil || reader.acceptTokens(")")) && reader.acceptTokens("AS") && source.matchesAt(reader.index, "SELECT|WITH|TABLE|VALUES|("))
	if reader.err != nil {
		return nil, reader.err
	}
	source.tokens = source.tokens[reader.index:]
	switch {
	case source.matchesAt(len(source.tokens)-2, "CHECK", "OPTION"):
		return nil, sqlerror.NewNotSupported("WITH CHECK OPTION; views are read-only")
	case source.hasOperator("@") || source.hasOperator("?"):
		return nil, sqlerror.ViewVariable.New("View's SELECT contains a variable or parameter")
	case source.countMatches("AS", "OF")+source.countMatches("FOR", "SYSTEM_TIME|VERSION") > 0:
		return nil, sqlerror.NewNotSupported("AS OF in a view")
	case options.PipesAsConcat && source.hasOperator("||"):
		return nil, sqlerror.NewNotSupported("|| in a view under PIPES_AS_CONCAT; use CONCAT")
	}
	view.Query, view.CallsCurrentUser = source.formatWithoutComments(), source.countMatches("CURRENT_USER") > 0
	return view, nil
}

// formatWithoutComments returns the text of the tokens without comments, and with identifiers in backticks instead of double quotes.
func (source *source) formatWithoutComments() string {
	var joined strings.Builder
	for index, current := range source.tokens {
		if index > 0 {
			separator := source.text[source.tokens[index-1].end:current.start]
			if strings.TrimSpace(separator) != "" {
				separator = " "
			}
			joined.WriteString(separator)
		}
		if text := source.getToken(index); text[0] == '"' && source.hasANSIQuotes {
			joined.WriteString(QuoteIdentifier(source.getName(index)))
		} else {
			joined.WriteString(text)
		}
	}
	return joined.String()
}

// NewTableReference returns the syntax of a table in FROM.
func NewTableReference(database, name string) *ast.AliasedTableExpr {
	return &ast.AliasedTableExpr{Expr: ast.TableName{DbQualifier: ast.NewTableIdent(database), Name: ast.NewTableIdent(name)}, Auth: ast.AuthInformation{
		AuthType: ast.AuthType_SELECT, TargetType: ast.AuthTargetType_SingleTableIdentifier, TargetNames: []string{database, name},
	}}
}

// rawCharacterEscapes applies to a string literal, in which a backslash may already precede such a character.
var rawCharacterEscapes = strings.NewReplacer(`\\`, `\\`, "\\\n", `\n`, "\\\r", `\r`, "\\\x00", `\0`, "\\\x1a", `\Z`, "\n", `\n`, "\r", `\r`, "\x00", `\0`, "\x1a", `\Z`)

// FormatOnOneLine returns the tokens of a query for the default parser options, with escaped literals and without line breaks between them.
func FormatOnOneLine(text string) string {
	source, _ := scanFirstStatement(text, ast.ParserOptions{})
	var joined strings.Builder
	for index, current := range source.tokens {
		if index > 0 && source.tokens[index-1].end < current.start {
			joined.WriteByte(' ')
		}
		if source.isString(index) {
			joined.WriteString(rawCharacterEscapes.Replace(source.getToken(index)))
		} else {
			joined.WriteString(source.getToken(index))
		}
	}
	return joined.String()
}
