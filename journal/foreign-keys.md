# Foreign keys

## Problem

All seven frameworks that we tried stopped at their first foreign key. Under snapshot isolation a child's insert and its parent's deletion both commit, and two adjacent versions of each table are in use at any time.

## Options

| Question | Design | Outcome |
|---|---|---|
| Where the constraint lives | A copy in both tables | Not built. Every state of a job would need two publications and two lease waits. |
| | Table ids in place of names | Not built. A rename would be free, but leases, dumps, backups and MySQL's missing parents all work by name. |
| | **In the child; the parent lists the names of its children** | The parent's writers lease the child, so the child's versions alone order the states. A rename needs a switch of the related tables. |
| When rows are checked | At the end of the statement | Simple, but MySQL checks row by row: `IGNORE`, `REPLACE` and self-references differ. Used only while a constraint is being validated. |
| | **Row by row, with postponed reads** | A stored parent is read later, in a batch, since the statement knows which values it has removed. Actions are postponed, and their reads prefetched level by level, unless they can reach the statement's own table or it has `IGNORE`. |
| An action during the validation | Cascade at once | A rolled-back constraint would have deleted rows. |
| | **Repeat the statement until the job ends** | As for an upsert during the validation of a unique index. |

The engine's own enforcement wraps its table editors, which our writes do not use.

## Safety argument

**Rows.** A child's write reads its parent row and [shares](shared-locks.md) it. A statement that removes a referenced value writes that row, and searches the children at the same timestamp x.
If the child commits below x, the search finds it. Otherwise the share and the write conflict. Row locks only turn that conflict into a wait. Cascaded rows are ordinary writes.
This holds if both writers know the constraint, which the rest shows. It uses no clock and no bound on pauses: a lease bounds the commit timestamp, and each etcd transaction is conditional on all that it has read.

1. **Stale leases on the parent.** A version with a new constraint, also as a job's target, is published only while the parent's current version lists the child, and after all older leases on the parent have ended (`parent_lease_wait`).
   Those leases are retained, so an older transaction delays the statement and does not fail. A name leaves the list only on the condition that the child's current version has no such constraint.
2. **A listed child that does not exist yet.** The remover finds it missing after its read, and so after x. If the table is created with the constraint, its rows share their parents above x.
   If it gets a constraint or an import later, the wait of case 1 includes the remover, because the parent's version must be newer than the child's name (`parent_republication`).
   My first version lacked that. Seed 66 found the orphan, after 60 seeds and a run on real processes had passed: a rolled-back job had left the name in the list, and the table was dropped and created again.
3. **Transactions that began before the constraint.** A remover pins the child's version, as the child's writers do. The validation starts when only the `validating` version has leases, so all later commits
   to either table enforce the constraint (`unvalidated_foreign_key`). A row that has its parent at one later timestamp then keeps it, and each checkpoint may read at its own. A row or entry that moves, perhaps behind the scan, is checked as an insert.
   That alone is not enough, as seed 96 showed: a remover under that version misses a child that the previous version commits above x without a share, and may itself commit after the validation.
   So the job publishes `validating` a second time and waits again (`validation_republication`). Every remaining remover has an x above that version's activation, or above the switch, and all children that commit later share.
   Before that it resolves the child's locks, and the validation reads each parent's row, so that [no older commit can be forced](independent-reading.md) afterwards.
4. **The new index.** Enforcement begins after the seal. A statement may have taken x before the backfill and lease the child afterwards; it then runs again (`child_search_timestamp`).
5. **Concurrent schema changes.** Each publication that changes a definition, drops an index or takes a name checks the constraints in both directions, for every outcome of the running jobs, and is conditional on the other tables' versions.
   A drop is conditional on its children's. A truncation checks while the parent is offline, when no constraint on it is published. An import checks while the child is offline, when no remover gets its lease.
6. **Renames** switch all related tables together. Otherwise a remover could try the child's new name before the rename, and its old one afterwards.
   Children are paused first. In the other order, a rename was unfinished after 25 s beside six clients with explicit transactions. Those that write a parent and then its child can still make it repeat.

The scenarios `new_foreign_keys*` run `sqltable`, the catalog and the job, and report an orphan without each named safeguard.

**A wrong guess.** I expected case 2 to fail for a speculative deletion, which has no snapshot, and made it take one. 2,000 seeds passed without that. Its x is just above the row's newest version and share marker at its read, so I removed the code.

## Checks

- `TestTableChanges/foreign_keys` in `test/differential` compares errors, affected rows, contents and `information_schema` with MySQL 8.4.2. It found a wrong name of an implicit index, and that an upsert checks the foreign keys of the unique keys before its duplicate's.
  The test avoids three differences. InnoDB cascades before it stores the parent's new value, so it fails with 1452 if one column has two constraints to that parent, and with 1761 for a duplicate parent that `IGNORE` would skip. MySQL also rejects a column that references itself.
- `UPDATE p SET id = id + 1` may hold duplicates until it ends, which would have merged the children of two rows. It is error 1062 for a referenced key, as in MySQL.
- `TestNoOrphanUnderFaults` in `test/chaos` adds and drops a constraint throughout. Its seed 1 had 25 additions, 27,806 successful writes, 12,230 violations and no orphan.

## Cost

Measured with `test/statements/scenarios.sh BINARY STATEMENTS children` on 10 threads of a Xeon, with 3 stores on one disk that other work shared. Three alternating runs of 3 s; both tables have the index.

| Inserts | Without the constraint | With it |
|---|---|---|
| One connection, median | 1.7 to 1.9 ms | 3.6 to 4.6 ms |
| 64 connections, a million parents | 9,438 to 9,939 rows/s | 5,046 to 5,552 |
| 64 connections, one parent | 10,148 to 10,348 rows/s | 5,137 to 5,221 |
| 4 connections, 500 rows each | 35,000 to 39,500 rows/s | 24,500 to 27,000 |

The share is a second Raft round, in sequence with the commit. These figures precede [a third round](independent-reading.md). A table without a constraint tests one flag for each row.

`ALTER TABLE shop.orders ADD FOREIGN KEY (customer_id)` on 10 million rows from `workload init` with 100,001 parents, measured on the same threads, three runs of one design and then of the other:

| The validation reads | Seconds, with the index build | `CREATE INDEX` alone |
|---|---|---|
| The rows, with a cache of the found values (4c3b8e13) | 8.1, 11.0, 9.1 | 1.4, 1.0, 0.7 |
| **The index,** in which equal values are adjacent | 3.2, 2.6, 2.3 | 1.6, 1.0, 0.8 |

The rows still serve for an import, a primary key and a new unique index. Deleting 1,000 of those parents cascaded to about 51,000 rows on average, in 0.8 to 2.3 s.
