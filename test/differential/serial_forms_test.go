package differential

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// drawSerialTables returns one of several layouts, because a plan decides what a statement reads.
func drawSerialTables(random *rand.Rand) []string {
	drawIndex := func() string {
		return []string{"", ", KEY (k)", ", KEY (k, v)", ", KEY (k DESC), KEY (v)"}[random.IntN(4)]
	}
	return []string{
		"CREATE TABLE a (id INT PRIMARY KEY, k INT, u INT UNIQUE, v INT" + drawIndex() + ")",
		"CREATE TABLE b (id BIGINT PRIMARY KEY, k BIGINT NOT NULL, u INT UNIQUE, v INT" + drawIndex() + ")",
		"CREATE TABLE parents (id INT PRIMARY KEY)",
		"CREATE TABLE children (id INT PRIMARY KEY, parent_id INT, FOREIGN KEY (parent_id) REFERENCES parents (id)" + []string{")", " ON DELETE CASCADE)"}[random.IntN(2)],
		"CREATE TABLE accounts (id INT PRIMARY KEY, number INT UNIQUE, balance INT)",
		"CREATE TABLE jobs (id INT PRIMARY KEY, k INT" + []string{")", ", KEY (k))"}[random.IntN(2)],
	}
}

var serialRows = map[string]string{
	"a":        "(0, 0, 0, 0), (2, 1, 2, 1), (4, 1, NULL, 2)",
	"b":        "(1, 0, 1, 1), (2, 2, 2, 0), (3, 2, 3, 2)",
	"parents":  "(0), (1), (2)",
	"children": "(0, 0), (1, 1)",
	"accounts": "(0, 0, 0), (1, 1, 0)",
	"jobs":     "(0, 9)",
}

// serialTables are in the order of their insertion.
var serialTables = []string{"a", "b", "parents", "children", "accounts", "jobs"}

// A form is one or several statements. It has a table in place of $t, the other one for $o, a condition for $c, a number for $n, one number
// for all $m, a value that no other form has for $f, and an account for $a. The answer of a statement that starts with ~ is not compared.
var (
	tableForms = []string{
		"SELECT * FROM $t WHERE $c ORDER BY id FOR UPDATE",
		"SELECT * FROM $t WHERE $c ORDER BY id FOR SHARE",
		"SELECT id FROM $t WHERE $c ORDER BY id LIMIT 1 FOR UPDATE",
		"SELECT COUNT(*) INTO @c FROM $t WHERE $c FOR UPDATE; INSERT INTO $t SELECT $f, $n, NULL, @c",
		"SELECT COUNT(*) INTO @c FROM $t WHERE $c FOR UPDATE; UPDATE $o SET v = @c WHERE id = $n",
		"SET @c = (SELECT COUNT(*) FROM $t WHERE $c); UPDATE $o SET k = @c WHERE $c",
		"UPDATE $t SET v = (v + 1) % 4 WHERE $c",
		"UPDATE $t SET k = $n WHERE $c",
		"UPDATE $t SET v = $n WHERE $c",
		"UPDATE $t SET v = $n WHERE $c ORDER BY id LIMIT 1",
		"UPDATE $t SET u = $n WHERE id = $n",
		"UPDATE IGNORE $t SET u = $n WHERE id = $n",
		"UPDATE $t SET id = $n WHERE u = $n",
		"UPDATE $t SET v = (SELECT COUNT(*) FROM $o WHERE $c) WHERE id = $n",
		"UPDATE $t SET v = (SELECT MAX(v) FROM $o WHERE id = $n) WHERE $c",
		"UPDATE $t SET k = $n WHERE v IN (SELECT v FROM $o WHERE $c)",
		"UPDATE $t SET v = $n WHERE k = (SELECT k FROM $o WHERE id = $n FOR SHARE)",
		"UPDATE $t JOIN $o ON $o.u = $t.k SET $t.v = $o.v",
		"DELETE $t FROM $t JOIN $o ON $o.id = $t.v WHERE $o.k = $n",
		"DELETE FROM $t WHERE $c",
		"DELETE FROM $t WHERE k = $n AND NOT EXISTS (SELECT 1 FROM $o WHERE $o.v = $t.v)",
		"INSERT INTO $t VALUES ($n, $n, $n, $n)",
		"INSERT INTO $t VALUES ($f, $n, NULL, $n)",
		"INSERT INTO $t VALUES ($f, $n, $n, $n)",
		"INSERT IGNORE INTO $t VALUES ($n, $n, NULL, $n), ($n, $n, $n, $n)",
		"INSERT IGNORE INTO $t VALUES ($f, $n, $m, $n); UPDATE $t SET v = (v + 1) % 4 WHERE u = $m",
		"INSERT INTO $t VALUES ($n, $n, $n, $n) ON DUPLICATE KEY UPDATE v = (v + 1) % 4",
		"REPLACE INTO $t VALUES ($n, $n, $n, $f)",
		"INSERT IGNORE INTO $t SELECT id, k, NULL, v FROM $o WHERE $c",
		"INSERT IGNORE INTO $o SELECT id + 5, k, NULL, v FROM $t WHERE k = $m; DELETE FROM $t WHERE k = $m",
		"INSERT INTO $t SELECT $f, $m, NULL, 1 FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM $t WHERE k = $m AND v = 1)",
		"INSERT INTO $t SELECT $f, $m, NULL, COALESCE(MAX(v), 0) + 1 FROM $t WHERE k = $m",
		"UPDATE $t SET v = 3 WHERE k = $m; UPDATE $t SET v = 2 WHERE k = $m",
		"SAVEPOINT s; UPDATE $t SET v = 3 WHERE k = $m; ROLLBACK TO s; UPDATE $t SET v = 3 WHERE k = $m",
		"SAVEPOINT s; INSERT INTO $t VALUES ($n, $n, $n, $n); ROLLBACK TO s; DELETE FROM $o WHERE $c",
	}
	constraintForms = []string{
		"INSERT INTO parents VALUES ($n)",
		"DELETE FROM parents WHERE id = $n",
		"INSERT INTO children VALUES ($f, $n)",
		"INSERT IGNORE INTO children VALUES ($f, $n), ($n, $n)",
		"UPDATE children SET parent_id = $n WHERE id = $n",
		"DELETE FROM children WHERE parent_id = $n",
		"UPDATE a SET v = 3 WHERE k = $n",
		"INSERT INTO a VALUES ($f, $n, NULL, 0)",
		"SELECT COUNT(*) INTO @c FROM jobs WHERE k = 1 FOR SHARE SKIP LOCKED; INSERT INTO jobs SELECT $f, 1 FROM DUAL WHERE @c = 0",
	}
	// lockedAccountForms also have a serial order under READ COMMITTED.
	lockedAccountForms = []string{
		"UPDATE accounts SET balance = balance + 1 WHERE number = $a",
		"UPDATE accounts SET id = $f, balance = balance + 1 WHERE number = $a",
		"SET @b = (SELECT balance FROM accounts WHERE number = $a); UPDATE accounts SET balance = @b + 1 WHERE number = $a",
		"SELECT balance INTO @b FROM accounts WHERE number = $a FOR UPDATE; UPDATE accounts SET balance = @b + 1 WHERE number = $a",
	}
	// MySQL loses the updates of snapshotAccountForms, so their serial order is a promise of docs/sql.md alone.
	snapshotAccountForms = []string{
		"~SELECT balance INTO @b FROM accounts WHERE number = $a; UPDATE accounts SET balance = @b + 1 WHERE number = $a",
		"~SELECT balance INTO @b FROM accounts WHERE number = $a; DELETE FROM accounts WHERE number = $a; INSERT INTO accounts VALUES ($f, $a, @b + 1)",
		"~SELECT balance INTO @b FROM accounts WHERE number = $a; SELECT id FROM accounts WHERE number = $a AND balance >= 0 FOR UPDATE; " +
			"UPDATE accounts SET balance = @b + 1 WHERE number = $a",
		"~SELECT balance FROM accounts WHERE number = $a; SELECT balance INTO @b FROM accounts WHERE number = $a FOR UPDATE; " +
			"UPDATE accounts SET balance = @b + 1 WHERE number = $a",
	}
	serialConditions = []string{"id = $n", "id IN ($n, $n)", "id > $n", "k = $n", "k = $n", "u = $n", "v = $n", "k = $n AND v = $n", "k BETWEEN $n AND $n"}
)

