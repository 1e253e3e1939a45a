# A serial order for writes and locking reads

## Problem

InnoDB locks all that a write or a locking read passes, so those statements have a serial order. In 23a1ea9f such a read was validated only if a
[list of special cases](latest-reads.md#gaps) selected it. An independent model tester found [an omission for nearly each case](bugs/unvalidated-reads-commit-write-skew.md), and the rest was the write skew of
snapshot isolation. The comparison with MySQL skipped the statements that MySQL blocks, which is where these bugs lie.

## Options

| Option | Outcome |
|---|---|
| Validate every read at the commit timestamp, and fail otherwise | Not built. A worker that reads its queue to the end, a copy of a live table and a bulk update would fail beside any producer. |
| The same, with span locks that make the producer wait | Not built. Every writer would have to lock its index entries, a hash join would lock far more than InnoDB does, and a span costs the lock table time linear in its locks. |
| Exempt a missed row if it is a plain insert | Unsound: a third transaction can read that row and miss this one's write. |
| Exclusive locks on sentinel keys for a stale writer, and shares of them for readers | Not built. All stale writers of a table would conflict with each other. |
| **Validate at the commit timestamp; otherwise backdate, unless a marker forbids it** | Chosen. It adds no wait, and fails only the structure that serializable snapshot isolation also rejects. |

## Rule

A transaction records every read of a write, a locking read or a violated constraint that no buffered lock covers. It has a [common timestamp](latest-reads.md) s. It locks all its keys, takes c, and then:

1. If the records have the same results at c, its *serial timestamp* is c. Otherwise it is *backdated* to s.
2. It sends a command for each key prefix that it has read, and if backdated for each that it writes. A *prefix marker* holds R, the greatest serial timestamp of a reader, and W, the greatest commit timestamp of a backdated writer.
   The command fails for a read if W exceeds the serial timestamp, and for a write if R does. Otherwise it advances them.
3. After a conflict it takes a new c, and must be valid there. A transaction that has read far more than it writes tries backdating first.

A prefix has 0, 1, 2, 4, 5, 8 or 9 bytes after the keyspace id. A reader marks the longest that its span has, and a writer all of them. A `SERIALIZABLE` writer marks its reads too.

## Safety argument

Order the transactions by serial timestamp; one without records has c. No clock is involved. It remains to show that each read has seen exactly the writes that precede it in that order.

- **The reads hold at the serial timestamp p**, in terms of commit timestamps. For p = s that is the common timestamp. For p = c it is the comparison (`commit_validation`), which is a confirmed read at c: a commit below c has its lock or version
  in place, or is refused by the timestamp cache. Buffered keys have no other commit from p to c.
- **The comparison waits for no lock**, since two transactions that scan each other's rows would wait in a cycle. It reads once with the pending writes and, if there are any, once without them (`pending_write_check`).
  A lock that the first read has not met commits above c. For one that it has met, the first read covers a commit, and the second either outcome that has been applied, or else a rollback. Keys are independent. [The other order](bugs/second-pending-write-hides-commit.md) is wrong (`pending_write_order`).
- **A writer that is not backdated** is therefore seen exactly by the readers after it.
- **A backdated writer** with s and c is misplaced only for a reader with s < p < c. The reader's prefix is a prefix of the written key, so both send a command for the same marker to one range, and one applies first.
  If the reader's does, the writer finds R ≥ p > s (`read_marker_check`). Otherwise the reader finds W ≥ c > p (`backdated_marker_check`). One command tests both timestamps before it advances either, so that also holds for a transaction in both roles.
- **Retries and lost replies.** A repeated command finds its own timestamps, which it ignores; no other transaction has them. The marker of an aborted or delayed command only adds conflicts. All commands succeed before the primary key commits.
- **Leader changes, splits, merges and snapshots** carry markers as they do share markers. Row locks play no part. A replica deletes a marker below the safe point, and rejects a command whose serial timestamp is below it, so all decide alike.
- **A dropped index** keeps the markers of its readers, which a writer without its entries does not test. The first version without them is published after those readers have ended, and its activation is the `IndexDropTimestamp`.
  Each value of it has a record in meta, written with the version, that holds the dropped definitions and the previous value. An older transaction that changes rows of the table, also by a cascade, follows that chain,
  and marks the entries that it would have written (`dropped_index_marker`). It is not backdated past a missing record, a change of columns, or an entry that it cannot compute, and a deleted keyspace fails its command.
  Records and keyspaces stay while a reader hold is older, on which only progress depends. One that only reads it tests no marker as a writer, and is not backdated to before an index that it has read was complete.
  An autocommit statement reads after it anyway. A truncation or a rename fails the transaction.
- **An accepted loss** can lose a marker together with acknowledged commits.

The scenario `replaced_locks` fails without `pending_write_order`, and `serial_order` without each of the four other named safeguards.

The common timestamp had two gaps of its own, which I found by reading. A transaction could be backdated past the deletion that freed its unique value, or past that of its parent's last child. Both searches are now compared too.

### Exemptions

| Read | Argument |
|---|---|
| A row that the statement locks, or a unique value of such a row | The prewrite checks it. |
| Any read of a transaction that buffers nothing | It has no effect, and has seen one snapshot, as a plain read does. |
| `SKIP LOCKED` | MySQL's result is no state of the table either. An empty one keeps the gap into which the transaction inserts. With any more, workers fail beside a producer. |
| The rows of a write under `READ COMMITTED` that do not match | InnoDB does not lock them, nor the gap of a missing parent. Such a transaction records nothing, and shares its duplicates and restricting children. |
| A generated id that an upsert has found absent | No other transaction stores it. |
| All but the gaps, until an upgrade is finalized | Older stores have no markers. |

## Starvation

My first version starved a bulk update in a transaction, with 0 commits in 57 attempts (measured), if one client kept inserting rows and another kept reading those that it wrote. In InnoDB both would wait.
An independent model tester found the same (`bulk_transaction_starves_beside_small_updates`).
A gateway now remembers a read after three such failures, or one of a large transaction. The next transaction with that read locks its table, and waits for the running commits, before it reads.
With one locked attempt for each episode, a slow worker still failed 53 of 66 attempts. The number of locked attempts now doubles up to 32, and it failed 14 of 69. An autocommit statement adds the tables that it reads to the spans of its retry.
Both are hints, on which no guarantee depends.

A join that started with an unfiltered table depended on all its rows, and failed two cases of `disjoint_writes_share_guard`. A write now prefers to start with a filtered table, as MySQL did there.

## The oracle

`TestSerialOrder` runs two or three generated transactions on the cluster, whether or not InnoDB would block them, and then searches for an order in which MySQL 8.4 gives the same answers and rows.
All counts are measured.

| Binary | Interleavings | Without a serial order | Transactions that commit |
|---|---|---|---|
| 23a1ea9f | 800 | 45 | 94% |
| fe7abcb2 | 32,000 | 0 | 93% |
| bfd0c7ad and 9cd0aba4, with new seeds | 20,000 and 80,000 | 0 | 93% |
| 1996def4, on stores that lose every row lock | 8,000 | 0 | 81% |

It also found two mistakes of mine: a write that changed nothing escaped the check for [moved rows](bugs/moved-row-loses-update.md), and a retry locked a nil key.

## Cost

A write whose condition is not a primary or unique key now commits in two phases, with a second read and one more Raft round. The markers of a whole keyspace are in its first range.

These are the measured commits in 8 s of `validated_reads_starve_no_writer`, with the errors 1213 in parentheses. The runs alternated on 5 cores of a shared host whose load varied, so they are rough.

| Workload | 23a1ea9f | Now |
|---|---|---|
| 4 workers with `SKIP LOCKED` beside a producer | 4,265; 3,430 | 3,339; 4,862; 9,422 |
| 2 workers that read the queue to its end | 821 (38); 844 (33) | 433 (2); 529 (1); 1,034 (70) |
| A slow worker beside a producer that checks the queue | 70 (1) | 55 (14) |
| 8 autocommit updates by a non-unique index | 13,590; 10,591 | 5,209; 6,743; 10,226 |
| 4 updates by an unindexed column of 2,000 rows | 2,140; 2,096 | 547; 613; 808 |
| 4 copies of a hot row | 6,196; 7,026 | 4,148; 3,453; 4,760 |
| A bulk transaction beside small writers | 95; 101 | 22; 58; 69 |
| The same beside readers of its rows | 111; 96 | 67 (7) |
| The same as an autocommit statement | 136; 119 | 25; 22; 29 |

sysbench ran with `--threads=16 --time=6 --table-size=10000 --rand-type=special --auto_inc=off`, in three alternating runs. The figures are the measured commits and errors 1213.

| Test | 23a1ea9f | fe7abcb2 |
|---|---|---|
| `oltp_read_write` | 950 (501); 1,167 (618); 1,465 (697) | 825 (475); 1,105 (518); 1,202 (622) |
| `oltp_write_only` | 3,040 (8); 3,970 (11); 5,278 (18) | 3,629 (18); 4,982 (14); 3,649 (12) |

An independent model tester measured single runs of 712fcd1f. Beside small writers, 9 to 17% of the transactions with a scanning write or a copy got 1213, against none before and at most 0.5% on MySQL.
Autocommit `INSERT IGNORE` of hot duplicates was six times slower, and `UPDATE ... LIMIT 1` on a queue four times.

These were measured later, on four cores of a shared host, and not alternately. TPC-C is `go-tpc tpcc run --warehouses 2 -T 8 --time 20s` (1.0.7); it counts as failed the eight transactions that its end interrupts, and logged no 1213.

| Workload | 23a1ea9f | Now |
|---|---|---|
| TPC-C: new orders (failed) | 2,095 (3); 1,970 (1); 1,624 (5) | 1,620 (5); 1,706 (3); 1,151 (1) |
| 4 workers with `SKIP LOCKED` beside a producer, commits in 6 s (errors 1213) | 1,890 (0) | 1,847 (0) |

Seven workloads with bulk updates, copies and scans ran beside up to eight writers, and retried each transaction on a random gateway. None needed more than three attempts or 0.8 s. Three further ones [starved](bugs/retried-transaction-starves.md).
