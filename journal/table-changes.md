# Changing the columns of a live table

## Problem

In 3983302 every `ALTER TABLE` that was not about an index failed with 1235. A column's position was its field in the stored tuple, a tuple of another length was "corrupt",
and two adjacent versions of a table are in use at once, so even a wider type is unsafe: a gateway that still has `INT` would cut a `BIGINT` to 32 bits.

## Rows that are older than a column

Blocks pad a short row with NULL, and so does the merge of a patch. Add `a DEFAULT 5`, add `b`, patch only `b`, and `a` becomes NULL.

| Option | Verdict |
|---|---|
| Keep absent and NULL distinct, and send missing values with each scan | Not built. It needs a new encoding of blocks, column copies and patch files, and a whole-row write for every short row. |
| End a block where the row length changes | Not built. Updated and old rows alternate, so blocks would shrink to single rows. |
| **Exchange the two values**: store the missing value as NULL, and NULL as the missing value | Chosen. Padding is then right, and no format changes. |

The exchange is its own inverse, and costs one comparison per such column and row. Stores changed in two ways: a scan returns NULL for a field beyond a row's end, and checksums ignore trailing NULLs,
because replicas compact at different times. The digests of `SERIALIZABLE` reads ignore them too. A field index is never reused, so a new column cannot show the values of a dropped one.

## The switch

| Option | Verdict |
|---|---|
| States for every kind of change, as for indexes | Not built. A drop, a wider type, a removed constraint and a new primary key each need their own intermediate behaviour, and a lossy conversion has no inverse to write back. |
| The offline version of `TRUNCATE` | Not used. One open transaction or dead gateway stops the table for 10 s and is then failed, and a crash leaves the table offline for 15 s. |
| **A pause that ends by itself** | Chosen, for every change. It delays statements briefly where states would not, but no two definitions are ever in use together. |

