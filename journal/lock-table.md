# Row locks that wait

## Problem

Three mechanisms shared the job of avoiding conflicts: row locks for at most 16 rows, which expired after 250 ms; reservations of rows; and reservations of whole ranges,
with an escalation after 1, 3, 6 and 12 losses. About 40% of TPC-C's new orders failed with 1213 in 3983302, job queues had no `SKIP LOCKED`,
and [two kinds of large insert starved](bugs/bulk-insert-starves-beside-plain-inserts.md).

## Options

None of the rejected ones was built.

| Question | Chosen | Rejected |
|---|---|---|
| Where locks live | In the leader's memory, in one table for each store, so a split keeps them | Replicated locks survive a failover, but cost a Raft round and a sync for each statement. |
| Autocommit writes | The first attempt takes no further lock. Its prewrite is rejected if a key is locked, and delays new locks until it has applied. | Locking first adds a round trip to every insert. A prewrite that waits could only fail afterwards, since its holder usually changes the row. |
| Deadlocks | The waiter's gateway follows the wait-for graph backwards, through the stores that each waiter names | Wound-wait needs no messages, but aborts transactions that MySQL commits. A central detector is one more leader to fail over, and is told of every wait. |
| Failed gateways | The stores' pings, and a lease that one message for each store renews | A time limit for each lock takes it from a live holder. |
| Statements whose keys change in each attempt | Spans, open-ended on the side on which the keys have grown | Keeping the locks between attempts never covers the next new key. |

## Safety argument

**The table decides nothing about a commit.** It only delays a read or rejects a prewrite. Every key keeps its [conflict timestamp](latest-reads.md), so a lock that is lost,
granted twice by two leaders, expired by a jumping clock or released by a duplicated request costs at most a 1213. The unconfirmed read under a lock only decides whether to take a newer timestamp.
A statement that then combines its own rows with stored ones [checks them](independent-test-of-new-rules.md#a-row-seen-twice) (`passed_row_check`).

**A rejection proves nothing.** An earlier copy of the prewrite may have committed, or a later one may. `ROW_LOCKED` is therefore an error and not a conflict in the response, and the gateway rolls
the primary key back before it reports a failure.

[Shared locks](shared-locks.md) have their own rule.

**Early expiry** now applies to commits of every size, and survives the extension of their locks. It equals a timeout, on which no guarantee depends.

**Liveness.** A transaction that has sent a prewrite waits for no row lock, so the two kinds of wait form no cycle together. Only a new wait closes a cycle, and the store answers it at once, so that its gateway searches (`deadlock_detection`).
It searches again every 500 ms. Edges are read at different times, so a wait that has just timed out can cause a needless victim.
Without the check of prewrites (`locked_row_rejection`), a holder fails without a fault.

The simulation's scenarios `lock_waits` and `interactive_transactions` cover the three named safeguards: one fails without each.
`TestInterleavedTransactions` and the scripts in `lost_locks` relied on the expiry after 250 ms. They now run unchanged on stores that lose every lock at once.

## Results

All are measured on a shared 32-core Xeon virtual machine, with 3 stores and their data in memory. "Before" is the parent of f65587f8.

**TPC-C.** In four runs of `go-tpc tpcc run --warehouses 2 -T 8 --time 20s` (1.0.7, unmodified), two of them under `READ COMMITTED`, it counted 5,372 new orders and 18 failures, or 0.33%. It logged no SQL error,
and no run had more failures than threads, so they are probably the transactions that the end of a run interrupts. Its consistency checks passed. The host was overloaded, so its 2,845 to 4,601 tpmC say little.

**sysbench**, `--threads=16 --time=8 --auto_inc=off`, one run each. The figures are the share of attempts that failed. `oltp_read_write` does not improve: it updates rows after plain reads of them,
which [still fails if they have changed](latest-reads.md#results).

| Test, rows, distribution | Before | After |
|---|---|---|
| `oltp_read_write`, 100,000, uniform | 0 | 0 |
| `oltp_read_write`, 10,000, special | 37% | 34% |
| `oltp_read_write`, 1,000, pareto | 73% | 73% |
| `oltp_write_only`, 10,000, special | 0.64% | 0.36% |

**Throughput** of `test/statements -kind KIND -rows N -connections C -phase 3s` with one index and 2 gateways, in three alternating runs on 10 reserved cores, per second:

| Kind, rows, connections | Before | f65587f8 |
|---|---|---|
| `update`, 1, 400 | 14,982; 14,789; 14,910 | 14,311; 13,914; 13,987 |
| `update`, 1, 4 | 1,552; 1,292; 1,539 | 1,462; 1,378; 1,306 |
| `update`, 100,000, 128 | 11,698; 10,812; 11,685 | 10,979; 10,557; 10,740 |
| `insert`, 100,000, 128 | 14,081; 13,692; 13,413 | 13,654; 13,712; 12,720 |
| `batch-insert`, 100,000, 8 | 82; 66; 73 | 82; 75; 76 |
| `locking`, 100,000, 64 | 4,744; 4,192; 4,285 | 4,689; 4,403; 4,031 |

Updates were 5 to 6% slower, where the target was no loss. Each waiter of a hot row had a timer for its lock timeout; the queue's holder now expires them instead. Four more runs with that change, in the reverse order:

| Kind, rows, connections | Before | After |
|---|---|---|
| `update`, 1, 400 | 15,762; 14,212; 14,389; 11,887 | 14,854; 15,001; 14,976; 15,908 |
| `update`, 1, 4 | 1,900; 1,820; 1,745; 1,699 | 1,923; 1,819; 1,699; 1,826 |
| `update`, 100,000, 128 | 10,868; 11,525; 12,273; 9,708 | 10,586; 10,459; 11,935; 10,448 |
| `insert`, 100,000, 128 | 14,772; 12,102; 11,928; 12,183 | 14,167; 13,414; 12,672; 13,993 |

**MySQL 8.4.** In `go test ./test/differential -interleavings 48`, 6,324 statements that MySQL did not block had its answer, and none had another. Seven statements or commits got 1213, and 52 waited.
That last count was 88 until failed or undone inserts released their locks, as did `READ COMMITTED` for rows that do not match. The rest were not classified; one known cause is that two locks of an absent
primary key conflict, unlike gap locks. Before that change, `-compare-waits` found that 196 of 327 statements which MySQL blocked waited here too. There are no gap locks, and none on the sources of a write.

**A failed gateway** delayed an update through another one as follows, in three runs each:

| Its transaction | `SIGSTOP` | `SIGKILL` |
|---|---|---|
| Is idle with one row lock | 0.46 s | 0.04 to 0.05 s |
| Is committing 60,000 rows | 0.47 to 0.49 s | 0.09 to 0.12 s |
| The same in f65587f8 | 1.0 to 3.0 s | 2.9 s |

There the store's timeout and the other gateway's ran in turn, and the latter often failed to suspect a gateway that had failed before. A store now marks the prewritten locks of an owner that it has expired.
A prewrite without row locks still depends on the gateways' suspicion. Neither that nor a partition was measured.

## Bugs that the tests found

| Test | Bug |
|---|---|
| Random requests against the invariants | A request counted as the repetition of a wait if it ended with the same keys, and so was granted without its first ones. |
