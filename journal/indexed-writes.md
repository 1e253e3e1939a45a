# Fewer steps per indexed write

## Problem

In 3983302 an index raises the write p50 by a factor of 1.9, from the start of `CREATE INDEX` on. The target is 1.25. An indexed write took a
start timestamp, locked its entries, took a commit timestamp and committed its row. The [parallel commit](parallel-commit.md) had been
[turned off](bugs/parallel-commit.md), because a row was unreadable or lost together with a range of its index.

## What one round must give up

Suppose that row and entries replicate concurrently. There is then a state in which the row is durable and the index has heard nothing, and the row's range
cannot tell it from an acknowledged commit. A reader without the index must therefore show the row. So the entry must be redone later, every reader of
the index must learn of that, and a snapshot that has already missed the entry must not see the row. The alternative is two syncs in sequence.

## Options

`test/scale/index-write-cost.sh`: 2 million rows in 1,000 ranges, 6 stores, 5,000 writes/s and 2,000 reads/s, windows of 4 s. Measured on an otherwise idle 32-core
AMD EPYC virtual machine, in three alternating runs. The figures are the write p50 in ms, and the ratio is the median of the runs' ratios.

| Design | Before | During the build | After | Ratio during, after |
|---|---|---|---|---|
| 3983302 | 2.30, 2.44, 2.21 | 4.48, 4.44, 4.26 | 5.21, 4.44, 4.26 | 1.93, 1.93 |
| A: no new start timestamp | 2.54, 2.44, 2.19 | 4.31, 4.26, 4.14 | 4.44, 4.44, 3.82 | 1.75, 1.75 |
| A, and the commit timestamp requested beside the locks | 2.52, 2.30, 2.33 | 3.98, 3.64, 3.46 | 3.86, 3.79, 3.82 | 1.58, 1.64 |
| B: parallel commit | 2.33, 2.57, 2.40 | 3.29, 3.43, 3.07 | 3.43, 3.29, 3.13 | 1.33, 1.30 |

B is the default, and A serves the commits that B does not stage. The third row is an upper bound from a three-line experiment that is unsafe: a read of the index can pass that timestamp
before the lock arrives. Leaders would have to report their newest read. Two rounds cannot reach the target in any case.

## What B costs elsewhere

The same host, three alternating runs of `test/statements/scenarios.sh saturation` (statements/s) and of `rangefill bench --scenario live --rows 40000000 --baseline-duration 3s`.
A and B are one binary, which also has other changes since 3983302.

| | 3983302 | A | B |
|---|---|---|---|
| Skewed updates, 256 connections | 19,897, 23,226, 23,180 | 23,569, 25,131, 24,216 | 26,406, 27,026, 26,972 |
| Ascending inserts, 256 connections | 18,801, 19,089, 21,491 | 20,394, 23,540, 23,501 | 23,589, 21,419, 25,155 |
| One row, 400 connections | 21,205, 22,164, 26,568 | 21,381, 24,646, 23,802 | 21,312, 21,676, 24,371 |
| One row, 4 connections | 1,722, 1,907, 2,136 | 1,825, 2,150, 2,239 | 1,726, 2,240, 2,025 |
| Build (s) | 5.05, 3.24, 3.84 | 3.93, 3.18, 3.21 | 3.87, 2.94, 3.30 |
| Write p50 during it (ms) | 6.67, 6.04, 5.47 | 5.69, 5.10, 5.92 | 4.57, 4.57, 4.44 |
| Write p99 during it | 18.8, 19.9, 13.9 | 14.7, 13.4, 14.7 | 65.2, 13.3, 19.2 |
| Write p99 after it | 11.5, 10.2, 10.3 | 12.7, 9.6, 15.9 | 9.0, 8.7, 8.6 |
| Read p99 during it | 7.2, 6.5, 6.4 | 6.5, 5.8, 5.8 | 24.6, 7.8, 12.4 |
| Read p99 after it | 4.7, 4.2, 4.0 | 5.1, 4.0, 6.5 | 5.5, 5.5, 5.0 |

B missed the latency guard in all three builds, A in none and 3983302 in two, so B was at first off by default. I guessed that a reader of a staged row waits for the index's
range, and then for up to 2 ms until the gateway sends the commit.

