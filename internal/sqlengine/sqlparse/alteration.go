package sqlparse

import (
	"context"
	"iter"
	"slices"
	"strings"

	"rangefill/internal/sqlengine/sqlerror"
)

// Alteration holds the clauses of an ALTER TABLE that Statement.Tree lacks. The parser drops or rejects many of them.
type Alteration struct {
	// IsAlterTable is unset for CREATE INDEX and DROP INDEX, which have the same tree.
	IsAlterTable bool
	Columns      []ColumnClause
	Constraints  []ConstraintClause
	// DroppedForeignKeys are the names in DROP FOREIGN KEY.
	DroppedForeignKeys []string
	// Definitions is a CREATE TABLE with the statement's column definitions in their order, then a placeholder column,
	// its new constraints, and its table options. It is nil if the statement has no clause of an Alteration but ALGORITHM.
	Definitions *Statement
	// Algorithm is in upper case, and empty for DEFAULT.
	Algorithm string
	// ConvertsColumns is set for CONVERT TO CHARACTER SET, and ForcesRewrite for FORCE.
	ConvertsColumns, ForcesRewrite, RemovesPartitioning bool
}

// ColumnClause adds, changes, renames or drops a column.
type ColumnClause struct {
	// OldName is empty for ADD, and NewName for DROP.
	OldName, NewName string
	// DefinitionIndex is the column's position in Alteration.Definitions, or -1 for DROP and RENAME.
	DefinitionIndex int
	IsFirst         bool
	// PredecessorName is that of AFTER, or empty.
	PredecessorName string
}

// ConstraintClause drops a constraint or changes its enforcement.
type ConstraintClause struct {
	Name string
	// IsCheck is set if the clause says CHECK rather than CONSTRAINT.
	IsCheck, IsDrop, IsEnforced bool
}

// alterationParser divides an ALTER TABLE into clauses.
type alterationParser struct {
	*source
	Alteration
	columnTexts, constraintTexts, optionTexts []string
}

// extractAlteration replaces each clause of the result with acceptedOption, and returns their number.
func extractAlteration(ctx context.Context, source *source, statement *Statement) (clauseCount int, err error) {
	first, parser := source.findFirstClause(), &alterationParser{source: source, Alteration: Alteration{IsAlterTable: true}}
	if last := len(source.tokens) - 2; source.matchesAt(last, "REMOVE", "PARTITIONING") && last >= first {
		source.replaceTokens(last, 2, " ")
		source.tokens, parser.RemovesPartitioning = source.tokens[:last], true
	}
	if statement.Partitioning = extractPartitioning(source); source.countMatches("PARTITION", "BY") > 0 {
		return 0, errUnsupportedPartitioning
	}
	hasPartitioning := statement.Partitioning != nil || parser.RemovesPartitioning
	if hasPartitioning && first == len(source.tokens) {
		source.edits[len(source.edits)-1].replacement, clauseCount = acceptedOption, 1
	}
	for start, end := range source.splitList(first) {
		if isExtracted, err := parser.parseClause(start, end); err != nil {
			return 0, err
		} else if isExtracted {
			source.replaceTokens(start, end-start, acceptedOption)
			clauseCount++
		}
	}
	if clauseCount > 0 || hasPartitioning || source.countMatches("SET|DROP", "DEFAULT")+source.countMatches("PRIMARY|`PRIMARY`") > 0 {
		elements := slices.Concat(parser.columnTexts, []string{"`placeholder column` INT"}, parser.constraintTexts)
		parser.Definitions, _, err = Parse(ctx, "CREATE TABLE t ("+strings.Join(elements, ", ")+") "+strings.Join(parser.optionTexts, " "), statement.ParserOptions)
	}
	statement.Alteration = parser.Alteration
	return clauseCount, err
}

// findFirstClause returns the index of the token after the name in ALTER TABLE.
func (source *source) findFirstClause() int {
	if source.getToken(3) == "." {
		return 5
	}
	return 3
}

func (source *source) isClauseStart(index int) bool {
	return index == source.findFirstClause() || source.getToken(index-1) == ","
}

// splitList yields the tokens [start, end) of each element of the list that begins at the token first.
func (source *source) splitList(first int) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		for _, index := range append(source.listOuterTokens(first), len(source.tokens)) {
			if text := source.getToken(index); text == "," || text == ")" || text == "" {
				if !yield(first, index) || text != "," {
					return
				}
				first = index + 1
			}
		}
	}
}

// joinTokens returns the tokens [start, end) without comments.
func (source *source) joinTokens(start, end int) string {
	var text strings.Builder
	for index := start; index < end; index++ {
		if index > start && source.tokens[index-1].end < source.tokens[index].start {
			text.WriteByte(' ')
		}
		text.WriteString(source.getToken(index))
	}
	return text.String()
}

// skipKeyword returns the index after the optional keyword at index.
func (source *source) skipKeyword(index int, keyword string) int {
	if source.matchesAt(index, keyword) {
		return index + 1
	}
	return index
}

