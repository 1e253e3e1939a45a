# Writes read the latest commits

## Problem

In 3983302 every statement of a `REPEATABLE READ` transaction read one snapshot. Without any fault:

1. After any read, `UPDATE` and `DELETE` skipped a row that another transaction had since inserted or changed to match, and `COMMIT` succeeded.
2. [An empty locking read excluded nothing](bugs/empty-locking-read-excludes-nothing.md).
3. Under `READ COMMITTED`, a transaction that had lost its row lock got 1062 for the number that it had drawn.

## Options

| Option | Outcome |
|---|---|
| Keep the snapshot, and validate the spans of every write at the commit | Not built. It gives 1213 where MySQL succeeds, and makes every such commit two-phase. |
| A lock with a start timestamp and a later "for update" timestamp | Not built. A lock is stored as [its key's newest version](lock-layout.md), which it would no longer be. |
| Commit under the last statement's timestamp, and give each key its own `conflict_timestamp` | Chosen. Speculative reads already use that field, so the stores of 3983302 understand it. |

It replaces the snapshot that [advanced until a read pinned it](bugs/snapshot-advance.md), and the rereads of written rows under `READ COMMITTED`.

## Safety argument

Each paragraph names the safeguard without which the simulation's scenario `interactive_transactions` fails. None uses a clock.

**A statement misses no acknowledged commit** (`statement_timestamp`). Its timestamp is requested after it began, and its reads are
confirmed reads at that timestamp. The unconfirmed answer to a row lock only decides whether to take a still newer one. The one
cached read is that of a row which the transaction has locked, and the statement [fails if that has changed](bugs/lost-lock-returns-outdated-row.md).

**No update is lost** (`conflict_timestamp`). A row keeps the timestamp r of the statement that first wrote or locked it, also
through `ROLLBACK TO`. The prewrite fails on any version or lock record from r on, so the version that a patch and the entries'
tombstones derive from is still the newest. An entry changes only with its row, and needs no check. A unique guard keeps the timestamp of its
search in the same way. A statement that would change its timestamp after a read runs again instead.

**Nor is one that the client computes** (`snapshot_row_conflict`). The first version copied InnoDB, which lets `SELECT v`, another client's update and
`UPDATE SET v = 110` commit. The independent model tester noted that 3983302 promised 1213 there. A row that a plain read has passed therefore has that
read's timestamp as r, until a locking lookup by a unique key returns its columns. So has a primary key that was absent, and after any
plain scan of a table, a row that an upsert overwrites. Beyond 65,536 rows, a whole table counts as read.
Before 7c254d78 added absent keys, `TestHotRowsUnderFaults` found an upsert that committed over such an insert. The first guess was an outdated checker,
since InnoDB allows that history, but the checker was right: the script `upsert_after_absent_read` replays it, and fails only before that commit.

**The identity is still unique.** Every statement's timestamp comes from the oracle, and no write is sent before the last one. Locks,
retries, lost replies and the rule that a prewrite waits only for older transactions see a transaction that began with its last statement.

**Garbage collection.** The reader hold stays at the first timestamp. If a paused gateway loses it, the prewrite rejects an r below the safe point.

**Builds.** A `conflict_timestamp` also conflicts with a newer segment. An index's segments carry T0, which can follow r, and hold no guard,
so a guard sets `ignores_segment`. Replicas of 3983302 would decide otherwise, so until an upgrade is finalized such a commit gets 1213.

**G1 holds inside the transaction** (`index_overlay`). The buffered entries are a difference from the replaced version, but the
snapshot holds the entry of an older one. A scan drops the stored entries of all written rows, and merges those that it computes from
the buffered rows. Computing them at each write would charge large updates for every unchanged index, so the first scan does it.

**The statements together read one snapshot** (`common_timestamp`). My first design lacked this, and would have added wrong answers.
`INSERT INTO archive SELECT ... WHERE c`, another client's insert, and `DELETE ... WHERE c` delete a row that was never copied. InnoDB
blocks that insert, and one snapshot never saw it. So a statement records the spans and keys that it read and did not lock. Before the
prewrite, either all records have the same rows at the last timestamp, or all records and later keys are unchanged since the first record.
Buffered keys are unchanged from their read to the commit. In both cases one snapshot explains every write. The cheaper test runs first.

Beside a producer, that check failed 39 of 42 transactions of `SELECT ... WHERE c FOR UPDATE` and `UPDATE ... WHERE c` (measured), which had worked. A statement
that repeats the condition of the table's last complete, non-empty read now reads at that read's timestamp. The rows that it misses are those whose inserts InnoDB
would have blocked. Comparing whole rows instead of the columns read failed 48 of 128 other transactions.

## Gaps

A transaction with a selected span locks all its keys, takes its commit timestamp c, and scans the span at c (`gap_validation`). A row
that matches at c and did not at the read fails it. A commit below c has its lock or version in place by then, or is refused by the timestamp
cache. The scan passes locks whose primary key is unlocked, waits for older transactions, and waits only three times for a younger one, so no wait cycle lasts.

Validating every span would fail queue workers and starve copies. These rules narrow it:

| Rule | Without it |
|---|---|
| Only spans into which the transaction inserts, or those of a locking read that found nothing | A worker that reads its queue to the end fails beside any producer. |
| A span ends at the last key consumed | So does a worker with `LIMIT 1`. |
| A changed row counts only if it satisfies the table's deterministic conjuncts | A condition without an index conflicts with every insert. |
| A hashed row counts only if its key was probed | An anti-join that fills in missing rows starved beside unrelated inserts (measured). |
| No span of an inner join or a plain copy, or of `IN` over a unique key | 3 of the 5 cases of `disjoint_writes_share_guard` failed (measured): a hash join scans more than InnoDB locks. |

The spans are compared by reading them at both timestamps. Digests, as under `SERIALIZABLE`, would charge every read, and cannot apply a condition.

These rules left the write skew of snapshot isolation, and each had omissions. [The serial order](serial-order.md) now covers every recorded read, and replaces the rule for a locking read that found nothing.

## Results

`sysbench TEST --threads=16 --time=8 --auto_inc=off` on 3 stores, three alternating runs on a shared 32-core host. The figures are the measured share of the attempts that got 1213.

| Test, rows, distribution | 3983302 | InnoDB's rule, which loses updates | Now |
|---|---|---|---|
| `oltp_read_write`, 100,000, uniform | 0.15% | 0 | 0 |
| `oltp_read_write`, 10,000, special | 41% | 0.1% | 36% |
| `oltp_read_write`, 1,000, pareto | 72% | 8% | 72% |
| `oltp_write_only`, 10,000, special | 1.1% | 0.8% | 1.0% |

The middle column has two runs. It is the price of losing no update: `oltp_read_write` scans 400 rows before it updates some of them.
With uniform keys on 10 reserved cores and a shared disk, `oltp_read_write` went from 526, 486 and 488 commits/s to 442, 481 and 487, and `oltp_write_only` from 1,618, 1,253 and 1,407 to 1,565, 1,420 and 1,352.

`go test ./test/differential -interleavings 100` sends two or three interleaved transactions to MySQL 8.4 too. Of the statements that MySQL did not block,
13,508 had its answer, 35 statements or commits got 1213, and none differed. It found that InnoDB ends its snapshot at a rollback to a savepoint that precedes every use of a table.

## The replay test's model

`TestReplayOnMySQLUnderFaults` replayed an uncommitted `REPEATABLE READ` transaction at its snapshot's revision, but writes and locking reads see later ones. In seeds 1 to 3,
23 of 65,969 statements differed (measured): 17 writes or locking reads, and 6 plain reads after a write. The test was wrong. A plain read shows the transaction's own row, which derives from a later revision.

| Option | Verdict |
|---|---|
| Skip those transactions | It weakens the test. |
| Interleave two connections on MySQL | Not built. Its gap locks would block commits that succeed here, as would the locks that a fault has lost here. |
| Replay the whole transaction at one later revision | It explained only the 17. |
| **Replay each statement on one revision plus the earlier writes** | Chosen. |

The clients bound each statement's revision by the commits acknowledged before it and sent before its end. A response rarely identifies the revision, so the test keeps every set of writes that explains the responses so far.
Plain reads under `REPEATABLE READ` get only the snapshot. A write or locking read has two older views. A lookup by primary key may see that row as it was locked, and a repetition of the last search that found rows may see exactly that search's revision.
The first model let a statement go back whenever any of its arguments equalled an earlier key. It accepted all six stale reads of `TestReplayRejectsStaleReads`.
It later lost the first of those views, which had accepted an outdated row after a lost lock. The present one rejects them, and seeds 1 to 6 pass with 3,228 such statements (measured).
Committed and `SERIALIZABLE` transactions, and those that overlap no commit, are replayed as before. Uncommitted `READ COMMITTED` ones, which were skipped, are now checked too.