## Measured again

The same command and kind of host, with the disk scheduler, and with one binary whose switches select the design. The hypervisor starved the second and third builds of the first round, which took 7 and 9 s.
That round is omitted; in it, A took 3.50 s at a write p99 of 26.9 ms, and all three missed the guard.

| Two rounds | A | B | B, sending the commit at once |
|---|---|---|---|
| Build (s) | 3.04, 2.60 | 2.11, 2.05 | 3.45, 2.36 |
| Write p50 during it (ms) | 6.10, 4.95 | 4.48, 3.82 | 4.18, 4.31 |
| Write p99 during it | 24.6, 13.4 | 13.0, 11.8 | 20.5, 14.6 |
| Write p99 after it | 11.3, 10.2 | 9.0, 7.4 | 18.1, 9.3 |
| Read p99 during it | 8.1, 6.6 | 8.6, 6.7 | 13.7, 7.8 |
| Guard held | No, yes | Yes, no | Yes, no |

**The guess was wrong, and the tail did not recur.** Sending the commit at once gains nothing. Of B's slowest 1% of statements, 2 to 8% were reads and under a fifth used the four hottest rows, and they
occurred in every phase. B's one miss, by 0.4 ms, has a lower p99 than A's success: the guard is relative to the latency after the build, which B lowers. Whether the disk scheduler removed the
earlier 65 ms or the host had caused them is not known. B is now the default, without a switch.

## Entries without a Raft round before the answer

**C** commits the row alone. The gateway collects the entries for 20 ms, and then sends them together as versions, without locks. The prototype has no durable list of unsent entries and no drain, so it
bounds the gain. The designs alternate every second in one cluster with the index public, on the AMD host at 7,000 statements/s. Each figure is the median of three windows; a third cluster was starved.

| | CPU time per statement (us) | Write p50 (ms) | Write p99 | Read p50 |
|---|---|---|---|---|
| Entries discarded | 808, 781 | 2.63, 2.42 | 6.4, 5.2 | 1.33, 1.22 |
| A | 993, 984 | 4.28, 4.42 | 10.6, 11.2 | 1.46, 1.45 |
| B | 1,041, 989 | 3.47, 3.56 | 10.0, 10.7 | 1.63, 1.58 |
| C | 848, 843 | 2.70, 2.74 | 6.6, 7.1 | 1.36, 1.32 |

C would meet the target, at 1.03 and 1.13, but **only while nobody reads the index**. A reader at r needs every entry up to r, and only the gateways and the table's ranges know which are unsent. It would have to ask them
all, or wait for a watermark that one dead gateway stops. For the build alone, C needs that durable list, another schema state, and a sweep of all the table's ranges before the index is public.
Applications would then pay B's latency anyway, from the end of the build on. So C was not kept. It is the next step if builds of minutes need more room within the guard.

B's remaining cost is mostly load. An update that changes no entry slows from 2.6 to 3.2 ms beside indexed writes, while an indexed insert takes 3.5. The store that leads the table's last range is the
busiest, which led to [open batches](open-batches.md).

## Against 3983302

