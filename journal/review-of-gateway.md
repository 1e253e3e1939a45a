# Review of the gateway

The gateway's handshake, command loop, privilege checks, planner, evaluator and admission queues were all replaced after 22dcf4d.
This review read them independently of their authors, and tried each suspicion on a local cluster.

## Coverage

| Package | Read line by line | Not read |
|---|---|---|
| `gateway` | Connections, commands, prepared statements, cursors, results, both queues, the watchdog | `gateway.go`, `parameters.go`, sockets |
| `wire` | All but one file | `reply.go` |
| `sqlexec`, `sqlmemory`, `namedlock` | Accounts, privileges, sessions, plans, forwarding, transactions, DDL, budgets, locks | `createindex.go` |
| `gateway/query` | Binding of queries and writes, subqueries, common tables, join planning, sorts | Windows, aggregates, set operations, `JSON_TABLE`, the join and access operators |
| `sqlengine/scalar` | Binding, calls, comparisons, JSON, patterns, most string functions | Arithmetic, conversions, collations, dates |
| Others | `READ COMMITTED` and row locks in `txn`; the limits of `sqlparse` | `accesspath`, `scalarv1`, the forwarding router, most of `sqltable` and `sqlparse` |

Of the dependencies, only the engine's `SHOW COLUMNS` was read. The wire protocol, logins and forwarded statements were read but not probed beyond their tests.

## Access

No statement gave access beyond its grants. An account with `INSERT`, `UPDATE` and `DELETE` but no `SELECT` tried about 100: subqueries in every
kind of `SHOW` and `SET`, outer references through derived tables, `JSON_TABLE`, `VALUES` and windows, upserts, DDL, account statements, and every table of
`information_schema`. Named, prepared and cached plans and cursors all failed after `REVOKE`, `DROP ROLE` and `DROP USER`.

Three lesser points remain. Every account can list the table names of `mysql`. A failed `UNIQUE` build quotes duplicates to an account with only `INDEX`.
An open session of a dropped account gains the grants of a new account of that name, as it does in MySQL 8.4, so `KILL` it first.

## Time and memory

`KILL`, timeouts, disconnects and the memory watchdog all do one thing: they cancel a context. Operators checked it between rows, but nothing did
within a row or during binding. Of 31 probes that needed no privilege or only `SELECT`, 21 still ran after 3 s in a session with `max_execution_time=300`, or took a
gateway with `--max-heap-bytes 512MiB` past 2 GB. Afterwards none did: the slowest ended after 2.8 s, and the largest process had 877 MB. Six were repeated
without the timeout, and stayed below 970 MB. These are single measurements on a loaded 32-core host. `TestStatementsHaveBoundedTimeAndMemory` has smaller forms of most.

| Cause | Trigger | Fix |
|---|---|---|
| Binding never checked the context | Common tables that each join the previous one twice; 4,000 keys in `GROUP BY` | A check per node. A cancelled binding is never cached. |
| An expansion shares its operand, so traversals are exponential | 40 nested `BETWEEN`, `NULLIF`, `CASE` or row comparisons, in about 1 KB | Error 1436 above 65,536 repeated nodes |
| The left operand was evaluated several times | 40 nested `IN (SELECT ...)` | A nested one reads the saved value |
| One row held many large values | 200 `REPEAT` calls as columns, arguments or keys | A check after each large value; result rows are charged |
| JSON had no size limit, and its elements are shared | `SET @j = JSON_ARRAY(@j)`; nested `JSON_EXTRACT(j, '$', '$')`, which also passed the depth limit | One bounded measurement of depth and size |
| Package `regexp` cannot be interrupted | Counted repetitions; many groups | `REGEXP` reads through a cancellable reader. The other functions, which need every match, have a limit on their worst case. |
| Memory outside the budget | User variables, `PREPARE`, system variables, the changed rows of a statement or an open transaction | Charged, or limited in length |

A second set of 19 probes, on the fixed code, found three more: subqueries in `SHOW`, which the engine planned and which are now rejected; `GROUP_CONCAT`, now cut at
64 MiB; and `REGEXP_REPLACE` with a pattern that rescans the text for each match. That now checks the context whenever the number of matches has doubled, so it may still be slow to stop.

Reading found two more gaps. The watchdog skipped `EXPLAIN ANALYZE`, `SHOW` and `COM_STMT_PREPARE`, and the wait for admission lay outside the statement, where
neither `KILL QUERY` nor the timeout reached it.

