# The binlog's events, statements and dumps

The goal was that MySQL's own tools follow a cluster without a change: a replica, `mysqldump`, `mysqlbinlog` and the client libraries.
This entry covers what they receive. The figures are measured on a shared 32-core host whose load average was 50 to 280, with 4 cores for the cluster and MySQL together.

## The encoder

The parser's fork of Vitess can frame events, but encodes no values, no binary JSON, no signedness and no primary key. With its table maps, go-mysql read the
`INT UNSIGNED` 4000000000 as −294967296. go-mysql only decodes. So `cluster/mysqlevent` writes the events, straight from the stored fields.

`TestClientsDecodeEveryType` requires more than equal values: table maps and rows must have MySQL's bytes. That needed its choice between the two forms of the
collation list, and its stripping of `BINARY` padding. The test found one bug: the engine's own `TIME(6)` is the only temporal type without a precision, so its metadata was missing.
A transaction that updates one row of five columns takes 1.0 to 1.8 µs and 344 bytes (`BenchmarkUpdateOfSmallRow`).
One gateway sent a file with 1.03 million rows, 48 MB, to `mysqlbinlog --raw` in 0.60 to 0.72 s.

A row that cannot be encoded ends the log for everybody. The only such value was a JSON key above 65,535 bytes, which a column now rejects, as MySQL does.

Every file's header has the same size, so that the recorder knows all positions. A set of previous GTIDs is 40 bytes shorter if it is empty. I first padded that event, guessing that readers
ignore the rest. Replicas and libraries do, but `mysqlbinlog` reported a malformed set in a copy of such a file, which no test had tried. An ignorable event now fills the space.

## The order of rows

Versions have no order within a transaction, and a replica checks unique indexes after each row.

| Option | Result |
|---|---|
| Every update as a deletion and an insertion | Always applies, but no consumer ever sees an update. |
| That, for every update of a unique value | A change of two users' addresses in one transaction deletes both from a search index for a moment. |
| A topological order, with one split for each cycle | Chosen. It keeps the rows in memory, so above 16 MiB the second option takes over. |

I assumed that a replica applies the rows of an event in order. An independent test showed that it does so only with a primary key: otherwise it scans the table, and stopped at `SET a = a + 1` on a unique column.
An update that must follow another now starts an event.

Rows events switch the replica's foreign key checks off, because the cascaded rows are in the log. `TestReplicaCanApplyAnyTransaction` applies the difference of two random tables to a model.

## Parallel application

At first each transaction depended on its predecessor. Now it depends on the last one with one of its rows or unique values, found in a table of 16,384 hashes.
A collision only adds a dependency. A schema change, a transaction of more than 1,024 rows, and any gap in the encoder's numbering, such as a new recorder, are barriers.
MySQL 8.4.2 with its defaults (4 workers, two syncs for each commit) applied 30,000 skewed single-row writes at these rates, in alternating runs:

| Dependency | Transactions/s |
|---|---|
| On the predecessor | 309, 440, 566 |
| On the last writer | 536, 469, 982 |

The host's load explains the spread. Both rates are far below what a cluster commits, so a replica of a busy cluster needs more workers or fewer syncs.

## Schema changes: the client's text, or the difference of two definitions

The first plan was to store each statement's text with its time zone and `sql_mode`. Reading the code showed why that cannot be enough:

- A job finishes its change long after the statement, on another node. An import, a restore and an interrupted `DROP DATABASE` have no statement that describes their effect.
- The text may have clauses that MySQL lacks, and leaves the names of indexes and constraints to be generated.
- `ADD COLUMN ... DEFAULT CURRENT_TIMESTAMP` would give the replica's rows another time.

So the etcd transaction of every change also writes the definitions before and after it (`catalog/schema_log.go`), and `cluster/ddltext` prints their difference. Jobs convert values
in UTC and under one mode, so every statement has the same settings. A column whose default is an expression first gets the stored value as its default. Where a replica cannot
compute the rows, as when hidden row ids become a column, the table is dropped, created and filled.

The record is written whether or not a binlog exists. Writing it only for an enabled log would need a condition in every change, and a change whose commit was delayed past `enable` would have to be repeated.
Records are pruned by etcd revision and not by timestamp: a change takes its timestamp before it commits, so it may appear below any safe point. The pruner lists the records first and reads the cursor
afterwards. A log that starts in between begins at a later revision than every listed record, and a cursor only rises.

A replica now follows the generated changes of `test/differential`: 229 random statements, 227 cases of the matrix of types and roles, and the pairs of operations. They and the scripted changes found these stops:

| Stop | Now |
|---|---|
| A key on a whole `TEXT` column, or above 3,072 bytes | A non-unique index on a prefix. The cluster has already checked uniqueness. |
| A view that reads a view whose definer the replica lacks | All views are `SQL SECURITY INVOKER`. |
| A `CHECK` on an `AUTO_INCREMENT` column, or two of one name; a view that spells a table in another case | Still a stop, as for a dump. |

The independent test also found two silent differences. `ALTER VIEW V` of the view `v` gave a replica both, so a view now keeps its spelling.
A JSON default was printed as text, which turned the decimal 1.50 into a double, so it is now printed as calls of `JSON_OBJECT` and `JSON_ARRAY`.

## The position of a dump

`mysqldump` takes a global read lock so that its snapshot and `@@gtid_executed` agree. A real lock would stop the writes of the whole cluster. Ignoring the statement works for
`--single-transaction`, but silently gives `--lock-all-tables` a new snapshot for each table, and Debezium, which reads the position before its first row, a position before its snapshot.
So the statement opens a snapshot that survives `BEGIN` and `COMMIT` until `UNLOCK TABLES`, and the position is looked up by that snapshot's timestamp. A tool that relies on the lock to align
several connections still gets several snapshots. Only a warning says so, and without a binlog the statement stays an error.
