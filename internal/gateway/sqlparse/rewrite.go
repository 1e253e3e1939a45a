package sqlparse

import (
	"regexp"
	"slices"
	"strings"

	"rangefill/internal/gateway/sqlerror"
)

// source is a statement's text and a copy of equal length in which the contents of quotes are
// replaced with '_' and comments with spaces, so that patterns match only keywords.
type source struct {
	text, masked string
}

// maskFirstStatement splits text at the first semicolon outside quotes and comments.
func maskFirstStatement(text string) (first *source, remainder string) {
	masked := make([]byte, 0, 256)
	for len(masked) < len(text) && text[len(masked)] != ';' {
		rest := text[len(masked):]
		switch {
		case rest[0] == '\'' || rest[0] == '"' || rest[0] == '`':
			length := measureQuoted(rest)
			masked = append(append(masked, rest[0]), strings.Repeat("_", length-1)...)
			masked[len(masked)-1] = rest[0]
		case strings.HasPrefix(rest, "/*!"):
			// The parser executes a versioned comment, so only its opening is masked.
			masked = appendSpaces(masked, len(rest)-len(strings.TrimLeft(rest[3:], "0123456789")))
		case strings.HasPrefix(rest, "*/") && strings.Contains(text[:len(masked)], "/*!"):
			masked = appendSpaces(masked, 2)
		case strings.HasPrefix(rest, "/*"):
			masked = appendSpaces(masked, 2+measureThrough(rest[2:], "*/"))
		case rest[0] == '#' || strings.HasPrefix(rest, "-- ") || strings.HasPrefix(rest, "--\n"):
			masked = appendSpaces(masked, measureThrough(rest, "\n"))
		default:
			masked = append(masked, rest[0])
		}
	}
	return &source{text[:len(masked)], string(masked)}, strings.TrimSpace(strings.TrimPrefix(text[len(masked):], ";"))
}

func appendSpaces(destination []byte, count int) []byte {
	return append(destination, strings.Repeat(" ", count)...)
}

// measureQuoted returns the length of the quoted token at the start of text.
func measureQuoted(text string) int {
	for index := 1; index < len(text); index++ {
		if text[index] == text[0] {
			return index + 1
		}
		if text[index] == '\\' && text[0] != '`' {
			index++
		}
	}
	return len(text)
}

// measureThrough returns the length of text through the first delimiter, or all of it.
func measureThrough(text, delimiter string) int {
	if index := strings.Index(text, delimiter); index >= 0 {
		return index + len(delimiter)
	}
	return len(text)
}

// replaceMatches substitutes every match of pattern. getReplacement receives the original text of the
// match and of its groups.
func (source *source) replaceMatches(pattern *regexp.Regexp, getReplacement func(groups []string) string) {
	for _, match := range slices.Backward(pattern.FindAllStringSubmatchIndex(source.masked, -1)) {
		groups := make([]string, len(match)/2)
		for index := range groups {
			if match[2*index] >= 0 {
				groups[index] = source.text[match[2*index]:match[2*index+1]]
			}
		}
		replacement := getReplacement(groups)
		source.text = source.text[:match[0]] + replacement + source.text[match[1]:]
		source.masked = source.masked[:match[0]] + replacement + source.masked[match[1]:]
	}
}

// removeMariaDBComments blanks the comments that only MariaDB executes. The parser would execute
// them too, and mariadb-dump starts its output with one that is not SQL.
func (source *source) removeMariaDBComments() {
	for _, match := range mariaDBPattern.FindAllStringIndex(source.text, -1) {
		if source.masked[match[0]] == ' ' {
			source.text = source.text[:match[0]] + "/*  " + source.text[match[1]:]
		}
	}
}

