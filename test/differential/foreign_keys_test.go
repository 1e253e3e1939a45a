package differential

import (
	"database/sql"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/operator/localcluster/replicatest"
	"rangefill/internal/operator/sqlclient"
)

var (
	foreignKeySeedCount  = flag.Uint64("foreign-key-seed-count", 6, "seeds of tables with foreign keys")
	foreignKeyWriteCount = flag.Int("foreign-key-writes", 250, "statements for each of those seeds")
)

const relatedTableCount = 3

// foreignKeyTrial sends each statement to MySQL and to the cluster.
type foreignKeyTrial struct {
	changeTrial
	database string
	// isText makes all columns strings, in which letter case is not significant.
	isText bool
	// isRelated is indexed by child and parent.
	isRelated [relatedTableCount][relatedTableCount]bool
	// outcomeCounts is indexed by MySQL's error number, or by 0 for a write that has changed a row.
	outcomeCounts map[uint16]int
}

// checkForeignKeys runs testdata/foreign_keys.sql, and random writes and changes on tables with random foreign keys.
func checkForeignKeys(t *testing.T, reference, gateway *sql.DB, replica *replicatest.Replica) {
	var group errgroup.Group
	group.SetLimit(2 * *workerCount)
	startTrial := func(database string, seed uint64, run func(*foreignKeyTrial)) {
		group.Go(func() error {
			t.Run(database, func(t *testing.T) {
				trial := &foreignKeyTrial{changeTrial: changeTrial{T: t, changeGenerator: changeGenerator{schema: newSchema(seed)}}, database: database, outcomeCounts: map[uint16]int{}}
				trial.openSessions(database, reference, gateway)
				run(trial)
				replica.RequireEqualDatabase(t, gateway, database)
			})
			return nil
		})
	}
	script, err := os.ReadFile("testdata/foreign_keys.sql")
	require.NoError(t, err)
	for index, section := range strings.Split(strings.TrimSpace(string(script)), "\n\n") {
		startTrial(fmt.Sprint("section", index), 0, func(trial *foreignKeyTrial) { trial.runSection(section) })
	}
	for seed := *firstSeed; seed < *firstSeed+*foreignKeySeedCount; seed++ {
		startTrial(fmt.Sprint("related", seed), seed, (*foreignKeyTrial).runRandomStatements)
	}
	require.NoError(t, group.Wait())
}

func (trial *foreignKeyTrial) runSection(section string) {
	for line := range strings.SplitSeq(strings.ReplaceAll(section, "$DATABASE", trial.database), "\n") {
		switch {
		case strings.HasPrefix(line, "--"):
		case strings.HasPrefix(line, "SELECT"):
			assert.ElementsMatch(trial, trial.queryRows(0, line), trial.queryRows(1, line), line)
		default:
			if trial.compareOutcomes(line, false) && slices.Contains([]string{"CREATE", "ALTER", "RENAME", "DROP"}, strings.Fields(line)[0]) {
				trial.compareConstraints(line)
			}
		}
	}
}

// compareOutcomes reports whether the statement has succeeded. With mayViolateSeveral, one violated key or foreign key may stand for another.
func (trial *foreignKeyTrial) compareOutcomes(text string, mayViolateSeveral bool) bool {
	var numbers [2]uint16
	var rowCounts [2]int64
	var errs [2]error
	trial.script = append(trial.script, text)
	// MySQL has no foreign keys on partitioned tables.
	unsharded, _, _ := strings.Cut(text, " PARTITION BY")
	for index, sent := range []string{unsharded, text} {
		result, err := trial.sessions[index].ExecContext(trial.Context(), sent)
		if errs[index], numbers[index] = err, sqlclient.GetErrorNumber(err); err == nil {
			rowCounts[index], _ = result.RowsAffected()
		}
		if numbers[0] == 1761 && strings.Contains(text, "IGNORE") {
			// InnoDB cascades before it finds the duplicate parent row that IGNORE would skip.
			return false
		}
	}
	if numbers[0] != 0 || rowCounts[0] > 0 {
		trial.outcomeCounts[numbers[0]]++
	}
	if violations := []uint16{1062, 1451, 1452, 1761}; !mayViolateSeveral || !slices.Contains(violations, numbers[0]) || !slices.Contains(violations, numbers[1]) {
		assert.Equal(trial, numbers[0], numbers[1], "%s: err=%v, expected %v", text, errs[1], errs[0])
	}
	if slices.Contains([]string{"INSERT", "REPLACE", "UPDATE", "DELETE"}, strings.Fields(text)[0]) {
		assert.Equal(trial, rowCounts[0], rowCounts[1], "affected rows of %s", text)
	}
	return errs[0] == nil
}

func (trial *foreignKeyTrial) compareConstraints(cause string) {
	for _, text := range []string{
		"SELECT constraint_name, unique_constraint_name, update_rule, delete_rule, table_name, referenced_table_name FROM information_schema.referential_constraints WHERE constraint_schema = DATABASE()",
		"SELECT * FROM information_schema.key_column_usage WHERE table_schema = DATABASE()",
		"SELECT * FROM information_schema.table_constraints WHERE table_schema = DATABASE()",
		"SELECT table_name, index_name, seq_in_index, column_name FROM information_schema.statistics WHERE table_schema = DATABASE()",
	} {
		require.Equal(trial, trial.querySortedRows(0, text), trial.querySortedRows(1, text), "after %s: %s", cause, text)
	}
}