1. The table is published again unchanged, and the older leases are awaited. Gateways [retain](index-changes-and-transactions.md) those for open writers, so nothing fails and nothing is delayed.
2. It is published as *paused*, together with a *pause key*. Gateways delay a lease on that version until the [timeout](#starvation-of-the-switch) in that key. Granting one deletes the key in the same etcd transaction.
3. Once the older leases have ended, the target is published on the condition that the paused version is current and the key is untouched.

**No transaction commits under the old definition after the switch has taken its timestamps.** Versions before the paused one are covered by the wait. A lease on the paused version that was granted before the
publication has falsified its condition, and a later grant fails its own. Neither a clock nor the length of the pause appears in that argument.

| Hazard | Outcome |
|---|---|
| A writer outlasts the pause | Statements resume on the paused version, the publication fails, and the switch starts again after 3 s. |
| The switching process dies or pauses | The same, without any recovery step. Its late publication applies only if no lease was granted. |
| The reply to the publication is lost | It is resolved as for any version, by the activation timestamp. A job's final record is in the same transaction. |
| A commit arrives after its gateway has released the lease | Its timestamp precedes the switch. Its locks in the new keyspaces name a primary key in the old one, which is only *retired*: garbage collection resolves all locks before it deletes it. |
| A transaction that has only read | It keeps the old definition at its snapshot, and the garbage collector keeps the retired keyspaces while a reader hold precedes the switch. The first version deleted them at once, which failed a dump. The transaction moves to the new one when it writes. After a rewrite its recorded rows have other keys, so every row of the table then counts as read, which preserves the conflict of a lost update. |
| A snapshot from before the validation first touches the table after the switch | Error 1213, since its rows may be missing or invalid. The job waits up to 5 s for such snapshots. |
| An operator accepts a loss | Running changes are cancelled. An old copy of meta does not adopt the keyspaces of a table that was switched since, because it would decode them with other columns. If it shows that rewrite as unfinished, the recovery repeats the switch. The first version rolled it back, which would have dropped the only copy of the rows. |

## Starvation of the switch

The first version always paused for 750 ms. It starved for two reasons, and neither fix changes a condition of the publication.

**Long writers.** If write transactions of over 750 ms overlap, every attempt fails. The timeout is now twice the last attempt's wait for leases, from 750 ms to 10 s.
After a wait of over 10 s it is 750 ms again, since a longer pause would stop the table and fail too. A cancelled switch deletes its pause key, which ends the pause within 750 ms.

**A cycle of waits.** On a saturated cluster that fix alone made things worse: pauses of 0.75, 1.9, 4.9 and 10 s gave waits of 0.9, 2.4, 5.1 and 10.3 s.
The retry of an autocommit statement locks its rows, or takes over a commit group, before it requests its lease. A goroutine dump showed older writers in `finishWrites`, where they wait for their group's next member.
Such a retry now fails with `ErrSchemaChanged`, as it would after the switch anyway, and waits for the end of the pause after its rollback.

Measured on real processes, on a 32-thread Xeon whose load from other work varied between about 60 and 110. Each figure is one run.

| Traffic | Change | Fixed pause | Adaptive pause | Both fixes |
|---|---|---|---|---|
| 8 clients with transactions of 1 to 3 s | `ADD COLUMN` | unfinished after 50 s | 11.6 s | not timed |
| The same | `MODIFY` | unfinished after 50 s | 22.6 s | not timed |
| 5,000 writes/s on 6 threads | `ADD COLUMN` | 44.6 s | 8.7 s; unfinished after 47 s | 5.7 and 1.3 s; 0.3 to 0.9 s in three runs that were not saturated |

Under the long writers each change took two attempts, no statement failed, and the longest single-row update took 2.7 s. `TestTableChangesFinishUnderLongWriters` in `test/chaos` repeats that with 36 clients.
The last row is `rangefill bench --scenario live --rows 300000 --ranges 20 --stores 3 --workers 1 --baseline-duration 3s --alter 'ADD COLUMN flag INT NOT NULL DEFAULT 7'`; with both fixes the first attempt succeeded each time.

Long writers, cycles through other tables and delayed readers remained, until a [write delay](bugs/switch-starves-and-stops-readers.md) replaced the longer pauses.

## The job

The descriptor holds the target and the origin of each column. `rowcodec.Conversion` is a pure function of a row, which gateways and workers share.
Volatile defaults and conversions that use the current date are therefore rejected.

**Validation.** From `write_only` on, a write whose row does not convert fails. The scan starts after the older leases have ended, so a violation that remains exists at every later timestamp.

**G1 for rows.** The argument for an index entry holds for the copy of a row, if the old primary key determines the new one and the reverse. A writer sends the whole converted row or a tombstone, and never a patch.
In `delete_only` it sends a tombstone for every row that it changes. An old row that does not convert has no copy, and the scan fails if it meets one.
Copies are never a transaction's primary key, so a rollback may drop their keyspace, and they are never staged, because a forced commit redoes only keys without values.

**A primary key under which two rows may collide.** One row can then overwrite or delete the copy of another, without leaving two adjacent keys.

| Option | Verdict |
|---|---|
| First build a unique index on the converted key | Not built. It is a second sort of the table, and a second job to chain and roll back. |
| **Scan at T0, and count** | Chosen. It holds garbage collection during the job, and a pause of minutes rolls it back. |

At one snapshot two equal keys are a true duplicate, which the merge names. A writer looks for its new key among the copies, and locks a guard on it. That is complete only after the ingest, so the job then publishes `validating`, waits,
and counts both keyspaces at one snapshot. The last write of a key is a tombstone, or the whole copy and all entries of a row that has that key now. Every copy thus belongs to its own row, and equal counts mean that no row lacks one.
As in MySQL's online changes, a duplicate that exists only for a moment can fail the statement.

Working through this found a gap in the first draft: two colliding rows can share an index entry, and the one that leaves deletes it. A later update of the other restored the count but not the entry. Such changes now write all entries of a row each time.

**Unique indexes** that follow from one of the table are neither searched nor validated, but their guards are written, because a transaction after the switch may have read before the last commit of the old definition.

## Checks

| Check | Result |
|---|---|
| Simulation, 100 seeds | No violation in 241 rewrites, 101 rollbacks and 27,606 copied writes. |
| The same without a safeguard | A lost row or a wrong index within 20 seeds, for each of the wait for leases, the pause key, the tombstones in `delete_only` and the count of rows. |
| `TestRewritesUnderFaults` and `TestRewriteIsCancelledInEveryStep` with `-full` | Passed, with 4,237 and 3,703 committed transfers. |
| `TestTableChanges -seed 100 -change-seed-count 12 -changes 40 -restarts` | 260 changes gave MySQL's rows and 209 its error. Three failed with another error than MySQL's, because several rows or clauses were wrong. One failed only here: MySQL rounds -0.25 to an unsigned 0. |
| `TestTableChanges -type-pair-step 1`, 31 types to 31 | 8,275 values convert or fail as in MySQL. For 1,552 the pair is rejected, the value is an error where MySQL changes it silently, or the error number differs. |

The first run over all pairs of types showed that MySQL's `ALTER TABLE` does not convert as its `INSERT` does: a number reaches `ENUM` and `JSON` as text, for example. The pairs with further rules of their own are rejected.

## Speed

Measured once each with `rangefill bench --scenario live --rows N --write-rate W --read-rate 0.4W --alter CLAUSE`: the whole cluster and its clients on 10 hardware threads of a Xeon whose other 22 and whose disk were overloaded.
The table has one index, which is rebuilt too. No statement failed in the runs that finished, and each verified the index. `MODIFY` is `MODIFY status INT UNSIGNED NOT NULL`, since `INT` to `BIGINT` needs no rewrite here.

| Clause | Rows | Writes/s | Seconds | Longest statement, ms |
|---|---|---|---|---|
| `ADD COLUMN flag INT NOT NULL DEFAULT 7` | 10M | 1,000 | 0.07 | 148 |
| `MODIFY` | 3M | 1,000 | 5.1 | 132 |
| `MODIFY` | 20M | 1,000 | 27.8 | 127 |
| `MODIFY`, `--scenario calm` | 10M | 0 | 2.8 | |
| `PARTITION BY KEY (id) PARTITIONS 8` | 10M | 1,000 | 15.1 | 930 |
| `MODIFY` | 10M | 5,000 | 19.9 | 1,653 |
| `ADD COLUMN` | 10M | 5,000 | unfinished after 15 | |
| `PARTITION BY` | 10M | 5,000 | unfinished after 41 | |
| `MODIFY` in MySQL 8.4, from `test/peers -alter` | 3M | 0 | 49.4 | blocks writes |

5,000 writes/s saturated these threads: the p99 without any change was 207 ms. The unfinished `ADD COLUMN`, and another that took 38 s, precede the fixes for [starvation](#starvation-of-the-switch), as do all these runs.

At 3M rows the rewrite ran at 9.7 times MySQL's rate, but MySQL ran minutes earlier, when the host was busier.
This measures both: `make bench-peers PEER_FLAGS="-alter 'MODIFY status INT UNSIGNED NOT NULL'"`.

### Conversion without the evaluator

A changed field went through the SQL evaluator. Since 396136c4, a change of signedness inverts one bit and checks the range; a value outside it still gets the evaluator's error.
Measured alternately with `--scenario calm --rows 10000000` and `MODIFY`, on 10 reserved threads of the Xeon, in tmpfs:

| | Seconds | Scan, s | Workers' CPU, s |
|---|---|---|---|
| Evaluator | 2.90, 2.88, 3.01 | 1.27, 1.30, 1.25 | 12.5, 12.5, 12.7 |
| Direct | 1.87, 1.95, 2.33 | 0.74, 0.82, 0.70 | 8.2, 8.6, 7.3 |

The gain is the scan's 0.5 s. The rest of the difference lies between the seal and the switch, which the change does not affect.
Other types still use the evaluator: `BenchmarkConvertField` took 41 ns from `INT` to `BIGINT UNSIGNED`, 580 to `VARCHAR` and 1,460 to `DECIMAL`, once each on the overloaded Xeon.
So the `MODIFY` below is now the cheapest conversion; those two would add about 55 and 140 CPU seconds at 100M rows (projected).

### 100 million rows

Measured at 396136c4 with `rangefill bench --scenario live --rows 100000000 --baseline-duration 8s --alter` and `MODIFY`, under 5,000 writes/s and 2,000 reads/s, on a 32-core AMD EPYC virtual machine with one disk that ran nothing else.
Its host was contended, most in rounds 1 and 3. Every statement was served, and the index verified. MySQL ran before each round, from `test/peers -alter`, without traffic.

| Round | Seconds | Scan, ingest, s | Read p99, ms (baseline) | Write p99, ms (baseline) | Longest statement, ms | MySQL 8.4 at 3M rows, s |
|---|---|---|---|---|---|---|
| 1 | 20.2 | 8.3, 10.2 | 12.0 (9.8) | 33.8 (18.8) | 170 | Stopped after 70 with its load |
| 2 | 17.8 | 5.5, 10.1 | 10.3 (5.5) | 33.5 (9.7) | 183 | 26.6 |
| 3 | 26.5 | 7.7, 16.0 | 12.4 (11.5) | 40.4 (34.5) | 154 | 25.8 |

MySQL **projects** linearly to 870 s at 100M rows. That is 43 times the median and 33 times the slowest run, against a target of 10x.

**The rewrite misses the latency guard.** Round 3 passed only because its baseline was disturbed: the write p99 before the statement was 13.1 ms.
Workers used 56 to 58 CPU seconds, stores 145 to 211 and gateways 59 to 88, traffic included, so a faster conversion would gain little more.
The cause of the miss is not established. A rewrite stores each write twice and the baseline does not, which no pacing can remove; the p99 during a paused rewrite would show that share.
Its bulk work uses a build's pipeline, and so the disk scheduler, the yields and the budget. But a probe stops neither [the encoding of buffered rows](backups.md#100-million-rows) nor a merge that streams its input,
and `segment.Writer.Finish` computes a file's key filter without a yield. Those costs were not measured.
