# One rule against lost updates

## Problem

Under `REPEATABLE READ`, a write fails if its row has changed since a plain read of it. Another client can store that row under another key in between.
[Row origins](row-origins.md) inferred a row's identity in seven cases, took more than five patches, and still lost the update of `exchanging_replace_loses_update`.
No eighth case can help: an exchange of two rows and an update of both are the same statement, and only their client knows which it meant.

## Options

| Option | Outcome |
|---|---|
| Keep origins, and mark every `REPLACE` that passes a unique value | Tried before, and undone: [it starved writers](bugs/one-commit-reinsertion-loses-updates.md). Rows without a unique index would stay unprotected. |
| PostgreSQL's rule: after a plain read of a table, every write conflicts with its row's commits since the snapshot | A prototype lost no update, but failed 651 of 1,838 contended histories that had committed (measured). It starves a transaction that reads a table and increments a hot row. |
| Exempt a row whose assigned columns have the values of the snapshot | Unsound. A moved row can arrive with the value that the previous row of its key had. |
| Exempt a row that others have only incremented | Sound, but each version would need a mark and the commit a read of the history, which is half of the mechanism that this rule deletes. Not built. |
| **Assume the worst identity: any changed row may be any other changed row of its table** | Chosen. It needs no stored format. |

## Rule

A write conflicts with every commit of its row since the snapshot if a plain read has shown the row's key. That part is unchanged. In addition, the commit fails if all of these hold for one table:

1. The transaction *overwrites* a row after a plain read of the table, with no locking read of that row between them that has returned every column that plain reads have used.
2. That row has a commit since the snapshot.
3. Some row that a plain read has shown has a commit since the snapshot. A read that precedes such locking reads of all overwritten rows does not count.

A deletion, a `REPLACE` and a change of the primary key overwrite their row. So does an assignment to a column that a plain read has used, even of an equal value, unless it is an *increment*:
the column plus or minus an amount that names no column and no subquery. A read of a generated column uses all columns, and a search of an index uses that index's.
A row that the transaction deletes or moves also counts as overwritten after each later plain read.

## Safety argument

An update is lost if a plain read shows the value x of a row's column, another transaction commits y to that column of that row, and this one then stores a value that it has computed from x in place of y.
Let the row have key r in the snapshot and key w at the write, by any notion of identity. If r = w, the prewrite fails. Otherwise:

- **Condition 3 holds** (`moved_row_check`). The row has left r, so r has a commit. A copy that leaves the original untouched is a second row.
- **Condition 2 holds.** The row has arrived at w by a commit, or this transaction has moved it there from a key v. Then v has that commit, and counts as overwritten whether the move precedes the plain read or follows it (`vacated_key_check`).
- **Condition 1 holds.** The write replaces y, so it is no increment, and its column was read. If a locking read has returned y after the last plain read, the client knows y. One before it proves nothing (`moved_row_later_read`).

Both tests are confirmed reads at the transaction's last timestamp, which resolve locks. A later commit of w fails the prewrite. A snapshot below the safe point counts as a commit of every key.
No clock, row lock, retry or mark of another gateway is involved. After a rewrite, or beyond 65,536 rows, the whole table counts as shown.

The simulation fails without each named safeguard, in `moved_rows`, `rows_moved_again` and `locked_moved_rows`. `TestMovedRows` and `TestRefilledKeys` check the SQL against a model that knows each row's identity.

## What changes for a client

- An increment of a moved row now commits, as in MySQL, and keeps the other change. So does a write of a column that was not read. A decision that rested on the moved row's old values is write skew.
- A plain read can show a moved row under its old key and, once the transaction has written it, under its new one, as in MySQL. It still fails instead of showing a unique value twice.
- A transaction that reads one changing row and overwrites another gets 1213, as in PostgreSQL.

## Beside the previous release

Its gateways trace origins until the upgrade is finalized. Until then, a row that takes the key of a deleted or moved one gets the mark of an insert, and no version names a former key.
Such a gateway thus sees every move as a deletion and an insert, which only adds conflicts. The stores keep both forms readable.

## Results

`test/transactions/conflicts.py` ran both binaries alternately, twice, on 15 cores of a busy, shared host, with 3 stores. The figures are the measured share of the attempts that got 1213.

| Workload | d859ed1e | This rule |
|---|---|---|
| TPC-C, 1 warehouse, 8 clients | 0 | 0 |
| sysbench `oltp_read_write`, 10,000 rows, special | 37%, 35% | 38%, 39% |
| The same, 1,000 rows, pareto | 74%, 72% | 76%, 73% |
| A queue: a plain count, `SKIP LOCKED` and a deletion | 0 | 0 |
| Read one of 20 hot rows, then increment another | 0 | 0 |
| Read one, then overwrite another | 0 | 3.4%, 2.8% |

The last row is the price. It approaches 100% if both rows change during every attempt, and a locking read avoids it.
`TestMovedRows` and `TestRefilledKeys` lost no update in 738 histories that require a conflict, and had none in 1,708 that require a commit (measured).
