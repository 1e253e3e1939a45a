# Protected timestamps and the catalog's history

## Problem

Old versions were kept for a minute, or while a reader held the one safe point of the cluster. A backup reads one snapshot for hours. A
hold would stop compaction in every table and index, ends with its lease, and does not keep a dropped table. The catalog had only
the current version of each table.

## Options

| Option | Verdict |
|---|---|
| The leased hold of `index verify` | It covers all keyspaces, expires two minutes after a pause, and `DROP` or `TRUNCATE` would fail the backup. |
| Refuse schema changes during a backup | A nightly backup of several hours would block deployments. |
| Read etcd at an old revision | Revisions are not timestamps, and etcd compacts them on its own schedule. |
| Keep every table version | A build publishes three or four versions and `LOCK TABLES` two. Each would be written twice, for nothing that a reader needs. |
| **Safe points per keyspace; keep only the versions that a change of the rows' definition, the name or the keyspace ends** | Chosen. `CREATE INDEX` writes nothing more than before. |

A protection is a timestamp and a set of keyspaces. A backup stores one; a table's retention amounts to one in each collection.
The collector publishes the cluster's safe point and the lower ones of single keyspaces in one transaction. A heartbeat carries both, and a
range's leader proposes that of its keyspace. Ranges always lagged by arbitrary amounts, so no rule for commits changes.

## Safety argument

No step uses a clock. A range rejects a read below its own safe point, and a deleted keyspace rejects all. So most mistakes here would
fail a read. Points 3 and 5 to 7 are those that could give a wrong answer.

1. **The safe point does not pass a backup's snapshot T.** The job commits a protection of all keyspaces, and then takes T. A collection takes its
   timestamp, and then lists the protections. One that misses the protection therefore has a timestamp below T, however long it pauses before it publishes, also
   if it is deposed. The job later narrows the protection to T and to the keyspaces with unfinished subtasks.
2. **A table of the snapshot is not deleted.** A collection lists the retired keyspaces before the protections. If it misses the protection, those
   drops preceded T. Otherwise it keeps each keyspace that was retired after a protected timestamp.
3. **A kept keyspace has no lock whose outcome is forgotten.** A reader treats a lock as rolled back once its primary key's record is collected or dropped. The sweep
   only tries to resolve the locks of a retired keyspace, so it sweeps a kept one as a live one, whose failure stops the collection. A collection that postpones its
   deletions now publishes no safe point either, since a later protection could keep a keyspace that it has not swept.
4. **An expiry is noticed.** A collector ignores an expired protection only after it has deleted it. The job never writes one that is absent, and reads it
   after the last checkpoint. The job's final transaction deletes it.
5. **The definition at T is right.** The transaction that ends a version writes its record with the successor's activation timestamp, or with that of the drop. A reader lists the tables, and then
   the history, so it misses no version. It takes the first record that ends after T, or else the current version, unless that got its name or its keyspace after T.
   A successor with an activation below T may commit after the list. No transaction has used it by then, so the predecessor describes the rows at T too.
   A name's next table takes its activation after the name is free, so one name has one table at T.
6. **A pruned record is not mistaken for none.** Records are deleted only after a safe point at or above their end is published. `AS OF` reads the safe points after the history.
7. **An index is used only if it was complete at T.** It must be public and verified in the current version, with `public_timestamp` and `verified_timestamp` at or below T.
   A drop is irreversible, so it has been maintained throughout. A backup copies no entries. It lists the indexes that were public at T, and takes a new T if one has been dropped since.
8. **A read at a time that the oracle never issued is repeatable.** `AS OF` first obtains a later timestamp. The read then resolves locks and enters the timestamp cache as any other.

## Simulation

The scenario `backups` runs the real jobs, collector and catalog beside writes to three tables, a build, a drop and a rename, with crashes, churn, lost lazy commits and a retention of 100 ms.

| Removed safeguard | First violation |
|---|---|
| `protected_safe_point`, `initial_protection` (1) | The backup fails with `below_safe_point`. |
| `delayed_deletion` (2) | It fails with `keyspace_dropped`. |
| `protected_lock_sweep` (3) | Seed 28: the backup holds a transaction in two tables, but not in the dropped one. |
| `catalog_history` (5) | A retained snapshot is unreadable after the rename. |
| `historical_indexes` (7) | An index has no entries for three rows. |

Two of these searches first "succeeded" through a simulated full disk that failed a restore, which has nothing to do with the safeguard. Read the violation, not only the verdict.

## Costs and limits

- A kept table with an unavailable range stops all collection, as a live one does. Cancelling the backup or lowering the retention ends that.
- A table without a retention of its own is deleted at once, because operators drop tables to free a full disk.
- A forced commit makes its ranges reject older snapshots, whatever protects them.
- Each heartbeat response grows by about 15 bytes per protected keyspace (computed).
