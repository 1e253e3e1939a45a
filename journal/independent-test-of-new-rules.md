# An independent test of the new commit, read and recovery rules

A model that had written none of this code read each rule, and then tried to break it on real processes. All counts are measured, on 22 busy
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
| [Failed statements](bug-failed-commit-leaves-transaction-open.md) | `OPTIMIZE TABLE` and `SET PASSWORD` were syntax errors, and so left the transaction open. Other valid DDL that the parser lacks still does. | 7b7dec24 |
| [Scrub](bug-background-reads-stop-damaged-stores.md) | Damage to the table with a store's identity ended two starts 50 s apart. A start after `--store-lost-timeout` was not tried. | None |

Nearly all came from reading, followed by one directed interleaving. The random histories showed only the lost updates.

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

"Locking" clients use `FOR UPDATE` before a computed write. "Short limits" are 2 s for leases and for the retention of versions. A run without a loss violated no other check.

The checker had assumed one snapshot per transaction. Each write and locking read now has its own read event within its statement, and all 19 planted violations are still rejected.
Its first versions raised false alarms about failed transactions that read back a row which their client had computed from an older read.

The first two runs with parallel commits forced no commit, probably because a unique index kept most writes from being staged. The third logged 7. A clean history says little until that count is known.

## Checks without a find

| Rule | Check |
|---|---|
| Index changes | Clients with disjoint rows compared every read with a model, beside builds, replacements, drops and cancellations. With leases of 3 to 4 s and some transactions of 6 s, none of 32,154 failed. Before an upgrade is finalized, 84 of 5,524 did, with no wrong answer. |
| Parallel commits | The gateway and the index's quorum were killed under load. No acknowledged write of 30,637 was lost after `range recover` (3 runs) or `DROP INDEX` (1). |
| Sharded keys | 8,080 statements on eight key types agreed with an unsharded table. Check-then-insert stored no duplicate. |
| Import | In 127 runs, 111 of them against a write, a schema change, a cancellation, a second import or a fault of the owner, the rows matched the exit status. |
| Logins | 5,400 attempts over three kinds of hash, three plugins, TLS, RSA and `COM_CHANGE_USER` succeeded exactly with the right password. |
| `accept-old-meta` | A dropped user tried 3,003 logins throughout the recovery, and none succeeded. |
| Order of meta recoveries | Read, and one recovery on real processes, without clock skew |
| Early lock expiry, deletion of a frozen replica, spare timestamps | Read, and part of the histories from ee0662f2 on |

The tests that the commits on transactions, index changes and accounts edited are as strict as before. `TestIndexChangesFailNoTransaction` had its lease raised from 3 to 10 s after one failure on an overloaded
machine. The first row above suggests a stall and not a bug. Only its long form has transactions that outlast a lease.