Still outside the budget: the copies that a commit makes. Parsing one JSON text, or
computing the weights of one string, cannot be interrupted, and takes seconds and many times its size at 64 MiB.

## Compatibility with 22dcf4d

About 130 statements in the style of common drivers and ORMs ran on both versions.

| Finding | Outcome |
|---|---|
| `CONVERT_TZ` rejected named zones, although the manual offers it in place of `time_zone` | Restored outside index expressions. Skipped and repeated times agree with MySQL 8.4. |
| `LIKE ? ESCAPE ?` could not be prepared, because an unbound parameter counted as NULL | Parameters are checked at execution |
| A stored default or `CHECK` with a rejected function made `SHOW CREATE TABLE` and `information_schema.columns` fail | The engine prints stored expressions without binding them |
| `SHOW COLUMNS` quoted defaults and reported a wrong collation | Corrected. `information_schema.columns` still prints a `DATE` default with a time. |
| `RAND(seed)`, `JSON_SEARCH` and `SOUNDEX` are rejected | Named in the changelog |

## READ COMMITTED

Five interleavings lost no update and left the index consistent. A transaction fails with 1213 if it writes a row that another committed after its own first write,
even though it has read that version. Until such a commit fails, a scan of the primary key can show its row and another's with the same unique value.

## Second reading

Another reader went through the fixes above, `namedlock` and the read validation of `SERIALIZABLE`, and found
no wrong answer. By reading, a statement that releases its last named lock and then waits for another keeps the first until it ends, and
joins no deadlock check. Such a cycle ends only by a timeout.

