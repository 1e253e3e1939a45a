# The final check of the promises

A model that had written none of the product ran these checks. All figures are measured on one 32-core AMD EPYC virtual machine, at load averages of 70 to 600, so no duration is a benchmark.

**No history had a lost write, a wrong index entry or an orphan. One had an outdated answer, in a transaction that then failed. `make chaos` has no complete passing run.** Parts of it ran on e8d1ad97, which precedes the last fix, 3a816238.

## Promises and checks

About 140 SQL clients record their statements and responses on 13 or 14 nodes, beside churn, index builds, rewrites, imports and backups. The program shares no code with the product and is not in this repository.
Each write appends a unique token to a row, so the final rows order the versions. A history is legal if its snapshots and commits have an *order* that respects real time.

| Promise | Check | It failed with |
|---|---|---|
| [G1](../docs/guarantees.md), G7: an index has exactly the table's rows | Index reads fit the order. A new index equals its table in one snapshot. `index verify` passes. | A missing and a second entry; no `schema_lease_wait` and `current_write_indexes` |
| G2, G6: nothing acknowledged is lost | Each token is stored once, and the replicas agree. | A lost and a repeated token |
| G5: no half-built index is used | No index is usable before its build or after its drop. Every job ends. | A read of an absent index |
| G8: without a fault, an index change fails no transaction | Writers of disjoint rows all commit. | Not shown |
| An error commits nothing; a closed connection, all or nothing | The final rows | An error after a commit; a partial commit |
| Isolation levels, row locks, block scans, sharded keys | Their reads fit the order. Balances are conserved. | Stale and dirty reads; read and write skew; no `row_locks`, `share_marker` and `shared_row_check` |
| No snapshot has an orphan, also after `ADD FOREIGN KEY`; a cascade deletes no other row | Anti-joins; the children of a permanent parent | Writes with `foreign_key_checks = 0`; the same three safeguards |
| `ALTER TABLE` keeps rows and defaults | The order holds through rewrites and new shard counts. | An overwritten default |
| An import stores all rows or none | Counts and sums during and after it | A deleted row |
| A backup and `AS OF` read one snapshot | Two tables fit one point of the order: during the backup or, without faults, within 5 ms of the time. | A deleted row of a restore; not shown for `AS OF` |
| Unique values, generated ids, named locks, table locks, `TRUNCATE`, revocations, views | One check each | One violation each |

A violation of G3 would show as one of G1. Clients cannot observe G4; `test/chaos` covers both.