// drawSerialTransactions returns two or three transactions whose forms use the same tables, and those tables.
func drawSerialTransactions(random *rand.Rand) ([]*serialTransaction, []string) {
	transactions, freshValue := make([]*serialTransaction, 2+random.IntN(2)), 100
	family, tables := random.IntN(8), []string{"a", "b"}
	for index := range transactions {
		transaction, forms := &serialTransaction{isolation: "REPEATABLE READ"}, tableForms
		switch {
		case family == 0:
			forms, tables = constraintForms, []string{"a", "parents", "children", "jobs"}
		case family == 1 && random.IntN(3) == 0:
			forms, tables, transaction.isolation = lockedAccountForms, []string{"accounts"}, "READ COMMITTED"
		case family == 1:
			forms, tables = slices.Concat(lockedAccountForms, snapshotAccountForms), []string{"accounts"}
		case random.IntN(10) == 0:
			transaction.isolation = "SERIALIZABLE"
		}
		for range 1 + random.IntN(3) {
			freshValue++
			transaction.addStatements(fillForm(random, forms[random.IntN(len(forms))], freshValue))
		}
		transaction.isAutocommit, transactions[index] = len(transaction.steps) == 1 && random.IntN(2) == 0, transaction
	}
	return transactions, tables
}

func fillForm(random *rand.Rand, form string, freshValue int) []string {
	tables := []string{"ab", "ba"}[random.IntN(2)]
	for strings.Contains(form, "$c") {
		form = strings.Replace(form, "$c", serialConditions[random.IntN(len(serialConditions))], 1)
	}
	for strings.Contains(form, "$n") {
		form = strings.Replace(form, "$n", fmt.Sprint(random.IntN(4)), 1)
	}
	replacer := strings.NewReplacer("$t", tables[:1], "$o", tables[1:], "$m", fmt.Sprint(random.IntN(4)), "$a", fmt.Sprint(random.IntN(2)), "$f", fmt.Sprint(freshValue))
	return strings.Split(replacer.Replace(form), "; ")
}
