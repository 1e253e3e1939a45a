package differential

import (
	"cmp"
	"database/sql"
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/localcluster/clustertest"
	"rangefill/internal/operator/localcluster/mysqltest"
	"rangefill/internal/operator/sqlclient"
)

var cascadeSeedCount = flag.Uint64("cascade-seed-count", 10, "seeds of writes that read the tables into which they cascade")

const (
	writesPerCascadeSeed = 40
	cascadeUserCount     = 8
	cascadePostCount     = 10
	allCascadedRows      = "SELECT 'u', id, inviter, n FROM users UNION ALL SELECT 'p', id, author, editor FROM posts UNION ALL SELECT 'c', id, post, author FROM comments"
)

// cascadeWrite is an UPDATE or a DELETE of users that does not reach its LIMIT.
type cascadeWrite struct {
	// assignedCount is empty for a DELETE, and join for one table. An UPDATE assigns it to n, and changes the primary key.
	assignedCount, join, condition, order string
	hasListBesideSubquery                 bool
}

func (write cascadeWrite) formatStatement(condition string) string {
	switch {
	case write.assignedCount != "":
		return "UPDATE users SET n = " + write.assignedCount + ", id = id + 100 WHERE " + condition + write.order
	case write.join != "":
		return "DELETE users FROM users " + write.join + " WHERE " + condition
	}
	return "DELETE FROM users WHERE " + condition + write.order
}

// A write gives MySQL's rows. It may be rejected only if MySQL, writing the users one at a time, writes others than match at the start.
// An UPDATE of the primary key matches its rows at the start in MySQL too, so only its assignments may cause that.
func TestWritesBesideOwnCascades(t *testing.T) {
	reference, err := sql.Open("mysql", mysqltest.StartServer(t).FormatDSN())
	require.NoError(t, err)
	defer reference.Close()
	cluster := clustertest.Start(t, localcluster.Config{MetaCount: 1, StoreCount: 3, WorkerCount: 1, GatewayCount: 1})
	gateway, err := sqlclient.Open(cluster.GetAddresses(node.RoleGateway), cluster.CertsDirectory)
	require.NoError(t, err)
	defer gateway.Close()
	counts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*cascadeSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			trial := &foreignKeyTrial{changeTrial: changeTrial{T: t, changeGenerator: changeGenerator{schema: newSchema(seed)}}, outcomeCounts: map[uint16]int{}}
			trial.openSessions(fmt.Sprint("cascades", seed), reference, gateway)
			trial.createCascadingTables()
			for range writesPerCascadeSeed {
				counts[trial.compareCascadeWrite(trial.makeCascadeWrite())]++
			}
		})
	}
	t.Log(counts)
	assert.Greater(t, counts["equal"], 2*counts["rejected"])
	assert.Positive(t, counts["rejected"])
}

func (trial *foreignKeyTrial) createCascadingTables() {
	makeKey := func(column, parent string) string {
		return fmt.Sprintf(", FOREIGN KEY (%s) REFERENCES %s (id) ON DELETE %s ON UPDATE CASCADE", column, parent, trial.pickText("CASCADE", "CASCADE", "SET NULL"))
	}
	makeRows := func(rowCount, firstMaximum, secondMaximum int) string {
		makeValue := func(maximum int) string {
			if trial.isDrawn(15) {
				return "NULL"
			}
			return fmt.Sprint(1 + trial.IntN(maximum))
		}
		rows := make([]string, rowCount)
		for index := range rows {
			rows[index] = fmt.Sprintf("(%d, %s, %s)", index+1, makeValue(firstMaximum), makeValue(secondMaximum))
		}
		return strings.Join(rows, ", ")
	}
	for _, text := range []string{
		"CREATE TABLE users (id INT PRIMARY KEY, inviter INT, n INT" + trial.pickOptional(40, makeKey("inviter", "users")) + ")",
		"CREATE TABLE posts (id INT PRIMARY KEY, author INT, editor INT" + makeKey("author", "users") + trial.pickOptional(70, makeKey("editor", "users")) + ")",
		"CREATE TABLE comments (id INT PRIMARY KEY, post INT, author INT" + makeKey("post", "posts") + makeKey("author", "users") + ")",
		"CREATE VIEW all_comments AS SELECT post, author FROM comments",
		"CREATE VIEW threads AS SELECT comments.post, posts.author FROM comments JOIN posts ON post = posts.id",
		"CREATE VIEW outer_threads AS SELECT comments.post, posts.author FROM posts LEFT JOIN comments ON post = posts.id",
		"SET foreign_key_checks = 0",
		"INSERT INTO users VALUES " + makeRows(cascadeUserCount, cascadeUserCount, 4),
		"SET foreign_key_checks = 1",
		"INSERT INTO posts VALUES " + makeRows(cascadePostCount, cascadeUserCount, cascadeUserCount),
		"INSERT INTO comments VALUES " + makeRows(14, cascadePostCount, cascadeUserCount),
	} {
		require.True(trial, trial.compareOutcomes(text, false), text)
	}
}

