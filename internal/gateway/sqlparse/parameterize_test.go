package sqlparse

import (
	"testing"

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
