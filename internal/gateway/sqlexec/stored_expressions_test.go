package sqlexec

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"rangefill/internal/rpc/pb"
)

func TestStoredDefinitions(t *testing.T) {
	harness := newHarness(t)
	ctx, tables := harness.NewSession(), harness.executor.cluster.Catalog
	queryRows := func(t *testing.T, statement string) []sql.Row {
		_, iterator, _, err := harness.Query(ctx, statement)
		require.NoError(t, err, "%.1000s", statement)
		rows, err := sql.RowIterToRows(ctx, iterator)
		require.NoError(t, err)
		return rows
	}
	requireErrorNumber := func(t *testing.T, number int, statement string) {
		_, _, _, err := harness.Query(ctx, statement)
		require.ErrorContains(t, err, fmt.Sprint("errno ", number))
	}
	// createOldTable publishes a descriptor without the checks of CREATE TABLE.
	createOldTable := func(t *testing.T, name, clauses string, edit func(*pb.Table)) {
		queryRows(t, "CREATE TABLE "+name+"_template ("+clauses+")")
		template, err := tables.GetTable(ctx, "d", name+"_template")
		require.NoError(t, err)
		definition := template.CloneVT()
		definition.Name = name
		edit(definition)
		_, err = tables.CreateTable(ctx, definition)
		require.NoError(t, err)
	}
	queryRows(t, "CREATE DATABASE d")
	queryRows(t, "USE d")

	t.Run("long_expressions", func(t *testing.T) {
		queryRows(t, "CREATE TABLE chains (a INT DEFAULT (1"+strings.Repeat(" + 1", 250)+"), CHECK (a = 251"+strings.Repeat(" OR a = 0", 250)+"))")
		queryRows(t, "INSERT INTO chains () VALUES ()")
		requireErrorNumber(t, 3819, "INSERT INTO chains VALUES (1)")
	})

	// The texts are those that 3bddb47 stores.
	t.Run("old_descriptor_restores", func(t *testing.T) {
		createOldTable(t, "legacy", "id INT PRIMARY KEY, b VARBINARY(4), s CHAR(4), n INT, d DATETIME, t TIME, KEY by_date (d)", func(table *pb.Table) {
			table.Columns[1].DefaultExpression, table.Columns[2].DefaultExpression, table.Columns[3].DefaultExpression = "0x", "'\r\n\x00'", "((`id` IS NULL + '*/'))"
			table.Checks = []*pb.Check{
				{Name: strings.Repeat("t", 64) + "_chk_1", Expression: "(`b` >= 0x)", IsEnforced: true},
				{Name: "unparsable", Expression: "(NOT((`b` IS NULL = `s` IS NULL)))"},
			}
			table.Indexes[0].Parts[0].Expression = "COALESCE(d, t)"
		})
		queryRows(t, "INSERT INTO legacy (id, n, t) VALUES (1, 1, '10:00')")
		require.Len(t, queryRows(t, "SELECT * FROM information_schema.columns WHERE table_name = 'legacy'"), 6)
		require.Len(t, queryRows(t, "SELECT * FROM information_schema.check_constraints WHERE constraint_name = 'unparsable'"), 1)
		requireErrorNumber(t, 1176, "SELECT id FROM legacy FORCE INDEX (by_date)")
		text := queryRows(t, "SHOW CREATE TABLE legacy")[0][1].(string)
		require.Len(t, queryRows(t, "SHOW WARNINGS"), 3)
		require.Contains(t, text, `DEFAULT '\r\n\0'`)
		require.Contains(t, text, "_chk_1` CHECK ((`b` >= X''))")
		queryRows(t, "DROP TABLE legacy")
		queryRows(t, text)
		queryRows(t, "INSERT INTO legacy (id) VALUES (1)")
		require.Equal(t, []sql.Row{{"", "0D0A00"}}, queryRows(t, "SELECT HEX(b), HEX(s) FROM legacy"))
	})

	t.Run("old_current_timestamp_restores", func(t *testing.T) {
		createOldTable(t, "dated", "d DATE, s VARCHAR(30), f DATETIME(3)", func(table *pb.Table) {
			for _, column := range table.Columns[:3] {
				column.DefaultExpression = "CURRENT_TIMESTAMP"
			}
		})
		text := queryRows(t, "SHOW CREATE TABLE dated")[0][1].(string)
		queryRows(t, "DROP TABLE dated")
		queryRows(t, text)
		queryRows(t, "INSERT INTO dated () VALUES ()")
		require.NotContains(t, queryRows(t, "SELECT * FROM dated")[0], nil, text)
	})

	t.Run("invalid_index_blocks_only_writes", func(t *testing.T) {
		createOldTable(t, "unbound", "id INT PRIMARY KEY, n INT, UNIQUE KEY by_n ((n + 1)), KEY other ((n + 2))", func(table *pb.Table) {
			for _, index := range table.Indexes {
				index.Parts[0].Expression = "removed_function(n)"
			}
		})
		require.Empty(t, queryRows(t, "SELECT * FROM unbound"))
		require.Len(t, queryRows(t, "SELECT * FROM information_schema.tables WHERE table_name = 'unbound'"), 1)
		require.Contains(t, queryRows(t, "SHOW CREATE TABLE unbound")[0][1], "omitted as invalid: UNIQUE KEY `by_n`")
		for _, verb := range []string{"INSERT", "INSERT IGNORE", "REPLACE"} {
			requireErrorNumber(t, 1235, verb+" INTO unbound VALUES (1, 1)")
		}
		queryRows(t, "DROP INDEX by_n ON unbound")
		queryRows(t, "DROP INDEX other ON unbound")
		queryRows(t, "INSERT INTO unbound VALUES (1, 1)")
	})

	t.Run("old_expressions_accept_their_values", func(t *testing.T) {
		for index, text := range []string{"(s <> 'caf\xe9')", "(LOCATE('\xe9', s) = 0)"} {
			name := fmt.Sprint("writable", index)
			createOldTable(t, name, "id INT PRIMARY KEY, s VARCHAR(10), n INT, j JSON, KEY first_key ((id + 1)), KEY second_key ((id + 2))", func(table *pb.Table) {
				table.Columns[2].DefaultExpression, table.Columns[3].DefaultExpression, table.Indexes[0].Parts[0].Expression = text, "(0x7B7D)", text
				table.Indexes[1].Parts[0].Expression = "HOUR(s + INTERVAL 1 DAY)"
				table.Checks = []*pb.Check{{Name: name, Expression: text, IsEnforced: true}}
			})
			queryRows(t, "INSERT INTO "+name+" (id, s) VALUES (1, '2020-01-02')")
			require.Equal(t, []sql.Row{{"1{}"}}, queryRows(t, "SELECT CONCAT(n, j) FROM "+name))
			queryRows(t, "DELETE FROM "+name)
		}
	})

	t.Run("column_limit", func(t *testing.T) {
		const columnCount = 4096
		columns := make([]string, columnCount)
		for index := range columns {
			columns[index] = fmt.Sprintf("c%d INT", index)
		}
		requireErrorNumber(t, 1117, "CREATE TABLE too_wide (extra INT, "+strings.Join(columns, ",")+")")
		queryRows(t, "CREATE TABLE widest ("+strings.Join(columns, ",")+")")
		createOldTable(t, "wider", "id INT PRIMARY KEY DEFAULT 1, c INT", func(table *pb.Table) {
			for index := range columnCount {
				table.Columns = append(table.Columns, table.Columns[1].CloneVT())
				table.Columns[2+index].Name = fmt.Sprint("c", index)
			}
		})
		for _, name := range []string{"widest", "wider"} {
			queryRows(t, "INSERT INTO "+name+" (c4095) VALUES (1)")
			queryRows(t, "UPDATE "+name+" SET c4095 = c4095 + 1")
			queryRows(t, "CREATE INDEX last_column ON "+name+" (c4095)")
			require.Equal(t, []sql.Row{{nil, int32(2)}}, queryRows(t, "SELECT c0, c4095 FROM "+name+" FORCE INDEX (last_column) WHERE c4095 = 2"))
		}
	})
}
