package sqlexec

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"

	"rangefill/internal/sqlengine/sqlparse"
)

// BenchmarkExecution measures statements on rows that the open transaction has written, so that no
// request leaves the process.
func BenchmarkExecution(b *testing.B) {
	const rowCount = 1000
	ctx := newHarness(b).NewSession()
	session := ctx.Session.(*Session)
	executeText := func(text string) {
		statement, bindings, _, err := session.Parse(ctx, text)
		if err == nil {
			err = session.Execute(ctx, statement, bindings, discardingWriter{})
		}
		if err != nil {
			b.Fatal(text, err)
		}
	}
	for _, text := range []string{
		"CREATE DATABASE shop", "USE shop", "CREATE TABLE t (id BIGINT PRIMARY KEY, k INT, KEY (k))",
		"CREATE TABLE names (name VARCHAR(9) COLLATE utf8mb4_0900_ai_ci PRIMARY KEY)", "BEGIN",
	} {
		executeText(text)
	}
	var ids, names []any
	for id := range int64(rowCount) {
		ids, names = append(ids, id), append(names, fmt.Sprint("name ", id))
		executeText(fmt.Sprintf("INSERT INTO t VALUES (%d, 0)", id))
		executeText(fmt.Sprintf("INSERT INTO names VALUES ('name %d')", id))
	}
	makeList := func(length int) string { return "(?" + strings.Repeat(", ?", length-1) + ")" }
	for _, test := range []struct {
		name, text string
		arguments  []any
	}{
		{"select", "SELECT * FROM t WHERE id = ?", ids[7:8]},
		{"update", "UPDATE t SET k = 1 - k WHERE id = ?", ids[7:8]},
		{"integer_list_200", "SELECT * FROM t WHERE id IN " + makeList(200), ids[:200]},
		{"text_list_1000", "SELECT * FROM names WHERE name IN " + makeList(rowCount), names},
	} {
		bindings, text := Bindings{}, test.text
		for index, argument := range test.arguments {
			bindings[fmt.Sprint("v", index+1)] = expression.NewLiteral(argument, types.ApproximateTypeFromValue(argument))
			if name, isText := argument.(string); isText {
				bindings[fmt.Sprint("v", index+1)], argument = expression.NewLiteral(name, types.LongText), "'"+name+"'"
			}
			text = strings.Replace(text, "?", fmt.Sprint(argument), 1)
		}
		b.Run(test.name+"/prepared", func(b *testing.B) {
			statement, _, err := sqlparse.Parse(ctx, test.text, session.GetParserOptions())
			for b.ReportAllocs(); err == nil && b.Loop(); {
				err = session.Execute(ctx, statement, bindings, discardingWriter{})
			}
			require.NoError(b, err)
		})
		b.Run(test.name+"/text", func(b *testing.B) {
			for b.ReportAllocs(); b.Loop(); {
				executeText(text)
			}
		})
	}
}
