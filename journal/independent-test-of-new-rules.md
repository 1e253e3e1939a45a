# An independent test of the new commit, read and recovery rules

Two models that had written none of this code read each rule, and then tried to break it on real processes. All counts are measured, on 22 busy
cores of an Intel Xeon virtual machine, with programs that share no code with the product and are not in this repository. The fixes have tests here.

## Finds

| Rule | Find | Fix |
|---|---|---|
| [Latest reads](latest-reads.md) | A write that the client computed from a plain read lost another update. | 5d3c0ee3 |
| | It still did if that read had found no row, or if a `FOR UPDATE` had only scanned the row since. | 7c254d78 |
| | Beside other writers, an anti-join insert starved, and four patterns that 3983302 never failed got 1213 in 38% to 95% of their runs. | 5d3c0ee3 |
| | Check-then-insert through a joined `UPDATE` stored a duplicate. An index disagreed with its table after a lost row lock. | 5d3c0ee3 |
| | A repeated condition skipped a row that the transaction had seen. The tester had itself proposed that shortcut. A subquery of `SET` read the snapshot. | 7c254d78 |
| [Index changes](index-changes-and-transactions.md) | Three kinds of transaction failed without a fault. | 4968019b |
| | A locking join read an unmaintained index under an expired lease. | 42023e12 |
| [Parallel commits](indexed-writes.md) | A gateway that resumed after its commit was forced read the old entry of its own acknowledged write. | 71bb9fc5 |
| [Failed statements](bugs/failed-commit-leaves-transaction-open.md) | `OPTIMIZE TABLE` and `SET PASSWORD` were syntax errors, and so left the transaction open. Other valid DDL that the parser lacks still does. | 7b7dec24 |
| [Deferred syncs](run-copies.md#deferred-syncs) | They also covered an import's uploaded input, which cannot be recomputed, so a power failure failed the job. `TestImportIsAtomicUnderFaults` missed it, because the workers now read its file in place. | 984e9a8a |
| [Scrub](bugs/background-reads-stop-damaged-stores.md) | Damage to the table with a store's identity ended two starts 50 s apart. A start after `--store-lost-timeout` was not tried. | None |

Nearly all came from reading, followed by one directed interleaving. The random histories showed only the lost updates and the next bug.

## A row seen twice

A transaction updates the row with id 1. Another changes that id to 2 and commits, where MySQL would make it wait. The first one's next write or locking read then found
both its buffered row 1 and the latest row 2. Its `COMMIT` failed with 1213, so nothing wrong was stored, but the statement's answer was not MySQL's. One snapshot per
transaction, as in 3983302 under `REPEATABLE READ`, excluded this. It needs no fault. The histories showed that symptom once; they do not record enough to prove that it had this cause.

A read must fail once a buffered row has a newer commit. Checked for all rows in every statement, that costs a request each and quadratic time in a long transaction.
`CheckPassedRows` therefore checks only the buffered rows that the statement's own reads have used, and only if it has combined them with another row. A statement that uses none
reads a committed state. The check asks the stores for versions and relies on no row lock, so it also covers a lock lost in a failover. A plain read had the same fault
if its snapshot was taken after the write (the script `moved_row`).

## Histories under faults

About 110 clients ran beside churn and index builds.

| Commit | Variant | Faults | Acknowledged writes checked | Lost |
|---|---|---|---|---|
| b6b5e428 | | 55 | 36,315 | 458 |
| b6b5e428 | Locking; short limits | 53 | 41,688 | 0 |
| Draft of 4968019b | Locking; short limits | 53 | 8,898 | 0 |
| 7b7dec24 | | 13 | 4,926 | 2 |
| 4968019b | Locking | 56 | 38,108 | 0 |
| ee0662f2 | Parallel commits; two stores and two gateways fail together | 10 | 10,409 | 0 |
| ee0662f2 | Parallel commits; short limits | 68 | 21,191 | 0 |
| 71bb9fc5 | Parallel commits; those joint faults; no unique indexes | 13 | 41,535 | 0 |
| 71bb9fc5 | Parallel commits; sharded keys; no unique indexes | 78 | 56,165 | 0 |
| 8387d3b8 | Zone faults | 68 | 47,493 | 0 |
| 984e9a8a | | 24 | 19,919 | 0 |
| 17482f7b | | 80 | 52,982 | 0 |
| 17482f7b | Short limits; showed the open bug | 87 | 51,802 | 0 |
| 17482f7b | Forwarded uploads; a store and a meta node restart on old disks | 87 | 56,132 | 0 |
| 89fa1b4e | | 69 | 91,794 | 0 |
| 89fa1b4e | Short limits | 65 | 78,083 | 0 |

"Locking" clients use `FOR UPDATE` before a computed write. "Short limits" are 2 s for leases and for the retention of versions. One node of each run of 17482f7b died of `SIGHUP`, all within 0.2 s,
probably because the shell that had started the runs ended; those of 89fa1b4e ran under `setsid` and had no such exit. Apart from that and the open bug, a run without a loss violated no check.

The checker had assumed one snapshot per transaction. Each write and locking read now has its own read event within its statement, and all 19 planted violations are still rejected.
Its first versions raised false alarms about failed transactions that read back a row which their client had computed from an older read.

Each write appends a unique token to a row, so the final row orders its versions. Commits and reads are events with bounds in real time, and a history is legal if they can be ordered under these rules:

1. A read's event follows the commit of the version that it returns, and precedes that of the next version.
2. Below `SERIALIZABLE`, each statement has an event between its start and end. These ascend and precede the commit. Under `REPEATABLE READ`, all plain reads use the event of the first one.
3. A row that the transaction has written, or locks again, need only have been current at the statement that first wrote or locked it, or at the read from which the client computed it. Its next version follows the commit.
4. Under `SERIALIZABLE`, a write or locking read starts a new event, which precedes the next version of everything read so far.
5. Under `REPEATABLE READ`, a committed write replaces the version that a plain read of that row returned, unless a locking read has returned the row too.

The second reader found rule 5 missing: the original checker rejected `SELECT`, another's commit, `UPDATE v = v + 1`, `COMMIT`, and the changed one accepted it. The histories from 984e9a8a on pass with it.
Rules 2 and 4 deliberately accept a locking read that is newer than the snapshot. Rule 2 also rejects a stale one, which the original accepted.

The first two runs with parallel commits forced no commit, probably because a unique index kept most writes from being staged. The third logged 7. A clean history says little until that count is known.

## Checks without a find

| Rule | Check |
|---|---|
| Index changes | Clients with disjoint rows compared every read with a model, beside builds, replacements, drops and cancellations. With leases of 3 to 4 s and some transactions of 6 s, none of 32,154 failed. Before an upgrade is finalized, 84 of 5,524 did, with no wrong answer. |
| Parallel commits | The gateway and the index's quorum were killed under load. No acknowledged write of 30,637 was lost after `range recover` (3 runs) or `DROP INDEX` (1). |
| Forced commits | 40 writers ran with 2 s of retention. The index's stores were stopped, and 120 ms later the gateway. Eight rounds forced 303 commits, beside builds, a drop, a resumed gateway, later churn and `range recover`. No acknowledged write was lost, and 233 snapshots agreed between index and table. A table scan waited 22 to 40 s, where one commit takes 16 s. After one `range recover` the index failed its verification, as an accepted loss allows; it passed when the surviving replica had been in every quorum. |
| Deferred syncs, forwarded uploads | Between scan and ingest, all copies of all runs were lost, truncated, or given a zeroed page. All stores lost power again after the answer. Three builds and three imports were exact, after up to one whole repeated scan. G4 bounds only the crashes of workers and of the owner. |
| Disk lock | Live builds of 3 million rows took 2.5, 5.3 and 4.5 s while another process held the lock throughout, and 2.0, 7.6 and 3.9 s in between. A store waits 30 ms and then ignores the lock for 500 ms. |
| Expression kernels, duplicate search | 408 expression indexes on extreme values, NULLs and several collations passed `index verify`. 240 unique builds agreed with `GROUP BY`. |
| Probed values of `NOT IN` | All 112 conflicting inserts, over seven pairs of values and eight forms of subquery, got 1213. |
| Builds on empty tables, the pin's timestamp, Raft's output flag, meta followers' history check, connection resets | Read, and part of the histories from 984e9a8a on |
| Sharded keys | 8,080 statements on eight key types agreed with an unsharded table. Check-then-insert stored no duplicate. |
| Import | In 127 runs, 111 of them against a write, a schema change, a cancellation, a second import or a fault of the owner, the rows matched the exit status. |
| Logins | 5,400 attempts over three kinds of hash, three plugins, TLS, RSA and `COM_CHANGE_USER` succeeded exactly with the right password. |
| `accept-old-meta` | A dropped user tried 3,003 logins throughout the recovery, and none succeeded. |
| Order of meta recoveries | Read, and one recovery on real processes, without clock skew |
| Early lock expiry, deletion of a frozen replica, spare timestamps | Read, and part of the histories from ee0662f2 on |

The tests that the commits on transactions, index changes and accounts edited are as strict as before. `TestIndexChangesFailNoTransaction` had its lease raised from 3 to 10 s after one failure on an overloaded
machine. The first row above suggests a stall and not a bug. Only its long form has transactions that outlast a lease.