// parseClause returns false for a clause that Statement.Tree or rewriteIndexOptions represents.
func (parser *alterationParser) parseClause(start, end int) (isExtracted bool, err error) {
	const keyKeywords = "INDEX|KEY|UNIQUE|PRIMARY|FULLTEXT|SPATIAL"
	name, isValid := parser.skipKeyword(start+1, "COLUMN"), true
	switch {
	case start >= end, parser.matchesAt(start, "ALGORITHM|LOCK"), parser.matchesAt(start, "ENABLE|DISABLE", "KEYS"), parser.matchesAt(start, "ADD", "VECTOR", "INDEX|KEY"),
		parser.matchesAt(start, "ADD|DROP|RENAME|ALTER", keyKeywords), parser.matchesAt(start, "ADD", "CONSTRAINT") && (parser.matchesAt(start+2, keyKeywords) || parser.matchesAt(start+3, "UNIQUE|PRIMARY")):
		return false, nil
	case parser.matchesAt(start, "ADD|DROP", "PARTITION"), parser.matchesAt(start, "ALTER") && parser.matchesAt(name+1, "SET", "VISIBLE|INVISIBLE"),
		parser.matchesAt(start, "ORDER|DISCARD|IMPORT|TRUNCATE|COALESCE|REORGANIZE|EXCHANGE|ANALYZE|CHECK|OPTIMIZE|REBUILD|REPAIR|WITH|WITHOUT|SECONDARY_LOAD|SECONDARY_UNLOAD"):
		return false, sqlerror.NewNotSupported("the ALTER TABLE clause %.80s", parser.joinTokens(start, end))
	case parser.matchesAt(start, "ADD", "CONSTRAINT|CHECK|FOREIGN"):
		parser.constraintTexts = append(parser.constraintTexts, parser.joinTokens(start+1, end))
	case parser.matchesAt(start, "DROP", "FOREIGN", "KEY"):
		parser.DroppedForeignKeys, isValid = append(parser.DroppedForeignKeys, parser.getName(start+3)), parser.isName(start+3) && start+4 == end
	case parser.matchesAt(start, "DROP|ALTER", "CHECK|CONSTRAINT"):
		isValid = parser.parseConstraint(start, end)
	case parser.matchesAt(start, "ADD") && parser.getToken(name) == "(":
		isValid = parser.parseColumnList(name+1, end)
	case parser.matchesAt(start, "ADD"):
		isValid = parser.parseColumn("", name, end)
	case parser.matchesAt(start, "MODIFY"):
		isValid = parser.parseColumn(parser.getName(name), name, end)
	case parser.matchesAt(start, "CHANGE"):
		isValid = parser.isName(name) && parser.parseColumn(parser.getName(name), name+1, end)
	case parser.matchesAt(start, "DROP"):
		isValid = parser.isName(name) && parser.skipKeyword(name+1, "RESTRICT|CASCADE") == end
		parser.Columns = append(parser.Columns, ColumnClause{OldName: parser.getName(name), DefinitionIndex: -1})
	case parser.matchesAt(start, "RENAME", "COLUMN"):
		isValid = parser.isName(name) && parser.matchesAt(name+1, "TO") && parser.isName(name+2) && name+3 == end
		parser.Columns = append(parser.Columns, ColumnClause{OldName: parser.getName(name), NewName: parser.getName(name + 2), DefinitionIndex: -1})
	case parser.matchesAt(start, "RENAME|ALTER"):
		return false, nil
	case parser.matchesAt(start, "FORCE"):
		parser.ForcesRewrite, isValid = true, start+1 == end
	case parser.matchesAt(start, "CONVERT", "TO", "CHARACTER|CHARSET"):
		parser.ConvertsColumns, parser.optionTexts = true, append(parser.optionTexts, parser.joinTokens(start+2, end))
	default:
		parser.optionTexts = append(parser.optionTexts, parser.joinTokens(start, end))
	}
	if !isValid {
		return false, sqlerror.Syntax.New("syntax error in the ALTER TABLE clause %.80s", parser.joinTokens(start, end))
	}
	return true, nil
}

func (source *source) isName(index int) bool {
	text := source.getToken(index)
	return source.getName(index) != "" && !source.isString(index) && (isWordCharacter(text[0]) || len(text) > 2 && text[0] == text[len(text)-1]) &&
		!source.matchesAt(index, "INDEX|KEY|UNIQUE|PRIMARY|FULLTEXT|SPATIAL|CONSTRAINT|CHECK|FOREIGN|LIKE")
}

func (parser *alterationParser) parseConstraint(start, end int) (isValid bool) {
	clause := ConstraintClause{
		Name: parser.getName(start + 2), IsCheck: parser.matchesAt(start+1, "CHECK"), IsDrop: parser.matchesAt(start, "DROP"), IsEnforced: !parser.matchesAt(start+3, "NOT"),
	}
	if parser.Constraints = append(parser.Constraints, clause); clause.IsDrop {
		return parser.isName(start+2) && start+3 == end
	}
	return parser.isName(start+2) && parser.skipKeyword(start+3, "NOT") == end-1 && parser.matchesAt(end-1, "ENFORCED")
}

func (parser *alterationParser) parseColumnList(first, clauseEnd int) (isValid bool) {
	for start, end := range parser.splitList(first) {
		if !parser.isName(start) {
			parser.constraintTexts = append(parser.constraintTexts, parser.joinTokens(start, end))
		} else if !parser.parseColumn("", start, end) {
			return false
		}
		isValid = end == clauseEnd-1
	}
	return isValid
}

// parseColumn takes the tokens from a column's new name on.
func (parser *alterationParser) parseColumn(oldName string, start, end int) (isValid bool) {
	clause := ColumnClause{OldName: oldName, NewName: parser.getName(start), DefinitionIndex: len(parser.columnTexts)}
	if parser.matchesAt(end-2, "AFTER") && end-2 > start && parser.isName(end-1) {
		clause.PredecessorName, end = parser.getName(end-1), end-2
	} else if parser.matchesAt(end-1, "FIRST") {
		clause.IsFirst, end = true, end-1
	}
	parser.Columns, parser.columnTexts = append(parser.Columns, clause), append(parser.columnTexts, parser.joinTokens(start, end))
	return parser.isName(start) && start+1 < end
}
