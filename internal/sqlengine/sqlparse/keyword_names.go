package sqlparse

// The parser rejects hundreds of words as names, each in other positions, that MySQL does not reserve.

import (
	"context"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/dolthub/vitess/go/vt/vterrors"
)

// reservedWords are those of MySQL 8.4, in order.
var reservedWords = slices.Sorted(strings.FieldsSeq(`
	accessible add all alter analyze and as asc asensitive before between bigint binary blob both by call cascade case change char character check
	collate column condition constraint continue convert create cross cume_dist current_date current_time current_timestamp current_user cursor database
	databases day_hour day_microsecond day_minute day_second dec decimal declare default delayed delete dense_rank desc describe deterministic distinct
	distinctrow div double drop dual each else elseif empty enclosed escaped except exists exit explain false fetch first_value float float4 float8 for
	force foreign from fulltext function generated get grant group grouping groups having high_priority hour_microsecond hour_minute hour_second if
	ignore in index infile inner inout insensitive insert int int1 int2 int3 int4 int8 integer intersect interval into io_after_gtids io_before_gtids is
	iterate join json_table key keys kill lag last_value lateral lead leading leave left like limit linear lines load localtime localtimestamp lock long
	longblob longtext loop low_priority match maxvalue mediumblob mediumint mediumtext middleint minute_microsecond minute_second mod modifies natural
	not no_write_to_binlog nth_value ntile null numeric of on optimize optimizer_costs option optionally or order out outer outfile over partition
	percent_rank precision primary procedure purge range rank read reads read_write real recursive references regexp release rename repeat replace
	require resignal restrict return revoke right rlike row rows row_number schema schemas second_microsecond select sensitive separator set show signal
	smallint spatial specific sql sqlexception sqlstate sqlwarning sql_big_result sql_calc_found_rows sql_small_result ssl starting stored straight_join
	system table terminated then tinyblob tinyint tinytext to trailing trigger true undo union unique unlock unsigned update usage use using utc_date
	utc_time utc_timestamp values varbinary varchar varcharacter varying virtual when where while window with write xor year_month zerofill`))

// A statement is parsed again for each such name: minQuotingAttemptCount times, and more often for up to maxQuotingBytes in all.
const (
	minQuotingAttemptCount = 8
	maxQuotingBytes        = 32 << 20
)

// parseWithQuotedKeywords parses the result of applyEdits. At a syntax error it adds an edit that quotes a word, if that lets the parser continue.
func (source *source) parseWithQuotedKeywords(ctx context.Context, options ast.ParserOptions) (ast.Statement, error) {
	for index := range source.tokens {
		// The parser may need all parts of a qualified name in quotes at once.
		isQualified := source.getToken(index-1) == "." && source.getToken(index-3) != "@" && source.tokens[index-1].end == source.tokens[index].start
		if rest := source.text[source.tokens[index].end:]; (isQualified || strings.HasPrefix(rest, ".") || strings.HasPrefix(rest, "->")) && source.isUnreservedKeyword(index) {
			source.quoteToken(index)
		}
	}
	tree, errorIndex, err := source.parseEdited(ctx, options)
	attemptCount := minQuotingAttemptCount + maxQuotingBytes/max(len(source.text), 1)
	// errorsByName has the error for which each word before a parenthesis was quoted.
	errorsByName := map[string]error{}
	// The parser may take a word for the start of a clause, and fail only at one of the next tokens.
	for index := errorIndex; err != nil && index >= errorIndex-2 && attemptCount > 0 && ctx.Err() == nil; index-- {
		if !source.isUnreservedKeyword(index) {
			continue
		}
		edits := slices.Clone(source.edits)
		source.quoteToken(index)
		attemptCount--
		if nextTree, nextIndex, nextErr := source.parseEdited(ctx, options); nextErr == nil || nextIndex > errorIndex {
			if source.getToken(index+1) == "(" {
				errorsByName[strings.ToLower(source.getToken(index))] = err
			}
			tree, errorIndex, err, index = nextTree, nextIndex, nextErr, nextIndex+1
		} else {
			source.edits = edits
		}
	}
	// A function with a syntax of its own must not become an ordinary call.
	if err == nil && len(errorsByName) > 0 && ContainsNode(tree, func(node ast.SQLNode) bool {
		if call, isCall := node.(*ast.FuncExpr); isCall && err == nil {
			err = errorsByName[call.Name.Lowered()]
		}
		return err != nil
	}) {
		return nil, err
	}
	return tree, err
}

func (source *source) quoteToken(index int) {
	source.replaceTokens(index, 1, QuoteIdentifier(source.getToken(index)))
}

// parseEdited returns the index of the token at which a syntax error has occurred, and otherwise -1.
func (source *source) parseEdited(ctx context.Context, options ast.ParserOptions) (_ ast.Statement, errorIndex int, _ error) {
	text := source.applyEdits()
	tree, err := ast.ParseWithOptions(ctx, text, options)
	cause, isSyntaxError := vterrors.AsSyntaxError(err)
	if !isSyntaxError {
		return tree, -1, err
	}
	// The position counts from 1, and is that of the character after the token.
	offset := source.findOriginalOffset(min(cause.Position, len(text)+1) - 2)
	errorIndex, _ = slices.BinarySearchFunc(source.tokens, offset, func(current token, offset int) int { return current.end - 1 - offset })
	return nil, errorIndex, err
}

// isUnreservedKeyword reports whether the token at index is a keyword of the parser that MySQL accepts as a name.
func (source *source) isUnreservedKeyword(index int) bool {
	word := strings.ToLower(source.getToken(index))
	if _, isReserved := slices.BinarySearch(reservedWords, word); word == "" || word[0] < 'a' || word[0] > 'z' || isReserved || source.getToken(index-1) == "@" {
		return false
	}
	kind, _ := ast.NewStringTokenizer(word).Scan()
	return kind != ast.ID
}
