package sqlparse

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"
)

func TestParameterizeReplacesLiterals(t *testing.T) {
	for text, expected := range map[string][]any{
		"SELECT 1, t.from + 2 FROM t1 WHERE a=-3 AND `b 4` = 'x' ORDER BY 1;": {"SELECT 1, t.from + 2 FROM t1 WHERE a=? AND `b 4` = ? ORDER BY 1", int64(-3), "x"},
		"/* 7 */update t SET a = a -1/* '8' */LIMIT 2":                        {" update t SET a = a -? LIMIT 2", int64(1)},
		"INSERT INTO t VALUES ('', NULL, '?;--')":                             {"INSERT INTO t VALUES (?, NULL, ?)", "", "?;--"},
	} {
		template, values, ok := Parameterize(nil, text)
		require.True(t, ok, text)
		require.Equal(t, expected, append([]any{string(template)}, values...))
	}
}

func TestParameterizeRejectsOtherTokens(t *testing.T) {
	for _, suffix := range []string{
		"1.5", ".5", "1e3", "0x1f", "9223372036854775808", "X'00'", `'a\'b'`, "'a''b'", `"a"`, "_binary 'a'", "?", ":v1", "@a", "'a", "`a", "/*",
		"1 /*! + 1 */", "1 /*M! + 1 */", "1 -- 2", "1 # 2", "1; SELECT 2",
	} {
		_, _, ok := Parameterize(nil, "DELETE FROM t WHERE a = "+suffix)
		require.False(t, ok, suffix)
	}
	for _, text := range []string{"", "SET a = 1", "(SELECT 1)"} {
		_, _, ok := Parameterize(nil, text)
		require.False(t, ok, text)
	}
}

// listLiterals returns the integers, without their signs, and the strings that the parser finds in
// text. Each parameter takes the next of values.
func listLiterals(text string, values []any) (literals []string) {
	tokenizer := ast.NewStringTokenizer(text)
	for kind, content := tokenizer.Scan(); kind != 0 && kind != ast.LEX_ERROR; kind, content = tokenizer.Scan() {
		switch {
		case kind == ast.STRING:
			literals = append(literals, strconv.Quote(string(content)))
		case kind == ast.INTEGRAL:
			literals = append(literals, strings.TrimLeft(string(content), "-0"))
		case kind == ast.VALUE_ARG && len(values) > 0:
			literals, values = append(literals, strings.TrimLeft(fmt.Sprintf("%#v", values[0]), "-0")), values[1:]
		}
	}
	return slices.Concat(literals, make([]string, len(values)))
}

// FuzzParameterize expects that a template which the plan cache accepts has the literals of its text.
func FuzzParameterize(f *testing.F) {
	f.Add("SELECT 1, t.from + 2 FROM t1 WHERE a=-3 AND `b 4` = 'x' ORDER BY 1;")
	f.Add("/* 7 */update t SET a = a -1/* '8' */LIMIT 2")
	f.Add("INSERT INTO t VALUES ('', NULL, '?;--')")
	f.Fuzz(func(t *testing.T, text string) {
		template, values, ok := Parameterize(nil, text)
		if !ok {
			return
		}
		if statement, _, err := Parse(t.Context(), string(template), ast.ParserOptions{}); err == nil && statement.IsCacheable {
			require.Equal(t, listLiterals(text, nil), listLiterals(string(template), values), "template=%q", template)
		}
	})
}
