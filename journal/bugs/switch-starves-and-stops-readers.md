# ALTER TABLE and RENAME starved, and stopped readers meanwhile

**Found by** independent model testers (`switch_wait_cycle_starves_alter`, `rename_starves_with_many_children`), and by `TestPauseAdaptsToOverlappingWriters/1m0s`.

| Symptom | Cause |
|---|---|
| Short transactions on two tables starved `ADD COLUMN`, whose attempts stopped reads for 10 s. | The pause delayed a transaction that held a row, for which an older writer waited. Each retry doubled the pause. |
| Overlapping writers of over 10 s starved every switch. | The pause also stops readers, so it had a limit of 10 s. |
| Ten reads per second on one of 100 children starved the parent's rename. | The tables were paused one by one, and the timeout adapted only to the wait for leases. |

**Fix.** A *write delay* precedes the pause from the second attempt on, and in every switch of several tables. It is a key under an etcd lease, which gateways watch.

1. A transaction's first pin of a delayed table waits, if it has no other pin. It then holds no row, so no cycle of waits includes it. A statement that may hold rows without a pin rolls back first, as in a pause.
2. A transaction with a pin continues. Its gateway then also delays the table that it pinned first, so finitely many such transactions follow.
3. The switch publishes the tables again until no lease of the previous versions was retained. The pause that follows finds no writer.

The delay lasts at most three times the longest earlier wait for writers without a delay, or a time that doubles up to 10 s. A failed attempt is followed by as long a time without one. All tables are paused in one transaction. The pause grows only after one that failed without a writer.

**Safety** is unchanged: the delay is advisory, and the publication has the same conditions after the same wait. A gateway of 23a1ea9f ignores the key, so its writers of over 750 ms can starve a switch until it is upgraded.

| Option | Verdict, by reasoning |
|---|---|
| Admit a holder of rows under the older lease | It changes which transactions pin a lease, and starves if every transaction writes another table first. |
| Admit holders after a timeout | The admitted ones wait for the next delayed one, so a workload with a shared last row never drains. |
| Delay writers in every first attempt | It adds a version and an etcd lease to the usual switch, which succeeds at once. |

**Cost.** Writers wait for as long as the slowest overlapping transaction, as in MySQL, and so do those of tables that transactions write before the changed one.
The first attempt can still stop reads for 750 ms. A cycle through a named lock or through two connections of one client lasts until the delay's timeout.

**A regression of the first version.** Its timeout was twice the last attempt's duration, which such a cycle doubled without a limit; an independent model tester saw writers stop for 25 s (`write_delay_doubles_without_limit`).
A failed attempt now measures the writers again after the delay has ended, and a statement fails with 1205 after 8 attempts.

**Tests.** The scripts: `ADD COLUMN` took 4.2 s, and the slowest read 0.7 s. `TestPauseAdaptsToOverlappingWriters` now requires success and the readers' bound for 1 minute too.
`TestSwitchDelaysWritersAtTheirFirstTable`, `TestWriteDelayEndsWhileWriterStaysOpen` and `TestPauseAdaptsToSlowPublication`.