The rules for quotients did give wrong answers. `x = (SELECT MAX(x) FROM d)` and `x IN (SELECT x FROM d)` matched no row, because only the subquery rounded its value.
Both sides are now rounded, and the 19 such queries in `quotients.sql` agree with MySQL 8.4. Quotients that differ only beyond their scale are then equal, which in MySQL depends on the plan. A [later audit](promise-audit.md#failures) showed that this holds only for `IN`, and restored the digits elsewhere.

## Third reading

It covered `gateway/*.go`, `wire`, `forwarding`, `namedlock` and `sqlexec` except most of `createtable.go`, and of the dependencies
the grammar and the binder of `SET`, and the checks, execution and loading of grants. About 250 statements on sessions and grants then ran on MySQL 8.4 and on a cluster. Logins, cursors,
forwarding and named locks had no fault. `session_state.sql`, `revocation.sql` and `wire_test.go` keep the cases below.

| Finding | Outcome |
|---|---|
| **`REVOKE` succeeded without effect** on a name with an uppercase letter, because the engine loads grants under other keys than it looks up | The keys are normalized after each load |
| `UPDATE ON *.*` allowed any `GRANT`, and `GRANT OPTION` alone one of `EXECUTE`. A quoted `*` was a wildcard. `REVOKE` on a table succeeded although the grant was on its database. | Errors |
| The binary protocol built a `FLOAT` from its text, which has six digits: 1234567 arrived as 1234570 | It sends the value's bits |
| A connection described a newly prepared statement by the table of its first preparation | The description is a cached plan, with the same checks |
| After `SET NAMES latin1`, input was taken for UTF-8 but results were converted | Input outside ASCII is error 1235 |
| A client that logged in with `gbk` or a similar set escaped its literals by other rules than the parser's | The login is refused |
| `SET NAMES` dropped `COLLATE`; `completion_type=CHAIN` committed what MySQL rolls back; five more variables were ignored | Applied; rejected |
| A `READ ONLY` session could drop tables. `SET TRANSACTION READ WRITE` outlasted a query, and inside a transaction applied to the next one. `SET @@transaction_isolation` lasted for the session. | As in MySQL |
| `RENAME TABLE` moved rows into a database without `INSERT` on it | Checked |
| Quoted variables in `EXECUTE` and `INTO` were other variables; `@@last_insert_id` was 0; `ROW_COUNT()` survived `COMMIT`; a `DECIMAL` parameter could be NaN | Corrected |

Left as they are: `FOR UPDATE` needs only `SELECT`, since it equals `FOR SHARE` here. `USER()` has the account's host. `SHOW WARNINGS` omits the last error.
Any other character set in a handshake gives a `utf8mb4` session, and the session's variables and results say so. Command-line clients can name `latin1`
merely because they have no locale, and following that would encode their UTF-8 twice.

The port reservations of local clusters kept `/tmp` although their directory there belonged to another user; they now fall back to `TMPDIR`. That has no test.

## Fourth reading

It covered the fixes of the third, the account statements with the engine's execution of them, and prepared statements. Random sequences of `GRANT` and `REVOKE`
on users and nested roles then ran on MySQL 8.4 and on a cluster, with 20 probes of access after each statement. They found one fault: **`REVOKE ALL ON *.*` kept the
grants on databases and tables**, which MySQL removes. In the other differences the cluster denies more: `REVOKE ALL` below the global level also removes `GRANT OPTION`, and
`REVOKE ALL PRIVILEGES, GRANT OPTION` needs all privileges and not only `CREATE USER`.

Of about 590 pairs of a prepared statement and a parameter, 9 had another answer. In 7, MySQL converts the parameter to a type that it has inferred at preparation, as in
`COALESCE(?, float_column)`, and the gateway answered as for a literal until the next reading. Two compared text with bytes that are not UTF-8; those were left.

## Reading of the planner and the expressions

All of `gateway/query` and `sqlengine/scalar` was read, 90de42d included. Each suspicion became a statement for MySQL 8.4 and a cluster. Of about 280 such statements,
about 60 had another answer without an error, far more than [random statements](differential-fuzzer.md) find, because their grammar has none of these constructs.

| Finding | Now |
|---|---|
| 90de42d rounded the wrong side in most kinds of subquery | [Replaced](quotient-digits.md) |
| A date in a JSON document equalled a string | A type of its own. It is stored as a number with the exponent `E1` to `E4`, so documents stay JSON text. |
| `price * ?` with a string was a `DOUBLE`, and `GREATEST(n, ?)` compared text | Parameters take the type of their context. All 652 generated calls agree or are rejected. |
| The parser dropped the keyword of `DATE '...'`; the handshake's collation was ignored | Fixed |
| A column of a merged derived table, or an alias, was compared like a stored column | Fixed |
| `SET @a = 1, @b = @a`; `FOUND_ROWS()` with `OFFSET`; booleans, nulls and halves in JSON; shortened names in `STR_TO_DATE` | Fixed |
| Assignments in an `UPDATE` of a join; nested brackets in a regular expression; sorts of JSON arrays | Rejected |
| `POW(1.05, 30)` differed in two digits | Double-double arithmetic. 32 of 30,000 random calls still differ from MySQL's C library. |
| `2 ^ 1 \|\| 0` under `PIPES_AS_CONCAT`; the collation of a variable that was set to NULL; `0X41` is accepted | [Rejected; `0X41` is an identifier](differential-fuzzer.md) |

The exact collation weights were read in `rowcodec/version1.go`, `accesspath/order.go`, `sqltable/outdated_keys.go` and `sortFirstRows`, without running them. No fault was found.

## Fifth reading of connections and accounts

It covered the connections, commands, prepared statements and login queue of `gateway`; `wire` except `reply.go`; and in `sqlexec` the accounts, privileges, sessions,
plan cache, variables, DDL and forwarding. Of the dependencies it read the grammar of account names, and the binding, checks and execution of account statements.
Not read: cursors, results, `transaction.go`, `settings.go`, and `gateway/query` beyond its privileges. Each finding is a sibling of an earlier one.

| Finding | Now |
|---|---|
| `DROP USER IF EXISTS a@localhost` succeeded and kept `a@LocalHost`, which is the same account in MySQL. So did `ALTER USER IF EXISTS` and `REVOKE ... IGNORE UNKNOWN USER`. | Error 1235 with the stored name. Folding the case would merge stored accounts that differ only in it. |
| `ALTER USER ... IDENTIFIED BY` switched `caching_sha2_password` to `mysql_native_password`, which needs no TLS and has no salt. | The account keeps its plugin. |
| `REQUIRE CIPHER ''` and `REQUIRE ISSUER ''` created an account that needed no TLS. | Error 1235 |
| `COM_CHANGE_USER` accepted `gbk` and the other character sets that a login refuses. | Both use one check. |

`revocation.sql` and `wire_test.go` fail without these fixes. The DDL statements, the command loop and the packet codec were read after them, with no finding.
Another reader then repeated the pass on the account statements, the account lease and the authorizer, without the engine's source, and had no finding.