The faults are kills, reboots, pauses, full and one-way partitions, packet loss, resets, slow links, clock jumps, duplicated requests and power losses. Since [three kinds once never arrived](independent-test-of-foreign-keys-and-scans.md#limits),
a fault counts only with an observed effect: dropped packets, a stopped or ended process, skewed clock reads, duplicates, or discarded bytes.

## Histories

| Commit | Variant | Faults with an effect | Acknowledged appends checked | Violations |
|---|---|---|---|---|
| 5b0e5411 | No faults | 0 | 2,140 | 0, with the corrected checker |
| 5b0e5411 | All faults | 17 | 1,697 | 0, with the corrected checker |
| e8d1ad97 | Mostly faults of workers | 16 | 2,574 | 0 |
| e8d1ad97 | All faults | 23 | 2,313 | 0 |
| e8d1ad97 | Whole zones, coarse runs | 29 | 2,888 | 0 |
| e8d1ad97 | 2 s for leases and retention | 30 | 7,823 | 0 |
| e8d1ad97 | No faults | 0 | 12,940 | 0 |
| e8d1ad97 | A store and a meta node lose their disks | 32 | 10,444 | 0 |
| e8d1ad97 | Only clock jumps, duplicates and power losses | 24 | 10,845 | 0 |
| 3a816238 | All faults | 30 | 1,965 | 1 |

**The violation on 3a816238.** A `REPEATABLE READ` transaction updated a row and rolled back to a savepoint. It then lost the row lock, probably through churn, and another update committed.
0.4 s later, its second `UPDATE` returned `LAST_INSERT_ID` 16 instead of at least 17. By reading, `findLockedRow` serves a locked row from its cache. `COMMIT` returned error 1213, as documented after a lost lock, and the write was not stored.
That writes read [the latest commits](../docs/sql.md#transactions) thus holds only while the lock does. Neither the product nor the checker was changed, and no test reproduces this.

The first two runs reported 11 violations, which were the checker's. It fixed a `SERIALIZABLE` snapshot at the first plain read, but a transaction advances it if its reads have the same results there.
The checker now requires one snapshot for all its reads, and that no response precedes a commit that it shows. It still rejects all 19 violations that are planted in a recorded history.

**TPC-C.** Unmodified go-tpc ran with 2 warehouses and 8 threads for 200 s on 5b0e5411, through 17 kills, 22 builds and 800 operations of churn. Of its new orders, 1,075 succeeded and 13 failed. Seven indexes and all replicas were verified.
`check --check-all` stopped at condition 3.3.2.11, which holds only before the first delivery: orders exceeded new orders by 42,850, the initial 42,000 plus 10 for each of 85 deliveries.
On e8d1ad97, **the default `check` passed** after 110 s with churn, 10 kills and 40 builds, and reported a planted error. 2,297 new orders succeeded and 9 failed.

## `make chaos` on 5b0e5411

| Part | Duration | Result |
|---|---|---|
| `test/chaos`, seeded tests | About 60 minutes with `-parallel 2` | Passed |
| `test/chaos`, named tests | 50 minutes with `-parallel 3` | 3 failures. The two tests of deposed leaders did not finish. |
| `test/knownbugs` | 39 minutes | Passed |
| `test/simulation` | 10 minutes | The command lacked the tag `faultinject` and always failed, which 978ae03d fixed. It then passed. |
| `test/upgrade`, on a later commit | 2.5 minutes | Failed |

| Failure | Cause |
|---|---|
| `TestOwnerFailoverWithHundredsOfSubtasksInFlight`, 2 of 2 runs | It expects no successor during 100 checkpoints, but [one takes over](early-takeover.md) within about 1 s. With the successor's writes paused instead, it passed once. |
| `TestIndexChangesFailNoTransaction`, 1 of 2 runs | All gateways' renewals timed out in etcd, and a schema lease of 3 s expired, which gave error 1213. A history without faults also had two such errors, with leases of 10 s. An overloaded host is therefore a fault in the sense of G8. |
| `TestRemovedSafeguardFailsNamedTest/transaction_identity`, 1 run | `TestBatchesUnderFaults` passed without the safeguard. Whether its random seed missed the race or no seed reaches it is unknown. The simulation fails without the safeguard. |
| `TestRollingUpgradeKeepsTheGuaranteesDuringABuild`, 1 run | Restarts stalled writes for longer than its limit of 1 s, such as 1.3 s. The load is the probable cause; no quiet run confirms it. |

## Regression scripts on 5b0e5411

These scripts reproduce the bugs of earlier releases, and are not in this repository. Of one suite 40 of 41 passed, as did 71 SQL cases. The other check stores a zero date, and passes once `sql_mode` allows that. Of the second suite, 140 of 157 passed:

| Scripts | Cause | With a corrected script |
|---|---|---|
| 2 | They fail on 3983302 too: [a documented rule](bugs/unique-build-admits-duplicate.md), and a fault that is not injected. | |
| 6 | They take the import's job for the build's. Five passing scripts did too. | 3 and those five passed. The other 3 failed in their import, and passed on e8d1ad97 at a lower load. |
| 5 | They expect a second writer not to wait. | 4 passed, also unchanged without `row_locks`. `apply_batch_overflow_panics_at_every_start` was not corrected. |
| 4 | Timeouts, twice each: `multi_statement_quadratic_parse`, `information_schema_quadratic`, `many_tables_expire_schema_leases`, `transaction_retains_scanned_pages` | |

## The same suites on e8d1ad97

Starting all suites at once was a mistake: the load average reached 600, many tests timed out, and the run was stopped after 15 minutes. There was no time for a complete second run.

| Suite | Result |
|---|---|
| `test/simulation` | Passed |
| `test/chaos` | 11 tests timed out. All passed at a load of about 60, the three seeded ones with one other seed. Both tests of deposed leaders passed. Most others did not run. |
| `test/knownbugs` | 3 scripts failed, and passed at the lower load. Most others did not run. |
| `test/upgrade` | Not run |
| The first suite of scripts | 3 further timeouts; 40 of 41 again at the lower load |
| The second suite | 66 passed, some only when corrected or repeated. 3 failed as above, and 88 did not run. |

`information_schema_quadratic` passed. `multi_statement_quadratic_parse` passed in one of two runs, in the 77 s of its control, so parsing is not quadratic.
But 3983302 ran those 40,000 inserts of one transaction in 46 s at the same time. That one comparison suggests that such inserts now take 1.7 times as long.

## Not checked

- The histories have small tables, no full disk, no S3 and one release. Only stores lose unsynced writes, and no write is torn.
- No latency, outage duration or scale target was checked.
- The checks of replica agreement, finished jobs, recovery, failed DDL and grants, and `index verify`, got no planted violation.

## On 3a816238

At a load average near 10, the full rolling upgrade test passed in its one run. `multi_statement_quadratic_parse` failed again, with 39,991 of 40,000 statements in its 90 s, so load alone does not explain that.
The archive of `make release`, and `go install` from a fresh clone, both ran `rangefill demo` outside the checkout, and left no file in shared memory.
