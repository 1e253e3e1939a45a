# Tests that were edited with the lock table and parallel commits

A model that had written none of the changes read every test that was edited, moved or deleted between c8e8d15f and 25210583.

## Restored

| Test | What it had lost |
|---|---|
| `lost_locks/transactions.sql` | Its case of a failed `COMMIT` had none, since a statement now found the conflict first. It has both cases. |
| `TestFailoverLeavesSuspectedMemberAndIgnoresRedirectToIt` | The call without a grace period |
| `TestKnownBugRejectedStatementLeavesTransactionOpen` | It was deleted, although DDL that fails at prepare still leaves the transaction open, unlike in MySQL. That is documented, and `TestGateway/rejected_ddl` checks it. |
| `rejected.sql` | `ROLLBACK RELEASE` became valid without a test. |
| The engine's suite | A skip for one warning number also skipped the checks of `INSERT IGNORE` with `ON DUPLICATE KEY UPDATE`. `ignored_upsert.sql` has them. |
| The scheduler's convergence | Its limit rose from 1,000 passes to 10,000, also where one pass sees every range. It now allows 1,000 cycles over all ranges. |
| `TestWaitsAreLimitedOnlyWhileClientsTimeOut` | Only its lower bound followed the shorter limit. The bounds are now 1 ms apart. |

## Accepted

| Change | Reason |
|---|---|
| 13 scripts, `TestInterleavedTransactions` and `TestConcurrentInsertsOfOneValueDuringUniqueBuild` run with lost row locks | They check the commit's conflicts, which a lock would hide, and relied on the expiry of locks before. |
| `testUniqueHistories` expects 1062 instead of 1213 | The second writer waits, as in MySQL. The conflict at commit in an index that is not yet public moved to the chaos test above, which needs `-full`. |
| The differential test accepts 1205 | It shares the unchanged limit of 2% with 1213. |
| The tests of reservations are deleted | Those of outages, expiry and starvation have successors. `large_insert_spares_other_rows` has none: after two losses a large insert [locks spans](lock-table.md#options), and so delays unrelated rows in them. |
| `TestForwardedWriteSurvivesHomeGateway` pauses the home and no longer kills it | It now checks exact counts, and `TestHomeGatewayFailsMidStatement` allows no unknown outcome. |
| The test of unknown outcomes kills `RENAME TABLE` | `RENAME INDEX` no longer waits. The assertion is the same. |
| Checksums ignore trailing NULLs; the generator of table changes has -0.75 for -0.25 | Both follow [documented behaviour](../docs/alter-table.md). |

The pacing controller's tests only gained cases.

## The long forms

Both ran once with `-full` and seed 1, on 22 shared cores at a load average of 40 to 140, until the time ran out. `test/chaos` ran on 25210583.

| Package | Passed | Failed | Not finished or not run |
|---|---|---|---|
| `test/chaos` | 81 tests, and one expected failure | 0 | 16, among them the replay, the backups and `TestRemovedSafeguardFailsNamedTest` |
| `test/knownbugs` | 45 scripts of fixed bugs | 1 | 2 of fixed bugs, and 13 of open ones |

**`lagging_replica_cannot_repair_peer` fails in its control, also on c8e8d15f.** It damages two stores at offsets that are fractions of a file's size. An import writes two files
of 750 KB for its table, so the two stores' damage is 2.4 KB apart, within one block of 7.6 KB, and some rows have no intact copy. With the spacing that those fractions give
in one file of 1.5 MB, 42,000 bytes, the script and its control passed. The script now has that spacing.