func (trial *foreignKeyTrial) deletesInvitedUsers() bool {
	return strings.Contains(trial.script[0], "ON DELETE CASCADE")
}

// makeCorrelatedRows returns the FROM and the WHERE of a subquery.
func (trial *foreignKeyTrial) makeCorrelatedRows() string {
	return trial.pickText(
		"posts WHERE author = users.id", "posts WHERE editor = users.id", "posts WHERE author < users.id AND editor IS NULL", "comments WHERE author = users.id",
		"comments WHERE author = users.inviter", "all_comments WHERE author = users.id", "threads WHERE author = users.id", "outer_threads WHERE author = users.id AND post IS NULL",
		"posts JOIN comments ON post = posts.id WHERE posts.author = users.id", "posts LEFT JOIN comments ON post = posts.id WHERE editor = users.id AND post IS NULL",
		"posts WHERE author = users.id AND NOT EXISTS (SELECT 1 FROM comments WHERE post = posts.id)", "posts WHERE editor = users.id AND id IN (SELECT post FROM comments)",
		"posts WHERE author = users.id AND editor < 100", "comments WHERE author = users.id AND SYSDATE() > '2020-01-01'",
		"(SELECT id FROM comments WHERE author = users.id UNION SELECT id FROM posts WHERE editor = users.id) ids")
}

// makeGroupedList returns a query of one column with GROUP BY, or a UNION that has one as an operand.
func (trial *foreignKeyTrial) makeGroupedList() string {
	list := trial.pickText("SELECT editor FROM posts GROUP BY editor", "SELECT author FROM comments GROUP BY 1",
		"SELECT editor AS listed FROM posts GROUP BY listed", "SELECT comments.author FROM comments GROUP BY author") +
		trial.pickText("", " HAVING COUNT(*) = 1", " HAVING COUNT(*) > 1")
	return list + trial.pickOptional(30, " UNION SELECT author FROM posts WHERE id = 1")
}

func (trial *foreignKeyTrial) makeCascadeCondition() string {
	switch draw := trial.IntN(17); {
	case draw < 3:
		return trial.pickOptional(50, "NOT ") + "EXISTS (SELECT 1 FROM " + trial.makeCorrelatedRows() + ")"
	case draw < 6:
		return fmt.Sprintf("(SELECT COUNT(*) FROM %s) %s %d", trial.makeCorrelatedRows(), trial.pickText("=", "<", ">"), 1+trial.IntN(2))
	case draw < 9:
		return "users.id " + trial.pickOptional(40, "NOT ") + "IN (SELECT " + trial.pickOptional(30, "DISTINCT ") + trial.pickText(
			"author FROM comments WHERE id < 6", "author FROM comments WHERE author > 0", "editor FROM posts WHERE author > 3", "author FROM threads WHERE post < 5",
			"author FROM all_comments WHERE post IS NULL", "author + 1 FROM posts WHERE author > 0",
			"author FROM comments WHERE id < 4 UNION SELECT editor FROM posts WHERE editor > 4",
			"author FROM posts WHERE editor < 100 AND author > 0", "editor FROM posts WHERE editor > 0 AND SYSDATE() > '2020-01-01'") + ")"
	case draw < 12:
		return "users.id IN (" + trial.makeGroupedList() + ")"
	case draw < 16:
		return "users.id " + trial.pickText("IN", "IN", "NOT IN", "> ALL", "< ANY") + " (" + trial.pickText(
			"SELECT MAX(author) FROM comments WHERE author > 0 GROUP BY post", "SELECT MIN(editor) FROM posts WHERE editor > 0 GROUP BY author HAVING COUNT(*) = 1",
			"SELECT editor FROM posts WHERE editor > 0 GROUP BY editor", "SELECT MIN(author + 0) FROM comments",
			"SELECT COALESCE(comments.author, 0) FROM posts LEFT JOIN comments ON post = posts.id AND editor > 3",
			"SELECT author FROM posts WHERE author > 0 AND id IN (SELECT post FROM comments WHERE author > 3)",
			"SELECT editor FROM posts p WHERE editor > 0 AND NOT EXISTS (SELECT 1 FROM comments WHERE post = p.id)") + ")"
	}
	return "inviter " + trial.pickText("IS NULL", "IS NOT NULL", "< 5")
}