var (
	mariaDBPattern    = regexp.MustCompile(`/\*M!`)
	indexDDLPattern   = regexp.MustCompile(`(?i)^\s*(CREATE\s+(\w+\s+)?|DROP\s+)INDEX\b`)
	alterTablePattern = regexp.MustCompile(`(?i)^\s*ALTER\s+TABLE\b`)
	optionPattern     = regexp.MustCompile(`(?i)\b(ALGORITHM|LOCK)\s*=?\s*\b(DEFAULT|INPLACE|INSTANT|COPY|NOCOPY|NONE|SHARED|EXCLUSIVE)\b`)
	visibilityPattern = regexp.MustCompile("(?i)\\bALTER\\s+INDEX\\s+((?:`_*`)+|[^\\s`]+)\\s*(VISIBLE|INVISIBLE)\\b")
	hintPattern       = regexp.MustCompile(`(?i)\b(USE|FORCE|IGNORE)\s+(?:INDEX|KEY)\s*\(([^)]*)\)`)
	primaryPattern    = regexp.MustCompile(`(?i)(^|,)\s*PRIMARY\s*(,|$)`)
	sharePattern      = regexp.MustCompile(`(?i)\bFOR\s+SHARE\b`)
	chainPattern      = regexp.MustCompile(`(?i)\bAND\s+CHAIN\b|(COMMIT|ROLLBACK|WORK|CHAIN)\s+RELEASE\b`)
	routinePattern    = regexp.MustCompile(`(?i)^\s*(CREATE|ALTER)\s+(DEFINER\s*=\s*\S+\s+)?(TRIGGER|PROCEDURE|FUNCTION|EVENT)\b`)
	checkTablePattern = regexp.MustCompile(`(?i)^\s*CHECK\s+TABLE\b`)
	invisiblePattern  = regexp.MustCompile(`(?i)\bINVISIBLE\b`)
	partitionPattern  = regexp.MustCompile(`(?i)\bPARTITION\s+BY\b`)
)

// acceptedOption stands in an ALTER TABLE for a clause that rewriteSource has handled.
const acceptedOption = " ALGORITHM=DEFAULT "

// rewriteSource replaces MySQL syntax that the parser lacks or drops. It returns the number of
// acceptedOption clauses that it has left in the text.
func rewriteSource(source *source, statement *Statement) (optionCount int, err error) {
	source.removeMariaDBComments()
	isAlterTable := alterTablePattern.MatchString(source.masked)
	if checkTablePattern.MatchString(source.masked) {
		return 0, sqlerror.NewNotSupported("CHECK TABLE; run `rangefill index verify`")
	}
	if routinePattern.MatchString(source.masked) {
		return 0, sqlerror.NewNotSupported("triggers, stored routines and events")
	}
	if !isAlterTable && !indexDDLPattern.MatchString(source.masked) {
		source.replaceMatches(hintPattern, func(groups []string) string {
			if strings.TrimSpace(groups[2]) == "" && strings.EqualFold(groups[1], "USE") {
				groups[2] = "PRIMARY"
			}
			return groups[1] + " INDEX (" + primaryPattern.ReplaceAllString(groups[2], "$1`PRIMARY`$2") + ")"
		})
		source.replaceMatches(sharePattern, func([]string) string { return "LOCK IN SHARE MODE" })
		return 0, nil
	}
	source.replaceMatches(optionPattern, func(groups []string) string {
		if !slices.Contains([]string{"DEFAULT", "INPLACE", "NONE"}, strings.ToUpper(groups[2])) {
			err = sqlerror.NewNotSupported("%s=%s; every index is built online", groups[1], groups[2])
		}
		if !isAlterTable {
			return ""
		}
		optionCount++
		return acceptedOption
	})
	source.replaceMatches(visibilityPattern, func(groups []string) string {
		name := groups[1]
		if name[0] == '`' {
			name = strings.ReplaceAll(name[1:len(name)-1], "``", "`")
		}
		change := VisibilityChange{IndexName: name, IsInvisible: strings.EqualFold(groups[2], "INVISIBLE")}
		statement.VisibilityChanges = slices.Insert(statement.VisibilityChanges, 0, change)
		optionCount++
		return acceptedOption
	})
	return optionCount, err
}
