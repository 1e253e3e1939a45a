# An independent review of table changes, backups and disk confirmations

## Method

A reader who had not written them compared the code with the arguments in [table-changes](table-changes.md), [protected-timestamps](protected-timestamps.md) and
[restart-proofs](restart-proofs.md), and then tried each suspicion on real processes: `rangefill cluster start --gateways 2`, on a shared 32-core virtual machine with its data in memory.
All counts are measured, one run each. The scripts that are not named were temporary.

## Findings

| Finding | Found by | Outcome |
|---|---|---|
| `RENAME TABLE` gave its first table a later activation timestamp than the others. A snapshot between the two had two tables with one name, so `AS OF` could read the wrong one, and a backup could hold both. | Reading | One timestamp. `TestEverySnapshotHasAllOrNoRenames` |
| A rewrite between a backup's snapshot and its read of the counters deleted a counter, as a drop, `TRUNCATE` and `AUTO_INCREMENT = n` do. The restored table generated the ids of deleted rows again. | Reading | The backup lists the tables once more, and takes another snapshot after such a change. `TestBackupKeepsCounterOfRewrittenTable` |
| `--sync-record-dir` could be inside `--data-dir`, where every copy contains its own proof. | Reading | Rejected. Another directory on the same device is still accepted. |
| `AS OF TIMESTAMP ?` was a syntax error, because the keyword was parsed as the prefix of a literal. | Use | Accepted |
| A generated column such as `AS (a > 0)` was a syntax error. | Comparison with MySQL | Accepted. `generated_columns.sql` |
| The scenario `backups` could not fail without `historical_indexes`: it read only under a former name, which uses no index. The search still passed at seed 475, where clock jumps of 61 minutes had rightly ended a retention of 60. | A slow search | It also reads before the rename, and fails at seed 2. Its retention is 24 hours. |
| A forced commit fails a backup. | Its author | Open; see below |

Both wrong answers need a snapshot within a few round trips of a schema change, and each lies between two features that were written separately. None of the runs under load found them.

**The second list of the tables suffices.** A change that has deleted a counter before its read has taken its activation timestamp before that, so a timestamp from after the read shows the change.
The cost is a retry: tables with counters that are dropped every few milliseconds would delay the start of a backup.

## Forced commits

A commit is forced only after its lock has expired, so its gateway has died or stalled. An index range must also be unavailable for 5 s, be dropped, or follow an accepted loss.
A backup cannot miss such a commit. All its rows are staged by one command, so a scan at or above its timestamp meets a lock, and the command that resolves the lock makes the range reject that snapshot.
`TestKnownBugForcedCommitFailsBackup` shows that the first backup fails, and that the next one holds the commit. The same bound ends a table's retained snapshots in that range.

The bound protects readers that combine an index with the rows. A backup reads only rows, so a flag in its scans could ignore the bound. That is a new read rule, and was not built: the scenario `backups` forces no commit, so it could not check it.

## Checks that found no loss or wrong row

| Check | Result |
|---|---|
| 64 scripts beside MySQL 8.4.2: conversions, missing values, counters, generated columns, colliding keys, prepared statements | 50 equal. The others differ by an error, such as 1071 for MySQL's 1264 when an indexed virtual value is out of range. |
| Upserts, `REPLACE`, key updates, joins and savepoints on a table during slowed changes, and on an unchanged copy | 6,189 transactions during 31 changes. Three upserts differed, all after the primary key was exchanged with a unique one, which changes the duplicate that is found first. |
| Transactions that read before a switch and write after it, 4 schedules for 4 changes | No lost update or duplicate |
| A rename, drop, `TRUNCATE`, index change or `LOCK TABLES` during a rewrite | Each applied, waited or failed as a whole. |
| `AS OF` after each of 16 steps, including rewrites, renames, `TRUNCATE` and the drop | The rows of that time |
| Transfers without locking reads, beside 106 changes, backups and `AS OF` | 2,168 past reads and 83 restores had the total. 4,699 generated ids were distinct. |
| `make simulate SCENARIO=backups SEEDS=150` and `test/chaos -run TestBackup -full`, with parallel commits and the lock table | Passed; 470 simulated backups |
| All stores and meta nodes killed under writes, and two of each started with their `--sync-record-dir` | Served after 3.1 s, with every acknowledged row |
| The same with emptied directories | No answer for 8 s; after `confirm-disk`, every acknowledged row within 2.9 s |
| A store restored to a copy that lacks 11 writes, and confirmed twice, beside a peer that lacks them too | No answer until the third store had returned; nothing lost |

No power was cut, so the durability of a sync record remains unchecked on real processes.
Removing `--sync-record-dir` without a reboot leaves an outdated record in shared memory. A store takes that for a sign of loss, so it waits for all its peers and ignores a confirmation. This is [now fixed](restart-proofs.md#a-second-device).