func (trial *foreignKeyTrial) makeCascadeWrite() cascadeWrite {
	write := cascadeWrite{condition: trial.makeCascadeCondition()}
	if trial.isDrawn(40) {
		operator, other := trial.pickText(" AND ", " OR "), trial.pickText("n = 1", "n > 1", trial.makeCascadeCondition())
		write.hasListBesideSubquery = strings.Contains(write.condition, "SELECT") && strings.Contains(other, "SELECT") &&
			strings.HasPrefix(write.condition, "users.id ") != strings.HasPrefix(other, "users.id ")
		write.condition = "(" + write.condition + operator + other + ")"
	}
	// A random value cannot be repeated, so it is accepted only in a conjunct that sees no cascade.
	if write.condition += trial.pickOptional(10, " AND users.id > -RAND()"); trial.isDrawn(5) {
		write.condition = "users.id IN (SELECT author FROM (SELECT author FROM comments WHERE id < 6 ORDER BY RAND() LIMIT 100) sample)"
	}
	switch draw := trial.IntN(10); {
	case draw == 0:
		write.assignedCount = "(SELECT COUNT(*) FROM " + trial.makeCorrelatedRows() + ")" + trial.pickOptional(40, " + LENGTH(UUID())")
	case draw == 5:
		write.assignedCount = "0"
	case draw == 1:
		write.join, write.condition = "LEFT JOIN "+trial.pickText("comments", "posts", "threads")+" joined ON joined.author = users.id", "joined.author IS "+trial.pickOptional(50, "NOT ")+"NULL"
	case draw == 2:
		write.join = "JOIN posts joined ON joined.editor = users.id"
	case draw == 3 && (!trial.deletesInvitedUsers() || !strings.Contains(write.condition, "inviter ")):
		// MySQL may read that key and sort.
		write.order = " ORDER BY id DESC LIMIT 100"
	case draw == 4 && !trial.deletesInvitedUsers():
		// After a sort, MySQL stops at a row that a cascade has deleted.
		write.order = " ORDER BY id DESC"
	}
	return write
}

// runInTransaction returns the counts of affected rows and the rows after the statements, or the number of their first error, and undoes them.
func (trial *foreignKeyTrial) runInTransaction(sessionIndex int, texts ...string) string {
	trial.queryRows(sessionIndex, "BEGIN")
	defer trial.queryRows(sessionIndex, "ROLLBACK")
	var affectedCounts []string
	for _, text := range texts {
		result, err := trial.sessions[sessionIndex].ExecContext(trial.Context(), text)
		if err != nil {
			return fmt.Sprint("error ", sqlclient.GetErrorNumber(err))
		}
		rowCount, _ := result.RowsAffected()
		affectedCounts = append(affectedCounts, fmt.Sprint(rowCount))
	}
	return fmt.Sprint(strings.Join(affectedCounts, ","), " affected: ", trial.querySortedRows(sessionIndex, allCascadedRows))
}

func (trial *foreignKeyTrial) compareCascadeWrite(write cascadeWrite) (outcome string) {
	text := write.formatStatement(write.condition)
	expected, actual := trial.runInTransaction(0, text), trial.runInTransaction(1, text)
	if actual != "error 1235" || strings.HasPrefix(expected, "error") {
		if write.order == "" && trial.deletesInvitedUsers() {
			// The key that a server reads decides whether the statement or a cascade deletes a row.
			expected, actual = strings.TrimLeft(expected, "0123456789"), strings.TrimLeft(actual, "0123456789")
		}
		// The order of the rows also decides which error comes first.
		if !strings.HasPrefix(expected, "error") || !strings.HasPrefix(actual, "error") {
			assert.Equal(trial, expected, actual, text)
		}
		return "equal"
	}
	if write.hasListBesideSubquery {
		// MySQL may read the list first and the other condition for each row, which no statement below imitates.
		return "rejected"
	}
	var serial, buffered []string
	for index := range cascadeUserCount {
		id := index + 1
		if write.order != "" {
			id = cascadeUserCount - index
		}
		condition := fmt.Sprint("users.id = ", id, " AND ", write.condition)
		row := trial.queryRows(0, "SELECT COUNT(*), MAX("+cmp.Or(write.assignedCount, "0")+") FROM users "+write.join+" WHERE "+condition)[0]
		plain, initialCondition := cascadeWrite{}, fmt.Sprint("id = ", id, " AND ", row[0])
		if write.assignedCount != "" {
			plain.assignedCount, condition = row[1], initialCondition
		}
		serial, buffered = append(serial, write.formatStatement(condition)), append(buffered, plain.formatStatement(initialCondition))
	}
	assert.NotEqual(trial, trial.runInTransaction(0, buffered...), trial.runInTransaction(0, serial...), "rejected: %s", text)
	return "rejected"
}