Three alternating runs on the quiet AMD host. The new binary still had [three changes that were then removed](statement-cpu.md#a-second-attempt), which together lowered the indexed p50 by 5%.

| | 3983302 | B |
|---|---|---|
| `index-write-cost.sh`: write p50 before the build (ms) | 2.12, 2.17, 2.23 | 2.49, 2.49, 2.33 |
| During it | 4.53, 4.44, 4.71 | 2.89, 3.04, 2.78 |
| After it | 4.48, 4.71, 4.81 | 2.81, 3.01, 2.78 |
| Write p99 after it | 11.1, 11.9, 11.5 | 8.4, 9.6, 8.1 |
| `scenarios.sh saturation`: skewed updates/s | 23,209, 21,725, 23,293 | 26,193, 24,839, 26,634 |
| Ascending inserts/s | 19,654, 17,957, 19,377 | 27,494, 26,247, 28,633 |
| One row, 400 connections | 21,390, 23,086, 26,068 | 19,004, 17,318, 19,700 |
| One row, 4 connections | 1,719, 1,912, 2,176 | 1,877, 1,588, 1,934 |
| `bench --scenario live`: build (s); write p99 during and after it | | 2.88; 12.0, 7.9. 2.13; 10.2, 8.1. 2.48; 13.1, 8.4 |

The ratios are 1.16 to 1.22, but **the target does not count as met**: the window before the build was 14% slower than in 3983302, for an unknown reason. Against the plain writes of 3983302 the ratio is 1.3, and
1.36 without those three changes. In a steady state, the same binary took 2.2 ms with its entries discarded. Two of the three builds missed the guard, by 0.1 and 0.5 ms.

After the removal, plain writes were no slower on 10 cores of the Intel host, whose disk was busy: a p50 of 2.40, 2.42 and 2.59 ms at 5,000 statements/s, against 2.47, 2.62 and 6.22 for 3983302, alternately.

**One row with 400 writers lost 18%.** Those updates change no entry, so B is not involved. On the busy Intel host, the gateways spent 255 us on each in 3983302, 238 in c8e8d15f, 275 now, and 294 with the precise timers
(means of four runs). The rest probably comes from the approval of forwarded commits and from the lock table, which were not measured apart.

[Later changes](hot-row-throughput.md) address that. With them, `index-write-cost.sh` gave these write p50s in ms, alternately. The first new run had a contended host.

| | Before | During the build | After |
|---|---|---|---|
| 3983302 | 2.19, 2.37, 2.35 | 4.48, 4.81, 5.26 | 4.85, 4.85, 5.00 |
| The code of 78df4c2f | 3.33, 2.44, 2.42 | 3.60, 3.10, 3.13 | 3.43, 3.33, 3.23 |

Without that run, the ratio is 1.28 during the build and 1.35 after it. Plain writes are 3 to 4% slower than the median of 3983302, and were 8 to 12% slower in a second series.

## Designs that were not built

| Option | Reason |
|---|---|
| Let the index's leader acknowledge a lock from memory | After a failover together with a gateway's death, as when a zone fails, the new leader must search every range of the table. |
| Let the index's replicas acknowledge before their sync | Every power loss would need a verification of all indexes. |
| Stage a unique guard too | A forced commit could then add a duplicate. |
| Mark the index as unverified to force a commit | One unavailable range would take the whole index from all plans until a full scan. |

## Safety of A

A speculative transaction reads nothing at its start timestamp. That must only be unique, and not below the version that it has read. It takes the timestamp that it requested with its
read, or the commit timestamp of an earlier transaction that had a start timestamp of its own. Each is handed out once (`spare_removal`). An old one adds conflicts, which the gateway retries, or is
below the safe point. The commit timestamp is as fresh as before. A two-phase prewrite that finds a duplicate counts as a read at the start timestamp, so with such a timestamp it is retried and not reported.

## Safety of B

[docs/transactions.md](../docs/transactions.md#parallel-commit) has the rules. Timeouts only choose between steps that are all safe, since the first command on the primary key wins.
The names are the safeguards without which the simulation fails.

**A live gateway leaves no row staged.** After an acknowledgement it repeats the row's commit until a store confirms it. After 250 ms without all locks it rolls the primary key back
(`staged_primary_rollback`), and commits the same mutations under a new start timestamp. They keep the old one as their `conflict_timestamp` (`repeated_commit_conflict`). The client sees no error.

**A forced commit is valid for the rows.** The staged primary lock proves that all rows passed their conflict check in one log entry, that the schema lease covered c, and that no read of
them passed c. An entry conflicts only if its row does. A unique guard can conflict by itself, so a transaction with one is not staged. Neither is a request that a split has left without
all rows. The gateway reports a failure only after its rollback has won.

**Every later scan has the entries.** The forcing reader lists them in meta, takes a timestamp l, and commits once the oracle has issued f > l + 8 s (`forced_list_wait`). A client takes a
timestamp t before it reads the list, and uses that copy only for scans at or below t + 8 s. A scan at or above f thus has t > l, and knows the entries. It redoes those in its span first
(`forced_entry_redo`). A redo adds the version at c below any newer ones, and is idempotent. Only timestamps are compared, so a pause or a jump of the oracle changes only the wait.

**No earlier snapshot sees a part.** The commit raises the range's `min_read_timestamp` to f, which splits, merges and snapshots carry (`min_read_timestamp`). The primary key's status names
it, and every resolve and redo passes it on. A snapshot below f therefore sees none of the transaction, or fails. It can only see none if a lock was missing, and then nothing was acknowledged.

**Garbage collection.** Its sweep resolves every staged lock below the new safe point, and a forced commit is listed before that. The collector then redoes and removes all listed commits before
it publishes the safe point (`forced_commit_sweep`). One with a key in a dropped table instead holds the safe point until that is deleted. A delayed redo below the safe point is rejected.
Without that step, a comparison of the indexes showed a lost entry in so few seeds that unrelated changes hid it. The simulation therefore checks the order itself (`checkFirstRedo`).

**An absent lock proves nothing after an accepted loss.** Every command that accepts one records a timestamp in meta. An older transaction with a missing lock is forced and not rolled back,
which also restores the entry. `TestParallelCommit` covers this, since the simulation accepts no loss.

## What the independent model reader and tester found

- A paused gateway that resumed after the force cached its outcome without f, so its own scans skipped the redo (`uncached_forced_outcome`). The simulation had never let such a gateway resume.
- A redo compared its *start* timestamp with the safe point, and its rejection counted as done. A gateway without a reader hold can start below the safe point and be staged above it.
- The collector skipped the entries of a dropped keyspace, and let the safe point pass them while an old snapshot could still scan it.
- A delayed write could lower the timestamp of an accepted loss.
- A wrong suspicion of the gateway failed its staged commit with 1213. That is now repeated like a stalled one.

After these fixes, the tester's histories on real processes had 14 forced commits, 4 accepted losses or drops of an index without a quorum, and no violation.

## Cost

If a gateway dies during a commit and a range of the index is unavailable, that commit's rows wait for about 16 s: the lock's expiry, 5 s of attempts, and the list's 8 s. Older snapshots then get
1213 from the ranges of those keys. Each process that scans reads the list from etcd every 2 s.

## Older snapshots after a forced commit

[A variant of the fifth design](bugs/forced-commit-ends-past-snapshots.md) was built later. A commit at c that is forced at f makes its ranges refuse every snapshot below f, and a backup whose own scan forces it has such a snapshot.
These designs were only reasoned about. None was built, simulated or reviewed.

| Design | Verdict |
|---|---|
| Keep the bound only in the index's ranges | Unsafe. A snapshot between c and f may have scanned the index while an entry's lock was missing, and would then see the row without its entry. |
| Commit at f instead of c | Unsafe. The gateway may have acknowledged the commit, and an entry may already be a version at c. |
| Roll back | Unsafe, for the same reason. |
| Refuse only the snapshots from c to f | It appears safe, since an earlier snapshot sees none of the transaction. It needs a second replicated bound behind the version gate. It would restore `AS OF` before c, but not that backup. |
| Admit an old snapshot whose reader has a list from after f | That reader sees the whole commit, but one `AS OF` timestamp could give two answers. A running backup would have to discard any index span that it has read. |
| Restart the backup at a new timestamp | It changes no read rule, and the test shows that a second backup holds the commit. It repeats all work, and does nothing for `AS OF`. |

The fourth and the last together are the most promising. Only `AS OF` between c and f would then fail.

## Scans pass committed locks

With B, a row keeps its lock for up to 100 ms after its commit. A scan that met it waited for a Raft round, and a build's scan recovered the transaction.
Scans at the leader now use the table of announced commits, as point reads did.

The table holds only outcomes that a gateway has already decided, and an outcome never changes. It is keyed by the start timestamp, which names one transaction. A scan therefore
returns what it would after the resolve: the lock's value if the commit timestamp is at or below the read's (`known_commit_timestamp`), and otherwise the next older record. An evicted or
lost entry leaves the lock blocking, and a duplicate announcement repeats the same outcome. A forced commit is never announced, so its `min_read_timestamp` cannot be bypassed. The garbage collector's sweep, compactions and
checksums do not use the table, so the safe point still waits for the durable resolve.