func (trial *foreignKeyTrial) querySortedRows(sessionIndex int, text string) string {
	rows := trial.queryRows(sessionIndex, text)
	slices.SortFunc(rows, slices.Compare)
	return fmt.Sprint(rows)
}

func (trial *foreignKeyTrial) runRandomStatements() {
	columnType := "int"
	if trial.isText = trial.isDrawn(30); trial.isText {
		columnType = "varchar(36)"
	}
	var queries []string
	trial.compareOutcomes("SET foreign_key_checks = 0", false)
	for index := range relatedTableCount {
		definition := fmt.Sprintf("CREATE TABLE t%d (id %[2]s PRIMARY KEY, u %[2]s, a %[2]s, b %[2]s, n int, UNIQUE (u), UNIQUE pair (id, u)", index, columnType)
		for _, column := range []string{"a", "b"} {
			if trial.isDrawn(15 + 35*index) {
				definition += ", " + trial.makeForeignKey(index, column)
			}
		}
		trial.compareOutcomes(definition+")"+trial.pickOptional(25, " PARTITION BY KEY () PARTITIONS 3"), false)
		queries = append(queries, fmt.Sprintf("SELECT %d, t.* FROM t%[1]d t", index))
	}
	trial.compareOutcomes("SET foreign_key_checks = 1", false)
	allRows := strings.Join(queries, " UNION ALL ")
	for count := 0; count < *foreignKeyWriteCount && !trial.Failed(); count++ {
		text := trial.makeRelatedWrite()
		if index := trial.IntN(relatedTableCount); count%100 == 99 {
			text = fmt.Sprintf("ALTER TABLE t%d ADD %s", index, trial.makeForeignKey(index, "b"))
		}
		trial.compareOutcomes(text, true)
		require.Equal(trial, trial.querySortedRows(0, allRows), trial.querySortedRows(1, allRows), text)
	}
	trial.compareOutcomes("COMMIT", false)
	trial.compareConstraints("the last statement")
	trial.Logf("statements by error number: %v", trial.outcomeCounts)
}

func (trial *foreignKeyTrial) pickText(texts ...string) string { return texts[trial.IntN(len(texts))] }

// makeForeignKey mostly references an earlier table, and mostly with column.
func (trial *foreignKeyTrial) makeForeignKey(childIndex int, column string) string {
	parentIndex, actions := trial.IntN(max(childIndex, 1)), []string{"RESTRICT", "NO ACTION", "CASCADE", "CASCADE", "CASCADE", "SET NULL", "SET NULL"}
	if trial.isDrawn(25) {
		parentIndex = trial.IntN(relatedTableCount)
	}
	parentColumns := trial.pickText("id", "id", "u")
	switch draw := trial.IntN(10); {
	case draw == 0 && parentIndex < childIndex:
		column, actions = "id", actions[:5]
	case draw == 1 && parentIndex != childIndex:
		column = "u"
	case draw == 2:
		column, parentColumns = "a, b", "id, u"
	}
	// InnoDB cascades an update before it has stored the parent's new value, so a second constraint on the column may miss that.
	if trial.isRelated[childIndex][parentIndex] {
		return fmt.Sprintf("KEY (n, %s)", column)
	}
	trial.isRelated[childIndex][parentIndex] = true
	return fmt.Sprintf("FOREIGN KEY (%s) REFERENCES t%d (%s) ON DELETE %s ON UPDATE %s", column, parentIndex, parentColumns, trial.pickText(actions...), trial.pickText(actions...))
}

func (trial *foreignKeyTrial) makeKeyValue(nullPercent int) string {
	const valueCount = 9
	switch {
	case trial.isDrawn(nullPercent):
		return "NULL"
	case trial.isText:
		return fmt.Sprintf("'%s%d'", trial.pickText("k", "k", "K"), trial.IntN(valueCount))
	}
	return fmt.Sprint(trial.IntN(valueCount))
}

// makeRelatedWrite fixes the order of the rows, and selects them only by a column that no action changes.
func (trial *foreignKeyTrial) makeRelatedWrite() string {
	table, ignore := fmt.Sprint("t", trial.IntN(relatedTableCount)), trial.pickOptional(30, "IGNORE ")
	var rows []string
	for range 1 + trial.IntN(2)*trial.IntN(5) {
		rows = append(rows, fmt.Sprintf("(%s, %s, %s, %s, %d)", trial.makeKeyValue(0), trial.makeKeyValue(30), trial.makeKeyValue(25), trial.makeKeyValue(40), trial.IntN(6)))
	}
	values, column := "INTO "+table+" VALUES "+strings.Join(rows, ", "), trial.pickText("id", "u", "a", "b")
	assignment := column + " = " + trial.makeKeyValue(15*(2-len(column)))
	condition := fmt.Sprintf(" WHERE n %s %d ORDER BY id%s", trial.pickText("=", "=", "<"), trial.IntN(6), trial.pickOptional(30, " DESC"))
	switch draw := trial.IntN(100); {
	case draw < 30:
		return "INSERT IGNORE " + values
	case draw < 42:
		return "INSERT " + values
	case draw < 52:
		return "REPLACE " + values
	case draw < 62:
		return "INSERT " + ignore + values + " ON DUPLICATE KEY UPDATE " + assignment
	case draw < 84:
		return "UPDATE " + ignore + table + " SET " + assignment + condition
	case draw < 94:
		return "DELETE FROM " + table + condition
	}
	return trial.pickText("BEGIN", "BEGIN", "COMMIT", "COMMIT", "ROLLBACK", "SAVEPOINT s", "ROLLBACK TO s")
}
